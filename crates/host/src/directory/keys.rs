//! Each node's Ed25519 key. A node pins its peer's public key; there is no certificate authority.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use aws_lc_rs::rand::{SecureRandom, SystemRandom};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use rustls::pki_types::PrivatePkcs8KeyDer;
use serde::{Deserialize, Serialize};

const PUBLIC_LABEL: &str = "ed25519:";
const SECRET_LABEL: &str = "ed25519-secret:";

/// RFC 8410's DER encodings are fixed but for the last 32 bytes, which are the key.
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PublicKey([u8; 32]);

impl PublicKey {
    pub fn from_bytes(bytes: [u8; 32]) -> PublicKey {
        PublicKey(bytes)
    }

    pub fn to_bytes(self) -> [u8; 32] {
        self.0
    }

    pub fn has_signed(self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }

    pub fn to_spki(self) -> Vec<u8> {
        [SPKI_PREFIX, &self.0].concat()
    }

    /// Tells keys apart, and proves nothing.
    pub fn abridged(self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[0])
    }

    pub fn from_spki(der: &[u8]) -> Option<PublicKey> {
        der.strip_prefix(SPKI_PREFIX)?.try_into().ok().map(PublicKey)
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PUBLIC_LABEL}{}", hex::encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        decode(PUBLIC_LABEL, text)
            .map(PublicKey)
            .ok_or("this is not a public key; `twinvol key DIR` on the other node prints its key")
    }
}

impl TryFrom<String> for PublicKey {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<PublicKey> for String {
    fn from(key: PublicKey) -> String {
        key.to_string()
    }
}

#[derive(Clone)]
pub struct SecretKey([u8; 32]);

impl SecretKey {
    pub fn generate() -> Result<SecretKey> {
        random().map(SecretKey)
    }

    pub fn from_text(text: &str) -> Result<SecretKey> {
        decode(SECRET_LABEL, text).map(SecretKey).context("it does not hold a twinvol secret key")
    }

    pub fn to_text(&self) -> String {
        format!("{SECRET_LABEL}{}\n", hex::encode(self.0))
    }

    pub fn to_pkcs8(&self) -> PrivatePkcs8KeyDer<'static> {
        [PKCS8_PREFIX, &self.0].concat().into()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair().public_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    pub fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.pair().sign(message).as_ref().to_vec()
    }

    fn pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a seed")
    }
}

/// For generation identifiers. Each comes from the kernel, since a generator in this process would
/// repeat itself in a virtual machine that is restored with its memory.
pub fn random_number() -> u64 {
    let mut bytes = [0; 8];
    let flags = rustix::rand::GetRandomFlags::empty();
    // So short a read is never partial.
    rustix::io::retry_on_intr(|| rustix::rand::getrandom(&mut bytes, flags))
        .expect("the kernel has getrandom");
    u64::from_le_bytes(bytes)
}

fn random<const N: usize>() -> Result<[u8; N]> {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).map_err(|_| anyhow!("the kernel gave no randomness"))?;
    Ok(bytes)
}

fn decode(label: &str, text: &str) -> Option<[u8; 32]> {
    hex::decode(text.trim().strip_prefix(label)?).ok()?.try_into().ok()
}
