//! One pair: its state, its two nodes, its resync, what each side wrote, its history and copies.

use maud::{Markup, html};
use twinvol_host::units::{blocks, size, span, unix_time};
use twinvol_mirror::{State, Status};

use super::{amount, bar, document, history, map, moment, progress, sentence};
use crate::fleet::survey::Pair;
use crate::http::server::Reply;
use crate::report::diff::{Diff, SideReport};
use crate::report::health::{Health, PEER_DISK_FAILED};
use crate::report::summary::{describe_freshness, explain, state_name};
use crate::report::{CopyReport, Progress, Report, access};

/// What is known of one node.
enum Side<'a> {
    Asked(&'a Report),
    /// Known only through its peer, whose report this is.
    PeerOf(&'a Report),
    Silent {
        name: String,
    },
}

/// The words at the top.
struct Headline<'a> {
    title: &'a str,
    state: &'a str,
    health: Health,
    meaning: &'a str,
    action: Option<&'a str>,
    problems: &'a [String],
}

/// As one node sees it.
pub fn node(report: &Report, diff: Option<&Diff>) -> Reply {
    let status = &report.status;
    let (meaning, action) = explain(report);
    let headline = Headline {
        title: report.site.as_ref().unwrap_or(&status.volume),
        state: state_name(status.state),
        health: report.health,
        meaning,
        action,
        problems: &Vec::from_iter(report.troubles().map(|found| found.message.clone())),
    };
    let trail = html! { @if let Some(site) = &report.site { span { (site) } } span { (status.volume) } span { "node " (status.node) } };
    let sides = vec![Side::Asked(report), Side::PeerOf(report)];
    let copies = Vec::from_iter(&report.copies);
    render(&headline, &trail, sides, &Vec::from_iter(diff), &copies)
}

/// As the fleet sees it, having asked both nodes.
pub fn pair(pair: &Pair, diffs: &[Diff]) -> Reply {
    let headline = Headline {
        title: &pair.pair,
        state: pair.condition.name(),
        health: pair.condition.health(),
        meaning: pair.condition.advice(),
        action: None,
        problems: &pair.problems,
    };
    let trail = html! { span { a href="./" { "fleet" } } span { (pair.pair) } };
    let mut sides = Vec::from_iter(pair.answering().map(|(_, report)| Side::Asked(report)));
    match sides[..] {
        [Side::Asked(report)] => sides.push(Side::PeerOf(report)),
        [] => {
            sides.extend(pair.nodes.iter().take(2).map(|node| Side::Silent { name: node.name() }))
        }
        _ => {}
    }
    render(&headline, &trail, sides, &Vec::from_iter(diffs), &pair.copies())
}

fn render(
    headline: &Headline<'_>,
    trail: &Markup,
    mut sides: Vec<Side<'_>>,
    diffs: &[&Diff],
    copies: &[&CopyReport],
) -> Reply {
    // In the order of their names, so that a node has the same place and colour on every page.
    sides.sort_by(|one, other| one.name().cmp(other.name()));
    let names = [0, 1].map(|seat| sides.get(seat).map_or("", Side::name));
    let reports = Vec::from_iter(sides.iter().filter_map(Side::report));
    let writers = Vec::from_iter(diffs.iter().flat_map(|diff| &diff.sides));
    let wrote = |side: &Side<'_>| writers.iter().copied().find(|one| one.node == side.name());
    let content = html! {
        (banner(headline, reports.first().map(|report| &report.status)))
        section #nodes {
            @for (seat, side) in sides.iter().enumerate() {
                @if seat == 1 { (link(&reports)) }
                (card(seat, side, wrote(side)))
            }
        }
        @if let Some(resync) = reports.iter().find_map(|report| resync(report)) { (resync) }
        @if !diffs.is_empty() { (map::draw(names, diffs)) }
        @if !reports.is_empty() {
            (history::draw(names, &reports, &writers))
            (list_copies(copies))
        }
    };
    document(&format!("{}: {}", headline.title, headline.state), trail, &content)
}

impl<'a> Side<'a> {
    fn name(&self) -> &str {
        match self {
            Side::Asked(report) => &report.status.node,
            Side::PeerOf(report) => report.status.peer.as_deref().unwrap_or("the other node"),
            Side::Silent { name } => name,
        }
    }

    fn state(&self) -> Option<State> {
        match self {
            Side::Asked(report) => Some(report.status.state),
            Side::PeerOf(report) if report.has(PEER_DISK_FAILED) => Some(State::Failed),
            // While they are linked the two have one state, unless this one is out of service.
            Side::PeerOf(Report { status, .. }) => {
                let is_shared = !matches!(status.state, State::Failed | State::Joining);
                (status.linked && is_shared).then_some(status.state)
            }
            Side::Silent { .. } => None,
        }
    }

    /// `None` if nothing tells of this side's clients.
    fn witness(&self) -> Option<&'a Status> {
        match self {
            Side::Asked(report) => Some(&report.status),
            Side::PeerOf(report) => Some(&report.status).filter(|status| status.linked),
            Side::Silent { .. } => None,
        }
    }

    fn holds(&self) -> bool {
        self.witness().is_some_and(|status| status.holders.iter().any(|node| node == self.name()))
    }

    /// One to a line.
    fn clients(&self) -> Option<String> {
        let own = self.witness()?.client_list.iter().filter(|client| client.node == self.name());
        let lines = Vec::from_iter(own.map(access::describe_client));
        Some(if lines.is_empty() { "none".into() } else { lines.join("\n") })
    }

    fn report(&self) -> Option<&'a Report> {
        if let Side::Asked(report) = self { Some(report) } else { None }
    }
}

fn banner(headline: &Headline<'_>, status: Option<&Status>) -> Markup {
    html! {
        section #state class=(headline.health.name()) {
            h1 { (headline.title) " is " em.OK[headline.state == "connected"] { (headline.state) } }
            p { (sentence(headline.meaning)) }
            @if let Some(action) = headline.action { p { b { "Next: " } (sentence(action)) } }
            @if !headline.problems.is_empty() {
                ul { @for problem in headline.problems { li { (sentence(problem)) } } }
            }
            @if let Some(status) = status { p.quiet { "Access is " (access::describe(status)) "." } }
        }
    }
}

fn link(reports: &[&Report]) -> Markup {
    let is_mirroring =
        |report: &&Report| matches!(report.status.state, State::Connected | State::Resyncing);
    let (class, words) = match reports {
        [] => ("unknown", "unknown"),
        _ if reports.iter().all(is_mirroring) => ("OK", "mirroring"),
        _ if reports.iter().all(|report| report.status.state == State::Diverged) => {
            ("WARN", "replicating")
        }
        _ if reports.iter().any(|report| report.status.serving_through_peer) => {
            ("WARN", "forwarding")
        }
        _ if reports.iter().all(|report| report.status.linked) => ("WARN", "linked, not mirroring"),
        _ => ("ERR", "no link"),
    };
    html! { div #link class=(class) { hr; (words) } }
}

fn facts(side: &Side<'_>, wrote: Option<&SideReport>) -> Vec<(&'static str, String)> {
    let own = side.report().map(|report| &report.status);
    let fenced = own.filter(|own| !own.fenced.is_empty()).map(|own| own.fenced.join("\n"));
    let losses = own.map(|own| access::describe_losses(own).join("\n")).filter(|it| !it.is_empty());
    let changed = own.map(|own| own.changed_blocks).or(wrote.map(|w| w.changes.changed_blocks));
    let data = match side.state() {
        Some(State::Connected) => Some("level with the other node".to_owned()),
        Some(State::Resyncing) => Some("resyncing with the other node".into()),
        _ => changed.map(|count| format!("{} written alone", amount(count))),
    };
    let missing = own.map(|own| own.missing_blocks).filter(|&count| count > 0);
    let unmirrored = match side {
        Side::Asked(Report { status, .. }) => Some(status.unmirrored_blocks),
        Side::PeerOf(Report { status, .. }) => {
            Some(status.peer_unmirrored_blocks).filter(|&count| status.linked || count > 0)
        }
        Side::Silent { .. } => None,
    };
    let lost = own.map(|own| own.lost_blocks).filter(|&count| count > 0);
    let stored =
        |own: &Status| format!("{} for a volume of {}", size(own.used_bytes), size(own.size_bytes));
    let facts = [
        ("Data", data),
        ("Freshness", own.map(describe_freshness)),
        ("On this disk only", unmirrored.map(amount)),
        ("Lost", lost.map(amount)),
        ("First write", wrote.and_then(|wrote| wrote.first_write_unix_seconds).map(moment)),
        ("Last write", wrote.and_then(|wrote| wrote.last_write_unix_seconds).map(moment)),
        ("Yet to fetch", missing.map(amount)),
        ("Loss to accept", losses),
        ("Clients", side.clients()),
        ("Fenced", fenced),
        ("Stored", own.map(stored)),
    ];
    facts.into_iter().filter_map(|(label, value)| Some((label, value?))).collect()
}

fn card(seat: usize, side: &Side<'_>, wrote: Option<&SideReport>) -> Markup {
    let footnote = match side {
        Side::Asked(report) => format!("twinvol {}", report.version),
        Side::PeerOf(Report { status, .. }) if status.linked => {
            let version = status.peer_version.as_ref().map(|it| format!("twinvol {it}. "));
            format!(
                "{}As node {} sees it, over the link.",
                version.unwrap_or_default(),
                status.node
            )
        }
        Side::PeerOf(Report { status, dial_error, .. }) => {
            let why = dial_error.as_ref().map_or(String::new(), |error| format!(" ({error})"));
            format!(
                "Node {} cannot reach it{why}. It may be running, and taking writes.",
                status.node
            )
        }
        Side::Silent { .. } => "It could not be asked.".to_owned(),
    };
    html! {
        article class={ "node side-" (seat) } {
            h2 {
                span.name { (side.name()) }
                @if side.holds() { span.pill.holder { "holder" } }
                (state_label(side.state()))
            }
            dl { @for (label, value) in facts(side, wrote) { dt { (label) } dd { (value) } } }
            p.quiet { (footnote) }
        }
    }
}

pub(super) fn state_label(state: Option<State>) -> Markup {
    let class = match state {
        Some(State::Connected) => "OK",
        Some(State::Joining | State::Resyncing | State::Separated) => "WARN",
        Some(State::Diverged | State::Failed) => "ERR",
        None => "unknown",
    };
    html! { span class={ "pill " (class) } { (state.map_or("unknown", state_name)) } }
}

fn resync(report: &Report) -> Option<Markup> {
    let progress = progress(&report.status)?;
    let Progress { done_bytes, total_bytes } = progress;
    let mut words = vec![format!("{} of {}", size(done_bytes), size(total_bytes))];
    let limit = report.status.resync_limit_bytes_per_second;
    if let Some(rate) = report.resync_bytes_per_second.filter(|&rate| rate > 0 && limit != Some(0))
    {
        words.push(format!("{}/s", size(rate)));
        words.push(format!("{} to go", span(progress.seconds_left(rate))));
    }
    words.extend(limit.map(|limit| match limit {
        0 => "paused".to_owned(),
        limit => format!("limited to {}/s", size(limit)),
    }));
    Some(html! {
        section #resync .panel {
            h2 { "Resync: " (progress.percent()) "%" span.quiet { (words.join(" · ")) } }
            (bar(&progress))
        }
    })
}

fn list_copies(copies: &[&CopyReport]) -> Markup {
    html! {
        section #copies .panel {
            h2 {
                "Copies"
                span.quiet { @if copies.is_empty() { "none" } @else { "kept until released" } }
            }
            @if !copies.is_empty() {
                table {
                    tr { th { "Copy" } th { "Holds" } th { "Set aside" } th { "Read it at" } }
                    @for copy in copies { (copy_row(copy)) }
                }
            }
        }
    }
}

fn copy_row(copy: &CopyReport) -> Markup {
    let age = span(unix_time().as_secs().saturating_sub(copy.created_unix_seconds));
    html! {
        tr {
            td { code { (copy.id) } }
            td title=(blocks(copy.changed_blocks)) {
                b { (copy.node) } "'s version of " (amount(copy.changed_blocks))
                @for caveat in copy.caveats() { div.quiet { (caveat) } }
            }
            @if copy.replica {
                td { "replica, while " (copy.node) " is away" }
            } @else {
                td title=(moment(copy.created_unix_seconds)) { (age) " ago" }
            }
            td.long { code { (copy.uri) } }
        }
    }
}
