//! An import is one write, made alone, that takes a switch to apply. Until then its draft is a scratch
//! branch, which a crash or a full disk drops. So no volume is ever half imported.

use twinvol_history::{Tip, WriteNumber};
use twinvol_store::{BlockSet, Mark, Record, Set, SetOp, VersionId};

use super::notes::{self, IMPORT};
use super::state::Versions;
use super::writing::Author;
use crate::api::{Act, Asker, CopyId, Image, Imported, Notice, plain};

impl Versions {
    pub(crate) fn zero_draft(&mut self, draft: VersionId, blocks: BlockSet) {
        assert_ne!(draft, self.volume());
        self.zero(draft, blocks, Mark::Common);
    }

    /// In how many blocks the draft differs, once [`Self::import`] may follow in this turn.
    pub(crate) fn prepare_to_import(&mut self, draft: VersionId) -> Option<u64> {
        self.prepare_to_mark(draft).then(|| self.compare(draft).expect("it is compared").len())
    }

    /// No session is running, unless nothing differs.
    pub(crate) fn import(
        &mut self,
        draft: VersionId,
        changed_blocks: u64,
        Image { source, bytes, identity, in_use }: Image,
        asker: Option<Asker>,
    ) -> Imported {
        let copy = (changed_blocks > 0).then(|| self.switch_to_draft(draft, identity)).flatten();
        let (source, name) = (plain(&source), copy.map(|id| id.to_string()));
        self.audit(Act::Import { asker, source, bytes, in_use, changed_blocks, copy: name });
        Imported { changed_blocks, copy }
    }

    /// Nothing has been written to it, ever or since the last pass over this very image.
    fn has_nothing_to_keep(&self, identity: Option<u64>) -> bool {
        let last = notes::load::<(Option<u64>, Tip)>(self.contents().note(IMPORT)).ok();
        let last = last.filter(|(last, _)| identity.is_some() && *last == identity);
        let is_founding = |WriteNumber { generation, count }| {
            (generation.depth, count) == (Tip::default().next_depth(), 1)
                && self.history.get(generation).is_some_and(|it| it.writer.is_none())
        };
        last.is_some_and(|(_, tip)| self.history.contains(&tip, self.tip()))
            || self.tip().write_numbers().all(is_founding)
    }

    fn switch_to_draft(&mut self, draft: VersionId, identity: Option<u64>) -> Option<CopyId> {
        assert!(self.set(Set::Missing(draft)).is_empty(), "rule 3: a volume never has holes");
        self.interrupt();
        let keeps_old = !self.has_nothing_to_keep(identity);
        let (mut old, new) = (self.leaving_volume(), self.store.branch(draft));
        // The marks go on from the same common version, as after any write that is made alone.
        self.mark_differences(old.version, draft);
        let with = Set::Changed(old.version);
        self.assign(Set::Changed(new), with);
        self.store.log(Record::Combine { set: Set::Unsent, op: SetOp::Union, with });
        let tip = self.begin_with_one_write(self.next_parents(), Author::Alone);
        old.base = tip.clone();
        self.switch(new, tip.clone());
        self.decided = self.ticket();
        let generation = tip.newest().map(|id| id.to_string()).unwrap_or_default();
        self.notices.push(Notice::Switched { generation });
        notes::save(&mut self.store, IMPORT, &(identity, &tip));
        if keeps_old { Some(self.set_aside(old, &tip)) } else { self.leave(old, &tip) }
    }
}
