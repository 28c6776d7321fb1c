//! Who vouches for the writes that have been answered. As a rule the memo does. If that is late, a write waits
//! until a later commit vouches for it.
//!
//! A note in the store says which. It names a run, since 0.2.0 leaves it as it is.

use bytes::Bytes;
use twinvol_store::{Contents, Record};

use super::state::Log;
use crate::notes::VOUCHER;

#[derive(Clone, Copy)]
pub(crate) enum Voucher {
    Memo,
    MemoOrCommit,
}

impl Voucher {
    fn note(self, run: Option<u64>) -> Option<Bytes> {
        Some(run?.to_le_bytes().into_iter().chain([self as u8]).collect())
    }

    /// Whether the store says so of that run of the memo.
    pub(crate) fn is_in(self, contents: &Contents, run: Option<u64>) -> bool {
        self.note(run).is_some_and(|it| contents.note(VOUCHER) == it)
    }
}

impl Log {
    /// That the memo is no longer late can wait for the next commit.
    pub(super) fn note_voucher(&mut self, run: Option<u64>) {
        let is_late = self.memo_is_slow();
        let is_due = is_late || self.ticket() > self.store.closed();
        let voucher = if is_late { Voucher::MemoOrCommit } else { Voucher::Memo };
        let bytes = voucher.note(run).unwrap_or_default();
        if is_due && self.store.contents().note(VOUCHER) != bytes {
            self.append(Record::Note { key: VOUCHER, bytes });
            self.saving.vouching.noted = self.ticket();
        }
    }

    /// A start must find the note that says so, or it would believe the memo.
    pub(super) fn vouch_for_late_memo(&mut self) {
        if self.durability().memo_is_late() && self.is_durable(self.saving.vouching.noted) {
            self.saving.vouching.poll(self.store.durable(), || {
                self.store.demand_commit();
                self.store.ticket()
            });
        }
    }

    pub(super) fn memo_is_slow(&self) -> bool {
        self.durability().memo_may_soon_be_late()
    }
}
