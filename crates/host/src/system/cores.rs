//! Whether this machine has cores that nobody wants.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(10);

/// How many must be spare. Threads that poll count among those that run, so it takes more to begin than to go on.
#[derive(Clone, Copy)]
pub struct Need {
    to_begin: f32,
    to_go_on: f32,
}

impl Need {
    pub const SEVERAL: Need = Need { to_begin: 4.0, to_go_on: 1.0 };
    /// No thread waits for a core.
    pub const NO_QUEUE: Need = Need { to_begin: 0.5, to_go_on: -0.5 };
}

pub struct SpareCores {
    /// Reading it waits for no disk.
    load: Option<File>,
    cores: f32,
    /// A moving average of the threads that run, or want to.
    running: f32,
    next_look: Instant,
    are_there: bool,
}

impl Default for SpareCores {
    fn default() -> SpareCores {
        let cores = nix::unistd::sysconf(nix::unistd::SysconfVar::_NPROCESSORS_ONLN);
        SpareCores::of(cores.ok().flatten().unwrap_or(1) as f32, File::open("/proc/loadavg").ok())
    }
}

impl SpareCores {
    fn of(cores: f32, load: Option<File>) -> SpareCores {
        let mut it =
            SpareCores { load, cores, running: 0.0, next_look: Instant::now(), are_there: false };
        // The first reading takes the kernel's memory.
        it.running = it.read().unwrap_or(cores);
        it
    }

    /// Costs a system call now and then. False if the kernel does not say.
    pub fn are_there(&mut self, now: Instant, need: Need) -> bool {
        if now >= self.next_look {
            self.next_look = now + INTERVAL;
            self.running += (self.read().unwrap_or(self.cores) - self.running) / 4.0;
        }
        let needed = if self.are_there { need.to_go_on } else { need.to_begin };
        self.are_there = self.cores - self.running >= needed;
        self.are_there
    }

    /// As in "0.20 0.18 0.12 3/80 11206".
    fn read(&self) -> Option<f32> {
        let mut line = [0; 96];
        let length = self.load.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_own_polling_does_not_end_it_and_a_busy_neighbour_does() {
        let file = tempfile::tempfile().unwrap();
        let (mut cores, mut now) = (SpareCores::of(8.0, file.try_clone().ok()), Instant::now());
        let mut after = |running: u32| {
            file.write_all_at(format!("0.20 0.18 0.12 {running}/80 11206\n").as_bytes(), 0)
                .unwrap();
            (0..20).fold(false, |_, _| {
                now += INTERVAL;
                cores.are_there(now, Need::SEVERAL)
            })
        };
        assert_eq!([6, 2, 6, 9, 6, 3].map(&mut after), [false, true, true, false, false, true]);
        assert!(SpareCores::default().read().is_some_and(|it| it >= 1.0));
    }
}
