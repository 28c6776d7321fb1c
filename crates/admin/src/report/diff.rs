//! What each side wrote: when, how much and where. Scripts rely on these fields, as on the report's.
//!
//! The node hands over its sets without copying them, and all counting is done here, off its thread.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use twinvol_mirror::{Access, Answer, Command, Overlap, Refusal, Rule, Side, Whose};
use twinvol_store::{BLOCK_BYTES, offset_of};

use super::partitions::{self, Damage, Scheme, Table};
use super::{Range, Report};

const MAX_REGIONS: u32 = 512;

/// A node that answers from another thread.
pub trait RunningNode {
    fn report(&self) -> Result<Report>;
    fn command(&self, command: Command) -> Result<Answer>;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Diff {
    /// `None`, like `overlap`, while this node is merely separated.
    pub rule: Option<Rule>,
    /// Why the volume is exclusive, if it is. A merge then needs `--force`.
    pub exclusive: Option<String>,
    pub size_bytes: u64,
    /// The length of each of `regions`. The last may be shorter.
    pub region_bytes: u64,
    /// Both, in the order of their names; or while separated, this node alone.
    pub sides: Vec<SideReport>,
    /// What both sides wrote.
    pub overlap: Option<Changes>,
    /// One if the sides agree, one for each if they do not, and none if no side has a table.
    pub tables: Vec<TableReport>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SideReport {
    pub node: String,
    pub clients: u32,
    /// A client holds this side's version.
    pub holds: bool,
    /// By that node's own clock.
    pub first_write_unix_seconds: Option<u64>,
    pub last_write_unix_seconds: Option<u64>,
    #[serde(flatten)]
    pub changes: Changes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Changes {
    pub changed_blocks: u64,
    /// How many of them lie in each of at most 512 equal parts of the volume.
    pub regions: Vec<u64>,
    pub ranges: Vec<Range>,
    /// There are more ranges than were asked for.
    pub ranges_truncated: bool,
}

/// Every side's writes, divided up by one partition table.
#[derive(Debug, Serialize, Deserialize)]
pub struct TableReport {
    /// The sides that have this table.
    pub nodes: Vec<String>,
    /// `None` if they have no table, or none that can be used.
    pub scheme: Option<Scheme>,
    /// Why it cannot be used.
    pub damage: Option<String>,
    pub partitions: Vec<PartitionReport>,
    /// In no partition: the table itself, and the gaps.
    pub outside: Tally,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PartitionReport {
    pub number: u32,
    pub name: String,
    pub offset: u64,
    pub length: u64,
    /// A block that straddles two partitions counts in both.
    #[serde(flatten)]
    pub tally: Tally,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Tally {
    /// In the order of `sides`.
    pub changed_blocks: Vec<u64>,
    pub overlap_blocks: u64,
}

/// Fails with [`Refusal::NotDiverged`] while the pair is mirroring.
pub fn gather(node: &impl RunningNode, max_ranges: usize) -> Result<Diff> {
    let status = node.report()?.status;
    let (rule, sides) = sides(node)?;
    let overlap = sides.get(1).map(|second| Overlap::new(&sides[0].changed, &second.changed));

    let mut tables = Vec::new();
    for side in &sides {
        let whose = if side.node == status.node { Whose::Own } else { Whose::Peers };
        tables.push((vec![side.node.clone()], read_table(node, whose, status.size_bytes)?));
    }
    tables.dedup_by(|second, first| {
        let same = first.1 == second.1;
        first.0.extend(second.0.iter().filter(|_| same).cloned());
        same
    });
    if let [(_, Ok(None))] = tables[..] {
        tables.clear();
    }
    let changed = sides.iter().map(|side| side.changed.clone().into()).collect();
    let counter = Counter { sides: changed, overlap: overlap.as_ref() };
    let tables = tables.into_iter().map(|(nodes, table)| counter.divide(nodes, table)).collect();

    let volume_blocks = blocks_of(&(0..status.size_bytes)).end;
    let region_blocks = volume_blocks.div_ceil(MAX_REGIONS);
    let changes = |blocks: &Overlap| Changes::new(blocks, volume_blocks, region_blocks, max_ranges);
    let report = |side: &Side| SideReport {
        node: side.node.clone(),
        clients: side.clients,
        holds: side.holds,
        first_write_unix_seconds: side.first_write_unix_seconds,
        last_write_unix_seconds: side.last_write_unix_seconds,
        changes: changes(&side.changed.clone().into()),
    };
    Ok(Diff {
        rule,
        exclusive: (status.access == Access::Exclusive).then_some(status.access_reason),
        size_bytes: status.size_bytes,
        region_bytes: offset_of(region_blocks),
        sides: sides.iter().map(report).collect(),
        overlap: overlap.as_ref().map(changes),
        tables,
    })
}

pub fn sides(node: &impl RunningNode) -> Result<(Option<Rule>, Vec<Side>)> {
    let is_merely_separated = |error: &anyhow::Error| {
        use Refusal::{Interrupted, NoLink, NotDiverged};
        matches!(error.downcast_ref(), Some(NoLink | NotDiverged | Interrupted))
    };
    let answer = match node.command(Command::Compare) {
        Err(error) if is_merely_separated(&error) => node.command(Command::OwnSide),
        answer => answer,
    };
    Ok(match answer? {
        Answer::Compared(comparison) => (Some(comparison.rule), comparison.sides().into()),
        Answer::OwnSide(side) => (None, vec![*side]),
        other => unreachable!("{other:?} has no sides"),
    })
}

fn read_table(
    node: &impl RunningNode,
    whose: Whose,
    size: u64,
) -> Result<Result<Option<Table>, Damage>> {
    let mut failure = None;
    let table =
        partitions::read(size, &mut |block| match node.command(Command::Peek { whose, block }) {
            Ok(Answer::Peeked(data)) => data,
            Ok(other) => unreachable!("{other:?} is no block"),
            Err(error) => {
                failure = Some(error);
                None
            }
        });
    failure.map_or(Ok(table), Err)
}

/// The blocks that these bytes of the volume touch.
pub fn blocks_of(bytes: &std::ops::Range<u64>) -> std::ops::Range<u32> {
    let number = |block| u32::try_from(block).expect("it is inside the volume");
    number(bytes.start / BLOCK_BYTES as u64)..number(bytes.end.div_ceil(BLOCK_BYTES as u64))
}

impl Changes {
    fn new(blocks: &Overlap, volume_blocks: u32, region_blocks: u32, max_ranges: usize) -> Changes {
        let mut all = blocks.first_ranges(max_ranges.saturating_add(1)).into_iter().map(|range| {
            Range { offset: offset_of(range.start), length: offset_of(range.end - range.start) }
        });
        let starts = (0..volume_blocks).step_by(region_blocks as usize);
        let regions =
            Vec::from_iter(starts.map(|start| blocks.count(start..start + region_blocks)));
        Changes {
            changed_blocks: regions.iter().sum(),
            regions,
            ranges: all.by_ref().take(max_ranges).collect(),
            ranges_truncated: all.next().is_some(),
        }
    }
}

struct Counter<'a> {
    sides: Vec<Overlap>,
    overlap: Option<&'a Overlap>,
}

impl Counter<'_> {
    fn tally(&self, count: impl Fn(&Overlap) -> u64) -> Tally {
        Tally {
            changed_blocks: self.sides.iter().map(&count).collect(),
            overlap_blocks: self.overlap.map_or(0, count),
        }
    }

    fn divide(&self, nodes: Vec<String>, table: Result<Option<Table>, Damage>) -> TableReport {
        let damage = table.as_ref().err().map(Damage::to_string);
        let (scheme, partitions) = table.ok().flatten().map(|t| (t.scheme, t.partitions)).unzip();
        let partitions = partitions.unwrap_or_default();

        // A hostile table's partitions may overlap, and no block may be taken off twice.
        let mut covered = Vec::from_iter(partitions.iter().map(|p| blocks_of(&p.bytes)));
        covered.sort_unstable_by_key(|blocks| blocks.start);
        covered.dedup_by(|next, run| {
            let joins = next.start <= run.end;
            run.end = if joins { run.end.max(next.end) } else { run.end };
            joins
        });
        let inside = |set: &Overlap| covered.iter().map(|run| set.count(run.clone())).sum::<u64>();

        let partitions = partitions.into_iter().map(|partition| PartitionReport {
            number: partition.number,
            offset: partition.bytes.start,
            length: partition.bytes.end - partition.bytes.start,
            tally: self.tally(|set| set.count(blocks_of(&partition.bytes))),
            name: partition.name,
        });
        let (partitions, outside) =
            (partitions.collect(), self.tally(|set| set.count_all() - inside(set)));
        TableReport { nodes, scheme, damage, partitions, outside }
    }
}
