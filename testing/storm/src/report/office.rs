//! What head office saw.

use super::Storm;
use crate::meter::{Counter, Use};
use crate::office::Survey;

/// The clocks of two machines differ by less.
const SLACK_SECONDS: f64 = 0.1;

pub(super) fn csv(storm: &Storm) -> String {
    let line = |it: &Survey| {
        let span = it.at..it.at + it.seconds;
        let sum = Use::sum(&Vec::from_iter(storm.meters().map(|meter| meter.during(&span))));
        let (busy, withheld) = (sum.busy_percent(), sum.share(Counter::Stolen) * 100.0);
        format!("{:.1},{:.2},{},{busy:.0},{withheld:.0}\n", it.at, it.seconds, it.silent.len())
    };
    "at_s,seconds,silent_nodes,machines_cpu_percent,withheld_percent\n".to_owned()
        + &String::from_iter(storm.surveys.iter().map(line))
}

/// A line for each node that was running, and yet gave this survey no status.
pub(super) fn unanswered(storm: &Storm, survey: &Survey) -> Vec<String> {
    let (from, until) = (survey.at - SLACK_SECONDS, survey.at + survey.seconds + SLACK_SECONDS);
    let line = |(pair, side, why): &(u16, usize, String)| {
        let node = storm.outcomes.iter().find(|it| (it.pair, it.side) == (*pair, *side))?;
        let was_down = node.figures.downs.iter().any(|it| it.start < until && from < it.end);
        (!was_down).then(|| format!("{} at {:.1} s: {why}", node.name(), survey.at))
    };
    survey.silent.iter().filter_map(line).collect()
}
