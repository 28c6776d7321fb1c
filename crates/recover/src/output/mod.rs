//! Writes the case's files.

mod csv;
mod json;
mod sql;
mod summary;

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Context, Result};

use crate::Database;
use crate::case::{Case, Folder, Origin};
use crate::change::{Changes, Conflict};
use crate::plan::Plan;
use crate::progress::Progress;
use crate::transaction::Transactions;

pub(crate) struct Findings<'a> {
    pub(crate) origin: Origin,
    pub(crate) database: &'a Database,
    pub(crate) plan: &'a Plan<'a>,
    pub(crate) changes: &'a Changes,
    pub(crate) transactions: &'a Transactions<'a>,
    /// Those that the plan and the conflicts do not show.
    pub(crate) gaps: Vec<String>,
}

/// Of one table.
#[derive(Default)]
struct Tally {
    /// By `Kind`.
    kinds: [u64; 3],
    conflicts: BTreeMap<Conflict, u64>,
    /// By an earlier SQL. They are listed as they were then, without a conflict.
    applied: u64,
    file: String,
}

impl Tally {
    fn changes(&self) -> u64 {
        self.kinds.iter().sum()
    }

    fn in_conflict(&self) -> u64 {
        self.conflicts.values().sum()
    }
}

pub(crate) fn write(
    findings: Findings<'_>,
    mut folder: Folder,
    progress: &Progress,
) -> Result<(Case, String)> {
    let place = folder.path().display().to_string();
    let write_all = || {
        let tallies = write_lists(&findings, &mut folder, progress)?;
        progress.begin("Writing the SQL", None);
        let commands = sql::write(&findings, &mut folder)?;
        let case = Case {
            origin: findings.origin.clone(),
            path: findings.database.path().display().to_string(),
            changes: tallies.iter().map(Tally::changes).sum(),
            conflicts: tallies.iter().map(Tally::in_conflict).sum(),
            gaps: [gaps(findings.plan, &tallies), findings.gaps.clone()].concat(),
            files: BTreeMap::new(),
        };
        let summary = summary::compose(&case, findings.plan, &tallies, &commands);
        let (_, mut file) = folder.create("summary", "txt")?;
        file.write_all(summary.as_bytes())?;
        file.flush()?;
        anyhow::Ok((folder.seal(case)?, summary))
    };
    write_all().with_context(|| format!("cannot write to {place}"))
}

/// The JSON, and a CSV file for each table that has changes.
fn write_lists(
    Findings { plan, changes, .. }: &Findings<'_>,
    folder: &mut Folder,
    progress: &Progress,
) -> Result<Vec<Tally>> {
    let mut tallies = Vec::from_iter(plan.tables.iter().map(|_| Tally::default()));
    let (_, mut list) = folder.create("changes", "json")?;
    let mut sheet = None;
    list.write_all(b"[")?;
    changes.for_each(|number, rows, conflict| {
        let (compared, tally) = (&plan.tables[rows.table], &mut tallies[rows.table]);
        if tally.changes() == 0 {
            let (name, mut file) = folder.create(&compared.table.title(), "csv")?;
            csv::write_header(&mut file, compared.table)?;
            sheet.replace(file).map(|mut last| last.flush()).transpose()?;
            tally.file = name;
        }
        tally.kinds[rows.kind() as usize] += 1;
        let is_applied = conflict == Some(Conflict::Applied);
        let conflict = conflict.filter(|_| !is_applied);
        tally.applied += u64::from(is_applied);
        conflict.inspect(|it| *tally.conflicts.entry(*it).or_default() += 1);
        list.write_all(if number == 0 { b"\n" } else { b",\n" })?;
        json::write_change(&mut list, number + 1, compared, rows, conflict, is_applied)?;
        csv::write_change(sheet.as_mut().expect("it was made"), number + 1, rows, conflict)?;
        progress.count();
        Ok(())
    })?;
    list.write_all(b"\n]\n")?;
    sheet.iter_mut().chain([&mut list]).try_for_each(Write::flush)?;
    Ok(tallies)
}

/// A table that cannot be compared exactly is a gap only if the loser changed it.
fn gaps(plan: &Plan<'_>, tallies: &[Tally]) -> Vec<String> {
    let mut gaps = plan.gaps.clone();
    for (compared, tally) in plan.tables.iter().zip(tallies) {
        for conflict in [
            Conflict::NoKey,
            Conflict::WinnersSchema,
            Conflict::Replaced,
            Conflict::Internal,
            Conflict::LargeObject,
            Conflict::Unforeseen,
            Conflict::Index,
            Conflict::UnlikeKey,
        ] {
            if let Some(count) = tally.conflicts.get(&conflict) {
                let (title, reason) = (compared.table.title(), conflict.describe());
                gaps.push(format!("{title}: {reason}. {count} change(s) are listed, without SQL."));
            }
        }
    }
    gaps
}
