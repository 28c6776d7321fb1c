//! Streams the volume, as it was at one moment, or a copy, out of a running node.

use std::collections::VecDeque;
use std::io::{BufWriter, Write};

use anyhow::{Result, anyhow, ensure};
use socket2::Socket;
use twinvol_admin::control::{Response, write_line};
use twinvol_admin::report::Range;
use twinvol_mirror::{Answer, BackupFlaw, Command, CopyId, Export, Reply, Request, RequestError};
use twinvol_store::BLOCK_BYTES;

use crate::{Handle, Pending};

/// How much of the map is asked for at a time.
const SURVEY_BYTES: u64 = 1 << 30;
const READ_BYTES: usize = 128 << 10;
/// Enough to keep a disk busy, and few enough to leave clients their share of it.
const READS_IN_FLIGHT: usize = 16;

pub(super) fn send(handle: &Handle, copy: Option<CopyId>, socket: &Socket) -> Result<()> {
    let size_bytes = handle.report()?.status.size_bytes;
    let edition = || match copy.map(|id| handle.command(Command::Edition(id))).transpose()? {
        Some(Answer::Edition(edition)) => anyhow::Ok(edition),
        _ => Ok(0),
    };
    let first_edition = edition()?;
    // A pipe may take hours over one hole. An instant that is forgotten gives way to a full disk.
    socket.set_write_timeout(None)?;
    let (export, flaw) = match copy {
        Some(id) => (Export::Copy(id), None),
        None => match handle.command(Command::Freeze)? {
            Answer::Frozen(export, flaw) => (export, flaw),
            other => unreachable!("{other:?} is no frozen image"),
        },
    };
    let output = BufWriter::with_capacity(READ_BYTES, socket);
    let mut sent =
        Transfer { handle, export, output, in_flight: VecDeque::new() }.run(flaw, size_bytes);
    if let Export::Frozen(image) = export {
        let has_gone =
            |error: &anyhow::Error| error.downcast_ref() == Some(&RequestError::NoSuchExport);
        if sent.as_ref().is_err_and(has_gone) {
            sent = Err(anyhow!(
                "the node gave this export up, since its disk filled up or was replaced; make room, or \
                 export on the other node"
            ));
        }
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

struct Transfer<'a> {
    handle: &'a Handle,
    export: Export,
    output: BufWriter<&'a Socket>,
    in_flight: VecDeque<(Range, Pending<Result<Reply, RequestError>>)>,
}

impl Transfer<'_> {
    fn run(mut self, flaw: Option<BackupFlaw>, size_bytes: u64) -> Result<()> {
        if let Some(flaw) = flaw {
            write_line(&mut self.output, &Response::Flawed(flaw))?;
            self.output.flush()?;
        }
        let mut offset = 0;
        while offset < size_bytes {
            let length = u32::try_from(SURVEY_BYTES.min(size_bytes - offset))?;
            let survey = Request::Extents { export: self.export, offset, length };
            let Reply::Extents(extents) = self.handle.request(survey).wait()?? else {
                unreachable!("extents were asked for");
            };
            for extent in extents {
                let range = Range { offset, length: extent.length.into() };
                offset += range.length;
                if !extent.zero {
                    for piece in split(range, READ_BYTES) {
                        self.drain_to(READS_IN_FLIGHT - 1)?;
                        self.read(piece)?;
                    }
                }
            }
        }
        self.drain_to(0)?;
        Ok(self.output.flush()?)
    }

    fn read(&mut self, range: Range) -> Result<()> {
        let (offset, length) = (range.offset, u32::try_from(range.length)?);
        let reply = self.handle.request(Request::Read { export: self.export, offset, length });
        self.in_flight.push_back((range, reply));
        Ok(())
    }

    fn drain_to(&mut self, limit: usize) -> Result<()> {
        while self.in_flight.len() > limit
            && let Some((range, reply)) = self.in_flight.pop_front()
        {
            match reply.wait()? {
                Ok(Reply::Data(parts)) => {
                    write_line(&mut self.output, &Response::Data(range))?;
                    parts.iter().try_for_each(|part| self.output.write_all(part))?;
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
