//! A record of each step of the write path, which `twinvol-bench --trace` turns into where a write's time goes.
//!
//! It is off unless `$TWINVOL_TRACE` names a directory. That should be in memory, since the event loop itself
//! writes there: about 3 MB a second at a depot's peak. The records are no stable format.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use twinvol_host::system::clock::Moment;
use twinvol_mirror::{BLOCK_BYTES, Effect, Event, Levels, Node, Request, RequestId};
use twinvol_store::disk::Op;

/// The directory gets a file for each run, called `NODE.PID`.
pub const VARIABLE: &str = "TWINVOL_TRACE";
/// In little-endian order: a [`Step`], seven bytes of nanoseconds since the boot, and the low four of a value.
pub const RECORD_BYTES: usize = 12;

/// Up to `Missing`, these come from [`Levels`], and are recorded when they change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Logged,
    Closed,
    Durable,
    Sent,
    PeerDurable,
    PeerConfirmed,
    Arrived,
    Received,
    Confirmed,
    LeaderDurable,
    LeaderConfirmed,
    Missing,
    /// Operations that the data disk has.
    DiskOps,
    /// KiB so far.
    DiskWritten,
    DiskRead,
    LinkSent,
    /// A write has been read, with its id. Its first `Block` follows.
    Request,
    Block,
    /// Each has the id. `Commit` and `Place` follow the first two.
    Placed,
    PlacedByLeader,
    Reply,
    Commit,
    Place,
    /// Each has the save's id.
    SaveAsked,
    Saved,
    /// The loop has had so many nanoseconds of work.
    Turn,
}

const LEVELS: usize = Step::Request as usize;

thread_local! {
    /// The event loop's. Like the log, it is reached from anywhere in that thread.
    static RECORDER: RefCell<Option<Recorder>> = const { RefCell::new(None) };
}

struct Recorder {
    file: BufWriter<File>,
    levels: [u64; LEVELS],
    placed: u64,
    disk_ops: u64,
    /// Written, read and sent.
    bytes: [usize; 3],
    turn_began: Duration,
}

impl Recorder {
    fn put(&mut self, at: Duration, step: u8, value: u64) {
        let record = (u128::from(value) << 64) | (at.as_nanos() << 8) | u128::from(step);
        let _a_trace_may_end_early = self.file.write_all(&record.to_le_bytes()[..RECORD_BYTES]);
    }

    fn note(&mut self, step: Step, value: u64) {
        self.put(Moment::now().since_boot(), step as u8, value);
    }
}

fn record(step: impl FnOnce(&mut Recorder)) {
    RECORDER.with_borrow_mut(|it| it.as_mut().map(step));
}

pub(crate) fn start(node: &str) -> io::Result<()> {
    let Some(dir) = std::env::var_os(VARIABLE) else { return Ok(()) };
    let path = Path::new(&dir).join(format!("{node}.{}", std::process::id()));
    let named = |error| io::Error::other(format!("${VARIABLE}: {}: {error}", path.display()));
    RECORDER.set(Some(Recorder {
        file: BufWriter::with_capacity(32 << 10, File::create_new(&path).map_err(named)?),
        levels: [0; LEVELS],
        placed: 0,
        disk_ops: 0,
        bytes: [0; 3],
        turn_began: Duration::ZERO,
    }));
    Ok(())
}

pub(crate) fn begin_turn() {
    record(|it| {
        it.turn_began = Moment::now().since_boot();
    });
}

pub(crate) fn end_turn() {
    record(|it| {
        let now = Moment::now().since_boot();
        let took = (now - it.turn_began).as_nanos().try_into().unwrap_or(u32::MAX);
        it.put(now, Step::Turn as u8, took.into());
    });
}

pub(crate) fn request(id: RequestId, request: &Request) {
    if let Request::Write { offset, .. } = request {
        record(|it| {
            it.note(Step::Request, id);
            it.note(Step::Block, offset / BLOCK_BYTES as u64);
        });
    }
}

pub(crate) fn event(event: &Event) {
    record(|it| match event {
        Event::MemoSaved(save) => it.note(Step::Saved, save.0),
        Event::Disk { .. } => it.disk_ops = it.disk_ops.saturating_sub(1),
        _ => {}
    });
}

fn effect(it: &mut Recorder, now: Duration, effect: &Effect) {
    let size = |parts: &[bytes::Bytes]| parts.iter().map(bytes::Bytes::len).sum::<usize>();
    match effect {
        Effect::Reply { id, .. } => it.put(now, Step::Reply as u8, *id),
        Effect::SaveMemo { id, .. } => it.put(now, Step::SaveAsked as u8, id.0),
        Effect::Send { parts, .. } => it.bytes[2] += size(parts),
        Effect::Disk { op, .. } => {
            it.disk_ops += 1;
            match op {
                Op::Write { parts, .. } | Op::WriteDurably { parts, .. } => {
                    it.bytes[0] += size(parts)
                }
                Op::Read { bytes, .. } => it.bytes[1] += bytes,
                _ => {}
            }
        }
        _ => {}
    }
}

/// Records what has changed in the node, and what it has just decided.
pub(crate) fn look(node: &Node, effects: &[Effect]) {
    record(|it| {
        let now = Moment::now().since_boot();
        for write in node.placed_since(&mut it.placed) {
            let step = if write.was_forwarded { Step::PlacedByLeader } else { Step::Placed };
            it.put(now, step as u8, write.id);
            it.put(now, Step::Commit as u8, write.commit);
            it.put(now, Step::Place as u8, write.place);
        }
        effects.iter().for_each(|next| effect(it, now, next));
        let Levels { logged, closed, durable, outbound, inbound, waiting, missing } = node.levels();
        let [written, read, sent] = it.bytes.map(|bytes| bytes as u64 >> 10);
        let levels = [
            logged,
            closed,
            durable,
            outbound.passed,
            outbound.peer_durable,
            outbound.peer_confirmed,
            inbound.passed + waiting,
            inbound.passed,
            inbound.confirmed,
            inbound.peer_durable,
            inbound.peer_confirmed,
            missing,
            it.disk_ops,
            written,
            read,
            sent,
        ];
        let before = std::mem::replace(&mut it.levels, levels);
        for (step, (level, before)) in (0..).zip(levels.into_iter().zip(before)) {
            if level != before {
                it.put(now, step, level);
            }
        }
    });
}

pub(crate) fn flush() {
    record(|it| _ = it.file.flush());
}
