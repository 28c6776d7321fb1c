//! The rows from which the loser has numbered its sales. If one waited while those went in, the next sales would fail.
//!
//! They are in a table that gained and lost no row while others gained some, and a whole number in each has changed.
//! Either the table is small and the update has passed a run of new unique numbers, or ends one that began again,
//! or nothing else in the row has changed, and it has risen no further than the new rows explain.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use crate::schema::Table;
use crate::sieve::hash;
use crate::value::{self, Row, whole_number};

/// A table with more updates holds no counters, and a number that falls into more runs comes from none.
const MOST_COUNTERS: usize = 256;
/// If so many rows rise from one number to one other, that is a day or a fare.
const ALIKE: usize = 3;
/// So many of a unique value's numbers are followed, from its end.
const MOST_NUMBERS: usize = 4;

type Numbers = RangeInclusive<i64>;

struct Update {
    number: usize,
    rises: Vec<Numbers>,
    new_numbers: Vec<i64>,
    has_one_change: bool,
}

impl Update {
    fn has_numbered(&self, run: &Numbers) -> bool {
        // A counter that begins again, as on a new day, notes that in another column.
        let began_again = !self.has_one_change && *run.start() <= 1;
        self.rises.iter().any(|it| has_passed(it, run))
            || (began_again && self.new_numbers.iter().any(|it| it.abs_diff(*run.end()) <= 1))
    }
}

#[derive(Default)]
struct Seen {
    updates: Vec<Update>,
    /// For each unique set and each number in it, the new rows' numbers, by the rest of their values.
    runs: HashMap<[usize; 2], HashMap<u64, Numbers>>,
    rows: usize,
    gained: u64,
    has_lost: bool,
}

#[derive(Default)]
pub(crate) struct Counters(BTreeMap<usize, Seen>);

/// The numbers in these columns, from the last, each with a hash of all else in them.
fn numbers(row: &Row, columns: &[usize]) -> Vec<(u64, i64)> {
    let text = Vec::from_iter(columns.iter().map(|&at| row[at].bytes())).join(&b' ');
    let mut start = text.len();
    let parts = text.chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit());
    let found = parts.rev().filter_map(|part| {
        start -= part.len();
        let number = str::from_utf8(part).ok()?.parse().ok()?;
        Some((hash((&text[..start], &text[start + part.len()..])), number))
    });
    found.take(MOST_NUMBERS).collect()
}

/// A counter holds the last number or the next, and a sale at either end may have been voided.
/// A till's own number may stand before it, with at least three digits left for the count.
fn has_passed(rise: &Numbers, run: &Numbers) -> bool {
    let digits = rise.end().checked_ilog10().map_or(0, |it| it + 1).clamp(3, 18);
    let [first, last] = [run.start(), run.end()].map(|it| it % 10_i64.pow(digits));
    rise.contains(&first)
        && rise.contains(&last)
        && last - first == run.end() - run.start()
        && (first.abs_diff(*rise.start()) <= 1 || last.abs_diff(*rise.end()) <= 1)
}

impl Counters {
    /// For each key. `finish` returns its `number` if it is a counter's.
    pub(crate) fn note(&mut self, at: usize, table: &Table, number: usize, rows: [&[u8]; 2]) {
        let seen = self.0.entry(at).or_default();
        seen.rows += 1;
        if rows[0] == rows[1] || table.is_internal {
            return;
        }
        seen.has_lost |= rows[1].is_empty();
        if rows[0].is_empty() {
            seen.gained += 1;
            let row = value::decode(rows[1]);
            for (set, columns) in
                table.uniques.iter().filter_map(|it| table.positions(it)).enumerate()
            {
                for (place, (rest, new)) in numbers(&row, &columns).into_iter().enumerate() {
                    let runs = seen.runs.entry([set, place]).or_default();
                    if runs.len() <= MOST_COUNTERS {
                        let run = runs.entry(rest).or_insert(new..=new);
                        *run = new.min(*run.start())..=new.max(*run.end());
                    }
                }
            }
        } else if !seen.has_lost && seen.updates.len() <= MOST_COUNTERS {
            let [before, after] = rows.map(value::decode);
            let changed = Vec::from_iter(before.iter().zip(&after).filter(|it| it.0 != it.1));
            let rise = |&(old, new): &(_, _)| Some(whole_number(old)?..=whole_number(new)?);
            let rises = changed.iter().filter_map(rise).filter(|it| !it.is_empty()).collect();
            let new_numbers = changed.iter().filter_map(|it| whole_number(it.1)).collect();
            seen.updates.push(Update {
                number,
                rises,
                new_numbers,
                has_one_change: changed.len() == 1,
            });
        }
    }

    pub(crate) fn finish(self) -> Vec<usize> {
        let (tables, mut counters) = (self.0.values(), Vec::new());
        let gained: u64 = tables.clone().map(|it| it.gained).sum();
        let numbered = tables.clone().flat_map(|it| it.runs.values());
        let runs = Vec::from_iter(
            numbered.filter(|it| it.len() <= MOST_COUNTERS).flat_map(HashMap::values),
        );
        let steady = tables.filter(|it| it.gained == 0 && !it.has_lost);
        for Seen { updates, rows, .. } in steady.filter(|it| it.updates.len() <= MOST_COUNTERS) {
            let has_a_run = |it: &Update| runs.iter().any(|run| it.has_numbered(run));
            let passed = runs.iter().filter(|run| updates.iter().any(|it| it.has_numbered(run)));
            let runs_suffice = *rows <= MOST_COUNTERS
                && passed.count() >= updates.iter().filter(|it| has_a_run(it)).count();
            let are_alike =
                updates.len() >= ALIKE && updates.iter().all(|it| it.rises == updates[0].rises);
            // Half of the numbers may have been voided.
            let is_explained = |it: &Numbers| it.end().abs_diff(*it.start()) <= 2 * gained;
            let is_plain =
                |it: &Update| it.has_one_change && it.rises.iter().any(is_explained) && !are_alike;
            let found = updates.iter().filter(|it| (runs_suffice && has_a_run(it)) || is_plain(it));
            counters.extend(found.map(|it| it.number));
        }
        counters
    }
}
