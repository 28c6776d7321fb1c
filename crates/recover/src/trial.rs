//! Tries the SQL on the winner's version, and takes it back. Only the database knows all its own rules.

use std::io::{BufWriter, Seek};

use anyhow::{Context, Result, anyhow};

use crate::change::{Changes, Conflict};
use crate::engine::{Fault, Purpose, Scope};
use crate::hidden::Hidden;
use crate::scratch::{ADVICE, Scratch};
use crate::transaction::Transactions;

/// Each round but the last holds back changes, which may leave others without what they need.
const MOST_ROUNDS: usize = 8;

/// Holds back changes until the rest goes in. Returns the gaps.
pub(crate) fn try_all(
    transactions: &Transactions<'_>,
    changes: &mut Changes,
    hidden: &Hidden<'_>,
    scratch: &Scratch,
) -> Result<Vec<String>> {
    let mut gaps = Vec::new();
    for round in 1.. {
        let mut is_clean = true;
        for scope in transactions.scopes(changes)? {
            let mut script = BufWriter::new(scratch.file()?);
            transactions.write(&mut script, changes, &scope, Purpose::Trial).context(ADVICE)?;
            let mut script = script.into_inner().context(ADVICE)?;
            script.rewind()?;
            let mut faults = Vec::new();
            let tried = transactions
                .engine
                .try_out(&scope, script, &mut |fault, number| faults.push((fault, number)));
            let outcome = match tried {
                Ok(()) if faults.is_empty() => continue,
                Ok(()) if round >= MOST_ROUNDS => {
                    Err(anyhow!("it still fails after {round} tries"))
                }
                tried => tried.and_then(|()| hold_back(&faults, changes)),
            };
            if let Err(error) = outcome {
                gaps.push(format!("The SQL could not be tried on the winner's version, so there is none: {error:#}"));
                hold_back_all(transactions, &scope, changes)?;
            }
            is_clean = false;
        }
        if is_clean {
            break;
        }
        hidden.spread(changes)?;
    }
    Ok(gaps)
}

fn hold_back(faults: &[(Fault, usize)], changes: &mut Changes) -> Result<()> {
    // A row whose delete went in, and whose insert did not, will be there in the next round.
    let has_refusals = faults.iter().any(|it| it.0 == Fault::Row);
    for &(fault, number) in faults.iter().filter(|it| it.0 == Fault::Row || !has_refusals) {
        let reason = match fault {
            Fault::Row => Conflict::Refused,
            Fault::Orphan => Conflict::ParentHeldBack,
            Fault::Needed => Conflict::StillReferredTo,
            Fault::Elsewhere | Fault::Again | Fault::Schema => {
                return Err(anyhow!(fault.complaint()));
            }
        };
        let conflict = number.checked_sub(1).and_then(|it| changes.conflicts.get_mut(it));
        conflict.context("the database named no change")?.get_or_insert(reason);
    }
    Ok(())
}

fn hold_back_all(
    transactions: &Transactions<'_>,
    scope: &Scope<'_>,
    changes: &mut Changes,
) -> Result<()> {
    let mut conflicts = Vec::with_capacity(changes.conflicts.len());
    changes.for_each(|_, rows, conflict| {
        let is_in =
            transactions.plan.tables[rows.table].table.database.as_deref() == scope.database;
        conflicts.push(conflict.or(is_in.then_some(Conflict::Untried)));
        Ok(())
    })?;
    changes.conflicts = conflicts;
    Ok(())
}
