//! Every pair, the endangered first.

use maud::{Markup, html};

use super::pair::state_label;
use super::{PAIR_PATH, bar, document, progress, sentence};
use crate::fleet::survey::Pair;
use crate::http::server::Reply;
use crate::report::health::Health;

/// `pairs` is sorted by condition.
pub fn fleet(pairs: &[Pair]) -> Reply {
    let health = pairs.first().map_or("OK", |worst| worst.condition.health().name());
    let troubled = pairs.iter().filter(|pair| pair.condition.health() != Health::Ok).count();
    let headline = match troubled {
        0 => "Every pair is connected".to_owned(),
        1 => format!("1 pair of {} needs watching", pairs.len()),
        _ => format!("{troubled} pairs of {} need watching", pairs.len()),
    };
    let content = html! {
        section #state class=(health) {
            h1 { (headline) }
            div.conditions {
                @for alike in pairs.chunk_by(|one, other| one.condition == other.condition) {
                    @let condition = alike[0].condition;
                    b { (alike.len()) }
                    span class={ "pill " (condition.health().name()) } { (condition.name()) }
                    span { (sentence(&Pair::advice(alike))) }
                }
            }
            div #tiles {
                @for pair in pairs {
                    a class=(pair.condition.health().name()) href=(link(pair))
                        title={ (pair.pair) ": " (pair.condition.name()) } {}
                }
            }
        }
        section #pairs .panel {
            table {
                tr {
                    th { "Pair" } th { "Condition" } th { "For" } th { "Seller" } th { "Holder" } th { "Nodes" }
                    th.number { "On one disk only" } th.number { "Copies" }
                    th.number { "Backup" }
                }
                @for pair in pairs { (rows(pair)) }
            }
        }
    };
    document(&headline, &html! { span { "fleet" } }, &content)
}

fn link(pair: &Pair) -> String {
    format!(".{PAIR_PATH}{}", pair.pair)
}

fn rows(pair: &Pair) -> Markup {
    let progress = pair.answering().find_map(|(_, report)| progress(&report.status));
    let figure = |value: u64, text: String| match (pair.answering().count(), value) {
        (0, _) => html! { span.quiet { "?" } },
        (_, 0) => html! { span.quiet { "–" } },
        _ => html! { (text) },
    };
    let copies = pair.copies().len();
    html! {
        tr.pair {
            td { a href=(link(pair)) { (pair.pair) }
                @if let Some(site) = pair.site.as_ref().filter(|it| **it != pair.pair) { " " span.quiet { (site) } }
            }
            td {
                span class={ "pill " (pair.condition.health().name()) } { (pair.condition.name()) }
                @if let Some(progress) = progress { (bar(&progress)) (progress.percent()) "%" }
            }
            td { (pair.since()) }
            td { (pair.seller()) }
            td { (pair.holder()) }
            td.members {
                @for node in &pair.nodes {
                    span {
                        (node.name()) (state_label(node.status.as_ref().map(|r| r.status.state)))
                        @if let Some(notes) = node.notes() { " " span.quiet { (notes) } }
                    }
                }
            }
            td.number { @if pair.all_seen { (figure(pair.unmirrored_bytes, pair.unmirrored())) } @else { (pair.unmirrored()) } }
            td.number { (figure(copies as u64, copies.to_string())) }
            td.number { (pair.backup()) }
        }
        @for copy in pair.kept_copies() {
            tr.problem { td {} td.long.quiet colspan="8" { (sentence(&copy)) } }
        }
        @for problem in &pair.problems {
            tr.problem { td {} td.long colspan="8" { (sentence(problem)) } }
        }
    }
}
