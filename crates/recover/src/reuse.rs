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
use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::Result;

use crate::change::Rows;
use crate::lines::Lines;
use crate::moves::Moves;
use crate::plan::Plan;
use crate::value::{self, Row};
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

fn number(value: &value::Value) -> Option<i64> {
    String::from_utf8_lossy(&value::loosely(value)).trim().parse().ok()
}

/// An updated row's key, and for each other column a hash of its value, and whether it has kept that.
type Update = (i64, Vec<(u64, bool)>);

fn update(key: usize, rows: [&[u8]; 2]) -> Option<Update> {
    let [before, after] = rows.map(value::decode);
    let columns = before.iter().zip(&after).enumerate().filter(|it| it.0 != key);
    let columns = columns.map(|(_, (old, new))| {
        let mut hasher = DefaultHasher::new();
        new.bytes().hash(&mut hasher);
        (hasher.finish(), old == new)
    });
    Some((number(&before[key])?, columns.collect()))
}

/// The columns that have kept many different values, and more than any column has new ones. New rows in the
/// old ones' places would differ from each other in what is new about them.
fn naming_columns(updates: &[Update]) -> Vec<usize> {
    let columns = 0..updates.first().map_or(0, |it| it.1.len());
    let variety = |at: usize, is_kept: bool| {
        let values = updates.iter().map(|it| it.1[at]).filter(|it| it.1 == is_kept);
        values.collect::<HashSet<_>>().len()
    };
    let of_the_new = columns.clone().map(|at| variety(at, false)).max().unwrap_or(0);
    columns.filter(|&at| variety(at, true) >= WITNESSES.max(of_the_new + 1)).collect()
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
    pub(crate) fn find(plan: &Plan<'_>, versions: &[Lines; 3]) -> Result<Suspects> {
        let mut suspects = Suspects {
            carriers: find_carriers(plan),
            sides: HashMap::new(),
            highest: HashMap::new(),
            may_count: HashSet::new(),
        };
        let parents = BTreeSet::from_iter(suspects.carriers.iter().flatten().map(|it| it.1));
        if plan.has_base && plan.tables.iter().any(|it| it.reuses_keys) {
            suspects.add_highest_updates(plan, versions)?;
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

    fn add_highest_updates(&mut self, plan: &Plan<'_>, versions: &[Lines; 3]) -> Result<()> {
        let mut updated = vec![[Vec::new(), Vec::new()]; plan.tables.len()];
        let (mut steady, mut has_new_rows) = (HashSet::from_iter(0..plan.tables.len()), false);
        Walk::over(versions, |Walk { table, key, rows: [base, sides @ ..] }| {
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
                    updated.clear();
                } else if row != base && !row.is_empty() {
                    updated.extend(update(plan.tables[table].key[0], [base, row]));
                }
            }
            Ok(())
        })?;
        if has_new_rows {
            self.may_count = steady;
        }
        for (table, sides) in updated.into_iter().enumerate() {
            if !sides[0].is_empty() {
                let keys = sides[0].iter().map(|it| it.0).collect();
                self.highest.insert(table, (plan.tables[table].key[0], keys));
            }
            for (side, updates) in sides.into_iter().enumerate() {
                let is_named = !naming_columns(&updates).is_empty();
                let all = 0..updates.first().map_or(0, |it| it.1.len());
                let kept = Vec::from_iter(all.filter(|&at| updates.iter().any(|it| it.1[at].1)));
                for (key, columns) in updates {
                    if !is_named || kept.iter().any(|&at| !columns[at].1) {
                        self.sides.entry((table, key)).or_default()[side] = true;
                    }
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
