//! Opening, writing and syncing the memo's file.

use std::fs::{self, File, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};
use twinvol_memo_file::{FILE_BYTES, Found, PAGE_BYTES, Pages, Slot, Writing};
use twinvol_mirror::Node;

use super::stamp::{Stamp, Turn, is_vouched_for, remove_stamp_left_behind, set_stamp};
use super::times::{SLACK, TICKS, is_after, touched, written_at};
use crate::directory::sync_directory;
use crate::disk::changed_at;
use crate::units::unix_time;

pub struct MemoFile {
    path: Arc<Path>,
    /// Open only while it is known to have its full length.
    file: Option<Arc<File>>,
    /// The least for the next write.
    sequence: u64,
    /// The file system's clock, as on another machine, is ahead of ours. `None` until a write shows.
    is_clock_ahead: Option<bool>,
    /// When something else last changed the file, if it had at the start.
    touched_at: Option<Duration>,
    /// The slot of the memo that was found at the start.
    found: Slot,
    /// Its pages, until they are known to be durable.
    unsure: Pages,
    turn: Arc<Turn>,
}

/// A memo that is in the file, and not yet durable.
pub struct Written {
    sequence: u64,
    file: Arc<File>,
    path: Arc<Path>,
    turn: Arc<Turn>,
}

impl MemoFile {
    /// Also returns the memo that was last saved, which is empty if it is damaged.
    pub fn open(path: PathBuf) -> Result<(MemoFile, Option<Vec<u8>>)> {
        let contents = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let found = Found::in_file(&contents);
        if found == Found::Damaged {
            log!("WARNING: {} is damaged; going by what the store knows", path.display());
        }
        let newest = found.newest().map(|newest| newest.sequence);
        let touched_at = newest.and_then(|sequence| unexplained_change(&path, sequence));
        if touched_at.is_some() {
            log!("{} was changed after its last save, and may be a backup", path.display());
            if let Err(error) = renew(&path, &contents) {
                log!("WARNING: cannot make {} anew: {error:#}", path.display());
            }
        }
        let mut memo = MemoFile {
            path: path.into(),
            file: None,
            sequence: newest.map_or(0, |sequence| sequence + 1),
            is_clock_ahead: None,
            touched_at,
            found: found.slot(),
            unsure: found.pages(),
            turn: Arc::default(),
        };
        // Sales go on without this disk. The first write tries again, and reports the error.
        memo.file = memo.prepare().ok();
        // The first save may be torn too, and the stamp may be missing or have been touched.
        if let Some(sequence) = newest.filter(|_| memo.file.is_some() && touched_at.is_none())
            && !Stamp::beside(&memo.path).is_some_and(|it| it.is_untouched && it.is_by(sequence))
        {
            let _the_next_save_tries_again = set_stamp(&memo.path, sequence, &memo.turn);
        }
        remove_stamp_left_behind(&memo.path)?;
        Ok((memo, found.memo().map(<[u8]>::to_vec)))
    }

    /// The memo that was last saved, if there is one that can be read. It writes nothing.
    pub fn peek(path: PathBuf) -> Option<Vec<u8>> {
        Some(Found::in_file(&fs::read(path).ok()?).newest()?.memo.to_vec())
    }

    /// When something else wrote to the file, if that was after its last save. The whole directory
    /// may then have been written over, which leaves no trace in the store's files.
    pub(crate) fn overwritten_at(path: PathBuf) -> Option<Duration> {
        let sequence = last_sequence(&path)?;
        let file = path.metadata().ok()?;
        written_at(&file)
            .filter(|&at| is_after(at, sequence) && !is_vouched_for(&path, &file, sequence))
    }

    /// When `other` was written, if that and some change to the memo's file were both after its last
    /// save. A restore may have kept the memo's times, and not that file's.
    pub(crate) fn overwritten_beside(path: PathBuf, other: &Path) -> Option<Duration> {
        let sequence = last_sequence(&path)?;
        unexplained_change(&path, sequence)?;
        written_at(&other.metadata().ok()?).filter(|&at| is_after(at, sequence))
    }

    /// Whether its times would make a start take it for one.
    pub(crate) fn may_be_backup(path: &Path) -> bool {
        last_sequence(path).is_none_or(|sequence| unexplained_change(path, sequence).is_some())
    }

    /// Its last save is known to be the latest that there has been, so the stamp may say so again.
    pub(crate) fn vouch_for(path: &Path) {
        let _or_it_passes_for_a_backup =
            last_sequence(path).map(|sequence| set_stamp(path, sequence, &Turn::default()));
    }

    /// Comes before a start changes anything. A memo of another version may name losses and fences.
    pub fn check_format(path: PathBuf) -> Result<()> {
        let memo = MemoFile::peek(path.clone());
        let Some(format) = memo.as_deref().and_then(Node::foreign_memo_format) else {
            return Ok(());
        };
        bail!(
            "{} is intact, but has format {format}, which this program cannot read; nothing was changed, so \
             put back the twinvol that wrote it, which runs this node as before; to upgrade, follow the \
             guide under \"Upgrading\"",
            path.display()
        )
    }

    /// See [`Config::memo_born`](twinvol_mirror::Config::memo_born).
    pub fn born_unix_millis(&self) -> Option<u64> {
        let born = || self.path.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok();
        born().max(self.touched_at)?.as_millis().try_into().ok()
    }

    /// Whether the next start would take the file for a backup, as after a `chown`. A write ends that.
    pub fn is_touched(&mut self) -> bool {
        if self.is_replaced() {
            return true;
        }
        let found = self.file.as_ref().and_then(|file| file.metadata().ok());
        let is_touched = found.zip(self.sequence.checked_sub(1));
        let is_touched = is_touched.is_some_and(|(found, last)| touched(&found, last).is_some());
        if is_touched {
            self.is_clock_ahead.take_if(|is_ahead| !*is_ahead);
        }
        is_touched
    }

    /// Whether the file that is open has been deleted, or another has taken its name. The next start
    /// would not read it. A directory that has only been moved or unmounted still has its memo.
    fn is_replaced(&self) -> bool {
        // Not the times: once they have been asked for, the next write changes the inode, which slows its sync.
        let wanted = StatxFlags::INO | StatxFlags::NLINK;
        let open = self.file.as_ref().map(|it| statx(it, "", AtFlags::EMPTY_PATH, wanted));
        let Some(Ok(open)) = open else { return false };
        let device = |it: &Statx| (it.stx_dev_major, it.stx_dev_minor);
        let is_other =
            |named: Statx| device(&named) == device(&open) && named.stx_ino != open.stx_ino;
        open.stx_nlink == 0 || statx(CWD, &*self.path, AtFlags::empty(), wanted).is_ok_and(is_other)
    }

    /// Where the durable memo is, until another has been synced.
    pub fn found(&self) -> Slot {
        self.found
    }

    pub fn write(&mut self, writing: &mut Writing) -> Result<Written> {
        if self.is_replaced() {
            log!("WARNING: {} was deleted or replaced; writing it anew", self.path.display());
            self.file = None;
            writing.goes_to_new_file();
        }
        self.file.take_if(|_| writing.follows_error);
        // Before the clock is read, so that the wait does not make this write late.
        let turn = self.turn.clone();
        let _held = turn.lock();
        let now = u64::try_from(unix_time().as_micros()).ok().and_then(|it| it.checked_mul(TICKS));
        self.sequence = match now {
            Some(now) if now >= self.sequence && self.is_clock_ahead != Some(true) => now,
            _ => self.sequence | 1,
        };
        let file = self.write_slot(writing);
        let file = file.with_context(|| format!("cannot write {}", self.path.display()))?;
        self.is_clock_ahead.get_or_insert_with(|| {
            file.metadata().is_ok_and(|found| changed_at(&found) > unix_time() + SLACK / 2)
        });
        let sequence = self.sequence;
        (self.file, self.sequence) = (Some(file.clone()), sequence + 1);
        Ok(Written { sequence, file, path: self.path.clone(), turn: turn.clone() })
    }

    fn write_slot(&mut self, writing: &mut Writing) -> Result<Arc<File>> {
        let pages = writing.pages(self.sequence)?;
        let file = self.file.take().map_or_else(|| self.prepare(), Ok)?;
        let write =
            |pages: &Pages| pages.iter().try_for_each(|(at, page)| file.write_all_at(page, *at));
        if !self.unsure.is_empty() {
            write(&self.unsure)?;
            file.sync_data()?;
            self.unsure.clear();
        }
        write(&pages)?;
        Ok(file)
    }

    /// It also makes durable what a daemon that was killed had written and not synced.
    fn prepare(&self) -> Result<Arc<File>> {
        let file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&self.path)?;
        let length = file.metadata()?.len();
        // A page at a time, or the cache keeps them in one piece, which each sync then writes whole.
        for at in (length..FILE_BYTES as u64).step_by(PAGE_BYTES) {
            file.write_all_at(&[0; PAGE_BYTES], at)?;
        }
        file.sync_all()?;
        sync_directory(&self.path.with_file_name("."))?;
        Ok(Arc::new(file))
    }
}

impl Written {
    pub fn sync(&self) -> Result<()> {
        self.file.sync_data().with_context(|| format!("cannot sync {}", self.path.display()))?;
        // Only now, so that not even a power loss leaves the stamp ahead of the memo.
        let _the_next_save_tries_again = set_stamp(&self.path, self.sequence, &self.turn);
        Ok(())
    }
}

/// The same, unless the stamp vouches for the file.
fn unexplained_change(path: &Path, sequence: u64) -> Option<Duration> {
    let file = path.metadata().ok()?;
    touched(&file, sequence).filter(|_| !is_vouched_for(path, &file, sequence))
}

/// Puts a copy in the file's place. The next save wipes out the trace of a restore, but not a birth time.
fn renew(path: &Path, contents: &[u8]) -> Result<()> {
    let path = fs::canonicalize(path)?;
    let (old, new) = (path.metadata()?, path.with_extension("new"));
    let replace = || {
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&new)?;
        for (at, page) in (0..).step_by(PAGE_BYTES).zip(contents.chunks(PAGE_BYTES)) {
            file.write_all_at(page, at)?;
        }
        let _only_root_may = fchown(&file, Some(old.uid()), Some(old.gid()));
        file.set_modified(old.modified()?)?;
        file.sync_all()?;
        fs::rename(&new, &path)
    };
    let _as_a_rule_there_is_none = fs::remove_file(&new);
    replace().inspect_err(|_| _ = fs::remove_file(&new))?;
    sync_directory(&path.with_file_name("."))
}

fn last_sequence(path: &Path) -> Option<u64> {
    Some(Found::in_file(&fs::read(path).ok()?).newest()?.sequence)
}

#[cfg(test)]
mod tests {
    use super::super::stamp::stamp_of;
    use super::super::times::time_of;
    use super::*;
    use crate::directory::MEMO_STAMP;

    impl MemoFile {
        fn put(&mut self, memo: &[u8]) -> Result<Written> {
            let last = Found::in_file(&fs::read(&self.path).unwrap_or_default()).slot();
            let mut saver = twinvol_memo_file::Saver::new(last);
            saver.save(twinvol_mirror::SaveId(1), memo.to_vec().into());
            self.write(&mut saver.begin_write().unwrap())
        }

        fn save(&mut self, memo: &[u8]) -> Result<()> {
            self.put(memo)?.sync()
        }
    }

    #[test]
    fn a_save_that_is_torn_at_any_sector_leaves_the_one_before() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("memo");
        let mut last = None;
        for round in 1..=4 {
            let (mut file, found) = MemoFile::open(path.clone()).unwrap();
            assert_eq!(found, last);
            let (before, memo) = (fs::read(&path).unwrap(), vec![round; 2000]);
            file.save(&memo).unwrap();
            let after = fs::read(&path).unwrap();
            assert_eq!((before.len(), after.len()), (FILE_BYTES, FILE_BYTES));

            let sectors = (0..FILE_BYTES).step_by(512).map(|at| at..at + 512);
            let changed =
                Vec::from_iter(sectors.filter(|it| before[it.clone()] != after[it.clone()]));
            assert_eq!(changed.len(), 4);
            for lost in changed {
                let mut torn = after.clone();
                torn[lost.clone()].copy_from_slice(&before[lost]);
                fs::write(&path, torn).unwrap();
                assert_eq!(MemoFile::peek(path.clone()), last);
            }
            fs::write(&path, after).unwrap();
            last = Some(memo);
        }
    }

    #[test]
    fn a_file_that_was_written_over_is_told_by_its_time_unless_its_sequence_gives_none() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("memo");
        let (mut file, _) = MemoFile::open(path.clone()).unwrap();
        let is_told = || {
            // It would vouch that no save has been taken back.
            let _it_is_gone_already = fs::remove_file(stamp_of(&path));
            let later = std::time::SystemTime::now() + 10 * SLACK;
            File::options().write(true).open(&path).unwrap().set_modified(later).unwrap();
            MemoFile::overwritten_at(path.clone()).is_some()
        };
        file.save(b"first").unwrap();
        assert!(is_told());
        // The file system's clock is ahead.
        file.is_clock_ahead = Some(true);
        file.save(b"second").unwrap();
        assert!(!is_told());
        // Ours has been set back.
        (file.is_clock_ahead, file.sequence) = (None, file.sequence.next_multiple_of(1 << 50));
        file.save(b"third").unwrap();
        assert!(!is_told() && !is_after(unix_time(), TICKS));
        assert_eq!(MemoFile::peek(path.clone()).unwrap(), b"third");
    }

    #[test]
    fn a_write_that_leaves_only_its_time_is_no_restore_but_one_that_takes_a_save_back_is() {
        let directory = tempfile::tempdir().unwrap();
        let (path, stamp) = (directory.path().join("memo"), directory.path().join(MEMO_STAMP));
        let (mut file, _) = MemoFile::open(path.clone()).unwrap();
        let [older, newest] = [b"older", b"later"].map(|memo| {
            file.save(memo).unwrap();
            (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap())
        });
        std::thread::sleep(SLACK + SLACK / 10);
        let is_told = || {
            let is_overwritten = MemoFile::overwritten_at(path.clone()).is_some();
            [is_overwritten, MemoFile::open(path.clone()).unwrap().0.touched_at.is_some()]
        };
        fs::write(&path, &newest.0).unwrap();
        assert_eq!(is_told(), [false; 2]);
        fs::write(&path, &older.0).unwrap();
        assert_eq!(is_told(), [true; 2]);
        // A restore of both files with their times, and one without.
        fs::write(&path, &newest.0).unwrap();
        File::options().write(true).open(&path).unwrap().set_modified(newest.1).unwrap();
        let dated = stamp.metadata().unwrap().modified().unwrap();
        File::open(&stamp).unwrap().set_modified(dated).unwrap();
        assert!(is_told()[1]);
        fs::write(&path, &newest.0).unwrap();
        fs::write(&stamp, []).unwrap();
        assert_eq!(is_told(), [true; 2]);
    }

    #[test]
    fn a_stamp_counts_after_a_slow_sync_or_a_power_loss_but_not_once_it_is_put_back() {
        let directory = tempfile::tempdir().unwrap();
        let (path, stamp) = (directory.path().join("memo"), directory.path().join(MEMO_STAMP));
        let saved = Duration::from_secs(unix_time().as_secs() - 10);
        let sequence = u64::try_from(saved.as_micros()).unwrap() * TICKS;
        let put = |line: String| {
            fs::write(&stamp, line).unwrap();
            File::open(&stamp).unwrap().set_modified(UNIX_EPOCH + saved).unwrap();
        };
        let line = |at: Duration| format!("{0:020} {0:020}\n", at.as_micros());
        fs::write(&path, []).unwrap();
        let counts = || is_vouched_for(&path, &path.metadata().unwrap(), sequence);
        for other in [line(saved), line(unix_time()), String::new()] {
            put(other);
            assert!(!counts());
            set_stamp(&path, sequence, &Turn::default()).unwrap();
            assert!(counts());
        }
        // Its date reached the disk, and its line did not.
        put(line(saved - 5 * SLACK));
        assert!(counts());
        File::open(&path).unwrap().set_modified(UNIX_EPOCH + saved).unwrap();
        assert!(!counts());
    }

    #[test]
    fn a_start_makes_a_stamp_for_its_first_save_to_be_torn_beside() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("memo");
        let (mut file, _) = MemoFile::open(path.clone()).unwrap();
        let _never_stamped = file.put(b"first").unwrap();
        MemoFile::open(path.clone()).unwrap();
        std::thread::sleep(SLACK + SLACK / 10);
        fs::write(&path, fs::read(&path).unwrap()).unwrap();
        assert_eq!(MemoFile::overwritten_at(path), None);
    }

    #[test]
    fn a_stamp_does_not_vouch_for_a_backup_from_before_the_clock_was_set_back() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("memo");
        let (mut file, _) = MemoFile::open(path.clone()).unwrap();
        file.sequence = u64::try_from((unix_time() + 3600 * SLACK).as_micros()).unwrap() * TICKS;
        file.save(b"while the clock was fast").unwrap();
        let backup = file.sequence - 1;
        file.save(b"since").unwrap();
        let last = file.sequence - 1;
        assert_eq!(time_of(backup), time_of(last));
        let stamp = Stamp::beside(&path).unwrap();
        assert_eq!([backup, last].map(|it| stamp.is_by(it)), [false, true]);
    }

    #[test]
    fn while_a_change_to_the_memo_or_its_stamp_is_stalled_none_to_the_other_begins() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("memo");
        let (mut file, _) = MemoFile::open(path.clone()).unwrap();
        file.save(b"first").unwrap();
        let (unsynced, turn) = (file.put(b"second").unwrap(), file.turn.clone());
        let both = || [&path, &stamp_of(&path)].map(|it| fs::read(it).unwrap());
        let before = both();
        let (is_unchanged, thawed, next) = std::thread::scope(|scope| {
            let stalled = turn.lock();
            scope.spawn(|| unsynced.sync().unwrap());
            let next = scope.spawn(|| file.put(b"third").unwrap());
            std::thread::sleep(SLACK);
            let (is_unchanged, thawed) = (both() == before, unix_time());
            drop(stalled);
            (is_unchanged, thawed, next.join().unwrap())
        });
        assert!(is_unchanged);
        assert!(time_of(next.sequence).as_micros() >= thawed.as_micros());
        assert_eq!(Stamp::beside(&path).unwrap().sequence, unsynced.sequence);
    }

    #[test]
    fn every_page_of_a_long_memo_is_written_again_once_its_file_has_been_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("memo");
        let (mut file, _) = MemoFile::open(path.clone()).unwrap();
        let mut saver = twinvol_memo_file::Saver::new(file.found());
        for round in 0..6 {
            let memo = [vec![7; 20_000], vec![round]].concat();
            if round == 3 {
                fs::remove_file(&path).unwrap();
            }
            saver.save(twinvol_mirror::SaveId(1), memo.clone().into());
            let mut writing = saver.begin_write().unwrap();
            file.write(&mut writing).unwrap();
            saver.written(writing);
            assert_eq!(MemoFile::peek(path.clone()), Some(memo));
        }
    }

    #[test]
    fn a_save_that_failed_succeeds_once_the_directory_is_back() {
        let scratch = tempfile::tempdir().unwrap();
        let directory = scratch.path().join("node");
        let (mut file, _) = MemoFile::open(directory.join("memo")).unwrap();
        assert!(file.save(b"first").is_err());
        fs::create_dir(&directory).unwrap();
        file.save(b"second").unwrap();
        assert_eq!(MemoFile::open(directory.join("memo")).unwrap().1.unwrap(), b"second");
    }
}
