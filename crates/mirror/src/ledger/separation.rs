//! Going on without the peer: after a restart, after a cut, and at each lone write.
//!
//! Each step is logged without a poll of the store in between. So it is one commit, and a crash
//! leaves all of it or none.

use twinvol_store::{Record, View};

use super::history::{Generation, GenerationId, Kind};
use crate::local::Local;
use crate::{Act, Notice};

impl Local {
    /// Ends what a crash interrupted: mirroring, a plan being saved, and the images that only a
    /// survey or an export needed.
    pub(crate) fn recover(&mut self) {
        self.ledger.precautions.home = self.ledger.precautions.home.or(self.config.home);
        self.separate();
        self.forget_staged();
        self.drop_whole_image_if_level();
        let copies = self.ledger.copies.iter().filter_map(|copy| copy.image);
        let copies = copies.chain(self.ledger.precautions.doubt_copies.iter().map(|c| c.image));
        let needed: Vec<_> =
            copies.chain(self.ledger.whole_image.map(|whole| whole.image)).collect();
        let stray: Vec<_> =
            self.contents().images().filter(|image| !needed.contains(image)).collect();
        stray.into_iter().for_each(|image| self.store.log(Record::Drop(image)));
    }

    /// Mirroring has ended, by a cut or by a crash.
    pub(crate) fn separate(&mut self) {
        self.in_lone_generation = false;
        self.doubt_unconfirmed();
        // The last whole image lacks whatever was mirrored after it was frozen.
        let mirrored = self.contents().last_write() > 0;
        if let Some(whole) =
            self.ledger.whole_image.as_mut().filter(|whole| mirrored && !whole.behind)
        {
            whole.behind = true;
            self.save_ledger();
        }
    }

    /// Comes before every lone write, in the same commit. The first one forks if the node is
    /// serving its last whole image, and begins a lone generation.
    pub(crate) fn prepare_lone_write(&mut self) {
        if self.ledger.view_alone() != View::Volume {
            let missing_blocks = self.missing().len();
            let copy = self.fork(false);
            let (copy, copy_blocks) = self.describe_copy(copy);
            self.audit(Act::Fork { missing_blocks, copy, copy_blocks });
        }
        if !std::mem::replace(&mut self.in_lone_generation, true) {
            let id = GenerationId(self.rng.u64(..));
            let kind = Kind::Lone { node: self.ledger.identity.node.clone() };
            let (parent, began_unix_seconds) = (self.ledger.history.tip(), self.unix_seconds());
            self.ledger.history.push(Generation { id, parent, kind, began_unix_seconds });
            self.save_ledger();
            self.notice(Notice::WritingAlone { generation: id.to_string() });
            let parent = parent.map(|parent| parent.to_string());
            self.audit(Act::LoneGeneration { generation: id.to_string(), parent });
        }
        // The time is only for `diff` to show, so no read needs to wait for it as for
        // `save_ledger`. It changes at most once a second.
        let now = Some(self.unix_seconds());
        if std::mem::replace(&mut self.ledger.last_lone_write_unix_seconds, now) != now {
            self.store.log(Record::Ledger(self.ledger.to_bytes()));
        }
    }
}
