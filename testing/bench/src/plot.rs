//! Latency over time, as an SVG with a labelled band for each phase.

use std::ops::Range;
use std::time::Duration;

use twinvol_rig::plot::{Panel, Plot, Scale};

use crate::load::{Latency, Record};

/// Holds 1,500 writes at a depot's peak, which is enough for a 99th percentile.
const STEP: Duration = Duration::from_millis(100);

pub(crate) fn latency_over_time(
    title: &str,
    record: &Record,
    phases: &[(&str, Range<Duration>)],
) -> String {
    let start = phases.first().map_or(record.span().start, |(_, window)| window.start);
    let length = phases.last().map_or(record.span().end, |(_, window)| window.end) - start;
    let x = |time: Duration| (time - start).as_secs_f64();
    let step = STEP.max(length / 1000);
    let points: Vec<(f64, Latency)> = (0..)
        .map(|index| start + step * index)
        .take_while(|from| *from + step <= start + length)
        .map(|from| (x(from + step / 2), record.latency(from..from + step)))
        .filter(|(_, latency)| latency.count > 0)
        .collect();
    let line = |of: fn(&Latency) -> f64| points.iter().map(|(x, at)| (*x, of(at))).collect();
    let lines = vec![("p50", line(|l| l.p50)), ("p99", line(|l| l.p99)), ("max", line(|l| l.max))];
    let plot = Plot {
        title: title.to_owned(),
        length: length.as_secs_f64(),
        shaded: phases.iter().skip(1).step_by(2).map(|(_, at)| x(at.start)..x(at.end)).collect(),
        phases: phases.iter().map(|(name, at)| ((*name).to_owned(), x(at.start))).collect(),
        panels: vec![Panel { title: "Write latency", scale: Scale::Latency, lines }],
    };
    plot.to_string()
}
