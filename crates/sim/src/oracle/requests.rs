//! What each request may be answered with.

use std::ops::Range;

use twinvol_mirror::{Command, Export, Extent, Reply, RequestError, RequestId};

use super::lineage::{Blocks, Candidates, Lineage, NEVER, Tick, Write, has, mask, unite};
use super::meetings::Turn;
use super::sight::Generation;
use super::{Expectation, Oracle, Watched};
use crate::content::{self, CELLS, WriteId};
use crate::{Outcome, Side};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ask {
    Write,
    Zero,
    Read(Export),
    Extents(Export),
}

pub(super) struct Pending {
    pub(super) ask: Ask,
    pub(super) cells: Range<usize>,
    pub(super) blocks: Blocks,
    pub(super) write: Option<WriteId>,
    pub(super) began: Tick,
    /// For a read of the volume: all that each cell may have held since it began.
    pub(super) allowed: Vec<Candidates>,
    /// The volume turned into another meanwhile, so the answer says nothing about either.
    spans_a_turn: bool,
    /// An operator replaced the volume meanwhile.
    pub(super) overtaken: bool,
    /// Blocks that were missing at some time, with no image to stand in for them.
    pub(super) lacking: Blocks,
    always_mirroring: bool,
    pub(super) always_connected: bool,
    /// Blocks that had been acknowledged alone before it began.
    written_alone: Blocks,
}

impl Pending {
    fn widen(&mut self, lineage: &Lineage) {
        let theirs = &lineage.cells[self.cells.clone()];
        self.allowed.iter_mut().zip(theirs).for_each(|(ours, theirs)| unite(ours, theirs));
    }
}

impl Watched {
    pub(super) fn served(&self) -> &Lineage {
        match &self.disk.now.whole_image {
            Some(image) if self.sight.serving_image => image,
            _ => &self.disk.now.volume,
        }
    }

    /// Lets the outstanding reads also return what is served now.
    fn widen_reads(&mut self, turned: bool) {
        let mut requests = std::mem::take(&mut self.requests);
        for pending in requests.values_mut() {
            pending.widen(self.served());
            pending.spans_a_turn |= turned;
        }
        self.requests = requests;
        let mut freezing = std::mem::take(&mut self.freezing);
        for image in freezing.values_mut() {
            let blocks = image.lineage.cells.len() / CELLS;
            (0..blocks).for_each(|block| image.lineage.admit_block(block, self.served()));
            image.holes |= self.sight.missing;
        }
        self.freezing = freezing;
    }

    /// The lineages that take in what is mirrored in `session`: this node's half of it, or what
    /// will be once it hears that the session has begun. A fork's is not among them.
    fn halves_of(&mut self, session: Option<Generation>) -> impl Iterator<Item = &mut Lineage> {
        let (Expectation { now, before }, joined) = (&mut self.disk, self.session == session);
        let unforked = before.iter().position(|(turn, _)| matches!(turn, Turn::Fork { .. }));
        let all = before.iter_mut().map(|(_, contents)| contents).chain([now]);
        all.take(unforked.map_or(usize::MAX, |last| last + 1)).flat_map(move |contents| {
            let adopted = contents.adopted.iter_mut().filter(move |(g, _)| Some(*g) == session);
            joined.then_some(&mut contents.volume).into_iter().chain(adopted.map(|(_, l)| l))
        })
    }
}

impl Oracle {
    pub(crate) fn next_write(&self) -> WriteId {
        self.writes.next_id()
    }

    pub(crate) fn request(&mut self, side: Side, id: RequestId, ask: Ask, cells: Range<usize>) {
        let (began, blocks) = (self.tick(), mask(&cells));
        let write = matches!(ask, Ask::Write | Ask::Zero).then(|| self.next_write());
        let watched = &mut self.nodes[side];
        let reads_volume = matches!(ask, Ask::Read(Export::Volume) | Ask::Extents(Export::Volume));
        let pending = Pending {
            ask,
            blocks,
            write,
            began,
            allowed: if reads_volume {
                watched.served().cells[cells.clone()].to_vec()
            } else {
                vec![]
            },
            cells: cells.clone(),
            spans_a_turn: false,
            overtaken: false,
            lacking: watched.sight.lacking(),
            always_mirroring: watched.mirroring,
            always_connected: watched.sight.connected,
            written_alone: watched.disk.now.written_alone,
        };
        watched.requests.insert(id, pending);
        watched.disk.now.may_be_used |= watched.mirroring && (reads_volume || write.is_some());
        let Some(write) = write else { return };

        let (zero, over) = (ask == Ask::Zero, [NEVER; 2]);
        self.writes.0.push(Write { side, cells, blocks, zero, began, over });
        self.zeroed_elsewhere |=
            self.layout.contiguous(self.writes[write].cells.clone()) != self.writes[write].cells;
        self.recent[3] |= blocks;
        self.nodes[side].disk.lineages().for_each(|lineage| lineage.offer(write, &self.writes));
        if self.nodes[side].mirroring {
            self.offer_in_session(write, self.nodes[side].session);
        } else {
            self.nodes[side].disk.now.tried_alone |= blocks;
            self.nodes[side].widen_reads(false);
        }
    }

    /// A node that has left the session may have got the write even so.
    pub(super) fn offer_in_session(&mut self, write: WriteId, session: Option<Generation>) {
        for watched in &mut self.nodes {
            watched.halves_of(session).for_each(|half| half.offer(write, &self.writes));
            watched.widen_reads(false);
        }
    }

    /// Brings the outstanding requests up to date. `turned`: the node now serves another version.
    pub(super) fn circumstances_changed(&mut self, side: Side, turned: bool) {
        let watched = &mut self.nodes[side];
        let lacking = watched.sight.lacking();
        for pending in watched.requests.values_mut() {
            pending.lacking |= lacking;
            pending.always_mirroring &= watched.mirroring;
            pending.always_connected &= watched.sight.connected;
            watched.disk.now.may_be_used |= watched.mirroring;
        }
        // Like a request, a freeze may take effect at any moment until it is answered.
        watched.freezing.values_mut().for_each(|image| image.holes |= lacking);
        if turned {
            watched.widen_reads(true);
        }
    }

    pub(crate) fn reply(
        &mut self,
        side: Side,
        id: RequestId,
        result: Result<Reply, RequestError>,
    ) -> Outcome {
        self.tick();
        let pending = self.nodes[side].requests.remove(&id).expect("one reply for each request");
        match (pending.ask, result) {
            (_, Err(error)) => {
                assert!(
                    self.excuses(side, &pending, error),
                    "{side} fails request {id}: {error:?}"
                );
                pending.write.into_iter().for_each(|write| self.ended(write));
                Err(error)
            }
            (Ask::Write | Ask::Zero, Ok(Reply::Done)) => {
                let write = pending.write.expect("it is a write");
                self.acknowledged(side, write);
                Ok(vec![write])
            }
            (Ask::Read(export), Ok(Reply::Data(parts))) => {
                let values = match &parts[..] {
                    [only] => content::decode(pending.cells.clone(), only),
                    parts => content::decode(pending.cells.clone(), &parts.concat()),
                };
                let values =
                    values.unwrap_or_else(|| panic!("{side} invents data in request {id}"));
                for (cell, &value) in pending.cells.clone().zip(&values) {
                    self.saw(side, &pending, export, cell, value);
                }
                self.check_blocks_are_whole(side, &pending, &values);
                Ok(values)
            }
            (Ask::Extents(export), Ok(Reply::Extents(extents))) => {
                self.check_extents(side, &pending, export, &extents);
                Ok(Vec::new())
            }
            (ask, Ok(reply)) => panic!("{side} answers {ask:?} with {reply:?}"),
        }
    }

    /// For the trace.
    pub(crate) fn describe(
        &self,
        side: Side,
        id: RequestId,
        result: &Result<Reply, RequestError>,
    ) -> String {
        match (self.nodes[side].requests.get(&id), result) {
            (Some(Pending { write: Some(write), .. }), Ok(_)) => {
                format!("w{write} is acknowledged")
            }
            (Some(read), Ok(Reply::Data(parts))) => {
                let values = content::decode(read.cells.clone(), &parts.concat());
                format!("cells {:?} hold {values:?}", read.cells)
            }
            _ => format!("{result:?}"),
        }
    }

    fn acknowledged(&mut self, side: Side, id: WriteId) {
        let (mirrored, session) = (self.nodes[side].mirroring, self.nodes[side].session);
        if mirrored {
            self.writes[id].over = [self.tick; 2];
        } else {
            self.ended(id);
        }
        self.confirm_forks(side);
        let (writes, blocks) = (&self.writes, self.writes[id].blocks);
        self.nodes[side].disk.lineages().for_each(|lineage| lineage.acknowledge(id, side, writes));
        self.nodes[side].disk.now.used = true;
        if !mirrored {
            let disk = &mut self.nodes[side].disk;
            disk.now.written_alone |= blocks;
            self.unreconciled[side].insert(id);
            disk.now.may_be_used |= disk.now.whole_image.is_none();
        } else {
            let peer = &mut self.nodes[side.peer()];
            // The confirmation may come from a disk that has since been replaced by a backup.
            if self.replaced != Some(side.peer()) || self.session_when_replaced != session {
                peer.halves_of(session).for_each(|half| half.acknowledge(id, side.peer(), writes));
                peer.disk.now.before_session = None;
            }
            self.nodes[side].disk.now.before_session = None;
            self.age_writes(id);
        }
    }

    /// The write's own node has done with it. An earlier attempt may still reach the peer.
    pub(super) fn ended(&mut self, id: WriteId) {
        let tick = self.tick();
        let write = &mut self.writes[id];
        write.over[write.side] = tick;
        if self.nodes[write.side.peer()].adopted_on_link {
            self.strays.push(id);
        } else {
            write.over[write.side.peer()] = tick;
        }
    }

    fn saw(&mut self, side: Side, read: &Pending, export: Export, cell: usize, value: WriteId) {
        if export != Export::Volume {
            return self.saw_in_image(side, export, cell, value);
        }
        self.check_allowed(side, read, cell, value);
        let (shared, writes) = (self.in_one_session(), &self.writes);
        let Watched { disk, sight, .. } = &mut self.nodes[side];
        match &mut disk.now.whole_image {
            _ if read.spans_a_turn => {}
            Some(image) if sight.serving_image => image.pin(cell, value, read.began, side, writes),
            image => {
                disk.now.used |= image.as_ref().is_some_and(|i| !i.admits(cell, value, writes));
                disk.now.volume.pin(cell, value, read.began, side, writes);
                if shared && read.always_mirroring {
                    let theirs = &mut self.nodes[side.peer()].disk.now.volume;
                    theirs.pin(cell, value, read.began, side.peer(), writes);
                }
            }
        }
    }

    fn check_allowed(&self, side: Side, read: &Pending, cell: usize, value: WriteId) {
        let allowed = &read.allowed[cell - read.cells.start];
        assert!(
            allowed.iter().any(|&write| self.writes.shows(write, value)),
            "{side} reads w{value} in cell {cell}, which must hold one of {allowed:?}"
        );
    }

    /// Where one cell of a block shows a write, its other cells show that write or a later one.
    fn check_blocks_are_whole(&self, side: Side, read: &Pending, values: &[WriteId]) {
        let seen =
            || read.cells.clone().zip(values.iter().copied()).filter(|(_, value)| *value != 0);
        for (cell, new) in seen() {
            for (other, old) in seen().filter(|(other, _)| other / CELLS == cell / CELLS) {
                let torn = self.writes[new].cells.contains(&other)
                    && self.writes[old].over.iter().all(|&over| over < self.writes[new].began);
                assert!(!torn, "{side} reads part of w{new} beside the older w{old}");
            }
        }
    }

    fn check_extents(&mut self, side: Side, ask: &Pending, export: Export, extents: &[Extent]) {
        let (mut start, length) = self.layout.span(&ask.cells);
        let described: u64 = extents.iter().map(|extent| u64::from(extent.length)).sum();
        assert!((1..=length.into()).contains(&described), "{side} describes {described} bytes");
        let must_be_changed = match export {
            Export::Volume if ask.spans_a_turn => 0,
            Export::Volume => ask.written_alone & self.nodes[side].disk.now.written_alone,
            Export::Copy(copy) => self.copies.get(&copy).map_or(0, |copy| copy.written),
            Export::Frozen(_) => 0,
        };
        for extent in extents {
            let end = start + u64::from(extent.length);
            for cell in ask.cells.clone() {
                let bytes = self.layout.bytes(cell);
                if bytes.end <= start || end <= bytes.start {
                    continue;
                }
                let marked = extent.changed || !has(must_be_changed, cell / CELLS);
                assert!(marked, "{side} does not show cell {cell} of {export:?} as changed");
                match export {
                    _ if !extent.zero => {}
                    Export::Volume => self.check_allowed(side, ask, cell, 0),
                    _ => self.saw_in_image(side, export, cell, 0),
                }
            }
            start = end;
        }
    }

    fn excuses(&self, side: Side, pending: &Pending, error: RequestError) -> bool {
        let watched = &self.nodes[side];
        // The blocks whose present contents the request needs.
        let needs = match pending.ask {
            Ask::Read(_) | Ask::Extents(_) => pending.blocks,
            Ask::Write | Ask::Zero => {
                let Range { start, end } = pending.cells;
                let edges = [start, end].into_iter().filter(|edge| edge % CELLS != 0);
                edges.fold(0, |needs, edge| needs | 1 << (edge / CELLS))
            }
        };
        let unreadable = needs & self.damaged != 0
            || (needs != 0 && self.nodes.iter().any(|node| node.disk_erred));
        match (error, pending.ask) {
            (RequestError::OutOfRange, _) => false,
            (RequestError::DiskFailed, _) => watched.disk_erred,
            (RequestError::NoSpace, _) => watched.disk_filled,
            (RequestError::Replaced, Ask::Read(export) | Ask::Extents(export))
                if export != Export::Volume =>
            {
                false
            }
            (RequestError::Replaced, _) => {
                pending.overtaken || watched.commands.values().any(|c| matches!(c, Command::Revert))
            }
            (RequestError::Unavailable, _) if unreadable || watched.stopping => true,
            (_, Ask::Read(export) | Ask::Extents(export)) if export != Export::Volume => {
                self.excuses_image(side, pending, export, error)
            }
            (RequestError::NoSuchExport, _) => false,
            (RequestError::Unavailable, _) => {
                watched.disk.now.known_old
                    || (needs & pending.lacking != 0 && !pending.always_mirroring)
            }
        }
    }
}
