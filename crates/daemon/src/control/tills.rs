//! Sees what the service tells its clients on other machines.
//!
//! A write is a sale only if a client gets an answer, and the kernel knows what each client has acknowledged.
//! The daemon looks, since an upgrade leaves an earlier release's runner running. See `journal/two-sellers.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use twinvol_host::system::control_groups;
use twinvol_host::system::tcp_table::{Connection, Ends, Listener, TcpTable};
use twinvol_service::Answers;
use twinvol_service::runner::{Brief, Report, Stage, Task};

use crate::service::Sighting;

/// A connection that has ended is kept for this long, since the two nodes may just have parted.
const NEWS_OF_PARTING: Duration = Duration::from_secs(2);
/// One that has been reset is not in the table, and ends only when its process closes it.
const AWAITED_END: Duration = Duration::from_secs(5);

pub(super) struct Tills {
    /// `None` if the kernel does not show its sockets.
    ends: Option<Ends>,
    ended: Vec<Connection>,
    /// The listeners from before the last start. `None` if that was not seen.
    earlier: Option<BTreeSet<u64>>,
    /// The service or socket unit of each listener, if it has one.
    owners: BTreeMap<u64, Option<String>>,
    /// `None` unless the last look has read the table.
    lines: Option<BTreeMap<u64, Line>>,
    is_apart: bool,
}

/// What has been counted of one connection.
#[derive(Clone, Copy)]
struct Line {
    counted: Option<Connection>,
    /// As it was at a look that found some of its data unacknowledged.
    awaited: Option<Connection>,
    /// All that it has sent beyond this is newer than the last look.
    seen_bytes: u64,
    seen_at: Instant,
}

impl Tills {
    pub(super) fn new() -> Tills {
        Tills {
            ends: TcpTable::read().and_then(|_| Ends::watch()).ok(),
            ended: Vec::new(),
            earlier: None,
            owners: BTreeMap::new(),
            lines: None,
            is_apart: true,
        }
    }

    /// To be called before the runner gets the brief.
    pub(super) fn note(&mut self, stage: Stage, brief: &Brief) {
        self.is_apart = brief.is_apart;
        if stage != Stage::Starting && brief.order.is_some_and(|it| it.task == Task::Start) {
            let listeners = TcpTable::read().map(|it| it.listeners);
            self.earlier = listeners.ok().map(|all| all.iter().map(|it| it.id).collect());
        }
    }

    /// A start that holds a client's connection may sell, though systemd calls no unit started.
    pub(super) fn look(&mut self, report: &mut Report) -> Sighting {
        let is_needed = match report.stage {
            Stage::Idle | Stage::Fencing => false,
            Stage::Starting => true,
            Stage::Running | Stage::Stopping => self.is_apart,
        };
        let table = is_needed.then(TcpTable::read).and_then(Result::ok);
        self.ended.retain(|it| it.sent_at.elapsed() < NEWS_OF_PARTING);
        self.ended.extend(self.ends.iter().flat_map(Ends::take));
        let (at, mut answers) = (Instant::now(), Vec::new());
        let (was_watching, mut lines) =
            (self.lines.is_some(), self.lines.take().unwrap_or_default());
        if let Some(TcpTable { listeners, connections }) = table {
            self.learn_owners(&listeners);
            // One that has ended since the table was read is in both, and its end is the later.
            let all = connections.into_iter().chain(std::mem::take(&mut self.ended));
            let mut tills = BTreeMap::from_iter(all.map(|it| (it.id, it)));
            tills.retain(|_, it| self.is_a_tills(it, &listeners, report));
            let is_up = report.stage == Stage::Running
                || (report.stage == Stage::Starting && report.may_sell);
            report.may_sell |= !is_up && tills.values().any(|it| it.is_held);
            lines.retain(|id, it| tills.contains_key(id) || at < it.seen_at + AWAITED_END);
            for (id, connection) in tills {
                let last = lines.get(&id).copied();
                let has_lasted = last.is_some() && connection.is_held;
                let seen_bytes = if was_watching { 0 } else { connection.sent_bytes };
                let new = Line { counted: None, awaited: None, seen_bytes, seen_at: at };
                let line = lines.entry(id).or_insert(new);
                line.seen_at = at;
                answers.extend(line.follow(connection).map(|(count, sent_at)| Answers {
                    count,
                    age: at.saturating_duration_since(sent_at),
                    may_be_refusals: !is_up && !has_lasted,
                }));
            }
            self.lines = Some(lines);
        }
        Sighting { at, answers: self.ends.as_ref().map(|_| answers) }
    }

    fn learn_owners(&mut self, listeners: &[Listener]) {
        if listeners.iter().any(|it| !self.owners.contains_key(&it.id)) {
            let units = control_groups::other_units();
            let owner = |it: &Listener| units.get(&it.group?).cloned();
            self.owners = listeners.iter().map(|it| (it.id, owner(it))).collect();
        }
    }

    fn is_a_tills(&self, connection: &Connection, listeners: &[Listener], report: &Report) -> bool {
        let address = || report.plan.address.as_ref()?.split('/').next()?.parse().ok();
        let is_the_services = |it: &Listener| {
            let owner = self.owners[&it.id].as_deref();
            let is_known = owner.and_then(|unit| listens_for(unit, &report.plan.units));
            // A listener may have no unit, as in a container or in the kernel.
            is_known.unwrap_or_else(|| match &self.earlier {
                Some(earlier) => !earlier.contains(&it.id),
                None => Some(connection.own.ip()) == address(),
            })
        };
        // Units talk to each other during a recovery too, and `--check` asks them all the time.
        let other = connection.other.ip();
        other != connection.own.ip()
            && !other.is_loopback()
            && listeners.iter().any(|it| it.has_accepted(connection) && is_the_services(it))
    }
}

/// Whether a unit's listeners are a member's. A socket unit hands them to the service of its name, unless it
/// names another. So nothing is known of one whose namesake is no member.
fn listens_for(unit: &str, members: &[String]) -> Option<bool> {
    match unit.strip_suffix(".socket") {
        Some(name) => members.contains(&format!("{name}.service")).then_some(true),
        None => Some(members.iter().any(|it| it == unit)),
    }
}

impl Line {
    /// How many more answers the client has acknowledged, and when the last of them was sent.
    fn follow(&mut self, now: Connection) -> Option<(u64, Instant)> {
        let has_arrived = |it: &Connection| it.sent_bytes <= now.acknowledged_bytes;
        let arrived = [Some(now), self.awaited].into_iter().flatten().find(has_arrived);
        self.awaited = self.awaited.filter(|it| !has_arrived(it)).or(Some(now));
        let is_new = |it: &Connection| it.sent_bytes > self.counted.map_or(0, |it| it.sent_bytes);
        let seen_bytes = std::mem::replace(&mut self.seen_bytes, now.sent_bytes);
        let Some(arrived) = arrived.filter(is_new) else {
            // A client that has its answer says goodbye, and is gone before the server's own goodbye comes.
            let has_some = (seen_bytes + 1..now.sent_bytes).contains(&now.acknowledged_bytes);
            return has_some.then_some((1, now.sent_at.min(now.received_at)));
        };
        // Of what came before the first look, only the last answer's time is known.
        let segments = self
            .counted
            .replace(arrived)
            .map(|it| arrived.sent_segments.saturating_sub(it.sent_segments));
        Some((segments.unwrap_or(1).max(1).into(), arrived.sent_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Q430.
    #[test]
    fn a_member_may_get_its_listener_from_a_socket_unit() {
        let (at, own) = (Instant::now(), ([192, 0, 2, 10], 7000).into());
        let connection = Connection {
            id: 2,
            own,
            other: ([192, 0, 2, 254], 50000).into(),
            is_held: true,
            sent_bytes: 1,
            acknowledged_bytes: 1,
            sent_segments: 1,
            sent_at: at,
            received_at: at,
        };
        let mut report = Report::default();
        report.plan.units = vec!["till.service".into()];
        let is_seen = |owner: &str| {
            let tills = Tills {
                earlier: Some([1].into()),
                owners: [(1, Some(owner.into()))].into(),
                ..Tills::new()
            };
            tills.is_a_tills(&connection, &[Listener { id: 1, address: own, group: None }], &report)
        };
        let owners = ["till.service", "till.socket", "ssh.service", "ssh.socket"];
        assert_eq!(owners.map(is_seen), [true, true, false, false]);
    }

    /// As with `psql -c`, which is gone before the last record of TLS reaches it.
    #[test]
    fn an_answer_counts_although_the_servers_goodbye_is_never_acknowledged() {
        let (at, place) = (Instant::now(), ([192, 0, 2, 10], 5432).into());
        let ended = Connection {
            id: 1,
            own: place,
            other: place,
            is_held: false,
            sent_bytes: 2024,
            acknowledged_bytes: 2000,
            sent_segments: 6,
            sent_at: at,
            received_at: at,
        };
        let follow = |seen_bytes| {
            Line { counted: None, awaited: None, seen_bytes, seen_at: at }.follow(ended)
        };
        assert_eq!([0, 1900, 2000, 2024].map(follow), [Some((1, at)), Some((1, at)), None, None]);
    }
}
