//! The read-only pages: a pair, as one node or the fleet sees it, and the whole fleet.
//!
//! They are drawn here, as HTML and SVG, and a small script fetches them again. Names and messages
//! come from other machines. `maud` escapes all that it is given, and nothing here may bypass that.

mod audit;
mod fleet;
mod history;
mod map;
mod pair;

use maud::{DOCTYPE, Markup, html};
use twinvol_host::units;
use twinvol_mirror::{State, Status};

pub use self::audit::audit;
pub use self::fleet::fleet;
pub use self::pair::{node, pair};
use crate::http::server::Reply;
use crate::report::Progress;

/// Followed by a pair's name. Every page is at the top level and every link is relative, so that
/// a proxy can put them under any prefix.
pub(crate) const PAIR_PATH: &str = "/pair-";

const STYLE: &str = include_str!("style.css");

pub fn asset(path: &str) -> Option<Reply> {
    Some(match path {
        "/style.css" => Reply::found("text/css; charset=utf-8", STYLE),
        "/refresh.js" => Reply::found("text/javascript; charset=utf-8", include_str!("refresh.js")),
        "/icon.svg" => Reply::found("image/svg+xml", include_str!("icon.svg")),
        _ => return None,
    })
}

/// Whether it is worth asking this node what each side wrote.
pub fn has_map(status: &Status) -> bool {
    status.state == State::Diverged
        || (status.state == State::Separated && status.changed_blocks > 0)
}

/// Each child of `content` is replaced on its own when it changes.
fn document(title: &str, trail: &Markup, content: &Markup) -> Reply {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · twinvol" }
                link rel="stylesheet" href="style.css";
                link rel="icon" href="icon.svg";
                script src="refresh.js" defer {}
                noscript { meta http-equiv="refresh" content="10"; }
            }
            body {
                p #stale role="alert" hidden {}
                main {
                    header {
                        img src="icon.svg" alt="" width="26" height="26";
                        nav { b { "twinvol" } (trail) }
                        span.quiet { "read-only · " (moment(units::unix_time().as_secs())) }
                    }
                    (content)
                }
            }
        }
    };
    Reply::found("text/html; charset=utf-8", page.into_string())
}

/// Like `2027-01-04 12:00:00 UTC`.
fn moment(unix_seconds: u64) -> String {
    units::date(unix_seconds).replace('T', " ").replace('Z', " UTC")
}

/// A sentence from the command line, where `this` is a command.
fn sentence(text: &str) -> Markup {
    html! {
        @for (at, part) in text.split('`').enumerate() {
            @if at % 2 == 1 { code { (part) } } @else { (part) }
        }
    }
}

fn amount(count: u64) -> String {
    if count == 0 { "nothing".to_owned() } else { units::size(units::block_bytes(count)) }
}

/// A length in SVG.
fn percent(part: f64, whole: f64) -> String {
    format!("{:.3}%", 100.0 * part / whole.max(1.0))
}

/// `None` unless a resync is under way.
fn progress(status: &Status) -> Option<Progress> {
    Progress::applies_to(status).then(|| Progress::of(status))
}

fn bar(progress: &Progress) -> Markup {
    html! { progress max="100" value=(progress.percent()) aria-label="resync" {} }
}
