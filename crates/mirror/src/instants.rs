//! *Instants*: the volume as it was at one moment, for a backup. Each is a branch that lasts until its
//! reader is done. A switch leaves it alone. A full disk gives it up, as does a new disk, and its reads
//! then fail: none is ever answered from another moment.

use std::collections::BTreeMap;
use std::time::Duration;

use twinvol_store::{Ticket, VersionId};

use crate::api::{
    Answer, BackupFlaw, ClientId, CommandId, CopyId, Denial, Effect, Export, Refusal,
};
use crate::baton::Baton;
use crate::out::Out;
use crate::versions::{Scratch, Versions, Wish};

/// Of clients. Each instant makes every write a little slower.
const MOST_OPEN: usize = 8;

/// Whom an instant is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    /// It is told of a flaw, and may take the volume all the same.
    Command(CommandId),
    /// NBD has no warnings, so a flaw refuses it.
    Client(ClientId),
}

struct Instant {
    number: u64,
    owner: Owner,
    scratch: Scratch,
    flaw: Option<BackupFlaw>,
    /// The commit that its owner's answer waits for.
    unanswered: Option<Ticket>,
}

#[derive(Default)]
pub(crate) struct Instants {
    /// Each with when it was asked for.
    pub(crate) wanted: Vec<(Owner, Duration)>,
    /// The commands among those that want a snapshot.
    pub(crate) wishes: BTreeMap<CommandId, Wish>,
    /// Answers that wait until the peer has a snapshot's taking or release too.
    pub(crate) on_both: Vec<(CommandId, CopyId, Answer)>,
    taken: Vec<Instant>,
    last_number: u64,
    /// When the two nodes last served one volume, this node's clients held it, or wrote last.
    /// Nothing since looks like a move to the other node.
    pub(crate) was_in_use_here: bool,
    pub(crate) baton: Baton,
    /// An operator has said that the other node gives no backups, and this one has run ever since.
    pub(crate) is_survivor: bool,
    /// See [`Status::outage`](crate::Status::outage).
    pub(crate) outage: Option<u64>,
}

impl Owner {
    pub(crate) fn refuse(self, out: &mut Out, refusal: Refusal) {
        let denial = match refusal {
            Refusal::NotLevel => Denial::NoBackup(BackupFlaw::Behind),
            Refusal::Unsettled => Denial::NoBackup(BackupFlaw::Loss),
            _ => Denial::NoData,
        };
        match self {
            Owner::Command(id) => out.answer(id, Err(refusal)),
            Owner::Client(client) => {
                out.effects.push(Effect::Opened { client, result: Err(denial) })
            }
        }
    }
}

impl Instants {
    /// It is answered once it is durable.
    pub(crate) fn take(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        owner: Owner,
        flaw: Option<BackupFlaw>,
    ) {
        if let Owner::Client(client) = owner {
            let open = self.alive(versions).filter(|it| matches!(it.owner, Owner::Client(_)));
            let crowded = (open.count() >= MOST_OPEN).then_some(Denial::TooManyBackups(MOST_OPEN));
            if let Some(denial) = flaw.map(Denial::NoBackup).or(crowded) {
                return out.effects.push(Effect::Opened { client, result: Err(denial) });
            }
        }
        let scratch = versions.freeze();
        self.keep(versions, owner, scratch, flaw);
    }

    pub(crate) fn keep(
        &mut self,
        versions: &Versions,
        owner: Owner,
        scratch: Scratch,
        flaw: Option<BackupFlaw>,
    ) {
        self.last_number += 1;
        let (number, unanswered) = (self.last_number, Some(versions.ticket()));
        self.taken.push(Instant { number, owner, scratch, flaw, unanswered });
    }

    /// Those that a full disk has not given up.
    fn alive(&self, versions: &Versions) -> impl Iterator<Item = &Instant> {
        self.taken.iter().filter(|it| versions.contents().has(it.scratch.version()))
    }

    pub(crate) fn are_any_alive(&self, versions: &Versions) -> bool {
        self.alive(versions).next().is_some()
    }

    pub(crate) fn version(
        &self,
        versions: &Versions,
        export: Export,
        client: Option<ClientId>,
    ) -> Option<VersionId> {
        let is_meant = |it: &&Instant| match export {
            Export::Now => Some(it.owner) == client.map(Owner::Client),
            _ => export == Export::Frozen(it.number),
        };
        self.alive(versions).find(is_meant).map(|it| it.scratch.version())
    }

    fn release(&mut self, versions: &mut Versions, is_meant: impl Fn(&Instant) -> bool) {
        self.taken.extract_if(.., |it| is_meant(it)).for_each(|it| versions.thaw(it.scratch));
    }

    pub(crate) fn thaw(&mut self, versions: &mut Versions, number: u64) {
        self.release(versions, |it| it.number == number);
    }

    pub(crate) fn client_gone(&mut self, versions: &mut Versions, client: ClientId) {
        self.wanted.retain(|&(owner, _)| owner != Owner::Client(client));
        self.release(versions, |it| it.owner == Owner::Client(client));
    }

    /// A disk that is full or hangs may never commit them, and unlike a decision they can be taken back.
    pub(crate) fn give_up_unanswered(&mut self, versions: &mut Versions, out: &mut Out) {
        let unanswered = self.taken.iter().filter(|it| it.unanswered.is_some());
        unanswered.for_each(|it| it.owner.refuse(out, Refusal::NotServing));
        self.release(versions, |it| it.unanswered.is_some());
    }

    /// That store is about to be replaced, and the next one's versions are others.
    pub(crate) fn forget_disk(&mut self, versions: &mut Versions, out: &mut Out) {
        self.give_up_unanswered(versions, out);
        self.taken.clear();
    }

    /// Somebody waits for an instant or a snapshot.
    pub(crate) fn has_work(&self) -> bool {
        !self.wanted.is_empty()
            || !self.on_both.is_empty()
            || self.taken.iter().any(|it| it.unanswered.is_some())
    }

    pub(crate) fn answer_durable(&mut self, versions: &Versions, out: &mut Out) {
        for it in &mut self.taken {
            if it.unanswered.take_if(|ticket| versions.is_durable(*ticket)).is_none() {
                continue;
            }
            match it.owner {
                Owner::Command(id) => {
                    out.answer(id, Ok(Answer::Frozen(Export::Frozen(it.number), it.flaw)))
                }
                Owner::Client(client) => {
                    out.effects.push(Effect::Opened { client, result: Ok(()) })
                }
            }
        }
    }
}
