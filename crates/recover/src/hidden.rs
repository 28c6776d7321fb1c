//! Rows that the loser lacks, but may have put where the SQL does not reach.
//!
//! No comparison can tell a void from a move: the row may have been renamed, summed up or compressed.
//! So the SQL removes a row only if it also brings everything else that the loser wrote.
//!
//! A new row that may stand for one that stays waits too, or one sale would be there twice.

use anyhow::Result;

use crate::change::{Changes, Conflict, Rows};
use crate::likeness;
use crate::lines::Lines;
use crate::plan::{Compared, Plan};
use crate::scratch::Scratch;
use crate::ties::Facts;

/// What the loser wrote, or may have written, outside the rows that are listed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Elsewhere {
    Nothing,
    Files,
    Gap,
}

pub(crate) struct Hidden<'a> {
    pub(crate) plan: &'a Plan<'a>,
    pub(crate) versions: &'a [Lines; 3],
    pub(crate) facts: &'a Facts,
    pub(crate) scratch: &'a Scratch,
    pub(crate) elsewhere: Elsewhere,
}

/// Whether the winner will lack something that this change wrote.
fn is_left_behind(compared: &Compared<'_>, rows: &Rows, conflict: Option<Conflict>) -> bool {
    match conflict {
        None | Some(Conflict::Applied | Conflict::SameOnWinner) => false,
        // SQLite's are the tables behind an index, and PostgreSQL's are large objects.
        Some(Conflict::Internal) => compared.table.database.is_some() && rows.after.is_some(),
        Some(_) => rows.after.is_some(),
    }
}

impl Hidden<'_> {
    /// Whether the SQL would remove a row, or may put another in its place.
    fn is_removal(&self, rows: &Rows) -> bool {
        let suspects = &self.facts.suspects;
        rows.after.is_none()
            || (rows.before.is_some() && self.plan.tables[rows.table].may_be_remade)
            || suspects.seems_to_overwrite(rows)
            || (self.elsewhere == Elsewhere::Gap && suspects.may_overwrite(rows))
    }

    pub(crate) fn has_removals(&self, changes: &Changes) -> Result<bool> {
        let mut has_any = false;
        changes.for_each(|_, rows, conflict| {
            has_any |= conflict.is_none() && self.is_removal(rows);
            Ok(())
        })?;
        Ok(has_any)
    }

    /// Marks changes until none that is left depends on a conflict, or removes what may only have moved.
    pub(crate) fn spread(&self, changes: &mut Changes) -> Result<()> {
        self.facts.spread(&mut changes.conflicts)?;
        let mut lacks_any = self.elsewhere != Elsewhere::Nothing;
        let mut removals = vec![false; changes.conflicts.len()];
        changes.for_each(|number, rows, conflict| {
            lacks_any |= is_left_behind(&self.plan.tables[rows.table], rows, conflict);
            removals[number] = conflict.is_none() && self.is_removal(rows);
            Ok(())
        })?;
        if !lacks_any || !removals.contains(&true) {
            return Ok(());
        }
        let held = changes.conflicts.iter_mut().zip(removals).filter(|it| it.1);
        held.for_each(|it| *it.0 = Some(Conflict::MaybeMoved));
        likeness::hold_back_stand_ins(self.plan, self.versions, changes, self.scratch)?;
        self.facts.spread(&mut changes.conflicts)
    }
}
