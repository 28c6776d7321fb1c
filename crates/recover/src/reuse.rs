//! Keys that a side may have given to another row.
//!
//! Without `AUTOINCREMENT`, SQLite numbers a new row one above the highest, and so may an application. A void of the last sale and
//! a new sale then look like an update, and the other side's payment for the first would go to the second.
//! An updated row is a *suspect* unless that side shows that it was never gone:
//!
//! - it has kept a higher row of that table unchanged, or
//! - it has updated many such rows, and this one has kept what tells them apart, and all that any other has kept, as when all prices rise, or
//! - it has kept rows that refer to it, more than a new sale could repeat by chance.
//!
//! Only the first is proof. So the others do not let the loser overwrite a row that it may have moved elsewhere.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;

use crate::change::Rows;
use crate::lines::{Lines, Sorter};
use crate::moves::Moves;
use crate::plan::Plan;
use crate::scratch::Scratch;
use crate::sieve::{HASH_DIGITS, Recent, hash};
use crate::value::{self, Row, number};
use crate::walk::Walk;

/// So many rows whose own keys could have come again too count as much as one whose key could not.
const WITNESSES: usize = 10;

/// A table's number, and a key of it.
pub(crate) type Parent = (usize, i64);

pub(crate) struct Suspects {
    /// For each table, the columns that hold such a key through one foreign key or several, each with that key's table.
    carriers: Vec<BTreeSet<(usize, usize)>>,
    /// Whether the loser, and whether the winner, may have reused it.
    sides: HashMap<Parent, [bool; 2]>,
    /// For each table, its key's column, and the keys that the loser updated above the last row that it kept.
    highest: HashMap<usize, (usize, HashSet<i64>)>,
    /// The tables that gained and lost no row on the loser, while others gained some.
    may_count: HashSet<usize>,
}

/// An updated row's key, and for each other column a hash of its value, and whether it has kept that.
fn update(key: usize, rows: [&[u8]; 2]) -> Option<(i64, Vec<(u64, bool)>)> {
    let [before, after] = rows.map(value::decode);
    let columns = before.iter().zip(&after).enumerate().filter(|it| it.0 != key);
    let columns = columns.map(|(_, (old, new))| (hash(new.bytes()), old == new));
    Some((number(&before[key])?, columns.collect()))
}

/// One side's updates above the last row of a table that it has kept.
#[derive(Clone, Default)]
struct Updates {
    /// That row's place in the walk.
    last_kept: u64,
    /// By the columns that they have kept.
    keys: HashMap<Vec<bool>, Vec<i64>>,
    /// The most different values that one column has brought, and that one has kept.
    variety: [usize; 2],
}

impl Updates {
    fn may_be_named(&self) -> bool {
        self.keys.values().map(Vec::len).sum::<usize>() >= WITNESSES
    }

    /// A column has kept many different values, and more than any column has new ones. New rows in the
    /// old ones' places would differ from each other in what is new about them.
    fn are_named(&self) -> bool {
        self.variety[1] >= WITNESSES.max(self.variety[0] + 1)
    }

    fn suspects(&self) -> impl Iterator<Item = i64> {
        let is_kept = |at: usize| self.keys.keys().any(|it| it[at]);
        let columns = self.keys.keys().next().map_or(0, Vec::len);
        let kept = Vec::from_iter((0..columns).filter(|&at| is_kept(at)));
        let groups = self.keys.iter();
        groups
            .filter(move |it| !self.are_named() || kept.iter().any(|&at| !it.0[at]))
            .flat_map(|it| it.1.iter().copied())
    }
}

/// A whole table's values are too many for memory, so they are counted in a sorter.
fn count_varieties(
    plan: &Plan<'_>,
    versions: &[Lines; 3],
    updated: &mut [[Updates; 2]],
    scratch: &Scratch,
) -> Result<()> {
    let wanted = Vec::from_iter(updated.iter().map(|it| it.each_ref().map(Updates::may_be_named)));
    if !wanted.as_flattened().contains(&true) {
        return Ok(());
    }
    let (mut sorter, mut recent, mut place) = (Sorter::new(scratch)?, Recent::new(), 0);
    Walk::over(versions, |Walk { table, rows: [base, sides @ ..], .. }| {
        place += 1;
        for (side, row) in sides.into_iter().enumerate() {
            let is_update = !base.is_empty() && !row.is_empty() && row != base;
            if !is_update || !wanted[table][side] || place < updated[table][side].last_kept {
                continue;
            }
            let columns = update(plan.tables[table].key[0], [base, row]).unwrap_or_default().1;
            for (at, (value, is_kept)) in columns.into_iter().enumerate() {
                let slot = (table * 2 + side) * 2 + usize::from(is_kept);
                if recent.admits(hash((slot, at, value))) {
                    sorter.add(format!("{slot}.{at}.{value:0HASH_DIGITS$x}").as_bytes())?;
                }
            }
        }
        Ok(())
    })?;
    let sorted = sorter.finish()?;
    let (mut reader, mut last, mut count) = (sorted.read()?, String::new(), 0);
    while let Some(line) = reader.line() {
        let line = str::from_utf8(line)?;
        if line != last {
            count = if last.starts_with(&line[..line.len() - HASH_DIGITS]) { count + 1 } else { 1 };
            let slot: usize = line.split('.').next().unwrap_or_default().parse()?;
            let most = &mut updated[slot / 4][slot / 2 % 2].variety[slot % 2];
            *most = count.max(*most);
            line.clone_into(&mut last);
        }
        reader.advance()?;
    }
    Ok(())
}

fn find_carriers(plan: &Plan<'_>) -> Vec<BTreeSet<(usize, usize)>> {
    let mut links = Vec::new();
    for (child, table) in plan.tables.iter().map(|it| it.table).enumerate() {
        for reference in &table.references {
            let Some(parent) = plan.number_of(table, &reference.parent) else { continue };
            links.extend(reference.columns.iter().zip(&reference.to).filter_map(|(own, to)| {
                Some((child, table.column(own)?, parent, plan.tables[parent].table.column(to)?))
            }));
        }
    }
    let mut carriers = vec![BTreeSet::new(); plan.tables.len()];
    loop {
        let mut has_grown = false;
        for &(child, own, parent, to) in &links {
            let is_key = plan.tables[parent].reuses_keys && plan.tables[parent].key == [to];
            let carried = carriers[parent].iter().filter(|it: &&(usize, usize)| it.0 == to);
            for origin in Vec::from_iter(carried.map(|it| it.1).chain(is_key.then_some(parent))) {
                has_grown |= carriers[child].insert((own, origin));
            }
        }
        if !has_grown {
            return carriers;
        }
    }
}

impl Suspects {
    pub(crate) fn find(
        plan: &Plan<'_>,
        versions: &[Lines; 3],
        scratch: &Scratch,
    ) -> Result<Suspects> {
        let mut suspects = Suspects {
            carriers: find_carriers(plan),
            sides: HashMap::new(),
            highest: HashMap::new(),
            may_count: HashSet::new(),
        };
        let parents = BTreeSet::from_iter(suspects.carriers.iter().flatten().map(|it| it.1));
        if plan.has_base && plan.tables.iter().any(|it| it.reuses_keys) {
            suspects.add_highest_updates(plan, versions, scratch)?;
        }
        if !suspects.sides.is_empty() {
            suspects.clear_by_witnesses(plan, versions)?;
        }
        let moves = Moves::all(plan);
        for (&table, (_, keys)) in &suspects.highest {
            // What refers to such a row waits with it.
            for &key in
                keys.iter().filter(|_| parents.contains(&table) && moves[table].has_a_goal())
            {
                suspects.sides.entry((table, key)).or_default()[0] = true;
            }
        }
        Ok(suspects)
    }

    fn add_highest_updates(
        &mut self,
        plan: &Plan<'_>,
        versions: &[Lines; 3],
        scratch: &Scratch,
    ) -> Result<()> {
        let (mut updated, mut place) = (vec![<[Updates; 2]>::default(); plan.tables.len()], 0);
        let (mut steady, mut has_new_rows) = (HashSet::from_iter(0..plan.tables.len()), false);
        Walk::over(versions, |Walk { table, key, rows: [base, sides @ ..] }| {
            place += 1;
            if base.is_empty() != sides[0].is_empty() {
                steady.remove(&table);
                has_new_rows |= base.is_empty();
            }
            if base.is_empty() || !plan.tables[table].reuses_keys {
                return Ok(());
            }
            for (row, updated) in sides.into_iter().zip(&mut updated[table]) {
                // Only keys without a sign come in the order of their values.
                if row == base && !key.contains(&b'-') {
                    *updated = Updates { last_kept: place, ..Updates::default() };
                } else if row != base
                    && !row.is_empty()
                    && let Some((key, columns)) = update(plan.tables[table].key[0], [base, row])
                {
                    updated
                        .keys
                        .entry(columns.iter().map(|it| it.1).collect())
                        .or_default()
                        .push(key);
                }
            }
            Ok(())
        })?;
        if has_new_rows {
            self.may_count = steady;
        }
        count_varieties(plan, versions, &mut updated, scratch)?;
        for (table, sides) in updated.into_iter().enumerate() {
            if !sides[0].keys.is_empty() {
                let keys = sides[0].keys.values().flatten().copied().collect();
                self.highest.insert(table, (plan.tables[table].key[0], keys));
            }
            for (side, updates) in sides.iter().enumerate() {
                for key in updates.suspects() {
                    self.sides.entry((table, key)).or_default()[side] = true;
                }
            }
        }
        Ok(())
    }

    fn clear_by_witnesses(&mut self, plan: &Plan<'_>, versions: &[Lines; 3]) -> Result<()> {
        let mut witnesses = HashMap::<Parent, [usize; 2]>::new();
        Walk::over(versions, |Walk { table, rows: [base, sides @ ..], .. }| {
            if base.is_empty() || self.carriers[table].is_empty() {
                return Ok(());
            }
            let compared = &plan.tables[table];
            // A reference that may be null can leave and come back while its row stays.
            let could_come_again = !compared.has_fresh_keys
                || self.carriers[table].iter().any(|&(at, _)| {
                    compared.key.contains(&at) || !compared.table.columns[at].not_null
                });
            for parent in self.referred_to_by(table, &value::decode(base)) {
                let counts = witnesses.entry(parent).or_default().iter_mut().zip(sides);
                counts
                    .filter(|it| it.1 == base)
                    .for_each(|it| *it.0 += if could_come_again { 1 } else { WITNESSES });
            }
            Ok(())
        })?;
        for (parent, counts) in witnesses {
            self.sides
                .entry(parent)
                .and_modify(|it| *it = [0, 1].map(|side| it[side] && counts[side] < WITNESSES));
        }
        self.sides.retain(|_, it| it.contains(&true));
        Ok(())
    }

    /// Whether this update of the loser's may be a delete and an insert.
    pub(crate) fn may_overwrite(&self, rows: &Rows) -> bool {
        self.highest
            .get(&rows.table)
            .zip(rows.before.as_ref())
            .is_some_and(|((at, keys), row)| number(&row[*at]).is_some_and(|it| keys.contains(&it)))
    }

    /// It may be, and nothing speaks against that.
    pub(crate) fn seems_to_overwrite(&self, rows: &Rows) -> bool {
        let key = self.highest.get(&rows.table).zip(rows.before.as_ref());
        key.and_then(|((at, _), row)| self.of(rows.table, &row[*at])).is_some_and(|it| it.1[0])
            && !self.is_counter(rows)
    }

    /// One whole number has risen beside new rows elsewhere. Held back, it would give out their numbers again.
    fn is_counter(&self, rows: &Rows) -> bool {
        let Some((before, after)) = rows.before.as_ref().zip(rows.after.as_ref()) else {
            return false;
        };
        let changed = Vec::from_iter(before.iter().zip(after).filter(|it| it.0 != it.1));
        let has_risen = |old, new| number(old).is_some_and(|old| number(new) > Some(old));
        self.may_count.contains(&rows.table)
            && matches!(changed[..], [(old, new)] if has_risen(old, new))
    }

    pub(crate) fn referred_to_by(&self, table: usize, row: &Row) -> impl Iterator<Item = Parent> {
        let carriers = self.carriers[table].iter().filter(|_| !self.sides.is_empty());
        let parents =
            carriers.filter_map(|&(column, parent)| Some((parent, number(&row[column])?)));
        parents.filter(|it| self.sides.contains_key(it))
    }

    /// Whether the loser, and whether the winner, may have reused this row's key.
    pub(crate) fn of(&self, table: usize, key: &value::Value) -> Option<(Parent, [bool; 2])> {
        let parent = (table, number(Some(key).filter(|_| !self.sides.is_empty())?)?);
        Some((parent, *self.sides.get(&parent)?))
    }
}
