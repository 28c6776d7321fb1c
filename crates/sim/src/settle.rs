//! The end of every run: once faults stop, the pair must become level and hold all that it owes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use twinvol_mirror::{Command, Export, LosersClients, Refusal, Resolution, Rule, State};
use twinvol_store::{BLOCK_BYTES, View};

use crate::content::CELLS;
use crate::rules::{Meaning, meaning};
use crate::{Side, World};

/// Far longer than any timeout in the default configuration.
pub(crate) const PATIENCE: Duration = Duration::from_secs(40);

impl World {
    /// Ends every fault but those of the link.
    pub(crate) fn mend_machines(&mut self) {
        for side in Side::BOTH {
            self.pause(side, false);
            self.hang_disk(side, false);
            self.fail_disk(side, None);
            self.limit_disk(side, None);
            self.use_up_budget(side, false, false);
        }
        // A node learns of a failed operation only once it runs.
        self.run_for(Duration::from_millis(5));
        for side in Side::BOTH {
            if self.state(side) == Some(State::Failed) || self.is_stopping(side) {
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
            if self.both_are(State::Connected)
                && self.oracle.in_one_session()
                && waiting == [None; 2]
            {
                quiet_rounds += 1;
            } else if !self.play_operator() {
                return self.coverage.count("ending", "neither disk holds a whole volume");
            } else {
                quiet_rounds = 0;
            }
            let states = Side::BOTH.map(|side| self.state(side));
            assert!(
                self.now() < deadline,
                "the pair never settles: {states:?}, waiting {waiting:?}"
            );
            self.run_for(Duration::from_millis(110));
        }
        self.check_equal(Export::Volume);
        let [ours, theirs] = Side::BOTH.map(|side| {
            let copies = self.node(side).expect("it is connected").copies();
            Vec::from_iter(copies.into_iter().map(|copy| (copy.id, copy.node, copy.changed_blocks)))
        });
        assert_eq!(ours, theirs, "the nodes list different copies");
        ours.into_iter().for_each(|(id, ..)| self.check_equal(Export::Copy(id)));
        Side::BOTH.into_iter().for_each(|side| self.read_doubt_copies(side));
        self.coverage.count("ending", "level");
    }

    /// Returns false if there is nothing that an operator could do.
    fn play_operator(&mut self) -> bool {
        if self.both_are(State::Diverged) {
            let (side, winner) = (Side::any(&mut self.rng), Side::any(&mut self.rng).name().into());
            let (merge, clients) = (self.rng.bool(), LosersClients::Keep);
            let resolve = Command::Resolve(Resolution { winner, merge, force: true, clients });
            if matches!(self.command(side, resolve), Err(Refusal::TooManyCopies)) {
                let oldest = self.node(side).expect("it answered").copies()[0].id;
                let _ = self.command(side, Command::Release(oldest));
            }
            return true;
        }
        for side in Side::BOTH {
            let status = self.node(side).expect("it was started").status();
            if status.state == State::Failed {
                self.mend_machines();
            } else if status.resync_limit_bytes_per_second.is_some() {
                // A limit that was still on its way when the limits were lifted.
                let _ = self.command(side, Command::LimitResync { bytes_per_second: None });
            } else if status.state == State::Resyncing
                && status.problems.iter().any(|p| p.contains("write them again"))
            {
                // Only a flipped bit is permanent. A read that failed once works at the next meeting.
                for block in self.oracle.unobtainable(side) {
                    let write = self.start_write(side, block * CELLS..(block + 1) * CELLS);
                    let _ = self.wait_for(write);
                }
                self.reset_link();
            } else if status.linked
                && status.rule == Some(Rule::NoSharedHistory)
                && self.oracle.may_be_a_stranger(side)
            {
                self.empty_disk(side);
                self.start(side);
            } else if status.linked
                && status.rule.is_some_and(|rule| meaning(rule) == Meaning::Refused)
                && status.missing_blocks > 0
                && (!self.oracle.is_being_refilled(side) || self.oracle.is_known_old(side.peer()))
            {
                return !matches!(self.command(side, Command::Revert), Err(Refusal::NoWholeImage));
            }
        }
        true
    }

    /// Reads all of `export` on both nodes.
    fn check_equal(&mut self, export: Export) {
        let blocks =
            (0..self.layout().blocks.len()).map(|block| block * CELLS..(block + 1) * CELLS);
        let start =
            |cells: Range<usize>| Side::BOTH.map(|s| self.start_read(s, export, cells.clone()));
        for (block, reads) in Vec::from_iter(blocks.map(start)).into_iter().enumerate() {
            // The oracle has ruled on any error.
            if let [Ok(a), Ok(b)] = reads.map(|read| self.wait_for(read)) {
                assert_eq!(a, b, "block {block} of {export:?} differs on a level pair");
            }
        }
    }

    /// The oracle rules on each answer, and on any error.
    fn read_doubt_copies(&mut self, side: Side) {
        for id in self.oracle.doubt_copies(side) {
            for block in 0..self.layout().blocks.len() {
                let cells = block * CELLS..(block + 1) * CELLS;
                let read = self.start_read(side, Export::Copy(id), cells);
                let _ = self.wait_for(read);
            }
        }
    }

    /// Releases everything on a level pair. Then each node must use one slot for each block of data,
    /// and for each other version in a doubt copy.
    pub fn check_no_leaks(&mut self) {
        if !self.both_are(State::Connected) {
            return;
        }
        for copy in self.node(Side::A).expect("it is connected").copies() {
            let side = Side::any(&mut self.rng);
            self.command(side, Command::Release(copy.id)).expect("a level pair can release a copy");
        }
        for side in Side::BOTH {
            while let Some(image) = self.oracle.frozen_images(side).pop() {
                let _ = self.command(side, Command::Thaw(image));
            }
        }
        let leaked = |world: &World, side| {
            let node = world.node(side).expect("it is connected");
            let contents = node.inspect().contents();
            let views = contents.images().map(View::Image);
            let mut views: Vec<_> = views.filter(|&view| contents.is_excerpt(view)).collect();
            assert_eq!(views.len(), node.doubt_copies().len(), "{side} has leaked a doubt copy");
            views.push(View::Volume);
            let entries = views.into_iter().flat_map(|v| contents.page(v, 0, 1000).0);
            let held: BTreeSet<_> = entries.map(|(block, entry)| (block, entry.slot())).collect();
            node.inspect().used_bytes() / BLOCK_BYTES as u64 - held.len() as u64
        };
        let deadline = self.now() + Duration::from_secs(2);
        while let Some(side) = Side::BOTH.into_iter().find(|&side| leaked(self, side) > 0) {
            assert!(self.now() < deadline, "{side} has leaked {} slots", leaked(self, side));
            self.run_for(Duration::from_millis(60));
        }
    }
}
