//! The rules that safety rests on. The tests break each in turn, to show that they notice.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    /// A visit applies only commits that are vouched for, with the versions of that moment. So what it
    /// overwrites is dead in every state that a start can find, and the log still has the new data.
    SweepOnlyWhatIsVouchedFor,
    /// `Swept` is logged once all that the visit wrote is synced. Until then a crash repeats the visit.
    SyncBeforeSwept,
    /// A sync that found no room may have dropped any write, so visits under way make theirs again.
    WriteAgainAfterRefusedSync,
    /// Slots, cells and zones are used again once the record that freed them is vouched for.
    ReuseOnlyWhatIsVouchedFor,
    /// A zone is used again only when a checkpoint has its records.
    ReuseOnlyWhatIsJournaled,
    OverwriteOnlyAfterReads,
    ReuseOnlyAfterReads,
    /// No block is repaired while a visit may be moving it.
    RepairBetweenVisits,
    /// A crash brings back what a deposit has displaced. So no other visit comes there until that one is vouched for.
    VisitOnlyWhatIsSettled,
    /// See [`deposits`](crate::deposits).
    EnterAgainWhatIsOvertaken,
    ForfeitAfterRefusedSync,
    /// A read that fails, or whose bytes fail their checksum, says nothing of what the disk holds. It is made
    /// again, and nothing is freed, overwritten or accepted because of it. Data that stays bad is kept, and the
    /// owner is told: see [`retries`](crate::io::retries).
    FailedReadSaysNothing,
    /// A commit is durable only once its [echo](crate::log::echoes) is too.
    AwaitTheEcho,
    /// A commit waits for the journal, if its echo would replace one that a start could need.
    OverwriteOnlyJournaledEchoes,
    /// The echo of a commit that a start has dropped is void.
    DroppedCommitsStayDropped,
    /// A start journals what it keeps, since a commit that was never durable may lack its echo.
    JournalWhatAStartKeeps,
    /// An operation on a file with a twin has ended only when it has on both.
    AwaitTheTwin,
    /// The superblocks say format 8 only when each cell has its twin.
    SwitchOnceAllIsTwinned,
}

#[cfg(test)]
thread_local!(pub(crate) static BROKEN: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) });

impl Rule {
    #[cfg(not(test))]
    pub(crate) const fn is_broken(self) -> bool {
        false
    }

    #[cfg(test)]
    pub(crate) fn is_broken(self) -> bool {
        BROKEN.get() == Some(self)
    }
}
