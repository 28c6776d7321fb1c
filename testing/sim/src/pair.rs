//! A [`World`] with the words that an incident report would use. Each call runs until it is done.

use std::ops::{Deref, DerefMut};

use twinvol_mirror::{
    Answer, Command, CopyId, Export, LosersClients, Refusal, RequestError, RequestId, Resolution,
    State, Status,
};

use crate::settle::PATIENCE;
use crate::{Layout, Setup, Side, World, WriteId};

pub struct Pair(World);

impl Deref for Pair {
    type Target = World;

    fn deref(&self) -> &World {
        &self.0
    }
}

impl DerefMut for Pair {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.0
    }
}

impl Pair {
    /// A connected pair with a blank volume of 32 blocks.
    pub fn level(seed: u64) -> Pair {
        Pair::level_with(Setup::new(seed, Layout::dense(32)))
    }

    pub fn level_with(setup: Setup) -> Pair {
        let mut pair = Pair(World::new(setup));
        pair.heal_until(State::Connected);
        pair
    }

    /// Two nodes that have only just been started.
    pub fn unmet(setup: Setup) -> Pair {
        Pair(World::new(setup))
    }

    pub fn status(&self, side: Side) -> Status {
        self.node(side).expect("the node is running").settled_status()
    }

    /// Runs until `done`, and panics if that never comes.
    #[track_caller]
    pub fn until(&mut self, done: impl FnMut(&mut World) -> bool) {
        let came = self.run_until(PATIENCE, done);
        assert!(came, "still waiting, at {:?}", Side::BOTH.map(|side| self.state(side)));
    }

    pub fn begin_write(&mut self, side: Side, block: u32) -> RequestId {
        let cells = self.layout().block(block);
        self.start_write(side, cells)
    }

    pub fn try_write(&mut self, side: Side, block: u32) -> Result<WriteId, RequestError> {
        let request = self.begin_write(side, block);
        self.wait_for(request).map(|writes| writes[0])
    }

    #[track_caller]
    pub fn write(&mut self, side: Side, block: u32) -> WriteId {
        self.try_write(side, block).expect("the write is acknowledged")
    }

    /// The write that the start of the block holds, or 0 for zeros.
    pub fn try_read(
        &mut self,
        side: Side,
        export: Export,
        block: u32,
    ) -> Result<WriteId, RequestError> {
        let cells = self.layout().block(block);
        let request = self.start_read(side, export, cells);
        self.wait_for(request).map(|writes| writes[0])
    }

    #[track_caller]
    pub fn read(&mut self, side: Side, block: u32) -> WriteId {
        self.try_read(side, Export::Volume, block).expect("the block is readable")
    }

    #[track_caller]
    pub fn read_copy(&mut self, side: Side, copy: CopyId, block: u32) -> WriteId {
        self.try_read(side, Export::Copy(copy), block).expect("the block is readable")
    }

    pub fn power_cycle(&mut self, side: Side) {
        self.lose_power(side);
        self.start(side);
    }

    /// Cuts the link, and waits until both nodes have noticed.
    pub fn separate(&mut self) {
        self.cut_link();
        self.until(|world| {
            Side::BOTH.iter().all(|&s| world.node(s).is_none_or(|n| n.wants_link()))
        });
    }

    /// Separates the nodes. Then `side` writes `ours`, and its peer `theirs`.
    pub fn split_writing(&mut self, side: Side, ours: &[u32], theirs: &[u32]) {
        self.separate();
        ours.iter().for_each(|&block| _ = self.write(side, block));
        theirs.iter().for_each(|&block| _ = self.write(side.peer(), block));
    }

    #[track_caller]
    pub fn heal_until(&mut self, state: State) {
        self.heal_link();
        self.until(|world| {
            world.both_are(state) && (state != State::Connected || world.oracle.is_level())
        });
    }

    /// Heals the link, and stops as soon as both nodes have a connection.
    pub fn heal_until_dialled(&mut self) {
        self.heal_link();
        self.until(|world| {
            Side::BOTH.iter().all(|&side| world.node(side).is_some_and(|n| !n.wants_link()))
        });
    }

    pub fn limit_resync(&mut self, bytes_per_second: Option<u64>) {
        for side in Side::BOTH {
            self.command(side, Command::LimitResync { bytes_per_second }).expect("it is serving");
        }
    }

    /// `source` writes `blocks` alone, and the link is cut again once its peer has one of them.
    pub fn interrupt_resync(&mut self, source: Side, blocks: &[u32]) {
        self.split_writing(source, blocks, &[]);
        self.limit_resync(Some(8 << 10));
        self.heal_until(State::Resyncing);
        let missing = |world: &World| world.node(source.peer()).map(|n| n.status().missing_blocks);
        self.until(|world| missing(world) < Some(blocks.len() as u64));
        self.separate();
        assert!(missing(self) > Some(0), "the resync was too quick to interrupt");
        self.limit_resync(None);
    }

    /// Asks A to resolve, keeping the loser's clients.
    pub fn resolve(&mut self, winner: Side, merge: bool) -> Result<Option<CopyId>, Refusal> {
        let (winner, clients) = (winner.name().into(), LosersClients::Keep);
        self.resolve_with(Resolution { winner, merge, force: false, clients })
    }

    pub fn resolve_with(&mut self, resolution: Resolution) -> Result<Option<CopyId>, Refusal> {
        match self.command(Side::A, Command::Resolve(resolution))? {
            Answer::Resolved { copy } => Ok(copy),
            other => panic!("resolve is answered with {other:?}"),
        }
    }

    /// Heals the link. The pair must become level without an operator, and hold all that it owes.
    #[track_caller]
    pub fn heal_and_settle(&mut self) {
        self.mend_machines();
        self.heal_until(State::Connected);
        self.settle();
    }
}
