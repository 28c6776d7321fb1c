//! Keys that a side may have given to another row.
//!
//! A void and a new sale with the same key look like an update. The SQL would then overwrite the first sale, or
//! book the other side's payment for it on the second. But most updates are just that, and if a seat, a stock or a
//! counter waited while its sales went in, the till would fail. So an update waits only on one of these grounds:
//!
//! - its number is among its table's last and comes from no sequence, or its sequence has gone back;
//! - that side has replaced nearly all of its table;
//! - that side has removed a row that refers to it.
//!
//! With a text or several columns for a key, nothing shows which rows are the last. Such a row is a *suspect*
//! if no old row refers to it: the other side must not have written for it.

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

/// A table is replaced if so many rows are updated for each one that is unchanged, which may be so by chance.
const UPDATES_PER_KEPT_ROW: u64 = 9;
/// Fewer rows may all be updated on any day.
const FEWEST_REPLACED: u64 = 10;

/// What has a hash, in the order in which they sort: a row that refers to a suspect, and then that suspect.
const KEPT: char = 'a';
const KEPT_WITH_A_FRESH_KEY: char = 'b';
const REMOVED: char = 'c';
const ADDED: char = 'd';
const SUSPECT: char = 'e';

/// When the loser's update gets no SQL, lest it overwrite a row that was put aside. Each includes those before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Waits {
    #[default]
    Never,
    /// A copy of the old row in another table is in conflict.
    ForItsCopy,
    BesideAGap,
    /// Anything that the loser wrote is left behind.
    BesideAnything,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Grounds {
    #[default]
    None,
    Number,
    /// The rows that refer to it may have been replaced too, by equal ones.
    Replaced,
}

/// Whether one side's update may be a delete and an insert.
#[derive(Clone, Copy, Default)]
pub(crate) struct Doubt {
    grounds: Grounds,
    /// The other side must not have written for the row.
    pub(crate) is_suspect: bool,
    pub(crate) waits: Waits,
}

impl Doubt {
    /// Something that is no proof speaks for the row.
    fn ease(&mut self) {
        self.is_suspect = false;
        self.waits = self.waits.min(Waits::BesideAGap);
    }

    fn weigh(&mut self, side: usize, children: &Children) {
        let has_fresh_child =
            children.has_a_fresh_one && (self.grounds, side) != (Grounds::Replaced, 0);
        // No sale gets so many new rows, but a shift or a till does.
        let is_busy = children.added >= WITNESSES;
        if has_fresh_child || children.kept >= WITNESSES {
            self.ease();
        } else if children.has_lost_one && !is_busy {
            (self.is_suspect, self.waits) = (true, Waits::BesideAnything);
        } else if self.grounds == Grounds::None && (is_busy || children.kept > 0) {
            self.ease();
        }
    }
}

/// The rows that refer to an updated row.
#[derive(Default)]
struct Children {
    /// By the side that has updated it.
    kept: usize,
    has_a_fresh_one: bool,
    has_lost_one: bool,
    /// By either side.
    added: usize,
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

/// For each column of a table, the values that one side's updates have kept, and those that they have brought.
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

/// What one side has done to the whole of one table. Updated rows are numbered from 0, through all tables.
#[derive(Clone, Default)]
struct Survey {
    kept: u64,
    updated: u64,
    lost: u64,
    gained: u64,
    /// The first updated row above the last row that is unchanged.
    first_of_the_last: usize,
    /// A side's sequence stands below a key of the base. Its own value in the base says less, since a crash moves it on.
    has_gone_back: bool,
    /// The highest hidden rowid of an unchanged row. SQLite would have put no new row below that.
    highest_rowid: Option<i64>,
    /// If many rows are updated alike, as when all prices rise.
    kept_columns: Option<Vec<usize>>,
    /// It has lost no row and gained few, and the other tables' new rows explain its updates, as sales do a stock's.
    follows_others: bool,
}

impl Survey {
    fn is_replaced(&self) -> bool {
        self.updated + self.lost >= FEWEST_REPLACED
            && self.updated >= self.kept * UPDATES_PER_KEPT_ROW
            && !self.follows_others
    }

    /// `None` if the row is taken for the same, whatever refers to it.
    fn doubt(
        &self,
        compared: &Compared<'_>,
        update: &Update<'_>,
        new_values: &Sieve,
    ) -> Option<Doubt> {
        let Update { number, side, before, after, rowid } = *update;
        let is_kept = |&at: &usize| before[at] == after[at];
        let lost = (0..before.len()).filter(|at| !is_kept(at) && before[*at] != Value::Null);
        let lost = Vec::from_iter(lost.map(|at| &before[at]));
        let sole_key = Some(&compared.key).filter(|it| it.len() == 1).map(|it| &before[it[0]]);
        let key = sole_key.and_then(value::whole_number);
        let is_fresh = compared.has_fresh_keys && !self.has_gone_back;
        let is_last = number >= self.first_of_the_last;
        let has_stayed = rowid.is_some() && rowid < self.highest_rowid;
        let is_alike = self.kept_columns.as_ref().is_some_and(|it| it.iter().all(is_kept));
        // A sequence that was set back, and has passed its old end again, looks as if it had only risen.
        let is_replaced = self.is_replaced()
            && !lost.is_empty()
            && if side == 0 {
                !is_alike || (is_last && !has_stayed)
            } else {
                !is_alike && !is_fresh
            };
        let grounds = if has_a_uuid(compared, before) {
            return None;
        } else if is_replaced {
            Grounds::Replaced
        } else if is_fresh || has_stayed {
            return None;
        } else if key.is_some() && (is_last || (self.has_gone_back && key <= compared.last_key)) {
            Grounds::Number
        } else if lost.is_empty() || is_alike {
            return None;
        } else {
            let is_suspect = !matches!(sole_key, Some(Value::Number(_)));
            return Some(Doubt { is_suspect, ..Doubt::default() });
        };
        let is_a_state = self.follows_others
            && self.gained == 0
            && matches!(lost[..], [old] if !new_values.may_have(hash(loosely(old))));
        let waits = if lost.is_empty() {
            Waits::ForItsCopy
        } else if is_a_state {
            Waits::BesideAGap
        } else {
            Waits::BesideAnything
        };
        let mut doubt = Doubt { grounds, is_suspect: true, waits };
        if is_alike && !is_replaced {
            doubt.ease();
        }
        Some(doubt)
    }
}

#[derive(Clone, Copy)]
struct Update<'a> {
    number: usize,
    side: usize,
    before: &'a Row,
    after: &'a Row,
    /// Its hidden one, if that is still the base's.
    rowid: Option<i64>,
}

/// The loser's and the winner's, for each table. `None` if no row is updated.
fn survey(
    plan: &Plan<'_>,
    versions: &[Lines; 3],
    counters: &mut Counters,
    new_values: &mut Sieve,
) -> Result<Option<Vec<[Survey; 2]>>> {
    let mut surveys = vec![<[Survey; 2]>::default(); plan.tables.len()];
    let (mut number, mut current, mut varieties) = (0, 0, <[Variety; 2]>::default());
    let close = |surveys: &mut [[Survey; 2]], table: usize, varieties: [Variety; 2]| {
        for (survey, variety) in surveys.get_mut(table).into_iter().flatten().zip(varieties) {
            survey.kept_columns = variety.kept_columns(&plan.tables[table].key);
        }
    };
    Walk::over(versions, |walk| {
        let Walk { table, key, rows: rows @ [base, sides @ ..], .. } = walk;
        if table != current {
            close(&mut surveys, current, std::mem::take(&mut varieties));
            current = table;
        }
        let compared = &plan.tables[table];
        counters.note(table, compared.table, number, [base, sides[0]]);
        if base.is_empty() && !sides[0].is_empty() {
            value::decode(sides[0]).iter().for_each(|it| new_values.add(hash(loosely(it))));
        }
        number += usize::from(are_updates(rows).contains(&true));
        let has_gone_back = compared.has_fresh_keys
            && !base.is_empty()
            && value::decode(&key[1..]).first().and_then(value::whole_number) > compared.last_key;
        for (side, survey) in surveys[table].iter_mut().enumerate() {
            survey.has_gone_back |= has_gone_back;
            if base.is_empty() {
                survey.gained += u64::from(!sides[side].is_empty() && !compared.table.is_internal);
            } else if sides[side].is_empty() {
                survey.lost += 1;
            } else if sides[side] != base {
                survey.updated += 1;
                varieties[side].add(&value::decode(base), &value::decode(sides[side]));
            } else {
                survey.kept += 1;
                survey.highest_rowid = survey.highest_rowid.max(walk.kept_rowids()[side]);
                // Only keys without a sign come in the order of their values.
                if !key.contains(&b'-') {
                    survey.first_of_the_last = number;
                }
            }
        }
        Ok(())
    })?;
    close(&mut surveys, current, varieties);
    for side in 0..2 {
        let gained: u64 = surveys.iter().map(|it| it[side].gained).sum();
        for it in surveys.iter_mut().map(|it| &mut it[side]) {
            // One sale may take two seats.
            it.follows_others = it.lost == 0
                && it.gained * UPDATES_PER_KEPT_ROW <= it.kept + it.updated
                && 2 * (gained - it.gained) >= it.updated;
        }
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
        // A value that the loser has overwritten, and that is in one of its new rows, may have moved there.
        let (mut counters, mut new_values) = (Counters::default(), Sieve::default());
        let Some(surveys) = survey(plan, versions, &mut counters, &mut new_values)? else {
            return Ok(suspects);
        };
        let mut sorter = Sorter::new(scratch)?;
        suspects.add_updates(plan, versions, &surveys, &new_values, &mut sorter)?;
        drop(new_values);
        if !suspects.sieve.is_empty() {
            suspects.add_children(plan, versions, &mut sorter)?;
            suspects.weigh_children(&sorter.finish()?)?;
        }
        for number in counters.finish() {
            let doubt = &mut suspects.doubts[number][0];
            doubt.waits = doubt.waits.min(Waits::ForItsCopy);
        }
        Ok(suspects)
    }

    fn add_updates(
        &mut self,
        plan: &Plan<'_>,
        versions: &[Lines; 3],
        surveys: &[[Survey; 2]],
        new_values: &Sieve,
        sorter: &mut Sorter,
    ) -> Result<()> {
        Walk::over(versions, |walk| {
            let Walk { table, rows: rows @ [base, sides @ ..], .. } = walk;
            let updates = are_updates(rows);
            if !updates.contains(&true) {
                return Ok(());
            }
            let (number, before) = (self.doubts.len(), &value::decode(base));
            let mut doubts = [Doubt::default(); 2];
            for side in (0..2).filter(|&it| updates[it]) {
                let (after, rowid) = (&value::decode(sides[side]), walk.kept_rowids()[side]);
                let update = Update { number, side, before, after, rowid };
                let Some(doubt) =
                    surveys[table][side].doubt(&plan.tables[table], &update, new_values)
                else {
                    continue;
                };
                doubts[side] = doubt;
                for name in self.names[table].iter().filter_map(|it| it.name(before)) {
                    self.sieve.add(name);
                    let hash = hash((name, side));
                    sorter
                        .add(format!("{hash:0HASH_DIGITS$x}{SUSPECT}{side}{number}").as_bytes())?;
                }
            }
            self.doubts.push(doubts);
            Ok(())
        })
    }

    fn add_children(
        &self,
        plan: &Plan<'_>,
        versions: &[Lines; 3],
        sorter: &mut Sorter,
    ) -> Result<()> {
        let mut recent = Recent::new();
        let mut add = |name: u64, side: usize, role: char| {
            let parent = hash((name, side));
            if recent.admits(hash((parent, role))) {
                sorter.add(format!("{parent:0HASH_DIGITS$x}{role}").as_bytes())?;
            }
            anyhow::Ok(())
        };
        Walk::over(versions, |Walk { table, rows: [base, sides @ ..], .. }| {
            if self.carriers[table].is_empty() {
                return Ok(());
            } else if base.is_empty() {
                for new in sides.into_iter().filter(|it| !it.is_empty()) {
                    for name in self.referred_to_by(table, &value::decode(new)) {
                        (0..2).try_for_each(|side| add(name, side, ADDED))?;
                    }
                }
                return Ok(());
            }
            let (compared, row) = (&plan.tables[table], value::decode(base));
            // A reference that may be null can leave and come back while its row stays.
            let could_come_again = !(compared.has_fresh_keys || has_a_uuid(compared, &row))
                || self.carriers[table]
                    .iter()
                    .flat_map(|it| &it.columns)
                    .any(|at| compared.key.contains(at) || !compared.table.columns[*at].not_null);
            let kept = if could_come_again { KEPT } else { KEPT_WITH_A_FRESH_KEY };
            for name in self.referred_to_by(table, &row) {
                for side in (0..2).filter(|&it| sides[it] == base || sides[it].is_empty()) {
                    add(name, side, if sides[side] == base { kept } else { REMOVED })?;
                }
            }
            Ok(())
        })
    }

    fn weigh_children(&mut self, sorted: &Lines) -> Result<()> {
        let (mut reader, mut current) = (sorted.read()?, String::new());
        let mut children = Children::default();
        while let Some(line) = reader.line() {
            let (hash, role) = str::from_utf8(line)?.split_at(HASH_DIGITS);
            if hash != current {
                hash.clone_into(&mut current);
                children = Children::default();
            }
            children.kept += usize::from(role.starts_with([KEPT, KEPT_WITH_A_FRESH_KEY]));
            children.has_a_fresh_one |= role.starts_with(KEPT_WITH_A_FRESH_KEY);
            children.has_lost_one |= role.starts_with(REMOVED);
            children.added += usize::from(role.starts_with(ADDED));
            if let Some((side, number)) = role.strip_prefix(SUSPECT).map(|it| it.split_at(1)) {
                let side = side.parse::<usize>()?;
                self.doubts[number.parse::<usize>()?][side].weigh(side, &children);
            }
            reader.advance()?;
        }
        Ok(())
    }

    /// The loser's and the winner's. It must be asked for each key of a walk, in turn.
    pub(crate) fn next(&mut self, rows: [&[u8]; 3]) -> [Doubt; 2] {
        if !are_updates(rows).contains(&true) {
            return [Doubt::default(); 2];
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
