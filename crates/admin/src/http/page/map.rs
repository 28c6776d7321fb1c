//! Where each side wrote: the volume from left to right, with a strip for each side and for both.

use maud::{Markup, html};
use twinvol_host::units::size;

use super::{amount, percent};
use crate::report::diff::{Changes, Diff, TableReport};

/// `diffs` is one with both sides, or one from each separated node. It is not empty.
pub(super) fn draw(names: [&str; 2], diffs: &[&Diff]) -> Markup {
    let first = diffs[0];
    let sides = names.map(|name| {
        let side = diffs.iter().flat_map(|diff| &diff.sides).find(|side| side.node == name);
        side.map(|side| &side.changes)
    });
    let fullest = sides.iter().flatten().flat_map(|side| &side.regions).copied().max();
    let scale = Scale { diff: first, fullest: fullest.unwrap_or(0) };
    html! {
        section #map .panel {
            h2 {
                "Where each side wrote"
                span.quiet { "one bar for each " (size(first.region_bytes)) " of the volume; taller is more" }
            }
            div.strips {
                (scale.strip("side-0", names[0], sides[0]))
                (scale.strip("overlap", "both", first.overlap.as_ref()))
                (scale.strip("side-1", names[1], sides[1]))
                @for table in first.tables.iter().filter(|table| !table.partitions.is_empty()) {
                    (scale.partitions(table))
                }
                span {}
                div.axis.quiet {
                    @for quarter in 0..=4 { span { (size(first.size_bytes / 4 * quarter)) } }
                }
            }
        }
    }
}

struct Scale<'a> {
    diff: &'a Diff,
    /// The most blocks in any region.
    fullest: u64,
}

impl Scale<'_> {
    fn along(&self, bytes: u64) -> String {
        percent(bytes as f64, self.diff.size_bytes as f64)
    }

    /// Logarithmic, with a floor, so that a single sale shows beside a bulk import.
    fn height(&self, blocks: u64) -> f64 {
        let share = (blocks as f64).ln_1p() / (self.fullest.max(blocks) as f64).ln_1p();
        0.2 + 0.8 * share
    }

    fn strip(&self, class: &str, label: &str, changes: Option<&Changes>) -> Markup {
        let regions = changes.iter().flat_map(|changes| changes.regions.iter().zip(0u64..));
        html! {
            span class={ "name " (class) } { (label) }
            svg class={ "strip " (if changes.is_some() { class } else { "unknown" }) } role="img" aria-label={ "written by " (label) } {
                @for (&blocks, region) in regions.filter(|(blocks, _)| **blocks > 0) {
                    @let start = region.saturating_mul(self.diff.region_bytes);
                    @let height = self.height(blocks);
                    rect x=(self.along(start)) width=(self.along(self.diff.region_bytes))
                        y=(percent(1.0 - height, 1.0)) height=(percent(height, 1.0)) {
                        title { (amount(blocks)) " near " (size(start)) }
                    }
                }
            }
            span.total { (changes.map_or("unknown".into(), |all| amount(all.changed_blocks))) }
        }
    }

    fn partitions(&self, table: &TableReport) -> Markup {
        html! {
            span.quiet {
                "partitions" @if self.diff.tables.len() > 1 { " of " (table.nodes.join(", ")) }
            }
            svg.partitions {
                @for part in &table.partitions {
                    // An svg of its own cuts off a name that does not fit.
                    svg x=(self.along(part.offset)) width=(self.along(part.length)) {
                        title { (part.number) " " (part.name) ", " (size(part.length)) }
                        rect width="100%" height="100%" rx="5" {}
                        text x="8" y="16" { (part.number) " " (part.name) }
                    }
                }
            }
            span {}
        }
    }
}
