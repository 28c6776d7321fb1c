//! Which way data may flow. One pure function, which both nodes evaluate on the same facts.
//!
//! Clocks and amounts written decide nothing. When the histories make no sense, it refuses.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Identity;
use crate::ledger::backups::{WriteOff, is_written_off};
use crate::ledger::history::{GenerationId, History};
use crate::seat::Seat;

/// What a node says of itself that stays true for a whole meeting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub(crate) identity: Identity,
    pub(crate) disk_id: u64,
    pub(crate) history: History,
    /// The number of its last mirrored write in the base.
    pub(crate) last_write: u64,
    /// It knows that the peer's disk had every write up to this number.
    pub(crate) confirmed: u64,
    /// It has been running since it mirrored in the base. So it is no backup, and holds every write
    /// that was acknowledged there.
    pub(crate) stayed_up: bool,
    /// It stayed up, and had clients when the meeting began.
    pub(crate) in_service: bool,
    /// Its files are copies of those that last mirrored, so it may be a restored backup.
    pub(crate) moved: bool,
    /// It was missing no block when the meeting began.
    pub(crate) whole: bool,
    pub(crate) write_offs: Vec<WriteOff>,
    /// To be written off if the peer's disk has been replaced.
    pub(crate) forgone: Option<WriteOff>,
    pub(crate) auto_merge: bool,
}

/// What a node says of itself that its clients can change during a meeting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Flags {
    /// It has written alone since the base.
    pub(crate) wrote: bool,
    /// It went back to an image that lacks acknowledged writes.
    pub(crate) forked: bool,
    /// It is missing blocks.
    pub(crate) incomplete: bool,
    /// It has no room to mirror.
    pub(crate) full: bool,
    pub(crate) clients: u32,
    /// Its newest generation.
    pub(crate) tip: Option<GenerationId>,
}

/// How two nodes' histories are related.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Relation {
    /// They are not two halves of one pair, for this reason.
    Strangers(Rule),
    BothNew,
    /// This node has an empty disk.
    New(Seat),
    /// This node has an earlier state of its disk, such as a backup. Its marks then say nothing of
    /// what it lacks.
    Old(Seat),
    /// The usual case: both go on from their last session, so their marks show all that may differ.
    SameBase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// Data may flow from `source` without an operator.
    Automatic { rule: Rule, source: Seat },
    /// Either direction would overwrite acknowledged writes, so an operator must choose.
    Diverged(Rule),
    /// No direction is safe.
    Refuse(Rule),
}

/// Why two nodes cannot be a pair, whatever their histories.
pub(crate) fn mismatch(a: &Standing, b: &Standing) -> Option<Rule> {
    if a.identity.volume != b.identity.volume {
        Some(Rule::OtherVolume)
    } else if a.identity.size_bytes != b.identity.size_bytes {
        Some(Rule::OtherSize)
    } else if a.identity.node == b.identity.node || a.disk_id == b.disk_id {
        Some(Rule::SameNode)
    } else {
        None
    }
}

/// Whether `node` lacks writes of their common base, and a crash is not the reason. A crash loses
/// only writes that the node has not confirmed.
fn lacks_writes(node: &Standing, peer: &Standing) -> bool {
    // Copied files that lack any write at all are taken for a backup. They may only have been moved
    // after a crash, and that mistake usually costs just a comparison of hashes. But an incomplete
    // peer cannot be the source, so there it would stop the pair.
    let is_restored = node.moved && peer.whole;
    node.last_write < if is_restored { peer.last_write } else { peer.confirmed }
}

pub(crate) fn relate(nodes: &[Standing; 2]) -> Relation {
    let [first, second] = nodes;
    if let Some(rule) = mismatch(first, second) {
        return Relation::Strangers(rule);
    }
    match (first.history.base(), second.history.base()) {
        (None, None) => Relation::BothNew,
        (None, Some(_)) => Relation::New(Seat::First),
        (Some(_), None) => Relation::New(Seat::Second),
        (Some(a), Some(b)) if a == b => {
            match (lacks_writes(first, second), lacks_writes(second, first)) {
                (false, false) => Relation::SameBase,
                (true, false) => Relation::Old(Seat::First),
                (false, true) => Relation::Old(Seat::Second),
                (true, true) => Relation::Strangers(Rule::NoSharedHistory),
            }
        }
        (Some(a), Some(b)) => match (second.history.has_passed(a), first.history.has_passed(b)) {
            (true, false) => Relation::Old(Seat::First),
            (false, true) => Relation::Old(Seat::Second),
            (false, false) | (true, true) => Relation::Strangers(Rule::NoSharedHistory),
        },
    }
}

/// Where blocks that were only in flight come from: the only node in service, whose clients the
/// next cut would otherwise leave without them, or else the one whose log reaches further.
pub(crate) fn source_of_doubt(nodes: &[Standing; 2]) -> Seat {
    let [first, second] = nodes.each_ref().map(|node| (node.in_service, node.last_write));
    if second > first { Seat::Second } else { Seat::First }
}

pub(crate) fn judge(nodes: &[Standing; 2], flags: &[Flags; 2]) -> Verdict {
    let automatic = |rule, source| Verdict::Automatic { rule, source };
    match relate(nodes) {
        Relation::Strangers(rule) => Verdict::Refuse(rule),
        Relation::BothNew => automatic(Rule::BothNew, Seat::First),
        Relation::New(seat) | Relation::Old(seat) if flags[seat.other()].incomplete => {
            Verdict::Refuse(Rule::NoWholeSource)
        }
        Relation::New(new) => automatic(Rule::EmptyDisk, new.other()),
        Relation::Old(old) => {
            let current = old.other();
            // A backup may hold lone writes that have long since been reconciled.
            let known = flags[old].tip.is_some_and(|tip| nodes[current].history.contains(tip));
            let has_own_writes = (flags[old].wrote && !known) || is_written_off(nodes, old);
            if has_own_writes || flags[current].forked {
                Verdict::Diverged(Rule::OldDiskWrote)
            } else {
                automatic(Rule::OldDisk, current)
            }
        }
        Relation::SameBase if flags[0].forked || flags[1].forked => Verdict::Diverged(Rule::Forked),
        Relation::SameBase => match (flags[0].wrote, flags[1].wrote) {
            (false, false) => automatic(Rule::NeitherWrote, source_of_doubt(nodes)),
            (true, false) => automatic(Rule::OneWrote, Seat::First),
            (false, true) => automatic(Rule::OneWrote, Seat::Second),
            (true, true) => Verdict::Diverged(Rule::BothWrote),
        },
    }
}

impl Verdict {
    pub(crate) fn rule(self) -> Rule {
        match self {
            Verdict::Automatic { rule, .. } | Verdict::Diverged(rule) | Verdict::Refuse(rule) => {
                rule
            }
        }
    }
}

/// The line of the verdict table that applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    BothNew,
    NeitherWrote,
    OneWrote,
    EmptyDisk,
    OldDisk,
    BothWrote,
    Forked,
    OldDiskWrote,
    NoWholeSource,
    OtherVolume,
    OtherSize,
    SameNode,
    NoSharedHistory,
}

impl Rule {
    pub const ALL: [Rule; 13] = [
        Rule::BothNew,
        Rule::NeitherWrote,
        Rule::OneWrote,
        Rule::EmptyDisk,
        Rule::OldDisk,
        Rule::BothWrote,
        Rule::Forked,
        Rule::OldDiskWrote,
        Rule::NoWholeSource,
        Rule::OtherVolume,
        Rule::OtherSize,
        Rule::SameNode,
        Rule::NoSharedHistory,
    ];
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Rule::BothNew => "both nodes are new, so there is nothing to copy",
            Rule::NeitherWrote => "neither side wrote alone",
            Rule::OneWrote => "only one side wrote alone, so it is the source",
            Rule::EmptyDisk => "one node is empty, and is filled from the other",
            Rule::OldDisk => {
                "one node's disk is an old one, and is brought level by comparing hashes"
            }
            Rule::BothWrote => "both sides wrote alone",
            Rule::Forked => {
                "one node went back to its last whole image, which lacks acknowledged writes"
            }
            Rule::OldDiskWrote => {
                "one node's disk is an old one, and may hold writes that the other lacks; every \
                 block with data counts as written by the newer side"
            }
            Rule::NoWholeSource => {
                "one node is empty or old, and the other is still missing blocks; bring back the \
                 disk that has them, or run `twinvol revert` on the incomplete node, or if it has no \
                 whole image, save what it has with `twinvol export --zero-unreadable`"
            }
            Rule::OtherVolume => "the peer serves another volume; check both nodes' peer addresses",
            Rule::OtherSize => {
                "the peer's volume has another size; create the new node again with the same size"
            }
            Rule::SameNode => {
                "the peer has this node's name, or is a copy of its directory; create it with \
                 `twinvol init` under its own name"
            }
            Rule::NoSharedHistory => {
                "the nodes share no history; export whichever is not wanted, then start it with \
                 an empty data directory"
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::history::{Base, Generation, Kind};

    fn standing(node: &str, bases: &[(u64, u64)], (last_write, confirmed): (u64, u64)) -> Standing {
        let mut history = History::default();
        for &(id, ordinal) in bases {
            let id = GenerationId(id);
            let kind = Kind::Shared(Base { id, lineage: GenerationId(1), ordinal });
            history.push(Generation { id, parent: None, kind, began_unix_seconds: 0 });
        }
        let identity = Identity { volume: "v".into(), node: node.into(), size_bytes: 4096 };
        let disk_id = node.len() as u64;
        Standing {
            identity,
            disk_id,
            history,
            last_write,
            confirmed,
            stayed_up: false,
            in_service: false,
            moved: false,
            whole: true,
            write_offs: Vec::new(),
            forgone: None,
            auto_merge: false,
        }
    }

    fn every_state(node: &str) -> Vec<(Standing, Flags)> {
        let histories: [&[_]; 5] =
            [&[], &[(1, 0)], &[(1, 0), (2, 1)], &[(1, 0), (3, 1)], &[(9, 40)]];
        let mut states = Vec::new();
        for bases in histories {
            for progress in [(0, 0), (5, 3), (4, 4)] {
                for bits in 0..8 {
                    let (wrote, forked, incomplete) = (bits & 1 != 0, bits & 2 != 0, bits & 4 != 0);
                    let flags = Flags { wrote, forked, incomplete, ..Flags::default() };
                    states.push((standing(node, bases, progress), flags));
                }
            }
        }
        states
    }

    #[test]
    fn swapping_the_nodes_mirrors_the_verdict_and_no_writer_is_overwritten() {
        for (a, a_flags) in every_state("a") {
            for (b, b_flags) in every_state("bb") {
                let (nodes, flags) = ([a.clone(), b.clone()], [a_flags, b_flags]);
                let verdict = judge(&nodes, &flags);
                let swapped = judge(&[b.clone(), a.clone()], &[b_flags, a_flags]);
                let Verdict::Automatic { rule, source } = verdict else {
                    assert_eq!(verdict, swapped);
                    continue;
                };
                let tie = rule == Rule::BothNew
                    || (rule == Rule::NeitherWrote && a.last_write == b.last_write);
                assert_eq!(
                    swapped,
                    Verdict::Automatic { rule, source: if tie { source } else { source.other() } }
                );
                let target = source.other();
                assert!(!flags[target].wrote || nodes[target].history.base().is_none());
            }
        }
    }
}
