//! What the memo can say of commits at the log's end that the disk cannot read.
//!
//! No write is answered before the memo has it, unless the memo is late or trails. The store notes that beforehand.

use bytes::Bytes;
use twinvol_memo::Memo;
use twinvol_store::{OpenError, Record, Recovered};

use super::found::{Found, memo_in_store};
use super::notes::MEMO_IS_LATE;
use super::state::Versions;

/// Whether the memo proves that the store has every write that was answered.
pub(super) fn has_all_answered(copy: Option<&Memo>, store: &Recovered) -> Result<bool, OpenError> {
    let Some(copy) = copy.filter(|it| it.is_last() && store.contents.note(MEMO_IS_LATE).is_empty())
    else {
        return Ok(false);
    };
    if store.doubts.has_named_commit {
        return Ok(true);
    }
    let Found { history, progress, .. } = Found::in_store(&store.contents, store.volume_blocks())?;
    Ok(!copy.is_older_than(&memo_in_store(&store.contents)?)
        && copy.is_within(&progress.tip, &history))
}

/// A start writes over the log's end, so it must know that no answered write lies there unread.
pub(super) fn check_end(copy: Option<&Memo>, store: &Recovered) -> Result<(), OpenError> {
    match store.doubts.unreadable_end.clone() {
        Some(error) if !has_all_answered(copy, store)? => Err(OpenError::UnreadableEnd(error)),
        _ => Ok(()),
    }
}

impl Versions {
    /// That it no longer is can wait for the next commit.
    pub(super) fn note_whether_memo_is_late(&mut self) {
        let is_late = self.config.trailing_memo || self.durability().memo_may_soon_be_late();
        let is_due = is_late || self.store.ticket() > self.store.closed();
        let bytes = Bytes::from_static(if is_late { &[1] } else { &[] });
        if is_due && self.contents().note(MEMO_IS_LATE) != bytes && !self.memo().disk_is_out() {
            self.store.log(Record::Note { key: MEMO_IS_LATE, bytes });
        }
    }
}
