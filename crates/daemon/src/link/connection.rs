//! An authenticated connection that both nodes have chosen, as the link or as one path of it.

use std::io;
use std::net::SocketAddr;

use bytes::{Buf, BytesMut};
use mio::Token;
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::system::net::Stream;

use super::frame::Inbox;

/// Names a link. Only the two ends of its first connection can work it out.
pub(super) type LinkName = [u8; 32];

/// Room for the frames of one [`Connection::send`]. It begins in the middle of a page, since TLS copies each record to
/// five bytes past the start of one. AMD's processors take twenty times as long for a copy that moves by so little.
pub(super) fn staging() -> BytesMut {
    const PAGE_BYTES: usize = 4096;
    let mut room = BytesMut::with_capacity(Stream::MAX_ENCRYPTED_BYTES + PAGE_BYTES);
    room.resize((PAGE_BYTES / 2).wrapping_sub(room.as_ptr().addr()) % PAGE_BYTES, 0);
    room.advance(room.len());
    room
}

pub(super) struct Connection {
    pub(super) token: Token,
    pub(super) stream: Stream,
    pub(super) inbox: Inbox,
    pub(super) address: SocketAddr,
    pub(super) peer_key: PublicKey,
    /// A new key that the peer has proved on this connection, until it is trusted here.
    pub(super) next_peer_key: Option<PublicKey>,
    /// Something arrived while it was lent, and [`Self::read`] has yet to say so.
    pub(super) has_heard: bool,
    /// Found while sending; reported after what had already arrived.
    pub(super) failure: Option<io::Error>,
}

impl Connection {
    pub(super) fn tls(&self) -> &rustls::Connection {
        self.stream.tls().expect("a link has TLS")
    }

    pub(super) fn link_name(&self) -> LinkName {
        let name = self.tls().export_keying_material([0; _], b"EXPORTER-twinvol-link", None);
        name.expect("a link's handshake is over")
    }

    /// A connection counts as one key's: the last that was both proved on it and trusted here.
    pub(super) fn review_peer_key(&mut self, trusted: &[PublicKey]) {
        if let Some(key) = self.next_peer_key.take_if(|key| trusted.contains(key)) {
            log!("the other node now uses the key {key}");
            self.peer_key = key;
        }
        if !trusted.contains(&self.peer_key) {
            self.failure = Some(io::Error::other("its key is no longer trusted"));
        }
    }

    pub(super) fn has_work(&self) -> bool {
        self.failure.is_some()
            || self.has_heard
            || self.stream.is_readable()
            || !self.inbox.is_empty()
            || (self.stream.is_writable() && self.stream.has_backlog())
    }

    /// Reads once. Returns whether anything has arrived.
    pub(super) fn read(&mut self, scratch: &mut [u8]) -> bool {
        let Connection { stream, inbox, failure, .. } = self;
        let outcome = stream.receive(scratch, |bytes| inbox.feed(bytes).map_err(io::Error::other));
        let has_read = outcome.map_err(|error| failure.get_or_insert(error)).is_ok_and(|it| it > 0);
        std::mem::take(&mut self.has_heard) || has_read || !inbox.is_empty()
    }

    /// See [`Stream::lend`].
    pub(super) fn lend(&mut self) -> Connection {
        let (stream, inbox) = (self.stream.lend(), std::mem::take(&mut self.inbox));
        Connection { stream, inbox, has_heard: false, failure: None, ..*self }
    }

    pub(super) fn take_back(&mut self, mut lent: Connection) {
        lent.inbox.put_first(&mut std::iter::from_fn(|| self.inbox.pop()).collect());
        (self.stream, self.inbox, self.has_heard) = (lent.stream, lent.inbox, lent.has_heard);
        self.failure = self.failure.take().or(lent.failure);
        self.stream.assume_readable();
    }

    /// Frames are cut and encrypted only when the socket has room, so that a more urgent message
    /// can still get ahead of the rest.
    pub(super) fn send(&mut self, staging: &mut BytesMut, take: impl FnOnce(&mut BytesMut)) {
        let send = || {
            if self.stream.flush()? {
                staging.clear();
                take(staging);
                if self.stream.send(&mut &staging[..])? < staging.len() {
                    return Err(io::Error::other("TLS took only part of a frame"));
                }
            }
            Ok(())
        };
        if self.failure.is_none() {
            self.failure = send().err();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_staged_from_the_middle_of_a_page_in_every_send() {
        let mut room = staging();
        for _ in 0..3 {
            room.clear();
            room.resize(Stream::MAX_ENCRYPTED_BYTES, 0);
            assert_eq!(room.as_ptr().addr() % 4096, 2048);
        }
    }
}
