//! Takes an image from the control socket, and gives the node the blocks in which it differs.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use socket2::Socket;
use twinvol_admin::control::{Piece, Response, write_line};
use twinvol_admin::report::Range;
use twinvol_mirror::{
    Answer, Asker, BlockSet, Command, DraftStep, Export, Refusal, Reply, Request, RequestError,
};
use twinvol_store::BLOCK_BYTES;

use super::caller;
use crate::{Handle, Pending};

/// How much of the map is asked for at a time.
const SURVEY_BYTES: u64 = 1 << 30;
/// Of reads, and again of writes. Enough to keep a disk busy.
const PIECES_IN_FLIGHT: usize = 16;
const MAX_LINE_BYTES: u64 = 64 << 10;

pub(super) fn receive(handle: &Handle, socket: &Socket, asker: &Asker) -> Result<Answer> {
    let draft = handle.freeze(Command::BeginImport)?;
    let size_bytes = handle.report()?.status.size_bytes;
    // The operator is yet to be asked, and a pipe may take hours.
    socket.set_read_timeout(None)?;
    write_line(&mut &*socket, &Response::Done)?;
    let (reads, steps) = Default::default();
    let mut filler = Filler { handle, draft: draft.number, reads, steps };
    let (mut input, mut done) = (BufReader::new(socket), 0);
    let image = loop {
        let mut line = Vec::new();
        (&mut input).take(MAX_LINE_BYTES).read_until(b'\n', &mut line)?;
        match serde_json::from_slice(&line).context("the import was given up")? {
            Piece::End(image) => break image,
            Piece::Data(Range { offset, length }) => {
                ensure!(
                    (offset | length).is_multiple_of(BLOCK_BYTES as u64)
                        && (done..=size_bytes).contains(&offset)
                        && length <= (Piece::MAX_BYTES as u64).min(size_bytes - offset),
                    "a piece of the image is out of place"
                );
                let mut data = BytesMut::zeroed(usize::try_from(length)?);
                input.read_exact(&mut data)?;
                filler.zero(done, offset)?;
                filler.put(offset, data.freeze())?;
                done = offset + length;
            }
        }
    };
    filler.zero(done, size_bytes)?;
    filler.drain_to(0)?;
    let finish = Command::Draft(draft.number, DraftStep::Finish(image));
    let withdrawal = || caller::has_gone(socket).then_some(Command::Thaw(draft.number));
    handle.order_while_awaited(finish, asker, withdrawal)
}

type PendingRead = Pending<Result<Reply, RequestError>>;

struct Filler<'a> {
    handle: &'a Handle,
    draft: u64,
    /// Each piece, until it can be compared with what is there.
    reads: VecDeque<(u64, Bytes, PendingRead)>,
    steps: VecDeque<Pending<Result<Answer, Refusal>>>,
}

impl Filler<'_> {
    fn put(&mut self, offset: u64, data: Bytes) -> Result<()> {
        let (export, length) = (Export::Frozen(self.draft), u32::try_from(data.len())?);
        let old = self.handle.request(Request::Read { export, offset, length });
        self.reads.push_back((offset, data, old));
        self.drain_to(PIECES_IN_FLIGHT)
    }

    fn zero(&mut self, mut offset: u64, end: u64) -> Result<()> {
        while offset < end {
            let length = u32::try_from(SURVEY_BYTES.min(end - offset))?;
            let survey = Request::Extents { export: Export::Frozen(self.draft), offset, length };
            let Reply::Extents(extents) = self.handle.request(survey).wait()?.map_err(explain)?
            else {
                unreachable!("extents were asked for");
            };
            let mut with_data = BlockSet::new();
            for extent in extents {
                let start = offset;
                offset += u64::from(extent.length);
                if !extent.zero {
                    with_data.insert_range(block_at(start)..block_at(offset));
                }
            }
            if !with_data.is_empty() {
                self.step(DraftStep::Zero(with_data))?;
                self.drain_to(PIECES_IN_FLIGHT)?;
            }
        }
        Ok(())
    }

    fn step(&mut self, step: DraftStep) -> Result<()> {
        self.steps.push_back(self.handle.begin(Command::Draft(self.draft, step))?);
        Ok(())
    }

    fn drain_to(&mut self, limit: usize) -> Result<()> {
        while self.reads.len() > limit
            && let Some((offset, new, old)) = self.reads.pop_front()
        {
            let runs = match old.wait()? {
                Ok(Reply::Data(old)) => differing_runs(offset, &new, &old),
                Ok(other) => unreachable!("{other:?} is no data"),
                // It is damaged, which the image mends.
                Err(RequestError::Unavailable) => vec![(block_at(offset), new)],
                Err(error) => return Err(explain(error)),
            };
            if !runs.is_empty() {
                self.step(DraftStep::Write(runs))?;
            }
        }
        while self.steps.len() > limit
            && let Some(step) = self.steps.pop_front()
        {
            step.wait()??;
        }
        Ok(())
    }
}

fn explain(error: RequestError) -> anyhow::Error {
    match error {
        RequestError::NoSuchExport | RequestError::NoSpace => Refusal::NoRoomForImage.into(),
        other => anyhow::Error::from(other).context("nothing was imported"),
    }
}

fn block_at(offset: u64) -> u32 {
    u32::try_from(offset / BLOCK_BYTES as u64).expect("it is inside the volume")
}

/// Each part of `old` is of whole blocks.
fn differing_runs(offset: u64, new: &Bytes, old: &[Bytes]) -> Vec<(u32, Bytes)> {
    let mut old = old.iter().flat_map(|part| part.chunks(BLOCK_BYTES));
    let differs = Vec::from_iter(new.chunks(BLOCK_BYTES).map(|new| Some(new) != old.next()));
    let (mut runs, mut start) = (Vec::new(), 0);
    for alike in differs.chunk_by(PartialEq::eq) {
        let end = start + alike.len() * BLOCK_BYTES;
        if alike[0] {
            runs.push((block_at(offset + start as u64), new.slice(start..end)));
        }
        start = end;
    }
    runs
}
