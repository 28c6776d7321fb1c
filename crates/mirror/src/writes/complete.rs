//! The last stage: a write waits until it is durable here, and in a feed, on the peer as well. The
//! watermark then has it. The reply follows once a save of the memo has it too, and in a feed, the peer has confirmed it.

use std::time::Duration;

use twinvol_history::Tip;

use super::state::{Applied, Writes};
use crate::api::Lane;
use crate::durability::OnPeer;
use crate::out::Out;
use crate::versions::Versions;
use crate::wire::ClientMessage;

impl Writes {
    /// Acknowledges what has become durable.
    /// `tells_peer`: it may lack some of them, and so must hear of the watermark.
    /// [`Self::completed`] does not pass `answerable`.
    /// `took` is told the latency of each mirrored write.
    pub(crate) fn complete(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        on_peer: OnPeer,
        tells_peer: bool,
        answerable: u64,
        mut took: impl FnMut(Duration),
    ) {
        self.complete_guests(versions, out);
        let is_done = |it: &&Applied| versions.durability().is_on_disks(&it.wait, on_peer);
        let first = self.applied.partition_point(|it| it.wait.has_save());
        let end = first + self.applied.range(first..).take_while(is_done).count();
        let done = self.applied.range(first..end);
        // This goes ahead of every reply that could show one of them to the peer's clients.
        if tells_peer && done.clone().any(|it| it.write_number.is_some()) {
            let writes = Tip::from_iter(done.clone().filter_map(|it| it.write_number));
            let digests = versions.digests_to_tell(&writes).iter().map(Into::into).collect();
            let by_own_clients =
                done.flat_map(|it| &it.write).any(|it| it.origin.client().is_some());
            let changed_blocks = versions.changed().len();
            out.send(
                Lane::Writes,
                ClientMessage::Saved { writes, digests, changed_blocks, by_own_clients },
            );
        }
        for done in self.applied.range_mut(first..end) {
            if let Some(latency) = done.mirrored_at.map(|at| out.now.saturating_sub(at)) {
                out.share.writes += 1;
                out.share.write_time += latency;
                took(latency);
            }
            done.write_number.inspect(|&write_number| versions.acknowledge(write_number));
            // No save covers a write that has no number.
            let commit = done.write_number.map(|_| done.wait.commit()).unwrap_or_default();
            let save = done.write.is_some().then(|| versions.save_for(Some(commit)));
            done.wait.await_save(save.unwrap_or_default());
        }
        let first = self.applied.partition_point(|it| it.wait.is_confirmed());
        self.applied.range_mut(first..end).all(|it| it.wait.confirm(on_peer));
        let may_answer = |it: &mut Applied| versions.durability().may_answer(&it.wait);
        let was_held = self.has_most_in_flight() && !self.queue.is_empty();
        while self.completed < answerable
            && let Some(done) = self.applied.pop_front_if(may_answer)
        {
            out.goes_on |= was_held;
            self.applied_blocks.pop_front();
            self.completed += 1;
            if let Some(write) = done.write {
                let was_cut = done.mirrored_at.is_some() && !done.wait.is_in_feed();
                assert!(!was_cut, "an interrupted write is acknowledged as it stands");
                let is_counted_trial = write.in_doubt_as.is_some() && done.write_number.is_some();
                assert!(!is_counted_trial, "the memo takes a trial for acknowledged");
                let mirrored_in = done.mirrored_at.map(|_| self.sessions);
                let write_number = done.write_number.or(write.in_doubt_as).into_iter().collect();
                self.succeed(out, write, write_number, mirrored_in);
            }
        }
    }
}
