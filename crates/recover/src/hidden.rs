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
    /// Other files, or materialized views.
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

/// Whether the winner may lack something that this change wrote. Its own equal change may be of another sale.
fn is_left_behind(compared: &Compared<'_>, rows: &Rows, conflict: Option<Conflict>) -> bool {
    match conflict {
        None | Some(Conflict::Applied) => false,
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
        self.hold_back_removals(changes)?;
        self.hold_back_stand_ins(changes)?;
        // Those may be the first rows that are left behind.
        if self.hold_back_removals(changes)? {
            self.hold_back_stand_ins(changes)?;
        }
        Ok(())
    }

    /// All of them, if anything is left behind. Returns whether it has marked any.
    fn hold_back_removals(&self, changes: &mut Changes) -> Result<bool> {
        let mut lacks_any = self.elsewhere != Elsewhere::Nothing;
        let mut removals = vec![false; changes.conflicts.len()];
        changes.for_each(|number, rows, conflict| {
            lacks_any |= is_left_behind(&self.plan.tables[rows.table], rows, conflict);
            removals[number] = conflict.is_none() && self.is_removal(rows);
            Ok(())
        })?;
        if !lacks_any || !removals.contains(&true) {
            return Ok(false);
        }
        let held = changes.conflicts.iter_mut().zip(removals).filter(|it| it.1);
        held.for_each(|it| *it.0 = Some(Conflict::MaybeMoved));
        Ok(true)
    }

    fn hold_back_stand_ins(&self, changes: &mut Changes) -> Result<()> {
        if changes.conflicts.iter().all(Option::is_none) {
            return Ok(());
        }
        likeness::hold_back_stand_ins(self.plan, self.versions, changes, self.scratch)?;
        self.facts.spread(&mut changes.conflicts)
    }
}
