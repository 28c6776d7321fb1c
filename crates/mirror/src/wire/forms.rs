//! The tagged form of a value, and how each of the two forms goes inside the other: as a string of bytes.

use minicbor::{Decode, Encode};

use crate::api::LinkLoss;

pub(crate) fn to_tagged(value: &impl Encode<()>) -> Vec<u8> {
    minicbor::to_vec(value).expect("writing to memory cannot fail")
}

pub(crate) fn from_tagged<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Result<T, LinkLoss> {
    minicbor::decode(bytes).map_err(|_| LinkLoss::BadMessage)
}

/// For `#[serde(with)]`.
pub(super) mod tagged {
    use minicbor::{Decode, Encode};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(crate) fn serialize<S: Serializer>(
        value: &impl Encode<()>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&super::to_tagged(value))
    }

    pub(crate) fn deserialize<'a, D: Deserializer<'a>, T: Decode<'a, ()>>(
        from: D,
    ) -> Result<T, D::Error> {
        minicbor::decode(<&[u8]>::deserialize(from)?).map_err(D::Error::custom)
    }
}

/// For `#[cbor(with)]`, on sets of blocks and lists of hashes, which tags would only make longer.
pub(super) mod packed {
    use minicbor::encode::Write;
    use minicbor::{Decoder, Encoder};
    use serde::{Deserialize, Serialize};

    pub(crate) fn encode<C, W: Write>(
        value: &impl Serialize,
        to: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        to.bytes(&postcard::to_stdvec(value).map_err(minicbor::encode::Error::message)?)?.ok()
    }

    pub(crate) fn decode<'a, C, T: Deserialize<'a>>(
        from: &mut Decoder<'a>,
        _: &mut C,
    ) -> Result<T, minicbor::decode::Error> {
        postcard::from_bytes(from.bytes()?).map_err(minicbor::decode::Error::message)
    }
}
