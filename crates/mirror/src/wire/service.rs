//! The service's message.

use minicbor::{Decode, Encode};

/// All that a node has to say of the service. Only the crate `service` reads it.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct ServiceNote {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub(crate) note: Vec<u8>,
}
