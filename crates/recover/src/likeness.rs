//! The new rows that may stand for a row whose delete or overwrite waits, since they have its parent or a rare value of it.
//!
//! A purge has too many values for memory, so they meet in a sorter. Two sieves keep most others out of that.

use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::Result;

use crate::change::{Changes, Conflict, Rows};
use crate::lines::{Lines, Sorter};
use crate::plan::Plan;
use crate::scratch::Scratch;
use crate::value::{self, Row, Value, loosely};
use crate::walk::Walk;

/// A value that more of the loser's rows have, such as a day or a fare, does not tie two of them together.
const RARE: usize = 32;
const SIEVE_BYTES: usize = 16 << 20;
const RECENT_HASHES: usize = 1 << 18;
const HASH_DIGITS: usize = 16;

/// What has a hash, in the order in which they sort: any of the loser's rows, one that stays, or a new one.
const COUNTED: char = 'a';
const STAYING: char = 'b';
const NEW: char = 'c';

fn hash(what: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    what.hash(&mut hasher);
    hasher.finish()
}

/// A text is the same in any column. A number means something only in its own.
fn values(table: usize, row: &Row) -> impl Iterator<Item = u64> {
    row.iter().enumerate().filter(|it| *it.1 != Value::Null).map(move |(at, value)| {
        hash((matches!(value, Value::Number(_)).then_some((table, at)), loosely(value)))
    })
}

/// Its values and its parents. Only values are counted, so a parent is always rare.
fn traits(plan: &Plan<'_>, number: usize, row: &Row) -> impl Iterator<Item = u64> {
    let table = plan.tables[number].table;
    let parents = table.references.iter().filter_map(move |it| {
        let columns = table.positions(&it.columns)?;
        let key = columns.iter().map(|&at| (row[at] != Value::Null).then(|| loosely(&row[at])));
        Some(hash(("parent", number, &columns, key.collect::<Option<Vec<_>>>()?)))
    });
    values(number, row).chain(parents)
}

/// What this change would take from its row. A value that an update keeps has gone nowhere.
fn lost_traits(plan: &Plan<'_>, rows: &Rows) -> impl Iterator<Item = u64> {
    let kept = Vec::from_iter(rows.after.iter().flat_map(|it| traits(plan, rows.table, it)));
    let old = rows.before.iter().flat_map(|it| traits(plan, rows.table, it));
    old.filter(move |it| !kept.contains(it))
}

fn slot(hash: u64, slots: usize) -> usize {
    usize::try_from(hash % slots as u64).expect("it is below a usize")
}

/// A set of a fixed size, which may also have hashes that were never added.
#[derive(Default)]
struct Sieve(Vec<u8>);

impl Sieve {
    fn add(&mut self, hash: u64) {
        self.0.resize(SIEVE_BYTES, 0);
        self.0[slot(hash / 8, SIEVE_BYTES)] |= 1 << (hash % 8);
    }

    fn may_have(&self, hash: u64) -> bool {
        self.0.get(slot(hash / 8, SIEVE_BYTES)).is_some_and(|it| it & (1 << (hash % 8)) != 0)
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Spares the sorter most repeats of a common hash. The first `RARE + 1` always reach it.
struct Recent(Vec<(u64, usize)>);

impl Recent {
    fn new() -> Recent {
        Recent(vec![(0, 0); RECENT_HASHES])
    }

    fn admits(&mut self, hash: u64) -> bool {
        let seen = &mut self.0[slot(hash, RECENT_HASHES)];
        *seen = (hash, if seen.0 == hash { seen.1 + 1 } else { 0 });
        seen.1 <= RARE
    }
}

/// Makes them conflicts too.
pub(crate) fn hold_back_stand_ins(
    plan: &Plan<'_>,
    versions: &[Lines; 3],
    changes: &mut Changes,
    scratch: &Scratch,
) -> Result<()> {
    let for_each_staying = |visit: &mut dyn FnMut(u64) -> Result<()>| {
        changes.for_each(|_, rows, conflict| {
            // The rows of a table that was made again were put aside as a whole, so no new one stands for them.
            let is_remade = plan.tables[rows.table].may_be_remade;
            if conflict == Some(Conflict::MaybeMoved) && !is_remade {
                lost_traits(plan, rows).try_for_each(&mut *visit)?;
            }
            Ok(())
        })
    };
    let (mut staying, mut shared) = (Sieve::default(), Sieve::default());
    for_each_staying(&mut |hash| {
        staying.add(hash);
        Ok(())
    })?;
    if staying.is_empty() {
        return Ok(());
    }
    let mut sorter = Sorter::new(scratch)?;
    changes.for_each(|number, rows, conflict| {
        if conflict.is_none() && rows.before.is_none() {
            for hash in traits(plan, rows.table, rows.latest()).filter(|&it| staying.may_have(it)) {
                shared.add(hash);
                sorter.add(format!("{hash:0HASH_DIGITS$x}{NEW}{number}").as_bytes())?;
            }
        }
        Ok(())
    })?;
    if shared.is_empty() {
        return Ok(());
    }
    let mut add = |recent: &mut Recent, role: char, hash: u64| {
        if shared.may_have(hash) && recent.admits(hash) {
            sorter.add(format!("{hash:0HASH_DIGITS$x}{role}").as_bytes())?;
        }
        Ok(())
    };
    let mut recent = Recent::new();
    for_each_staying(&mut |hash| add(&mut recent, STAYING, hash))?;
    recent = Recent::new();
    Walk::over(versions, |Walk { table, rows: [_, loser, _], .. }| {
        if loser.is_empty() {
            return Ok(());
        }
        values(table, &value::decode(loser)).try_for_each(|it| add(&mut recent, COUNTED, it))
    })?;
    mark(&sorter.finish()?, &mut changes.conflicts)
}

fn mark(sorted: &Lines, conflicts: &mut [Option<Conflict>]) -> Result<()> {
    let mut reader = sorted.read()?;
    let (mut current, mut count, mut stays) = (String::new(), 0, false);
    while let Some(line) = reader.line() {
        let (hash, role) = str::from_utf8(line)?.split_at(HASH_DIGITS);
        if hash != current {
            hash.clone_into(&mut current);
            (count, stays) = (0, false);
        }
        count += usize::from(role.starts_with(COUNTED));
        stays |= role.starts_with(STAYING);
        if let Some(number) = role.strip_prefix(NEW).filter(|_| stays && count <= RARE) {
            conflicts[number.parse::<usize>()?] = Some(Conflict::MaybeMoved);
        }
        reader.advance()?;
    }
    Ok(())
}
