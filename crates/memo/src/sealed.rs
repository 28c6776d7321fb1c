//! The data disk may be encrypted, and the memo's not. So a commit is carried under a key that only the
//! data disk has.
//!
//! The nonce is random, since a restore repeats any count. AES-GCM's own 96 bits would be safe for
//! only two months of commits, so 128 go into a key for that one commit instead.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub struct Key(hmac::Key);

/// A commit of the store, encrypted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sealed {
    nonce: [u8; 16],
    bytes: Bytes,
}

impl Sealed {
    pub fn size(&self) -> usize {
        self.nonce.len() + self.bytes.len()
    }
}

fn only_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

impl Key {
    pub const BYTES: usize = 32;

    /// `None` if these are not a key's.
    pub fn new(bytes: &[u8]) -> Option<Key> {
        (bytes.len() == Key::BYTES).then(|| Key(hmac::Key::new(hmac::HMAC_SHA256, bytes)))
    }

    fn for_nonce(&self, nonce: &[u8]) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM, hmac::sign(&self.0, nonce).as_ref());
        LessSafeKey::new(key.expect("both have 256 bits"))
    }

    pub fn seal(&self, nonce: [u8; 16], commit: &[u8]) -> Sealed {
        let mut bytes = Vec::with_capacity(commit.len() + AES_256_GCM.tag_len());
        bytes.extend_from_slice(commit);
        (self.for_nonce(&nonce).seal_in_place_append_tag(only_nonce(), Aad::empty(), &mut bytes))
            .expect("it is short");
        Sealed { nonce, bytes: bytes.into() }
    }

    /// `None` if it is another store's.
    pub fn open(&self, sealed: &Sealed) -> Option<Bytes> {
        let (key, mut bytes) = (self.for_nonce(&sealed.nonce), sealed.bytes.to_vec());
        Some(Bytes::copy_from_slice(
            key.open_in_place(only_nonce(), Aad::empty(), &mut bytes).ok()?,
        ))
    }
}
