//! Figures from repeated runs, and the tables made of them.

use std::fmt::Write;

use serde::Serialize;

use crate::load::Latency;

/// A column's heading, and which way is bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "better", content = "name", rename_all = "lowercase")]
pub(crate) enum Measure {
    Lower(&'static str),
    Higher(&'static str),
}

impl Measure {
    pub(crate) fn worse(self, a: Spread, b: Spread) -> Spread {
        let worse = match self {
            Measure::Lower(_) => f64::max,
            Measure::Higher(_) => f64::min,
        };
        Spread { median: worse(a.median, b.median), worst: worse(a.worst, b.worst) }
    }

    pub(crate) fn name(self) -> &'static str {
        let (Measure::Lower(name) | Measure::Higher(name)) = self;
        name
    }
}

pub(crate) const RATE: Measure = Measure::Higher("per second");
pub(crate) const P50: Measure = Measure::Lower("p50 us");
pub(crate) const P99: Measure = Measure::Lower("p99 us");
pub(crate) const P999: Measure = Measure::Lower("p99.9 us");
pub(crate) const MAX: Measure = Measure::Lower("max us");
pub(crate) const CPU: Measure = Measure::Lower("CPU s/million");
pub(crate) const CORES: Measure = Measure::Lower("cores");
pub(crate) const SYNCS: Measure = Measure::Lower("syncs/write");
pub(crate) const DISK_BYTES: Measure = Measure::Lower("disk B/write");

#[derive(Debug, Serialize)]
struct Figure {
    /// The binary measured; empty for the disk and for other servers.
    subject: String,
    table: String,
    /// `None` for a key figure: one that stands alone, below the table.
    row: Option<String>,
    measure: Measure,
    /// One for each run.
    values: Vec<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Spread {
    pub median: f64,
    pub worst: f64,
}

impl Figure {
    fn name(&self) -> (&str, &str, Option<&str>, Measure) {
        (&self.subject, &self.table, self.row.as_deref(), self.measure)
    }

    /// With an even number of runs, the median is the worse of the middle two.
    fn spread(&self) -> Spread {
        let mut best_first = self.values.clone();
        best_first.sort_by(f64::total_cmp);
        if let Measure::Higher(_) = self.measure {
            best_first.reverse();
        }
        Spread { median: best_first[best_first.len() / 2], worst: best_first[best_first.len() - 1] }
    }

    fn cell(&self) -> String {
        let Spread { median, worst } = self.spread();
        match self.values.len() {
            1 => number(median),
            _ => format!("{} ({})", number(median), number(worst)),
        }
    }
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Report {
    figures: Vec<Figure>,
}

/// Where one run of one part puts its figures.
pub(crate) struct Sheet<'a> {
    report: &'a mut Report,
    subject: String,
    table: String,
}

impl Sheet<'_> {
    fn push(&mut self, row: Option<&str>, measure: Measure, value: f64) {
        let (subject, table) = (self.subject.clone(), self.table.clone());
        let figures = &mut self.report.figures;
        match figures.iter_mut().find(|f| f.name() == (&subject, &table, row, measure)) {
            Some(figure) => figure.values.push(value),
            None => {
                let row = row.map(str::to_owned);
                figures.push(Figure { subject, table, row, measure, values: vec![value] });
            }
        }
    }

    /// All figures so far, for a run that has long to go.
    pub(crate) fn show(&self) {
        eprint!("{}", self.report.render());
    }

    /// Another table of the same run.
    pub(crate) fn beside(&mut self, title: &str) -> Sheet<'_> {
        self.report.sheet(&self.subject, &format!("{}: {title}", self.table))
    }

    pub(crate) fn put(&mut self, row: &str, measure: Measure, value: f64) {
        self.push(Some(row), measure, value);
    }

    pub(crate) fn latency(&mut self, row: &str, latency: Latency) {
        let Latency { p50, p99, p999, max, .. } = latency;
        for (measure, value) in [(P50, p50), (P99, p99), (P999, p999), (MAX, max)] {
            self.put(row, measure, value);
        }
    }

    pub(crate) fn key(&mut self, measure: Measure, value: f64) {
        self.push(None, measure, value);
    }
}

impl Report {
    pub(crate) fn sheet(&mut self, subject: &str, table: &str) -> Sheet<'_> {
        Sheet { report: self, subject: subject.to_owned(), table: table.to_owned() }
    }

    /// The worst over every table that has this figure, such as each variant of the cycle.
    pub(crate) fn find(&self, subject: &str, row: Option<&str>, of: Measure) -> Option<Spread> {
        self.figures
            .iter()
            .filter(|f| (f.subject.as_str(), f.row.as_deref(), f.measure) == (subject, row, of))
            .map(Figure::spread)
            .reduce(|a, b| of.worse(a, b))
    }

    /// The last run's value.
    pub(crate) fn latest(&self, subject: &str, table: &str, row: &str, of: Measure) -> Option<f64> {
        let figure = self.figures.iter().find(|f| f.name() == (subject, table, Some(row), of))?;
        figure.values.last().copied()
    }

    /// Markdown. Where a figure was measured more than once, it reads "median (worst)".
    pub(crate) fn render(&self) -> String {
        let mut text = String::new();
        for table in distinct(self.figures.iter().map(|f| f.table.as_str())) {
            let (cells, keys): (Vec<_>, Vec<_>) =
                self.figures.iter().filter(|f| f.table == table).partition(|f| f.row.is_some());
            let several = distinct(cells.iter().map(|f| &f.subject)).len() > 1;
            let row = |f: &Figure| f.row.clone().unwrap_or_default();
            let line = |f: &Figure| match several {
                true => format!("{} [{}]", row(f), f.subject),
                false => row(f),
            };
            // The same row of each binary goes on neighbouring lines.
            let order = distinct(cells.iter().map(|f| row(f)));
            let mut cells = cells;
            cells.sort_by_key(|f| order.iter().position(|name| *name == row(f)));
            text += &pivot(table, &cells, line, |f| f.measure.name().to_owned());
            let title = if cells.is_empty() { table } else { "key figures" };
            text += &pivot(title, &keys, |f| f.measure.name().to_owned(), |f| f.subject.clone());
        }
        text
    }
}

fn distinct<T: PartialEq>(items: impl Iterator<Item = T>) -> Vec<T> {
    items.fold(Vec::new(), |mut seen, item| {
        if !seen.contains(&item) {
            seen.push(item);
        }
        seen
    })
}

fn pivot(
    title: &str,
    figures: &[&Figure],
    line_of: impl Fn(&Figure) -> String,
    column_of: impl Fn(&Figure) -> String,
) -> String {
    if figures.is_empty() {
        return String::new();
    }
    let columns = distinct(figures.iter().map(|f| column_of(f)));
    let mut lines = vec![[vec![title.to_owned()], columns.clone()].concat()];
    for line in distinct(figures.iter().map(|f| line_of(f))) {
        let cells = columns.iter().map(|column| {
            let figure = figures.iter().find(|f| line_of(f) == line && column_of(f) == *column);
            figure.map(|f| f.cell()).unwrap_or_default()
        });
        lines.push(std::iter::once(line.clone()).chain(cells).collect());
    }
    markdown(&lines)
}

/// The first line is the heading. The first column is aligned left and the others right.
pub(crate) fn markdown(lines: &[Vec<String>]) -> String {
    let width = |column: usize| lines.iter().map(|line| line[column].len()).max().unwrap_or(0);
    let rule: Vec<String> = (0..lines[0].len()).map(|column| "-".repeat(width(column))).collect();
    let mut text = String::from("\n");
    for line in [&lines[0], &rule].into_iter().chain(&lines[1..]) {
        for (column, cell) in line.iter().enumerate() {
            let width = width(column);
            let _ = match column {
                0 => write!(text, "| {cell:<width$} "),
                _ => write!(text, "| {cell:>width$} "),
            };
        }
        text += "|\n";
    }
    text
}

/// At least three significant digits.
pub(crate) fn number(value: f64) -> String {
    match value.abs() {
        size if size >= 100.0 || size.fract() == 0.0 => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        2.0.. => format!("{value:.2}"),
        _ => format!("{value:.3}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worst_run_is_the_slowest_and_binaries_are_kept_apart() {
        let mut report = Report::default();
        for value in [200.0, 100.0, 300.0] {
            report.sheet("new", "peak").put("connected", RATE, value);
            report.sheet("new", "peak").put("connected", P99, value);
            report.sheet("old", "peak").put("connected", RATE, 1.0);
        }
        let find = |measure| report.find("new", Some("connected"), measure);
        assert_eq!(find(RATE), Some(Spread { median: 200.0, worst: 100.0 }));
        assert_eq!(find(P99), Some(Spread { median: 200.0, worst: 300.0 }));
        assert!(report.render().contains("| connected [new] |  200 (100) | 200 (300) |"));
    }
}
