//! Retiring a node. See `session/retiring.rs`.

use minicbor::{Decode, Encode};
use strum::{EnumCount, EnumDiscriminants};

use crate::api::{Asker, Obstacle, RetireStep};

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct RetireOrder {
    #[n(0)]
    pub(crate) step: RetireStep,
    #[n(1)]
    pub(crate) asker: Option<Asker>,
}

#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum RetiringMessage {
    /// From the node that is to go, whose own operator has asked.
    #[n(0)]
    Ask(#[n(0)] Box<RetireOrder>),
    /// From the survivor.
    #[n(1)]
    Order(#[n(0)] Box<RetireOrder>),
    /// Answers an `Order`. Without an obstacle, its effect is durable.
    #[n(2)]
    Obeyed(#[n(0)] Option<Obstacle>),
    /// Answers an `Ask` in the same way.
    #[n(3)]
    Concluded(#[n(0)] Option<Obstacle>),
}
