//! A file for each database's transaction.

use std::io::Write;

use anyhow::Result;

use super::Findings;
use crate::case::Folder;
use crate::engine::Purpose;

const HEADER: &str = "-- Made by `twinvol recover`: the loser's changes that have no conflict.
-- They are one transaction, which changes nothing unless every row is still as expected.
-- The number with each statement is that of its change in the lists.
";

/// Returns the command that applies each file which has changes.
pub(super) fn write(
    Findings { transactions, changes, .. }: &Findings<'_>,
    folder: &mut Folder,
) -> Result<Vec<String>> {
    let scopes = transactions.scopes(changes)?;
    if scopes.is_empty() {
        let (_, mut file) = folder.create("changes", "sql")?;
        file.write_all(
            b"-- Every change has a conflict or is back already, so there is nothing to apply.\n",
        )?;
        file.flush()?;
    }
    let mut commands = Vec::new();
    for scope in &scopes {
        let own = scope.database.filter(|_| scopes.len() > 1).map(|it| format!("changes-{it}"));
        let (name, mut file) = folder.create(own.as_deref().unwrap_or("changes"), "sql")?;
        file.write_all(HEADER.as_bytes())?;
        transactions.write(&mut file, changes, scope, Purpose::Live)?;
        file.flush()?;
        commands.push(transactions.engine.how_to_apply(scope.database, &name));
    }
    Ok(commands)
}
