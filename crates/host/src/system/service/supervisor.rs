//! What the daemon tells systemd (sd_notify(3)): that it is ready, alive, and in which state.
//!
//! Only the event loop feeds the watchdog, so a loop that is stuck is noticed. That is why this is
//! not the `sd-notify` crate, whose sends block: a busy systemd must never stall a write.

use std::env;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

/// Systemd's queue was full. It empties quickly.
const RETRY: Duration = Duration::from_millis(100);
/// So many beats fit in the watchdog's time that a stall must use most of it to be fatal.
const BEATS_PER_TIMEOUT: u32 = 8;
const BETWEEN_FAILURES: Duration = Duration::from_millis(500);

pub struct Supervisor {
    /// `None` unless systemd started this process and listens.
    socket: Option<(UnixDatagram, SocketAddr)>,
    beat_interval: Option<Duration>,
    due: Duration,
    state: &'static str,
    is_stopping: bool,
}

impl Supervisor {
    pub fn from_environment() -> io::Result<Supervisor> {
        let number = |name| env::var(name).ok()?.parse::<u64>().ok();
        let is_for_us =
            number("WATCHDOG_PID").is_none_or(|pid| pid == u64::from(std::process::id()));
        let timeout = number("WATCHDOG_USEC").filter(|&micros| is_for_us && micros > 0);
        let socket = env::var_os("NOTIFY_SOCKET").map(|name| {
            let address = match name.as_encoded_bytes().strip_prefix(b"@") {
                Some(name) => SocketAddr::from_abstract_name(name)?,
                None => SocketAddr::from_pathname(&name)?,
            };
            let socket = UnixDatagram::unbound()?;
            socket.set_nonblocking(true)?;
            io::Result::Ok((socket, address))
        });
        Ok(Supervisor {
            socket: socket.transpose()?,
            beat_interval: timeout.map(|micros| Duration::from_micros(micros) / BEATS_PER_TIMEOUT),
            due: Duration::ZERO,
            state: "starting",
            is_stopping: false,
        })
    }

    pub fn is_there(&self) -> bool {
        self.socket.is_some()
    }

    /// Not ready yet: the watchdog is not running, and the unit allows any time for this.
    pub fn recovering(&self) {
        let _only_for_show = self.send("STATUS=opening the store");
    }

    /// The same. A unit that has been given a limit for its start gets longer.
    pub fn converting(&self, percent: u64) {
        let more = Duration::from_mins(10).as_micros();
        let _only_for_show = self
            .send(&format!("STATUS=converting the store: {percent}%\nEXTEND_TIMEOUT_USEC={more}"));
    }

    /// For a daemon that has said why it cannot run. Its unit restarts it at once, as suits a crash.
    pub fn linger(self) {
        if self.is_there() {
            std::thread::sleep(BETWEEN_FAILURES);
        }
    }

    /// For `systemctl status`.
    pub fn show(&mut self, state: &'static str) {
        if std::mem::replace(&mut self.state, state) != state {
            self.due = Duration::ZERO;
        }
    }

    pub fn stopping(&mut self) {
        (self.is_stopping, self.due) = (true, Duration::ZERO);
    }

    /// Called in every turn of the event loop. Returns when it must next be called.
    ///
    /// A loop that turns is ready, whatever the state: the peer may be away for days. Each
    /// message says everything, so one that is not sent needs no queue.
    pub fn beat(&mut self, now: Duration) -> Duration {
        if now >= self.due {
            let (phase, state) =
                if self.is_stopping { ("STOPPING", "stopping") } else { ("READY", self.state) };
            self.due = match self.send(&format!("{phase}=1\nWATCHDOG=1\nSTATUS={state}")) {
                Ok(()) => self.beat_interval.map_or(Duration::MAX, |interval| now + interval),
                Err(_) => now + RETRY,
            };
        }
        self.due
    }

    fn send(&self, message: &str) -> io::Result<()> {
        let Some((socket, address)) = &self.socket else { return Ok(()) };
        socket.send_to_addr(message.as_bytes(), address).map(drop)
    }
}
