//! Streams the volume, as it was at one moment, or a copy, out of a running node: all of it, or its
//! changes since a snapshot.

use std::collections::VecDeque;
use std::io::{BufWriter, IoSlice, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use socket2::Socket;
use twinvol_admin::control::{Response, Since, write_line};
use twinvol_admin::report::Range;
use twinvol_mirror::{Answer, BackupFlaw, Command, CopyId, Export, Reply, Request, RequestError};
use twinvol_store::BLOCK_BYTES;

use crate::{Handle, Pending};

/// How much of the map is asked for at a time.
const SURVEY_BYTES: u64 = 1 << 30;
const READ_BYTES: usize = 1 << 20;

/// How long a gentle export must have seen no write before it speeds up: at its start, and after one.
const FIRST_LULL: Duration = Duration::from_millis(300);
const LULL: Duration = Duration::from_secs(600);
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
struct Reads {
    bytes: usize,
    in_flight: usize,
}

impl Reads {
    /// Enough to keep a disk busy, and few enough to leave clients their share of it.
    const FAST: Reads = Reads { bytes: READ_BYTES, in_flight: 8 };
    /// A sale may wait behind all of them, on the disk and in the event loop.
    const GENTLE: Reads = Reads { bytes: 128 << 10, in_flight: 3 };
}

/// How much of the disk an export takes.
pub(super) enum Pace {
    Fast,
    /// Fast only while nobody writes, so that few sales ever meet its long reads.
    Gentle {
        tip: Option<u64>,
        next_look: Instant,
        fast_from: Instant,
    },
}

impl Pace {
    pub(super) fn gentle() -> Pace {
        let now = Instant::now();
        Pace::Gentle { tip: None, next_look: now, fast_from: now + FIRST_LULL }
    }

    /// `look` gives a number that changes with each write.
    fn reads(&mut self, now: Instant, look: impl FnOnce() -> Result<u64>) -> Result<Reads> {
        let Pace::Gentle { tip, next_look, fast_from } = self else { return Ok(Reads::FAST) };
        if now >= *next_look {
            if tip.replace(look()?).is_some_and(|old| Some(old) != *tip) {
                *fast_from = now + LULL;
            }
            let pause = fast_from.saturating_duration_since(now) / 16;
            *next_look = now + pause.max(BETWEEN_LOOKS);
        }
        Ok(if now >= *fast_from { Reads::FAST } else { Reads::GENTLE })
    }
}

pub(super) fn send(
    handle: &Handle,
    copy: Option<CopyId>,
    since: Option<Since>,
    pace: Pace,
    socket: &Socket,
) -> Result<()> {
    let report = handle.report()?;
    let snapshot = report.snapshots.iter().find(|it| it.copy_id().ok() == copy);
    let edition = || match copy.map(|id| handle.command(Command::Edition(id))).transpose()? {
        Some(Answer::Edition(edition)) => anyhow::Ok(edition),
        _ => Ok(0),
    };
    let first_edition = edition()?;
    // A pipe may take hours over one hole. An instant that is forgotten gives way to a full disk.
    socket.set_write_timeout(None)?;
    socket.set_send_buffer_size(4 * READ_BYTES)?;
    let (export, flaw) = match copy {
        Some(id) => (Export::Copy(id), None),
        None => match handle.command(Command::Freeze)? {
            Answer::Frozen(export, flaw) => (export, flaw),
            other => unreachable!("{other:?} is no frozen image"),
        },
    };
    let output = BufWriter::with_capacity(READ_BYTES / 16, socket);
    // A new disk may have learnt the size while the instant was awaited.
    let sized = || {
        anyhow::Ok(if copy.is_some() {
            report.size_of(copy)
        } else {
            handle.report()?.size_of(None)
        })
    };
    let mut sent = sized().and_then(|size_bytes| {
        Transfer { handle, export, since, pace, size_bytes, output, in_flight: VecDeque::new() }
            .run(flaw)
    });
    let has_gone =
        |error: &anyhow::Error| error.downcast_ref() == Some(&RequestError::NoSuchExport);
    if sent.as_ref().is_err_and(has_gone) && (copy.is_none() || snapshot.is_some()) {
        let uses_snapshot = snapshot.is_some() || since.is_some();
        sent = Err(anyhow!(
            "the node gave this export up, since its disk filled up or was replaced{}; make room, or \
             export on the other node",
            if uses_snapshot { ", or a snapshot was released" } else { "" }
        ));
    }
    if let Export::Frozen(image) = export {
        // Only a node that has stopped or failed can refuse, and its restart thaws everything.
        let _ = handle.command(Command::Thaw(image));
    }
    ensure!(
        edition()? == first_edition,
        "the other node came back, and has changed this replica meanwhile, so there is no whole image; \
         see `twinvol copies`, and export again"
    );
    sent
}

type Reading = Pending<Result<Reply, RequestError>>;

struct Transfer<'a> {
    handle: &'a Handle,
    export: Export,
    since: Option<Since>,
    pace: Pace,
    size_bytes: u64,
    output: BufWriter<&'a Socket>,
    /// Zeros need no read.
    in_flight: VecDeque<(Range, Option<Reading>)>,
}

impl Transfer<'_> {
    fn run(mut self, flaw: Option<BackupFlaw>) -> Result<()> {
        if let Some(flaw) = flaw {
            write_line(&mut self.output, &Response::Flawed(flaw))?;
            self.output.flush()?;
        }
        if self.since.is_some_and(|it| it.announces) {
            self.survey(|it, range, is_zero| {
                Ok(write_line(&mut it.output, &Response::Ahead { range, is_zero })?)
            })?;
        }
        self.survey(|it, range, is_zero| {
            let mut rest = range;
            while rest.length > 0 {
                let tip = || {
                    Ok(it
                        .handle
                        .lineage(Default::default())?
                        .tip
                        .iter()
                        .fold(0, |all, it| all ^ it.generation.random.wrapping_add(it.count)))
                };
                let reads = it.pace.reads(Instant::now(), tip)?;
                let length =
                    if is_zero { rest.length } else { rest.length.min(reads.bytes as u64) };
                let piece = Range { length, ..rest };
                rest = Range { offset: rest.offset + length, length: rest.length - length };
                it.drain_to(reads.in_flight - 1)?;
                match is_zero {
                    true => it.in_flight.push_back((piece, None)),
                    false => it.read(piece)?,
                }
            }
            Ok(())
        })?;
        self.drain_to(0)?;
        Ok(self.output.flush()?)
    }

    /// Visits each range that is to be sent, and says whether it has become zeros.
    fn survey(&mut self, visit: impl Fn(&mut Self, Range, bool) -> Result<()>) -> Result<()> {
        let (export, mut offset) = (self.export, 0);
        while offset < self.size_bytes {
            let length = u32::try_from(SURVEY_BYTES.min(self.size_bytes - offset))?;
            let survey = match self.since.map(|it| vec![it.snapshot]) {
                Some(since) => {
                    Request::Changes { export, since, with_extents: false, offset, length }
                }
                None => Request::Extents { export, offset, length },
            };
            let extents = match self.handle.request(survey).wait()?? {
                Reply::Extents(extents) => extents,
                Reply::Changes { changes, .. } => changes.concat(),
                other => unreachable!("{other:?} has no extents"),
            };
            for extent in extents {
                let range = Range { offset, length: extent.length.into() };
                offset += range.length;
                if if self.since.is_some() { extent.changed } else { !extent.zero } {
                    visit(self, range, extent.zero)?;
                }
            }
        }
        Ok(())
    }

    fn read(&mut self, range: Range) -> Result<()> {
        let (offset, length) = (range.offset, u32::try_from(range.length)?);
        let reply = self.handle.request(Request::Read { export: self.export, offset, length });
        self.in_flight.push_back((range, Some(reply)));
        Ok(())
    }

    fn drain_to(&mut self, limit: usize) -> Result<()> {
        while self.in_flight.len() > limit
            && let Some((range, reply)) = self.in_flight.pop_front()
        {
            let Some(reply) = reply else {
                write_line(&mut self.output, &Response::Zeros(range))?;
                continue;
            };
            match reply.wait()? {
                Ok(Reply::Data(parts)) => {
                    write_line(&mut self.output, &Response::Data(range))?;
                    let mut slices = Vec::from_iter(parts.iter().map(|it| IoSlice::new(it)));
                    let mut left = &mut slices[..];
                    // The buffer would copy every part.
                    let output: &mut dyn Write = if range.length > self.output.capacity() as u64 {
                        self.output.flush()?;
                        self.output.get_mut()
                    } else {
                        &mut self.output
                    };
                    while !left.is_empty() {
                        let sent = output.write_vectored(left)?;
                        IoSlice::advance_slices(&mut left, sent);
                    }
                }
                Ok(other) => unreachable!("{other:?} is no data"),
                // One bad block must not take its neighbours with it.
                Err(RequestError::Unavailable) if range.length > BLOCK_BYTES as u64 => {
                    let later = self.in_flight.len();
                    split(range, BLOCK_BYTES).try_for_each(|block| self.read(block))?;
                    self.in_flight.rotate_left(later);
                }
                Err(RequestError::Unavailable) => {
                    write_line(&mut self.output, &Response::Unreadable(range))?;
                    self.output.flush()?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

fn split(range: Range, bytes: usize) -> impl Iterator<Item = Range> {
    let end = range.offset + range.length;
    let piece = move |offset| Range { offset, length: (end - offset).min(bytes as u64) };
    (range.offset..end).step_by(bytes).map(piece)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gentle_export_is_fast_only_in_a_lull_and_one_write_ends_that_for_long() {
        let (mut pace, began) = (Pace::gentle(), Instant::now());
        let mut is_fast = |seconds, count: u64| {
            let tip = || Ok(count);
            let reads = pace.reads(began + Duration::from_secs(seconds), tip).unwrap();
            reads.in_flight == Reads::FAST.in_flight
        };
        let seen = [(0, 1), (1, 1), (2, 2), (500, 2), (601, 3), (700, 3), (1300, 3)];
        assert_eq!(
            seen.map(|it| is_fast(it.0, it.1)),
            [false, true, false, false, false, false, true]
        );
    }
}
