//! What every part of a node is handed: the store, the ledger, the clock, and the effects that it
//! has made for the driver.
//!
//! Other modules add methods to [`Local`] for their own steps, such as `meeting::adoption`.

use std::time::Duration;

use twinvol_store::{BlockSet, Contents, ImageId, Record, Room, Set, SetOp, Store, Ticket, View};

use crate::driver::Share;
use crate::ledger::Ledger;
use crate::ledger::doubt::Unconfirmed;
use crate::ledger::history::GenerationId;
use crate::resync::{Tail, UsualRoundTrip};
use crate::wire::Message;
use crate::{
    Answer, Asker, CommandId, Config, Counters, Effect, Lane, LinkId, Notice, Refusal, Rule,
};

pub(crate) struct Local {
    pub(crate) config: Config,
    pub(crate) store: Store,
    /// Whoever changes it calls [`Self::save_ledger`] before the store is next polled.
    pub(crate) ledger: Ledger,
    /// The commit that makes the last [`Self::save_ledger`] durable.
    pub(crate) ledger_saved: Ticket,
    pub(crate) volume_blocks: u32,
    pub(crate) now: Duration,
    pub(crate) rng: fastrand::Rng,
    pub(crate) link: Option<LinkId>,
    pub(crate) effects: Vec<Effect>,
    /// Answers that wait for a commit.
    pub(crate) deferred: Vec<(Ticket, CommandId, Answer)>,
    /// Who asked for the commands that have no answer yet.
    pub(crate) askers: Vec<(CommandId, Asker)>,
    pub(crate) counters: Counters,
    pub(crate) clients: u32,
    pub(crate) last_rule: Option<Rule>,
    /// The last generation in which this node has mirrored since it started.
    pub(crate) mirrored_in: Option<GenerationId>,
    pub(crate) unconfirmed: Option<Unconfirmed>,
    /// The operator's cap, in bytes a second.
    pub(crate) resync_limit: Option<u64>,
    /// What pacing has learned. It is kept here so that it outlives a link.
    pub(crate) usual_round_trip: UsualRoundTrip,
    pub(crate) tail: Tail,
    pub(crate) share: Share,
    /// A lone generation has been started since the last cut or restart.
    pub(crate) in_lone_generation: bool,
    /// A write found no room, or a `resolve` would, and the store is still short of it.
    pub(crate) disk_full: bool,
    /// This node left the pair because its disk is full, and does not rejoin until there is room.
    pub(crate) too_full_to_mirror: bool,
    /// The volume has been replaced under its clients, who must go before they write again.
    pub(crate) clients_must_go: bool,
    /// An image for each freeze that has not been thawed. The last whole image may be among them.
    pub(crate) frozen: Vec<ImageId>,
}

impl Local {
    pub(crate) fn new(
        config: Config,
        store: Store,
        ledger: Ledger,
        volume_blocks: u32,
        seed: u64,
    ) -> Local {
        Local {
            store,
            config,
            ledger,
            ledger_saved: Ticket::default(),
            volume_blocks,
            now: Duration::ZERO,
            rng: fastrand::Rng::with_seed(seed),
            link: None,
            effects: Vec::new(),
            deferred: Vec::new(),
            askers: Vec::new(),
            counters: Counters::default(),
            clients: 0,
            last_rule: None,
            mirrored_in: None,
            unconfirmed: None,
            resync_limit: None,
            usual_round_trip: UsualRoundTrip::default(),
            tail: Tail::default(),
            share: Share::default(),
            in_lone_generation: false,
            disk_full: false,
            too_full_to_mirror: false,
            clients_must_go: false,
            frozen: Vec::new(),
        }
    }

    pub(crate) fn contents(&self) -> &Contents {
        self.store.contents()
    }

    pub(crate) fn set(&self, set: Set) -> &BlockSet {
        self.contents().set(set)
    }

    /// The blocks of the volume that the peer still owes.
    pub(crate) fn missing(&self) -> &BlockSet {
        self.set(Set::Missing(View::Volume))
    }

    pub(crate) fn has_written_alone(&self) -> bool {
        !self.set(Set::Changed).is_empty()
    }

    pub(crate) fn is_in_volume(&self, blocks: &BlockSet) -> bool {
        blocks.last().is_none_or(|last| last < self.volume_blocks)
    }

    pub(crate) fn unix_seconds(&self) -> u64 {
        (self.config.unix_time_at_zero + self.now).as_secs()
    }

    pub(crate) fn save_ledger(&mut self) {
        self.store.log(Record::Ledger(self.ledger.to_bytes()));
        self.ledger_saved = self.store.ticket();
    }

    /// Changes `set` by another of the store's sets. The record is tiny however large they are.
    pub(crate) fn combine(&mut self, set: Set, op: SetOp, with: Set) {
        self.store.log(Record::Combine { set, op, with });
    }

    /// Changes `set` by these blocks.
    pub(crate) fn edit(&mut self, set: Set, op: SetOp, blocks: BlockSet) {
        if !blocks.is_empty() {
            self.store.log(Record::Edit { set, op, blocks });
        }
    }

    pub(crate) fn clear(&mut self, set: Set) {
        if !self.set(set).is_empty() {
            self.store.log(Record::Edit { set, op: SetOp::Assign, blocks: BlockSet::new() });
        }
    }

    /// Moves a set's blocks to another, replacing what that held.
    pub(crate) fn transfer(&mut self, from: Set, to: Set) {
        self.combine(to, SetOp::Assign, from);
        self.clear(from);
    }

    /// Room for `blocks`, at the cost of what can be spared if the disk is full.
    pub(crate) fn room(&mut self, blocks: usize, mirroring: bool) -> Room {
        match self.store.room(blocks) {
            Room::No if self.give_up_an_image(mirroring) => Room::Later,
            Room::No => {
                self.note_disk_full();
                Room::No
            }
            room => room,
        }
    }

    pub(crate) fn note_disk_full(&mut self) {
        if !std::mem::replace(&mut self.disk_full, true) {
            self.notice(Notice::DiskFull);
        }
    }

    /// Does nothing without a link.
    pub(crate) fn send(&mut self, lane: Lane, message: impl Into<Message>) {
        if let Some(link) = self.link {
            self.effects.push(Effect::Send { link, lane, parts: message.into().encode() });
        }
    }

    pub(crate) fn answer(&mut self, id: CommandId, result: Result<Answer, Refusal>) {
        self.askers.retain(|(asked, _)| *asked != id);
        self.effects.push(Effect::Answer { id, result });
    }

    pub(crate) fn answer_when_durable(&mut self, id: CommandId, answer: Answer) {
        self.deferred.push((self.store.ticket(), id, answer));
    }

    pub(crate) fn notice(&mut self, notice: Notice) {
        self.effects.push(Effect::Notice(notice));
    }
}
