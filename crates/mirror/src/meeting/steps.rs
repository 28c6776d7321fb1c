//! The steps of a meeting: who says what, and what that waits for.

use std::cmp::Ordering;
use std::time::Duration;

use twinvol_history::WriteNumber;
use twinvol_store::Ticket;

use super::early::TakingBack;
use super::generations::{Spans, has_news};
use super::hello::Hello;
use super::met::{Met, Outcome};
use super::settling::{Hellos, compare_writes};
use super::standing::standing;
use crate::api::{Lane, LinkLoss, Rule};
use crate::hold::Hold;
use crate::out::Out;
use crate::verdict::{FollowersHold, Verdict, followers_hold, judge};
use crate::versions::{MAX_QUESTIONS, Versions, blocks_in};
use crate::wire::{
    Claim, DiskState, Disowned, Generations, Greeting, Message, Program, ResyncLimit, Standing,
    from_tagged, micros, require, to_tagged,
};

/// A full history has some 300 kB, and an empty node needs it all. The nodes must meet over a link that carries this much.
const SLOWEST_BYTES_PER_SECOND: u64 = 4000;

pub(crate) struct Meeting {
    ours: Hello,
    /// Until they have been compared with the peer's.
    spans: Option<Spans>,
    /// The peer has yet to send those of its spans that differ.
    awaits_generations: bool,
    /// The peer settles by our hello, so that waits for this commit.
    hello_at: Option<Ticket>,
    theirs: Option<Hello>,
    /// Whether the peer's questions have been looked at, and its answer to ours.
    has_answered: bool,
    disowned: Option<Vec<WriteNumber>>,
    /// Once the two hellos' writes have been compared: until when to wait for the peer to number its anew.
    waits_until: Option<Duration>,
    pub(crate) taking_back: TakingBack,
    standing: Option<Standing>,
    /// It waits until the losses that it has found are saved, and so are shown before anything is served.
    is_standing_sent: bool,
    /// The peer's, if that comes meanwhile.
    peers_standing: Option<Standing>,
    began: Duration,
    /// Of whole messages, when it last looked.
    received_bytes: u64,
    had_volume: bool,
    was_down: bool,
}

impl Meeting {
    pub(crate) fn new(
        versions: &Versions,
        ours: Hello,
        spans: Spans,
        was_down: bool,
        now: Duration,
    ) -> Meeting {
        let hello_at =
            Some(if ours.disk == DiskState::Out { Ticket::default() } else { versions.ticket() });
        Meeting {
            ours,
            spans: Some(spans),
            awaits_generations: false,
            hello_at,
            theirs: None,
            has_answered: false,
            disowned: None,
            waits_until: None,
            taking_back: TakingBack::default(),
            standing: None,
            is_standing_sent: false,
            peers_standing: None,
            began: now,
            received_bytes: 0,
            had_volume: versions.memo().had_volume(),
            was_down,
        }
    }

    /// A first lone write can make a divergence, so it waits for the verdict. A side that has
    /// written alone already has nothing to wait for, unless it would take a hold that its hello
    /// or its standing denies.
    pub(crate) fn may_write_alone(&self, versions: &Versions, hold: &Hold) -> bool {
        let (wrote, claim) = match self.standing {
            Some(standing) => (standing.wrote.is_some(), standing.claim),
            None => (!versions.changed().is_empty(), hold.claim()),
        };
        wrote && (claim == Claim::Writing || !hold.is_exclusive())
    }

    pub(crate) fn receive(
        &mut self,
        message: Message,
        versions: &mut Versions,
        out: &mut Out,
        hold: &mut Hold,
        resync_limit: ResyncLimit,
    ) -> Result<Option<Outcome>, LinkLoss> {
        // The peer stands by its hello after all.
        if let (Message::Standing(_), Some(until), None) =
            (&message, &mut self.waits_until, self.standing)
        {
            *until = Duration::ZERO;
            self.poll(versions, out, hold, resync_limit)?;
        }
        match (message, &self.theirs, self.standing) {
            (Message::Standing(_), ..) if self.taking_back.has_begun() => Ok(None),
            (Message::Hello(greeting), ..) if out.peer.is_none() => {
                out.peer = Some(greeting.program);
                self.theirs = out.protocol().map(|_| from_tagged(&greeting.hello)).transpose()?;
                self.poll(versions, out, hold, resync_limit)
            }
            (Message::Generations(Generations { generations }), ..) if self.awaits_generations => {
                let theirs = self.theirs.as_mut().expect("its digests have been compared");
                theirs.volume.generations.extend(generations);
                self.awaits_generations = false;
                self.poll(versions, out, hold, resync_limit)
            }
            (Message::Disowned(Disowned { writes }), Some(_), None) if self.disowned.is_none() => {
                require(writes.len() <= MAX_QUESTIONS)?;
                self.disowned = Some(writes);
                self.poll(versions, out, hold, resync_limit)
            }
            (Message::Standing(theirs), ..)
                if self.waits_until.is_some() && !self.is_standing_sent =>
            {
                require(self.peers_standing.replace(theirs).is_none()).map(|()| None)
            }
            (Message::Standing(theirs), Some(_), Some(ours)) => {
                let met = self.conclude(versions, ours, theirs)?;
                Ok(Some(Outcome::Pair(Box::new(met))))
            }
            _ => Err(LinkLoss::BadMessage),
        }
    }

    pub(crate) fn poll(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        hold: &mut Hold,
        resync_limit: ResyncLimit,
    ) -> Result<Option<Outcome>, LinkLoss> {
        if self.is_stuck(versions, out) {
            return Err(LinkLoss::Stuck);
        }
        self.taking_back.poll(versions, out, self.theirs.as_ref())?;
        if self.taking_back.has_begun() {
            return Ok(None);
        }
        if self.hello_at.take_if(|ticket| versions.is_durable(*ticket)).is_some() {
            let program = Program::ours(&versions.config().release);
            let (hello, linked_at_micros) =
                (to_tagged(&self.ours), self.had_volume.then(|| micros(self.began)));
            out.send(Lane::Control, Box::new(Greeting { program, hello, linked_at_micros }));
        }
        if self.standing.is_some() {
            self.send_standing(versions, out);
            return match self.peers_standing.take_if(|_| self.is_standing_sent) {
                Some(it) => self.receive(Message::Standing(it), versions, out, hold, resync_limit),
                None => Ok(None),
            };
        }
        let (None, Some(theirs)) = (self.hello_at, &mut self.theirs) else {
            // The peer must have our greeting too, to say what is wrong.
            let is_foreign = self.hello_at.is_none() && out.peer.is_some();
            return Ok(is_foreign.then_some(Outcome::Strangers(Rule::OtherProtocol)));
        };
        if let Some(rule) = self.ours.identity.mismatch(&theirs.identity) {
            return Ok(Some(Outcome::Strangers(rule)));
        }
        // The smaller disk grows, and says hello again. Nothing else has to know of two sizes.
        match theirs.identity.size_bytes.cmp(&self.ours.identity.size_bytes) {
            Ordering::Greater => {
                versions
                    .grow(blocks_in(theirs.identity.size_bytes).ok_or(LinkLoss::BadMessage)?, None);
                return Err(LinkLoss::MeetAgain);
            }
            Ordering::Less => return Ok(None),
            Ordering::Equal if self.has_answered => {}
            Ordering::Equal => theirs.identity.sizes.iter().for_each(|it| versions.learn_sizes(it)),
        }
        if let Some(spans) = self.spans.take() {
            let [shared, generations] = spans.compare(&theirs.volume.spans);
            theirs.volume.generations.extend(shared);
            self.awaits_generations = has_news(&theirs.volume.spans, &self.ours.volume.spans);
            if !generations.is_empty() {
                out.send(Lane::Control, Generations { generations });
            }
        }
        if !std::mem::replace(&mut self.has_answered, true)
            && let Some(questions) = theirs.reuse.open_questions(&self.ours.reuse)?
        {
            out.send(Lane::Control, Disowned { writes: versions.disowned(questions) });
        }
        let disowned = match &self.disowned {
            _ if self.awaits_generations => return Ok(None),
            Some(writes) => writes,
            None if self.ours.reuse.open_questions(&theirs.reuse)?.is_some() => return Ok(None),
            None => self.disowned.insert(Vec::new()),
        };
        let waits_until = match self.waits_until {
            Some(until) => until,
            None if compare_writes(&self.ours, theirs, disowned, versions)? => {
                out.now + versions.config().periods().renumbering()
            }
            None => Duration::ZERO,
        };
        if out.now < *self.waits_until.insert(waits_until) {
            return Ok(None);
        }
        self.taking_back.begin(versions, out, [&self.ours, theirs]);
        if self.taking_back.has_begun() {
            return self.poll(versions, out, hold, resync_limit);
        }
        if self.ours.both_have_disks(theirs) && !versions.prepare_to_settle(&theirs.volume.tip) {
            return Ok(None);
        }
        let hellos = Hellos::new(&self.ours, theirs)?;
        hellos.settle(versions, hold, self.was_down)?;
        self.standing = Some(standing(&hellos, versions, hold, self.had_volume, resync_limit));
        self.poll(versions, out, hold, resync_limit)
    }

    /// A peer with a hung disk says so by itself. This is for whatever else might stop it.
    fn is_stuck(&mut self, versions: &Versions, out: &Out) -> bool {
        // A peer that is stuck sends heartbeats. Without those, a long hello is still on its way, or
        // else the link will soon be found silent.
        let has_news =
            std::mem::replace(&mut self.received_bytes, out.received_bytes) < out.received_bytes;
        let on_link = (out.sent_bytes + out.received_bytes) / SLOWEST_BYTES_PER_SECOND;
        let limit = versions.config().periods().meeting() + Duration::from_secs(on_link);
        has_news && out.now > self.began + limit
    }

    fn send_standing(&mut self, versions: &Versions, out: &mut Out) {
        let is_due = !self.is_standing_sent && !versions.memo().has_unsaved_loss();
        if let Some(standing) = self.standing.filter(|_| is_due) {
            out.send(Lane::Control, Message::Standing(standing));
            self.is_standing_sent = true;
        }
    }

    fn conclude(
        &mut self,
        versions: &mut Versions,
        ours: Standing,
        theirs: Standing,
    ) -> Result<Met, LinkLoss> {
        let hello = self.theirs.take().expect("our standing was made from it");
        require(
            theirs.disk == hello.disk
                && theirs.fitness.is_new() == hello.identity.lineage.is_none(),
        )?;
        let is_first = self.ours.identity.node < hello.identity.node;
        let verdict = judge(&ours, &theirs, is_first);
        // The peer has judged its holder's cache by our hello, and the volume has gone on since.
        if matches!(verdict, Verdict::Lead(_))
            && followers_hold(&ours, &theirs) == FollowersHold::Kept
            && !versions.history().contains(&self.ours.volume.tip, versions.tip())
        {
            return Err(LinkLoss::MeetAgain);
        }
        if matches!(verdict, Verdict::Lead(_)) && ours.fitness.is_new() {
            versions.memo_mut().meet_first_machine(hello.identity.disk_id);
        }
        // One that follows catches up, and is served through its peer until then.
        let is_settled = !matches!(verdict, Verdict::Apart(_) | Verdict::Refuse(_));
        if is_settled
            && versions.memo_mut().take_restored()
            && matches!(verdict, Verdict::Diverged(_))
        {
            versions.memo_mut().be_outdated(&hello.volume.tip);
            return Err(LinkLoss::MeetAgain);
        }
        Met::new(versions, &self.ours, hello, [ours, theirs], verdict, is_first)
    }
}
