//! An operator's word that a copy's sales have been dealt with.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::asker::{Asker, decode_plain};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct EvidenceFile {
    #[cbor(n(0), decode_with = "decode_plain")]
    pub name: String,
    /// In hexadecimal.
    #[cbor(n(1), decode_with = "decode_plain")]
    pub sha256: String,
    #[n(2)]
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Settlement {
    #[n(0)]
    pub evidence: EvidenceFile,
    #[n(1)]
    pub asker: Option<Asker>,
    #[n(2)]
    pub unix_seconds: u64,
    /// 1 for a copy's first. A later one replaces it.
    #[n(3)]
    pub number: u32,
}
