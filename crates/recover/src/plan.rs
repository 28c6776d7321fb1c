//! How far each of the loser's tables can be compared, and what cannot.

use std::collections::BTreeSet;

use crate::change::{Conflict, Rows};
use crate::engine::Selection;
use crate::schema::{Catalogue, Index, Name, Table, Upkeep};
use crate::value::Value;
use crate::whereabouts::Whereabouts;

pub(crate) struct Plan<'a> {
    pub(crate) tables: Vec<Compared<'a>>,
    pub(crate) has_base: bool,
    /// Those that hold whatever the rows show.
    pub(crate) gaps: Vec<String>,
}

pub(crate) struct Compared<'a> {
    /// The loser's. The other versions are read with its columns.
    pub(crate) table: &'a Table,
    /// All columns, if it has no key.
    pub(crate) key: Vec<usize>,
    /// It holds for every change of this table, so none gets SQL.
    pub(crate) obstacle: Option<Conflict>,
    /// An index may know its rows by their rowids, or by triggers, so a delete and an insert are no update.
    pub(crate) is_indexed: bool,
    /// The loser may have put its rows aside and begun again, so an update may be another row with the same key.
    pub(crate) may_be_remade: bool,
    /// `AUTOINCREMENT` or a sequence has given out its keys, so none comes twice.
    pub(crate) has_fresh_keys: bool,
    /// The last of those keys on the loser, and on the winner.
    pub(crate) last_numbers: [Option<i64>; 2],
    /// Its key is a number that SQLite or the application may make by adding 1 to the highest.
    pub(crate) reuses_keys: bool,
}

impl Compared<'_> {
    /// An update of a unique or a numbered column becomes a delete and an insert, since rows may have swapped values.
    pub(crate) fn is_in_place(&self, rows: &Rows) -> bool {
        let (Some(before), Some(after)) = (&rows.before, &rows.after) else { return false };
        let table = self.table;
        let mut changed =
            table.columns.iter().enumerate().filter(|(at, _)| before[*at] != after[*at]);
        let is_unique = |column: &str| table.uniques.iter().flatten().any(|it| it == column);
        !table.has_other_uniques
            && changed.all(|(_, it)| it.sequence.is_none() && !is_unique(&it.name))
    }

    /// Why this change gets no SQL, whatever the winner has done.
    pub(crate) fn obstacle_to(&self, rows: &Rows) -> Option<Conflict> {
        // SQLite lets any number of rows have a null in their primary key.
        let has_null = self.key.iter().any(|&it| rows.latest()[it] == Value::Null);
        let is_split = rows.before.is_some() && rows.after.is_some() && !self.is_in_place(rows);
        let misleads = self.is_indexed && is_split;
        let is_new = |at: usize, value: &Value| {
            *value != Value::Null && rows.before.as_ref().is_none_or(|it| it[at] != *value)
        };
        let mut values = rows.after.iter().flatten().enumerate();
        let names_an_object =
            values.any(|(at, it)| self.table.columns[at].is_object && is_new(at, it));
        self.obstacle
            .or(names_an_object.then_some(Conflict::LargeObject))
            .or(has_null.then_some(Conflict::NoKey))
            .or(misleads.then_some(Conflict::Index))
    }
}

/// The SQL cannot keep this index of the winner's, and the loser's changes may bear on it.
fn would_go_stale(index: &Index, base: Option<&Catalogue>, loser: &Catalogue) -> bool {
    let losers = loser.index(index);
    let is_kept = match index.upkeep {
        // The rows that the application leaves out of it may all be the loser's.
        Upkeep::Rebuild => losers.is_none_or(|it| it.upkeep == Upkeep::Rebuild),
        Upkeep::Triggers(_) => true,
        Upkeep::None => false,
    };
    let versions = base.and_then(|it| it.index(index)).zip(losers);
    let is_untouched = versions.is_some_and(|(base, loser)| base.digest == loser.digest);
    !is_kept && (index.sources.is_some() || !is_untouched)
}

impl<'a> Plan<'a> {
    pub(crate) fn new(versions: [Option<&'a Catalogue>; 3], whereabouts: Whereabouts) -> Plan<'a> {
        let [base, Some(loser), Some(winner)] = versions else {
            unreachable!("only the base can be absent")
        };
        let found = versions.iter().flatten().flat_map(|it| it.gaps.iter().cloned());
        let Whereabouts { mut gaps, .. } = whereabouts;
        if base.is_some_and(|it| it.commits > loser.commits) && gaps.is_empty() {
            gaps.push("The loser's file has had fewer commits than the base's, so another was copied over it.".into());
        }
        let is_another = !gaps.is_empty();
        gaps.extend(BTreeSet::from_iter(found));
        if base.is_none() {
            gaps.push(
                "There is no base, so the list has each row that the winner lacks or has otherwise. \
                 Some may be the winner's own changes, and the loser's deletes are missing."
                    .into(),
            );
        }
        let older = base.unwrap_or(winner);
        for table in base.iter().flat_map(|it| &it.tables).filter(|it| loser.find(it).is_none()) {
            let title = table.title();
            gaps.push(format!("{title}: the loser dropped or renamed it. No rows are listed."));
        }
        let stale =
            Vec::from_iter(winner.indexes.iter().filter(|it| would_go_stale(it, base, loser)));
        let is_made =
            |it: &&Table| !it.is_internal && base.is_some_and(|base| base.find(it).is_none());
        let made = Vec::from_iter(loser.tables.iter().filter(is_made));
        let mut tables = Vec::new();
        for table in loser.tables.iter().filter(|it| !it.columns.is_empty()) {
            let (title, key) = (table.title(), table.key());
            let is_alike = |other: &Catalogue| other.find(table).map(|it| it.has_shape_of(table));
            let lacks_key = |other: &Table| {
                key.iter().flatten().any(|&it| other.column(&table.columns[it].name).is_none())
            };
            if older.find(table).is_some_and(lacks_key) {
                gaps.push(format!("{title}: its key has other columns now. No rows are listed."));
                continue;
            }
            match base.map(is_alike) {
                Some(None) if !table.is_internal => gaps.push(format!(
                    "{title}: the base has no such table. All its rows are listed, without SQL."
                )),
                Some(Some(false)) => gaps.push(format!(
                    "{title}: the loser changed its columns or its key. Rows are listed with its \
                     columns, which count as null where the base lacks them, and without SQL."
                )),
                _ => {}
            }
            let in_base = base.and_then(|it| it.find(table));
            let is_replaced = in_base.is_some_and(|old| {
                [Some(table), winner.find(table)]
                    .iter()
                    .flatten()
                    .any(|it| it.identity != old.identity)
            });
            let is_replaced = is_replaced
                || base.is_some_and(|base| {
                    [loser, winner].iter().any(|it| {
                        it.last_rowid(table) < base.last_rowid(table) && it.find(table).is_some()
                    })
                });
            let has_lost_a_part =
                in_base.is_some_and(|it| !it.partitions.is_subset(&table.partitions));
            if has_lost_a_part {
                gaps.push(format!(
                    "{title}: the loser detached or dropped a partition. Its rows are listed as deletes, without SQL."
                ));
            }
            let could_hold_it =
                |other: &&Table| table.columns.iter().all(|it| other.column(&it.name).is_some());
            let may_be_remade = has_lost_a_part || made.iter().any(could_hold_it);
            let obstacle = match (base.map(is_alike), is_alike(winner)) {
                (None, _) => Some(Conflict::NoBase),
                _ if table.is_internal => Some(Conflict::Internal),
                _ if is_another || is_replaced => Some(Conflict::Replaced),
                (Some(None | Some(false)), _) => Some(Conflict::LosersSchema),
                (_, None | Some(false)) => Some(Conflict::WinnersSchema),
                _ if winner.find(table).is_some_and(|it| it.is_unforeseen(winner)) => {
                    Some(Conflict::Unforeseen)
                }
                _ if stale.iter().any(|it| it.may_be_made_from(table)) => Some(Conflict::Index),
                _ => key.is_none().then_some(Conflict::NoKey),
            };
            let key = key.unwrap_or_else(|| (0..table.columns.len()).collect());
            let mut indexes = winner.indexes.iter().filter(|it| it.upkeep != Upkeep::Rebuild);
            let is_indexed = indexes.any(|it| it.may_be_made_from(table));
            let sole_key = (key.len() == 1 && obstacle != Some(Conflict::NoKey))
                .then(|| &table.columns[key[0]]);
            let has_fresh_keys = loser.last_rowid(table).is_some()
                || sole_key.is_some_and(|it| it.sequence.is_some());
            let reuses_keys = sole_key.is_some() && !has_fresh_keys;
            let last_numbers = [loser, winner].map(|it| it.last_number(table, sole_key?));
            tables.push(Compared {
                table,
                key,
                obstacle,
                is_indexed,
                may_be_remade,
                reuses_keys,
                has_fresh_keys,
                last_numbers,
            });
        }
        let unlogged = versions.iter().flatten().flat_map(|it| &it.unlogged).map(Table::title);
        for title in BTreeSet::from_iter(unlogged) {
            gaps.push(format!(
                "{title}: it is unlogged, so recovery empties it. No rows are listed."
            ));
        }
        Plan { tables, has_base: base.is_some(), gaps }
    }

    /// The table of this name in the same database.
    pub(crate) fn number_of(&self, beside: &Table, name: &Name) -> Option<usize> {
        self.tables
            .iter()
            .position(|it| it.table.database == beside.database && it.table.name == *name)
    }

    /// What to read of one version.
    pub(crate) fn selections<'b>(&self, version: &'b Catalogue) -> Vec<Selection<'b>> {
        let selections = self.tables.iter().enumerate().filter_map(|(number, compared)| {
            let table = version.find(compared.table)?;
            let column = |name| table.column(name).map(|at| &table.columns[at]);
            let columns = compared.table.columns.iter().map(|it| column(&it.name)).collect();
            Some(Selection { number, table, columns })
        });
        selections.collect()
    }
}
