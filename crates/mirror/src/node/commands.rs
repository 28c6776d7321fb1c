//! The operator's side of a node: which command is possible in which phase, and who carries it out.

use twinvol_store::View;

use super::{Node, Phase};
use crate::requests::Gate;
use crate::wire::Message;
use crate::{
    Act, Answer, Command, CommandId, Export, Lane, LinkLoss, Refusal, RequestError, Whose,
};

impl Node {
    /// Unless it refuses, the command is answered now or by whichever part it is handed to.
    pub(super) fn command(&mut self, id: CommandId, command: Command) -> Result<(), Refusal> {
        let (has_peer, is_converging) = (self.phase.has_peer(), self.phase.is_converging());
        let is_serving = self.read_gate() == Gate::Open;
        let local = &mut self.local;
        match (command, &mut self.phase) {
            (Command::Stop, _) => self.stopping.get_or_insert_default().push(id),
            _ if self.failed || self.stopping.is_some() => return Err(Refusal::NotServing),
            (command, _) if command.is_decision() && !local.ledger.outbox.takes_decisions() => {
                return Err(Refusal::AuditBacklog);
            }
            (Command::Compare, Phase::Meeting(meeting)) => meeting.compare(id),
            (Command::Resolve(resolution), Phase::Meeting(meeting)) => {
                meeting.resolve(id, resolution, None)
            }
            (Command::ResolveExactly(resolution, shown), Phase::Meeting(meeting)) => {
                meeting.resolve(id, resolution, Some(shown))
            }
            (Command::ResolveExactly(..), Phase::Mirroring(_)) => return Err(Refusal::NotDiverged),
            (Command::ResolveExactly(..), Phase::Alone) => return Err(Refusal::NoLink),
            (Command::Compare | Command::OwnSide | Command::Resolve(_), Phase::Mirroring(_)) => {
                return Err(Refusal::NotDiverged);
            }
            (Command::Compare | Command::Resolve(_) | Command::Verify, Phase::Alone) => {
                return Err(Refusal::NoLink);
            }
            (Command::OwnSide, _) => local.answer(id, Ok(Answer::OwnSide(local.own_side().into()))),
            (Command::Peek { whose: Whose::Peers, .. }, _) if !has_peer => {
                return Err(Refusal::NoLink);
            }
            (Command::Peek { whose, block }, _) => {
                self.peeks.start(local, &mut self.reader, id, whose, block)
            }
            (Command::Verify, Phase::Mirroring(session)) if session.is_level() => {
                session.verifier.start(local, session.seat, id);
            }
            (Command::Verify, _) => return Err(Refusal::NotLevel),
            (Command::Release(copy), _) if local.ledger.copy(copy).is_none() => {
                return Err(Refusal::NoSuchCopy);
            }
            (Command::Release(copy), _) if has_peer => self.releases.start(local, id, copy),
            (Command::Release(_), _) => return Err(Refusal::NoLink),
            (Command::Revert, _)
                if local.ledger.whole_image.is_none() && !local.ledger.outdated =>
            {
                return Err(Refusal::NoWholeImage);
            }
            (Command::Revert, _) if is_converging => return Err(Refusal::PeerReachable),
            (Command::Revert, _) => self.revert(id),
            (Command::Freeze, _) if !is_serving => return Err(Refusal::NotServing),
            (Command::Freeze, phase) => {
                // What clients see. On a node that serves its last whole image, that is frozen
                // already.
                let image = match (phase, local.ledger.view_alone()) {
                    (Phase::Alone | Phase::Meeting(_), View::Image(whole)) => whole,
                    _ => local.store.freeze(),
                };
                local.frozen.push(image);
                local.answer_when_durable(id, Answer::Frozen(Export::Frozen(image.0)));
            }
            (Command::Thaw(number), _) => {
                if let Some(at) = local.frozen.iter().position(|image| image.0 == number) {
                    let image = local.frozen.remove(at);
                    local.drop_image_if_unheld(image);
                }
                local.answer(id, Ok(Answer::Done));
            }
            (Command::LimitResync { bytes_per_second }, _) => {
                local.resync_limit = bytes_per_second;
                local.send(Lane::Control, Message::LimitResync(bytes_per_second));
                local.answer(id, Ok(Answer::Done));
            }
        }
        Ok(())
    }

    /// The operator accepts what this disk has, for want of anything better.
    fn revert(&mut self, id: CommandId) {
        self.lose_link(LinkLoss::Forked);
        let local = &mut self.local;
        // These leave the volume before they are durable, so they must not be acknowledged.
        self.writes.fail_applied(local, RequestError::Replaced);
        let missing_blocks = local.missing().len();
        let copy = local.ledger.whole_image.is_some().then(|| local.fork(true)).flatten();
        let (asker, (name, copy_blocks)) = (local.asker(id), local.describe_copy(copy));
        local.audit(Act::Revert { asker, missing_blocks, copy: name, copy_blocks });
        local.set_outdated(false);
        local.clients_must_go = true;
        local.answer_when_durable(id, Answer::Reverted { copy });
    }

    /// Gives the answers that waited for the disk, and the answer to `Stop` once all is at rest.
    pub(super) fn finish_commands(&mut self) {
        let (durable, failed) = (self.local.store.durable(), self.failed);
        let due: Vec<_> = self
            .local
            .deferred
            .extract_if(.., |(ticket, ..)| failed || *ticket <= durable)
            .collect();
        for (ticket, id, answer) in due {
            self.local
                .answer(id, if ticket <= durable { Ok(answer) } else { Err(Refusal::NotServing) });
        }
        if self.stopping.is_some() && self.writes.is_idle() && self.reads.is_idle() {
            self.lose_link(LinkLoss::Stopping);
            if let Some(commands) = self
                .stopping
                .as_mut()
                .filter(|_| failed || self.blocked || self.local.store.is_at_rest())
            {
                if !commands.is_empty() {
                    self.local.audit(Act::Stop {});
                }
                commands.drain(..).for_each(|id| self.local.answer(id, Ok(Answer::Done)));
            }
        }
    }
}
