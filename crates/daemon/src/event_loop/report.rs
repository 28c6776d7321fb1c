//! The node's report, and those who wait for one.

use std::sync::mpsc::Sender;
use std::time::Duration;

use twinvol_admin::report::base::BaseReport;
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_admin::report::{CopyReport, Damage, Report, health};
use twinvol_host::system::queue::Producer;

use super::EventLoop;
use crate::observers::News;
use crate::place::DISPLACED;

pub(super) enum Asker {
    Once(Sender<Report>),
    Reader(Producer<News>),
    /// Those that there are already.
    Readers,
}

impl EventLoop {
    /// A report is from a turn that began after it was asked for. The process may have stood still
    /// since the start of the turn in which it took the call, and its lease would then seem to hold.
    pub(super) fn give_reports(&mut self, now: Duration) {
        let is_due = |&mut (asked, _): &mut _| asked <= now && self.node.may_report(asked);
        for (_, asker) in Vec::from_iter(self.askers.extract_if(.., is_due)) {
            match asker {
                Asker::Once(answer) => drop(answer.send(self.report(now))),
                Asker::Readers => self.observers.post_report(self.report(now)),
                Asker::Reader(reader) => self.observers.add_reader(reader, self.report(now)),
            }
        }
    }

    /// All that is quick to find. [`Handle::complete`] adds the rest, on the asker's thread.
    fn report(&self, now: Duration) -> Report {
        let mut status = self.node.settled_status();
        let mut findings: Vec<_> = self
            .node
            .problems()
            .into_iter()
            .map(health::of_problem)
            .chain(self.service.findings())
            .collect();
        findings.extend(self.link.problem(now).map(|it| health::LINK_REFUSED.finding(it)));
        findings.extend(self.link.missed_paths().map(|it| health::PATH_DOWN.finding(it)));
        findings.extend(self.link.small_packets().map(|it| health::SMALL_PACKETS.finding(it)));
        findings.extend(self.link.round_trip().and_then(health::of_round_trip));
        findings.extend(self.observers.findings(now));
        let has_own_wait = !self.disk.memo_shares_disk;
        findings.extend(self.memo.finding(&self.disk.syncs.took).filter(|_| has_own_wait));
        if self.disk.uses_displaced_files() {
            findings.push(health::DISK_DISPLACED.finding(DISPLACED));
        }
        status.problems = findings.iter().map(|finding| finding.message.clone()).collect();
        let copies = CopyReport::list(
            self.node.copies(),
            self.node.doubt_copies(),
            |id| self.node.size_of_copy(id),
            &self.settings,
        );
        Report {
            damage: Damage::seen_by(&status).since(self.disk.earlier_damage),
            status,
            site: self.settings.site.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            key: self.link.own_key(),
            trusted_keys: self.link.trusted_keys().to_vec(),
            uri: self.settings.nbd_uri(None),
            read_only_uri: self.settings.read_only_uri(),
            backup_uri: self.settings.backup_uri(),
            dial_error: self.link.dial_error(),
            paths: self.link.paths(),
            resync_bytes_per_second: self.resync_rate.bytes_per_second,
            resync_is_stalled: self.resync_rate.is_stalled(),
            filling_bytes_per_hour: self.filling.bytes_per_hour(),
            copies,
            base: self
                .node
                .base_of_sides()
                .map(|it| BaseReport::new(it, &self.settings))
                .unwrap_or_default(),
            cut_id: self.node.cut().map(|it| it.to_string()),
            snapshots: SnapshotReport::list(self.node.snapshots(), Some(&self.settings)),
            copy_pinned_bytes: self
                .node
                .pinned_blocks()
                .map(|(id, blocks)| (id.to_string(), twinvol_host::units::block_bytes(blocks)))
                .collect(),
            copy_ages_seconds: self
                .node
                .copy_ages()
                .map(|(id, age)| (id.to_string(), age))
                .collect(),
            health: health::Health::default(),
            findings,
            state_since_unix_seconds: Some(self.observers.state_since_unix_seconds()),
            space: None,
            spare_bytes: self.node.spare_bytes(),
            had_volume: self.node.had_volume(),
            service: self.service.status(),
            backup: None,
            memo_shares_disk: self.disk.memo_shares_disk,
            ignores_trailing_memo: self.settings.trailing_memo == Some(true),
            audit: self.observers.audit_report(&self.node),
            requests: self.clients.requests.clone(),
            syncs: self.disk.syncs.took.clone(),
        }
    }
}
