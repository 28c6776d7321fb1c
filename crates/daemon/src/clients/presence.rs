//! When a TCP client was last there.
//!
//! Nothing that a client leaves unsent shows that. Its end may wait behind its data, or look like a half
//! close, and a host that dies sends none. The only proof is that its TCP acknowledges a byte: it was
//! then there when that byte was sent. A closed socket answers with a reset instead, so a slow or lossy
//! network can only delay the proof. If a write waits for one and no reply is ready, the next reply's
//! first byte goes ahead.
//!
//! A request shows that its client was there when it was sent. But while the daemon does not read, a
//! *backlog* can build up in the client's own kernel, and what arrives after that may be as old.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use super::arrivals::WINDOW_BYTES;

/// To leave a socket unread for longer is to stand still.
const STILL: Duration = Duration::from_millis(10);
/// Beyond these, the newest takes the place of the one before.
const MOST_QUESTIONS: usize = 32;

#[derive(Default)]
pub(super) struct Presence {
    /// When the socket was last read, or known to be empty.
    attended: Duration,
    /// Since the last [`Self::look`].
    read_bytes: usize,
    last_seen: Duration,
    /// Oldest first, until they are acknowledged.
    questions: VecDeque<Question>,
    /// Until the client has been seen after it.
    backlog: Option<Backlog>,
}

struct Question {
    /// The byte was not sent before this.
    at: Duration,
    /// How many came before it.
    offset: u64,
}

/// The daemon stood still between these times.
struct Backlog {
    from: Duration,
    until: Duration,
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
    pub(super) fn last_seen(&self) -> Duration {
        self.last_seen
    }

    /// While there may be a backlog: how old what is read from it may be.
    pub(super) fn backlog_date(&self) -> Option<Duration> {
        self.backlog.as_ref().map(|backlog| backlog.from.max(self.last_seen))
    }

    /// Some byte has yet to be acknowledged.
    pub(super) fn is_asked(&self) -> bool {
        !self.questions.is_empty()
    }

    pub(super) fn was_empty(&mut self, time: Duration) {
        self.attended = self.attended.max(time);
    }

    pub(super) fn has_read(&mut self, bytes: usize) {
        self.read_bytes += bytes;
    }

    /// The byte at `offset` of the output is sent at `at`, or later.
    pub(super) fn is_sent(&mut self, at: Duration, offset: u64) {
        self.questions.truncate(MOST_QUESTIONS - 1);
        self.questions.push_back(Question { at, offset });
    }

    /// The byte at `offset` had yet to leave the socket at `at`. It proves more than those behind it, and sooner.
    pub(super) fn is_still_unsent(&mut self, at: Duration, offset: u64) {
        self.questions.retain(|it| it.offset < offset);
        self.is_sent(at, offset);
    }

    /// Follows a [`Self::look`], which knows whether the daemon has stood still since it asked.
    pub(super) fn has_acknowledged(&mut self, bytes: u64) {
        while let Some(question) = self.questions.pop_front_if(|it| bytes > it.offset) {
            self.last_seen = question.at;
        }
        self.backlog.take_if(|backlog| self.last_seen >= backlog.until);
    }

    /// Called in each turn, once the client has not been found to have gone by `now`.
    pub(super) fn look(
        &mut self,
        now: Duration,
        input: Input,
        unread_bytes: impl Fn() -> io::Result<usize>,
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
        if stood_still {
            self.backlog.get_or_insert(Backlog { from: attended, until: now }).until = now;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A turn at that millisecond. Returns the date of its backlog, if it may have one.
    fn turn(it: &mut Presence, at: u64, read: usize, unread: usize) -> Option<u128> {
        it.has_read(read);
        let input = if unread > 0 { Input::Unread } else { Input::Empty };
        it.look(Duration::from_millis(at), input, || Ok(unread)).unwrap();
        it.backlog_date().map(|time| time.as_millis())
    }

    fn after_a_pause() -> Presence {
        let mut presence = Presence::default();
        assert_eq!(turn(&mut presence, 100, 4124, 0), None);
        assert_eq!(turn(&mut presence, 101, 65536, 65536), None);
        assert_eq!(turn(&mut presence, 1000, 65536, 100), Some(101));
        presence
    }

    #[test]
    fn a_client_that_is_kept_waiting_is_seen_only_as_of_its_replies() {
        let mut presence = after_a_pause();
        assert_eq!(turn(&mut presence, 5000, 0, 65536), Some(101));
        presence.is_sent(Duration::from_millis(5000), 70);
        assert_eq!(turn(&mut presence, 5250, 0, 65536), Some(101));
        presence.has_acknowledged(71);
        assert_eq!(turn(&mut presence, 9000, 0, 65536), Some(5000));
    }

    #[test]
    fn nothing_but_its_acknowledgement_counts() {
        let mut presence = after_a_pause();
        assert_eq!(turn(&mut presence, 1001, 16 << 20, 0), Some(101));
        assert_eq!(turn(&mut presence, 9000, 0, 0), Some(101));
        presence.is_sent(Duration::from_millis(9000), 70);
        presence.has_acknowledged(70);
        assert_eq!(turn(&mut presence, 20_000, 0, 0), Some(101));
        assert_eq!(presence.last_seen(), Duration::ZERO);
        presence.has_acknowledged(71);
        assert_eq!(presence.backlog_date(), None);
        assert_eq!(presence.last_seen(), Duration::from_millis(9000));
    }
}
