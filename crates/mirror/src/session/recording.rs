//! A resolve or release is not reported as done until the peer's audit log and memo have it.
//!
//! Until the log has it, its entry would go with the peer's data disk. Until the memo has, a new data
//! disk would hear of it as news, and log it again. The driver asks once the decision is made, so the
//! decision does not wait for this, and nor does any write.

use std::collections::VecDeque;
use std::time::Duration;

use crate::api::{Answer, CommandId, Lane, LinkLoss, Refusal};
use crate::out::Out;
use crate::versions::Versions;
use crate::wire::{Message, RecordingMessage};

/// A log that has left a deed waiting for so long is reported to be behind, and is not waited for.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Recording {
    /// The commands that the peer has yet to answer, oldest first.
    asked: VecDeque<CommandId>,
    /// How many answers the peer waits for.
    owed: u32,
}

impl Recording {
    pub(crate) fn ask(&mut self, out: &mut Out, command: CommandId) {
        out.send(Lane::Control, Message::Recording(RecordingMessage::Ask));
        self.asked.push_back(command);
    }

    pub(super) fn receive(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        message: RecordingMessage,
    ) -> Result<(), LinkLoss> {
        match message {
            RecordingMessage::Ask => {
                self.owed = self.owed.saturating_add(1);
                versions.await_memo();
            }
            RecordingMessage::Answer => {
                out.answer(self.asked.pop_front().ok_or(LinkLoss::BadMessage)?, Ok(Answer::Done));
            }
        }
        Ok(())
    }

    pub(super) fn send_due(&mut self, versions: &Versions, out: &mut Out) {
        if self.owed == 0 || !versions.is_noted() {
            return;
        }
        let deeds = versions.outbox().witness(versions.store().durable()).deeds;
        let is_behind = deeds.first().is_some_and(|oldest| {
            versions.unix_time().abs_diff(Duration::from_millis(oldest.unix_millis)) >= PATIENCE
        });
        if is_behind || !deeds.iter().any(|deed| deed.act.is_grave()) {
            let owed = std::mem::take(&mut self.owed);
            (0..owed).for_each(|_| {
                out.send(Lane::Control, Message::Recording(RecordingMessage::Answer))
            });
        }
    }

    pub(super) fn end(self, out: &mut Out) {
        self.asked.into_iter().for_each(|id| out.answer(id, Err(Refusal::NoLink)));
    }
}
