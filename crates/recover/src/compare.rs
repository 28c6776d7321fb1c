//! Walks the three versions' rows in step, in the order of their keys.

use anyhow::{Context, Result};

use crate::change::{Changes, Conflict, Rows};
use crate::lines::{Lines, Spool};
use crate::plan::{Compared, Plan};
use crate::progress::Progress;
use crate::scratch::Scratch;
use crate::ties::Ties;
use crate::value::{self, Value};

/// Below every byte of a key, so that lines sort as their keys do.
const END_OF_KEY: u8 = 1;
const TABLE_DIGITS: usize = 6;

/// The table's number, the key, and then the row.
pub(crate) fn write_row(line: &mut Vec<u8>, number: usize, table: &Compared<'_>, row: &[Value]) {
    line.clear();
    line.extend(format!("{number:0TABLE_DIGITS$}").bytes());
    for value in table.key.iter().map(|&it| &row[it]) {
        // Shorter numbers first, so that ticket 9 is listed before ticket 10.
        let digits = if let Value::Number(it) = value { it.len().min(40) } else { 0 };
        line.push(b'0' + u8::try_from(digits).expect("it is small"));
        value::encode(line, [value]);
    }
    line.push(END_OF_KEY);
    value::encode(line, row);
}

fn split(line: &[u8]) -> (&[u8], &[u8]) {
    let (key, rest) = line.split_at(line.iter().position(|&it| it == END_OF_KEY).unwrap_or(0));
    (key, &rest[1..])
}

/// For a row that the loser changed. One that is absent is empty.
fn judge([base, loser, winner]: [&[u8]; 3]) -> Option<Conflict> {
    match () {
        () if winner == base => None,
        () if winner == loser => Some(Conflict::SameOnWinner),
        () if base.is_empty() => Some(Conflict::KeyUsedByBoth),
        () if winner.is_empty() => Some(Conflict::DeletedByWinner),
        () => Some(Conflict::ChangedByBoth),
    }
}

/// Equal rows of a table without a key pair off one by one, so only the surplus is a change.
pub(crate) fn compare(
    plan: &Plan<'_>,
    versions: [Lines; 3],
    scratch: &Scratch,
    progress: &Progress,
) -> Result<Changes> {
    let mut readers = [versions[0].read()?, versions[1].read()?, versions[2].read()?];
    let (mut spool, mut ties) = (Spool::new(scratch)?, Ties::new(plan, scratch)?);
    let (mut conflicts, mut removals) = (Vec::new(), Vec::new());
    let mut may_hide_rows = plan.may_hide_rows;
    loop {
        let heads = readers.each_ref().map(|it| it.line().map(split));
        let Some(key) = heads.iter().flatten().map(|it| it.0).min() else { break };
        let found = heads.map(|it| it.filter(|it| it.0 == key).map_or(&[][..], |it| it.1));
        let [base, loser, winner] = found;
        let base = if plan.has_base { base } else { winner };
        let is_change = loser != base && (plan.has_base || !loser.is_empty());
        if is_change || winner != base {
            let table = str::from_utf8(&key[..TABLE_DIGITS])?.parse()?;
            let compared = plan.tables.get(table).context("a temporary file is damaged")?;
            let rows = Rows::decode(table, [base, loser, winner]);
            ties.note(&rows, is_change.then_some(conflicts.len()))?;
            if is_change {
                let obstacle = compared.obstacle_to(&rows);
                may_hide_rows |=
                    rows.before.is_none() && obstacle.is_some_and(|it| it != Conflict::Internal);
                removals.push(
                    rows.after.is_none() || (rows.before.is_some() && compared.may_be_remade),
                );
                conflicts.push(obstacle.or(judge([base, loser, winner])));
                spool.add(&Rows::line(table, [base, loser, winner]))?;
            }
        }
        let has_key = found.map(|it| !it.is_empty());
        for (reader, _) in readers.iter_mut().zip(has_key).filter(|it| it.1) {
            reader.advance()?;
        }
        progress.count();
    }
    // Absence is no deletion: what a gap holds back or leaves out may be just these rows.
    for (conflict, _) in conflicts.iter_mut().zip(removals).filter(|it| it.1 && may_hide_rows) {
        conflict.get_or_insert(Conflict::MaybeMoved);
    }
    progress.begin("Following foreign keys", None);
    ties.spread(&mut conflicts)?;
    Ok(Changes { lines: spool.finish()?, conflicts })
}
