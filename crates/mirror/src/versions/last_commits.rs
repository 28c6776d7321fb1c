//! What the memo can say of commits at the log's end that the disk cannot read.
//!
//! No write is answered before the memo has it, or if that is late, before a later commit vouches for it.
//! A note in the store says which. It names a run, since 0.2.0 leaves it as it is. A trailing memo has none.

use bytes::Bytes;
use twinvol_memo::Memo;
use twinvol_store::disk::Disk;
use twinvol_store::{Block, OpenError, Record, Recovered};

use super::found::{Found, memo_in_store};
use super::notes::VOUCHER;
use super::state::Versions;

#[derive(Clone, Copy)]
enum Voucher {
    Memo,
    MemoOrCommit,
}

impl Voucher {
    fn note(self, run: Option<u64>) -> Option<Bytes> {
        Some(run?.to_le_bytes().into_iter().chain([self as u8]).collect())
    }
}

/// Whether the memo proves that the store has every write that was answered.
pub(super) fn has_all_answered(
    copy: Option<&Memo>,
    store: &Recovered,
    is_end_read: bool,
) -> Result<bool, OpenError> {
    let note = memo_in_store(&store.contents)?;
    let is = |it: Voucher| it.note(note.run()).is_some_and(|it| store.contents.note(VOUCHER) == it);
    let has_commits = is(Voucher::MemoOrCommit) && is_end_read;
    let Some(copy) = copy.filter(|it| it.is_last() && (is(Voucher::Memo) || has_commits)) else {
        return Ok(false);
    };
    if copy.durable_commit().is_some_and(|it| store.has_commit(it)) {
        return Ok(true);
    }
    let Found { history, progress, .. } = Found::in_store(&store.contents, store.volume_blocks())?;
    Ok((has_commits || !copy.is_older_than(&note)) && copy.is_within(&progress.tip, &history))
}

/// A start writes over the log's end. The memo cannot say what lies there unread, since it knows nothing of
/// snapshots, decisions or the replica. Only a running node can, by the last commit that it saw `durable`.
pub(super) fn check_end(durable: Option<u64>, store: &Recovered) -> Result<(), OpenError> {
    match store.doubts.unreadable_end.clone() {
        Some(error) if !durable.is_some_and(|it| store.has_commit(it)) => {
            Err(OpenError::UnreadableEnd(error))
        }
        _ => Ok(()),
    }
}

/// Whether to drop the commits that only `with` has, given that they hold no answered write. A new version or
/// a write of the replica may have been answered too, and is kept unless that could cost a block of the volume.
pub(super) fn is_better_without(
    disk: &mut dyn Disk,
    with: &Recovered,
    without: &Recovered,
) -> Result<bool, OpenError> {
    let is_in_volume = |it: &Block| {
        let view = with.contents.load_now(disk, it.number..it.number + 1);
        view.entry(with.contents.volume(), it.number)
            .is_some_and(|own| own.checksum == it.entry.checksum)
    };
    let rest = |it: &Recovered| -> Result<_, OpenError> {
        let replica = Found::in_store(&it.contents, it.volume_blocks())?.progress.replica;
        Ok((it.contents.volume(), it.contents.versions(), replica.map(|it| it.tip)))
    };
    Ok(with.damaged.iter().any(is_in_volume) || rest(with)? == rest(without)?)
}

impl Versions {
    pub(super) fn vouch_for_late_memo(&mut self) {
        if self.durability().memo_is_late() {
            self.saving.vouching.poll(self.store.durable(), || {
                self.store.demand_commit();
                self.store.ticket()
            });
        }
    }

    /// That it no longer is can wait for the next commit.
    pub(super) fn note_whether_memo_is_late(&mut self) {
        let is_late = self.config.trailing_memo || self.durability().memo_may_soon_be_late();
        let is_due = is_late || self.store.ticket() > self.store.closed();
        let voucher = if is_late { Voucher::MemoOrCommit } else { Voucher::Memo };
        let run = self.memo().run().filter(|_| !self.config.trailing_memo);
        let bytes = voucher.note(run).unwrap_or_default();
        if is_due && self.contents().note(VOUCHER) != bytes && !self.memo().disk_is_out() {
            self.store.log(Record::Note { key: VOUCHER, bytes });
        }
    }
}

#[cfg(test)]
mod tests {
    use twinvol_store::disk::{DiskError, File, Op, Outcome};
    use twinvol_store::{Scratch, Tuning};

    use super::*;
    use crate::api::Identity;

    struct Zeros;

    impl Disk for Zeros {
        fn length(&mut self, _: File) -> Result<u64, DiskError> {
            Ok(64 << 20)
        }

        fn run(&mut self, op: Op) -> Outcome {
            Ok(if let Op::Read { bytes, .. } = op { vec![0; bytes].into() } else { Bytes::new() })
        }
    }

    /// T81. Release 0.2.0 leaves such a store, whether or not its memo was late.
    #[test]
    fn no_memo_vouches_for_a_store_that_says_nothing_of_it() {
        let (mut scratch, mut zeros) = (Scratch::default(), Zeros);
        let disk = &mut scratch.over(&mut zeros);
        let identity = Identity { volume: "v".into(), node: "a".into(), size_bytes: 1 << 20 };
        Versions::create(disk, &identity, &Tuning::default(), 0).unwrap();
        let store = twinvol_store::recover_through(disk, None).unwrap();
        assert!(!has_all_answered(Some(&Memo::default()), &store, true).unwrap());
    }
}
