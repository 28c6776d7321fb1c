//! Growing the volume.

use minicbor::{Decode, Encode};
use strum::{EnumCount, EnumDiscriminants};

use crate::api::Asker;

#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum GrowthMessage {
    /// The sender's disk has room for that.
    #[n(0)]
    Ask {
        #[n(0)]
        size_bytes: u64,
        #[n(1)]
        asker: Option<Asker>,
    },
    #[n(1)]
    NoRoom,
    /// Any later message may name the new blocks.
    #[n(2)]
    Grown,
    /// That is durable.
    #[n(3)]
    Saved,
}
