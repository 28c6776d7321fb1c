//! `twinvol diff` for people: when, how much and where each side wrote, and what can be done.

pub(super) mod files;

use anyhow::Result;
use twinvol_admin::control::client::{Daemon, unexpected};
use twinvol_admin::control::{Query, Response};
use twinvol_admin::report::diff::{Changes, Diff, SideReport, TableReport, Tally};
use twinvol_admin::report::partitions::Scheme;
use twinvol_host::units::{block_bytes, blocks, date, size};
use twinvol_mirror::Rule;

use super::print_json;

const MAP_WIDTH: usize = 64;

/// `resolve` is the command that would decide it, without options.
pub(super) fn diff(
    node: &impl Daemon,
    resolve: &str,
    json: bool,
    ranges: Option<usize>,
) -> Result<()> {
    let max_ranges = ranges.unwrap_or(if json { 10_000 } else { 5 });
    let Response::Diff(diff) = node.ask(&Query::Diff { max_ranges })? else {
        return Err(unexpected());
    };
    if json {
        return print_json(&diff);
    }
    match diff.rule {
        Some(rule) => say!("Diverged: {rule}"),
        None => say!("Separated: only this node's writes are known until the two have met."),
    }
    for side in &diff.sides {
        print_side(side, verb(&diff))?;
    }
    if let Some(overlap) = &diff.overlap {
        say!("\nOverlap: {}", blocks(overlap.changed_blocks));
        print_ranges(overlap)?;
    }
    print_map(&diff)?;
    if diff.tables.len() > 1 {
        say!("\nThe two sides' partition tables differ.");
    }
    for table in &diff.tables {
        print_table(&diff, table)?;
    }
    match &diff.sides[..] {
        [first, second] => print_choices(resolve, &diff, [first, second]),
        _ => Ok(()),
    }
}

/// Once a volume has gone back, nothing shows which side wrote a block.
fn verb(diff: &Diff) -> &'static str {
    if diff.rule == Some(twinvol_mirror::Rule::OldDiskWrote) { "differs in" } else { "wrote" }
}

fn print_side(side: &SideReport, verb: &str) -> Result<()> {
    let amount = blocks(side.changes.changed_blocks);
    say!("\n{} {verb} {amount}, and has {} client(s)", side.node, side.clients);
    match (side.first_write_unix_seconds, side.last_write_unix_seconds) {
        (Some(first), Some(last)) => say!("  from {} to {}, by its clock", date(first), date(last)),
        (Some(first), None) => say!("  from {} on, by its clock", date(first)),
        (None, _) => {}
    }
    print_ranges(&side.changes)
}

fn print_ranges(changes: &Changes) -> Result<()> {
    for range in &changes.ranges {
        say!("  {:>10} at byte {} ({})", size(range.length), range.offset, size(range.offset));
    }
    if changes.ranges_truncated {
        say!("  and more; see --ranges");
    }
    Ok(())
}

fn print_map(diff: &Diff) -> Result<()> {
    let sides = diff.sides.iter().map(|side| (side.node.as_str(), &side.changes));
    let rows = Vec::from_iter(sides.chain(diff.overlap.iter().map(|overlap| ("both", overlap))));
    let width = rows.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
    say!("\nWhere, from 0 to {}:", size(diff.size_bytes));
    for (name, Changes { regions, .. }) in rows {
        let columns = regions.chunks(regions.len().div_ceil(MAP_WIDTH).max(1));
        let map = columns.map(|column| if column.iter().any(|&n| n > 0) { '#' } else { '.' });
        say!("  {name:width$}  {}", String::from_iter(map));
    }
    Ok(())
}

fn print_table(diff: &Diff, table: &TableReport) -> Result<()> {
    let nodes = table.nodes.join(" and ");
    match (table.scheme, &table.damage) {
        (Some(Scheme::Gpt), _) => say!("\nBy partition, as in the GPT on {nodes}:"),
        (Some(Scheme::Mbr), _) => say!("\nBy partition, as in the MBR on {nodes}:"),
        (None, Some(damage)) => say!(
            "\nThe partition table on {nodes} is left out, because {damage}; `sfdisk --verify` on \
             that node's volume says more."
        ),
        (None, None) => say!("\nThere is no partition table on {nodes}."),
    }
    if table.scheme.is_none() {
        return Ok(());
    }
    let both = diff.overlap.is_some();
    let row = |head: [String; 4], tally: &Tally| {
        let counts = tally.changed_blocks.iter().chain(both.then_some(&tally.overlap_blocks));
        let amounts = counts.map(|&n| if n == 0 { "-".to_owned() } else { size(block_bytes(n)) });
        Vec::from_iter(head.into_iter().chain(amounts))
    };
    let mut titles = Vec::from(["no.", "name", "start", "size"].map(String::from));
    titles.extend(diff.sides.iter().map(|side| format!("{} {}", side.node, verb(diff))));
    titles.extend(both.then(|| "overlap".to_owned()));
    let mut rows = vec![titles];
    for p in &table.partitions {
        let head = [p.number.to_string(), p.name.clone(), size(p.offset), size(p.length)];
        rows.push(row(head, &p.tally));
    }
    rows.push(row(["", "(outside)", "", ""].map(String::from), &table.outside));

    let width = |column| rows.iter().filter_map(|row| row.get(column)).map(String::len).max();
    let widths = Vec::from_iter((0..).map_while(|column: usize| width(column)));
    for row in &rows {
        let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("  {cell:>width$}"));
        say!("{}", String::from_iter(cells));
    }
    Ok(())
}

fn print_choices(resolve: &str, diff: &Diff, sides: [&SideReport; 2]) -> Result<()> {
    let resolve = format!("{resolve} --winner");
    let [first, second] = sides;
    say!("\nTo decide (each asks first, and takes --dry-run):");
    for (winner, loser) in [(first, second), (second, first)] {
        let (amount, clients) = (blocks(loser.changes.changed_blocks), loser.clients);
        let (holds, winner, loser) = (loser.holds, &winner.node, &loser.node);
        say!("  {resolve} {winner}");
        say!(
            "      Keeps {winner}'s volume. A divergence copy keeps {loser}'s version of {amount}."
        );
        if holds {
            say!(
                "      First unmount and disconnect {loser}'s holder, or add --disconnect-clients."
            );
        } else if clients > 0 {
            say!("      First stop {loser}'s {clients} client(s), or add --disconnect-clients.");
        }
    }
    match (objection_to_merging(diff), &diff.exclusive) {
        (Some(objection), _) => say!("  Do not use --merge: {objection}."),
        (None, Some(_)) if diff.tables.is_empty() => {
            say!("  Do not use --merge: it would mix two versions of one file system.");
        }
        (None, Some(_)) => {
            let is_in_use = first.holds || second.holds || second.clients > 0;
            let clients = if is_in_use { " --disconnect-clients" } else { "" };
            say!("  {resolve} {} --merge --force{clients}", first.node);
            say!(
                "      Keeps both sides' writes. No partition was written by both sides, but make"
            );
            say!("      sure that no file system spans partitions. Unmount on both sides first.");
        }
        (None, None) => {
            let clients = if second.clients > 0 { " --keep-clients" } else { "" };
            say!("  {resolve} {} --merge{clients}", first.node);
            say!("      Keeps both sides' writes, and needs no copy.");
            match diff.tables.is_empty() {
                true => say!("      Nothing overlaps, but never merge within one file system."),
                false => say!("      No partition was written by both sides."),
            }
        }
    }
    if let Some(reason) = diff.exclusive.as_ref().filter(|_| diff.rule == Some(Rule::BothWrote)) {
        say!("      The volume is exclusive ({reason}), so a merge needs --force.");
    }
    Ok(())
}

/// Two sides' writes to one file system corrupt it even where no block overlaps.
fn objection_to_merging(diff: &Diff) -> Option<String> {
    let by_both = |tally: &Tally| tally.changed_blocks.iter().all(|&count| count > 0);
    let mut partitions = diff.tables.iter().flat_map(|table| &table.partitions);
    if diff.rule != Some(Rule::BothWrote) {
        Some("one volume has gone back, so nothing shows which side wrote which block".into())
    } else if diff.tables.len() > 1 {
        Some("the sides disagree about where the partitions are".into())
    } else if let Some(shared) = partitions.find(|partition| by_both(&partition.tally)) {
        Some(format!("both sides wrote to partition {}", shared.number))
    } else if diff.overlap.as_ref().is_some_and(|overlap| overlap.changed_blocks > 0) {
        Some("both sides wrote the same blocks, so it would mix two versions".into())
    } else if diff.tables.iter().any(|table| table.scheme.is_none()) {
        Some("without the partition table, nothing shows that each side kept to its own".into())
    } else {
        None
    }
}
