//! Figures over time, as an SVG: panels above one another, with bands for phases and faults.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;

const WIDTH: f64 = 1200.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 90.0;
const LEGEND_HEIGHT: f64 = 36.0;
const DECADES: [&str; 7] = ["10 µs", "100 µs", "1 ms", "10 ms", "100 ms", "1 s", "10 s"];
const COLOURS: [&str; 4] = ["#0072b2", "#d55e00", "#9a9a9a", "#009e73"];

/// Times are in seconds. Its `Display` is the SVG.
pub struct Plot {
    pub title: String,
    pub length: f64,
    pub shaded: Vec<Range<f64>>,
    /// Each phase's name and start.
    pub phases: Vec<(String, f64)>,
    pub panels: Vec<Panel>,
}

pub struct Panel {
    pub title: &'static str,
    pub scale: Scale,
    /// Each line's name and points.
    pub lines: Vec<(&'static str, Vec<(f64, f64)>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scale {
    /// Logarithmic, for values in microseconds.
    Latency,
    /// From zero to a round number above the largest value.
    Linear,
}

/// The least of 1, 2, 2.5, 5, 10, 20 ... that is at least `value`.
fn round_up(value: f64) -> f64 {
    let decade = 10f64.powf(value.max(1.0).log10().floor());
    [1.0, 2.0, 2.5, 5.0].into_iter().find(|step| step * decade >= value).unwrap_or(10.0) * decade
}

impl Panel {
    fn height(&self) -> f64 {
        LEGEND_HEIGHT + if self.scale == Scale::Latency { 320.0 } else { 120.0 }
    }

    fn draw(&self, f: &mut Formatter<'_>, top: f64, x: impl Fn(f64) -> f64) -> fmt::Result {
        let values = self.lines.iter().flat_map(|(_, points)| points).map(|(_, value)| *value);
        let step = round_up(values.fold(0.0, f64::max) / 4.0);
        let y = |value: f64| {
            let share = match self.scale {
                Scale::Latency => (value.log10() - 1.0) / (DECADES.len() - 1) as f64,
                Scale::Linear => value / (4.0 * step),
            };
            top + self.height() - share.clamp(0.0, 1.0) * (self.height() - LEGEND_HEIGHT)
        };
        let ticks: Vec<(f64, String)> = match self.scale {
            Scale::Latency => (1..).zip(DECADES).map(|(n, s)| (10f64.powi(n), s.into())).collect(),
            Scale::Linear => {
                (0..=4).map(|n| f64::from(n) * step).map(|at| (at, at.to_string())).collect()
            }
        };
        for (value, name) in ticks {
            let y = y(value);
            writeln!(
                f,
                r##"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="#d8d8d8"/>
<text x="{LEFT}" dx="-8" y="{y:.1}" dy="4" text-anchor="end">{name}</text>"##
            )?;
        }
        let legend = top + LEGEND_HEIGHT - 8.0;
        writeln!(
            f,
            r#"<text x="{LEFT}" dx="4" y="{legend}" font-weight="bold">{}</text>"#,
            self.title
        )?;
        let mut left = RIGHT;
        // The first line is drawn last, so that it lies on top.
        for ((name, points), colour) in self.lines.iter().zip(COLOURS).rev() {
            write!(f, r#"<polyline fill="none" stroke="{colour}" stroke-width="1.4" points=""#)?;
            for &(time, value) in points {
                write!(f, "{:.1},{:.1} ", x(time), y(value))?;
            }
            left -= 45.0 + 7.0 * name.len() as f64;
            writeln!(
                f,
                r#""/>
<path d="M{left} {legend}m0-4h22" stroke="{colour}" stroke-width="3"/>
<text x="{left}" dx="27" y="{legend}">{name}</text>"#
            )?;
        }
        Ok(())
    }
}

impl Display for Plot {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let x = |time: f64| LEFT + time / self.length * (RIGHT - LEFT);
        let bottom = TOP + self.panels.iter().map(Panel::height).sum::<f64>();
        let (title, height) = (&self.title, bottom + 40.0);
        writeln!(
            f,
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" font-family="sans-serif" font-size="13">
<rect width="{WIDTH}" height="{height}" fill="white"/>
<text x="{LEFT}" y="26" font-size="17">{title}</text>"#
        )?;
        for band in &self.shaded {
            let (left, right) = (x(band.start), x(band.end));
            writeln!(
                f,
                r##"<path d="M{left:.1} {TOP}H{right:.1}V{bottom}H{left:.1}" fill="#e9eef4"/>"##
            )?;
        }
        for (index, (name, start)) in self.phases.iter().enumerate() {
            // Labels take turns on three lines, since some phases are narrower than their names.
            let (left, label) = (x(*start), TOP - 4.0 - 18.0 * (2 - index % 3) as f64);
            let (anchor, at) = if left > RIGHT - 110.0 { ("end", -4) } else { ("start", 4) };
            writeln!(
                f,
                r##"<path d="M{left:.1} {}V{bottom}" stroke="#aab4be"/>
<text x="{left:.1}" dx="{at}" y="{label}" text-anchor="{anchor}">{name}</text>"##,
                label - 11.0,
            )?;
        }
        let step = round_up(self.length / 16.0);
        for time in (0..=16).map(|n| f64::from(n) * step).filter(|&time| time <= self.length) {
            let x = x(time);
            writeln!(
                f,
                r#"<text x="{x:.1}" y="{bottom}" dy="22" text-anchor="middle">{time} s</text>"#
            )?;
        }
        let mut top = TOP;
        for panel in &self.panels {
            panel.draw(f, top, x)?;
            top += panel.height();
        }
        writeln!(f, "</svg>")
    }
}
