//! Latency over time, as an SVG with a labelled band for each phase.

use std::fmt::Write;
use std::ops::Range;
use std::time::Duration;

use crate::load::{Latency, Record};

const WIDTH: f64 = 1200.0;
const HEIGHT: f64 = 500.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 110.0;
const BOTTOM: f64 = HEIGHT - 45.0;
const DECADES: [&str; 7] = ["10 µs", "100 µs", "1 ms", "10 ms", "100 ms", "1 s", "10 s"];
/// Holds 1,500 writes at the brief's rate, which is enough for a 99th percentile.
const STEP: Duration = Duration::from_millis(100);

type Series = (&'static str, &'static str, fn(&Latency) -> f64);
const SERIES: [Series; 3] =
    [("max", "#b8b8b8", |l| l.max), ("p99", "#d55e00", |l| l.p99), ("p50", "#0072b2", |l| l.p50)];

fn y(micros: f64) -> f64 {
    let decades = (DECADES.len() - 1) as f64;
    BOTTOM - (micros.log10() - 1.0).clamp(0.0, decades) / decades * (BOTTOM - TOP)
}

pub(crate) fn latency_over_time(
    title: &str,
    record: &Record,
    phases: &[(&str, Range<Duration>)],
) -> Result<String, std::fmt::Error> {
    let start = phases.first().map_or(record.span().start, |(_, window)| window.start);
    let length = phases.last().map_or(record.span().end, |(_, window)| window.end) - start;
    let x = |since: Duration| LEFT + since.div_duration_f64(length) * (RIGHT - LEFT);
    let mut svg = String::new();
    writeln!(
        svg,
        r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">
<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>
<text x="{LEFT}" y="26" font-size="17">{title}</text>"#
    )?;

    for (index, (name, window)) in phases.iter().enumerate() {
        let (left, right) = (x(window.start - start), x(window.end - start));
        let (fill, width) = (["#ffffff", "#eef2f6"][index % 2], right - left);
        // Labels take turns on three lines, since some phases are narrower than their names.
        let label = TOP - 10.0 - 18.0 * (2 - index % 3) as f64;
        let (anchor, at) = if left > RIGHT - 110.0 { ("end", -4) } else { ("start", 4) };
        writeln!(
            svg,
            r##"<rect x="{left:.1}" y="{TOP}" width="{width:.1}" height="{}" fill="{fill}"/>
<path d="M{left:.1} {}V{BOTTOM}" stroke="#aab4be"/>
<text x="{left:.1}" dx="{at}" y="{label}" text-anchor="{anchor}">{name}</text>"##,
            BOTTOM - TOP,
            label - 11.0,
        )?;
    }

    for (power, name) in (1..).zip(DECADES) {
        let y = y(10f64.powi(power));
        writeln!(
            svg,
            r##"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="#d8d8d8"/>
<text x="{LEFT}" dx="-8" y="{y:.1}" dy="4" text-anchor="end">{name}</text>"##
        )?;
    }
    let tick = (length.as_secs() / 75 + 1) * 5;
    for second in (0..=length.as_secs() / tick).map(|index| index * tick) {
        let x = x(Duration::from_secs(second));
        writeln!(
            svg,
            r#"<text x="{x:.1}" y="{BOTTOM}" dy="22" text-anchor="middle">{second} s</text>"#
        )?;
    }

    let step = STEP.max(length / 1000);
    let points: Vec<(f64, Latency)> = (0..)
        .map(|index| step * index)
        .take_while(|since| *since + step <= length)
        .map(|since| (x(since + step / 2), record.latency(start + since..start + since + step)))
        .filter(|(_, latency)| latency.count > 0)
        .collect();
    for (index, (name, colour, micros)) in SERIES.into_iter().enumerate() {
        write!(svg, r#"<polyline fill="none" stroke="{colour}" stroke-width="1.4" points=""#)?;
        for (x, latency) in &points {
            write!(svg, "{x:.1},{:.1} ", y(micros(latency)))?;
        }
        let x = RIGHT - 60.0 - 75.0 * index as f64;
        writeln!(
            svg,
            r#""/>
<path d="M{x} 21h22" stroke="{colour}" stroke-width="3"/><text x="{x}" dx="27" y="26">{name}</text>"#
        )?;
    }
    svg += "</svg>\n";
    Ok(svg)
}
