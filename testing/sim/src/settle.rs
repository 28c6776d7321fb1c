//! The end of every run: once faults stop, the pair must become level and hold all that it owes.

use std::time::Duration;

use twinvol_mirror::{
    Command, CopyId, Export, LosersClients, Refusal, Resolution, Rule, State, Whose,
};
use twinvol_store::BLOCK_BYTES;

use crate::content::CELLS;
use crate::{Side, World};

/// Far longer than any timeout in the default configuration.
pub(crate) const PATIENCE: Duration = Duration::from_secs(40);

impl World {
    /// Ends every fault but those of the link.
    pub(crate) fn mend_machines(&mut self) {
        for side in Side::BOTH {
            self.pause(side, false);
            self.hang_disk(side, false);
            self.hang_memo(side, false);
            self.fail_memo(side, false);
            self.hang_memos_syncs(side, false);
            self.fail_disk(side, None);
            self.fail_reads(side, false);
            self.limit_disk(side, None);
            self.use_up_budget(side, false, false);
        }
        // A node learns of a failed operation only once it runs.
        self.run_for(Duration::from_millis(5));
        for side in Side::BOTH {
            if self.is_stopping(side)
                || self.disk_is_broken(side)
                || self.state(side) == Some(State::Failed)
            {
                self.kill(side);
            }
            self.start(side);
            if self.node(side).is_none_or(|node| *node.identity() != self.identity(side)) {
                self.empty_disk(side);
                self.start(side);
            }
            self.start_command(side, Command::LimitResync { bytes_per_second: None });
        }
    }

    /// Without its peer, a node still answers everything, unless it has nothing to serve.
    pub(crate) fn check_answers_alone(&mut self) {
        let waiting = |world: &World| {
            let serving =
                Side::BOTH.into_iter().filter(|&s| world.state(s) != Some(State::Joining));
            serving.filter_map(|side| world.oracle.unanswered(side)).next()
        };
        self.cut_link();
        self.mend_machines();
        self.run_until(PATIENCE, |world| waiting(world).is_none());
        assert_eq!(waiting(self), None, "a separated node never answers");
    }

    /// Ends every fault, plays the operator where one is needed, and checks the result.
    pub fn settle(&mut self) {
        self.mend_machines();
        self.heal_link();
        let deadline = self.now() + 2 * PATIENCE;
        let mut quiet_rounds = 0;
        // A node may take a moment to notice that the link which it calls connected is dead.
        while quiet_rounds < 2 {
            let waiting = Side::BOTH.map(|side| self.oracle.unanswered(side));
            if self.oracle.is_level() && waiting == [None; 2] && self.has_whole_size() {
                quiet_rounds += 1;
            } else {
                self.play_operator();
                quiet_rounds = 0;
            }
            let states = Side::BOTH.map(|side| self.state(side));
            assert!(
                self.now() < deadline,
                "the pair never settles: {states:?}, waiting {waiting:?}"
            );
            self.run_for(Duration::from_millis(110));
        }
        self.check_holes_are_mended();
        self.read_back();
    }

    /// If the level pair lacks that, an operator grows it.
    fn has_whole_size(&mut self) -> bool {
        let size_bytes = twinvol_store::offset_of(self.layout().volume_blocks);
        let smaller = Side::BOTH
            .into_iter()
            .find(|&it| self.node(it).is_some_and(|it| it.size_bytes() < size_bytes));
        smaller.map(|side| self.command(side, Command::Grow { size_bytes })).is_none()
    }

    /// It comes before any client's read, which would mend them too.
    fn check_holes_are_mended(&mut self) {
        if self.oracle.has_read_errors() {
            // The pause between a node's tries doubles, so it can be as long as the fault was.
            self.run_until(PATIENCE.max(2 * self.left_bad_for), |world| {
                let mut nodes = Side::BOTH.into_iter().filter_map(|side| world.node(side));
                nodes.all(|node| node.status().peer_unmirrored_blocks == 0 && node.is_at_rest())
            });
            self.oracle.forget_read_errors();
            Side::BOTH.into_iter().for_each(|side| self.audit(side, false));
        }
    }

    /// Reads both volumes and every copy, through the nodes and then from their disks alone.
    fn read_back(&mut self) {
        self.read_all(&Side::BOTH, Export::Volume);
        self.read_back_snapshots();
        let [ours, theirs] = Side::BOTH.map(|side| {
            let copies = self.node(side).expect("it is connected").copies();
            Vec::from_iter(copies.into_iter().map(|copy| (copy.id, copy.node, copy.changed_blocks)))
        });
        assert_eq!(ours, theirs, "the nodes list different copies");
        let losses =
            Side::BOTH.map(|side| self.node(side).expect("it is connected").status().losses);
        assert_eq!(losses[0].is_empty(), losses[1].is_empty(), "only one node reports a loss");
        let possible =
            Side::BOTH.map(|side| self.node(side).map(|it| it.status().possible_losses.is_empty()));
        assert_eq!(possible[0], possible[1], "only one node reports a possible loss");
        self.check_bases_are_kept();
        ours.into_iter().for_each(|(id, ..)| self.read_all(&Side::BOTH, Export::Copy(id)));
        for side in Side::BOTH {
            self.doubt_copies(side)
                .into_iter()
                .for_each(|id| self.read_all(&[side], Export::Copy(id)));
            self.audit(side, false);
        }
    }

    fn doubt_copies(&self, side: Side) -> Vec<CopyId> {
        let copies = self.node(side).expect("it is connected").doubt_copies();
        copies.iter().map(|copy| copy.id.parse().expect("a copy's name")).collect()
    }

    /// Does what `status` asks for.
    fn play_operator(&mut self) {
        self.check_sides_have_one_base();
        if self.both_are(State::Diverged) {
            let (side, winner) = (Side::any(&mut self.rng), Side::any(&mut self.rng).name().into());
            let (merge, force) = (self.rng.bool(), self.oracle.may_be_exclusive());
            let clients = if force { LosersClients::Disconnect } else { LosersClients::Keep };
            self.lift_limits();
            let resolve = Command::Resolve(Resolution { winner, merge, force, clients });
            if matches!(self.command(side, resolve), Err(Refusal::TooManyCopies)) {
                let oldest = self.node(side).expect("it answered").copies()[0].id;
                let _ = self.command(side, Command::Release(oldest));
            }
            return;
        }
        self.lift_limits();
        let side = Side::any(&mut self.rng);
        let status = self.node(side).expect("it was started").status();
        let is_refused =
            status.linked && !matches!(status.state, State::Connected | State::Resyncing);
        let may_refuse = self.oracle.may_lack_a_source();
        match status.rule.filter(|_| is_refused && may_refuse) {
            _ if status.state == State::Failed => self.mend_machines(),
            _ if status.switch_waits => _ = self.command(side, Command::Evict(Whose::Own)),
            Some(Rule::NoCurrentSource | Rule::BothEmptied) => {
                _ = self.command(side, Command::Accept);
            }
            Some(Rule::NoSharedHistory) => {
                self.empty_disk(side);
                self.start(side);
            }
            _ => {}
        }
    }

    /// A limit may still have been on its way when the machines were mended.
    fn lift_limits(&mut self) {
        for side in Side::BOTH {
            if self.node(side).is_some_and(|n| n.status().resync_limit_bytes_per_second.is_some()) {
                let _ = self.command(side, Command::LimitResync { bytes_per_second: None });
            }
        }
    }

    /// The oracle rules on each answer, and on any error.
    fn read_all(&mut self, sides: &[Side], export: Export) {
        let cells = self.layout().cells();
        let (mut start, mut blocks) = (0, 64);
        while start < cells {
            let range = self.layout().contiguous(start..start + blocks * CELLS);
            let reads = sides.iter().map(|&side| self.start_read(side, export, range.clone()));
            let reads = Vec::from_iter(reads).into_iter().map(|read| self.wait_for(read));
            let values: Result<Vec<_>, _> = Vec::from_iter(reads).into_iter().collect();
            if let Ok(values) = &values {
                let (ours, theirs) = (&values[0], &values[values.len() - 1]);
                let cell = ours.iter().zip(theirs).position(|(ours, theirs)| ours != theirs);
                cell.inspect(|at| {
                    panic!("cell {} of {export:?} differs on a level pair", start + at)
                });
            }
            // An unreadable block must not hide its neighbours.
            (start, blocks) = match values {
                Err(_) if range.len() > CELLS => (start, 1),
                _ => (range.end, (blocks * 2).min(64)),
            };
        }
    }

    /// Releases everything on a level pair. Then each node must use no more space than its volume.
    pub fn check_no_leaks(&mut self) {
        if !self.both_are(State::Connected) {
            return;
        }
        self.release_snapshots();
        for copy in self.node(Side::A).expect("it is connected").copies() {
            let side = Side::any(&mut self.rng);
            self.command(side, Command::Release(copy.id)).expect("a level pair can release a copy");
        }
        for side in Side::BOTH {
            for id in self.doubt_copies(side) {
                self.command(side, Command::Release(id)).expect("a doubt copy can be released");
            }
            while let Some(image) = self.oracle.frozen_images(side).pop() {
                let _ = self.command(side, Command::Thaw(image));
            }
        }
        for side in Side::BOTH {
            let Some(held) = self.blocks_with_data(side) else { continue };
            let used = |world: &World| {
                world.node(side).expect("it is connected").status().used_bytes / BLOCK_BYTES as u64
            };
            // The sweep frees one segment after another, so the time counts from its last.
            let (mut least, mut since) = (used(self), self.now());
            while used(self) > held && self.now() < since + Duration::from_secs(2) {
                self.run_for(Duration::from_millis(60));
                if used(self) < least {
                    (least, since) = (used(self), self.now());
                }
            }
            lesser!(used(self) <= held, "{side} has leaked {} blocks", used(self) - held);
        }
        // A release must take nothing from the volume.
        self.read_back();
    }
}
