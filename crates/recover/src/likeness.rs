//! The new rows that may stand for a row whose delete or overwrite waits, since they have its parent or a rare value of it.
//!
//! A purge has too many values for memory, so they meet in a sorter. Two sieves keep most others out of that.

use anyhow::Result;

use crate::change::{Changes, Conflict, Rows};
use crate::lines::{Lines, Sorter};
use crate::plan::{Compared, Plan};
use crate::scratch::Scratch;
use crate::sieve::{HASH_DIGITS, REPEATS, Recent, Sieve, hash};
use crate::value::{self, Row, Value, loosely};
use crate::walk::Walk;

/// A value that more of the loser's rows have, such as a day or a fare, does not tie two of them together.
const RARE: usize = REPEATS - 1;
/// Shorter numbers meet in unrelated columns by chance.
const LONG_NUMBER_DIGITS: usize = 4;

/// What has a hash, in the order in which they sort: any of the loser's rows, one that stays, or a new one.
const COUNTED: char = 'a';
const STAYING: char = 'b';
const NEW: char = 'c';

/// A text or a long number is the same in any column. A short number means something only in its own.
fn values(table: usize, row: &Row) -> impl Iterator<Item = u64> {
    row.iter().enumerate().filter(|it| *it.1 != Value::Null).flat_map(move |(at, value)| {
        let (text, is_number) = (loosely(value), matches!(value, Value::Number(_)));
        let anywhere = (!is_number || text.len() >= LONG_NUMBER_DIGITS).then(|| hash(&text));
        anywhere.into_iter().chain(is_number.then(|| hash((table, at, &text))))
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

/// Whether the winner keeps a row that the loser has removed, or may have replaced.
fn stays(compared: &Compared<'_>, rows: &Rows, conflict: Option<Conflict>) -> bool {
    let is_delete = rows.after.is_none() && rows.winner.is_some() && compared.obstacle.is_none();
    // The rows of a table that was made again were put aside as a whole, so no new one stands for them.
    !compared.may_be_remade
        && conflict
            .is_some_and(|it| it == Conflict::MaybeMoved || (is_delete && it != Conflict::Applied))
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
            if stays(&plan.tables[rows.table], rows, conflict) {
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
            // A number that a sequence has just given out may be any other table's old one.
            let (compared, mut row) = (&plan.tables[rows.table], rows.latest().clone());
            if compared.has_fresh_keys {
                row[compared.key[0]] = Value::Null;
            }
            for hash in traits(plan, rows.table, &row).filter(|&it| staying.may_have(it)) {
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
