//! Which commits no start drops: those that a save of the memo names, or the superblocks.
//!
//! Writes have their saves in any case. Any other commit is named only if somebody asks about it, since
//! most are never spoken of. The memo does that with one sync. The superblocks take two, on the disk that
//! clients wait for, so they only stand in for a memo that is slow.

use std::cell::Cell;
use std::collections::VecDeque;

use twinvol_store::{Store, Ticket};

use crate::api::SaveId;

#[derive(Clone, Copy)]
pub(super) enum Namer {
    Memo,
    Superblocks,
}

#[derive(Default)]
pub(super) struct Naming {
    /// The last commit that somebody has asked about once it was written.
    asked: Cell<Ticket>,
    /// The last commit that each save under way names.
    saves: VecDeque<(SaveId, Ticket)>,
    /// The same for the last save that is durable.
    by_memo: Ticket,
}

impl Naming {
    /// If it is not, the end of the turn sees to it. So whoever waits cannot forget to ask for that.
    pub(super) fn is_named(&self, store: &Store, commit: Ticket) -> bool {
        if commit <= store.durable() {
            self.asked.set(commit.max(self.asked.get()));
        }
        commit <= self.by_memo.max(store.settled())
    }

    /// Somebody waits for a commit that is written, and what `by` has under way will not name it.
    pub(super) fn is_due(&self, store: &Store, by: Namer) -> bool {
        let under_way = match by {
            Namer::Memo => self.saves.back().map(|it| it.1).unwrap_or_default(),
            Namer::Superblocks => store.to_settle(),
        };
        self.asked.get() > self.by_memo.max(store.settled()).max(under_way)
    }

    /// A memo that hangs gathers saves without end, so the last stands for the others if it `is_late`.
    pub(super) fn handed_over(&mut self, save: SaveId, names: Ticket, is_late: bool) {
        if is_late {
            self.saves.clear();
        }
        self.saves.push_back((save, names));
    }

    pub(super) fn saved(&mut self, save: SaveId) {
        while let Some((_, commit)) = self.saves.pop_front_if(|it| it.0 <= save) {
            self.by_memo = commit;
        }
    }
}
