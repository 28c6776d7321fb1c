//! The news that a copy is settled.

use minicbor::{Decode, Encode};

use crate::api::{CopyId, Settlement};

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Settled {
    #[n(0)]
    pub(crate) copy: CopyId,
    /// These two are from its listing, since two backups can make different copies under one name.
    #[n(1)]
    pub(crate) salt: u32,
    #[n(2)]
    pub(crate) blocks: u64,
    #[n(3)]
    pub(crate) settlement: Settlement,
}
