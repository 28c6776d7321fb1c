//! Keys that a side may have given to another row.
//!
//! A void and a new sale with the same key look like an update. The SQL would then overwrite the first sale, or
//! book the other side's payment for it on the second. So an updated row is a *suspect*, whatever its key, unless:
//!
//! - its key is a UUID, or comes from a sequence that has not gone back, or
//! - it has its old hidden rowid, below that of an unchanged row, where SQLite would have put no new row, or
//! - the update only fills in nulls, or
//! - that side has kept rows that refer to it, more than a new sale could repeat by chance, or
//! - the winner has updated many rows alike, as when all prices rise.
//!
//! The last two are no proof. Without them, one busy till or one price list would keep out all the loser's sales.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;

use crate::counters::Counters;
use crate::lines::{Lines, Sorter};
use crate::plan::{Compared, Plan};
use crate::scratch::Scratch;
use crate::sieve::{HASH_DIGITS, Recent, Sieve, hash};
use crate::value::{self, Row, Value, loosely};
use crate::walk::Walk;

/// So many rows whose own keys could have come again too count as much as one whose key could not.
const WITNESSES: usize = 10;
/// The different values of a column are counted up to here.
const MOST_VARIETY: usize = 4096;

/// What has a hash, in the order in which they sort.
const WITNESS: char = 'a';
const SUSPECT: char = 'b';

/// Whether one side's update may be a delete and an insert.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Doubt {
    None,
    /// It is one of its table's last rows, and only rows that refer to it speak for it.
    Witnessed,
    /// It may be, but if it were held back, the winner would give out the loser's numbers again.
    Counter,
    Open,
}

impl Doubt {
    /// Then the other side must not have written for the row.
    pub(crate) fn is_suspect(self) -> bool {
        matches!(self, Doubt::Counter | Doubt::Open)
    }
}

/// Columns that name a row of `origin`, through one foreign key or several.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Carrier {
    origin: usize,
    /// In ascending order.
    of_origin: Vec<usize>,
    columns: Vec<usize>,
}

impl Carrier {
    fn name(&self, row: &Row) -> Option<u64> {
        let part = |&at: &usize| {
            let value = Some(&row[at]).filter(|it| **it != Value::Null)?;
            Some(value::whole_number(value).ok_or_else(|| loosely(value)))
        };
        let parts = self.columns.iter().map(part).collect::<Option<Vec<_>>>()?;
        Some(hash((self.origin, &self.of_origin, parts)))
    }
}

fn find_carriers(plan: &Plan<'_>) -> Vec<BTreeSet<Carrier>> {
    let mut links = Vec::new();
    for (child, table) in plan.tables.iter().map(|it| it.table).enumerate() {
        links.extend(table.references.iter().filter_map(|it| {
            let parent = plan.number_of(table, &it.parent)?;
            let to = plan.tables[parent].table.positions(&it.to)?;
            Some((child, table.positions(&it.columns)?, parent, to))
        }));
    }
    let mut carriers = vec![BTreeSet::new(); plan.tables.len()];
    loop {
        let mut has_grown = false;
        for (child, own, parent, to) in &links {
            let mut columns = to.clone();
            columns.sort_unstable();
            let direct = Carrier { origin: *parent, of_origin: columns.clone(), columns };
            for carrier in Vec::from_iter(carriers[*parent].iter().cloned().chain([direct])) {
                let in_child = |at| own.get(to.iter().position(|it| it == at)?).copied();
                if let Some(columns) = carrier.columns.iter().map(in_child).collect() {
                    has_grown |= carriers[*child].insert(Carrier { columns, ..carrier });
                }
            }
        }
        if !has_grown {
            return carriers;
        }
    }
}

fn has_a_uuid(compared: &Compared<'_>, row: &Row) -> bool {
    let is_uuid = |value: &Value| match value {
        Value::Blob(bytes) => bytes.len() == 16,
        _ => {
            let parts = value.bytes().split(|&it| it == b'-');
            parts.clone().map(<[u8]>::len).eq([8, 4, 4, 4, 12])
                && parts.flatten().all(u8::is_ascii_hexdigit)
        }
    };
    matches!(compared.key[..], [at] if is_uuid(&row[at]))
}

/// Whether the loser, and whether the winner, has updated this row.
fn are_updates([base, sides @ ..]: [&[u8]; 3]) -> [bool; 2] {
    sides.map(|it| !base.is_empty() && !it.is_empty() && it != base)
}

/// For each column of a table, the values that the winner's updates have kept, and those that they have brought.
#[derive(Default)]
struct Variety(Vec<[HashSet<u64>; 2]>);

impl Variety {
    fn add(&mut self, before: &Row, after: &Row) {
        self.0.resize_with(before.len(), Default::default);
        for (sets, (old, new)) in self.0.iter_mut().zip(before.iter().zip(after)) {
            let set = &mut sets[usize::from(old != new)];
            if set.len() < MOST_VARIETY {
                set.insert(hash(new.bytes()));
            }
        }
    }

    /// The columns that any update has kept, if one of them tells the rows apart better than all that is new.
    /// New rows in the old ones' places would differ from each other in what is new about them.
    fn kept_columns(self, key: &[usize]) -> Option<Vec<usize>> {
        let of_the_new = self.0.iter().map(|it| it[1].len()).max()?;
        let kept = (0..self.0.len()).filter(|at| !key.contains(at) && !self.0[*at][0].is_empty());
        let names_them = |at: usize| self.0[at][0].len() >= WITNESSES.max(of_the_new + 1);
        kept.clone().any(names_them).then(|| kept.collect())
    }
}

/// What the whole of one table shows. Updated rows are numbered from 0, through all tables.
#[derive(Clone, Default)]
struct Survey {
    /// The first updated row above the last row that the loser has kept unchanged.
    first_of_the_last: usize,
    /// A side's sequence stands below a key of the base. Its own value in the base says less, since a crash moves it on.
    has_gone_back: bool,
    /// The highest hidden rowid of a row that the loser, and that the winner, has kept unchanged.
    highest_rowids: [Option<i64>; 2],
    /// If the winner has updated many rows alike.
    kept_columns: Option<Vec<usize>>,
}

/// `None` if no row is updated.
fn survey(
    plan: &Plan<'_>,
    versions: &[Lines; 3],
    counters: &mut Counters,
) -> Result<Option<Vec<Survey>>> {
    let mut surveys = vec![Survey::default(); plan.tables.len()];
    let (mut number, mut current, mut variety) = (0, 0, Variety::default());
    Walk::over(versions, |walk| {
        let Walk { table, key, rows: rows @ [base, loser, winner], .. } = walk;
        if table != current {
            let last = std::mem::take(&mut variety);
            surveys[current].kept_columns = last.kept_columns(&plan.tables[current].key);
            current = table;
        }
        let updates = are_updates(rows);
        if updates[1] {
            variety.add(&value::decode(base), &value::decode(winner));
        }
        counters.note(table, plan.tables[table].table, number, [base, loser]);
        number += usize::from(updates.contains(&true));
        if plan.tables[table].has_fresh_keys && !base.is_empty() {
            let key = value::decode(&key[1..]).first().and_then(value::whole_number);
            surveys[table].has_gone_back |= key > plan.tables[table].last_key;
        }
        let highest = surveys[table].highest_rowids.iter_mut().zip(walk.kept_rowids());
        for ((highest, rowid), _) in highest.zip(updates).filter(|it| !it.1) {
            *highest = rowid.max(*highest);
        }
        // Only keys without a sign come in the order of their values.
        if !base.is_empty() && loser == base && !key.contains(&b'-') {
            surveys[table].first_of_the_last = number;
        }
        Ok(())
    })?;
    if let Some(last) = surveys.get_mut(current) {
        last.kept_columns = variety.kept_columns(&plan.tables[current].key);
    }
    Ok(Some(surveys).filter(|_| number > 0))
}

pub(crate) struct Suspects {
    /// For each table, what it refers to.
    carriers: Vec<BTreeSet<Carrier>>,
    /// For each table, its own columns that others refer to.
    names: Vec<BTreeSet<Carrier>>,
    /// It has the names of all suspects.
    sieve: Sieve,
    /// The loser's and the winner's, for each row that either has updated.
    doubts: Vec<[Doubt; 2]>,
    next: usize,
}

impl Suspects {
    pub(crate) fn find(
        plan: &Plan<'_>,
        versions: &[Lines; 3],
        scratch: &Scratch,
    ) -> Result<Suspects> {
        let (carriers, mut names) = (find_carriers(plan), vec![BTreeSet::new(); plan.tables.len()]);
        for it in carriers.iter().flatten() {
            names[it.origin].insert(Carrier { columns: it.of_origin.clone(), ..it.clone() });
        }
        let mut suspects =
            Suspects { carriers, names, sieve: Sieve::default(), doubts: Vec::new(), next: 0 };
        let mut counters = Counters::default();
        let Some(surveys) = survey(plan, versions, &mut counters)? else { return Ok(suspects) };
        let mut sorter = Sorter::new(scratch)?;
        suspects.add_updates(plan, versions, &surveys, &mut sorter)?;
        if !suspects.sieve.is_empty() {
            suspects.add_witnesses(plan, versions, &mut sorter)?;
            suspects.clear_the_witnessed(&sorter.finish()?)?;
        }
        for number in counters.finish() {
            let doubt = &mut suspects.doubts[number][0];
            *doubt = if doubt.is_suspect() { Doubt::Counter } else { Doubt::None };
        }
        Ok(suspects)
    }

    fn add_updates(
        &mut self,
        plan: &Plan<'_>,
        versions: &[Lines; 3],
        surveys: &[Survey],
        sorter: &mut Sorter,
    ) -> Result<()> {
        Walk::over(versions, |walk| {
            let Walk { table, rows: rows @ [base, sides @ ..], .. } = walk;
            let updates = are_updates(rows);
            if !updates.contains(&true) {
                return Ok(());
            }
            let (compared, survey, before) =
                (&plan.tables[table], &surveys[table], value::decode(base));
            let (number, mut doubts) = (self.doubts.len(), [Doubt::None; 2]);
            let is_last = number >= survey.first_of_the_last;
            for side in (0..2).filter(|&it| updates[it] && !has_a_uuid(compared, &before)) {
                let after = value::decode(sides[side]);
                let is_kept = |&at: &usize| before[at] == after[at];
                let loses_nothing =
                    (0..before.len()).all(|at| is_kept(&at) || before[at] == Value::Null);
                let is_fresh = compared.has_fresh_keys && !survey.has_gone_back;
                let is_same_row = if side == 0 {
                    // A sequence that was set back may have passed its old end again, but not a row that was kept.
                    is_fresh && !is_last
                } else {
                    is_fresh
                        || survey.kept_columns.as_ref().is_some_and(|it| it.iter().all(is_kept))
                };
                let rowid = walk.kept_rowids()[side];
                let has_stayed = rowid.is_some() && rowid < survey.highest_rowids[side];
                if loses_nothing || has_stayed || is_same_row {
                    continue;
                }
                doubts[side] = Doubt::Open;
                for name in self.names[table].iter().filter_map(|it| it.name(&before)) {
                    self.sieve.add(name);
                    let (hash, is_last) = (hash((name, side)), u8::from(is_last));
                    let line = format!("{hash:0HASH_DIGITS$x}{SUSPECT}{side}{is_last}{number}");
                    sorter.add(line.as_bytes())?;
                }
            }
            self.doubts.push(doubts);
            Ok(())
        })
    }

    fn add_witnesses(
        &self,
        plan: &Plan<'_>,
        versions: &[Lines; 3],
        sorter: &mut Sorter,
    ) -> Result<()> {
        let mut recent = Recent::new();
        Walk::over(versions, |Walk { table, rows: [base, sides @ ..], .. }| {
            if base.is_empty() || self.carriers[table].is_empty() {
                return Ok(());
            }
            let (compared, row) = (&plan.tables[table], value::decode(base));
            // A reference that may be null can leave and come back while its row stays.
            let could_come_again = !(compared.has_fresh_keys || has_a_uuid(compared, &row))
                || self.carriers[table]
                    .iter()
                    .flat_map(|it| &it.columns)
                    .any(|at| compared.key.contains(at) || !compared.table.columns[*at].not_null);
            let weight = if could_come_again { 1 } else { WITNESSES };
            for name in self.referred_to_by(table, &row) {
                for hash in (0..2).filter(|&it| sides[it] == base).map(|it| hash((name, it))) {
                    if recent.admits(hash) {
                        sorter.add(format!("{hash:0HASH_DIGITS$x}{WITNESS}{weight}").as_bytes())?;
                    }
                }
            }
            Ok(())
        })
    }

    fn clear_the_witnessed(&mut self, sorted: &Lines) -> Result<()> {
        let (mut reader, mut current, mut count) = (sorted.read()?, String::new(), 0);
        while let Some(line) = reader.line() {
            let (hash, role) = str::from_utf8(line)?.split_at(HASH_DIGITS);
            if hash != current {
                hash.clone_into(&mut current);
                count = 0;
            }
            if let Some(weight) = role.strip_prefix(WITNESS) {
                count += weight.parse::<usize>()?;
            } else if count >= WITNESSES {
                let (side, is_last, number) = (&role[1..2], &role[2..3] == "1", &role[3..]);
                self.doubts[number.parse::<usize>()?][side.parse::<usize>()?] =
                    if is_last { Doubt::Witnessed } else { Doubt::None };
            }
            reader.advance()?;
        }
        Ok(())
    }

    /// The loser's and the winner's. It must be asked for each key of a walk, in turn.
    pub(crate) fn next(&mut self, rows: [&[u8]; 3]) -> [Doubt; 2] {
        if !are_updates(rows).contains(&true) {
            return [Doubt::None; 2];
        }
        self.next += 1;
        self.doubts[self.next - 1]
    }

    /// The names of the suspects that this row refers to, and of a few other rows.
    pub(crate) fn referred_to_by(&self, table: usize, row: &Row) -> impl Iterator<Item = u64> {
        self.sift(&self.carriers[table], row)
    }

    /// Those by which others refer to this row, if it may be a suspect.
    pub(crate) fn names_of(&self, table: usize, row: &Row) -> impl Iterator<Item = u64> {
        self.sift(&self.names[table], row)
    }

    fn sift(&self, carriers: &BTreeSet<Carrier>, row: &Row) -> impl Iterator<Item = u64> {
        let carriers = carriers.iter().filter(|_| !self.sieve.is_empty());
        carriers.filter_map(|it| it.name(row)).filter(|&it| self.sieve.may_have(it))
    }
}
