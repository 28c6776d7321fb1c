//! A ledger of two tables with updates, deletes and a foreign key, and what `recover` must say of them.
//!
//! Each side numbers its rows on from the same number, in steps of one or two, so some keys collide.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use serde_json::{Value, json};

pub(crate) const SCHEMA: &str = "DROP TABLE IF EXISTS payments; DROP TABLE IF EXISTS bookings; \
    CREATE TABLE bookings (id int PRIMARY KEY, note text NOT NULL); \
    CREATE TABLE payments (id int PRIMARY KEY, note text NOT NULL, booking int NOT NULL REFERENCES bookings);";
pub(crate) const CONTENTS: &str = "SELECT 'bookings', id, note, 0 FROM bookings \
    UNION ALL SELECT 'payments', id, note, booking FROM payments ORDER BY 1, 2";
pub(crate) const TABLES: [&str; 2] = [BOOKINGS, PAYMENTS];
const BOOKINGS: &str = "bookings";
const PAYMENTS: &str = "payments";

type Key = (&'static str, u32);

#[derive(Clone, PartialEq)]
struct Row {
    note: String,
    booking: Option<u32>,
}

/// The rows that one side's database has confirmed.
#[derive(Clone, Default)]
pub(crate) struct Books {
    rows: BTreeMap<Key, Row>,
    last_number: u32,
}

impl Books {
    /// Enters one transaction, and returns its statements.
    pub(crate) fn transact(&mut self, rng: &mut Rng) -> String {
        let note = format!("=it's {}", rng.u64(..));
        let literal = note.replace('\'', "''");
        let keys = Vec::from_iter(self.rows.keys().copied());
        let sql = match (rng.u8(..10), rng.choice(keys)) {
            (0..2, Some(key @ (table, id))) => {
                self.rows.entry(key).and_modify(|it| it.note = note);
                format!("UPDATE {table} SET note = '{literal}' WHERE id = {id};")
            }
            (2..4, Some((BOOKINGS, id))) => {
                self.rows.retain(|key, it| *key != (BOOKINGS, id) && it.booking != Some(id));
                format!(
                    "DELETE FROM payments WHERE booking = {id}; DELETE FROM bookings WHERE id = {id};"
                )
            }
            (4..7, Some((BOOKINGS, booking))) => {
                let id = self.add(PAYMENTS, Row { note, booking: Some(booking) }, rng);
                format!("INSERT INTO payments VALUES ({id}, '{literal}', {booking});")
            }
            _ => {
                let id = self.add(BOOKINGS, Row { note, booking: None }, rng);
                format!("INSERT INTO bookings VALUES ({id}, '{literal}');")
            }
        };
        format!("BEGIN; {sql} COMMIT;")
    }

    /// Whether any of the base's rows has gone.
    pub(crate) fn lacks_any_of(&self, base: &Books) -> bool {
        base.rows.keys().any(|it| !self.rows.contains_key(it))
    }

    fn add(&mut self, table: &'static str, row: Row, rng: &mut Rng) -> u32 {
        self.last_number += rng.u32(1..=2);
        self.rows.insert((table, self.last_number), row);
        self.last_number
    }

    /// As `CONTENTS` prints them.
    pub(crate) fn contents(&self) -> String {
        let line = |((table, id), row): (&Key, &Row)| {
            format!("{table}|{id}|{}|{}\n", row.note, row.booking.unwrap_or(0))
        };
        self.rows.iter().map(line).collect()
    }

    fn json(&self, key: &Key) -> Value {
        match self.rows.get(key) {
            None => Value::Null,
            Some(Row { note, booking: None }) => json!({"id": key.1, "note": note}),
            Some(Row { note, booking }) => json!({"id": key.1, "note": note, "booking": booking}),
        }
    }
}

/// The rows that a side updated, above the last of their table that it kept unchanged.
fn maybe_reused(base: &Books, side: &Books) -> BTreeSet<Key> {
    let highest = TABLES.into_iter().flat_map(|table| {
        let rows = base.rows.iter().rev().filter(move |it| it.0.0 == table);
        rows.take_while(|(key, row)| side.rows.get(key) != Some(row)).map(|it| *it.0)
    });
    highest.filter(|it| side.rows.contains_key(it)).collect()
}

/// The entries that `changes.json` must have, and the winner's rows once the SQL has been applied.
pub(crate) fn expect(base: &Books, loser: &Books, winner: &Books) -> (Vec<Value>, Books) {
    let keys = base.rows.keys().chain(loser.rows.keys()).copied();
    let changed = BTreeSet::from_iter(keys.filter(|it| base.rows.get(it) != loser.rows.get(it)));
    let is_winners = |it: &Key| base.rows.get(it) != winner.rows.get(it);
    let mut held = BTreeSet::from_iter(changed.iter().copied().filter(is_winners));
    let reused = [loser, winner].map(|side| maybe_reused(base, side));
    let is_for_a_reused_key = |key: &Key| {
        let row = loser.rows.get(key).or(base.rows.get(key));
        row.and_then(|it| it.booking).map(|it| (BOOKINGS, it)).is_some_and(|it| {
            let kept = base.rows.iter().filter(|(key, row)| {
                row.booking == Some(it.1) && winner.rows.get(key) == Some(row)
            });
            reused[0].contains(&it) || (reused[1].contains(&it) && kept.count() < 10)
        })
    };
    // The loser has written to the other database too, so no row may go, or be replaced.
    held.extend(changed.iter().filter(|it| {
        !loser.rows.contains_key(it) || reused[0].contains(it) || is_for_a_reused_key(it)
    }));
    let merged = loop {
        let mut merged = winner.clone();
        for key in changed.difference(&held) {
            merged.rows.remove(key);
            merged.rows.extend(loser.rows.get(key).map(|it| (*key, it.clone())));
        }
        let parent = |row: &Row| row.booking.map(|it| (BOOKINGS, it));
        let is_tied = |key: &&Key| match (base.rows.get(key), loser.rows.get(key)) {
            // A new payment needs the booking that the loser meant.
            (None, Some(row)) => parent(row).is_some_and(|it| {
                !merged.rows.contains_key(&it)
                    || (held.contains(&it) && !base.rows.contains_key(&it))
            }),
            _ => false,
        };
        let Some(&next) = changed.difference(&held).find(is_tied) else { break merged };
        held.insert(next);
    };
    let entry = |key: &Key| {
        let (before, after) = (base.json(key), loser.json(key));
        let change = match (before.is_null(), after.is_null()) {
            (true, _) => "insert",
            (_, true) => "delete",
            _ => "update",
        };
        json!([key.0, {"id": key.1}, change, before, after, held.contains(key)])
    };
    (changed.iter().map(entry).collect(), merged)
}
