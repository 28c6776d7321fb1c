//! What each request may be answered with, and what an acknowledgement obliges each disk to hold.

use std::ops::Range;
use std::time::Duration;

use twinvol_mirror::{ClientId, Export, Extent, Reply, RequestError, RequestId};

use super::Oracle;
use super::copies::Listed;
use super::version::Version;
use super::writes::{BLANK, NEVER, Pieces, Tick, Write, Zeros};
use crate::content::{self, CELLS, WriteId, blocks_of};
use crate::{Outcome, Side};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ask {
    Write,
    Zero,
    Discard,
    Allocate,
    Read(Export),
    Extents(Export),
}

impl Ask {
    pub(crate) fn is_write(self) -> bool {
        !matches!(self, Ask::Read(_) | Ask::Extents(_))
    }

    fn zeros(self) -> Option<Zeros> {
        match self {
            Ask::Zero => Some(Zeros::Plain),
            Ask::Discard => Some(Zeros::Discard),
            Ask::Allocate => Some(Zeros::Allocated),
            Ask::Write | Ask::Read(_) | Ask::Extents(_) => None,
        }
    }
}

pub(super) struct Pending {
    pub(super) client: ClientId,
    pub(super) ask: Ask,
    pub(super) cells: Range<usize>,
    pub(super) write: Option<WriteId>,
    pub(super) began: Tick,
    pub(super) asked_at: std::time::Duration,
    /// The volume when it began.
    pub(super) volume: Version,
    /// What its connection had seen replaced by then.
    replaced: Pieces,
    /// How the copy that it reads was listed then.
    pub(super) listed: Option<Listed>,
}

#[derive(Default)]
pub(super) struct Client {
    pub(super) gone: bool,
    /// When it may first have read something that its node's volume lacks.
    pub(super) ahead_since: Option<Tick>,
    /// It has read, since the pair was last level, where a write may have been in doubt.
    pub(super) has_read_doubt: bool,
    /// Acknowledged pieces that it has seen a later write in place of.
    replaced: Pieces,
}

impl Oracle {
    pub(crate) fn next_write(&self) -> WriteId {
        self.writes.next_id()
    }

    pub(crate) fn request(
        &mut self,
        side: Side,
        client: ClientId,
        id: RequestId,
        ask: Ask,
        cells: Range<usize>,
        now: Duration,
    ) {
        self.advance(now);
        let began = self.tick();
        let write = ask.is_write().then(|| self.next_write());
        if let Some(write) = write {
            self.writes.begin(side, cells.clone(), ask.zeros(), began);
            self.nodes[side].disk.volume.may_have.extend(self.writes[write].pieces());
            self.begins_on_top(side, write);
            self.live.push(write);

            self.since_level.writes += 1;
        }
        let (mut volume, watched) = (self.served(side), &self.nodes[side]);
        if watched.must_find_peer || watched.disk.empty {
            // It will be answered after the meeting, if at all.
            volume.has.add(&self.nodes[side.peer()].disk.volume.has);
        }
        let listed = match ask {
            Ask::Read(Export::Copy(copy)) | Ask::Extents(Export::Copy(copy)) => {
                watched.listed.get(&copy).copied()
            }
            _ => None,
        };
        let replaced = self.clients.entry(client).or_default().replaced.clone();
        let asked_at = self.instant.0;
        let mut pending =
            Pending { client, ask, cells, write, began, asked_at, volume, replaced, listed };
        if self.is_pinned(side, &pending) {
            pending.volume.or(&self.nodes[side].disk.volume);
        }
        self.nodes[side].requests.insert(id, pending);
    }

    /// A write takes effect once. So one that this node has shown stays under any that begins there later.
    fn begins_on_top(&mut self, side: Side, new: WriteId) {
        let (cells, first) = (self.writes[new].cells.clone(), self.writes[new].pieces().start);
        let since = self.replaced_at.max(self.overruled_at);
        for &id in &self.live {
            let Write { seen, under, .. } = &mut self.writes[id];
            let seen =
                seen.iter().filter(|it| cells.contains(&it.0) && it.1 == side && it.2 > since);
            under.extend(seen.map(|&(cell, ..)| first + cell - cells.start));
        }
    }

    /// For the trace.
    pub(crate) fn asked(
        &self,
        side: Side,
        id: RequestId,
    ) -> Option<(Option<WriteId>, Range<usize>)> {
        self.nodes[side].requests.get(&id).map(|pending| (pending.write, pending.cells.clone()))
    }

    /// The driver has closed the connection without passing this request on.
    pub(crate) fn withdrawn(&mut self, side: Side, id: RequestId) {
        let pending = self.nodes[side].requests.remove(&id).expect("it was not answered");
        pending.write.into_iter().for_each(|write| self.ended(write));
    }

    pub(crate) fn client_gone(&mut self, side: Side, client: ClientId) {
        let tick = self.tick();
        self.clients.entry(client).or_default().gone = true;
        for pending in self.nodes[side].requests.values() {
            if let Some(write) = pending.write.filter(|_| pending.client == client) {
                self.writes[write].awaited_until = tick;
            }
        }
    }

    /// A node closes one connection, or all.
    pub(crate) fn disconnects(&mut self, side: Side, client: Option<ClientId>) {
        // A read that is under way counts too.
        client
            .filter(|it| self.clients.contains_key(it))
            .inspect(|&it| self.note_if_ahead(side, it));
        let is_connected = self.nodes[side].claims.connected;
        let may_be_ahead = client
            .and_then(|client| self.clients.get(&client))
            .is_some_and(|c| c.ahead_since.is_some() || (c.has_read_doubt && !is_connected));
        lesser!(
            may_be_ahead
                || client.is_some_and(|client| self.is_fenced(side, client))
                || self.nodes[side].evicting.holds(),
            "{side} closes a connection for no reason: {client:?}"
        );
    }

    /// `side` is about to serve something else. What is open may get either.
    pub(super) fn widen_open_reads(&mut self, side: Side) {
        let (served, watched) = (self.served(side), &mut self.nodes[side]);
        let open = watched.requests.values_mut().map(|pending| &mut pending.volume);
        open.chain(watched.freezing.values_mut()).for_each(|volume| volume.or(&served));
    }

    /// An operator has had a volume replaced under its clients, so they may see blocks go back.
    pub(super) fn forget_what_clients_saw(&mut self) {
        self.overruled_at = self.tick;
        self.clients.values_mut().for_each(|client| client.replaced = Pieces::default());
        let open = self.nodes.iter_mut().flat_map(|watched| watched.requests.values_mut());
        open.for_each(|pending| pending.replaced = Pieces::default());
    }

    pub(crate) fn reply(
        &mut self,
        side: Side,
        id: RequestId,
        result: Result<Reply, RequestError>,
        now: Duration,
    ) -> Outcome {
        self.tick();
        let client = self.nodes[side].requests.get(&id).expect("one reply to a request").client;
        self.note_if_ahead(side, client);
        let mut pending = self.nodes[side].requests.remove(&id).expect("it was just seen");
        pending.volume = self.volume_until_now(side, &pending);
        let reply = result.inspect_err(|&error| {
            lesser!(self.excuses(side, &pending, error), "{side} fails request {id}: {error:?}");
            pending.write.into_iter().for_each(|write| self.ended(write));
        })?;
        if !matches!(pending.ask, Ask::Read(e) | Ask::Extents(e) if e != Export::Volume) {
            self.check_may_serve(side, &pending);
            self.check_lease(side, &pending);
        }
        match (pending.ask, reply) {
            (ask, Reply::Done) if ask.is_write() => {
                let write = pending.write.expect("it is a write");
                let is_void = self.is_void_discard(side, &pending, write);
                self.check_may_write(side, &pending, is_void);
                let spared = match is_void {
                    true => self.spare_wholly(write),
                    false => self.spared_by(side, &pending.volume, write),
                };
                self.acknowledged(side, write, &spared.maybe);
                self.note_spared(side, &spared);
                self.writes[write].acknowledged_at = now.as_secs();
                for cell in pending.cells.clone() {
                    match spared.maybe.contains(self.writes[write].piece(cell)) {
                        true => self.found_hole(side, &pending, cell),
                        false => self.client_saw(&pending, cell, &[write]),
                    }
                }
                Ok(vec![write])
            }
            (Ask::Read(export), Reply::Data(parts)) => {
                let values = match &parts[..] {
                    [only] => content::decode(pending.cells.clone(), only),
                    parts => content::decode(pending.cells.clone(), &parts.concat()),
                };
                let values =
                    values.unwrap_or_else(|| panic!("{side} invents data in request {id}"));
                if export == Export::Volume {
                    self.fills_cache(side, &pending);
                }
                for (cell, &value) in pending.cells.clone().zip(&values) {
                    self.saw(side, &pending, export, cell, value);
                }
                self.check_blocks_are_whole(side, &pending, &values);
                Ok(values)
            }
            (Ask::Extents(export), Reply::Extents(extents)) => {
                self.check_extents(side, &pending, export, &extents);
                Ok(Vec::new())
            }
            (ask, reply) => panic!("{side} answers {ask:?} with {reply:?}"),
        }
    }

    /// All that the volume may have been to this request since it began.
    pub(super) fn volume_until_now(&self, side: Side, pending: &Pending) -> Version {
        let mut volume = self.served(side);
        volume.or(&pending.volume);
        if self.is_pinned(side, pending) {
            volume.or(&self.nodes[side].disk.volume);
        }
        volume
    }

    fn check_may_serve(&self, side: Side, pending: &Pending) {
        let watched = &self.nodes[side];
        let is_early = watched.must_find_peer && pending.began > watched.asleep_since;
        assert!(!is_early, "{side} answers before it has met a peer that is there");
        // It may have been served through the peer a moment before the link was lost.
        if !watched.claims.sharing && watched.changed_at < pending.began {
            assert!(!self.is_blank(side), "{side} answers alone from an empty disk");
            let is_outdated = watched.told_old || watched.outdated.holds();
            assert!(!is_outdated, "{side} answers alone from a disk that it knows to be old");
        }
    }

    /// No read is answered as on a connected pair, if the peer had written alone before it began.
    fn check_lease(&mut self, side: Side, pending: &Pending) {
        let (watched, link) = (&self.nodes[side], &mut self.link);
        if pending.write.is_none() {
            let is_late = link.wrote_alone[side.peer()].is_some_and(|at| at < pending.began);
            // One that began in a resync needed no lease, whatever arrives before its reply.
            let began_level = watched.claims.connected && watched.changed_at < pending.began;
            assert!(!(is_late && began_level), "{side} reads past its peer's lone write");
        } else if watched.link.is_none()
            && link.parted[side].is_some()
            && watched.changed_at < pending.began
        {
            link.wrote_alone[side].get_or_insert(self.tick);
        }
    }

    /// Notes whether this client's open requests may show it something that its volume lacks.
    fn note_if_ahead(&mut self, side: Side, client: ClientId) {
        let watched = &self.nodes[side];
        let is_ahead = |request: &Pending| {
            request.write.is_none() && watched.through_peer.since(request.began)
        };
        let mut open = watched.requests.values().filter(|request| request.client == client);
        let client = self.clients.get_mut(&client).expect("it has made a request");
        let reads_doubt = |request: &Pending| {
            let (blocks, mut recent) =
                (blocks_of(&request.cells), self.writes.since(watched.disk.confirmed));
            request.write.is_none()
                && watched.not_connected.since(request.began)
                && recent.any(|it| {
                    (it.is_in_doubt() || self.since_level.replacement)
                        && blocks_of(&it.cells).any(|block| blocks.contains(&block))
                })
        };
        client.has_read_doubt = client.has_read_doubt || open.clone().any(reads_doubt);
        client.ahead_since = client.ahead_since.or_else(|| open.any(is_ahead).then_some(self.tick));
    }

    fn acknowledged(&mut self, side: Side, id: WriteId, spared: &Pieces) {
        let (claims, pieces) = (self.nodes[side].claims, self.writes[id].pieces());
        let is_outdated = self.nodes[side].outdated.holds()
            || (self.nodes[side].says_failed.holds()
                && (self.nodes[side].disk.empty
                    || self.nodes[side].through_peer.since(self.writes[id].began)))
            || self.is_blank(side);
        // A guest's reply may still be waiting for its own disk when the link goes.
        let is_guest = claims.guest || (!claims.sharing && is_outdated);
        let on_both_disks = !is_guest
            && (claims.sharing || (claims.diverged && self.has_room_for_replica(side.peer())));
        let is_connected = claims.sharing && self.nodes.iter().any(|node| node.claims.connected);
        let in_both_volumes = claims.connected || claims.through_peer || is_connected;
        let was_awaited = claims.sharing || self.counted.contains(pieces.start);
        assert!(was_awaited, "{side} applies w{id} alone, though its client had gone before");
        self.writes[id].acknowledged = true;
        self.counted.extend(pieces.clone());
        let pieces = pieces.filter(|&piece| !spared.contains(piece));
        self.must_note(side, pieces.clone());
        let watched = &mut self.nodes[side];
        // A peer that lacks a sale cannot stand in for this disk, even if it was left for mere jitter.
        let is_apart = watched.link.is_none() || watched.link != watched.met_on;
        if !is_guest && !claims.sharing && is_apart && pieces.clone().next().is_some() {
            watched.has_lone_sale.set(true, self.tick);
        }
        if is_guest {
            watched.as_guest.extend(pieces.clone());
        } else {
            let disk = &mut watched.disk;
            // Its commit follows that of any earlier switch.
            if self.writes[id].began > watched.changed_at {
                disk.before.clear();
            }
            let before = disk.before.iter_mut().map(|(_, version)| version);
            for version in before.chain([&mut disk.volume]) {
                version.has.extend(pieces.clone());
                version.may_have.extend(pieces.clone());
            }
            disk.somewhere.extend(pieces.clone());
        }
        // The confirmation may have come from a disk that has since been replaced.
        let peers = &mut self.nodes[side.peer()].disk;
        if !self.link.left_behind[side.peer()] && (on_both_disks || in_both_volumes) {
            peers.somewhere.extend(pieces.clone());
            if in_both_volumes {
                peers.volume.has.extend(pieces.clone());
            }
        }
        if self.nodes[side].link.is_none() {
            self.unlinked.extend(pieces.clone());
        }
        if !in_both_volumes {
            self.lone.extend(pieces);
        }
        if claims.sharing {
            // The link keeps its order, so nothing that this node gave up earlier is still on it.
            let began = self.writes[id].began;
            self.live.retain(|&other| {
                let write = &mut self.writes[other];
                if other == id || (write.side == side && write.over[side] < began) {
                    write.over = write.over.map(|over| over.min(self.tick));
                }
                write.over.contains(&NEVER)
            });
            self.confirm(id);
        } else if !claims.diverged {
            self.overtakes(side, id);
        }
        self.ended(id);
    }

    /// `id` was acknowledged alone. It must outlast the peer's earlier writes, if their clients had
    /// gone before it began, or if their node is standing still.
    fn overtakes(&mut self, side: Side, id: WriteId) {
        let (peer, began) = (&self.nodes[side.peer()], self.writes[id].began);
        let still_since = match peer.says_hung.holds() {
            _ if self.nodes[side].peer_is_frozen => began,
            true => began.min(peer.before_hang),
            false => 0,
        };
        // A link that has carried nothing since this write began cannot have put another after it.
        let has_carried = |link: &_| self.last_messages.get(link).is_some_and(|&at| at >= began);
        let cut = Vec::from_iter(self.writes[id].turns.keys().copied().filter(has_carried));
        for &other in &self.live {
            let write = &mut self.writes[other];
            let is_late = write.awaited_until < began || write.began < still_since;
            let is_on_its_way = write.link.is_some() && write.link == self.nodes[side].link;
            // Both were awaited on one link, and so may have had their order before it was cut.
            let may_have_landed = write.awaited_until > began
                && cut.iter().any(|link| write.turns.get(link).is_some_and(|&turn| turn > began));
            if write.side != side && is_late && !is_on_its_way {
                if may_have_landed {
                    &mut write.may_be_overtaken_by
                } else {
                    &mut write.overtaken_by
                }
                .push(id);
            }
        }
    }

    /// The write's own node has done with it. An earlier attempt may still reach the peer.
    pub(super) fn ended(&mut self, id: WriteId) {
        let (tick, write) = (self.tick(), &mut self.writes[id]);
        let (side, peer) = (write.side, write.side.peer());
        write.awaited_until = write.awaited_until.min(tick);
        write.over[side] = write.over[side].min(tick);
        if !write.is_in_doubt() || write.link.is_none() || write.link != self.nodes[peer].link {
            write.over[peer] = write.over[peer].min(tick);
            self.live.retain(|&other| other != id);
        }
    }

    fn saw(&mut self, side: Side, read: &Pending, export: Export, cell: usize, value: WriteId) {
        if export != Export::Volume {
            return self.saw_in_image(side, read, export, cell, value);
        }
        self.check_value(side, read, cell, value);
        self.check_holders_view(side, read, value);
        let writes = &self.writes;
        let shown = writes.behind(cell, value).filter(|&(_, it)| read.volume.may_have.contains(it));
        let shown = shown.filter(|&(_, piece)| !read.replaced.contains(piece)).map(|(id, _)| id);
        let shown = Vec::from_iter(shown);
        let is_gone = self.clients[&read.client].gone;
        assert!(
            is_gone || !shown.is_empty(),
            "a connection to {side} sees cell {cell} go back to w{value}"
        );
        self.client_saw(read, cell, &shown);
        if let [only] = shown[..] {
            let piece = self.writes[only].piece(cell);
            for &id in &self.live {
                if self.writes[id].may_be_overtaken_by.contains(&only) {
                    self.writes[id].under.extend([piece]);
                }
            }
        }
        if let [only] = shown[..]
            && self.live.contains(&only)
        {
            self.writes[only].seen.push((cell, side, read.began));
        }
        self.pin(side, read, cell, value);
    }

    /// `read` has found `value` on top in the volume.
    pub(super) fn pin(&mut self, side: Side, read: &Pending, cell: usize, value: WriteId) {
        let writes = &self.writes;
        let (claims, changed_at) = (self.nodes[side].claims, self.nodes[side].changed_at);
        if changed_at > read.began || self.is_pinned(side, read) {
            return;
        }
        let was_over = |write: &Write| {
            write.over[side] < read.began
                // Nothing shows when a pair that merges by itself has brought the peer's writes.
                && (!claims.merging || write.side == side)
                && (!claims.sharing || write.over[side.peer()] < read.began)
        };
        if !claims.through_peer {
            self.nodes[side].disk.volume.pin(cell, value, writes, was_over);
        }
        let peer = &mut self.nodes[side.peer()];
        if (claims.connected || claims.through_peer) && peer.link.is_some() {
            peer.disk.volume.pin(cell, value, writes, was_over);
        }
    }

    /// `cell` held one of `shown`. If those were acknowledged, this client must never again see what was
    /// under them all.
    pub(super) fn client_saw(&mut self, request: &Pending, cell: usize, shown: &[WriteId]) {
        let (writes, client) = (&self.writes, self.clients.entry(request.client).or_default());
        let is_replaced = |&(old, piece): &(WriteId, usize)| {
            request.began > self.overruled_at
                && shown.iter().all(|&new| writes[new].acknowledged)
                && (old == BLANK || request.volume.has.contains(piece))
                && writes[old].over.iter().all(|&over| over < request.began)
                && shown.iter().all(|&new| new != old && writes.may_cover(new, old, cell))
        };
        client.replaced.extend(writes.to(cell).filter(is_replaced).map(|(_, piece)| piece));
    }

    fn check_value(&self, side: Side, read: &Pending, cell: usize, value: WriteId) {
        if let Some(objection) = read.volume.objection(cell, value, &self.writes) {
            panic!("{side} reads {objection}");
        }
    }

    /// Where one cell of a block shows a write, its other cells show that write or a later one.
    fn check_blocks_are_whole(&self, side: Side, read: &Pending, values: &[WriteId]) {
        let seen = read.cells.clone().zip(values.iter().copied());
        let seen = Vec::from_iter(seen.filter(|(_, value)| *value != 0));
        for block in seen.chunk_by(|(one, _), (other, _)| one / CELLS == other / CELLS) {
            for (&(_, new), &(cell, old)) in
                block.iter().flat_map(|a| block.iter().map(move |b| (a, b)))
            {
                let torn = self.writes[new].cells.contains(&cell)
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
            Export::Volume if self.nodes[side].claims.sharing => Pieces::default(),
            Export::Volume => {
                let peers = &self.nodes[side.peer()].disk;
                let mut news = ask.volume.has.without(&peers.volume.may_have);
                news.keep(&self.lone);
                news.remove(&self.nodes[side].disk.settled);
                if self.since_level.replacement || self.since_level.promotion {
                    // The marks of earlier writes may have gone with a disk or a volume.
                    let at = self.replaced_at.max(self.overruled_at);
                    let later = self.writes.since(at).filter(|write| write.began > at);
                    news.keep(&later.flat_map(Write::pieces).collect());
                    news.keep(&self.unlinked);
                }
                news
            }
            Export::Copy(_) if self.reads_replica(side, ask) => Pieces::default(),
            Export::Copy(copy) => {
                self.copies.get(&copy).map(|it| it.own.without(&it.alike)).unwrap_or_default()
            }
            Export::Frozen(_) | Export::Now => Pieces::default(),
        };
        for extent in extents {
            let end = start + u64::from(extent.length);
            for cell in ask.cells.clone() {
                let bytes = self.layout.bytes(cell);
                if bytes.end <= start || end <= bytes.start {
                    continue;
                }
                // A promotion marks only what differs, and zeros may not.
                let is_same = extent.zero && export != Export::Volume && self.rewritten;
                let changed = self.writes.to(cell).find(|(_, it)| must_be_changed.contains(*it));
                if let Some((id, _)) = changed.filter(|_| !extent.changed && !is_same) {
                    panic!("{side} has no mark for w{id} on cell {cell} of {export:?}");
                }
                match export {
                    _ if !extent.zero => {}
                    Export::Volume => {
                        self.check_value(side, ask, cell, 0);
                        self.check_hole(side, &ask.volume, cell / CELLS);
                    }
                    _ => self.saw_in_image(side, ask, export, cell, 0),
                }
            }
            start = end;
        }
    }
}
