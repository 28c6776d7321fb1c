//! A client that has gone without `NBD_CMD_DISC` keeps the hold, since it may reconnect with its
//! cache. One whose process has ended cannot, so the node is told of that. `nbdfuse` never sends
//! that command, and a move would otherwise wait out the grace period.
//!
//! The kernel's client outlives the `nbd-client` that connected it. So a process counts as the
//! client only if it is there while the connection writes.

use std::time::Duration;

use twinvol_mirror::Event;

use crate::system::process::Process;

/// How often a connection that writes has its process looked for.
const CONFIRM_INTERVAL: Duration = Duration::from_secs(1);
/// A process that is ending closes its sockets first. One that runs on for longer may come back.
const WATCH_LIMIT: Duration = Duration::from_secs(10);
const FIRST_LOOKS: Duration = Duration::from_millis(2);
const MAX_WATCHED: usize = 64;

/// The process that made a connection.
pub(super) struct Owner {
    key: String,
    process: Process,
    last_confirmed: Option<Duration>,
}

impl Owner {
    pub(super) fn new(key: String, process: Process) -> Owner {
        Owner { key, process, last_confirmed: None }
    }

    /// Called for each write. False once the connection has outlived this process.
    pub(super) fn confirm(&mut self, now: Duration) -> bool {
        if self.last_confirmed.is_some_and(|last| now < last + CONFIRM_INTERVAL) {
            return true;
        }
        self.last_confirmed = Some(now);
        !self.process.has_ended()
    }
}

struct Watched {
    owner: Owner,
    since: Duration,
    next_look: Duration,
}

#[derive(Default)]
pub(super) struct Departures(Vec<Watched>);

impl Departures {
    /// Its connection has closed, but not cleanly.
    pub(super) fn watch(&mut self, now: Duration, owner: Owner) {
        if owner.last_confirmed.is_some() {
            self.0.retain(|watched| watched.owner.key != owner.key);
            if self.0.len() < MAX_WATCHED {
                self.0.push(Watched { owner, since: now, next_look: now });
            }
        }
    }

    pub(super) fn deadline(&self) -> Duration {
        self.0.iter().map(|watched| watched.next_look).min().unwrap_or(Duration::MAX)
    }

    /// `is_connected`: whether the client with that key has a connection that the node knows of.
    pub(super) fn look(
        &mut self,
        now: Duration,
        is_connected: impl Fn(&str) -> bool,
    ) -> Vec<Event> {
        let mut ended = Vec::new();
        self.0.retain_mut(|Watched { owner, since, next_look }| {
            if now >= *next_look {
                if owner.process.has_ended() && !is_connected(&owner.key) {
                    ended.push(Event::ClientEnded { key: owner.key.clone() });
                    return false;
                }
                *next_look = now + FIRST_LOOKS.max((now - *since) / 10);
            }
            now < *since + WATCH_LIMIT
        });
        ended
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn only_a_process_that_was_there_for_the_writes_ends_its_hold_by_ending() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let process = Process::with(child.id()).unwrap();
        let [mut writer, mut kernel, reader] =
            ["writer", "kernel", "reader"].map(|key| Owner::new(key.into(), process.clone()));
        let (mut departures, at) = (Departures::default(), Duration::from_secs);
        assert!(writer.confirm(at(0)) && kernel.confirm(at(0)));
        departures.watch(at(0), writer);
        departures.watch(at(0), reader);
        assert!(departures.look(at(1), |_| false).is_empty());

        child.wait().unwrap();
        assert!(!kernel.confirm(at(2)));
        assert!(departures.look(at(2), |_| true).is_empty());
        let ended = departures.look(at(3), |_| false);
        assert!(matches!(&ended[..], [Event::ClientEnded { key }] if key == "writer"));
        assert_eq!(departures.deadline(), Duration::MAX);
    }
}
