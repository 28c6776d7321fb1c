//! Finds what the loser changed, and judges each change by what the winner did.

use anyhow::{Context, Result};

use crate::applied::Marks;
use crate::change::{Changes, Conflict, Rows};
use crate::lines::{Lines, Spool};
use crate::plan::Plan;
use crate::progress::Progress;
use crate::reuse::Suspects;
use crate::scratch::Scratch;
use crate::ties::{Facts, Ties};
use crate::walk::Walk;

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

/// Also returns what ties the changes together, by which conflicts spread.
pub(crate) fn compare(
    plan: &Plan<'_>,
    versions: &[Lines; 3],
    marks: &mut Marks,
    scratch: &Scratch,
    progress: &Progress,
) -> Result<(Changes, Facts)> {
    let mut ties = Ties::new(plan, Suspects::find(plan, versions, scratch)?, scratch)?;
    let (mut spool, mut conflicts) = (Spool::new(scratch)?, Vec::new());
    Walk::over(versions, |Walk { table, rows: [base, loser, winner], .. }| {
        progress.count();
        let base = if plan.has_base { base } else { winner };
        let is_change = loser != base && (plan.has_base || !loser.is_empty());
        if !is_change && winner == base {
            return Ok(());
        }
        let compared = plan.tables.get(table).context("a temporary file is damaged")?;
        let rows = Rows::decode(table, [base, loser, winner]);
        if !is_change {
            return ties.note(&rows, None);
        }
        let (earlier, obstacle) = (marks.claim(compared, &rows), compared.obstacle_to(&rows));
        match earlier {
            // The two sides share it now, as if the base had it.
            Some(Conflict::Applied) => {
                ties.note(&Rows::decode(table, [loser, loser, winner]), None)?
            }
            _ => ties.note(&rows, Some(conflicts.len()))?,
        }
        conflicts.push(earlier.or(obstacle).or(judge([base, loser, winner])));
        spool.add(&Rows::line(table, [base, loser, winner]))
    })?;
    Ok((Changes { lines: spool.finish()?, conflicts }, ties.finish()?))
}
