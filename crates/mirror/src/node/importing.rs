//! When an import is allowed, and its steps, which wait for room and for the comparison.

use bytes::Bytes;
use twinvol_store::{BLOCK_BYTES, Mark, Room, VersionId};

use super::state::{Node, Phase};
use crate::api::{Answer, Asker, CommandId, DraftStep, Export, Image, Refusal};
use crate::hold::{TELLING_BLOCKS, recognise};
use crate::instants::Owner;
use crate::parts::Parts;
use crate::reads::Source;
use crate::session::Session;
use crate::versions::MAX_COPIES;

impl Node {
    /// False: that is about to be known.
    fn may_import(&self) -> Result<bool, Refusal> {
        let (versions, session) = (&self.parts.versions, self.phase.session());
        let own = self.parts.hold.describe(&versions.ledger().identity.node);
        let mut clients = own.iter().chain(session.into_iter().flat_map(Session::peers_clients));
        if let Some(it) = clients.find(|it| it.holds || !self.parts.hold.is_exclusive()) {
            return Err(Refusal::InUse { node: it.node.clone(), client: it.name.clone() });
        }
        let lacks_writes = || {
            session.is_some_and(Session::is_diverged)
                || versions.replica().is_some()
                || self.writes_out_of_reach().is_some()
        };
        match self.source() {
            _ if versions.ledger().empty => Err(Refusal::NotServing),
            _ if versions.catalogue().ordinary().count() >= MAX_COPIES => {
                Err(Refusal::TooManyCopies)
            }
            Source::Wait => Ok(false),
            _ if matches!(self.phase, Phase::Meeting(_)) || self.expects_verdict() => Ok(false),
            Source::Local(_) if !lacks_writes() => Ok(true),
            Source::Local(_) | Source::Peer | Source::Fail(_) => Err(Refusal::NotLatest),
        }
    }

    pub(super) fn go_on_importing(&mut self) {
        let (session, Parts { versions, out, .. }) = (self.phase.session(), &mut self.parts);
        let is_level = || session.is_some_and(Session::volumes_are_level);
        self.memory.advancing.poll(versions, out, is_level);
        if self.memory.import_steps.is_empty() {
            return;
        }
        let mut steps = std::mem::take(&mut self.memory.import_steps);
        while let Some((id, step, asker)) = steps.front() {
            match self.take_import_step(*id, step.as_ref(), asker) {
                Ok(false) => break,
                Ok(true) => {}
                Err(refusal) => self.parts.out.answer(*id, Err(refusal)),
            }
            steps.pop_front();
        }
        self.memory.import_steps = steps;
    }

    /// False if it has to wait.
    fn take_import_step(
        &mut self,
        id: CommandId,
        step: Option<&(u64, DraftStep)>,
        asker: &Option<Asker>,
    ) -> Result<bool, Refusal> {
        if self.disk.is_out() || self.stopping.is_some() {
            return Err(Refusal::NotServing);
        }
        let Some(&(number, ref step)) = step else {
            let may_import = self.may_import()?;
            if may_import {
                let scratch = self.parts.versions.freeze();
                self.memory.advancing.begin(&mut self.parts.versions, scratch.version());
                self.instants.keep(&self.parts.versions, Owner::Command(id), scratch, None);
            }
            return Ok(may_import);
        };
        let draft = self.instants.version(&self.parts.versions, Export::Frozen(number), None);
        let draft = draft.ok_or(Refusal::NoRoomForImage)?;
        let blocks = match step {
            DraftStep::Finish(image) => {
                // A client that comes and goes while this waits must end it too.
                self.may_import()?;
                return match self.parts.versions.complete_draft(draft) {
                    Room::Yes => self.finish_import(id, (number, draft), image, asker),
                    Room::Later => Ok(false),
                    Room::No => Err(Refusal::NoRoomForImage),
                };
            }
            DraftStep::Write(runs) => runs.iter().map(|(_, data)| data.len() / BLOCK_BYTES).sum(),
            DraftStep::Zero(_) => 0,
        };
        match (self.parts.versions.room_in_draft(blocks), step) {
            (Room::Later, _) => return Ok(false),
            (Room::Yes, DraftStep::Write(runs)) => self.write_draft((number, draft), runs),
            (Room::Yes, DraftStep::Zero(blocks)) => {
                self.parts.versions.zero_draft(draft, blocks.clone())
            }
            _ => {
                // It lacks this step, so it must never be finished.
                self.instants.thaw(&mut self.parts.versions, number);
                return Err(Refusal::NoRoomForImage);
            }
        }
        // The resync's cap and the machine's budget hold for these blocks too.
        let sends = self.phase.session().is_some_and(Session::volumes_are_level)
            && !self.parts.out.share.resync_waits
            && self.parts.pacing.last_order().bytes_per_second.is_none();
        self.memory.advancing.follow(&mut self.parts.out, draft, step, sends);
        self.parts.out.answer(id, Ok(Answer::Done));
        Ok(true)
    }

    fn write_draft(&mut self, (number, draft): (u64, VersionId), runs: &[(u32, Bytes)]) {
        for (first, data) in runs {
            let layout = TELLING_BLOCKS.into_iter().find_map(|block| {
                recognise(block, data.as_chunks().0.get(block.checked_sub(*first)? as usize)?)
            });
            self.memory.draft_layouts.extend(layout.map(|layout| (number, layout)));
            self.parts.versions.write_draft(draft, *first, data.clone(), Mark::Common);
        }
    }

    fn finish_import(
        &mut self,
        id: CommandId,
        (number, draft): (u64, VersionId),
        image: &Image,
        asker: &Option<Asker>,
    ) -> Result<bool, Refusal> {
        // Only one version at a time can be compared with the volume.
        if !self.may_import()? || self.memory.promotion.is_some() {
            return Ok(false);
        }
        let changed_blocks = self.parts.versions.prepare_to_import(draft);
        let Some(changed_blocks) = changed_blocks.filter(|_| self.parts.writes.is_idle()) else {
            return Ok(false);
        };
        // While a disk is away even an equal image must count, or that disk's writes would replace it.
        let switches = changed_blocks > 0
            || !self.phase.peer_has_disk()
            || self.parts.versions.memo().remembers_loss();
        if switches {
            self.start_afresh(asker.clone());
            self.memory.peer_missing_blocks = None;
        }
        let versions = &mut self.parts.versions;
        let imported = versions.import(
            switches.then_some(draft),
            changed_blocks,
            image.clone(),
            asker.clone(),
        );
        if switches {
            self.memory.advancing.finish(versions, draft);
        }
        self.parts.hold.found_in_store(versions, self.memory.draft_layouts.remove(&number));
        versions.await_memo();
        self.answer_when_durable(id, Answer::Imported(imported));
        Ok(true)
    }
}
