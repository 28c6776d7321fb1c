//! What a node went through, from its log. Most resyncs end within a second, and asking hundreds
//! of nodes for their status often enough to see them would be a storm of its own.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use crate::clock::Clock;
use crate::outcome::{Cause, Parting, Recovery, Tally};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Event {
    /// It was mirroring, and no longer is.
    Separated(Cause),
    /// The link was lost before mirroring began.
    MeetingEnded,
    /// A verdict that copies at most what changed.
    Reconciling,
    /// A verdict that copies or compares the whole volume.
    Refilling,
    /// Any other verdict.
    Diverged,
    Mirroring,
    /// The peer has asked for this many blocks.
    Sending(u64),
    Level,
    Killed,
}

fn parse(message: &str) -> Option<Event> {
    let starts = |prefixes: &[&str]| prefixes.iter().any(|prefix| message.starts_with(prefix));
    Some(match message {
        "mirroring" => Event::Mirroring,
        "level with the other node" => Event::Level,
        _ if starts(&["separated, "]) => Event::Separated(match message.ends_with("too slowly") {
            true => Cause::TooSlow,
            false => Cause::Other,
        }),
        _ if starts(&["lost the link: "]) => Event::MeetingEnded,
        _ if starts(&["verdict: only one", "verdict: neither", "verdict: both nodes are new"]) => {
            Event::Reconciling
        }
        _ if starts(&["verdict: one node is empty, ", "verdict: one node's disk is an old"]) => {
            Event::Refilling
        }
        _ if starts(&["verdict: "]) => Event::Diverged,
        _ => match message.strip_prefix("resync: ")?.strip_suffix(" to send")?.split_once(' ')?.0 {
            "no" => Event::Sending(0),
            blocks => Event::Sending(blocks.parse().ok()?),
        },
    })
}

pub(super) struct Story {
    log: BufReader<File>,
    /// The daemon may be in the middle of writing a line.
    line: String,
    clock: Clock,
    pub events: Vec<(f64, Event)>,
    /// When it had opened its store.
    starts: Vec<f64>,
}

/// The blocks that a resync set out to send, and the time since the pair was last level.
pub(super) type Sending = (u64, Range<f64>);

/// The story of the time under load.
#[derive(Default)]
pub(super) struct Summary {
    pub tally: Tally,
    /// Not mirroring.
    pub apart: Vec<Range<f64>>,
    /// From a verdict until level, or until interrupted.
    pub resyncing: Vec<Range<f64>>,
    pub partings: Vec<Parting>,
    pub sendings: Vec<Sending>,
    /// `None` if it is not level now.
    pub level_since: Option<f64>,
}

impl Story {
    pub(super) fn open(log: &Path, clock: Clock) -> io::Result<Story> {
        Ok(Story {
            log: BufReader::new(File::open(log)?),
            line: String::new(),
            clock,
            events: vec![],
            starts: vec![],
        })
    }

    pub(super) fn catch_up(&mut self) {
        while self.log.read_line(&mut self.line).is_ok() && self.line.ends_with('\n') {
            if let Some((time, message)) = self.line.trim_end().split_once(' ')
                && let Ok(time) = humantime::parse_rfc3339(time)
            {
                let time = self.clock.time_of(time);
                self.events.extend(parse(message).map(|event| (time, event)));
                self.starts.extend(message.starts_with("opened the store").then_some(time));
            }
            self.line.clear();
        }
    }

    /// The last event that both nodes of a pair log.
    pub(super) fn last(&self) -> Option<Event> {
        let mut events = self.events.iter().map(|&(_, event)| event);
        events.rfind(|event| !matches!(event, Event::Sending(_)))
    }

    /// When it next became level.
    pub(super) fn level_from(&self, start: f64) -> Option<f64> {
        self.events.iter().find(|it| it.0 >= start && it.1 == Event::Level).map(|it| it.0)
    }

    pub(super) fn downs(&self) -> Vec<Range<f64>> {
        let until = |at| self.starts.iter().copied().find(|&it| it > at).unwrap_or(f64::INFINITY);
        self.events.iter().filter(|it| it.1 == Event::Killed).map(|it| it.0..until(it.0)).collect()
    }

    pub(super) fn first(&self, wanted: Event) -> Option<f64> {
        self.events.iter().find(|(_, event)| *event == wanted).map(|&(time, _)| time)
    }
}

/// `next` is when the link is cut again.
pub(super) fn recovery(events: &[(f64, Event)], cut: &Range<f64>, next: f64) -> Recovery {
    let within = |span: Range<f64>| events.iter().filter(move |it| span.contains(&it.0));
    let left = within(cut.clone()).find(|it| matches!(it.1, Event::Separated(_)));
    // A lossy cut may let a pair meet before the heal.
    let at_heal = within(f64::NEG_INFINITY..cut.end).next_back().map(|it| it.1);
    let is_level = at_heal == Some(Event::Level);
    let has_met = is_level || matches!(at_heal, Some(Event::Mirroring | Event::Sending(_)));
    let until = |is_done: bool, wanted: Event| match within(cut.end..next).find(|it| it.1 == wanted)
    {
        _ if is_done => 0.0,
        event => event.map_or(f64::INFINITY, |it| it.0 - cut.end),
    };
    let (met, level) = (until(has_met, Event::Mirroring), until(is_level, Event::Level));
    let sent = |it: &(f64, Event)| if let Event::Sending(blocks) = it.1 { blocks } else { 0 };
    let blocks = within(cut.end..next.min(cut.end + level)).map(sent).sum();
    Recovery { alone: left.map_or(f64::NAN, |it| it.0 - cut.start), met, level, blocks }
}

/// Only what happened within `span` is counted.
pub(super) fn summarise(events: &[(f64, Event)], span: &Range<f64>) -> Summary {
    let mut summary = Summary::default();
    let (mut apart, mut resyncing, mut unlevel) = (None, None, None);
    let mut previous = Event::Level;
    for &(time, event) in events {
        let (tally, counts) = (&mut summary.tally, u64::from(span.contains(&time)));
        match event {
            Event::Separated(_) | Event::Killed => {
                if let (Event::Separated(cause), 1) = (event, counts) {
                    tally.splits += 1;
                    summary.partings.push(Parting { span: time..f64::INFINITY, cause });
                }
                let had_begun = matches!(previous, Event::Mirroring | Event::Sending(_));
                tally.resyncs_cut += counts * u64::from(had_begun && resyncing.is_some());
                apart.get_or_insert(time);
                unlevel.get_or_insert(time);
                summary.level_since = None;
            }
            Event::MeetingEnded => tally.meetings_cut += counts,
            Event::Reconciling | Event::Refilling => drop(resyncing.get_or_insert(time)),
            Event::Diverged => {}
            // The log does not say when a diverged pair's replicas are whole, so those are left out.
            Event::Sending(blocks) => {
                let counts = counts * u64::from(resyncing.is_some());
                tally.resyncs += counts * u64::from(blocks > 0);
                tally.blocks_to_send += counts * blocks;
                summary.sendings.push((blocks, unlevel.unwrap_or(time)..time));
            }
            Event::Mirroring => {
                summary.apart.extend(apart.take().map(|since| since..time));
                if let Some(Parting { span, .. }) = summary.partings.last_mut() {
                    span.end = span.end.min(time);
                }
            }
            Event::Level => {
                unlevel = None;
                summary.level_since.get_or_insert(time);
            }
        }
        use Event::{Mirroring, Reconciling, Refilling, Sending};
        if !matches!(event, Reconciling | Refilling | Mirroring | Sending(_)) {
            summary.resyncing.extend(resyncing.take().map(|since| since..time));
        }
        previous = event;
    }
    summary.apart.extend(apart.map(|since| since..f64::INFINITY));
    summary.resyncing.extend(resyncing.map(|since| since..f64::INFINITY));
    let within =
        |spell: &Range<f64>| (spell.end.min(span.end) - spell.start.max(span.start)).max(0.0);
    summary.tally.resync_seconds = summary.resyncing.iter().map(within).sum();
    summary
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resync_that_is_cut_and_resumed_is_told_from_the_log() {
        let log = [
            "separated, with 1 write(s) in flight: the other node fell silent",
            "lost the link: the other node fell silent",
            "verdict: only one side wrote alone, so it is the source",
            "mirroring",
            "resync: 300 blocks (1.2 MiB) to send",
            "separated, with 0 write(s) in flight: the connection was closed",
            "verdict: only one side wrote alone, so it is the source",
            "mirroring",
            "resync: 1 block (4 KiB) to send",
            "level with the other node",
        ];
        let events = Vec::from_iter((0..).map(f64::from).zip(log.map(|it| parse(it).unwrap())));
        let summary = summarise(&events, &(0.0..20.0));
        let Tally { splits, meetings_cut, resyncs, resyncs_cut, .. } = summary.tally;
        assert_eq!([splits, meetings_cut, resyncs, resyncs_cut], [2, 1, 2, 1]);
        assert_eq!(summary.apart, [0.0..3.0, 5.0..7.0]);
        assert_eq!(summary.resyncing, [2.0..5.0, 6.0..9.0]);
        assert_eq!(summary.sendings, [(300, 0.0..4.0), (1, 0.0..8.0)]);
        assert_eq!(summary.level_since, Some(9.0));
        let [first, second] = [(-1.0..1.5, 4.5), (4.5..5.5, 20.0)].map(|(cut, next)| {
            let Recovery { alone, met, level, blocks } = recovery(&events, &cut, next);
            (alone, met, level, blocks)
        });
        assert_eq!([first, second], [(1.0, 1.5, f64::INFINITY, 300), (0.5, 1.5, 3.5, 1)]);
    }
}
