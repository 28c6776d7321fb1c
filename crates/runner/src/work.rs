//! Sees whether the units are at work, which tells a busy one from one that hangs.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use twinvol_service::runner::UNWATCHED_LIMIT;

use crate::settings::Settings;
use crate::{mount, units};

/// A stop in which the units do no work for this long has hung.
const STILL_STOP: Duration = Duration::from_secs(60);
/// A unit that spins is at work for ever.
const LONGEST_STOP: Duration = Duration::from_secs(600);
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// A twentieth of a core. A command that only polls for its database's end takes less.
const TICKS_PER_LOOK: u64 = 10;

/// As of one look.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Work {
    /// All that they have read from storage and written.
    bytes: u64,
    /// Their time on the cores, in hundredths of a second.
    ticks: u64,
    /// A thread runs, or waits for a core.
    runs: bool,
    awaits_disk: bool,
}

/// Judges a stop.
pub(crate) struct Patience {
    /// Its units include their dependents, once systemd has named those. It stops them first.
    awaited: Settings,
    has_systemd_answered: bool,
    progress: Progress,
}

struct Progress {
    began: Instant,
    worked_at: Instant,
    looked_at: Instant,
    last: Option<Work>,
}

impl Work {
    /// That of the units' processes, and of any others with a file on the volume, such as a unit's container.
    /// Optional units and the check itself say nothing about the till.
    pub(crate) fn of(settings: &Settings, does_check_write: bool) -> Work {
        let plan = &settings.plan;
        let device = mount::device_at(plan.mount_point()).unwrap_or_default();
        let ignored = [&plan.optional[..], &[units::runner(&settings.name)]].concat();
        let serves_nfs = plan.units.iter().any(|it| it.starts_with("nfs-"));
        let (mut work, mut has_open_file) = (Work::default(), false);
        for process in fs::read_dir("/proc").into_iter().flatten().flatten().map(|it| it.path()) {
            if mount::is_in_units(&process, &ignored) == Some(false) {
                let uses = device.is_some_and(|it| mount::uses(&process, it));
                has_open_file |= uses;
                if uses
                    || mount::is_in_units(&process, &plan.units) == Some(true)
                    || (serves_nfs && read(&process, "comm") == "nfsd\n")
                {
                    work.add(&process);
                }
            }
        }
        // Then the writer is in the kernel, or closes each file. Only an optional unit or the check could pass for it.
        if let Some(device) =
            device.filter(|_| !has_open_file && plan.optional.is_empty() && !does_check_write)
        {
            work.bytes = work.bytes.wrapping_add(bytes_moved(device));
        }
        work
    }

    /// `None` if a thread runs, or waits for a core or a disk.
    pub(crate) fn idle_bytes(self) -> Option<u64> {
        self.settled_bytes().filter(|_| !self.runs)
    }

    /// `None` if a thread waits for a disk.
    pub(crate) fn settled_bytes(self) -> Option<u64> {
        (!self.awaits_disk).then_some(self.bytes)
    }

    fn add(&mut self, process: &Path) {
        for thread in fs::read_dir(process.join("task")).into_iter().flatten().flatten() {
            let stat = read(&thread.path(), "stat");
            let fields = stat.rsplit_once(") ").map_or("", |(_, fields)| fields);
            self.runs |= fields.starts_with('R');
            self.awaits_disk |= fields.starts_with('D');
            self.ticks += sum(fields, [11, 12]);
        }
        for line in read(process, "io").lines() {
            if let Some(("read_bytes" | "write_bytes", bytes)) = line.split_once(": ") {
                self.bytes = self.bytes.wrapping_add(bytes.parse().unwrap_or(0));
            }
        }
    }
}

impl Patience {
    pub(crate) fn new(settings: &Settings, now: Instant) -> Patience {
        let awaited = settings.clone();
        Patience { awaited, has_systemd_answered: false, progress: Progress::new(now) }
    }

    /// Whether the units have had their time. Beside a systemd that hangs they work on, since nothing stops them.
    pub(crate) fn is_over(
        &mut self,
        now: Instant,
        with_dependents: impl FnOnce(&[String]) -> Result<Vec<String>>,
    ) -> bool {
        if !self.has_systemd_answered && now >= self.progress.began + UNWATCHED_LIMIT {
            return true;
        }
        self.progress.is_over(now, || {
            if !self.has_systemd_answered
                && let Ok(all) = with_dependents(&self.awaited.plan.units)
            {
                (self.awaited.plan.units, self.has_systemd_answered) = (all, true);
            }
            Work::of(&self.awaited, false)
        })
    }
}

impl Progress {
    fn new(now: Instant) -> Progress {
        Progress { began: now, worked_at: now, looked_at: now, last: None }
    }

    fn is_over(&mut self, now: Instant, look: impl FnOnce() -> Work) -> bool {
        if now >= self.looked_at + LOOK_INTERVAL && now < self.worked_at + STILL_STOP {
            let work = look();
            let has_worked = |last: Work| {
                work.awaits_disk
                    || work.bytes != last.bytes
                    || work.ticks >= last.ticks + TICKS_PER_LOOK
            };
            if self.last.replace(work).is_some_and(has_worked) {
                self.worked_at = now;
            }
            self.looked_at = now;
        }
        now >= (self.worked_at + STILL_STOP).min(self.began + LONGEST_STOP)
    }
}

/// What the runner and its commands that have ended have written, to any disk.
pub(crate) fn own_written_bytes() -> u64 {
    let io = read(Path::new("/proc/self"), "io");
    io.lines().find_map(|it| it.strip_prefix("write_bytes: ")?.parse().ok()).unwrap_or(0)
}

fn bytes_moved(device: u64) -> u64 {
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let stat = read(&PathBuf::from(format!("/sys/dev/block/{major}:{minor}")), "stat");
    sum(&stat, [2, 6]).wrapping_mul(512)
}

fn read(folder: &Path, file: &str) -> String {
    fs::read_to_string(folder.join(file)).unwrap_or_default()
}

fn sum(fields: &str, places: [usize; 2]) -> u64 {
    places.iter().filter_map(|&it| fields.split_whitespace().nth(it)?.parse::<u64>().ok()).sum()
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::thread;

    use super::*;
    use crate::tool;
    use crate::units::Member;

    #[test]
    fn a_process_that_computes_is_at_work_and_one_that_sleeps_is_not() {
        for (script, is_idle) in [("while :; do :; done", false), ("exec sleep 100", true)] {
            let mut child = Command::new("sh").args(["-c", script]).spawn().unwrap();
            let process = PathBuf::from(format!("/proc/{}", child.id()));
            let settles = (0..6000).any(|_| {
                thread::sleep(Duration::from_millis(10));
                let mut work = Work::default();
                work.add(&process);
                work.idle_bytes().is_some() == is_idle
            });
            child.kill().unwrap();
            child.wait().unwrap();
            assert!(settles, "{script}");
        }
    }

    /// Q77.
    #[test]
    fn a_writer_that_no_process_shows_is_at_work_unless_it_may_be_an_optional_unit() {
        let scratch = tempfile::TempDir::with_prefix("twinvol-work-").unwrap();
        let point = format!("{}/mount", scratch.path().display());
        let script = "truncate -s 16M $0.img; mkfs.ext4 -q $0.img; mount --mkdir $0.img $0";
        tool::run("sh", ["-ec", script, &point]).unwrap();
        let mut settings = Settings::example("depot", &["files.service"]);
        settings.plan.mount.clone_from(&point);
        let seems_to_work = [vec![], vec!["camera.service".to_owned()]].map(|optional| {
            settings.plan.optional = optional;
            let before = Work::of(&settings, false).idle_bytes();
            tool::run("sh", ["-ec", "echo sale >>$0/receipts; sync $0/receipts", &point]).unwrap();
            Work::of(&settings, false).idle_bytes() != before
        });
        settings.plan.optional.clear();
        let probe = format!("mkdir {point}.once && echo ok >{point}/probe; false");
        let mut check = crate::check::Check::start(probe);
        // These reads stand for the check's further tries, and are no writes of this process's.
        let is_still = (0..240).any(|_| {
            thread::sleep(Duration::from_millis(250));
            tool::run(
                "sh",
                ["-ec", "dd if=$0/receipts of=/dev/null bs=4k iflag=direct,noatime", &point],
            )
            .unwrap();
            check.look(&settings).is_some_and(|it| it.idle > Duration::ZERO)
        });
        drop(check);
        mount::abandon(&point).unwrap();
        assert!(is_still, "the check's own writes pass for work");
        assert_eq!(seems_to_work, [true, false]);
    }

    /// The second at which a stop of `till` is over, if by the 80th. `busy` computes all the while.
    fn stop_is_over_at(
        till: &Member,
        busy: &Member,
        with_dependents: impl Fn(&[String]) -> Result<Vec<String>>,
    ) -> Option<u64> {
        let (began, mut settings) = (Instant::now(), Settings::example("depot", &[&till.unit]));
        settings.plan.no_mount = true;
        let mut patience = Patience::new(&settings, began);
        let mut spinner = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        busy.adopt(&spinner);
        let (process, mut ticks) = (PathBuf::from(format!("/proc/{}", spinner.id())), 0);
        let over = (20..=80).step_by(20).find(|&second| {
            let mut work = Work::default();
            while work.ticks <= ticks + 2 * TICKS_PER_LOOK {
                thread::sleep(Duration::from_millis(20));
                work = Work::default();
                work.add(&process);
            }
            let is_over = patience.is_over(began + Duration::from_secs(second), &with_dependents);
            work = Work::default();
            work.add(&process);
            ticks = work.ticks;
            is_over
        });
        spinner.kill().unwrap();
        spinner.wait().unwrap();
        over
    }

    /// Q253.
    #[test]
    fn a_stop_waits_for_a_busy_unit_that_depends_on_a_member() {
        let (till, report) = (Member::start(), Member::start());
        let both = |units: &[String]| Ok([units, std::slice::from_ref(&report.unit)].concat());
        assert_eq!(stop_is_over_at(&till, &report, both), None);
    }

    /// Q255.
    #[test]
    fn a_stop_waits_only_a_minute_for_a_systemd_that_hangs_although_the_till_works_on() {
        let till = Member::start();
        assert_eq!(stop_is_over_at(&till, &till, |_| anyhow::bail!("no answer")), Some(60));
    }

    /// Q76.
    #[test]
    fn a_stop_is_over_after_a_minute_without_work_and_after_ten_with_it() {
        let over_at = |work: fn(u64) -> Work| {
            let began = Instant::now();
            let mut progress = Progress::new(began);
            (0..4000).find(|&it| progress.is_over(began + Duration::from_secs(it), || work(it)))
        };
        assert_eq!(over_at(|ticks| Work { ticks, runs: true, ..Work::default() }), Some(60));
        assert_eq!(over_at(|it| Work { bytes: it.min(200), ..Work::default() }), Some(260));
        assert_eq!(over_at(|it| Work { ticks: it * 100, ..Work::default() }), Some(600));
    }
}
