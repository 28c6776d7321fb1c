//! Writes that end in an error, because their client or their disk has gone, or the disk is full.

use std::collections::VecDeque;

use super::state::Writes;
use super::write::Write;
use crate::api::{ClientId, RequestError};
use crate::out::{Out, Work};
use crate::reprieve::Reprieve;

impl Writes {
    /// Fails those of the client's writes that the peer has not heard of, and keeps the others from
    /// being applied again.
    pub(crate) fn abandon(&mut self, out: &mut Out, client: ClientId, error: RequestError) {
        self.dating.forget(client);
        let is_theirs = |write: &Write| write.origin.client() == Some(client);
        let applied = self.applied.iter_mut().filter_map(|applied| applied.write.as_mut());
        let noting = self.noting.iter_mut().map(|(_, write)| write);
        for write in applied.chain(self.forwarded.values_mut()).chain(noting) {
            write.is_abandoned |= is_theirs(write);
        }
        self.fail_queued_if(out, error, is_theirs);
    }

    /// It fails, unless it is a trim that can make its own room. What may have been applied is not cut up.
    pub(super) fn found_no_room(&mut self, out: &mut Out, mut write: Box<Write>) {
        let is_untried = write.tries.id().is_none() && write.tries.write_numbers().is_empty();
        if write.caller().is_some() && is_untried && write.pieces.put_off_edges(&mut write.span) {
            self.requeue(write);
            out.resume(Work::Writes);
        } else {
            self.finish(out, write, Err(RequestError::NoSpace));
        }
    }

    fn fail_queued_if(
        &mut self,
        out: &mut Out,
        error: RequestError,
        is_meant: impl Fn(&Write) -> bool,
    ) {
        let parked = self.parked.extract_if(.., |_, write| is_meant(write)).map(|(_, write)| write);
        let (mut dropped, kept): (VecDeque<_>, _) =
            self.queue.drain(..).partition(|write| is_meant(write));
        dropped.extend(parked);
        self.queue = kept;
        dropped.into_iter().for_each(|write| self.finish(out, write, Err(error)));
    }

    /// Fails every write that has been neither applied nor forwarded.
    pub(crate) fn fail_queued(&mut self, out: &mut Out, error: RequestError, reprieve: Reprieve) {
        self.fail_queued_if(out, error, |write| !reprieve.covers(write.arrived));
    }

    /// Fails every write that has been applied and is not durable yet.
    pub(crate) fn fail_applied(&mut self, out: &mut Out, error: RequestError, reprieve: Reprieve) {
        for index in 0..self.applied.len() {
            let applied = &mut self.applied[index];
            if applied.write.as_ref().is_some_and(|write| reprieve.covers(write.arrived)) {
                continue;
            }
            applied.write_number = None;
            if let Some(write) = applied.write.take() {
                self.finish(out, write, Err(error));
            }
        }
    }

    /// The disk has been replaced, so nothing that was applied will become durable.
    pub(crate) fn forget_disk(&mut self, out: &mut Out) {
        self.fail_applied(out, RequestError::DiskFailed, Reprieve::NONE);
        self.applied.clear();
        self.applied_blocks.clear();
        self.dating.lost_track(out.now);
        self.queue = self.take_unapplied().collect();
        self.queue.iter_mut().for_each(|write| write.edges = Default::default());
    }
}
