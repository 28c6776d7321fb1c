//! Asking the peer whether it trusts a key, before this node depends on that.
//!
//! The question is a handshake with that key on the link's port, under a protocol name of its own,
//! so it never competes to be the link. A TLS client ends its handshake before the server has judged
//! its key, and silence proves nothing. So a peer that accepts the key says *confirm*, and hangs up.

use std::io::Read;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use twinvol_admin::tls::Credentials;
use twinvol_admin::tls::{KEY_CHECK, Mismatch};
use twinvol_host::directory::keys::SecretKey;
use twinvol_host::directory::settings::{HostPort, Settings};
use twinvol_host::system::net::{Impatient, connect_by};

use super::frame::Signal;

const PATIENCE: Duration = Duration::from_secs(5);

/// Succeeds only if the peer has accepted `key`. It blocks, so it is not for the event loop.
pub fn ask_peer(settings: &Settings, key: &SecretKey) -> Result<()> {
    let peer = &settings.peer;
    let mut addresses = Vec::from_iter(peer.iter().flat_map(HostPort::resolve).flatten());
    if addresses.is_empty() {
        addresses = peer[0].resolve()?;
    }
    let deadline = Instant::now() + PATIENCE;
    let socket = connect_by(&addresses, deadline)
        .map_err(|error| anyhow!("the other node cannot be reached at {peer} ({error})"))?;
    let credentials = Credentials::speaking(KEY_CHECK, key, &settings.trusted_keys)?;
    let rustls::Connection::Client(mut tls) = credentials.dial()? else {
        unreachable!("dialling makes a client")
    };
    let (mut socket, mut answer) = (Impatient { socket: &socket, deadline }, [0; _]);
    rustls::Stream::new(&mut tls, &mut socket).read_exact(&mut answer).map_err(|error| {
        match credentials.explain(&error) {
            Some(Mismatch::Version) => anyhow!("the other node's version is too old to be asked"),
            Some(mismatch) => mismatch.into(),
            None => anyhow!("the other node does not answer at {peer} ({error})"),
        }
    })?;
    ensure!(answer == Signal::Confirm.frame(), "the other node's answer makes no sense");
    Ok(())
}
