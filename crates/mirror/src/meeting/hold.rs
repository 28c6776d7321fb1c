//! Who may write, as far as that must be known before the verdict.

use minicbor::{Decode, Encode};

use crate::api::Access;
use crate::hold::Hold;
use crate::versions::Versions;

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct HoldPart {
    #[n(0)]
    pub(super) access: Access,
    /// What the volume has been seen to hold.
    #[n(1)]
    pub(super) layout: Option<String>,
    /// The receiver's last [`HoldMessage::Deposit`](crate::wire::HoldMessage::Deposit).
    #[cbor(n(2), with = "minicbor::bytes")]
    pub(super) deposit: Vec<u8>,
}

impl HoldPart {
    pub(super) fn new(versions: &Versions, hold: &Hold) -> HoldPart {
        HoldPart {
            access: hold.setting(),
            layout: hold.saved().layout.clone(),
            deposit: versions.peers_deposit().into(),
        }
    }

    /// `was_level`: the sender has mirrored before.
    pub(super) fn hear(&self, versions: &mut Versions, hold: &mut Hold, was_level: bool) {
        hold.learn(versions, Some(self.access), self.layout.as_deref());
        if was_level && !versions.memo().had_volume() {
            hold.may_have_forgotten(versions);
        }
        if let Some(other) = versions.unknown_deposit(&self.deposit) {
            hold.may_have_forgotten(versions);
            hold.keep_fences_of(versions, other);
            versions.await_memo();
        }
    }
}
