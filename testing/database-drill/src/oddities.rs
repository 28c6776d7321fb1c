//! Schemas and histories that only the database itself can judge, for `recover`. None of them is a gap.

use crate::databases::Database;

pub(crate) struct Oddities {
    pub(crate) base: &'static str,
    pub(crate) winner: &'static str,
    pub(crate) loser: &'static str,
    /// It makes the next sale, and then prints one line.
    pub(crate) query: &'static str,
    /// That line, once the SQL has run.
    pub(crate) expected: &'static str,
}

/// A sequence that the application calls, a seat that both sides sell, a partition that only the loser
/// makes, and a customer whom the loser deletes while the winner sells to them in a partition.
const POSTGRES: Oddities = Oddities {
    base: "DROP SCHEMA IF EXISTS odd CASCADE; CREATE SCHEMA odd; SET search_path = odd; CREATE SEQUENCE numbers;
        CREATE TABLE passes (id text PRIMARY KEY); CREATE TABLE customers (id int PRIMARY KEY);
        CREATE TABLE seats (id text PRIMARY KEY, stops int4range, EXCLUDE USING gist (stops WITH &&));
        CREATE TABLE taps (day int PRIMARY KEY, customer int) PARTITION BY LIST (day);
        CREATE TABLE monday PARTITION OF taps FOR VALUES IN (1);
        ALTER TABLE monday ADD FOREIGN KEY (customer) REFERENCES customers; INSERT INTO customers VALUES (1), (2);
        CREATE TABLE days (day int PRIMARY KEY) PARTITION BY LIST (day);",
    winner: "INSERT INTO odd.seats VALUES ('won', '[1,4)'); INSERT INTO odd.taps VALUES (1, 1);",
    loser: "SET search_path = odd; INSERT INTO passes SELECT 'T' || nextval('numbers') FROM generate_series(1, 3);
        INSERT INTO seats VALUES ('lost', '[2,5)'), ('free', '[7,9)'); DELETE FROM customers;
        CREATE TABLE tuesday PARTITION OF days FOR VALUES IN (2); INSERT INTO days VALUES (2);",
    query: "SET search_path = odd; INSERT INTO passes VALUES ('T' || nextval('numbers'));
        SELECT (SELECT count(*) FROM passes), (SELECT string_agg(id, ',' ORDER BY id) FROM seats), (SELECT sum(id) FROM customers)",
    expected: "4|free,won|3\n",
};

/// A rowid that the winner gives out again, and foreign keys that are declared but off.
const SQLITE: Oddities = Oddities {
    base: "DROP TABLE IF EXISTS odd_paid; DROP TABLE IF EXISTS odd_passes;
        CREATE TABLE odd_passes (id INTEGER PRIMARY KEY, place); INSERT INTO odd_passes VALUES (1, 'hull'), (2, 'york');
        CREATE TABLE odd_paid (id TEXT PRIMARY KEY, pass INT REFERENCES odd_passes);",
    winner: "DELETE FROM odd_passes WHERE id = 2; INSERT INTO odd_passes (place) VALUES ('leeds');",
    loser: "INSERT INTO odd_paid VALUES ('for hull', 1), ('for york', 2), ('walk-in', 0);",
    query: "INSERT INTO odd_passes (place) VALUES ('ely'); SELECT group_concat(id) FROM odd_paid;",
    expected: "for hull\n",
};

pub(crate) fn of(database: Database) -> &'static Oddities {
    match database {
        Database::Postgres => &POSTGRES,
        Database::Sqlite => &SQLITE,
    }
}
