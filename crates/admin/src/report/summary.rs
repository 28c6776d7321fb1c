//! A node's status for people: the state, what it means, and what to do next.

use twinvol_host::units::{self, blocks, size};
use twinvol_mirror::{ClientInfo, Freshness, State, Status};

use super::health::{
    Finding, Health, OF_SERVICE, OF_STATES, WAS_DOWN, are_both_emptied, serves_old_data,
};
use super::{Progress, Report, access};

const MANUALS: &str = "/usr/share/doc/twinvol";
const LABEL_WIDTH: usize = 8;
const TEXT_WIDTH: usize = 70;
const BAR_WIDTH: usize = 30;

pub fn state_name(state: State) -> &'static str {
    match state {
        State::Joining => "joining",
        State::Connected => "connected",
        State::Resyncing => "resyncing",
        State::Separated => "separated",
        State::Diverged => "diverged",
        State::Failed => "failed",
    }
}

pub fn freshness_name(freshness: Freshness) -> &'static str {
    match freshness {
        Freshness::Current => "current",
        Freshness::Behind => "behind",
        Freshness::PossiblyBehind => "possibly_behind",
    }
}

/// What the node knows of its own volume, and where its clients' requests go.
pub(crate) fn describe_freshness(status: &Status) -> String {
    let known = match status.freshness {
        Freshness::Current => "current",
        Freshness::Behind if status.outdated => "behind, and outdated",
        Freshness::Behind => "behind",
        Freshness::PossiblyBehind => "possibly behind",
    };
    let known = match status.freshness_reason.as_str() {
        reason if reason.is_empty() || status.freshness == Freshness::Current => known.to_owned(),
        reason => format!("{known}: {reason}"),
    };
    match status.serving_through_peer {
        true => format!("{known}; clients are served through the other node"),
        false => known,
    }
}

pub(super) fn labelled(label: &str, value: &str) -> String {
    let indent = format!("\n{:1$}", "", LABEL_WIDTH + 2);
    format!("{label:>LABEL_WIDTH$}: {}\n", value.replace('\n', &indent))
}

/// What `twinvol hold` shows.
pub fn render_access(status: &Status) -> String {
    let clients = client_lines(status);
    let clients = ("clients", if clients.is_empty() { "none".into() } else { clients.join("\n") });
    access_rows(status).chain([clients]).map(|(label, value)| labelled(label, &value)).collect()
}

fn access_rows(status: &Status) -> impl Iterator<Item = (&'static str, String)> {
    let rows = [
        ("access", Some(wrap(&access::describe(status)))),
        ("holder", access::describe_holder(status).map(|holder| wrap(&holder))),
        ("fenced", (!status.fenced.is_empty()).then(|| status.fenced.join("\n"))),
    ];
    rows.into_iter().filter_map(|(label, value)| Some((label, value?)))
}

fn client_lines(status: &Status) -> Vec<String> {
    let line =
        |client: &ClientInfo| format!("on {}: {}", client.node, access::describe_client(client));
    status.client_list.iter().map(line).collect()
}

pub const ONE_DISK: &str = "The memo and the data share a disk. If that fails, this node refuses \
    writes, where it could have made them through the other. To avoid that, mount another disk at DIR/data.";

pub fn render(report: &Report) -> String {
    let status = &report.status;
    let mut text = String::new();
    let mut row = |label: &str, value: &str| text += &labelled(label, value);

    let ids: Vec<_> = report.findings.iter().map(|finding| finding.id.as_str()).collect();
    let ids = if ids.is_empty() { String::new() } else { format!(" ({})", ids.join(", ")) };
    row("health", &wrap(&format!("{}{ids}", report.health.name())));
    let (total, used) = (size(status.size_bytes), size(status.used_bytes));
    if let Some(site) = &report.site {
        row("site", site);
    }
    row("volume", &format!("{} ({total}, {used} used)", status.volume));
    row("node", &status.node);
    let since = report.state_since_unix_seconds.map(|time| format!(", since {}", ago(time)));
    row("state", &format!("{}{}", state_name(status.state), since.unwrap_or_default()));
    status.hindrance.iter().for_each(|cause| row("cause", cause.describe()));
    if let Some(awaited) = status.writes_wait_for {
        row("writes", &format!("wait for {}", awaited.describe()));
    }
    row("data", &wrap(&describe_freshness(status)));
    if let Some(time) = status.last_current_unix_seconds.filter(|_| !status.linked) {
        row("current", &format!("last at {}", ago(time)));
    }
    report.service.iter().for_each(|service| row("service", &wrap(&service.to_string())));
    let (meaning, action) = explain(report);
    row("status", &wrap(meaning));
    if let Some(action) = action {
        row("action", &wrap(action));
    }
    for Finding { id, message, .. } in &report.findings {
        if OF_STATES.iter().all(|check| check.id != id) {
            row("problem", &wrap(&format!("{id}: {message}")));
        }
    }
    if report.health != Health::Ok {
        let section = runbook_section(report);
        row("see", &format!("{MANUALS}/runbook.md#{section}\n{MANUALS}/monitoring.md"));
    }
    if let (State::Diverged | State::Resyncing, Some(rule)) = (status.state, status.rule) {
        row("verdict", &wrap(&rule.to_string()));
    }
    if Progress::applies_to(status) {
        row("resync", &progress(report));
    }
    if status.changed_blocks > 0 {
        let since = status.first_change_unix_seconds.map(|time| format!(", since {}", ago(time)));
        let changed = format!(
            "{} that the other volume lacks{}",
            blocks(status.changed_blocks),
            since.unwrap_or_default()
        );
        row("changed", &wrap(&changed));
    }
    if status.missing_blocks > 0 {
        row("missing", &format!("{} yet to fetch", blocks(status.missing_blocks)));
    }
    if let Some(amounts) = on_one_disk(status) {
        row("one disk", &wrap(&amounts));
    }
    if status.lost_blocks > 0 {
        row("lost", &format!("{} that neither disk could read", blocks(status.lost_blocks)));
    }
    for loss in access::describe_losses(status) {
        row("loss", &wrap(&loss));
    }
    let peer = status.peer.as_deref().unwrap_or("not met yet");
    match (status.linked, &report.dial_error) {
        (true, _) => row("peer", &format!("{peer}, linked")),
        (false, None) => row("peer", &format!("{peer}, no link")),
        (false, Some(error)) => row("peer", &wrap(&format!("{peer}, no link ({error})"))),
    }
    if report.paths.len() > 1 {
        let lines = report.paths.iter().map(|path| match (path.up, path.in_use) {
            (false, _) => format!("{}, down", path.address),
            (true, false) => format!("{}, standing by", path.address),
            (true, true) => format!("{}, in use", path.address),
        });
        row("paths", &Vec::from_iter(lines).join("\n"));
    }
    if let Some(version) = status.peer_version.as_ref().filter(|it| **it != report.version) {
        let verb = if status.linked { "runs" } else { "last ran" };
        row("version", &format!("{}; the other node {verb} twinvol {version}", report.version));
    }
    access_rows(status).for_each(|(label, value)| row(label, &value));
    let own = format!("{} at {}", status.clients, report.uri);
    if !report.read_only_uri.is_empty() {
        row("readers", &report.read_only_uri);
    }
    if let Some(scrub) = status.scrub {
        let last =
            scrub.last_pass_unix_seconds.map(|time| format!("; the last ended at {}", ago(time)));
        let pass =
            format!("{} read in this pass{}", size(scrub.read_bytes), last.unwrap_or_default());
        row("scrub", &wrap(&pass));
    }
    match status.backup_flaw {
        Some(flaw) => row("backups", &wrap(&format!("refused, since {flaw}"))),
        None if report.backup_uri.is_empty() => {}
        None => row("backups", &report.backup_uri),
    }
    row("clients", &[vec![own], client_lines(status)].concat().join("\n"));
    if let Some(oldest) = report.held_copies().map(|copy| copy.created_unix_seconds).min() {
        let partial = match report.held_copies().filter(|copy| copy.partial).count() {
            0 => String::new(),
            count => format!(" ({count} partial)"),
        };
        let held = report.held_copies().count();
        row("copies", &wrap(&format!("{held} held{partial}, the oldest since {}", ago(oldest))));
    }
    if let Some(newest) = report.held_snapshots().last() {
        let (held, name) = (report.held_snapshots().count(), &newest.name);
        let since = ago(newest.created_unix_seconds);
        row("snapshots", &wrap(&format!("{held} held, the newest {name}, since {since}")));
    }
    if let Some(space) = report.space {
        let (room, disk) = (size(space.room_bytes), size(space.disk_bytes));
        row("space", &format!("room for {room} more, on a disk of {disk}"));
    }
    if report.memo_shares_disk {
        row("memo", &wrap(ONE_DISK));
    }
    if report.ignores_trailing_memo {
        let advice =
            "`trailing_memo` does nothing. Remove it with `twinvol set DIR trailing_memo=`.";
        row("settings", &wrap(advice));
    }
    if let Some(newest) = status.doubt_copies.last() {
        let (count, id) = (status.doubt_copies.len(), &newest.id);
        let meaning =
            "They stay until `twinvol release`. After a machine was restored, they may hold sales.";
        row(
            "doubt",
            &wrap(&format!("copies of writes in flight: {count}, the newest {id}. {meaning}")),
        );
    }
    text
}

fn runbook_section(report: &Report) -> &'static str {
    match &report.status {
        status if !status.losses.is_empty() => "a-loss",
        status if status.switch_waits => "the-switch-waits",
        status if are_both_emptied(status) => "both-data-directories-are-empty",
        _ if OF_SERVICE.into_iter().any(|check| report.has(check)) => "the-service",
        _ if report.has(WAS_DOWN) => "a-node-that-was-down",
        status if status.state == State::Connected && !status.possible_losses.is_empty() => {
            "a-possible-loss"
        }
        status => state_name(status.state),
    }
}

/// How much of each version would be lost with its own node's disk.
fn on_one_disk(status: &Status) -> Option<String> {
    let peer = access::peer(status);
    let versions =
        [(status.node.as_str(), status.unmirrored_blocks), (peer, status.peer_unmirrored_blocks)];
    let at_risk = versions.into_iter().filter(|(_, count)| *count > 0);
    let amounts =
        Vec::from_iter(at_risk.map(|(node, count)| format!("{} only on {node}", blocks(count))));
    match status.state {
        _ if !amounts.is_empty() => Some(amounts.join("; ")),
        State::Diverged => Some("nothing: both versions are whole on both nodes".into()),
        _ => None,
    }
}

fn ago(unix_seconds: u64) -> String {
    let age = units::unix_time().as_secs().saturating_sub(unix_seconds);
    format!("{} ({} ago)", units::date(unix_seconds), units::span(age))
}

pub fn explain(report: &Report) -> (&'static str, Option<&'static str>) {
    let status = &report.status;
    match status.state {
        State::Joining if are_both_emptied(status) => (
            "Both nodes' data directories are empty, but this pair has had a volume. Nobody is served.",
            Some(
                "Stop the daemon, mount its data directory, and start it again. Only if both disks are \
                 gone for good, `twinvol accept --blank` starts a blank volume.",
            ),
        ),
        State::Joining => (
            "This node is new or was emptied. It serves nobody until it has met the other node.",
            Some("Start the other node, and check that each trusts the other's key."),
        ),
        State::Connected => {
            ("The nodes are level. Each write is on both disks before its reply.", None)
        }
        State::Resyncing if status.switch_waits => (
            "The other node wrote while a client here held the volume. That client still reads the old \
             version, and this node does not switch to the new one under it.",
            Some(
                "Send that client away with `twinvol hold --release`. Do that before you unmount: an \
                 unmount writes, and any write of that client makes the pair diverge.",
            ),
        ),
        State::Resyncing => (
            "New writes are mirrored while one node fetches the blocks that it lacks.",
            (status.resync_limit_bytes_per_second == Some(0))
                .then_some("The resync is paused. `twinvol resync --resume` lets it go on."),
        ),
        State::Separated if status.serving_through_peer => (
            "This node's disk is too full to take writes. Its clients are served from the other \
             node's disk, and their writes are on that disk only.",
            Some("Make room on this disk. The node then catches up by itself."),
        ),
        State::Separated if status.outdated && status.linked => (
            "This disk is an old one, and the other node cannot bring it level, so this one serves nothing.",
            Some("Do what OLD_DISK says."),
        ),
        State::Separated if status.outdated && status.freshness != Freshness::Behind => (
            "This node's files are copies, and may be an old backup, so it serves nothing alone.",
            Some(
                "Restore the link. If the other node's disk is gone for good, `twinvol accept` \
                 serves this one as it is.",
            ),
        ),
        State::Separated if status.outdated => (
            "This disk lacks writes that were acknowledged, so the node serves nothing alone.",
            Some(
                "Restore the link. If the other node's disk is gone for good, `twinvol accept` \
                 serves this one as it is.",
            ),
        ),
        State::Separated if serves_old_data(status) => (
            "The link or the other node's disk was lost before this node had caught up. It serves its \
             own volume, which is older than the other node's.",
            Some(
                "Restore the link, or that disk. Writing here before then makes the pair diverge.",
            ),
        ),
        State::Separated if report.replica().is_some() && status.changed_blocks > 0 => (
            "Both nodes wrote while they were apart, and the other is now away. Writes go to this \
             disk only, and are marked.",
            Some("Restore the link or the other node, and then choose with `twinvol resolve`."),
        ),
        State::Separated if report.has(WAS_DOWN) => (
            "This node was down, and has not met the other since. It serves what it has, which lacks \
             whatever the other wrote meanwhile.",
            Some(
                "Bring the other node or its disk back before clients write here. Do not replace that \
                 disk: it may have the only copy of the latest writes.",
            ),
        ),
        State::Separated => (
            "This node is not mirroring. Writes go to its own disk only, and are marked.",
            Some(if status.linked {
                "The nodes are in touch. Unless a problem is shown here, wait for their verdict."
            } else {
                "Restore the link or the other node. If only one side writes meanwhile, the pair \
                 becomes level by itself."
            }),
        ),
        State::Diverged if status.outdated => (
            "This disk is an old one, so the node serves nothing. It also holds writes that the other \
             volume lacks, so it is not overwritten.",
            Some(
                "Move clients to the other node. See `twinvol diff`, then choose with `twinvol resolve \
                 --winner NODE`: as a rule, the other node. The loser's writes are kept as a copy.",
            ),
        ),
        State::Diverged if status.peer_outdated => (
            "This node takes writes. The other serves nothing, since its disk is an old one, which also \
             holds writes that this volume lacks.",
            Some(
                "See `twinvol diff`, then choose with `twinvol resolve --winner NODE`: as a rule, this \
                 node. The loser's writes are kept as a copy.",
            ),
        ),
        State::Diverged => (
            "Both nodes wrote while they were apart. Both still take writes, each keeps a replica \
             of the other's volume, and neither version will be overwritten.",
            Some(
                "See what each wrote with `twinvol diff`, then choose with `twinvol resolve \
                 --winner NODE`. The other side's writes are kept as a divergence copy.",
            ),
        ),
        State::Failed if status.refusing_writes => (
            "This node's disk is out of service, and it cannot save its memo. Its clients read from \
             the other node's disk, but their writes wait or fail.",
            Some("Move clients to the other node, and see to the disk of this node's directory."),
        ),
        State::Failed if status.serving_through_peer => (
            "This node's disk is out of service. Its clients are served from the other node's \
             disk, and their writes are on that disk only.",
            Some(
                "See to this disk. If it must be repaired or replaced, then run `twinvol attach`.",
            ),
        ),
        State::Failed if status.linked || status.changed_blocks > 0 => (
            "This node's disk is out of service, and the other node's volume may lack its latest writes, \
             so clients are not served.",
            Some(
                "Leave the clients here. Repair this disk, and run `twinvol attach`. Or, if `twinvol \
                 copies` on the other node lists a whole replica of this volume, stop the clients there \
                 and `twinvol promote` that replica: this node then serves through it.",
            ),
        ),
        State::Failed => (
            "This node's disk is out of service, and the other node is away, so clients are not served.",
            Some(
                "Move clients to the other node, and see to this disk. If it must be repaired or \
                 replaced, then run `twinvol attach`.",
            ),
        ),
    }
}

/// A bar, and under it the amounts, the rate and the time left.
pub fn progress(report: &Report) -> String {
    let status = &report.status;
    let progress = Progress::of(status);
    let (done, total, percent) = (progress.done_bytes, progress.total_bytes, progress.percent());
    let bar = "#".repeat(usize::try_from(percent).unwrap_or(100) * BAR_WIDTH / 100);
    let mut text = format!("[{bar:-<BAR_WIDTH$}] {percent}%\n{} of {}", size(done), size(total));
    if let Some(rate) = report.resync_bytes_per_second.filter(|&rate| rate > 0) {
        let left = units::span(progress.seconds_left(rate));
        text += &format!(" at {}/s, {left} to go", size(rate));
    }
    match status.resync_limit_bytes_per_second {
        None => text,
        Some(0) => text + ", paused",
        Some(limit) => format!("{text}, limited to {}/s", size(limit)),
    }
}

pub(super) fn wrap(sentence: &str) -> String {
    let mut lines: Vec<String> = Vec::new();
    for word in sentence.split_whitespace() {
        match lines.last_mut() {
            Some(line) if line.len() + word.len() < TEXT_WIDTH => *line += &format!(" {word}"),
            _ => lines.push(word.to_owned()),
        }
    }
    lines.join("\n")
}
