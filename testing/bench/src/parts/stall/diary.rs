//! Both nodes' logs, with the time at which each line appeared. Asking for the status that often
//! would show in the waits.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use twinvol_rig::{Pair, Side};

use crate::load::{Record, now};

const LOOK_EVERY: Duration = Duration::from_millis(2);
const LONG_WAIT_MICROS: f64 = 20e3;

pub(super) struct Diary {
    is_wanted: mpsc::Sender<()>,
    reader: JoinHandle<Entries>,
}

pub(super) struct Entries(Vec<(Duration, Side, String)>);

impl Diary {
    pub(super) fn keep(pair: &Pair) -> Result<Diary> {
        let mut logs = Vec::new();
        for side in Side::BOTH {
            let mut log = File::open(&pair.node(side).settings.log)?;
            log.seek(SeekFrom::End(0))?;
            logs.push((side, BufReader::new(log), String::new()));
        }
        let (is_wanted, wish) = mpsc::channel();
        let reader = thread::spawn(move || {
            let mut entries = Vec::new();
            while wish.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
                for (side, log, line) in &mut logs {
                    while log.read_line(line).is_ok() && line.ends_with('\n') {
                        entries.push((now(), *side, std::mem::take(line).trim_end().to_owned()));
                    }
                }
            }
            Entries(entries)
        });
        Ok(Diary { is_wanted, reader })
    }

    pub(super) fn close(self) -> Entries {
        drop(self.is_wanted);
        self.reader.join().expect("reading does not panic")
    }
}

impl Entries {
    fn of(&self, side: Side) -> impl Iterator<Item = (Duration, &str)> {
        self.0.iter().filter(move |it| it.1 == side).map(|(at, _, line)| (*at, &line[..]))
    }

    pub(super) fn splits(&self, side: Side) -> impl Iterator<Item = &str> {
        let is_split = |line: &str| line.contains("separated, ") || line.contains("lost the link");
        self.of(side).map(|(_, line)| line).filter(move |line| is_split(line))
    }

    /// While the node acknowledged writes that were on one disk.
    pub(super) fn lone_spells(&self, side: Side) -> Vec<Range<Duration>> {
        self.spells_until(side, &["mirroring", "level with the other node"])
    }

    /// From the first such write until all of them were on both.
    pub(super) fn exposed_spells(&self, side: Side) -> Vec<Range<Duration>> {
        self.spells_until(side, &["level with the other node"])
    }

    fn spells_until(&self, side: Side, endings: &[&str]) -> Vec<Range<Duration>> {
        let (mut spells, mut since) = (Vec::new(), None);
        for (at, line) in self.of(side) {
            if line.contains("writing alone") || line.contains("serving through the other node") {
                since.get_or_insert(at);
            } else if endings.iter().any(|ending| line.ends_with(ending)) {
                spells.extend(since.take().map(|since| since..at));
            }
        }
        spells.extend(since.map(|since| since..now()));
        spells
    }

    /// With the longest wait of each tenth of a second that had a long one.
    pub(super) fn print(&self, origin: Duration, record: &Record) {
        let (step, span) = (Duration::from_millis(100), record.span());
        let starts = (0..).map(|index| span.start + index * step).take_while(|at| *at < span.end);
        let waits = starts.map(|at| (at, record.latency(at..at + step).max));
        let waits = waits.filter(|(_, micros)| *micros > LONG_WAIT_MICROS);
        let mut lines =
            Vec::from_iter(waits.map(|(at, it)| (at, format!("waits {:.0} ms", it / 1e3))));
        lines
            .extend(self.0.iter().map(|(at, side, line)| (*at, format!("{} {line}", side.name()))));
        lines.sort_by_key(|(at, _)| *at);
        for (at, line) in lines {
            eprintln!("{:8.3} {line}", at.as_secs_f64() - origin.as_secs_f64());
        }
    }
}
