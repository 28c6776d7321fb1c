//! Seeing to it that the store's files have their space to themselves.
//!
//! The store counts on overwriting its files without free space. That fails where they share extents
//! with a backup, and on btrfs without `NOCOW`. XFS can give a file its own copy of such extents, so a
//! thread has it do that, if they all fit. Whatever is left shows in health.
//!
//! No byte of the store changes, and the file system keeps the copying apart from the node's writes.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{io, thread};

use nix::libc;
use rustix::fs::{Advice, FallocateFlags, IFlags, XattrFlags};
use rustix::io::Errno;
use twinvol_admin::report::health::{self, Finding};
use twinvol_host::disk::{shared_ranges, shared_within};
use twinvol_host::units::size;
use twinvol_store::disk::File;

use super::reserve::SharedReserve;

/// A backup may be made, or removed, at any time.
const INTERVAL: Duration = Duration::from_secs(5);
/// Files of very many extents are looked at for no more than this part of the time,
const SURVEY_PART: u32 = 100;
/// but at least so often, since one stall of the disk can make a survey last for minutes.
const LONGEST_INTERVAL: Duration = Duration::from_secs(300);
/// An attribute of the data directory on btrfs. It names the `blocks` of a store that was seen shared.
/// The files themselves are left alone, since their times are evidence of a restore.
const WAS_SHARED: &str = "user.twinvol.was_shared";
/// A start waits this long for the first survey, so that its first report is true.
const PATIENCE: Duration = Duration::from_secs(1);
/// The node's reads and writes of a file wait while a slice of it is copied.
const SLICE_BYTES: u64 = 1 << 20;

/// The thread ends when this is dropped.
pub(super) struct Unsharing {
    _is_wanted: Sender<()>,
}

/// Why an overwrite may need free space, if it may.
#[derive(Clone, Default)]
pub(super) struct Warning(Arc<Mutex<Option<String>>>);

struct Worker {
    data: PathBuf,
    /// The device and inode of `blocks`. The directory may come to hold files that are not in service.
    identity: (u64, u64),
    is_btrfs: bool,
    /// Btrfs copies what is older than the last snapshot at its next write, even once nothing shares it.
    /// Only root can ask whether that is so, or whether it was a snapshot that shared the files.
    was_shared: bool,
    reserve: SharedReserve,
    warning: Warning,
    is_wanted: Receiver<()>,
    /// Slices that could not be copied. A bad sector would hold up the node's writes at each try.
    refused: BTreeSet<(usize, u64)>,
}

/// Each of the store's files, and what it shares.
type Survey = Vec<(fs::File, Vec<Range<u64>>)>;

impl Warning {
    pub(super) fn finding(&self) -> Option<Finding> {
        let cause = self.0.lock().expect("nothing panics with it").clone()?;
        let message = format!("this node would fail if its disk filled, since {cause}");
        Some(health::NO_RESERVE.finding(message))
    }

    fn set(&self, cause: Option<String>) {
        *self.0.lock().expect("nothing panics with it") = cause;
    }
}

impl Unsharing {
    /// It waits for the disk, so it is not for the event loop. Other file systems need nothing.
    pub(super) fn start(
        data: &Path,
        reserve: SharedReserve,
        warning: Warning,
    ) -> io::Result<Option<Unsharing>> {
        let kind = rustix::fs::statfs(data)?.f_type;
        let is_btrfs = kind == libc::BTRFS_SUPER_MAGIC;
        if !is_btrfs && kind != libc::XFS_SUPER_MAGIC {
            return Ok(None);
        }
        let identity = identity(&fs::metadata(data.join(File::Blocks.name()))?);
        let ((_is_wanted, is_wanted), (looking, has_looked)) = (mpsc::channel(), mpsc::channel());
        let (data, refused) = (data.to_owned(), BTreeSet::new());
        let worker = Worker {
            data,
            identity,
            is_btrfs,
            was_shared: false,
            reserve,
            warning,
            is_wanted,
            refused,
        };
        thread::Builder::new().name("unshare".into()).spawn(move || worker.run(&looking))?;
        let _it_is_slow = has_looked.recv_timeout(PATIENCE);
        Ok(Some(Unsharing { _is_wanted }))
    }
}

fn identity(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

fn pause_after(survey: Duration) -> Duration {
    (survey * SURVEY_PART).clamp(INTERVAL, LONGEST_INTERVAL)
}

fn shared_bytes(survey: &Survey) -> u64 {
    survey.iter().flat_map(|(_, shared)| shared).map(|range| range.end - range.start).sum()
}

fn slices(range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let (start, end) = (range.start, range.end);
    (start / SLICE_BYTES..end.div_ceil(SLICE_BYTES))
        .map(move |index| start.max(index * SLICE_BYTES)..end.min((index + 1) * SLICE_BYTES))
}

/// The store may have punched some of it out since the survey, and unsharing a hole would fill it.
fn unshare_slice(file: &fs::File, slice: Range<u64>) -> rustix::io::Result<()> {
    let mode = FallocateFlags::UNSHARE_RANGE | FallocateFlags::KEEP_SIZE;
    let shared = shared_within(file, slice).map_err(|_| Errno::IO)?;
    shared.iter().try_for_each(|it| rustix::fs::fallocate(file, mode, it.start, it.end - it.start))
}

impl Worker {
    fn run(mut self, looking: &Sender<()>) {
        let mut pause = Duration::ZERO;
        while self.is_wanted_after(pause) {
            let began = Instant::now();
            // If this fails, so does the disk, and the node finds that out for itself.
            let survey = self.survey().ok();
            pause = pause_after(began.elapsed());
            survey.iter().for_each(|survey| self.note_sharing(survey));
            survey.iter().for_each(|survey| self.warning.set(self.cause(survey)));
            let _only_the_first_is_awaited = looking.send(());
            if !self.is_btrfs && survey.is_some_and(|survey| self.unshare(&survey)) {
                pause = Duration::ZERO;
            }
        }
    }

    fn is_wanted_after(&self, pause: Duration) -> bool {
        self.is_wanted.recv_timeout(pause) == Err(RecvTimeoutError::Timeout)
    }

    /// The files are open only for so long, so that a disk that has failed can be unmounted.
    fn survey(&self) -> io::Result<Survey> {
        let open = |file: File| OpenOptions::new().write(true).open(self.data.join(file.name()));
        // A store that has started on a full disk may lack its twins.
        let is_there = |it: &File| !File::TWINS.contains(it) || self.data.join(it.name()).exists();
        let files =
            File::ALL.into_iter().filter(is_there).map(open).collect::<io::Result<Vec<_>>>()?;
        if identity(&files[File::Blocks as usize].metadata()?) != self.identity {
            return Err(io::ErrorKind::NotFound.into());
        }
        files.into_iter().map(|file| shared_ranges(&file).map(|shared| (file, shared))).collect()
    }

    /// The mark outlives a restart. A copy of the directory may have it too, but its files are others.
    fn note_sharing(&mut self, survey: &Survey) {
        if !self.is_btrfs {
            return;
        }
        let Ok(blocks) = survey[File::Blocks as usize].0.metadata() else { return };
        let born = blocks.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let name = format!("{} {}", blocks.ino(), born.unwrap_or_default().as_nanos());
        let mut mark = [0; 64];
        let is_marked = rustix::fs::getxattr(&self.data, WAS_SHARED, &mut mark)
            .is_ok_and(|length| mark[..length] == *name.as_bytes());
        self.was_shared |= is_marked || shared_bytes(survey) > 0;
        if self.was_shared && !is_marked {
            let _the_next_survey_tries_again =
                rustix::fs::setxattr(&self.data, WAS_SHARED, name.as_bytes(), XattrFlags::empty());
        }
    }

    /// Copying only a part would fill the disk, and so cause the very failure.
    fn fits(&self, file: &fs::File, bytes: u64) -> bool {
        rustix::fs::fstatvfs(file).is_ok_and(|it| {
            let reserve = self.reserve.bytes_of(it.f_blocks.saturating_mul(it.f_frsize));
            it.f_bavail.saturating_mul(it.f_frsize) >= bytes.saturating_add(reserve)
        })
    }

    fn cause(&self, survey: &Survey) -> Option<String> {
        let copies_on_write = |(file, _): &(fs::File, _)| {
            rustix::fs::ioctl_getflags(file).is_ok_and(|flags| !flags.contains(IFlags::NOCOW))
        };
        if self.is_btrfs {
            let cause = if survey.iter().any(copies_on_write) {
                "btrfs needs free space for each write to its files, which a start mends only if \
                 there is room for a copy of them"
            } else if self.was_shared {
                "its files have been shared with a backup or snapshot, and removing that may not help"
            } else {
                return None;
            };
            return Some(format!(
                "{cause}; stop the node, and copy them with `cp -a --reflink=never` into a directory \
                 that has `chattr +C`"
            ));
        }
        let bytes = Some(shared_bytes(survey)).filter(|&bytes| bytes > 0)?;
        let advice = if !self.fits(&survey[0].0, bytes) {
            "remove that, or make as much room for the node to copy them"
        } else if !self.refused.is_empty() {
            "some could not be copied, so remove that, and run `twinvol verify`"
        } else {
            "wait until the node has copied them"
        };
        Some(format!("{} of its files are shared with a backup or snapshot; {advice}", size(bytes)))
    }

    /// Returns whether that has changed anything.
    fn unshare(&mut self, survey: &Survey) -> bool {
        let (mut left, mut has_changed) = (shared_bytes(survey), false);
        for (index, (file, shared)) in survey.iter().enumerate() {
            for slice in shared.iter().flat_map(slices) {
                let (began, bytes) = (Instant::now(), slice.end - slice.start);
                let name = (index, slice.start / SLICE_BYTES);
                if !self.fits(file, left) {
                    return has_changed;
                }
                left -= bytes;
                if self.refused.contains(&name) {
                    continue;
                }
                match unshare_slice(file, slice.clone()) {
                    Ok(()) => {}
                    Err(Errno::NOSPC | Errno::DQUOT | Errno::INTR) => return false,
                    Err(_) => _ = self.refused.insert(name),
                }
                has_changed = true;
                // The copy went through the page cache, which the store has no use for.
                let _ =
                    rustix::fs::fadvise(file, slice.start, bytes.try_into().ok(), Advice::DontNeed);
                // The node gets the file for half of the time.
                if !self.is_wanted_after(began.elapsed()) {
                    return false;
                }
            }
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_survey_that_stalled_does_not_put_off_the_next_for_hours() {
        assert_eq!(pause_after(Duration::from_millis(1)), INTERVAL);
        assert_eq!(pause_after(Duration::from_secs(1)), Duration::from_secs(100));
        assert_eq!(pause_after(Duration::from_secs(600)), Duration::from_secs(300));
    }
}
