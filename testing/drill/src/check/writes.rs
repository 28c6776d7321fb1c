//! The round's writes, with what is known about each.

use std::collections::HashMap;
use std::ops::Range;

use twinvol_load::{SECTORS_PER_BLOCK, Tag};

use super::timeline::Timeline;
use crate::record::{Action, NEVER, NODES, Node, Outcome, Round, Time, What};

/// The opening image counts as written at this time, and outdated images as finished before it.
pub(super) const OPENING: Time = 2;

#[derive(Debug)]
pub(super) struct Write {
    pub(super) node: Node,
    pub(super) span: Range<u32>,
    pub(super) start: Time,
    pub(super) acknowledged: Option<Time>,
    pub(super) abandoned: bool,
    zeros: bool,
    is_trim: bool,
    /// The latest time at which it can have come into effect.
    pub(super) end: Time,
    /// From when it is known to be in both volumes.
    pub(super) shared: Time,
    /// The separation within which it was both sent and acknowledged.
    pub(super) alone_in: Option<usize>,
    /// An operator may have moved it from the volume to a copy.
    pub(super) overruled: bool,
}

impl Write {
    pub(super) fn blocks(&self) -> Range<u32> {
        self.span.start / SECTORS_PER_BLOCK..self.span.end.div_ceil(SECTORS_PER_BLOCK)
    }
}

pub(super) struct Writes<'a> {
    round: &'a Round,
    pub(super) all: Vec<Write>,
    by_tag: HashMap<Tag, usize>,
    zeroings_by_sector: HashMap<u32, Vec<usize>>,
    by_block: HashMap<u32, Vec<usize>>,
}

impl<'a> Writes<'a> {
    pub(super) fn new(round: &'a Round, timeline: &Timeline) -> Self {
        let (mut all, mut by_tag) = (Vec::new(), HashMap::new());
        let mut zeroings_by_sector: HashMap<u32, Vec<usize>> = HashMap::new();
        let mut by_block: HashMap<u32, Vec<usize>> = HashMap::new();
        for request in &round.requests {
            let Action::Write(value) = request.action else { continue };
            if value == Tag::ZEROS {
                for sector in request.span() {
                    zeroings_by_sector.entry(sector).or_default().push(all.len());
                }
            } else {
                by_tag.insert(value, all.len());
            }
            request.blocks().for_each(|block| by_block.entry(block).or_default().push(all.len()));
            let (node, start) = (request.node, request.start);
            let acknowledged = request.acknowledged().then_some(request.end);
            let shared = acknowledged.map_or(NEVER, |end| timeline.shared_at(node, start, end));
            all.push(Write {
                node,
                span: request.span(),
                start,
                acknowledged,
                abandoned: request.outcome == Outcome::Abandoned,
                zeros: value == Tag::ZEROS,
                is_trim: request.is_trim,
                end: acknowledged.unwrap_or_else(|| timeline.expiry(request)),
                shared,
                alone_in: acknowledged.and_then(|end| timeline.separation_around(start, end)),
                overruled: false,
            });
        }
        let mut writes = Writes { round, all, by_tag, zeroings_by_sector, by_block };
        for index in 0..writes.all.len() {
            writes.all[index].overruled = writes.may_be_overruled(&writes.all[index]);
        }
        writes
    }

    /// The loser's writes give way. In a merge, so does the winner's trim where it found a hole.
    fn may_be_overruled(&self, write: &Write) -> bool {
        self.round.events.iter().any(|event| {
            let What::Resolve { loser, .. } = event.what else { return false };
            write.start < event.end
                && write.shared > event.start
                && (loser.is_none_or(|it| it == write.node)
                    || write.blocks().any(|block| !self.changes(write, block)))
        })
    }

    pub(super) fn to_block(&self, block: u32) -> impl Iterator<Item = &Write> {
        self.by_block.get(&block).into_iter().flatten().map(|&index| &self.all[index])
    }

    /// Whether `block` must count as written by `write`. A trim of a hole changes nothing.
    pub(super) fn changes(&self, write: &Write, block: u32) -> bool {
        if !write.is_trim {
            return true;
        }
        let mut sectors = block * SECTORS_PER_BLOCK..(block + 1) * SECTORS_PER_BLOCK;
        let filled = |it: &&Write| !it.zeros && it.shared < write.start;
        let opened_with_data =
            sectors.any(|at| self.round.opening.image[at as usize] != Tag::ZEROS);
        let last_filled = self.to_block(block).filter(filled).map(|it| it.start).max();
        last_filled.or(opened_with_data.then_some(0)).is_some_and(|since| {
            let mut others = self.to_block(block).filter(|it| !std::ptr::eq(*it, write));
            !others.any(|it| it.zeros && since < it.end && it.start < write.end)
        })
    }

    pub(super) fn with_tag(&self, value: Tag) -> Option<&Write> {
        self.by_tag.get(&value).map(|&index| &self.all[index])
    }

    /// The writes that may be why `sector` holds `value`.
    pub(super) fn of(&self, sector: u32, value: Tag) -> impl Iterator<Item = &Write> {
        let zeroings = (value == Tag::ZEROS).then(|| self.zeroings_by_sector.get(&sector));
        let zeroings = zeroings.flatten().into_iter().flatten().map(|&index| &self.all[index]);
        zeroings.chain(self.with_tag(value))
    }

    /// The latest time at which `sector` can have been given `value` by a write sent before
    /// `seen_by`; `None` if nothing explains the value.
    pub(super) fn written_by(&self, sector: u32, value: Tag, seen_by: Time) -> Option<Time> {
        if let Some(write) = self.with_tag(value) {
            return (write.span.contains(&sector) && write.start <= seen_by).then_some(write.end);
        }
        let zeroings = self.of(sector, value).filter(|write| write.start <= seen_by);
        let zeroed = zeroings.map(|write| write.end).max();
        let opening = &self.round.opening;
        let holds = |image: &Vec<Tag>| image[sector as usize] == value;
        let opened = holds(&opening.image);
        zeroed
            .or(opened.then_some(OPENING))
            .or_else(|| opening.outdated.iter().flatten().any(holds).then_some(OPENING - 1))
    }

    /// For the first separation in which both nodes acknowledged writes, when each first did.
    pub(super) fn both_wrote_alone(&self) -> Option<[Time; 2]> {
        let mut first: HashMap<usize, [Time; 2]> = HashMap::new();
        let counts = |write: &&Write| write.blocks().any(|block| self.changes(write, block));
        for write in self.all.iter().filter(counts) {
            if let Some(separation) = write.alone_in {
                let time = &mut first.entry(separation).or_insert([NEVER; 2])[write.node];
                *time = write.end.min(*time);
            }
        }
        first.into_values().filter(|times| NODES.iter().all(|&node| times[node] != NEVER)).min()
    }

    pub(super) fn describe(&self, value: Tag) -> String {
        match (value, self.with_tag(value)) {
            (Tag::ZEROS, _) => "zeros".into(),
            (Tag::GARBAGE, _) => "garbage".into(),
            (Tag::UNKNOWN, _) => "an error".into(),
            (_, None) => format!("write #{} of an earlier round", value.0),
            (_, Some(Write { node, start, acknowledged, .. })) => format!(
                "write #{} (node {node}, sent {start}, acknowledged {acknowledged:?})",
                value.0
            ),
        }
    }
}
