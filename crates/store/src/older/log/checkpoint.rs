//! Moving what the ring knows into a checkpoint, so that the ring can be reused.
//!
//! The *journal* is the ring's records without their padding: cheap, and appended often. A
//! *dump* is the whole contents, written to the other file, in slices, once the journal has
//! grown long enough to slow recovery. Neither counts until both superblocks name it.
//!
//! In a lull, the superblocks also vouch for the whole ring. If only its last commit did, damage to
//! that commit would make any damage just before it look like a torn write, however old both were.

use std::collections::VecDeque;
use std::time::Duration;

use crate::disk::Op;
use crate::format::{self, Checkpoint, Part, Superblock};
use crate::older::Contents;
use crate::older::contents::Layers;
use crate::older::io::{Io, Purpose};
use crate::older::log::commit::{Commit, Commits};
use crate::{BlockSet, Record, Set, SetOp, Ticket, Tuning};

/// About a million writes, which take a second to replay: each one misses the cache many times.
const QUICK_JOURNAL_BYTES: u64 = 16 << 20;
/// A dump's work comes in slices, with a pause between, so that no write waits behind much.
const SLICE_BLOCKS: u64 = 256;
const SLICE_PAUSE: Duration = Duration::from_micros(100);
/// A longer append would hold up the disk for more than a commit does.
const MAX_APPEND_BYTES: usize = 256 << 10;
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// For so long writes wait for the dump that is to replace a journal without room.
const PATIENCE: Duration = Duration::from_secs(1);

impl Checkpoint {
    /// The journal's length at which a dump is due. A larger map is allowed a longer one, so
    /// that dumps never cost more than about 1 KiB for each write.
    pub(crate) fn journal_limit(&self, tuning: &Tuning) -> u64 {
        journal_for(self.dump_bytes).max(tuning.min_journal_bytes)
    }
}

pub(crate) fn journal_for(dump_bytes: u64) -> u64 {
    (dump_bytes / 2).min(QUICK_JOURNAL_BYTES + dump_bytes / 64)
}

struct Dump {
    checkpoint: Checkpoint,
    /// It shows the contents as of this commit.
    as_of: Ticket,
    sets_left: Vec<(Set, BlockSet)>,
    layers_left: Layers,
    home_left: bool,
    /// Durable records since `as_of`, which start its journal, in pieces of about `frame_bytes`.
    records: VecDeque<Vec<u8>>,
    /// The pieces that had piled up when the maps were done. They too go a frame at a time.
    backlog: usize,
    frame_bytes: usize,
    /// The next frame, which is filled a slice at a time.
    body: Vec<u8>,
    /// `None` while a frame is being written.
    next_frame: Option<Duration>,
    /// It only waits for that frame, which must not land on the next dump's.
    is_abandoned: bool,
}

/// A rewrite of the superblocks, and the journal append or new dump that they are to name.
struct Update {
    steps: VecDeque<Op>,
    superblock: Superblock,
    /// How much of `unjournaled` it covers.
    covers: usize,
}

pub(crate) struct Checkpoints {
    /// What both copies on the disk say.
    pub(crate) superblock: Superblock,
    /// Durable records that only the ring holds.
    unjournaled: Vec<u8>,
    update: Option<Update>,
    dump: Option<Dump>,
    /// The journal ran out of space. Holds the time of the next attempt.
    refused: Option<Duration>,
    /// Until then that may yet be cured unnoticed. `None` once it is too late, or a dump is refused.
    hope_until: Option<Duration>,
    next_dump: Duration,
    /// A whole dump has been refused at its last step since the last good one.
    wasted_dump: bool,
    pub(crate) dumps_made: u64,
}

impl Checkpoints {
    pub(crate) fn new(superblock: Superblock, unjournaled: Vec<u8>) -> Checkpoints {
        Checkpoints {
            superblock,
            unjournaled,
            update: None,
            dump: None,
            refused: None,
            hope_until: None,
            next_dump: Duration::ZERO,
            wasted_dump: false,
            dumps_made: 0,
        }
    }

    pub(crate) fn is_refused(&self) -> bool {
        self.refused.is_some()
    }

    /// The journal has outgrown its reserve, and a dump is about to start it afresh.
    pub(crate) fn is_making_room(&self) -> bool {
        self.is_refused() && self.hope_until.is_some()
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        let dump = self.dump.as_ref().filter(|dump| !dump.is_written());
        let retry = self.refused.filter(|_| self.update.is_none());
        dump.and_then(|dump| dump.next_frame).into_iter().chain(retry).min()
    }

    /// The commit has become durable.
    pub(crate) fn add(&mut self, commit: &Commit) {
        self.unjournaled.extend_from_slice(&commit.batch.records);
        if let Some(dump) = self.dump.as_mut().filter(|s| commit.ticket > s.as_of) {
            // A frame takes two blocks however little it holds, and the dump has only its reserve.
            let enough = dump.frame_bytes.max(crate::BLOCK_BYTES);
            match dump.records.back_mut().filter(|piece| piece.len() < enough) {
                Some(piece) => piece.extend_from_slice(&commit.batch.records),
                None => dump.records.push_back(commit.batch.records.clone()),
            }
        }
    }

    pub(crate) fn poll(
        &mut self,
        now: Duration,
        contents: &mut Contents,
        commits: &Commits,
        tuning: &Tuning,
        io: &mut Io,
    ) {
        self.hope_until.take_if(|until| now >= *until || now < self.next_dump);
        let store_id = self.superblock.store_id;
        let wants_dump = self.wants_dump(now, tuning);
        match &mut self.dump {
            Some(dump) if dump.next_frame.is_some_and(|due| now >= due) => {
                dump.advance(now, store_id, contents, io);
            }
            Some(_) => {}
            // With nothing in the open batch, the contents are exactly those of a commit.
            None if commits.open.is_empty() && wants_dump => {
                let (head, layers_left, sets_left) = contents.begin_dump();
                let number = self.superblock.checkpoint.number + 1;
                let mut checkpoint = Checkpoint { number, ..Checkpoint::default() };
                io.submit(Purpose::Dump, checkpoint.append(store_id, &Part::Head(head), &[]));
                self.dump = Some(Dump {
                    checkpoint,
                    as_of: commits.ticket(),
                    sets_left,
                    layers_left,
                    home_left: true,
                    records: VecDeque::new(),
                    backlog: 0,
                    frame_bytes: tuning.dump_frame_bytes,
                    body: Vec::new(),
                    next_frame: None,
                    is_abandoned: false,
                });
            }
            None => {}
        }
        if self.update.is_some() {
            return;
        }
        let is_ready = |s: &mut Dump| s.is_written() && commits.durable >= s.as_of;
        if let Some(Dump { checkpoint, records, .. }) = self.dump.take_if(is_ready) {
            self.start_update(checkpoint, Some(&Vec::from(records).concat()), commits, io);
        } else if self.wants_journal(now, commits) {
            self.start_update(self.superblock.checkpoint, None, commits, io);
        } else if commits.is_at_rest() && !self.vouch_for(commits) {
            self.start_steps(VecDeque::new(), self.superblock.checkpoint, 0, commits, io);
        }
    }

    /// Whether the superblocks say that every durable commit was synced.
    pub(crate) fn vouch_for(&self, commits: &Commits) -> bool {
        self.superblock.synced >= commits.durable_end.block
    }

    fn wants_dump(&self, now: Duration, tuning: &Tuning) -> bool {
        let Checkpoint { bytes, dump_bytes, .. } = self.superblock.checkpoint;
        let limit = self.superblock.checkpoint.journal_limit(tuning);
        // During an update, the other file may be the one that the superblocks are leaving.
        self.update.is_none()
            && now >= self.next_dump
            && (bytes - dump_bytes >= limit || self.is_refused())
    }

    fn wants_journal(&self, now: Duration, commits: &Commits) -> bool {
        let held = commits.durable_end.block - self.superblock.checkpoint.through.block;
        match self.refused {
            Some(retry) => now >= retry,
            None => {
                self.unjournaled.len() >= MAX_APPEND_BYTES
                    || held * 2 >= u64::from(self.superblock.ring_blocks)
                    || (held > 0 && commits.wants_ring)
            }
        }
    }

    /// Appends `records`, or else all that is unjournaled, and then has both superblocks name the
    /// result.
    fn start_update(
        &mut self,
        mut checkpoint: Checkpoint,
        records: Option<&[u8]>,
        commits: &Commits,
        io: &mut Io,
    ) {
        let records = records.unwrap_or(&self.unjournaled);
        let append = checkpoint.append(self.superblock.store_id, &Part::Records, records);
        checkpoint.through = commits.durable_end;
        let steps = VecDeque::from([append, Op::Sync { file: checkpoint.file() }]);
        self.start_steps(steps, checkpoint, self.unjournaled.len(), commits, io);
    }

    /// Runs `steps`, and then has both superblocks name `checkpoint` and vouch for the ring.
    fn start_steps(
        &mut self,
        mut steps: VecDeque<Op>,
        checkpoint: Checkpoint,
        covers: usize,
        commits: &Commits,
        io: &mut Io,
    ) {
        let synced = commits.durable_end.block;
        let mut superblock = Superblock { checkpoint, synced, ..self.superblock.clone() };
        steps.extend(superblock.rewrite());
        io.step(Purpose::Journal, &mut steps);
        self.update = Some(Update { steps, superblock, covers });
    }

    pub(crate) fn update_stepped(&mut self, io: &mut Io) {
        let update = self.update.as_mut().expect("a step was outstanding");
        if !io.step(Purpose::Journal, &mut update.steps) {
            let (old, new) = (self.superblock.checkpoint, update.superblock.checkpoint);
            self.dumps_made += new.number - old.number;
            self.unjournaled.drain(..update.covers);
            self.superblock = update.superblock.clone();
            // A good append says nothing about room for a dump.
            self.wasted_dump &= new.number == old.number;
            // Nor does mere vouching say anything about room for an append.
            self.refused.take_if(|_| (new.number, new.bytes) != (old.number, old.bytes));
            self.update = None;
        }
    }

    /// The append or its sync was refused. No superblock names what they covered, so it is given
    /// up, and the next attempt writes all of it again. [`Io`] sees the later steps through.
    pub(crate) fn update_found_no_space(&mut self, now: Duration) {
        let update = self.update.take().expect("a step was outstanding");
        let is_dump = update.superblock.checkpoint.number != self.superblock.checkpoint.number;
        if self.refused.replace(now + RETRY_AFTER).is_none() || is_dump {
            self.hope_until = (!is_dump).then_some(now + PATIENCE);
        }
        // A refusal calls for a dump, so a refused dump would be made again without pause.
        // Once is worth it, since writes fail meanwhile.
        if is_dump && std::mem::replace(&mut self.wasted_dump, true) {
            self.next_dump = now + 4 * RETRY_AFTER;
        }
    }

    pub(crate) fn frame_written(&mut self, now: Duration, tuning: &Tuning) {
        let dump = self.dump.as_mut().expect("a frame was outstanding");
        dump.next_frame = Some(now + tuning.dump_pause);
        self.dump.take_if(|dump| dump.is_abandoned);
    }

    /// The home is about to be replaced, so a scan of it cannot go on.
    pub(crate) fn make_way(&mut self, contents: &mut Contents) {
        if let Some(dump) = self.dump.as_mut().filter(|dump| dump.home_left) {
            contents.home_mut().end_scan();
            dump.is_abandoned = true;
            self.dump.take_if(|dump| dump.next_frame.is_some());
        }
    }

    pub(crate) fn dump_found_no_space(&mut self, now: Duration, contents: &mut Contents) {
        self.dump = None;
        contents.home_mut().end_scan();
        self.next_dump = now + 4 * RETRY_AFTER;
    }
}

impl Dump {
    fn is_written(&self) -> bool {
        !self.home_left && self.backlog == 0 && self.next_frame.is_some()
    }

    /// The sets and the layers go first: until a part of those is saved, a write to it makes a second
    /// copy in memory.
    fn advance(&mut self, now: Duration, store_id: u64, contents: &mut Contents, io: &mut Io) {
        let (part, is_last) = if let Some((set, left)) = self.sets_left.last_mut() {
            let blocks = left.take_front(SLICE_BLOCKS);
            format::encode(&Record::Edit { set: *set, op: SetOp::Union, blocks }, &mut self.body);
            self.sets_left.pop_if(|(_, left)| left.is_empty());
            (Part::Records, self.sets_left.is_empty())
        } else if let Some((version, layer)) = self.layers_left.last_mut() {
            layer.scan_leaves(self.frame_bytes, &mut self.body);
            let part = Part::Leaves(Some(*version));
            (part, self.layers_left.pop_if(|(_, layer)| !layer.is_scanning()).is_some())
        } else if self.home_left {
            contents.home_mut().scan_leaves(self.frame_bytes, &mut self.body);
            self.home_left = contents.home_mut().is_scanning();
            (Part::Leaves(None), !self.home_left)
        } else if self.backlog > 0 {
            self.backlog -= 1;
            self.body = self.records.pop_front().expect("the backlog counts pieces");
            (Part::Records, true)
        } else {
            return;
        };
        if !is_last && self.body.len() < self.frame_bytes {
            self.next_frame = Some(now + SLICE_PAUSE);
            return;
        }
        self.next_frame = None;
        io.submit(Purpose::Dump, self.checkpoint.append(store_id, &part, &self.body));
        self.body.clear();
        if matches!(part, Part::Leaves(None)) && !self.home_left {
            self.checkpoint.dump_bytes = self.checkpoint.bytes;
            self.backlog = self.records.len().saturating_sub(1);
        }
    }
}
