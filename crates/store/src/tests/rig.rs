//! A store on that disk, with a clock that moves only when the store asks it to.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;

use super::disk::{Chaos, written_by};
use super::format_7::has_twins;
use crate::disk::{DiskError, File, Op, OpId};
use crate::entry::Address;
use crate::{
    BLOCK_BYTES, Block, Contents, Map, Mark, NoteKey, Place, ReadId, Recovered, Room, Store,
    Tuning, VersionId, offset_of,
};

/// A block that has this number in each of its sectors.
pub(super) fn data(value: u32) -> Bytes {
    value.to_le_bytes().repeat(BLOCK_BYTES / 4).into()
}

/// What a store that is not running has in a block. `None` if that cannot be read.
pub(super) fn value_in(
    contents: &Contents,
    disk: &mut Chaos,
    version: VersionId,
    block: u32,
) -> Option<u32> {
    match contents.load_now(disk, block..block + 1).place(version, block) {
        Place::Slot(entry) => {
            let found = crate::read_now(disk, vec![(block, entry)]).0.remove(0).data?;
            Some(u32::from_le_bytes(*found.first_chunk()?))
        }
        place => (place == Place::Zero).then_some(0),
    }
}

pub(super) struct Rig {
    pub(super) disk: Chaos,
    pub(super) store: Store,
    pub(super) tuning: Tuning,
    pub(super) now: Duration,
    pub(super) rng: Rng,
    /// Each with the moment at which it was issued.
    pub(super) outstanding: Vec<(OpId, Op, u64)>,
    /// The share of all writes, syncs and reservations that find no room, even in reserved space.
    pub(super) refused_percent: u8,
    pub(super) finished: Vec<(ReadId, Vec<Block>)>,
}

impl Rig {
    /// A store that has just started, in the format that is under test.
    pub(super) fn new(volume_blocks: u32, tuning: Tuning) -> Rig {
        let mut rig = Rig::of_format_7(volume_blocks, tuning);
        if !has_twins() {
            return rig;
        }
        rig.convert();
        rig.kill(false);
        Rig::open(rig.disk, rig.tuning)
    }

    pub(super) fn of_format_7(volume_blocks: u32, tuning: Tuning) -> Rig {
        let mut disk = Chaos::default();
        crate::create(
            &mut disk,
            offset_of(volume_blocks),
            (NoteKey(0, 0), Bytes::new()),
            &tuning,
            7,
        )
        .unwrap();
        Rig::open(disk, tuning)
    }

    pub(super) fn open(mut disk: Chaos, tuning: Tuning) -> Rig {
        let store = crate::recover(&mut disk).unwrap().start(&mut disk, tuning.clone()).unwrap();
        Rig::with(disk, store, tuning)
    }

    pub(super) fn with(disk: Chaos, store: Store, tuning: Tuning) -> Rig {
        let (now, rng, outstanding) = (Duration::ZERO, Rng::with_seed(0), Vec::new());
        Rig { disk, store, tuning, now, rng, outstanding, refused_percent: 0, finished: Vec::new() }
    }

    /// These blocks of metadata, with their twins and their echoes.
    pub(super) fn all_copies(&self, blocks: impl IntoIterator<Item = Address>) -> Vec<Address> {
        let mut all = Vec::from_iter(blocks);
        for Address { file, block } in all.clone().into_iter().filter(|_| has_twins()) {
            all.extend(file.twin().map(|file| Address { file, block }));
            let held = self.disk.image(file).blocks.get(&block).filter(|it| !crate::is_zero(it));
            let ring = self.disk.image(File::LogTwin).blocks.iter();
            let echoes = ring.filter(|it| file == File::Log && Some(it.1) == held);
            all.extend(echoes.map(|(&block, _)| Address { file: File::LogTwin, block }));
        }
        all
    }

    /// The file of the checkpoint that is in use, and the one that the next dump goes to.
    pub(super) fn checkpoint_files(&self) -> [File; 2] {
        let current = self.store.checkpoints.superblock.checkpoint.file();
        [current, if current == File::CheckpointA { File::CheckpointB } else { File::CheckpointA }]
    }

    pub(super) fn poll(&mut self) {
        for (id, op) in self.store.poll(self.now) {
            if let Some((
                file @ (File::Blocks
                | File::MoreBlocks
                | File::Log
                | File::Map
                | File::MapTwin
                | File::LogTwin),
                blocks,
            )) = written_by(&op)
            {
                let allocated = self.disk.image(file).allocated.count(blocks.clone());
                assert_eq!(allocated, blocks.len() as u64, "a write into a hole of {file:?}");
            }
            self.outstanding.push((id, op, self.disk.moment));
        }
    }

    pub(super) fn complete(&mut self, index: usize) {
        let (id, op, issued) = self.outstanding.remove(index);
        let outcome = if !matches!(op, Op::Read { .. }) && self.rng.u8(..100) < self.refused_percent
        {
            self.disk.refuse(&op, &mut self.rng);
            Err(DiskError::NoSpace)
        } else {
            self.disk.complete(&op, issued)
        };
        // A driver may add them or not.
        let outcome = if issued.is_multiple_of(4) { outcome } else { op.with_hashes(outcome) };
        self.store.complete(self.now, id, outcome);
    }

    /// Polls, and then completes everything, or else waits for the deadline, but not beyond `until`.
    fn turn(&mut self, until: Duration) {
        self.poll();
        if self.outstanding.is_empty() {
            self.now = self.store.deadline().unwrap_or(until).clamp(self.now, until);
        }
        while !self.outstanding.is_empty() {
            self.complete(0);
        }
    }

    /// The disk has time for only so many of the sweep's reads of the log. `act` comes before each poll.
    pub(super) fn tick_on_slow_disk(
        &mut self,
        tick: Duration,
        mut reads_left: usize,
        mut act: impl FnMut(&mut Rig),
    ) {
        let is_dear = |op: &Op| matches!(op, Op::Read { file: File::Log, .. });
        for _ in 0..8 {
            act(self);
            self.poll();
            while let Some(index) =
                self.outstanding.iter().position(|it| reads_left > 0 || !is_dear(&it.1))
            {
                reads_left -= usize::from(is_dear(&self.outstanding[index].1));
                self.complete(index);
            }
        }
        self.now += tick;
    }

    /// Asks in each turn. It fails if the store goes to sleep meanwhile, or spins.
    pub(super) fn wait_for<T>(&mut self, mut ask: impl FnMut(&mut Store) -> Option<T>) -> T {
        let until = self.now + Duration::from_secs(5);
        for _ in 0..20_000 {
            assert!(self.now < until, "it never came");
            if let Some(answer) = ask(&mut self.store) {
                return answer;
            }
            self.finished.extend(self.store.finished_reads());
            self.turn(until);
        }
        panic!("the store spins")
    }

    pub(super) fn look_up<T>(&mut self, ask: impl Fn(Map) -> Option<T>) -> T {
        self.wait_for(|store| ask(store.map()))
    }

    /// Returns how many turns the store has asked for.
    pub(super) fn pass(&mut self, time: Duration) -> usize {
        let until = self.now + time;
        let has_passed = |_: &usize| {
            self.turn(until);
            self.finished.extend(self.store.finished_reads());
            self.now == until
        };
        (0..20_000).find(has_passed).expect("the store spins")
    }

    pub(super) fn has_room(&mut self, blocks: usize) -> bool {
        self.wait_for(|store| Some(store.room(blocks)).filter(|&it| it != Room::Later)) == Room::Yes
    }

    pub(super) fn convert(&mut self) {
        self.store.allow_format(crate::FORMAT);
        self.wait_for(|store| (store.format() == crate::FORMAT).then_some(()));
    }

    pub(super) fn commit(&mut self) {
        let ticket = self.store.ticket();
        self.wait_for(|store| (store.durable() >= ticket).then_some(()));
    }

    /// One commit, which is durable on return. No later commit vouches for it yet.
    pub(super) fn write(&mut self, values: impl IntoIterator<Item = (u32, u32)>) {
        let (values, volume) = (Vec::from_iter(values), self.store.contents().volume());
        assert!(self.has_room(values.len()));
        values
            .into_iter()
            .for_each(|(block, it)| _ = self.store.write(volume, block, data(it), Mark::Alone));
        self.commit();
    }

    /// Has a write wait for more than the disk holds, and so the sweep do all that it can.
    pub(super) fn sweep_all(&mut self) {
        let capacity = self.disk.capacity.replace(self.disk.allocated() + (1 << 6));
        assert!(!self.has_room(usize::try_from(self.disk.allocated() + 500).unwrap()));
        self.disk.capacity = capacity;
        self.store.forget_unmet_write();
        self.pass(Duration::from_secs(2));
        assert_eq!(self.store.contents.recent.counts.steps, 0);
    }

    /// What is under way is cut off anywhere.
    pub(super) fn kill(&mut self, loses_power: bool) {
        for (_, op, _) in std::mem::take(&mut self.outstanding) {
            self.disk.abandon(&op, &mut self.rng);
        }
        if loses_power { self.disk.lose_power(&mut self.rng) } else { self.disk.end_process() }
    }

    pub(super) fn start(&mut self, recovered: Recovered) {
        self.store = recovered.start(&mut self.disk, self.tuning.clone()).unwrap();
    }

    pub(super) fn restart(&mut self) {
        self.kill(true);
        let recovered = crate::recover(&mut self.disk).unwrap();
        self.start(recovered);
    }

    /// What the running store reads in the volume's blocks that hold data.
    pub(super) fn read(&mut self, blocks: std::ops::Range<u32>) -> Vec<(u32, Option<u32>)> {
        let volume = self.store.contents().volume();
        let entries = self.look_up(|map| Some(map.load(blocks.clone())?.slots(volume)));
        self.store.read(entries);
        let (_, found) = self.wait_for(|store| store.finished_reads().pop());
        let value = |data: Bytes| u32::from_le_bytes(*data.first_chunk().unwrap());
        found.into_iter().map(|it| (it.number, it.data.map(value))).collect()
    }
}
