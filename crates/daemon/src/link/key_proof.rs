//! Moving a live link to a node's new key, so that the old key can be untrusted without a cut.
//!
//! TLS 1.3 cannot change keys on a connection. So the node signs, with its new key, a value that TLS
//! derives from this connection alone, and sends that over it. The proof is worthless on any other
//! connection: a link that a thief made with the old key stays the old key's.

use std::io;

use aws_lc_rs::signature::ED25519_PUBLIC_KEY_LEN;
use rustls::{Connection, Side};
use twinvol_host::directory::keys::{PublicKey, SecretKey};

use super::frame::KEY_PROOF_BYTES;

/// Also begins what is signed, so that it cannot pass for a signature in a handshake.
const LABEL: &[u8] = b"EXPORTER-twinvol-key-proof";

/// The public key, and then its signature.
pub(super) fn make(tls: &Connection, key: &SecretKey) -> [u8; KEY_PROOF_BYTES] {
    let (own_side, _) = sides(tls);
    let proof = [&key.public().to_bytes()[..], &key.sign(&statement(tls, own_side))].concat();
    proof.try_into().expect("a key and a signature have fixed sizes")
}

/// The key that the other end of this very connection holds. It need not be a trusted one.
pub(super) fn check(tls: &Connection, proof: &[u8]) -> io::Result<PublicKey> {
    let (_, other_side) = sides(tls);
    proof
        .split_first_chunk::<ED25519_PUBLIC_KEY_LEN>()
        .map(|(key, signature)| (PublicKey::from_bytes(*key), signature))
        .filter(|(key, signature)| key.has_signed(&statement(tls, other_side), signature))
        .map(|(key, _)| key)
        .ok_or_else(|| io::Error::other("the proof of its new key is false"))
}

fn sides(tls: &Connection) -> (Side, Side) {
    match tls {
        Connection::Client(_) => (Side::Client, Side::Server),
        Connection::Server(_) => (Side::Server, Side::Client),
    }
}

/// It names the signer's side, so a proof cannot be sent back to its maker.
fn statement(tls: &Connection, signer: Side) -> Vec<u8> {
    let context = [u8::from(signer == Side::Server)];
    let exported = tls.export_keying_material([0; 32], LABEL, Some(&context));
    [LABEL, &exported.expect("a link's handshake is over")].concat()
}
