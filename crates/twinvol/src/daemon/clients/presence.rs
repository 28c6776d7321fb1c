//! Whether a TCP client is still there.
//!
//! The end of a connection comes behind all its data. So while the daemon does not read, because it
//! is paused or the client has filled its quota, a client can die and leave its last writes and its
//! end waiting in its own kernel. It is then *unseen*, until one of three things shows that it was
//! there after the daemon had stood still:
//!
//! - It has sent more than its kernel could have held.
//! - Its socket has stayed empty, so nothing waits behind it.
//! - It has been sent a reply, and has not reset the connection, as a closed socket would.

use std::io;
use std::time::Duration;

use super::arrivals::{SEND_BUFFER_BYTES, WINDOW_BYTES};

/// To leave a socket unread for longer is to stand still.
pub(super) const STILL: Duration = Duration::from_millis(10);
/// A round trip, with one packet sent again.
const ANSWERS_WITHIN: Duration = Duration::from_millis(250);
/// The rest of a request is surely on its way, unless the client itself stands still.
const REST_FOLLOWS_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Presence {
    /// When the socket was last read, or known to be empty.
    attended: Duration,
    /// Since the last [`Self::look`].
    read_bytes: usize,
    unseen: Option<Unseen>,
}

struct Unseen {
    last_seen: Duration,
    /// What is to be shown: that it was there at this time.
    wanted_at: Duration,
    /// The daemon has stood still again since then.
    is_outdated: bool,
    bytes_left: usize,
    last_flowed: Duration,
    first_reply: Option<Duration>,
}

/// A connection's input, as of a look at its socket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Input {
    Unread,
    Empty,
    /// It has asked to disconnect and shut down its sending half, or has closed.
    Ended,
}

impl Presence {
    /// `None` if its end would be seen at once.
    pub(super) fn last_seen(&self) -> Option<Duration> {
        self.unseen.as_ref().map(|unseen| unseen.last_seen)
    }

    /// Nothing but more of its input can show that it is there.
    pub(super) fn needs_input(&self) -> bool {
        self.unseen.as_ref().is_some_and(|it| it.first_reply.is_none() && it.bytes_left > 0)
    }

    pub(super) fn was_empty(&mut self, time: Duration) {
        self.attended = self.attended.max(time);
    }

    pub(super) fn has_read(&mut self, bytes: usize) {
        self.read_bytes += bytes;
        self.unseen.iter_mut().for_each(|it| it.bytes_left = it.bytes_left.saturating_sub(bytes));
    }

    pub(super) fn has_replied(&mut self, now: Duration) {
        self.unseen.iter_mut().for_each(|unseen| _ = unseen.first_reply.get_or_insert(now));
    }

    /// Called in each turn, once the client has not been found to have gone by `now`.
    pub(super) fn look(
        &mut self,
        now: Duration,
        input: Input,
        unread_bytes: impl Fn() -> io::Result<usize>,
        is_between_requests: impl FnOnce() -> bool,
    ) -> io::Result<()> {
        let (read_bytes, attended) = (std::mem::take(&mut self.read_bytes), self.attended);
        let is_late = now > attended + STILL;
        if is_late || read_bytes > 0 || input != Input::Unread {
            self.attended = now;
        }
        let stood_still = is_late
            && match input {
                Input::Ended => read_bytes > 0,
                _ => read_bytes + unread_bytes()? >= WINDOW_BYTES,
            };
        let Some(unseen) = &mut self.unseen else {
            if stood_still {
                self.unseen = Some(Unseen::new(attended, now, unread_bytes()?));
            }
            return Ok(());
        };
        unseen.is_outdated |= stood_still;
        if read_bytes > 0 || input != Input::Empty {
            unseen.last_flowed = now;
        }
        let empty_for = now.saturating_sub(unseen.last_flowed);
        let is_dry = empty_for >= REST_FOLLOWS_WITHIN
            || (empty_for >= ANSWERS_WITHIN && is_between_requests());
        let was_there = unseen.bytes_left == 0
            || unseen.first_reply.is_some_and(|sent| now >= sent + ANSWERS_WITHIN);
        if is_dry || (was_there && !unseen.is_outdated) {
            self.unseen = None;
        } else if was_there {
            *unseen = Unseen::new(unseen.wanted_at, now, unread_bytes()?);
        }
        Ok(())
    }
}

impl Unseen {
    fn new(last_seen: Duration, now: Duration, unread_bytes: usize) -> Unseen {
        Unseen {
            last_seen,
            wanted_at: now,
            is_outdated: false,
            bytes_left: unread_bytes.saturating_add(SEND_BUFFER_BYTES),
            last_flowed: now,
            first_reply: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A turn at that millisecond. Returns when the client was last seen, if it is unseen.
    fn turn(it: &mut Presence, at: u64, read: usize, unread: usize, whole: bool) -> Option<u128> {
        it.has_read(read);
        let input = if unread > 0 { Input::Unread } else { Input::Empty };
        it.look(Duration::from_millis(at), input, || Ok(unread), || whole).unwrap();
        it.last_seen().map(|time| time.as_millis())
    }

    fn after_a_pause() -> Presence {
        let mut presence = Presence::default();
        assert_eq!(turn(&mut presence, 100, 4124, 0, true), None);
        assert_eq!(turn(&mut presence, 101, 65536, 65536, false), None);
        assert_eq!(turn(&mut presence, 1000, 65536, 100, false), Some(101));
        presence
    }

    #[test]
    fn an_empty_socket_shows_less_in_the_middle_of_a_request() {
        for (is_whole, seen) in [(true, None), (false, Some(101))] {
            let mut presence = after_a_pause();
            assert_eq!(turn(&mut presence, 1001, 100, 0, is_whole), Some(101));
            assert_eq!(turn(&mut presence, 1200, 0, 0, is_whole), Some(101));
            assert_eq!(turn(&mut presence, 1300, 0, 0, is_whole), seen);
            assert_eq!(turn(&mut presence, 3001, 0, 0, is_whole), None);
        }
    }

    #[test]
    fn a_client_that_sends_more_than_its_kernel_holds_is_there() {
        let mut presence = after_a_pause();
        assert_eq!(turn(&mut presence, 1001, SEND_BUFFER_BYTES, 100, false), Some(101));
        assert_eq!(turn(&mut presence, 1002, 100, 100, false), None);
    }

    #[test]
    fn a_client_that_is_kept_waiting_is_seen_only_as_of_its_replies() {
        let mut presence = after_a_pause();
        assert_eq!(turn(&mut presence, 5000, 0, 65536, true), Some(101));
        presence.has_replied(Duration::from_millis(5000));
        assert_eq!(turn(&mut presence, 5250, 0, 65536, true), Some(1000));
        assert_eq!(turn(&mut presence, 9000, 0, 65536, true), Some(1000));
    }
}
