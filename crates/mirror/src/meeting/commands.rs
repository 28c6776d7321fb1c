//! `diff` and `resolve`: the operator's commands that need both sides' marks.
//!
//! They wait here for the verdict, and end with the meeting.

use super::verdict::Verdict;
use super::{Meeting, Step};
use crate::local::Local;
use crate::seat::Seat;
use crate::wire::MeetingMessage;
use crate::{Answer, CommandId, DivergenceId, Lane, Refusal, Resolution};

pub(super) enum Asked {
    /// `diff`. It waits for the answer to this question of the exchange, once that has been asked.
    Compare(Option<u64>),
    /// The operator's choice, and the divergence that it is meant for. `None` once it has been
    /// proposed, or passed to the first node.
    Resolve(Option<(Resolution, Option<DivergenceId>)>),
}

impl Meeting {
    pub(crate) fn compare(&mut self, id: CommandId) {
        self.commands.push((id, Asked::Compare(None)));
    }

    pub(crate) fn resolve(
        &mut self,
        id: CommandId,
        resolution: Resolution,
        shown: Option<DivergenceId>,
    ) {
        self.commands.push((id, Asked::Resolve(Some((resolution, shown)))));
    }

    pub(super) fn run_commands(&mut self, local: &mut Local) {
        let (Some(verdict), Step::Exchanging(exchange)) = (self.verdict, &mut self.step) else {
            return;
        };
        let mut resolutions = Vec::new();
        self.commands.retain_mut(|(id, asked)| {
            match (asked, verdict) {
                (Asked::Resolve(resolution), _) => {
                    resolutions.extend(resolution.take().map(|r| (*id, r)))
                }
                (Asked::Compare(question), Verdict::Diverged(rule)) => {
                    let question = *question.get_or_insert_with(|| exchange.ask());
                    if exchange.is_answered(question) {
                        let comparison = Box::new(exchange.comparison(local, rule));
                        local.answer(*id, Ok(Answer::Compared(comparison)));
                        return false;
                    }
                }
                (Asked::Compare(_), Verdict::Automatic { .. } | Verdict::Refuse(_)) => {
                    local.answer(*id, Err(Refusal::NotDiverged));
                    return false;
                }
            }
            true
        });
        let (seat, divergence) =
            (exchange.seat, DivergenceId::of(&exchange.nodes, &exchange.flags));
        for (id, (resolution, shown)) in resolutions {
            let asker = local.asker(id);
            // A command ends with its meeting, and a meeting sees only one divergence. So what is
            // checked here still holds when the first node decides.
            if shown.is_some_and(|shown| shown != divergence) {
                self.answer(local, id, Err(Refusal::AnotherDivergence));
            } else if seat == Seat::Second && self.is_related() {
                local.send(Lane::Control, MeetingMessage::Resolve(id, resolution, asker));
            } else if let Err(refusal) =
                self.propose_resolution(local, &resolution, (seat, id), asker)
            {
                self.answer(local, id, Err(refusal));
            }
        }
    }

    pub(super) fn answer(
        &mut self,
        local: &mut Local,
        id: CommandId,
        result: Result<Answer, Refusal>,
    ) {
        if let Some(at) = self.commands.iter().position(|(asked, _)| *asked == id) {
            self.commands.remove(at);
            local.answer(id, result);
        }
    }

    pub(super) fn refuse_commands(&mut self, local: &mut Local, refusal: &Refusal) {
        self.commands.drain(..).for_each(|(id, _)| local.answer(id, Err(refusal.clone())));
    }
}
