//! One line that changes on a terminal, and a line now and then in a log.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use twinvol_host::units::{size, span};

pub(crate) struct Meter {
    verb: &'static str,
    began: Instant,
    shown: Instant,
    is_terminal: bool,
}

impl Meter {
    pub(crate) fn new(verb: &'static str) -> Meter {
        let began = Instant::now();
        Meter { verb, began, shown: began, is_terminal: io::stderr().is_terminal() }
    }

    pub(crate) fn note(&mut self, done: u64, total: u64) {
        if self.shown.elapsed() >= Duration::from_millis(if self.is_terminal { 250 } else { 5000 })
        {
            self.show(done, total);
        }
    }

    pub(crate) fn show(&mut self, done: u64, total: u64) {
        self.shown = Instant::now();
        let rate = u128::from(done) * 1000 / self.began.elapsed().as_millis().max(1);
        let rate = u64::try_from(rate).unwrap_or(u64::MAX);
        let percent = done * 100 / total.max(1);
        let mut line = format!(
            "{} {} of {} ({percent}%), at {}/s",
            self.verb,
            size(done),
            size(total),
            size(rate)
        );
        if done < total && rate > 0 {
            line += &format!("; {} left", span((total - done).div_ceil(rate)));
        }
        if self.is_terminal { eprint!("\r{line}\x1b[K") } else { eprintln!("{line}") }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        if self.is_terminal && self.shown > self.began {
            eprintln!();
        }
    }
}
