//! Sharing one machine with other nodes, so that 300 resyncs or scrubs cost their clients about as
//! much as one. There is no coordinator: the [`Budget`] is a small file in memory.

mod budget;

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use rustix::process::geteuid;
use rustix::time::{ClockId, clock_gettime};
use twinvol_host::directory::Directory;
use twinvol_host::directory::settings::Settings;
use twinvol_host::system::service::RUNTIME_DIRECTORY;
use twinvol_mirror::Share;

use self::budget::{Budget, MILLISECOND, Micros, SECOND};

/// How often a node reports when nobody is waiting on it, and how often one that waits looks again.
const REPORT_EVERY: Micros = 10 * MILLISECOND;
const LOOK_EVERY: Micros = 100 * MILLISECOND;
/// Whatever the file says, so that a damaged one cannot stop a resync.
const LONGEST_WAIT: Micros = 5 * SECOND;
/// A process that was held up for longer than this does not write back what it read.
const STALE: Micros = MILLISECOND;
/// All the machine's scrubs together read as much as this many would alone.
const SCRUBS: u64 = 4;
/// One stalled write says no more than one that took this many times the usual.
const MAX_SLOWDOWN: u64 = 4;
/// The usual latency is an average over about this many reports.
const MEMORY: u64 = 64;

pub(super) struct Machine {
    file: File,
    /// `machine_resync_per_second`.
    cap: Option<u64>,
    scrub_rate: u64,
    next_report: Micros,
    /// The budget applies to this node: there is a cap, or another pair's clients are writing.
    is_bound: bool,
    waiting: Option<Wait>,
    scrub_resumes: Micros,
    /// A write's latency without resyncs, in nanoseconds, and the reports that it rests on.
    usual: u64,
    reports: u64,
}

/// A resync that has moved a batch, and waits until the budget has covered it.
#[derive(Clone, Copy)]
struct Wait {
    place: u64,
    look_again: Micros,
    give_up: Micros,
}

fn cap(settings: &Settings) -> Option<u64> {
    settings.machine_resync_per_second.map(|cap| cap.0).filter(|&cap| cap > 0)
}

impl Machine {
    pub(super) fn retune(&mut self, settings: &Settings, scrub_rate: u64) {
        (self.cap, self.scrub_rate) = (cap(settings), scrub_rate.saturating_mul(SCRUBS));
        self.scrub_resumes = 0;
    }

    /// Fails only for a file that the settings name. A node that cannot share is paced by what it sees
    /// for itself.
    pub(super) fn join(
        directory: &Directory,
        settings: &Settings,
        scrub_rate: u64,
    ) -> Result<Option<Machine>> {
        check_budget(directory, settings)?;
        let file = match settings.named_budget() {
            Some(path) => Some(open(path).with_context(|| unusable(path))?),
            None if settings.machine_budget.as_deref() == Some(Path::new("off")) => None,
            None => open(&Path::new(RUNTIME_DIRECTORY).join("budget"))
                .or_else(|_| open_own())
                .inspect_err(warn_outside)
                .ok(),
        };
        Ok(file.map(|file| Machine {
            file,
            cap: cap(settings),
            scrub_rate: scrub_rate.saturating_mul(SCRUBS),
            next_report: 0,
            is_bound: false,
            waiting: None,
            scrub_resumes: 0,
            usual: 0,
            reports: 0,
        }))
    }

    /// Pays for what the node has done, and tells it what must wait. Returns how soon the next turn
    /// is due.
    pub(super) fn pay(&mut self, pair: u64, share: &mut Share) -> Option<Duration> {
        let (now, waited) = (now(), (share.resync_waits, share.scrub_waits));
        let has_news = share.writes + share.resync_bytes + share.scrub_bytes > 0;
        if (has_news && now >= self.next_report)
            || (self.is_bound && share.resync_bytes > 0)
            || self.waiting.is_some_and(|wait| now >= wait.look_again)
        {
            self.visit(now, pair, share);
        }
        (share.resync_waits, share.scrub_waits) =
            (self.waiting.is_some(), now < self.scrub_resumes);
        if (waited.0 && !share.resync_waits) || (waited.1 && !share.scrub_waits) {
            return Some(Duration::ZERO);
        }
        // The scrub can wait for whatever turn comes next.
        self.waiting.map(|wait| Duration::from_micros(wait.look_again.saturating_sub(now)))
    }

    /// Reads the budget, adds what this node has done since its last visit, and writes it back.
    fn visit(&mut self, now: Micros, pair: u64, share: &mut Share) {
        let mut budget = Budget::default();
        let _zeros_will_do = self.file.read_at(bytemuck::bytes_of_mut(&mut budget), 0);
        budget.advance(now, self.cap);
        if now >= self.next_report {
            self.next_report = now + REPORT_EVERY;
            self.report_writes(now, pair, &mut budget, share);
        }
        self.is_bound = self.cap.is_some() || budget.has_writers_besides(pair, now);
        self.pay_for_resync(now, &mut budget, std::mem::take(&mut share.resync_bytes));
        if share.scrub_bytes > 0 {
            let bytes = std::mem::take(&mut share.scrub_bytes);
            self.scrub_resumes = budget.pay_for_scrub(now, bytes, self.scrub_rate);
        }
        if self::now() < now + STALE {
            let _one_lost_update = self.file.write_at(bytemuck::bytes_of(&budget), 0);
        }
    }

    /// Tells the budget how much slower than usual this node's writes were. The usual is learnt
    /// while nobody resyncs, and very slowly while resyncs are already held to their least rate.
    fn report_writes(&mut self, now: Micros, pair: u64, budget: &mut Budget, share: &mut Share) {
        let (writes, time) = (std::mem::take(&mut share.writes), share.write_time);
        share.write_time = Duration::ZERO;
        let nanos = u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
        let Some(mean) = nanos.checked_div(writes).map(|mean| mean.max(1)) else { return };
        let mean = if self.reports == 0 { mean } else { mean.min(self.usual * MAX_SLOWDOWN) };
        let inertia = if self.reports < MEMORY / 8 || !budget.has_resyncs(now) {
            self.reports = (self.reports + 1).min(MEMORY);
            Some(self.reports)
        } else {
            budget.is_at_floor().then_some(8 * MEMORY)
        };
        if let Some(inertia) = inertia {
            self.usual = (self.usual * (inertia - 1) + mean) / inertia;
        }
        budget.report_writes(now, pair, writes, mean * 100 / self.usual.max(1));
    }

    fn pay_for_resync(&mut self, now: Micros, budget: &mut Budget, bytes: u64) {
        if bytes > 0 || self.waiting.is_some() {
            budget.report_resync(now);
        }
        if self.is_bound && bytes > 0 {
            let place = budget.take_place(bytes);
            self.waiting = Some(Wait { place, look_again: now, give_up: now + LONGEST_WAIT });
        }
        self.waiting = self.waiting.filter(|_| self.is_bound).and_then(|wait| {
            let left = budget.wait_for(wait.place, self.cap);
            (left > 0 && now < wait.give_up)
                .then(|| Wait { look_again: now + left.min(LOOK_EVERY), ..wait })
        });
    }
}

fn now() -> Micros {
    let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
    now.as_secs() * SECOND + u64::from(now.subsec_micros())
}

pub(super) fn warn_outside(error: &anyhow::Error) {
    log!(
        "WARNING: this node is outside the machine's resync budget ({error:#}); set machine_budget \
         to a file on a tmpfs that all nodes can write"
    );
}

fn unusable(path: &Path) -> String {
    format!("cannot use {} as machine_budget", path.display())
}

/// The file that the settings name will be written over, so it must not be anything else.
pub fn check_budget(directory: &Directory, settings: &Settings) -> Result<()> {
    let Some(path) = settings.named_budget() else { return Ok(()) };
    let is_other = path.symlink_metadata().is_ok_and(|found| match found.len() {
        _ if !found.is_file() => true,
        0 => false,
        bytes => {
            bytes != size_of::<Budget>() as u64
                || !std::fs::read(path).is_ok_and(|it| Budget::is_in(&it))
        }
    });
    ensure!(
        !is_other && !directory.owns(path),
        "{}, since that file is something else; name a new one",
        unusable(path)
    );
    check_in_memory(path).with_context(|| unusable(path))
}

fn check_in_memory(path: &Path) -> Result<()> {
    const TMPFS: rustix::fs::FsWord = 0x0102_1994;
    let kind = rustix::fs::statfs(path.parent().unwrap_or(path))?.f_type;
    // A write to anything else could make the event loop wait for a disk.
    ensure!(kind == TMPFS, "{} is not on a tmpfs", path.display());
    Ok(())
}

/// Who may use it is for its directory to say.
fn open(path: &Path) -> Result<File> {
    check_in_memory(path)?;
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::from_raw_mode(0o660))?);
    let (found, holder) = (file.metadata()?, path.with_file_name(".").metadata()?);
    ensure!(found.is_file(), "{} is not a file", path.display());
    // Root's file would shut the service's nodes out of their own directory's budget. A second
    // link could be a trick, to have root give away some other file.
    if geteuid().is_root() && found.uid() == 0 && holder.uid() != 0 && found.nlink() == 1 {
        fchown(&file, Some(holder.uid()), Some(holder.gid()))?;
    }
    Ok(file)
}

/// Anybody can make files there, so it must be this user's.
fn open_own() -> Result<File> {
    let user = geteuid().as_raw();
    let path = PathBuf::from(format!("/dev/shm/twinvol-budget-{user}"));
    let file = open(&path)?;
    ensure!(file.metadata()?.uid() == user, "{} is another user's", path.display());
    Ok(file)
}
