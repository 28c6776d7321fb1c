//! Runs the command of `--check` again and again, and sees whether units that fail it are at work. The
//! daemon decides what follows.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use twinvol_service::runner::FailedCheck;

use crate::settings::Settings;
use crate::tool;
use crate::work::{self, Work};

const INTERVAL: Duration = Duration::from_secs(5);
const LIMIT: &str = "30s";
/// After a longer gap between two looks, nothing is known of the time between them.
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// A try that is younger than this is most likely about to pass.
const USUAL: Duration = Duration::from_secs(2);

/// What it has shown holds until the units are started again.
pub(crate) struct Check {
    command: String,
    tries: Arc<Mutex<Tries>>,
    trier: Option<Trier>,
    /// What the runner had written before the first try.
    own_bytes: u64,
    /// The second leaves out whether they compute.
    stillness: [Option<Stillness>; 2],
}

/// It ends its command when it is dropped, since that may have a file open on the volume.
struct Trier {
    must_end: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Clone, Default)]
struct Tries {
    has_passed: bool,
    /// When the first of those that have not passed was begun.
    open_since: Option<Instant>,
    complaint: Option<String>,
}

/// The units have moved no byte since then, and no look has found them at work.
struct Stillness {
    since: Instant,
    looked_at: Instant,
    bytes: u64,
}

impl Trier {
    fn start(command: String, shared: Arc<Mutex<Tries>>) -> Trier {
        let must_end = Arc::<AtomicBool>::default();
        let ends = must_end.clone();
        let thread = thread::spawn(move || {
            let tries = || shared.lock().expect("nothing panics with it");
            let is_called_off = || ends.load(Ordering::Relaxed);
            while !is_called_off() {
                tries().open_since.get_or_insert_with(Instant::now);
                match tool::shell(&command, LIMIT, &is_called_off) {
                    Ok(()) => *tries() = Tries { has_passed: true, ..Tries::default() },
                    Err(_) if is_called_off() => {}
                    Err(error) => tries().complaint = Some(format!("{error:#}")),
                }
                thread::park_timeout(INTERVAL);
            }
        });
        Trier { must_end, thread: Some(thread) }
    }
}

impl Check {
    pub(crate) fn start(command: String) -> Check {
        let (tries, own_bytes) = (Arc::<Mutex<Tries>>::default(), work::own_written_bytes());
        let trier = Some(Trier::start(command.clone(), tries.clone()));
        Check { command, tries, trier, own_bytes, stillness: [None, None] }
    }

    /// Ends its command, until the next look.
    pub(crate) fn pause(&mut self) {
        self.trier = None;
    }

    pub(crate) fn look(&mut self, settings: &Settings) -> Option<FailedCheck> {
        self.trier.get_or_insert_with(|| Trier::start(self.command.clone(), self.tries.clone()));
        let Tries { has_passed, open_since, complaint } =
            self.tries.lock().expect("nothing panics with it").clone();
        let [idle, fruitless] = std::mem::take(&mut self.stillness);
        let began = open_since.filter(|it| it.elapsed() >= USUAL)?;
        let work = Work::of(settings, work::own_written_bytes() > self.own_bytes);
        self.stillness = [(idle, work.idle_bytes()), (fruitless, work.settled_bytes())]
            .map(|(earlier, bytes)| Stillness::after(earlier, began, bytes, Instant::now()));
        let length = |it: &Stillness| it.looked_at - it.since;
        let [idle, fruitless] =
            self.stillness.each_ref().map(|it| it.as_ref().map(length).unwrap_or_default());
        Some(FailedCheck {
            has_passed,
            lasted: began.elapsed(),
            idle,
            fruitless,
            complaint: complaint.unwrap_or("it does not end".into()),
        })
    }
}

impl Drop for Trier {
    fn drop(&mut self) {
        self.must_end.store(true, Ordering::Relaxed);
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            let _it_does_not_panic = thread.join();
        }
    }
}

impl Stillness {
    fn after(
        earlier: Option<Self>,
        failed: Instant,
        bytes: Option<u64>,
        now: Instant,
    ) -> Option<Self> {
        let bytes = bytes?;
        let lasts = |it: &Self| {
            it.bytes == bytes && it.since >= failed && now <= it.looked_at + LONGEST_GAP
        };
        Some(Stillness {
            since: earlier.filter(lasts).map_or(now, |it| it.since),
            looked_at: now,
            bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::fs;
    use std::path::Path;
    use std::process::Command;

    use super::*;

    fn until(condition: impl Fn() -> bool) {
        let began = Instant::now();
        while !condition() {
            assert!(began.elapsed() < Duration::from_secs(60));
            thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn stillness_ends_with_a_byte_with_work_with_a_gap_and_with_a_pass() {
        let began = Instant::now();
        let at = |second| began + Duration::from_secs(second);
        let since = |failed, bytes, now| {
            let earlier = Stillness { since: at(2), looked_at: at(20), bytes: 7 };
            Stillness::after(Some(earlier), at(failed), bytes, at(now)).map(|it| it.since)
        };
        assert_eq!(since(0, Some(7), 22), Some(at(2)));
        assert_eq!(since(0, Some(8), 22), Some(at(22)));
        assert_eq!(since(0, None, 22), None);
        assert_eq!(since(0, Some(7), 40), Some(at(40)));
        assert_eq!(since(21, Some(7), 24), Some(at(24)));
    }

    /// K39.
    #[test]
    fn a_unit_that_spins_is_not_idle_and_bears_no_fruit() {
        let till = crate::units::Member::start();
        let mut spinner = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        till.adopt(&spinner);
        let mut settings = Settings::example("depot", &[&till.unit]);
        settings.plan.no_mount = true;
        let check = RefCell::new(Check::start("false".into()));
        let spins = |it: FailedCheck| it.idle.is_zero() && !it.fruitless.is_zero();
        until(|| check.borrow_mut().look(&settings).is_some_and(spins));
        spinner.kill().unwrap();
        spinner.wait().unwrap();
    }

    #[test]
    fn the_command_stays_text_and_is_ended_with_the_check() {
        let scratch = tempfile::TempDir::new().unwrap();
        let (text, file) = ("%i $HOME \"a  b\" \\n `x`\n;", scratch.path().join("said"));
        let check = Check::start(format!(
            "printf %s '{text}' >{0}; echo $$ >{0}.new; mv {0}.new {0}.pid; exec sleep 100",
            file.display()
        ));
        until(|| file.with_extension("pid").exists());
        assert_eq!(fs::read_to_string(&file).unwrap(), text);
        drop(check);
        let pid = fs::read_to_string(file.with_extension("pid")).unwrap();
        assert!(!Path::new("/proc").join(pid.trim()).exists());
    }
}
