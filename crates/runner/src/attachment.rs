//! A device that outlasts the daemon.
//!
//! The node knows a holder by its process, and fences that once its cache is stale. So each device has a
//! process of its own, which makes all of its connections and no others. It prints a line at each change.

use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags};
use serde::{Deserialize, Serialize};
use twinvol_host::system::unforked;
use twinvol_mirror::Denial;
use twinvol_nbd_client::{Client, Error, Stream};

use crate::kernel::Kernel;
use crate::settings::Source;

const RETRY: Duration = Duration::from_millis(50);
/// The kernel ignores a new connection until it has seen the old one end, and does not say so. It is
/// therefore offered again after each of this many seconds.
const OFFERS: u32 = 5;
const A_SECOND: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

#[derive(Clone, Serialize, Deserialize)]
enum News {
    Attached(u32),
    Detached,
    Ended(String),
}

/// The runner's end.
pub(crate) struct Attachment {
    process: Mutex<Child>,
    latest: Arc<Mutex<(News, Instant)>>,
    pub(crate) device: String,
}

impl Attachment {
    pub(crate) fn new(source: &Source, label: &str) -> Result<Attachment> {
        // This very program, even if an upgrade has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("twinvol").args(["service", "attach", "--", label, &source.export]);
        command.arg(&source.socket).stdin(Stdio::piped()).stdout(Stdio::piped());
        // An interrupt at the terminal must leave it time to detach.
        let mut process = command.process_group(0).spawn().context("cannot start a process")?;
        let lines = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let mut news = lines.map_while(|line| serde_json::from_str(&line.ok()?).ok());
        let died = || News::Ended("the process that keeps the device attached has died".into());
        let index = match news.next().unwrap_or_else(died) {
            News::Attached(index) => index,
            News::Detached => unreachable!("it attaches first"),
            News::Ended(reason) => {
                process.wait()?;
                bail!(reason)
            }
        };
        let latest = Arc::new(Mutex::new((News::Attached(index), Instant::now())));
        let shared = latest.clone();
        std::thread::spawn(move || {
            for news in news.chain([died()]) {
                *shared.lock().expect("nothing panics with it") = (news.clone(), Instant::now());
                if let News::Ended(_) = news {
                    break;
                }
            }
        });
        Ok(Attachment { process: process.into(), latest, device: format!("/dev/nbd{index}") })
    }

    fn latest(&self) -> (News, Instant) {
        self.latest.lock().expect("nothing panics with it").clone()
    }

    /// How long its requests have been waiting for the daemon.
    pub(crate) fn detached_for(&self) -> Option<Duration> {
        let (news, since) = self.latest();
        matches!(news, News::Detached).then(|| since.elapsed())
    }

    /// Why it will never work again.
    pub(crate) fn end(&self) -> Option<String> {
        if let (News::Ended(reason), _) = self.latest() { Some(reason) } else { None }
    }

    /// Whatever still uses the device gets errors.
    pub(crate) fn detach(&self) {
        // That closes its input first.
        let _it_has_ended = self.process.lock().expect("nothing panics with it").wait();
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.detach();
    }
}

/// The process's end. It detaches and exits when its input ends.
pub fn keep_attached(source: &Source, label: &str) -> ! {
    let attach = || {
        // Or `status` would call the holder "exe".
        rustix::thread::set_name(c"twinvol-service")?;
        let kernel = Kernel::open()?;
        let (socket, client) = open(source).map_err(explain)?;
        let index = kernel.connect(label, socket.as_fd(), client.size_bytes(), client.flags())?;
        anyhow::Ok((Mutex::new(kernel), index, socket))
    };
    let (kernel, index, mut socket) = attach().unwrap_or_else(|error| {
        tell(&News::Ended(format!("{error:#}")));
        std::process::exit(1)
    });
    tell(&News::Attached(index));
    let kernel = || kernel.lock().expect("nothing panics with it");
    let end = |reason: String| -> ! {
        let kernel = kernel();
        tell(&News::Ended(reason));
        std::process::exit(kernel.disconnect(index).is_err().into())
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            end("the device was detached".into())
        });
        loop {
            while !has_ended(&socket, None) {}
            tell(&News::Detached);
            socket = reopen(source).unwrap_or_else(|error| end(format!("{error:#}")));
            for offer in 0..OFFERS {
                let offered = kernel().reconnect(index, label, socket.as_fd());
                offered.unwrap_or_else(|error| end(format!("{error:#}")));
                if offer == 0 {
                    tell(&News::Attached(index));
                }
                if has_ended(&socket, Some(&A_SECOND)) {
                    break;
                }
            }
        }
    })
}

fn tell(news: &News) {
    let line = serde_json::to_string(news).expect("memory takes it");
    let _the_runner_has_died = writeln!(io::stdout(), "{line}");
}

fn has_ended(socket: &UnixStream, within: Option<&Timespec>) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], within).is_ok_and(|ready| ready > 0)
}

/// The socket has no timeout, since the kernel would inherit that.
fn open(source: &Source) -> Result<(UnixStream, Client), Error> {
    let socket = connect(&source.socket)?;
    let client = Client::over(Stream::Unix(socket.try_clone()?), &source.export)?;
    Ok((socket, client))
}

/// Follows only those links that lie in directories of root's all the way. By any other, the daemon's user
/// could lead root to a server that it cannot reach itself.
fn connect(socket: &Path) -> io::Result<UnixStream> {
    let (mut path, mut is_roots) = (PathBuf::new(), true);
    for part in socket.components() {
        path.push(part);
        if is_roots && path.symlink_metadata()?.uid() == 0 {
            path = path.canonicalize()?;
        }
        is_roots &= path.symlink_metadata()?.uid() == 0;
    }
    let how = OFlags::PATH | OFlags::CLOEXEC;
    let found = rustix::fs::openat2(CWD, &path, how, Mode::empty(), ResolveFlags::NO_SYMLINKS);
    if found.as_ref().err() == Some(&rustix::io::Errno::LOOP) {
        let socket = socket.display();
        return Err(io::Error::other(format!("{socket} leads through a link that is not root's")));
    }
    let found = found?;
    unforked::connect(format!("/proc/self/fd/{}", found.as_raw_fd()).as_ref())
}

/// Waits for as long as it takes, unless the node says that the device's cache is stale.
fn reopen(source: &Source) -> Result<UnixStream> {
    let for_good = [Denial::Fenced, Denial::Forgotten].map(|it| it.to_string());
    loop {
        std::thread::sleep(RETRY);
        match open(source) {
            Ok((socket, _)) => return Ok(socket),
            Err(Error::Refused { message, .. }) if for_good.contains(&message) => {
                bail!("the device was fenced, since the volume has changed under its cache")
            }
            Err(_) => {}
        }
    }
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::Refused { message, .. } => anyhow::Error::msg(message),
        error => error.into(),
    }
    .context("cannot open the volume")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{chown, symlink};
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn a_link_in_another_users_directory_is_not_followed() {
        let scratch = tempfile::TempDir::new().unwrap();
        let [socket, link] = ["socket", "link"].map(|it| scratch.path().join(it));
        let _server = UnixListener::bind(&socket).unwrap();
        symlink(&socket, &link).unwrap();
        chown(scratch.path(), Some(1), None).unwrap();
        connect(&socket).unwrap();
        assert!(connect(&link).unwrap_err().to_string().contains("not root's"));
    }
}
