//! The log's events as sentences.

use twinvol_mirror::{Act, Asker, Means, Outcome};

use super::Event;
use crate::daemon::notices::loss;
use crate::units::blocks;

/// One line, safe for a terminal whatever has been done to the log.
pub(crate) fn line(event: &Event) -> String {
    let unknown = || serde_json::Value::from(event.facts.clone()).to_string();
    let sentence = event.act().map_or_else(unknown, |act| describe(&act));
    format!("{}  {:<17}  {sentence}", event.time, event.name).replace(char::is_control, "?")
}

fn describe(act: &Act) -> String {
    match act {
        Act::Start { changed_blocks, in_flight_blocks, missing_blocks } => {
            format!(
                "the daemon started{}",
                apart(*changed_blocks, *in_flight_blocks, *missing_blocks)
            )
        }
        Act::Stop {} => "the daemon stopped cleanly".into(),
        Act::Cut { cause, changed_blocks, in_flight_blocks, missing_blocks, .. } => {
            format!(
                "{}{}",
                loss(*cause),
                apart(*changed_blocks, *in_flight_blocks, *missing_blocks)
            )
        }
        Act::LoneGeneration { generation, .. } => format!("{generation}: began to write alone"),
        Act::Verdict { rule, outcome, changed_blocks, peer_changed_blocks } => format!(
            "{}: {rule}; this node wrote {}, the other {}",
            match outcome {
                Outcome::Automatic => "automatic",
                Outcome::Diverged => "diverged",
                Outcome::Refused => "refused",
            },
            blocks(*changed_blocks),
            blocks(*peer_changed_blocks)
        ),
        Act::SharedGeneration { generation, by, source, receive_blocks, send_blocks, .. } => {
            format!(
                "{generation}: {}; {} to receive, {} to send",
                match by {
                    Means::Resync => format!("resync from {source}"),
                    Means::Resolve => format!("resolved for {source}"),
                    Means::AutoMerge => "merged without an operator, as nothing overlaps".into(),
                },
                blocks(*receive_blocks),
                blocks(*send_blocks)
            )
        }
        Act::Level { moved_blocks } => format!("level, after moving {}", blocks(*moved_blocks)),
        Act::Resolve {
            asker,
            winner,
            loser,
            merge,
            force,
            to_loser_blocks,
            copy,
            copy_blocks,
            ..
        } => {
            format!(
                "{} {} {winner}{}; {loser} receives {}{}",
                who(asker.as_ref()),
                if *merge { "merged both sides, overlaps going to" } else { "chose" },
                if *force { ", by force" } else { "" },
                blocks(*to_loser_blocks),
                kept(copy.as_deref(), *copy_blocks)
            )
        }
        Act::Undone { generation, copy } => format!(
            "{generation} never reached the other node, and is undone{}",
            copy.as_ref().map(|id| format!(", with its resolve and copy {id}")).unwrap_or_default()
        ),
        Act::Revert { asker, missing_blocks, copy, copy_blocks } => format!(
            "{} went back to the last whole image, with {} still owed{}",
            who(asker.as_ref()),
            blocks(*missing_blocks),
            kept(copy.as_deref(), *copy_blocks)
        ),
        Act::Fork { missing_blocks, copy, copy_blocks } => format!(
            "a client wrote on the last whole image, with {} still owed{}",
            blocks(*missing_blocks),
            kept(copy.as_deref(), *copy_blocks)
        ),
        Act::Copy { copy, writer, copy_blocks } => {
            format!("copy {copy} keeps {} that {writer} wrote", blocks(*copy_blocks))
        }
        Act::Release { asker, copy, writer, copy_blocks } => format!(
            "{} destroyed copy {copy}, with {} that {writer} wrote",
            who(asker.as_ref()),
            blocks(*copy_blocks)
        ),
        Act::DoubtCopy { copy, copy_blocks } => {
            format!("copy {copy} keeps {} that a crash left in doubt", blocks(*copy_blocks))
        }
        Act::GivenUp { copy: Some(copy) } => {
            format!("for lack of space, copy {copy} now keeps only its writer's own blocks here")
        }
        Act::GivenUp { copy: None } => "for lack of space, the last whole image was dropped".into(),
        Act::Missed { entries } => {
            format!("{entries} entries were dropped while the log could not be written")
        }
        Act::Torn { bytes } => format!("cut off {bytes} bytes that a crash had left unfinished"),
        Act::Break { expected_entries, .. } => {
            format!("the log was cut short, replaced or removed; it had {expected_entries} entries")
        }
    }
}

fn who(asker: Option<&Asker>) -> String {
    asker.map_or("somebody".into(), |asker| format!("{asker} on node {}", asker.node))
}

fn kept(copy: Option<&str>, count: u64) -> String {
    copy.map(|copy| format!("; copy {copy} keeps {}", blocks(count))).unwrap_or_default()
}

fn apart(changed: u64, in_flight: u64, missing: u64) -> String {
    let counts = [(changed, "written alone"), (in_flight, "in flight"), (missing, "missing")];
    let counts = counts.into_iter().filter(|(count, _)| *count > 0);
    counts.map(|(count, what)| format!("; {} {what}", blocks(count))).collect()
}
