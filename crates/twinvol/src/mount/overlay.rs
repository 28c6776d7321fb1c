//! A version as a file that takes writes, and forgets them: nbdkit's `cow` filter behind nbdfuse.
//!
//! The file's mount is detached as soon as it is open. So nothing is left to tidy up: both
//! programs end, and the node lets the version go, when this command has ended and nothing on it is mounted.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::mount::UnmountFlags;
use twinvol_admin::control::client::Connection;
use twinvol_admin::control::{Query, Subject};
use twinvol_admin::report::partitions::{self, Partition};
use twinvol_host::directory::Directory;
use twinvol_runner::tool;
use twinvol_store::{BLOCK_BYTES, offset_of};

use super::failures::Failures;

/// By this name a loop device is known to be one of ours. The rest of its name tells it from the others.
const FILE_NAME: &str = "twinvol-overlay";

/// `mount -o loop` would first look at every loop device, and wait for any that hangs. A device that is
/// detached while it is mounted goes with its mount. No signal may come between the steps.
const MOUNT: &str = r#"trap '' HUP INT TERM
PATH=$PATH:/usr/sbin:/sbin
device=$(losetup --find --show --offset "$1" --sizelimit "$2" "$0")
trap 'losetup --detach "$device"' EXIT
mount --no-canonicalize -t "$3" -o "$4" "$device" "$5""#;

pub(crate) struct Overlay {
    file: File,
    failures: Failures,
}

/// Where a file system may be.
#[derive(PartialEq, Eq)]
pub(crate) struct Place {
    /// `None` for all of a volume that has no partition table.
    pub(crate) partition: Option<u32>,
    pub(crate) bytes: std::ops::Range<u64>,
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.partition {
            Some(number) => write!(f, "partition {number}"),
            None => f.write_str("the volume"),
        }
    }
}

impl Overlay {
    pub(crate) fn open(directory: &Directory, subject: Subject) -> Result<Overlay> {
        ensure!(rustix::process::geteuid().is_root(), "this mounts a file system; run it as root");
        tool::run("nbdkit", ["--version"])?;
        let mut daemon = Connection::require(directory)?;
        daemon.ask(&Query::Open(subject))?;
        daemon.socket().write_all(b"\n")?;
        // Unlike the original, a duplicate is inherited.
        let socket = rustix::io::dup(daemon.socket())?;
        let mut private = tempfile::Builder::new();
        let point =
            private.prefix("twinvol-").permissions(fs::Permissions::from_mode(0o700)).tempdir()?;
        let name =
            format!("{FILE_NAME}-{}", point.path().file_name().unwrap_or_default().display());
        let (path, failures) = (point.path().join(&name), Failures::new(&name)?);
        let mut fuse = Command::new("nbdfuse");
        fuse.arg(&path).args(["--command", "nbdkit", "--single", "--filter=cow", "nbd"]);
        fuse.arg(format!("socket-fd={}", socket.as_raw_fd()));
        // They outlive this command, and its terminal.
        fuse.stdin(Stdio::null()).stdout(Stdio::null()).stderr(failures.sink()?);
        let fuse = fuse.current_dir("/").process_group(0).spawn();
        let mut fuse = fuse.context("cannot run nbdfuse; install libnbd-bin")?;
        while !path.exists() {
            if fuse.try_wait()?.is_some() {
                bail!("cannot make the overlay: {}", failures.text()?);
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        let file = File::open(&path);
        rustix::mount::unmount(point.path(), UnmountFlags::DETACH)?;
        failures.forget()?;
        Ok(Overlay { file: file?, failures })
    }

    /// Fails if any read or write has failed, whatever the file system and its readers made of that.
    pub(crate) fn check(&self) -> Result<()> {
        self.failures.check()?;
        // This asks nbdfuse, which can note no failure once it has been killed.
        rustix::fs::fstatfs(&self.file).context("the overlay's nbdfuse has ended")?;
        Ok(())
    }

    fn file(&self) -> PathBuf {
        // In a namespace of its own, this process may have another number than /proc gives it.
        let process = fs::canonicalize("/proc/self").unwrap_or_default();
        process.join(format!("fd/{}", self.file.as_raw_fd()))
    }

    /// All, or only that partition.
    pub(crate) fn places(&self, wanted: Option<u32>) -> Result<Vec<Place>> {
        let file = &self.file;
        let size_bytes = file.metadata()?.len();
        let table = partitions::read(size_bytes, &mut |block| {
            let mut data = vec![0; BLOCK_BYTES];
            file.read_exact_at(&mut data, offset_of(block)).ok().map(|()| data.into())
        });
        let place = |Partition { number, bytes, .. }| Place { partition: Some(number), bytes };
        let mut places = match table.context("cannot use the partition table")? {
            Some(table) => table.partitions.into_iter().map(place).collect(),
            None => vec![Place { partition: None, bytes: 0..size_bytes }],
        };
        places.retain(|it| wanted.is_none() || it.partition == wanted);
        ensure!(!places.is_empty(), "there is no such partition");
        Ok(places)
    }

    /// Only those that the kernel can mount beside their twin.
    pub(crate) fn file_system(&self, place: &Place) -> Result<String> {
        let (file, bytes) = (self.file(), &place.bytes);
        let [offset, size] = [bytes.start, bytes.end - bytes.start].map(|it| it.to_string());
        let probe = ["-p", "-o", "value", "-s", "TYPE", "-O", &offset, "-S", &size, text(&file)?];
        match tool::run("blkid", probe).unwrap_or_default().as_str() {
            kind @ ("ext2" | "ext3" | "ext4" | "xfs") => Ok(kind.to_owned()),
            "" => bail!("{place} holds no file system; only ext4 and XFS can be read"),
            other => bail!("{place} holds {other}; only the file systems ext4 and XFS can be read"),
        }
    }

    /// The daemon's user and the peer can write any block, so nothing on it may run or give privileges.
    /// And no link is followed, since a database that recovers here must not reach the live one's files.
    pub(crate) fn mount(&self, place: &Place, point: &Path) -> Result<()> {
        let (kind, bytes) = (self.file_system(place)?, &place.bytes);
        let options = format!(
            "nodev,nosuid,noexec,nosymfollow,noatime,{}",
            // Or it might fill the overlay with zeros, or be one that panics at an error.
            if kind == "xfs" { "nouuid" } else { "noinit_itable,errors=remount-ro" }
        );
        let (file, point) = (self.file(), std::path::absolute(point)?);
        let driver = if kind == "xfs" { "xfs" } else { "ext4" };
        let [offset, size] = [bytes.start, bytes.end - bytes.start].map(|it| it.to_string());
        tool::run(
            "sh",
            ["-ec", MOUNT, text(&file)?, &offset, &size, driver, &options, text(&point)?],
        )
        .with_context(|| format!("cannot mount the {kind} file system in {place}"))
        .map(drop)
    }
}

fn text(path: &Path) -> Result<&str> {
    path.to_str().ok_or_else(|| anyhow!("{} is not UTF-8; use another path", path.display()))
}

/// The name of the overlay under what is mounted there, if it is on one. It may be dead, so it is not looked at.
pub(super) fn under(point: &Path) -> Option<String> {
    let device = || tool::run("findmnt", ["-n", "-o", "SOURCE", "--mountpoint", text(point)?]);
    let file = |all: String| {
        tool::run("losetup", ["-n", "-O", "BACK-FILE", all.lines().last().unwrap_or("-")])
    };
    let file = device().and_then(file).ok()?;
    file[file.rfind(FILE_NAME)?..].split_whitespace().next().map(String::from)
}
