//! Where the time goes, from the daemons' own traces and the load's record of each write.

mod file;
mod path;

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use twinvol_daemon::trace::Step;

use self::file::{NodeTrace, Time, time_of};
use crate::load::{Record, Timed};
use crate::report::Measure::{Higher, Lower};
use crate::report::Sheet;

/// A daemon writes out what it has at least this often.
const FLUSH: Duration = Duration::from_millis(1300);
/// Of the writes in order of their latency, in thousandths.
const GROUPS: [(&str, Range<usize>); 2] = [("typical", 450..550), ("slowest 1%", 990..1000)];
/// Of each group. A write that waited for seconds has a long trace.
const MOST_EXPLAINED: usize = 2000;
/// What a disk was given so long before a write may still be in its way.
const BACKLOG: Time = 1_000_000;
/// The record rounds its times to microseconds.
const ROUNDING: Time = 2000;

/// The writer's, and then its peer's.
pub(crate) struct Traces([(String, NodeTrace); 2]);

fn mb_per_second(kib: f64, during: &Range<Time>) -> f64 {
    kib * 1024e3 / (during.end - during.start) as f64
}

impl Traces {
    pub(crate) fn read(dir: &Path, [writer, peer]: [&str; 2]) -> Result<Traces> {
        std::thread::sleep(FLUSH);
        let read = |name: &str| NodeTrace::read(dir, name).map(|it| (name.to_owned(), it));
        Ok(Traces([read(writer)?, read(peer)?]))
    }

    /// Two more tables beside the sheet's own.
    pub(crate) fn report(
        &self,
        phases: &[(&str, Range<Duration>)],
        record: &Record,
        sheet: &mut Sheet,
    ) {
        for (phase, window) in phases {
            let mut writes = Vec::from_iter(record.each(window.clone()));
            writes.sort_unstable_by_key(|it| it.ended - it.due);
            for (group, ranks) in GROUPS {
                let [first, end] = [ranks.start, ranks.end].map(|it| it * writes.len() / 1000);
                let row = format!("{phase}, {group}");
                self.report_writes(
                    &writes[first..end],
                    &row,
                    &mut sheet.beside("a write's time, us"),
                );
            }
            for (name, trace) in &self.0 {
                let (row, during) =
                    (format!("{phase}, {name}"), time_of(window.start)..time_of(window.end));
                report_node(trace, during, &row, &mut sheet.beside("the nodes' time"));
            }
        }
    }

    /// Means, so that the stages add up.
    fn report_writes(&self, writes: &[Timed], row: &str, sheet: &mut Sheet) {
        let nodes = self.0.each_ref().map(|it| &it.1);
        let (mut sums, mut disks, mut count) = (path::Times::default(), [0.0; 2], 0.0);
        let mut loops = [0.0; 2];
        let sample = writes.iter().step_by(writes.len().div_ceil(MOST_EXPLAINED).max(1));
        for timed in sample.clone() {
            let [due, sent, ended] = [timed.due, timed.sent, timed.ended].map(time_of);
            let Some(write) = nodes[0].write(timed.block, sent - ROUNDING..ended) else { continue };
            let times = path::explain(nodes, write, [due, sent, ended]);
            sums.iter_mut().zip(times).for_each(|(sum, time)| *sum += time);
            for (disk, node) in disks.iter_mut().zip(nodes) {
                let during = sent - BACKLOG..ended;
                let kib = [Step::DiskWritten, Step::DiskRead].map(|it| node.growth(it, &during));
                *disk += mb_per_second(kib.iter().sum(), &during);
            }
            for (busy, node) in loops.iter_mut().zip(nodes) {
                *busy += node.time_in_turns(sent..ended) as f64 / (ended - sent).max(1) as f64;
            }
            count += 1.0;
        }
        if count > 0.0 {
            let mean = |sum: Time| (sum as f64 / 1e3 / count).round();
            sheet.put(row, Lower("all"), mean(sums.iter().sum()));
            for (name, sum) in path::NAMES.into_iter().zip(sums) {
                sheet.put(row, Lower(name), mean(sum));
            }
            sheet.put(row, Lower("disk MB/s meanwhile"), (disks[0] / count).round());
            sheet.put(row, Lower("peer's MB/s"), (disks[1] / count).round());
            sheet.put(row, Lower("loop % meanwhile"), (100.0 * loops[0] / count).round());
            sheet.put(row, Lower("peer's loop %"), (100.0 * loops[1] / count).round());
            sheet.put(row, Higher("% traced"), (100.0 * count / sample.len() as f64).round());
        }
    }
}

/// A node that ends a fetch in this time is described only until it has 90%.
fn report_node(trace: &NodeTrace, mut during: Range<Time>, row: &str, sheet: &mut Sheet) {
    let missing = trace.between(Step::Missing, during.start, during.end);
    let at_start = trace.last(Step::Missing, during.start);
    let most = missing.iter().chain(&at_start).map(|it| it.1).max().unwrap_or(0);
    // It is also zero between two sessions.
    let fetched = [2, 10, u32::MAX].map(|part| {
        let after = missing.iter().rposition(|it| it.1 > most / part).map_or(0, |it| it + 1);
        missing.get(after).map(|it| it.0)
    });
    during.end = fetched[1].unwrap_or(during.end);
    let turns = trace.between(Step::Turn, during.start, during.end);
    let Some(longest) = turns.iter().map(|it| it.1).max() else { return };
    let length = (during.end - during.start) as f64;
    let mut put = |name, value: f64| sheet.put(row, Lower(name), value);
    let percent = |time: Time| (100.0 * time as f64 / length).round();
    put("loop busy %", percent(trace.time_in_turns(during.clone())));
    put("longest turn, ms", f64::from(longest) / 1e6);
    put("disk busy %", percent(trace.time_ahead(Step::DiskOps, None, &during)));
    put("committing %", percent(trace.time_ahead(Step::Closed, Some(Step::Durable), &during)));
    put("saving %", percent(trace.time_ahead(Step::SaveAsked, Some(Step::Saved), &during)));
    for (name, step) in [("commits/s", Step::Closed), ("saves/s", Step::Saved)] {
        let count = trace.between(step, during.start, during.end).len();
        put(name, (count as f64 * 1e9 / length).round());
    }
    for (name, step) in [
        ("written MB/s", Step::DiskWritten),
        ("read MB/s", Step::DiskRead),
        ("sent MB/s", Step::LinkSent),
    ] {
        put(name, mb_per_second(trace.growth(step, &during), &during).round().abs());
    }
    for (name, at) in ["half fetched, s", "90%, s", "all, s"].into_iter().zip(fetched) {
        at.inspect(|at| put(name, (at - during.start) as f64 / 1e9));
    }
}
