//! Whether a TCP client is still there.
//!
//! The end of a connection comes behind all its data. So while the daemon does not read, because it
//! is paused or the client has filled its quota, a client can die and leave its last writes and its
//! end waiting in its own kernel. It is then *unseen*, until its TCP acknowledges a byte that was
//! sent after the daemon had stood still. A closed socket answers that with a reset instead, so a slow
//! or lossy network can only delay the proof. If no reply is ready, the next one's first byte goes ahead.
//!
//! That can be done four times for one reply. Only a client that has acknowledged all four, and is
//! in doubt yet again, is judged by weaker signs:
//!
//! - It has sent more than its kernel could have held.
//! - Its socket has stayed empty, so nothing waits behind it.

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
    /// The first byte sent that would show more than that.
    first: Option<Question>,
    /// The first since the daemon last stood still. It ends the doubt.
    last: Option<Question>,
    /// While nothing can be sent.
    watch: Option<Watch>,
}

#[derive(Clone, Copy)]
struct Question {
    /// The byte was not sent before this.
    at: Duration,
    /// How many came before it.
    offset: u64,
}

struct Watch {
    began: Duration,
    /// The daemon has stood still again since then.
    is_outdated: bool,
    bytes_left: Option<usize>,
    last_flowed: Duration,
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
        let watch = self.unseen.as_ref().and_then(|unseen| unseen.watch.as_ref());
        watch.is_some_and(|watch| watch.bytes_left.is_some_and(|bytes| bytes > 0))
    }

    /// When it was sent the byte whose acknowledgement is awaited.
    pub(super) fn asked_at(&self) -> Option<Duration> {
        Some(self.unseen.as_ref()?.first?.at)
    }

    /// Since when it could not be asked.
    pub(super) fn watched_since(&self) -> Option<Duration> {
        Some(self.unseen.as_ref()?.watch.as_ref()?.began)
    }

    pub(super) fn was_empty(&mut self, time: Duration) {
        self.attended = self.attended.max(time);
    }

    pub(super) fn has_read(&mut self, bytes: usize) {
        self.read_bytes += bytes;
        let watch = self.unseen.as_mut().and_then(|unseen| unseen.watch.as_mut());
        if let Some(left) = watch.and_then(|watch| watch.bytes_left.as_mut()) {
            *left = left.saturating_sub(bytes);
        }
    }

    /// The byte at `offset` of the output is sent at `at`, or later.
    pub(super) fn is_sent(&mut self, at: Duration, offset: u64) {
        let Some(unseen) = &mut self.unseen else { return };
        unseen.first.get_or_insert(Question { at, offset });
        unseen.last.get_or_insert(Question { at, offset });
        unseen.watch = None;
    }

    /// Follows a [`Self::look`], which knows whether the daemon has stood still since it asked.
    pub(super) fn has_acknowledged(&mut self, bytes: u64) {
        let is_answered = |question: &mut Question| bytes > question.offset;
        self.unseen.take_if(|unseen| unseen.last.as_mut().is_some_and(is_answered));
        if let Some(unseen) = &mut self.unseen
            && let Some(first) = unseen.first.take_if(is_answered)
        {
            (unseen.last_seen, unseen.first) = (first.at, unseen.last);
        }
    }

    /// A write waits for it to be seen, and there is nothing more that it can be sent.
    pub(super) fn cannot_ask(&mut self) {
        let began = self.attended;
        let watch = Watch { began, is_outdated: false, bytes_left: None, last_flowed: began };
        if let Some(unseen) = &mut self.unseen {
            unseen.watch.get_or_insert(watch);
        }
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
                self.unseen =
                    Some(Unseen { last_seen: attended, first: None, last: None, watch: None });
            }
            return Ok(());
        };
        unseen.last.take_if(|_| stood_still);
        let Some(watch) = &mut unseen.watch else { return Ok(()) };
        if watch.bytes_left.is_none() {
            watch.bytes_left = Some(unread_bytes()?.saturating_add(SEND_BUFFER_BYTES));
        }
        watch.is_outdated |= stood_still;
        if read_bytes > 0 || input != Input::Empty {
            watch.last_flowed = now;
        }
        let empty_for = now.saturating_sub(watch.last_flowed);
        let is_dry = empty_for >= REST_FOLLOWS_WITHIN
            || (empty_for >= ANSWERS_WITHIN && is_between_requests());
        let was_there = watch.bytes_left == Some(0);
        if is_dry || (was_there && !watch.is_outdated) {
            self.unseen = None;
        } else if was_there {
            (unseen.last_seen, unseen.watch) = (watch.began, None);
        }
        Ok(())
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
            presence.cannot_ask();
            assert_eq!(turn(&mut presence, 1001, 100, 0, is_whole), Some(101));
            assert_eq!(turn(&mut presence, 1200, 0, 0, is_whole), Some(101));
            assert_eq!(turn(&mut presence, 1300, 0, 0, is_whole), seen);
            assert_eq!(turn(&mut presence, 3001, 0, 0, is_whole), None);
        }
    }

    #[test]
    fn a_client_that_sends_more_than_its_kernel_holds_is_there() {
        let mut presence = after_a_pause();
        presence.cannot_ask();
        assert_eq!(turn(&mut presence, 1000, 0, 100, false), Some(101));
        assert_eq!(turn(&mut presence, 1001, SEND_BUFFER_BYTES, 100, false), Some(101));
        assert_eq!(turn(&mut presence, 1002, 100, 100, false), None);
    }

    #[test]
    fn a_client_that_is_kept_waiting_is_seen_only_as_of_its_replies() {
        let mut presence = after_a_pause();
        assert_eq!(turn(&mut presence, 5000, 0, 65536, true), Some(101));
        presence.is_sent(Duration::from_millis(5000), 70);
        assert_eq!(turn(&mut presence, 5250, 0, 65536, true), Some(101));
        presence.has_acknowledged(71);
        assert_eq!(turn(&mut presence, 9000, 0, 65536, true), Some(5000));
    }

    #[test]
    fn while_a_client_can_be_asked_nothing_but_its_acknowledgement_counts() {
        let mut presence = after_a_pause();
        assert_eq!(turn(&mut presence, 1001, 2 * SEND_BUFFER_BYTES, 0, true), Some(101));
        assert_eq!(turn(&mut presence, 9000, 0, 0, true), Some(101));
        presence.is_sent(Duration::from_millis(9000), 70);
        presence.has_acknowledged(70);
        assert_eq!(turn(&mut presence, 20_000, 0, 0, true), Some(101));
        presence.has_acknowledged(71);
        assert_eq!(presence.last_seen(), None);
    }
}
