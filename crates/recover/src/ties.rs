//! Conflicts that come by way of another row: through a foreign key, or a unique value.
//!
//! The loser's payment for its sale 7 must not go in if the winner has a sale 7 of its own. Each
//! such tie is a *topic*, with causes and dependants. A dependant is in conflict if any cause is in
//! conflict, or is the winner's own doing. Rows that neither side changed need no topic, since the
//! loser had them too, and its constraints held.
//!
//! A value that only the database can compare with its parents' may be tied to any of them.

use std::collections::BTreeSet;

use anyhow::{Context, Result};

use crate::change::{Conflict, Rows};
use crate::copies::Copies;
use crate::lines::{Lines, Sorter};
use crate::moves::Moves;
use crate::plan::Plan;
use crate::reuse::Suspects;
use crate::schema::SpeltAlike;
use crate::scratch::Scratch;
use crate::value::{Row, Value, loosely};

/// Each pass follows at least one more link. Rows that each refer to the one before could need one each.
const EXACT_PASSES: usize = 32;

/// Each is about one value of some columns. Its number is written as one digit.
#[derive(Clone, Copy)]
enum Topic {
    /// The winner has it, so the loser cannot add it.
    Taken,
    /// The row that the loser means by it will not be there, so nothing may come to refer to it.
    Absent,
    /// The winner refers to it, so it cannot be removed.
    Needed,
    /// The loser's removal of it waits, so the rows that went with it wait too.
    Stays,
    /// It does not arrive in another table, so it must not leave its own.
    Moved,
    /// The winner's row with this key may not be the one that the loser means by it.
    Reused,
    /// The winner has written for the row with this key, so the loser's other row must not take its place.
    Claimed,
    /// It does not leave its old key, so it must not arrive under a new one.
    OldKey,
    /// It does not leave its own table, so it must not arrive in another.
    Unmoved,
    /// The winner has given out this number too, and one side has moved its row to another table.
    Numbered,
}

const CONFLICTS: [Conflict; 10] = [
    Conflict::ValueTaken,
    Conflict::ParentHeldBack,
    Conflict::StillReferredTo,
    Conflict::ParentHeldBack,
    Conflict::MaybeMoved,
    Conflict::KeyMaybeReused,
    Conflict::KeyMaybeReused,
    Conflict::MaybeMoved,
    Conflict::MaybeMoved,
    Conflict::KeyUsedByBoth,
];

/// Causes sort before dependants.
const CAUSE: &str = "c";
const DEPENDANT: &str = "d";
/// It begins the topic of all values of a unique set, in place of a hash.
const ANY: char = '~';

/// Columns of a table that hold the values of a unique set of columns, its own or a parent's.
struct Holder {
    /// The unique set's table, and its place among that table's.
    set: [usize; 2],
    columns: Vec<usize>,
    /// For each column, if they refer to a parent.
    spelt_alike: Vec<SpeltAlike>,
    /// It is a parent's, and some values that refer to it may not be spelt alike.
    is_met_by_any: bool,
}

/// Hashes of a row's values in those columns.
#[derive(PartialEq)]
struct Held {
    exact: String,
    /// The database may take `R7` for `r7`, or `7.00` for `7`. Where it does not, this only holds back more.
    loose: Option<String>,
    /// The topic of the whole set, for such a value without a `loose` one, and for its possible parents.
    any: Option<String>,
}

impl Holder {
    /// `None` without a row, or with a null, which is never equal to anything.
    fn value(&self, row: &Option<Row>) -> Option<Held> {
        let hash = |spelling: fn(&Value) -> Vec<u8>| {
            let mut hash = blake3::Hasher::new();
            self.set.iter().for_each(|it| _ = hash.update(&it.to_le_bytes()));
            for &column in &self.columns {
                let value =
                    spelling(Some(&row.as_ref()?[column]).filter(|it| **it != Value::Null)?);
                hash.update(&value.len().to_le_bytes()).update(&value);
            }
            Some(hash.finalize().to_hex()[..32].to_owned())
        };
        let mut columns = self.columns.iter().zip(&self.spelt_alike);
        let values = row.as_ref()?;
        let is_alike = columns.all(|(&at, it)| it.holds_for(&values[at]));
        let [table, set] = self.set;
        Some(Held {
            exact: hash(|it| it.bytes().into())?,
            loose: hash(loosely).filter(|_| is_alike),
            any: (self.is_met_by_any || !is_alike).then(|| format!("{ANY}{table}.{set}")),
        })
    }
}

#[derive(Default)]
struct TableTies {
    /// Its unique sets, but for a key of integers that nothing refers to.
    provides: Vec<Holder>,
    needs: Vec<Holder>,
    moves: Moves,
    copies: Copies,
    /// The column of its key, if that may be given out again.
    reusable_key: Option<usize>,
}

pub(crate) struct Ties {
    tables: Vec<TableTies>,
    suspects: Suspects,
    facts: Sorter,
}

/// Each topic's causes and dependants.
pub(crate) struct Facts {
    lines: Lines,
    pub(crate) suspects: Suspects,
}

impl Ties {
    pub(crate) fn new(plan: &Plan<'_>, suspects: Suspects, scratch: &Scratch) -> Result<Ties> {
        let moves = Moves::all(plan).into_iter().zip(Copies::all(plan));
        let mut tables = Vec::from_iter(moves.map(|(moves, copies)| TableTies {
            moves,
            copies,
            ..TableTies::default()
        }));
        let (mut referred_to, mut met_by_any) = (BTreeSet::new(), BTreeSet::new());
        for (child, ties) in plan.tables.iter().map(|it| it.table).zip(&mut tables) {
            let holders = child.references.iter().filter_map(|reference| {
                let number = plan.number_of(child, &reference.parent)?;
                let parent = plan.tables[number].table;
                let place = |name| reference.to.iter().position(|it| it == name);
                parent.uniques.iter().enumerate().find_map(|(set, names)| {
                    let own = names.iter().map(place).map(|at| {
                        let column = child.column(reference.columns.get(at?)?)?;
                        Some((column, *reference.spelt_alike.get(at?)?))
                    });
                    let (columns, spelt_alike) = own.collect::<Option<_>>()?;
                    let holder =
                        Holder { set: [number, set], columns, spelt_alike, is_met_by_any: false };
                    (names.len() == reference.to.len()).then_some(holder)
                })
            });
            ties.needs.extend(holders);
            referred_to.extend(ties.needs.iter().map(|it| it.set));
            let may_differ = |it: &&Holder| it.spelt_alike.iter().any(|it| *it != SpeltAlike::All);
            met_by_any.extend(ties.needs.iter().filter(may_differ).map(|it| it.set));
        }
        for (number, (compared, ties)) in plan.tables.iter().zip(&mut tables).enumerate() {
            let sets = compared.table.uniques.iter().enumerate().filter_map(|(set, names)| {
                let (set, columns) = ([number, set], compared.table.positions(names)?);
                let is_met_by_any = met_by_any.contains(&set);
                Some(Holder { set, columns, spelt_alike: Vec::new(), is_met_by_any })
            });
            let is_integer =
                |&at: &usize| compared.table.columns[at].kind.to_lowercase().contains("int");
            let has_one_spelling = compared.key.iter().all(is_integer);
            ties.reusable_key = compared.reuses_keys.then(|| compared.key[0]);
            ties.provides = sets
                .filter(|it| {
                    it.columns != compared.key || !has_one_spelling || referred_to.contains(&it.set)
                })
                .collect();
        }
        Ok(Ties { tables, suspects, facts: Sorter::new(scratch)? })
    }

    /// For each row that either side changed. It has a number if the loser did.
    pub(crate) fn note(&mut self, rows: &Rows, change: Option<usize>) -> Result<()> {
        let (ties, table) = (&self.tables[rows.table], rows.table);
        // A cause without a change always holds.
        let mut add = |topic: Topic, value: &Option<Held>, role, change: Option<usize>| {
            let Some(Held { loose, any, .. }) = value else { return Ok(()) };
            let values = match topic {
                Topic::Taken => [loose.as_ref(), None],
                _ => [loose.as_ref(), any.as_ref()],
            };
            let topic = topic as usize;
            let change = change.map(|it| it.to_string()).unwrap_or_default();
            values.into_iter().flatten().try_for_each(|value| {
                self.facts.add(format!("{topic}{value} {role} {table} {change}").as_bytes())
            })
        };
        let values =
            |it: &Holder| [&rows.before, &rows.after, &rows.winner].map(|row| it.value(row));
        for [before, after, winner] in ties.provides.iter().map(values) {
            add(Topic::Taken, &winner, CAUSE, change)?;
            if winner != before {
                add(Topic::Absent, &before, CAUSE, None)?;
            }
            if after != before && change.is_some() {
                add(Topic::Taken, &after, DEPENDANT, change)?;
                add(Topic::Absent, &after, CAUSE, change)?;
                add(Topic::Needed, &before, DEPENDANT, change)?;
                if winner == before {
                    add(Topic::Stays, &before, CAUSE, change)?;
                }
            }
        }
        for [before, after, winner] in ties.needs.iter().map(values) {
            add(Topic::Needed, &winner, CAUSE, change)?;
            if after != before && change.is_some() {
                add(Topic::Absent, &after, DEPENDANT, change)?;
                add(Topic::Stays, &before, DEPENDANT, change)?;
            }
        }
        let held = |name| Some(Held { exact: String::new(), loose: Some(name), any: None });
        let of_key = |(table, key)| held(format!("{table}.{key}"));
        let [losers_numbers, winners_numbers] = ties.copies.numbers(rows);
        for number in winners_numbers.into_iter().map(held) {
            add(Topic::Numbered, &number, CAUSE, None)?;
        }
        if change.is_some() {
            for number in losers_numbers.into_iter().map(held) {
                add(Topic::Numbered, &number, DEPENDANT, change)?;
            }
            if rows.after.is_none() || self.suspects.may_overwrite(rows) {
                for departure in ties.moves.departures(rows).map(held) {
                    add(Topic::Moved, &departure, DEPENDANT, change)?;
                    if rows.after.is_none() && rows.winner.is_some() {
                        add(Topic::Unmoved, &departure, CAUSE, change)?;
                    }
                }
            }
            for arrival in ties.moves.arrivals(rows).map(held) {
                add(Topic::Moved, &arrival, CAUSE, change)?;
                if rows.before.is_none() {
                    add(Topic::Unmoved, &arrival, DEPENDANT, change)?;
                }
            }
            let role = if rows.after.is_some() { DEPENDANT } else { CAUSE };
            for contents in ties.moves.within(rows).map(held) {
                add(Topic::OldKey, &contents, role, change)?;
            }
            let own = rows.before.iter().chain(&rows.after);
            for parent in own.flat_map(|it| self.suspects.referred_to_by(table, it)) {
                add(Topic::Reused, &of_key(parent), DEPENDANT, change)?;
            }
        }
        let winners = rows.winner.iter().filter(|_| rows.winner != rows.before);
        for parent in winners.flat_map(|it| self.suspects.referred_to_by(table, it)) {
            add(Topic::Claimed, &of_key(parent), CAUSE, None)?;
        }
        let key = rows.before.as_ref().zip(ties.reusable_key).map(|(row, at)| &row[at]);
        if let Some((own, [by_loser, by_winner])) = key.and_then(|it| self.suspects.of(table, it)) {
            if by_winner && rows.winner != rows.before {
                add(Topic::Reused, &of_key(own), CAUSE, None)?;
            }
            if by_loser && change.is_some() {
                add(Topic::Reused, &of_key(own), CAUSE, change)?;
                add(Topic::Claimed, &of_key(own), DEPENDANT, change)?;
            }
        }
        Ok(())
    }

    pub(crate) fn finish(self) -> Result<Facts> {
        Ok(Facts { lines: self.facts.finish()?, suspects: self.suspects })
    }
}

impl Facts {
    /// Marks changes until none that is left depends on a conflict.
    pub(crate) fn spread(&self, conflicts: &mut [Option<Conflict>]) -> Result<()> {
        let mut chained = BTreeSet::new();
        for passes in 1.. {
            let growing = pass(&self.lines, conflicts, &chained)?;
            if growing.is_empty() {
                break;
            } else if passes >= EXACT_PASSES {
                chained.extend(growing);
            }
        }
        Ok(())
    }
}

/// Returns the tables in which it marked a change. In those that are `chained`, it marks every dependant.
fn pass(
    facts: &Lines,
    conflicts: &mut [Option<Conflict>],
    chained: &BTreeSet<usize>,
) -> Result<BTreeSet<usize>> {
    let (mut reader, mut growing) = (facts.read()?, BTreeSet::new());
    let mut blocked_topic = String::new();
    while let Some(line) = reader.line() {
        let mut words = str::from_utf8(line)?.split(' ');
        let mut word = || words.next().context("a temporary file is damaged");
        let (topic, role, table) = (word()?, word()?, word()?.parse()?);
        match word()?.parse::<usize>().ok().map(|it| &mut conflicts[it]) {
            None | Some(Some(_)) if role == CAUSE => topic.clone_into(&mut blocked_topic),
            Some(conflict @ None) if role == DEPENDANT => {
                let direct = match topic.contains(ANY) {
                    true => Conflict::UnlikeKey,
                    false => CONFLICTS[usize::from(line[0] - b'0')],
                };
                *conflict = (topic == blocked_topic)
                    .then_some(direct)
                    .or(chained.contains(&table).then_some(Conflict::LongChain));
                growing.extend(conflict.map(|_| table));
            }
            _ => {}
        }
        reader.advance()?;
    }
    Ok(growing)
}
