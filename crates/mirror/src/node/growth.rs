//! The volume's size, and the operator's `grow`.

use super::state::{Node, Phase};
use crate::api::{Asker, CommandId, CopyId, Refusal};
use crate::parts::Parts;
use crate::versions::blocks_in;

impl Node {
    /// It never falls while the node runs.
    pub fn size_bytes(&self) -> u64 {
        self.parts.versions.size_bytes()
    }

    /// A new or restored server knows only the size that it was set up with, until it has met the peer.
    /// One that is in its first search for it may have crashed in a `grow`, or have been rolled back unawares.
    pub fn may_have_missed_growth(&self) -> bool {
        let versions = &self.parts.versions;
        let is_starting = self.memory.last_rule.is_none() && self.timers.looking_until.is_some();
        versions.ledger().empty || versions.is_suspect() || is_starting
    }

    /// A copy keeps the size that the volume had when it was made.
    pub fn size_of_copy(&self, id: CopyId) -> u64 {
        self.parts.versions.size_of_copy(id)
    }

    pub(super) fn grow(
        &mut self,
        id: CommandId,
        size_bytes: u64,
        asker: Option<Asker>,
    ) -> Result<(), Refusal> {
        let Parts { versions, out, .. } = &mut self.parts;
        let blocks = blocks_in(size_bytes).ok_or(Refusal::NoSuchSize)?;
        match &mut self.phase {
            _ if blocks < versions.volume_blocks() => Err(Refusal::CannotShrink),
            Phase::Session(session) if session.is_level(versions) => {
                session.growth.ask(versions, out, id, blocks, asker)
            }
            Phase::Alone => Err(Refusal::CannotGrowApart),
            _ => Err(Refusal::NotLevel),
        }
    }
}
