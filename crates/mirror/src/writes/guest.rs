//! A guest's write, which the peer makes alone. Only this node's memo remembers it here.
//!
//! It is not acknowledged as it stands, if this node could still write alone when it sent it. The
//! leader has such a *trial* in doubt. The guest's memo names it, and only then is it sent again, to
//! count. No write to its blocks is sent in between.

use twinvol_history::Tip;

use super::state::Writes;
use super::tries::Tries;
use super::write::Write;
use crate::api::{LinkLoss, RequestError};
use crate::change::overlap;
use crate::out::{Out, Work};
use crate::reprieve::Reprieve;
use crate::versions::Versions;
use crate::wire::require;

/// The leader can have only so many writes in doubt, through all cuts until the pair is level. One
/// trial is enough to end the need for them.
const MOST_TRIALS: usize = 16;

impl Writes {
    /// The peer has failed a forwarded write, or has made it alone.
    pub(crate) fn written(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        token: u64,
        result: Result<Tip, RequestError>,
    ) -> Result<(), LinkLoss> {
        let mut write = self.forwarded.remove(&token).ok_or(LinkLoss::BadMessage)?;
        require(result != Err(RequestError::Overtaken) || self.dating.is_late(&write))?;
        match result {
            Ok(write_number) => {
                write.tries = Tries::of(write_number);
                self.noting.push((versions.save_watermark(), write));
            }
            Err(_) if write.is_abandoned => self.finish(out, write, Err(RequestError::Abandoned)),
            Err(_) if write.is_overtaken => self.finish(out, write, Err(RequestError::Overtaken)),
            Err(RequestError::NoSpace) => {
                write.tries = Tries::of(write.tries.write_numbers().clone());
                (write.label, write.is_trial) = (None, false);
                self.found_no_room(out, write)
            }
            Err(error) => self.finish(out, write, Err(error)),
        }
        Ok(())
    }

    pub(super) fn complete_guests(&mut self, versions: &Versions, out: &mut Out) {
        if self.noting.is_empty() {
            return;
        }
        let saved = self
            .noting
            .partition_point(|&(save, _)| versions.durability().may_answer_as_guest(save));
        for (_, mut write) in Vec::from_iter(self.noting.drain(..saved)) {
            out.resume_if(write.is_trial, Work::Writes);
            let write_number = write.tries.write_numbers().clone();
            match (write.is_trial, write.is_abandoned) {
                (false, _) => self.succeed(out, write, write_number, None),
                (true, false) => {
                    write.is_again = true;
                    self.requeue(write)
                }
                (true, true) => self.finish(out, write, Err(RequestError::Abandoned)),
            }
        }
    }

    /// Fails those that the peer has made alone, and that only wait for the memo.
    pub(crate) fn fail_noting(&mut self, out: &mut Out, error: RequestError, reprieve: Reprieve) {
        let failed = self.noting.extract_if(.., |(_, write)| !reprieve.covers(write.arrived));
        for (_, write) in Vec::from_iter(failed) {
            out.resume_if(write.is_trial, Work::Writes);
            self.finish(out, write, Err(error));
        }
    }

    /// A trial has its place in the leader's order from its first try, but reaches this node's old
    /// volume only with its second. A write that was sent between the two would lie under it there.
    pub(super) fn would_pass_trial(&self, write: &Write) -> bool {
        let forwarded = self.forwarded.range(..=self.last_trial).map(|(_, it)| it);
        (forwarded.chain(self.noting.iter().map(|(_, it)| it)))
            .any(|it| it.is_trial && overlap(&it.span.blocks(), &write.span.blocks()))
    }

    pub(super) fn has_most_trials(&self) -> bool {
        let mut trials = self.forwarded.range(..=self.last_trial).filter(|(_, it)| it.is_trial);
        trials.nth(MOST_TRIALS - 1).is_some()
    }

    /// The queue stands behind a trial that only waits for the memo.
    pub(crate) fn waits_for_trials_memo(&self) -> bool {
        let next = self.queue.front().map(|it| it.span.blocks());
        let mut trials = self.noting.iter().map(|(_, it)| it).filter(|it| it.is_trial);
        next.is_some_and(|next| trials.any(|it| overlap(&it.span.blocks(), &next)))
    }
}
