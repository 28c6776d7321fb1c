//! Who a node is, and what it has: one part for each mechanism. Unless its disk is out, all is durable.
//!
//! A new part is an `Option`, since an earlier release sends none.

use minicbor::{Decode, Encode};

use super::copies::CopiesPart;
use super::generations::Spans;
use super::hold::HoldPart;
use super::identity::IdentityPart;
use super::machine::MachinePart;
use super::memo::MemoPart;
use super::retries::RetriesPart;
use super::reuse::ReusePart;
use super::spared::SparedPart;
use super::unanswered::UnansweredPart;
use super::volume::VolumePart;
use crate::hold::Hold;
use crate::versions::Versions;
use crate::wire::DiskState;

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Hello {
    #[n(0)]
    pub(super) disk: DiskState,
    #[n(1)]
    pub(super) identity: IdentityPart,
    #[n(2)]
    pub(super) machine: MachinePart,
    #[n(3)]
    pub(super) hold: HoldPart,
    #[n(4)]
    pub(super) volume: VolumePart,
    #[n(5)]
    pub(super) memo: MemoPart,
    #[n(6)]
    pub(super) retries: RetriesPart,
    #[n(7)]
    pub(super) copies: CopiesPart,
    #[n(8)]
    pub(super) reuse: ReusePart,
    #[n(9)]
    pub(super) unanswered: Option<UnansweredPart>,
    #[n(10)]
    pub(super) spared: Option<SparedPart>,
}

impl Hello {
    pub(crate) fn new(
        versions: &mut Versions,
        hold: &Hold,
        disk: DiskState,
        spans: &Spans,
    ) -> Hello {
        Hello {
            // First, since it notes what has been told.
            reuse: ReusePart::new(versions),
            disk,
            identity: IdentityPart::new(versions),
            machine: MachinePart::new(versions),
            hold: HoldPart::new(versions, hold),
            volume: VolumePart::new(versions, spans),
            memo: MemoPart::new(versions),
            retries: RetriesPart::new(versions),
            copies: CopiesPart::new(versions),
            unanswered: UnansweredPart::new(versions),
            spared: SparedPart::new(versions),
        }
    }

    pub(crate) fn after_downtime(mut self, was_down: bool) -> Hello {
        self.memo.was_down = was_down;
        self
    }

    /// What a disk that is out says may not be durable, and it can record nothing that it is told.
    pub(super) fn both_have_disks(&self, other: &Hello) -> bool {
        self.disk != DiskState::Out && other.disk != DiskState::Out
    }
}
