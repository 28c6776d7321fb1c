//! The generations as a graph: shared ones along the middle, and each node's own in its lane.

use maud::{Markup, html};
use twinvol_mirror::{GenerationInfo, Status};

use super::moment;
use crate::report::Report;
use crate::report::diff::SideReport;

const COLUMN_WIDTH: usize = 128;
const MARGIN: usize = 48;
/// The first node's lane, the shared one and the second node's. style.css puts their names there.
const LANE_Y: [usize; 3] = [44, 94, 144];
const SHARED: usize = 1;
const HEIGHT: usize = 188;

#[derive(Debug)]
struct Dot {
    generation: GenerationInfo,
    lane: usize,
    column: usize,
}

pub(super) fn draw(names: [&str; 2], reports: &[&Report], writers: &[&SideReport]) -> Markup {
    let mut all = merge(reports.iter().map(|report| &report.status.history[..]));
    // A node reports only its own volume's generations, and of its peer's just when they began.
    let base = reports.first().and_then(|report| last_common(&report.status));
    let is_asked = |name: &str| reports.iter().any(|report| report.status.node == name);
    for side in writers.iter().filter(|side| !is_asked(&side.node)) {
        all.extend(side.first_write_unix_seconds.map(|began_unix_seconds| GenerationInfo {
            id: String::new(),
            parent: base.clone(),
            node: Some(side.node.clone()),
            writes: 0,
            began_unix_seconds,
        }));
    }
    let dots = place(all, names[0]);
    let columns = dots.iter().map(|dot| dot.column).max().unwrap_or(0);
    let is_current = |dot: &Dot| {
        let tips = reports.iter().filter_map(|report| report.status.history.last());
        dot.generation.id.is_empty() || tips.into_iter().any(|tip| tip.id == dot.generation.id)
    };
    html! {
        section #history .panel {
            h2 {
                "Generations"
                span.quiet { "oldest first, in UTC · ringed: current · dashed: merged" }
            }
            div.graph {
                div.lanes {
                    span.name.side-0 { (names[0]) " alone" }
                    span.name { "shared" }
                    span.name.side-1 { (names[1]) " alone" }
                }
                div.scroll {
                    svg width=(columns * COLUMN_WIDTH + 2 * MARGIN) height=(HEIGHT) {
                        @for (from, to, is_parent) in edges(&dots) { (edge(from, to, is_parent)) }
                        @for dot in &dots { (dot.draw(is_current(dot))) }
                    }
                }
            }
        }
    }
}

/// The generation from which this node went its own way.
fn last_common(status: &Status) -> Option<String> {
    let is_own = |generation: &&GenerationInfo| {
        generation.node.as_ref() == Some(&status.node)
            && status
                .first_change_unix_seconds
                .is_some_and(|first| generation.began_unix_seconds >= first)
    };
    status.history.iter().rev().find(|generation| !is_own(generation)).map(|it| it.id.clone())
}

/// Both nodes' histories as one list, in which each keeps its order.
fn merge<'a>(histories: impl Iterator<Item = &'a [GenerationInfo]>) -> Vec<GenerationInfo> {
    let mut all: Vec<GenerationInfo> = Vec::new();
    for history in histories {
        let mut next = 0;
        for generation in history {
            match all.iter().position(|known| known.id == generation.id) {
                Some(at) => next = next.max(at + 1),
                None => {
                    // After the other node's lone generations, which may have led to this one.
                    let first_shared = all[next..].iter().position(|known| known.node.is_none());
                    next = first_shared.map_or(all.len(), |offset| next + offset);
                    all.insert(next, generation.clone());
                    next += 1;
                }
            }
        }
    }
    all
}

/// Between two shared generations, the two nodes' own run side by side.
fn place(generations: Vec<GenerationInfo>, first_node: &str) -> Vec<Dot> {
    let (mut free, mut dots) = ([0; 3], Vec::<Dot>::new());
    for generation in generations {
        let lane = generation.node.as_ref().map_or(SHARED, |n| if n == first_node { 0 } else { 2 });
        let column = if lane == SHARED { free.into_iter().fold(0, usize::max) } else { free[lane] };
        // A resync leaves no shared generation unless something is then written.
        let parent = dots.iter().find(|dot| generation.parent.as_ref() == Some(&dot.generation.id));
        let column = column.max(parent.map_or(0, |parent| parent.column + 1));
        free[lane] = column + 1;
        if lane == SHARED {
            free = [column + 1; 3];
        }
        dots.push(Dot { generation, lane, column });
    }
    dots
}

/// From each parent; and from each branch that is nobody's parent, to the merge that took it in.
fn edges(dots: &[Dot]) -> Vec<(&Dot, &Dot, bool)> {
    let mut edges = Vec::new();
    for (at, dot) in dots.iter().enumerate() {
        let is_child = |other: &&Dot| other.generation.parent.as_ref() == Some(&dot.generation.id);
        let before = edges.len();
        edges.extend(dots.iter().filter(is_child).map(|child| (dot, child, true)));
        if edges.len() == before {
            let ending = dots[at + 1..].iter().find(|later| later.lane == SHARED);
            edges.extend(ending.map(|ending| (dot, ending, false)));
        }
    }
    edges
}

fn edge(from: &Dot, to: &Dot, is_parent: bool) -> Markup {
    let ((x1, y1), (x2, y2)) = (from.centre(), to.centre());
    // A branch keeps to its lane, and bends only in the last column.
    let (bend, middle) = (x2.saturating_sub(COLUMN_WIDTH), x2.saturating_sub(COLUMN_WIDTH / 2));
    let class = if to.lane == SHARED { from.class() } else { to.class() };
    html! {
        path class={ (class) @if !is_parent { " ended" } }
            d=(format!("M{x1} {y1}H{bend}C{middle} {y1} {middle} {y2} {x2} {y2}")) {}
    }
}

impl Dot {
    fn centre(&self) -> (usize, usize) {
        (MARGIN + self.column * COLUMN_WIDTH, LANE_Y[self.lane])
    }

    fn class(&self) -> &'static str {
        ["side-0", "shared", "side-1"][self.lane]
    }

    fn draw(&self, is_current: bool) -> Markup {
        let (x, y) = self.centre();
        let GenerationInfo { id, began_unix_seconds, .. } = &self.generation;
        let began = moment(*began_unix_seconds);
        let (day_and_minute, short_id) = (&began["2027-".len()..][..11], id.get(..8).unwrap_or(id));
        let label_y = if self.lane == 0 { y - 30 } else { y + 25 };
        html! {
            g class={ "generation " (self.class()) } {
                title { (id) " began at " (began) }
                @if is_current { circle.ring cx=(x) cy=(y) r="10" {} }
                circle cx=(x) cy=(y) r="6" {}
                text x=(x) y=(label_y) { (day_and_minute) }
                text.id x=(x) y=(label_y + 13) { (short_id) }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is an id and its parent's. Ids in upper case are shared; a to m are node a's.
    fn history(words: &str) -> Vec<GenerationInfo> {
        let generation = |word: &str| {
            let (id, parent) = word.split_at(1);
            let node = if id < "n" { "a" } else { "b" };
            GenerationInfo {
                id: id.into(),
                parent: (!parent.is_empty()).then(|| parent.into()),
                node: (id >= "a").then(|| node.into()),
                writes: 1,
                began_unix_seconds: 0,
            }
        };
        words.split(' ').map(generation).collect()
    }

    #[test]
    fn a_generation_follows_its_parent_in_the_other_lane() {
        let dots = place(history("A aA xa ba"), "a");
        assert_eq!(Vec::from_iter(dots.iter().map(|dot| dot.column)), [0, 1, 2, 2]);
    }

    #[test]
    fn a_merged_divergence_and_an_open_one_are_drawn_from_either_order() {
        // The first was merged after a had restarted once. Each lists its own generations first.
        let [on_a, on_b] = ["A aA ba xA Bb cB", "A xA aA ba Bb yB"].map(history);
        for both in [[&on_a[..], &on_b], [&on_b, &on_a]] {
            let dots = place(merge(both.into_iter()), "a");
            let spot = |dot: &Dot| format!("{}{}", dot.generation.id, dot.column);
            let mut drawn =
                Vec::from_iter(edges(&dots).into_iter().map(|(from, to, is_parent)| {
                    format!("{}{}{}", spot(from), if is_parent { "-" } else { "." }, spot(to))
                }));
            drawn.sort();
            assert_eq!(drawn.join(" "), "A0-a1 A0-x1 B3-c4 B3-y4 a1-b2 b2-B3 x1.B3");
        }
    }
}
