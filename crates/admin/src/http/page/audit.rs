//! The fleet's audit, as one file that needs no other.

use maud::{DOCTYPE, PreEscaped, html};
use twinvol_host::units;

use super::{STYLE, moment, sentence};
use crate::fleet::audit::FleetAudit;

pub fn audit(audit: &FleetAudit, since: Option<&str>) -> String {
    let tone = |is_closed| if is_closed { "OK" } else { "ERR" };
    let time = |it: &str| format!("{} ", it.get(..19).unwrap_or(it).replace('T', " "));
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Audit · twinvol" }
                style { (PreEscaped(STYLE)) }
            }
            body { main {
                header {
                    nav { b { "twinvol" } span { "audit" } }
                    span.quiet { (moment(units::unix_time().as_secs())) }
                }
                section #state class=(tone(audit.open_cases() == 0)) {
                    h1 { (audit.headline()) }
                    p.quiet {
                        "Times are in UTC, by each node's own clock."
                        @if let Some(since) = since { " Cases that were closed before " (time(since)) "are left out." }
                    }
                }
                @if !audit.cases.is_empty() {
                    section #cases .panel { table {
                        tr { th { "Pair" } th { "Case" } th { "Standing" } th { "What happened, and who settled it" } }
                        @for case in &audit.cases {
                            tr {
                                td { b { (case.pair) } }
                                td { (<&str>::from(case.kind).replace('_', " ")) }
                                td { span class={ "pill " (tone(case.is_closed())) } { (<&str>::from(case.standing)) } }
                                td.long {
                                    @for step in &case.steps {
                                        div {
                                            @if let Some(at) = &step.time { span.quiet { (time(at)) } }
                                            (sentence(&step.text))
                                        }
                                    }
                                }
                            }
                        }
                    } }
                }
                details #logs .panel {
                    summary { "The logs that were fetched" }
                    table {
                        tr { th { "Pair" } th { "Node" } th.number { "Entries" } th { "Head" } }
                        @for log in &audit.logs {
                            tr {
                                td { (log.pair) } td { (log.node) } td.number { (log.entries) }
                                td.long { code { (log.head) } }
                            }
                        }
                    }
                }
            } }
        }
    };
    page.into_string()
}
