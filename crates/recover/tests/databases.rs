//! The real programs, on three plain folders. Needs root.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, Write};
use std::os::unix::fs::{FileExt, PermissionsExt, chown, symlink};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use twinvol_recover::case::{Case, Folder, Origin};
use twinvol_recover::{Database, Isolation, Progress, Request, Scratch, Versions, recover};

const NOBODY: u32 = 65534;
const PATIENCE: Duration = Duration::from_secs(60);

fn run(command: &mut Command, input: &[u8]) -> Result<String, String> {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(input).and_then(|()| file.rewind()).unwrap();
    let output = command.stdin(file).current_dir("/").output().unwrap();
    let text = |it: &[u8]| String::from_utf8_lossy(it).trim().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

fn postgres(program: &str) -> Command {
    let versions = fs::read_dir("/usr/lib/postgresql").unwrap().map(|it| it.unwrap().path());
    let mut command = Command::new("setpriv");
    command.args(["--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=QUIT"]);
    command.arg(versions.max().unwrap().join("bin").join(program)).env("LC_ALL", "C");
    command
}

/// A database that takes statements. PostgreSQL's ends as in a crash, so its last rows are only in its log.
struct Live {
    path: PathBuf,
    server: Option<Child>,
}

impl Live {
    fn try_sql(&self, sql: impl AsRef<[u8]>) -> Result<String, String> {
        let mut shell =
            if self.server.is_some() { postgres("psql") } else { Command::new("sqlite3") };
        match self.server {
            Some(_) => shell.args(["-XAtq", "-vON_ERROR_STOP=1", "-dpostgres", "-h"]),
            None => &mut shell,
        };
        run(shell.arg(&self.path).env("PGCLIENTENCODING", "UTF8"), sql.as_ref())
    }

    fn sql(&self, sql: &str) -> String {
        self.try_sql(sql).unwrap()
    }
}

impl Drop for Live {
    fn drop(&mut self) {
        if let Some(server) = &mut self.server {
            run(Command::new("kill").args(["-QUIT", &server.id().to_string()]), b"").unwrap();
            server.wait().unwrap();
        }
    }
}

struct Split {
    dir: TempDir,
    database: Database,
}

impl Split {
    fn sqlite(base: &str, loser: &str, winner: &str) -> Split {
        Split::new(Database::Sqlite("db".into()), [base, loser, winner])
    }

    fn postgres(base: &str, loser: &str, winner: &str) -> Split {
        Split::new(Database::Postgres("db".into(), None), [base, loser, winner])
    }

    fn new(database: Database, [base, loser, winner]: [&str; 3]) -> Split {
        let split = Split { dir: tempfile::tempdir_in("/tmp").unwrap(), database };
        fs::set_permissions(split.dir.path(), fs::Permissions::from_mode(0o755)).unwrap();
        fs::create_dir(split.path("base")).unwrap();
        chown(split.path("base"), Some(NOBODY), None).unwrap();
        if let Database::Postgres(..) = split.database {
            let flags = ["--no-sync", "--wal-segsize=1", "--encoding=UTF8"];
            run(postgres("initdb").args(flags).arg(split.path("base/db")), b"").unwrap();
        }
        split.open("base").sql(base);
        for (side, sql) in [("loser", loser), ("winner", winner)] {
            run(Command::new("cp").arg("-a").args(["base", side].map(|it| split.path(it))), b"")
                .unwrap();
            split.open(side).sql(sql);
        }
        split
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn open(&self, side: &str) -> Live {
        let path = self.path(side).join("db");
        let server = matches!(self.database, Database::Postgres(..)).then(|| {
            let mut server = postgres("postgres");
            server.args(["-F", "-h", "", "-c", "max_prepared_transactions=1", "-k"]).arg(&path);
            server.arg("-D").arg(&path).current_dir("/").stderr(Stdio::null()).spawn().unwrap()
        });
        let mut live = Live { path, server };
        let began = Instant::now();
        while let Err(complaint) = live.try_sql("SELECT 1;") {
            assert!(began.elapsed() < PATIENCE, "{complaint}");
            assert!(live.server.as_mut().unwrap().try_wait().unwrap().is_none());
            std::thread::sleep(Duration::from_millis(10));
        }
        live
    }

    fn try_recover(&self, has_base: bool) -> Result<Case, String> {
        let [base, loser, winner] = ["base", "loser", "winner"].map(|it| self.path(it));
        let request = Request {
            database: &self.database,
            versions: Versions {
                base: has_base.then_some(&base),
                loser: &loser,
                winner: &winner,
                share_inodes: false,
                check: &|| Ok(()),
            },
            origin: Origin::default(),
            isolation: Isolation::Full,
            scratch: &Scratch::new().unwrap(),
            progress: &Progress::default(),
        };
        let _of_an_earlier_run = fs::remove_dir_all(self.path("case"));
        let outcome = recover(request, Folder::new(&self.path("case")).unwrap());
        assert_eq!(outcome.is_ok(), self.path("case").exists());
        outcome.map(|it| it.0).map_err(|it| format!("{it:#}"))
    }

    fn recover(&self) -> Case {
        self.try_recover(true).unwrap()
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path("case").join(name)).unwrap()
    }

    fn entries(&self) -> Vec<Value> {
        serde_json::from_str(&self.read("changes.json")).unwrap()
    }

    /// Each change as its table, its kind, its key, and the reason for its conflict.
    fn list(&self) -> Vec<String> {
        let describe = |it: &Value| {
            assert_eq!(it["conflict"], !it["reason"].is_null());
            let key = it["key"].as_object().unwrap().values().map(Value::to_string);
            let (key, reason) =
                (Vec::from_iter(key).join(","), it["reason"].as_str().unwrap_or(""));
            format!("{} {} {key} {reason}", it["table"], it["change"])
                .replace('"', "")
                .trim()
                .into()
        };
        self.entries().iter().map(describe).collect()
    }

    /// The SQL must make the winner's rows the loser's.
    fn assert_applies_exactly(&self, query: &str) {
        assert_eq!(self.recover().conflicts, 0, "{}", self.read("summary.txt"));
        let winner = self.open("winner");
        winner.sql(&self.read("changes.sql"));
        assert_eq!(winner.sql(query), self.open("loser").sql(query));
    }
}

/// A test for each case of an open bug. One test of them all would stop at the first.
macro_rules! expected_failures {
    ($check:ident, $harm:literal, $($case:ident($($argument:expr),*),)+) => {
        mod $check {
            use super::*;
            $(
                #[test]
                #[should_panic(expected = $harm)]
                fn $case() {
                    $check($($argument),*);
                }
            )+
        }
    };
}

fn assert_mentions(text: &str, part: &str) {
    assert!(text.contains(part), "{part:?} is not in:\n{text}");
}

const DEPOT: &str = "CREATE TABLE sales (id int PRIMARY KEY, receipt text UNIQUE, fare int);
    CREATE TABLE payments (id int PRIMARY KEY, sale int REFERENCES Sales ON DELETE CASCADE);
    INSERT INTO sales SELECT value, 'r' || value, 5 FROM generate_series(1, 12) AS value;
    INSERT INTO payments VALUES (1, 1), (8, 8);";
const LOSER: &str = "DELETE FROM payments; DELETE FROM sales WHERE id IN (1, 7, 8);
    UPDATE sales SET fare = 6 WHERE id IN (2, 3, 4, 5);
    UPDATE sales SET receipt = 'x' WHERE id = 9; UPDATE sales SET receipt = 'r9' WHERE id = 10;
    UPDATE sales SET receipt = 'r10' WHERE id = 9;
    INSERT INTO sales VALUES (20, 'b20', 1), (21, 'both', 1), (22, 'b22', 1);
    INSERT INTO payments VALUES (2, 20), (3, 21), (4, 22), (5, 6);";
const WINNER: &str =
    "UPDATE sales SET fare = 7 WHERE id IN (3, 8, 11); UPDATE sales SET fare = 6 WHERE id = 4;
    DELETE FROM sales WHERE id IN (5, 6);
    INSERT INTO sales VALUES (20, 'a20', 2), (30, 'both', 2); INSERT INTO payments VALUES (9, 7);";

fn lists_and_applies_once(split: &Split) {
    assert!(split.recover().gaps.is_empty());
    let expected = [
        "payments delete 1 maybe_moved",
        "payments insert 2 parent_in_conflict",
        "payments insert 3 parent_in_conflict",
        "payments insert 4",
        "payments insert 5 parent_in_conflict",
        "payments delete 8 parent_in_conflict",
        "sales delete 1 maybe_moved",
        "sales update 2",
        "sales update 3 changed_by_both",
        "sales update 4 same_on_winner",
        "sales update 5 deleted_by_winner",
        "sales delete 7 still_referred_to",
        "sales delete 8 changed_by_both",
        "sales update 9",
        "sales update 10",
        "sales insert 20 key_used_by_both",
        "sales insert 21 value_taken",
        "sales insert 22",
    ];
    assert_eq!(split.list(), expected);
    let rows = ["before", "after", "winner"].map(|it| split.entries()[8][it].clone());
    assert_eq!(rows, [5, 6, 7].map(|fare| json!({"id": 3, "receipt": "r3", "fare": fare})));

    let (live, sql) = (split.open("winner"), split.read("changes.sql"));
    let all = || live.sql("SELECT * FROM sales ORDER BY id; SELECT * FROM payments ORDER BY id;");
    let later_sales = [
        (
            "UPDATE sales SET fare = 9 WHERE id = 10;",
            "UPDATE sales SET fare = 5 WHERE id = 10;",
            "no longer",
        ),
        (
            "INSERT INTO sales VALUES (22, 'a', 1);",
            "DELETE FROM sales WHERE id = 22;",
            "constraint",
        ),
    ];
    for (sale, undo, complaint) in later_sales {
        live.sql(sale);
        let before = all();
        assert_mentions(&live.try_sql(&sql).unwrap_err(), complaint);
        assert_eq!(all(), before);
        live.sql(undo);
    }
    live.sql(&sql);
    assert_mentions(&live.try_sql(&sql).unwrap_err(), "no longer as expected");
    let expected = "1|r1|5 2|r2|6 3|r3|7 4|r4|6 7|r7|5 8|r8|7 9|r10|5 10|r9|5 11|r11|7 12|r12|5 \
        20|a20|2 22|b22|1 30|both|2 1|1 4|22 8|8 9|7";
    assert_eq!(all().replace('\n', " "), expected);
}

#[test]
fn a_void_goes_in_if_all_else_does_and_nothing_has_come_to_refer_to_it() {
    for split in [Split::sqlite, Split::postgres] {
        let loser = "DELETE FROM payments WHERE id = 1; DELETE FROM sales WHERE id IN (1, 7);
            INSERT INTO sales VALUES (22, 'b22', 1);";
        let split = split(DEPOT, loser, "INSERT INTO payments VALUES (9, 7);");
        split.recover();
        let expected = [
            "payments delete 1",
            "sales delete 1",
            "sales delete 7 still_referred_to",
            "sales insert 22",
        ];
        assert_eq!(split.list(), expected);
        let (live, sql) = (split.open("winner"), split.read("changes.sql"));
        let all = || {
            live.sql("SELECT id FROM sales WHERE id IN (1, 7, 22) ORDER BY id; SELECT id FROM payments ORDER BY id;")
        };
        live.sql("INSERT INTO payments VALUES (50, 1);");
        assert_mentions(&live.try_sql(&sql).unwrap_err(), "foreign key");
        assert_eq!(all(), "1\n7\n1\n8\n9\n50");
        live.sql("DELETE FROM payments WHERE id = 50;");
        live.sql(&sql);
        assert_eq!(all(), "7\n22\n8\n9");
    }
}

#[test]
fn sqlite_lists_what_the_loser_did_and_applies_it_once() {
    lists_and_applies_once(&Split::sqlite(DEPOT, LOSER, WINNER));
}

#[test]
fn postgres_lists_what_the_loser_did_and_applies_it_once() {
    lists_and_applies_once(&Split::postgres(DEPOT, LOSER, WINNER));
}

#[test]
fn sqlites_odd_values_and_names_come_back_exactly_and_no_trigger_fires_twice() {
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        let table = "\"a'\"\"\n.b\"";
        let values = "('=1+1'), ('it''s; --'), ('é' || char(13, 10, 9) || '.quit\\'), ('a' || char(0) || 'b'), \
            (''), (NULL), (x'00ff'), (x''), (0.1 + 0.2), (1e300), (-9e999), (-9223372036854775808), ('007')";
        let split = Split::sqlite(
            &format!(
                "PRAGMA encoding = '{encoding}'; PRAGMA journal_mode = wal;
                CREATE TABLE {table} (id INTEGER PRIMARY KEY AUTOINCREMENT, v, n INT, twice AS (id * 2));
                CREATE TABLE log (id INT PRIMARY KEY) WITHOUT ROWID;
                CREATE TRIGGER t AFTER INSERT ON {table} BEGIN INSERT INTO log VALUES (new.id); END;
                INSERT INTO {table} (v) VALUES {values};"
            ),
            &format!("UPDATE {table} SET n = 1; INSERT INTO {table} (v) VALUES {values};"),
            "",
        );
        let query =
            format!("SELECT id, n, typeof(v), hex(v), quote(v) FROM {table}; SELECT * FROM log;");
        split.assert_applies_exactly(&query);
        assert_eq!(split.entries()[2]["after"]["v"], "é\r\n\t.quit\\");
        let sheet = split.read("a---n-b.csv");
        [",\"'=1+1\",", ",\"'007\",", ",\"'-9223372036854775808\","]
            .iter()
            .for_each(|it| assert_mentions(&sheet, it));
    }
}

#[test]
fn postgres_odd_values_and_names_come_back_exactly_and_its_numbers_go_on() {
    let table = "\"S;\n\n\".\"a'\"\"\\ :b\"";
    let insert = format!(
        r#"INSERT INTO {table} (t, n, f, j, b, at, c, ok, a) VALUES
        (E'=it''s\\.\n\\! :x\r\t\x01é', 1.10, 0.1::float8 + 0.2, '{{"a": "\n"}}', '\x00ff', now(), 'a', true, '{{1,NULL}}'),
        ('\N', 'NaN', '-Infinity', 'null', '', 'infinity', '', false, '{{}}'),
        ('backend> 1', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);"#
    );
    let split = Split::postgres(
        &format!(
            "CREATE SCHEMA \"S;\n\n\"; CREATE TABLE {table} (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
                t text, n numeric(5,2), f float8, j json, b bytea, at timestamptz, c char(3), ok bool, a int[],
                seen int, twice int GENERATED ALWAYS AS (id * 2) STORED);
            CREATE TABLE log (id serial PRIMARY KEY) PARTITION BY HASH (id);
            CREATE TABLE part PARTITION OF log FOR VALUES WITH (MODULUS 1, REMAINDER 0);
            CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log DEFAULT VALUES; RETURN NULL; END';
            CREATE TRIGGER t AFTER INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION f(); {insert}
            ALTER DATABASE postgres SET datestyle = 'SQL, DMY'; ALTER DATABASE postgres SET timezone = 'Asia/Tokyo';"
        ),
        &format!("UPDATE {table} SET seen = 1; {insert}"),
        "",
    );
    split.assert_applies_exactly(&format!(
        "INSERT INTO {table} DEFAULT VALUES; DELETE FROM {table} WHERE id > 6; DELETE FROM log WHERE id > 6;
        SELECT * FROM {table} ORDER BY id; SELECT * FROM log ORDER BY id;"
    ));
    let row = &split.entries()[0]["after"];
    assert_eq!([&row["t"], &row["ok"]], [&json!("=it's\\.\n\\! :x\r\t\x01é"), &json!(true)]);
}

#[test]
fn postgres_names_what_it_cannot_list_and_writes_sql_for_each_database() {
    let both = |sql: &str| format!("{sql}\n\\c latin\n{sql}\n\\c bytes\n{sql}\n");
    let split = Split::postgres(
        &format!(
            "CREATE UNLOGGED TABLE fast (id int PRIMARY KEY);
            CREATE DATABASE latin TEMPLATE template0 ENCODING 'LATIN1';
            CREATE DATABASE bytes TEMPLATE template0 ENCODING 'SQL_ASCII'; {}",
            both("CREATE TABLE sales (name text PRIMARY KEY);")
        ),
        &format!(
            "{}INSERT INTO sales VALUES (E'\\xff'); SELECT lo_from_bytea(77, 'a');
            ALTER SYSTEM SET shared_preload_libraries = 'not_here';
            BEGIN; INSERT INTO sales VALUES ('maybe'); PREPARE TRANSACTION 'till';",
            both("INSERT INTO sales VALUES ('é');")
        ),
        "",
    );
    let gaps = split.recover().gaps.join("\n");
    ["fast: it is unlogged", "transaction till is undecided", "pg_largeobject"]
        .iter()
        .for_each(|it| assert_mentions(&gaps, it));
    let live = split.open("winner");
    for (database, expected) in [("postgres", "c3a9"), ("latin", "e9"), ("bytes", "c3a9\nff")] {
        let sql = split.read(&format!("changes-{database}.sql"));
        let query =
            "SELECT encode(convert_to(name, getdatabaseencoding()), 'hex') FROM sales ORDER BY 1";
        assert_eq!(live.sql(&format!("\\c {database}\n{sql}{query}")), expected);
    }
    drop(live);

    symlink("/srv", split.path("winner/db/pg_tblspc/1")).unwrap();
    assert_mentions(&split.try_recover(true).err().unwrap(), "pg_tblspc/1 is a symbolic link");
    fs::write(split.path("loser/db/global/pg_control"), [7; 8192]).unwrap();
    assert_mentions(
        &split.try_recover(true).err().unwrap(),
        "loser's version: db will not recover",
    );
}

#[test]
fn a_changed_schema_or_a_table_without_a_key_is_a_named_gap() {
    let tables = ["altered", "dropped", "rekeyed", "theirs", "unused"];
    let made = tables.map(|it| format!("CREATE TABLE {it} (id INT PRIMARY KEY);")).concat();
    let split = Split::sqlite(
        &format!(
            "{made} CREATE TABLE fares (fare); INSERT INTO fares VALUES (5); CREATE TABLE idle (a);"
        ),
        "ALTER TABLE altered ADD note; INSERT INTO altered VALUES (1, 'n'); DROP TABLE dropped;
        ALTER TABLE rekeyed RENAME id TO number; INSERT INTO theirs VALUES (2);
        CREATE TABLE made (id INT PRIMARY KEY); INSERT INTO made VALUES (3);
        INSERT INTO fares VALUES (5), (7), (7);",
        "ALTER TABLE theirs ADD note; ALTER TABLE unused ADD note;",
    );
    let gaps = split.recover().gaps;
    let named = Vec::from_iter(gaps.iter().map(|it| it.split(':').next().unwrap()));
    assert_eq!(named, ["dropped", "altered", "made", "rekeyed", "fares", "theirs"]);
    let expected = [
        "altered insert 1 losers_schema",
        "fares insert 5 no_key",
        "fares insert 7 no_key",
        "fares insert 7 no_key",
        "made insert 3 losers_schema",
        "theirs insert 2 winners_schema",
    ];
    assert_eq!(split.list(), expected);
    assert!(split.read("summary.txt").starts_with("INCOMPLETE"));
    assert!(!split.read("changes.sql").contains("INSERT"));
}

#[test]
fn without_a_base_the_list_says_so_and_gets_no_sql() {
    let split = Split::sqlite(
        DEPOT,
        "INSERT INTO sales VALUES (20, 'b', 1);",
        "DELETE FROM sales WHERE id = 2;",
    );
    assert_mentions(&split.try_recover(false).unwrap().gaps[0], "no base");
    assert_eq!(split.list(), ["sales insert 2 no_base", "sales insert 20 no_base"]);
}

/// U222 to U225.
#[test]
fn postgres_sql_neither_applies_twice_nor_fires_a_trigger_nor_pays_for_the_winners_sale() {
    let split = Split::postgres(
        &format!(
            "{SEATS} CREATE TABLE late (id int PRIMARY KEY DEFERRABLE);
            CREATE TABLE loud (id int PRIMARY KEY);
            CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
            CREATE TRIGGER t AFTER INSERT ON loud FOR EACH ROW EXECUTE FUNCTION f();
            ALTER TABLE loud ENABLE ALWAYS TRIGGER t;
            CREATE TABLE sales (id numeric(9, 2) PRIMARY KEY, fare int);
            CREATE TABLE paid (id int PRIMARY KEY, sale int REFERENCES sales);
            CREATE TABLE parts (id int PRIMARY KEY, sale numeric(9, 2)) PARTITION BY RANGE (id);
            CREATE TABLE part PARTITION OF parts DEFAULT;
            ALTER TABLE part ADD FOREIGN KEY (sale) REFERENCES sales;"
        ),
        &format!(
            "{SWAP} INSERT INTO late VALUES (1); INSERT INTO loud VALUES (1); INSERT INTO sales VALUES (70, 1);
            INSERT INTO paid VALUES (1, 70); INSERT INTO parts VALUES (1, 70);"
        ),
        "INSERT INTO sales VALUES (70, 2);",
    );
    assert_eq!(split.recover().gaps.len(), 2);
    let expected = [
        "late insert 1",
        "loud insert 1 unforeseen",
        "paid insert 1 parent_in_conflict",
        "parts insert 1 unforeseen",
        "sales insert 70.0 key_used_by_both",
        "seats update 1",
        "seats update 2",
    ];
    assert_eq!(split.list(), expected);
    let (live, sql) = (split.open("winner"), split.read("changes.sql"));
    live.sql("INSERT INTO late VALUES (1);");
    assert_mentions(&live.try_sql(&sql).unwrap_err(), "no longer as expected");
    live.sql("DELETE FROM late;");
    live.sql(&sql);
    assert_eq!(live.sql("SELECT id FROM late; SELECT id FROM seats WHERE is_live = 1;"), "1\n1");
}

const SEATS: &str = "CREATE TABLE seats (id int PRIMARY KEY, seat int, is_live int);
    CREATE UNIQUE INDEX once ON seats (seat) WHERE is_live = 1;
    INSERT INTO seats VALUES (1, 1, 0), (2, 1, 1), (3, 2, 0);";
const SWAP: &str = "UPDATE seats SET is_live = 0; UPDATE seats SET is_live = 1 WHERE id = 1;";

/// U224 and U225.
#[test]
fn sqlites_sql_pays_for_no_sale_of_the_winners_and_trips_over_no_partial_index() {
    let split = Split::sqlite(
        &format!(
            "{SEATS} CREATE TABLE sales (id TEXT COLLATE NOCASE PRIMARY KEY, fare, code AS (id || '!') UNIQUE);
            CREATE TABLE coded (id INT PRIMARY KEY, sale REFERENCES sales (code));
            CREATE TABLE paid (id INT PRIMARY KEY, sale REFERENCES sales);
            CREATE TABLE notes (id INT PRIMARY KEY, note, sale AS (note ->> 'sale') REFERENCES sales);"
        ),
        &format!(
            r#"{SWAP} INSERT INTO sales VALUES ('R7', 1); INSERT INTO paid VALUES (1, 'r7');
            INSERT INTO coded VALUES (1, 'R7!'); INSERT INTO notes VALUES (1, '{{"sale": "R7"}}');"#
        ),
        "INSERT INTO sales VALUES ('R7', 2);",
    );
    assert_eq!(split.recover().gaps.len(), 2);
    let expected = [
        "coded insert 1 unforeseen",
        "notes insert 1 unforeseen",
        "paid insert 1 parent_in_conflict",
        "sales insert R7 key_used_by_both",
        "seats update 1",
        "seats update 2",
    ];
    assert_eq!(split.list(), expected);
    let live = split.open("winner");
    live.sql(&split.read("changes.sql"));
    assert_eq!(live.sql("SELECT id FROM seats WHERE is_live;"), "1");
}

/// The parent's type, the child's, the parent's key, the child's spelling of it, and why the child is held back.
type Tie<'a> = [&'a str; 5];

/// Both sides make each sale, and only the loser its payment. Where only the loser makes it, both go in.
fn assert_payments_follow_their_sales(
    split: fn(&str, &str, &str) -> Split,
    first: &str,
    ties: &[Tie],
) {
    let (mut base, mut loser, mut winner) = (first.to_owned(), String::new(), String::new());
    let mut expected = Vec::new();
    for (at, [parent, child, key, spelling, reason]) in ties.iter().enumerate() {
        for name in [format!("clash{at}"), format!("free{at}")] {
            base += &format!(
                "CREATE TABLE {name}_sales (id {parent} PRIMARY KEY, fare int);
                CREATE TABLE {name} (id int PRIMARY KEY, sale {child} REFERENCES {name}_sales);"
            );
            loser += &format!(
                "INSERT INTO {name}_sales VALUES ({key}, 1); INSERT INTO {name} VALUES (1, {spelling});"
            );
        }
        winner += &format!("INSERT INTO clash{at}_sales VALUES ({key}, 2);");
        expected.extend([format!("clash{at} insert 1 {reason}"), format!("free{at} insert 1")]);
    }
    let split = split(&base, &loser, &winner);
    let gaps = split.recover().gaps;
    let mut payments = Vec::from_iter(split.list().into_iter().filter(|it| !it.contains("_sales")));
    [&mut payments, &mut expected].into_iter().for_each(|it| it.sort());
    assert_eq!(payments, expected);
    assert_eq!(gaps.len(), ties.iter().filter(|it| it[4] == "unlike_key").count(), "{gaps:?}");
    split.open("winner").sql(&split.read("changes.sql"));
}

/// U361.
#[test]
fn postgres_pays_for_no_sale_of_the_winners_whatever_the_keys_types() {
    assert_payments_follow_their_sales(
        Split::postgres,
        "CREATE EXTENSION citext; CREATE DOMAIN fare AS numeric; CREATE DOMAIN number AS int;
        CREATE COLLATION plain (provider = icu, locale = 'und-u-ks-level1', deterministic = false);",
        &[
            ["date", "timestamp", "'2020-01-02'", "'2020-01-02'", "unlike_key"],
            ["interval", "interval", "'1 day'", "'24 hours'", "unlike_key"],
            ["float8", "bigint", "1e15", "1000000000000000", "unlike_key"],
            ["jsonb", "jsonb", "'[1.0]'", "'[1]'", "unlike_key"],
            ["fare", "int", "7.0", "7", "unlike_key"],
            ["citext", "citext", "'R7'", "'r7'", "unlike_key"],
            ["text COLLATE plain", "text COLLATE plain", "'é'", "'e'", "unlike_key"],
            ["numeric", "int", "7.00", "7", "parent_in_conflict"],
            ["bigint", "number", "7", "7", "parent_in_conflict"],
            ["char(4)", "varchar", "'r7'", "'r7 '", "parent_in_conflict"],
            ["date", "date", "'2020-01-02'", "'2020-01-02'", "parent_in_conflict"],
        ],
    );
}

/// U361.
#[test]
fn sqlite_pays_for_no_sale_of_the_winners_whatever_the_keys_affinities() {
    assert_payments_follow_their_sales(
        Split::sqlite,
        "",
        &[
            ["INTEGER", "TEXT", "7", "'007'", "unlike_key"],
            ["NUMERIC", "", "7", "' 7e0'", "unlike_key"],
            ["TEXT", "REAL", "'7.0'", "7", "unlike_key"],
            ["TEXT COLLATE uint", "TEXT", "'r7'", "'r007'", "unlike_key"],
            ["INTEGER", "REAL", "1000000000000000000", "1e18", "parent_in_conflict"],
            ["INTEGER", "TEXT", "7", "'7'", "parent_in_conflict"],
            ["TEXT", "INT", "'7'", "7", "parent_in_conflict"],
            ["REAL", "INT", "7", "7", "parent_in_conflict"],
            ["TEXT COLLATE RTRIM", "", "'r7'", "'r7 '", "parent_in_conflict"],
        ],
    );
}

/// U361.
#[test]
fn a_sale_stays_while_the_winner_may_refer_to_it_by_an_unlike_key() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY); INSERT INTO sales VALUES (7);
        CREATE TABLE paid (id INT PRIMARY KEY, sale TEXT REFERENCES sales);",
        "DELETE FROM sales;",
        "INSERT INTO paid VALUES (1, '007');",
    );
    assert_eq!(split.recover().gaps.len(), 1);
    assert_eq!(split.list(), ["sales delete 7 unlike_key"]);
}

/// Each case has a type, and the loser's and the winner's spelling of one value.
fn assert_is_taken(split: fn(&str, &str, &str) -> Split, cases: &[[&str; 3]]) {
    let (mut base, mut loser, mut winner) = (String::new(), String::new(), String::new());
    for (at, [kind, losers, winners]) in cases.iter().enumerate() {
        base += &format!(
            "CREATE TABLE keyed{at} (n int, v {kind} PRIMARY KEY); CREATE TABLE other{at} (n int PRIMARY KEY, v {kind} UNIQUE);"
        );
        for table in [format!("keyed{at}"), format!("other{at}")] {
            loser += &format!("INSERT INTO {table} VALUES (1, {losers}), (2, '99');");
            winner += &format!("INSERT INTO {table} VALUES (3, {winners});");
        }
    }
    let split = split(&base, &loser, &winner);
    let case = split.recover();
    let taken = split.list().iter().filter(|it| it.ends_with("value_taken")).count();
    assert_eq!((taken, case.conflicts * 2), (cases.len() * 2, case.changes));
    split.open("winner").sql(&split.read("changes.sql"));
}

/// U570.
#[test]
fn a_unique_value_is_taken_in_another_spelling_too() {
    assert_is_taken(Split::postgres, &[["numeric", "7.0", "7"], ["numeric", "1.5", "1.50"]]);
    assert_is_taken(
        Split::sqlite,
        &[
            ["", "4", "4.0"],
            ["TEXT COLLATE NOCASE", "'R7'", "'r7'"],
            ["TEXT COLLATE RTRIM", "'r7 '", "'r7'"],
        ],
    );
}

/// U226.
#[test]
fn the_sql_keeps_a_full_text_index_up_to_date() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY, place);
        CREATE VIRTUAL TABLE words USING fts5(place, content = sales, content_rowid = id);
        CREATE TRIGGER t AFTER INSERT ON sales BEGIN INSERT INTO words (rowid, place) VALUES (new.id, new.place); END;",
        "INSERT INTO sales VALUES (1, 'york');",
        "",
    );
    assert!(split.recover().gaps.is_empty());
    let live = split.open("winner");
    live.sql(&split.read("changes.sql"));
    assert_eq!(live.sql("SELECT rowid FROM words('york');"), "1", "the index is stale");
}

/// Its rowids differ between the sides.
const PLACES: [&str; 3] = [
    "INSERT INTO sales VALUES ('old', 'r1', 'york', 1), ('gone', 'r2', 'hull', 2), ('kept', 'r3', 'bath', 3);",
    "UPDATE sales SET place = 'leeds', mile = 4 WHERE id = 'old'; DELETE FROM sales WHERE id = 'gone';
    INSERT INTO sales VALUES ('new', 'r4', 'york', 5);",
    "INSERT INTO sales VALUES ('won', 'r5', 'hull', 7);",
];

/// A sale of the loser's that is in conflict.
const BOTH: &str = "INSERT INTO sales VALUES ('both', 'r5', 'ely', 6);";

fn split_beside(index: &str, more_of_the_loser: &str) -> Split {
    let tables = "CREATE TABLE sales (id TEXT PRIMARY KEY, receipt UNIQUE, place, mile);
        CREATE TABLE log (id TEXT PRIMARY KEY);";
    let [base, loser, winner] = PLACES;
    Split::sqlite(
        &format!("{tables} {index} {base}"),
        &format!("{loser} {more_of_the_loser}"),
        winner,
    )
}

fn triggers(add: &str, remove: &str) -> String {
    format!(
        "CREATE TRIGGER a AFTER INSERT ON sales BEGIN {add}; END; CREATE TRIGGER b BEFORE DELETE ON sales BEGIN {remove}; END;
        CREATE TRIGGER c BEFORE UPDATE ON sales BEGIN {remove}; END; CREATE TRIGGER [d d] AFTER UPDATE ON Sales BEGIN {add}; END;
        CREATE TRIGGER e AFTER INSERT ON sales BEGIN INSERT INTO log VALUES (new.id); END;"
    )
}

const ADD: &str = "INSERT INTO words (rowid, place) VALUES (new.rowid, new.place)";
const REMOVE: &str = "DELETE FROM words WHERE rowid = old.rowid";
const UNSAY: &str =
    "INSERT INTO words (words, rowid, place) VALUES ('delete', old.rowid, old.place)";

/// What the index says of each place, once the SQL has run.
fn places_found(split: &Split) -> String {
    split.recover();
    let query = |place| {
        format!(
            "SELECT '{place}=' || coalesce(group_concat(coalesce((SELECT id FROM sales WHERE rowid = words.rowid), '?')), '')
            FROM words WHERE words MATCH '{place}';"
        )
    };
    let live = split.open("winner");
    live.sql(&split.read("changes.sql"));
    live.sql(&["york", "hull", "bath", "leeds", "ely"].map(query).concat()).replace('\n', " ")
}

/// U226.
#[test]
fn every_kind_of_full_text_index_finds_just_the_rows_that_the_sql_leaves() {
    let logging = format!("{ADD}; INSERT INTO log VALUES (new.id || new.place)");
    for (module, add, remove) in [
        ("fts3(place)", ADD, REMOVE),
        ("fts4(place)", ADD, REMOVE),
        ("fts5(place)", ADD, REMOVE),
        ("fts4(content=\"sales\", place)", ADD, REMOVE),
        ("FTS5(place, Content='Sales')", ADD, UNSAY),
        ("fts5(place, content=sales)", &logging, UNSAY),
        ("fts5(place, content=seen, content_rowid=number)", ADD, UNSAY),
        ("fts5(place, content='')", ADD, UNSAY),
    ] {
        let index = format!(
            "CREATE VIEW seen AS SELECT rowid AS number, place FROM sales;
            CREATE VIRTUAL TABLE words USING {module}; {}",
            triggers(add, remove)
        );
        let found = places_found(&split_beside(&index, ""));
        assert_eq!(found, "york=new hull=won bath=kept leeds=old ely=", "{module}");
        let found = places_found(&split_beside(&index, BOTH));
        assert_eq!(found, "york=new hull=gone,won bath=kept leeds=old ely=", "{module}");
    }
}

/// U226.
#[test]
fn an_index_of_some_rows_gets_no_others() {
    let index = |left_out: &str| {
        let add = format!(
            "INSERT INTO words (rowid, place) SELECT new.rowid, new.place WHERE new.id NOT IN ({left_out})"
        );
        format!(
            "CREATE VIRTUAL TABLE words USING fts5(place, content=sales); {}",
            triggers(&add, UNSAY)
        )
    };
    assert_eq!(
        places_found(&split_beside(&index("'kept'"), "")),
        "york=new hull=won bath= leeds=old ely="
    );
    // Only the loser's version shows that a rebuild would be wrong.
    assert_eq!(
        places_found(&split_beside(&index("'new'"), "")),
        "york=old hull=gone,won bath=kept leeds= ely="
    );
}

/// U226.
#[test]
fn an_r_tree_follows_the_rows_that_its_triggers_put_there() {
    let triggers = triggers("INSERT INTO words VALUES (new.rowid, new.mile, new.mile)", REMOVE);
    let index =
        format!("CREATE VIRTUAL TABLE words USING rtree_i32(number, low, high); {triggers}");
    let held = format!("{BOTH} UPDATE sales SET receipt = 'r9' WHERE id = 'kept';");
    for (more, gone) in [("", ""), (held.as_str(), "gone2\n")] {
        let split = split_beside(&index, more);
        split.recover();
        assert_eq!(split.list().contains(&"sales update kept index".into()), !more.is_empty());
        let live = split.open("winner");
        live.sql(&split.read("changes.sql"));
        let query = "SELECT id || low FROM words LEFT JOIN sales ON sales.rowid = number ORDER BY low; SELECT rtreecheck('words');";
        assert_eq!(live.sql(query), format!("{gone}kept3\nold4\nnew5\nwon7\nok"));
    }
}

/// U226.
#[test]
fn an_index_with_external_content_needs_no_trigger() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY, a); CREATE VIRTUAL TABLE words USING fts4(a, content=sales);
        CREATE VIRTUAL TABLE terms USING fts4aux(words);",
        "INSERT INTO sales VALUES (1, 'ely'); INSERT INTO words (rowid, a) VALUES (1, 'ely');",
        "",
    );
    assert!(split.recover().gaps.is_empty());
    split.assert_applies_exactly("SELECT rowid FROM words WHERE a MATCH 'ely';");
}

/// U571. The loser's sale gets another rowid on the winner, where its entry would name the winner's sale.
#[test]
fn an_index_that_the_application_fills_is_listed_and_holds_the_sales_back() {
    for (module, entry, listed) in [
        ("fts3(a)", "'york'", json!({"rowid": 4, "a": "york"})),
        ("fts4(a, languageid=tongue)", "'york'", json!({"rowid": 4, "a": "york", "tongue": 0})),
        ("fts5(a)", "'york'", json!({"rowid": 4, "a": "york"})),
        ("rtree(id, a, b, +note)", "0", json!({"id": 4, "a": 0.0, "b": 0.0, "note": null})),
    ] {
        let index = format!("CREATE VIRTUAL TABLE words USING {module};");
        let key = if listed["id"].is_null() { "rowid" } else { "id" };
        let split =
            split_beside(&index, &format!("INSERT INTO words ({key}, a) VALUES (4, {entry});"));
        let case = split.recover();
        assert_eq!((case.conflicts, case.gaps.len()), (case.changes, 2), "{module}");
        assert_eq!(split.entries().pop().unwrap()["after"], listed);

        let split = split_beside(&index, "UPDATE sales SET receipt = 'r9' WHERE id = 'kept';");
        split.recover();
        let list = split.list();
        assert!(
            ["sales update kept index", "sales insert new"]
                .iter()
                .all(|it| list.contains(&it.to_string()))
        );
    }
}

/// U226.
#[test]
fn no_sql_is_written_that_would_leave_an_index_stale() {
    let words = |module: &str, add: &str| {
        format!("CREATE VIRTUAL TABLE words USING {module}; {}", triggers(add, UNSAY))
    };
    let contentless = "fts5(place, content='')";
    let by_hand = "CREATE VIRTUAL TABLE words USING fts4(place, content='');";
    let (filled, log) =
        ("INSERT INTO words (docid, place) VALUES (4, 'york');", "INSERT INTO log VALUES ('x');");
    let rewritten = |from: &str, to: &str| {
        format!(
            "PRAGMA writable_schema = on; UPDATE sqlite_schema SET sql = replace(sql, '{from}', '{to}');"
        )
    };
    for (index, loser, last, tables_with_sql) in [
        (words(contentless, &format!("{ADD}; DELETE FROM log")), "", String::new(), "log"),
        (
            words(contentless, &ADD.replace("new.place", "(SELECT max(id) FROM log)")),
            "",
            String::new(),
            "log",
        ),
        (
            words(contentless, &ADD.replace("new.place", "lower(new.place)")),
            "",
            rewritten("lower", "stem"),
            "log",
        ),
        (
            words(contentless, &ADD.replace("new.place", "lower(new.place)")),
            "",
            rewritten("lower", "readfile"),
            "log",
        ),
        (
            words("fts5(place, content=sales, tokenize=porter)", ADD),
            "",
            rewritten("porter", "own"),
            "log",
        ),
        (words("fts5(place, content='')", ADD), "", rewritten("fts5", "vectors"), "log"),
        (by_hand.into(), filled, String::new(), ""),
        (by_hand.into(), "", String::new(), "log sales"),
    ] {
        let split = split_beside(&index, &format!("{loser} {log}"));
        ["base", "loser", "winner"].iter().for_each(|it| drop(split.open(it).sql(&last)));
        let gaps = split.recover().gaps.join("\n");
        let entries = split.entries().into_iter().filter(|it| it["conflict"] == false);
        let mut tables = Vec::from_iter(entries.map(|it| it["table"].as_str().unwrap().to_owned()));
        tables.dedup();
        assert_eq!(tables.join(" "), tables_with_sql, "{index} {last}");
        assert_eq!(
            gaps.contains("sales: SQL for it could leave"),
            !tables_with_sql.contains("sales"),
            "{gaps}"
        );
    }
}

#[test]
fn a_long_chain_of_rows_follows_its_first_into_conflict() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INT PRIMARY KEY, last INT REFERENCES sales (ID), till);",
        "INSERT INTO sales SELECT value, nullif(value - 1, 0), 'b' FROM generate_series(1, 3000);",
        "INSERT INTO sales VALUES (1, NULL, 'a');",
    );
    assert_eq!(split.recover().conflicts, 3000);
}

#[test]
fn a_file_that_is_missing_damaged_or_a_link_is_an_error_and_leaves_no_list() {
    let mut split = Split::sqlite(DEPOT, LOSER, WINNER);
    symlink(split.path("winner/db"), split.path("loser/link")).unwrap();
    fs::write(split.path("loser/empty"), "").unwrap();
    fs::write(split.path("loser/text"), "no database at all").unwrap();
    File::options()
        .write(true)
        .open(split.path("base/db"))
        .unwrap()
        .write_all_at(&[9; 99], 4096)
        .unwrap();
    let sqlite = |path: &str| Database::Sqlite(path.into());
    for (database, complaint) in [
        (sqlite("/srv/depot/db"), "from the top of the volume"),
        (sqlite("../winner/db"), "inside the volume"),
        (sqlite("link"), "symbolic link"),
        (sqlite("empty"), "no tables"),
        (sqlite("text"), "will not recover"),
        (sqlite("."), "not a file"),
        (sqlite("db"), "in the base: db is damaged"),
        (Database::Postgres(".".into(), None), "no PG_VERSION"),
    ] {
        split.database = database;
        assert_mentions(&split.try_recover(true).err().unwrap(), complaint);
    }
    fs::write(split.path("loser/PG_VERSION"), "99\n").unwrap();
    assert_mentions(&split.try_recover(true).err().unwrap(), "install postgresql-99");
}

#[test]
fn a_case_that_is_not_as_it_was_written_is_refused() {
    let split = Split::sqlite(DEPOT, LOSER, WINNER);
    let complaint = || format!("{:#}", Case::read(&split.path("case")).err().unwrap());
    split.recover();
    assert!(Folder::new(&split.path("case")).is_err());
    fs::write(split.path("case/notes.txt"), "entered again").unwrap();
    assert_eq!(Case::read(&split.path("case")).unwrap().changes, 18);
    fs::write(split.path("case/changes.json"), "[]").unwrap();
    assert_mentions(&complaint(), "changes.json is missing, or has changed");
    fs::remove_file(split.path("case/case.json")).unwrap();
    assert_mentions(&complaint(), "has no case.json");
}

/// Q23.
#[test]
fn a_partition_that_was_detached_or_dropped_and_a_table_that_was_made_again_lose_no_row() {
    let parted = |name: &str| {
        format!(
            "CREATE TABLE {name} (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE {name}_old PARTITION OF {name} FOR VALUES FROM (0) TO (10);
            CREATE TABLE {name}_new PARTITION OF {name} FOR VALUES FROM (10) TO (20); INSERT INTO {name} VALUES (1);"
        )
    };
    let day = "CREATE TABLE day (id int PRIMARY KEY, fare int);";
    let split = Split::postgres(
        &format!("{} {} {day} INSERT INTO day VALUES (1, 5), (2, 5);", parted("sales"), parted("taps")),
        &format!(
            "ALTER TABLE sales DETACH PARTITION sales_old; INSERT INTO sales VALUES (11); DROP TABLE taps_old;
            DROP TABLE day; {day} INSERT INTO day VALUES (1, 9);"
        ),
        "",
    );
    assert_eq!(split.recover().gaps.len(), 4);
    let expected = [
        "day update 1 replaced",
        "day delete 2 replaced",
        "sales delete 1 maybe_moved",
        "sales insert 11",
        "sales_old insert 1 losers_schema",
        "taps delete 1 maybe_moved",
    ];
    assert_eq!(split.list(), expected);
}

/// Q23.
#[test]
fn a_row_stays_unless_it_arrives_where_the_loser_moved_it() {
    let sales = "CREATE TABLE sales (id INTEGER PRIMARY KEY, receipt);";
    let base = format!(
        "{sales} INSERT INTO sales VALUES (1, 'r1'), (2, 'r2');
        CREATE TABLE keyless (what); CREATE TABLE kept (id INTEGER PRIMARY KEY, receipt, day);"
    );
    let histories: [(&str, usize, &[&str]); 3] = [
        (
            &format!(
                "ALTER TABLE sales RENAME TO old; {sales} INSERT INTO sales VALUES (1, 'r3');"
            ),
            1,
            &[
                "old insert 1 losers_schema",
                "old insert 2 losers_schema",
                "sales update 1 maybe_moved",
                "sales delete 2 maybe_moved",
            ],
        ),
        (
            "INSERT INTO keyless VALUES ('was r1'); DELETE FROM sales WHERE id = 1;",
            1,
            &["keyless insert was r1 no_key", "sales delete 1 maybe_moved"],
        ),
        (
            "INSERT INTO kept SELECT NULL, receipt, 'monday' FROM sales; DELETE FROM sales;",
            0,
            &[
                "kept insert 1 key_used_by_both",
                "kept insert 2 maybe_moved",
                "sales delete 1 maybe_moved",
                "sales delete 2 maybe_moved",
            ],
        ),
    ];
    for (loser, gaps, expected) in histories {
        let split = Split::sqlite(&base, loser, "INSERT INTO kept VALUES (1, 'r0', 'sunday');");
        assert_eq!(split.recover().gaps.len(), gaps);
        assert_eq!(split.list(), expected);
    }
}

/// Q24.
#[test]
fn a_name_that_sqlite3_cannot_be_given_is_refused() {
    for name in [&b"paid \xa3"[..], b"paid\r\r\nin"] {
        let split = Split::sqlite("", "", "");
        for side in ["base", "loser", "winner"] {
            let table = [b"CREATE TABLE sales (id INT PRIMARY KEY, \"", name, b"\");"].concat();
            split.open(side).try_sql(table).unwrap();
        }
        assert_mentions(&split.try_recover(true).err().unwrap(), "sales has a name");
    }
}

/// Q25.
#[test]
fn postgres_sql_breaks_no_foreign_key_of_a_partition_nor_one_that_is_added_later() {
    let split = Split::postgres(
        "CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1), (2), (3);
        CREATE TABLE sales (id int PRIMARY KEY, customer int) PARTITION BY RANGE (id);
        CREATE TABLE month (customer int REFERENCES customers, id int NOT NULL);
        ALTER TABLE sales ATTACH PARTITION month DEFAULT; INSERT INTO sales VALUES (1, 1);
        CREATE TABLE refunds (id int PRIMARY KEY, sale int REFERENCES month);",
        "DELETE FROM customers WHERE id > 1; DELETE FROM sales;",
        "INSERT INTO sales VALUES (2, 2); INSERT INTO refunds VALUES (1, 1);",
    );
    split.recover();
    let expected =
        ["customers delete 2 still_referred_to", "customers delete 3", "sales delete 1 unforeseen"];
    assert_eq!(split.list(), expected);
    let (live, sql) = (split.open("winner"), split.read("changes.sql"));
    live.sql("CREATE TABLE cards (holder int REFERENCES customers); INSERT INTO cards VALUES (3);");
    assert_mentions(&live.try_sql(&sql).unwrap_err(), "foreign key would be broken");
    live.sql(&format!("DELETE FROM cards; {sql}"));
}

/// Q25.
#[test]
fn an_old_orphan_neither_hides_a_new_one_nor_stops_the_sql() {
    let tables = "CREATE TABLE sales (id int PRIMARY KEY); INSERT INTO sales VALUES (1), (2);
        CREATE TABLE payments (id int PRIMARY KEY, sale int, note int";
    let rows = "INSERT INTO payments VALUES (1, 99, 0), (2, 99, 0);";
    let loser = "DELETE FROM payments WHERE id = 1; UPDATE payments SET note = 1; DELETE FROM sales WHERE id = 2;";
    let key = "FOREIGN KEY (sale) REFERENCES sales";
    for split in [
        Split::sqlite(&format!("{tables}, {key}); {rows}"), loser, ""),
        Split::postgres(
            &format!("{tables}); {rows} ALTER TABLE payments ADD {key} NOT VALID;"),
            loser,
            "",
        ),
    ] {
        assert_eq!(split.recover().conflicts, 0);
        let (live, sql) = (split.open("winner"), split.read("changes.sql"));
        live.sql("INSERT INTO payments VALUES (3, 2, 0);");
        assert_mentions(&live.try_sql(&sql).unwrap_err(), "foreign key would be broken");
        live.sql("DELETE FROM payments WHERE id = 3;");
        live.sql(&sql);
    }
}

/// Q26.
#[test]
fn a_payment_is_not_booked_on_a_sale_that_took_its_sales_rowid() {
    let base = "CREATE TABLE tills (id INTEGER PRIMARY KEY, sold); INSERT INTO tills VALUES (1, 0);
        CREATE TABLE sales (id INTEGER PRIMARY KEY, place, till REFERENCES tills);
        INSERT INTO sales SELECT value, 'york', 1 FROM generate_series(1, 20);
        CREATE TABLE lines (sale INT REFERENCES sales, n INT, PRIMARY KEY (sale, n)); INSERT INTO lines VALUES (20, 1);
        CREATE TABLE paid (id TEXT PRIMARY KEY, sale INT, n INT, FOREIGN KEY (sale, n) REFERENCES lines);";
    let resell = "DELETE FROM sales WHERE id = 20; INSERT INTO sales VALUES (NULL, 'hull', 1);";
    let pay = "INSERT INTO paid VALUES ('card', 20, 1);";
    let histories: [(&str, &str, &[&str]); 4] = [
        (pay, resell, &["paid insert card key_maybe_reused"]),
        (resell, pay, &["sales update 20 key_maybe_reused"]),
        (resell, "", &["sales update 20"]),
        // A later sale shows that the first was never gone, and so do all the sales of the till.
        (
            "INSERT INTO lines VALUES (19, 1); INSERT INTO sales VALUES (21, 'ely', 1);",
            "UPDATE sales SET place = 'bath' WHERE id = 19; UPDATE tills SET sold = 1;",
            &["lines insert 1,19", "sales insert 21"],
        ),
    ];
    for (loser, winner, expected) in histories {
        let split = Split::sqlite(base, loser, winner);
        assert!(split.recover().gaps.is_empty());
        assert_eq!(split.list(), expected);
    }
    let split = Split::sqlite(
        &base.replace("KEY, place", "KEY AUTOINCREMENT, place"),
        pay,
        "UPDATE sales SET place = '';",
    );
    assert_eq!(split.recover().conflicts, 0);
}

/// Q26.
#[test]
fn a_row_that_names_a_new_large_object_gets_no_sql() {
    let pass =
        |holder| format!("INSERT INTO passes VALUES ('{holder}', lo_from_bytea(77, '{holder}'));");
    let split = Split::postgres(
        "CREATE DOMAIN scan AS oid; CREATE TABLE passes (holder text PRIMARY KEY, scan scan);",
        &(pass("b") + "INSERT INTO passes VALUES ('none', NULL);"),
        &pass("a"),
    );
    split.recover();
    assert_eq!(split.list()[1..], ["passes insert b large_object", "passes insert none"]);
}

/// Q27.
#[test]
fn no_change_is_put_back_twice_though_its_row_has_gone_or_the_loser_went_on() {
    for split in [Split::sqlite, Split::postgres] {
        let split = split(
            "CREATE TABLE outbox (id int PRIMARY KEY, fare int);",
            "INSERT INTO outbox VALUES (1, 5), (2, 5), (3, 5);",
            "",
        );
        split.recover();
        let (live, first) = (split.open("winner"), split.read("changes.sql"));
        live.sql(&first);
        live.sql("DELETE FROM outbox WHERE id <> 3;");
        assert_mentions(&live.try_sql(&first).unwrap_err(), "applied before");
        drop(live);
        let case = split.recover();
        assert_eq!((case.changes, case.conflicts, case.gaps.len()), (3, 0, 0));
        assert!(split.entries().iter().all(|it| it["applied"] == true));
        assert!(!split.read("changes.sql").contains("INSERT"));
        assert_mentions(&split.read("summary.txt"), "has put back 3 of them");

        let later = "DELETE FROM outbox WHERE id = 2; UPDATE outbox SET fare = 6 WHERE id = 3; INSERT INTO outbox VALUES (4, 5);";
        split.open("loser").sql(later);
        assert_mentions(&split.recover().gaps.concat(), "put back 1 change(s) that this version");
        assert_eq!(
            split.list(),
            ["outbox insert 1", "outbox insert 3 changed_since_applied", "outbox insert 4"]
        );
        let live = split.open("winner");
        live.sql(&split.read("changes.sql"));
        assert_eq!(live.sql("SELECT id FROM outbox ORDER BY id;"), "3\n4");
    }
}

/// Q27.
#[test]
fn the_sql_applies_to_no_other_database() {
    let (table, sale) =
        ("CREATE TABLE sales (id int PRIMARY KEY);", "INSERT INTO sales VALUES (1);");
    let split = Split::postgres(
        &format!("{table} CREATE DATABASE training;\n\\c training\n{table}"),
        sale,
        "",
    );
    split.recover();
    let (sql, other_cluster) = (split.read("changes.sql"), Split::postgres(table, "", ""));
    assert_mentions(
        &split.open("winner").try_sql(format!("\\c training\n{sql}")).unwrap_err(),
        "another database",
    );
    assert_mentions(&other_cluster.open("winner").try_sql(&sql).unwrap_err(), "another database");

    let split = Split::sqlite(table, sale, "");
    split.recover();
    let other = Live { path: split.path("winner/training-db"), server: None };
    other.sql(table);
    assert_mentions(&other.try_sql(split.read("changes.sql")).unwrap_err(), "another database");
}

/// A session that stays open.
struct Till(Child);

impl Till {
    fn open(live: &Live, sql: &str) -> Till {
        let mut psql = postgres("psql");
        psql.args(["-XAtq", "-vON_ERROR_STOP=1", "-dpostgres", "-h"]).arg(&live.path);
        let mut till = Till(
            psql.current_dir("/").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(),
        );
        till.enter(sql);
        till
    }

    /// Returns once the statements have gone through.
    fn enter(&mut self, sql: &str) {
        writeln!(self.0.stdin.as_mut().unwrap(), "{sql}\n\\echo done").unwrap();
        let mut lines = BufReader::new(self.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|it| it.unwrap() == "done"), "{sql} failed");
    }
}

impl Drop for Till {
    fn drop(&mut self) {
        drop(self.0.stdin.take());
        self.0.wait().unwrap();
    }
}

/// Q28.
#[test]
fn the_sql_holds_no_table_while_it_waits_for_a_sale() {
    let split = Split::postgres(
        "CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int PRIMARY KEY, n int); INSERT INTO b VALUES (1, 0);",
        "INSERT INTO a VALUES (1, 0); UPDATE b SET n = 1;",
        "",
    );
    split.recover();
    let (live, sql) = (split.open("winner"), split.read("changes.sql"));
    // The SQL gives up after some seconds, and this test must not depend on the machine's speed.
    let sql = sql.replace("'10s'", "'600s'").replace("'10 s'", "'600 s'");
    std::thread::scope(|scope| {
        let mut till = Till::open(&live, "BEGIN; SELECT FROM b FOR UPDATE;");
        let applying = scope.spawn(|| live.sql(&sql));
        while live.sql("SELECT count(*) FROM pg_locks WHERE NOT granted;") == "0" {
            assert!(!applying.is_finished());
        }
        till.enter("LOCK TABLE a NOWAIT; INSERT INTO a VALUES (2, 0); UPDATE b SET n = n; COMMIT;");
    });
    assert_eq!(live.sql("SELECT count(*) FROM a; SELECT n FROM b;"), "2\n1");
}

/// Q29.
#[test]
fn every_sequence_that_the_loser_used_goes_on_from_there() {
    let sale =
        "INSERT INTO sales VALUES ('T' || nextval('up'), nextval('down'), nextval('cached'));";
    let split = Split::postgres(
        "CREATE SEQUENCE up; CREATE SEQUENCE down INCREMENT -1; CREATE SEQUENCE cached CACHE 50; CREATE SEQUENCE ahead;
        CREATE TABLE sales (id text PRIMARY KEY, down int UNIQUE, cached int UNIQUE);",
        &format!("SELECT nextval('cached'), nextval('ahead'); {}", sale.repeat(5)),
        "SELECT setval('ahead', 900);",
    );
    split.recover();
    let live = split.open("winner");
    let mut till = Till::open(&live, "SELECT nextval('cached');");
    live.sql(&split.read("changes.sql"));
    till.enter(sale);
    assert_eq!(live.sql("SELECT nextval('ahead');"), "901");

    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY AUTOINCREMENT, seat UNIQUE);",
        "INSERT INTO sales VALUES (5, 1), (6, 2);",
        "INSERT INTO sales VALUES (1, 2);",
    );
    assert_eq!(split.recover().conflicts, 1);
    let next = "INSERT INTO sales VALUES (NULL, 3) RETURNING id;";
    assert_eq!(split.open("winner").sql(&(split.read("changes.sql") + next)), "7");
}

/// Q30.
#[test]
fn what_postgres_refuses_is_a_conflict_and_the_rest_goes_in() {
    let split = Split::postgres(
        "CREATE TYPE kind AS ENUM ('single'); CREATE TABLE fares (id int PRIMARY KEY, kind kind);
        CREATE TABLE taps (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE seats (id int PRIMARY KEY, stops int4range, EXCLUDE USING gist (stops WITH &&));
        CREATE TABLE cards (id int PRIMARY KEY, mail text, plain text GENERATED ALWAYS AS (lower(mail)) STORED UNIQUE);
        CREATE TABLE sales (id int PRIMARY KEY, seat int REFERENCES seats);",
        "ALTER TYPE kind ADD VALUE 'group'; INSERT INTO fares VALUES (1, 'group'), (2, 'single');
        CREATE TABLE day PARTITION OF taps FOR VALUES IN (1); INSERT INTO taps VALUES (1);
        INSERT INTO seats VALUES (1, '[1,4)'); INSERT INTO cards VALUES (1, 'X'); INSERT INTO sales VALUES (1, 1), (2, NULL);",
        "INSERT INTO seats VALUES (2, '[2,5)'); INSERT INTO cards VALUES (2, 'x');
        BEGIN; INSERT INTO sales VALUES (3, NULL); PREPARE TRANSACTION 'till';",
    );
    assert_eq!(split.recover().gaps.len(), 1);
    let expected = [
        "cards insert 1 refused",
        "fares insert 1 refused",
        "fares insert 2",
        "sales insert 1 parent_in_conflict",
        "sales insert 2",
        "seats insert 1 refused",
        "taps insert 1 refused",
    ];
    assert_eq!(split.list(), expected);
    split.open("winner").sql(&split.read("changes.sql"));
}

/// Q30.
#[test]
fn what_sqlite_refuses_is_a_conflict_and_the_rest_goes_in() {
    let split = Split::sqlite(
        "CREATE TABLE customers (id TEXT COLLATE NOCASE PRIMARY KEY); INSERT INTO customers VALUES ('a'), ('b'), ('c');
        CREATE TABLE sales (id INT PRIMARY KEY, customer TEXT REFERENCES customers, seat); INSERT INTO sales VALUES (1, 'B', 1);
        CREATE UNIQUE INDEX once ON sales (abs(seat));",
        "DELETE FROM customers WHERE id > 'a'; INSERT INTO sales VALUES (2, 'walk-in', 2), (3, 'a', 3), (4, 'A', 4);",
        "INSERT INTO sales VALUES (5, 'a', -3);",
    );
    assert!(split.recover().gaps.is_empty());
    let expected = [
        "customers delete b maybe_moved",
        "customers delete c maybe_moved",
        "sales insert 2 parent_in_conflict",
        "sales insert 3 refused",
        "sales insert 4",
    ];
    assert_eq!(split.list(), expected);
    let first = split.read("changes.sql").replace("COMMIT;", "ROLLBACK;");
    split.open("winner").sql(&first);
    split.open("loser").sql("DELETE FROM sales WHERE id IN (2, 3);");
    split.recover();
    assert_eq!(
        split.list(),
        ["customers delete b still_referred_to", "customers delete c", "sales insert 4"]
    );
    split.open("winner").sql(&split.read("changes.sql"));
}

/// Q30.
#[test]
fn sql_that_cannot_be_tried_is_not_written() {
    let split = Split::sqlite(DEPOT, LOSER, "CREATE INDEX twinvol_applied ON sales (fare);");
    assert_mentions(&split.try_recover(true).unwrap().gaps.concat(), "could not be tried");
    assert!(split.entries().iter().all(|it| it["conflict"] == true));
}

/// Q31.
#[test]
fn a_byte_that_is_no_letter_comes_back_as_it_was() {
    let split = Split::postgres(
        "CREATE DATABASE old TEMPLATE template0 ENCODING 'WIN1252';\n\\c old
        CREATE TABLE \"é\" (id int PRIMARY KEY, name text); INSERT INTO \"é\" VALUES (1, E'\\xc3\\x81');",
        "\\c old\nUPDATE \"é\" SET name = '€'; INSERT INTO \"é\" VALUES (2, E'a\\x81');",
        "",
    );
    assert!(split.recover().gaps.is_empty());
    let names = Vec::from_iter(split.entries().iter().map(|it| it["after"]["name"].clone()));
    assert_eq!(names, [json!("€"), json!({"hex": "6181"})]);
    let query = "SELECT encode(convert_to(name, 'WIN1252'), 'hex') FROM \"é\" ORDER BY id";
    assert_eq!(
        split.open("winner").sql(&format!("\\c old\n{}{query}", split.read("changes.sql"))),
        "80\n6181"
    );
}

/// Q31.
#[test]
fn a_cluster_with_large_segments_of_log_is_read() {
    let split = Split::postgres(DEPOT, "", "");
    let _of_the_crash = fs::remove_file(split.path("winner/db/postmaster.pid"));
    run(
        postgres("pg_resetwal").args(["--force", "--wal-segsize=64"]).arg(split.path("winner/db")),
        b"",
    )
    .unwrap();
    assert_eq!(split.recover().changes, 0);
}

/// Q23.
#[test]
fn a_table_whose_numbers_have_gone_back_is_another_table() {
    let table = "CREATE TABLE sales (id INTEGER PRIMARY KEY AUTOINCREMENT, fare);";
    let split = Split::sqlite(
        &format!("{table} INSERT INTO sales (fare) VALUES (5), (5);"),
        &format!("DROP TABLE sales; {table} INSERT INTO sales (fare) VALUES (9);"),
        "",
    );
    assert_eq!(split.recover().gaps.len(), 1);
    assert_eq!(split.list(), ["sales update 1 replaced", "sales delete 2 replaced"]);
}

#[test]
fn postgres_checks_tables_whose_names_and_keys_are_like_its_own() {
    Split::postgres(
        "CREATE EXTENSION citext; CREATE TABLE point (r citext PRIMARY KEY, gone int, o int[] UNIQUE);
        CREATE TABLE line (part int PRIMARY KEY, twinvol citext COLLATE \"POSIX\" REFERENCES point, contents int[] REFERENCES point (o));
        ALTER TABLE point DROP gone; CREATE TABLE \"$$\" (note text, PRIMARY KEY (part)) INHERITS (line);
        INSERT INTO point VALUES ('a', '{1}'), ('b', '{2}'); INSERT INTO line VALUES (1, 'A', '{1}'), (2, 'b', NULL);",
        "UPDATE line SET twinvol = 'B', contents = '{2}'; DELETE FROM point WHERE r = 'a'; INSERT INTO \"$$\" VALUES (3, 'none');",
        "",
    )
    .assert_applies_exactly("SELECT * FROM point; SELECT * FROM line ORDER BY part;");
}

fn assert_a_payment_stays_with_its_sale(
    split: fn(&str, &str, &str) -> Split,
    kind: &str,
    [first, last]: [&str; 2],
) {
    let split = split(
        &format!(
            "CREATE TABLE sales (id {kind} PRIMARY KEY, place text); INSERT INTO sales VALUES ({first}, 'hull'), ({last}, 'york');
            CREATE TABLE paid (id text PRIMARY KEY, sale {kind} REFERENCES sales);"
        ),
        &format!("INSERT INTO paid VALUES ('for york', {last});"),
        &format!("DELETE FROM sales WHERE id = {last}; INSERT INTO sales VALUES ({last}, 'leeds');"),
    );
    assert_eq!(split.recover().conflicts, 1, "the payment is booked on another sale");
}

/// Q26.
#[test]
fn a_payment_is_not_booked_on_a_sale_that_the_application_gave_the_same_number() {
    for split in [Split::sqlite, Split::postgres] {
        assert_a_payment_stays_with_its_sale(split, "int", ["1", "2"]);
    }
}

/// Q301.
#[test]
fn a_counter_goes_in_with_the_sales_that_it_has_numbered() {
    let split = Split::sqlite(
        "CREATE TABLE counters (till INTEGER PRIMARY KEY, next); CREATE TABLE sales (ticket TEXT PRIMARY KEY);
        INSERT INTO counters VALUES (1, 1), (2, 1);",
        "INSERT INTO sales VALUES ('2-1'), ('2-2'); UPDATE counters SET next = 3 WHERE till = 2;",
        "",
    );
    fs::write(split.path("loser/till.log"), "sold").unwrap();
    split.assert_applies_exactly("SELECT * FROM counters; SELECT * FROM sales ORDER BY 1;");
}

fn assert_mondays_sales_stay(split: &Split, count: &str) {
    split.recover();
    let winner = split.open("winner");
    winner.sql(&split.read("changes.sql"));
    let left = winner.sql("SELECT count(*) FROM sales WHERE day = 'mon';");
    assert!(left == count, "a mirrored sale is gone: {left} are left");
}

const MONDAY: &str =
    "INSERT INTO sales (seat, day) SELECT value, 'mon' FROM generate_series(1, 20) AS value;";

/// Q302.
#[test]
fn a_sale_that_the_loser_kept_in_a_materialized_view_stays() {
    let split = Split::postgres(
        &format!("CREATE TABLE sales (id serial PRIMARY KEY, seat int, day text); {MONDAY}"),
        "CREATE MATERIALIZED VIEW closed AS SELECT * FROM sales; DELETE FROM sales;",
        "",
    );
    assert_mondays_sales_stay(&split, "20");
}

/// Q302.
#[test]
fn a_sale_that_the_loser_added_to_a_total_like_the_winners_stays() {
    let fold = |id| format!("UPDATE totals SET sales = 1; DELETE FROM sales WHERE id = {id};");
    let split = Split::sqlite(
        &format!(
            "CREATE TABLE sales (id INTEGER PRIMARY KEY, seat, day); {MONDAY}
            CREATE TABLE totals (day TEXT PRIMARY KEY, sales); INSERT INTO totals VALUES ('mon', 0);"
        ),
        &fold(1),
        &fold(2),
    );
    assert_mondays_sales_stay(&split, "19");
}

/// Q302, still open.
#[test]
#[should_panic(expected = "a mirrored sale is gone")]
fn an_exported_sale_is_not_overwritten_after_its_sequence_is_restarted() {
    let split = Split::postgres(
        &format!("CREATE TABLE sales (id serial PRIMARY KEY, seat int, day text); {MONDAY}"),
        "DELETE FROM sales; ALTER SEQUENCE sales_id_seq RESTART; INSERT INTO sales (seat, day) VALUES (30, 'tue');",
        "",
    );
    fs::write(split.path("loser/monday.csv"), "exported").unwrap();
    assert_mondays_sales_stay(&split, "20");
}

/// Q302, still open.
#[test]
#[should_panic(expected = "a mirrored sale is gone")]
fn an_exported_sale_is_not_overwritten_by_the_next_days_sale_of_its_seat() {
    let split = Split::sqlite(
        &format!("CREATE TABLE sales (id INTEGER PRIMARY KEY, seat, day); {MONDAY}"),
        &format!("DELETE FROM sales; {}", MONDAY.replace("mon", "tue")),
        "",
    );
    fs::write(split.path("loser/monday.csv"), "exported").unwrap();
    assert_mondays_sales_stay(&split, "20");
}

/// Q26, still open.
fn a_payment_is_not_booked_on_a_sale_that_the_application_gave_the_same_name(split: Splitter) {
    assert_a_payment_stays_with_its_sale(split, "text", ["'T1'", "'T2'"]);
}
expected_failures! {
    a_payment_is_not_booked_on_a_sale_that_the_application_gave_the_same_name, "the payment is booked on another sale",
    sqlite(Split::sqlite),
    postgres(Split::postgres),
}

/// A key's declaration, and its columns.
const NUMBER: [&str; 2] = ["n INTEGER PRIMARY KEY", "n"];
const TEXT: [&str; 2] = ["n text PRIMARY KEY", "n"];
const PAIR: [&str; 2] = ["n int, PRIMARY KEY (till, n)", "till, n"];

fn split_with_key(split: Splitter, [key, columns]: [&str; 2], [loser, winner]: [&str; 2]) -> Split {
    let kind = if key.contains("text") { "text" } else { "int" };
    let base = format!(
        "CREATE TABLE sales (till int, place text, {key});
        INSERT INTO sales VALUES (1, 'york', '1'), (1, 'hull', '2'), (1, 'ely', '3');
        CREATE TABLE paid (id text PRIMARY KEY, till int, n {kind}, FOREIGN KEY ({columns}) REFERENCES sales);"
    );
    split(&base, loser, winner)
}

type Splitter = fn(&str, &str, &str) -> Split;

const RESELL: &str = "DELETE FROM sales WHERE n = '1'; INSERT INTO sales VALUES (1, 'leeds', '1');";

fn assert_a_payment_stays_with_the_first_sale(split: Splitter, key: [&str; 2]) {
    let pay = "INSERT INTO paid VALUES ('for york', 1, '1'), ('for hull', 1, '2');";
    for (sides, changes) in [([pay, RESELL], 2), ([RESELL, pay], 1)] {
        let split = split_with_key(split, key, sides);
        let case = split.recover();
        assert_eq!(
            (case.changes, case.conflicts),
            (changes, 1),
            "the payment is booked on another sale"
        );
        assert!(!split.list().iter().any(|it| it.contains("for hull key_maybe_reused")));
    }
}

/// Q26, still open.
fn a_payment_is_not_booked_on_a_sale_that_took_the_text_key_of_an_old_one(split: Splitter) {
    assert_a_payment_stays_with_the_first_sale(split, TEXT);
}
expected_failures! {
    a_payment_is_not_booked_on_a_sale_that_took_the_text_key_of_an_old_one, "the payment is booked on another sale",
    sqlite(Split::sqlite),
    postgres(Split::postgres),
}

/// Q26, still open.
fn a_payment_is_not_booked_on_a_sale_that_took_both_key_columns_of_an_old_one(split: Splitter) {
    assert_a_payment_stays_with_the_first_sale(split, PAIR);
}
expected_failures! {
    a_payment_is_not_booked_on_a_sale_that_took_both_key_columns_of_an_old_one, "the payment is booked on another sale",
    sqlite(Split::sqlite),
    postgres(Split::postgres),
}

/// Q26, still open: these rows are just those of an amended sale.
#[test]
#[should_panic(expected = "the payment is booked on another sale")]
fn a_payment_is_not_booked_on_a_sale_that_took_a_number_below_the_last() {
    assert_a_payment_stays_with_the_first_sale(Split::sqlite, NUMBER);
}

/// Q26, still open: these rows are just those of a seat that was sold.
fn an_exported_sale_is_not_overwritten_whatever_its_key(split: Splitter, key: [&str; 2]) {
    let split = split_with_key(split, key, [RESELL, ""]);
    assert_eq!(split.recover().conflicts, 0);
    fs::write(split.path("loser/york.csv"), "exported").unwrap();
    assert_eq!(split.recover().conflicts, 1, "a mirrored sale is gone");
}
expected_failures! {
    an_exported_sale_is_not_overwritten_whatever_its_key, "a mirrored sale is gone",
    sqlite_number(Split::sqlite, NUMBER),
    sqlite_text(Split::sqlite, TEXT),
    sqlite_pair(Split::sqlite, PAIR),
    postgres_number(Split::postgres, NUMBER),
    postgres_text(Split::postgres, TEXT),
    postgres_pair(Split::postgres, PAIR),
}

fn beside_a_log(split: Splitter, base: &str, loser: &str) -> Split {
    let split = split(base, loser, "");
    fs::write(split.path("loser/till.log"), "sold").unwrap();
    split
}

/// The loser sells the first seats, the last, or all. `by_number` picks the last and all of a table whose key is one number.
fn assert_sold_seats_go_in(by_number: bool) {
    let (mut base, mut loser, mut query) = (String::new(), String::new(), String::new());
    let keys = ["n INTEGER PRIMARY KEY", "n int, PRIMARY KEY (train, n)"];
    let ties = ["", ", FOREIGN KEY (train, n) REFERENCES seats#"];
    let shapes = [[keys[0], ties[0]], [keys[1], ties[0]], [keys[1], ties[1]]];
    let histories =
        shapes.iter().flat_map(|it| ["n <= 5", "n > 35", "n > 0"].map(|sold| (it, sold)));
    let histories =
        histories.filter(|(it, sold)| by_number == (it[0] == keys[0] && *sold != "n <= 5"));
    for (at, ([key, tie], sold)) in histories.enumerate() {
        let numbered = |sql: &str| sql.replace('#', &at.to_string());
        base += &numbered(&format!(
            "CREATE TABLE seats# (train text, state text, {key});
            INSERT INTO seats# SELECT '1A05', 'free', value FROM generate_series(1, 40) AS value;
            CREATE TABLE sales# (ticket text PRIMARY KEY, train text, n int {tie});"
        ));
        loser += &numbered(&format!(
            "INSERT INTO sales# SELECT 'T' || n, train, n FROM seats# WHERE {sold};
            UPDATE seats# SET state = 'sold' WHERE {sold};"
        ));
        query += &numbered("SELECT * FROM seats# ORDER BY n; SELECT * FROM sales# ORDER BY n;");
    }
    for split in [Split::sqlite, Split::postgres] {
        beside_a_log(split, &base, &loser).assert_applies_exactly(&query);
    }
}

/// Q313.
#[test]
fn sold_seats_go_in_with_their_sales() {
    assert_sold_seats_go_in(false);
}

/// Q313, still open.
#[test]
#[should_panic(expected = "of them in conflict")]
fn the_last_seats_go_in_with_their_sales_though_their_key_is_one_number() {
    assert_sold_seats_go_in(true);
}

/// Q313, still open: these rows are just those of a void, a new sale and its entry in a journal.
#[test]
#[should_panic(expected = "a sold seat stays free")]
fn the_last_seats_go_in_with_their_sales_though_a_time_has_changed_too() {
    let split = beside_a_log(
        Split::sqlite,
        "CREATE TABLE seats (n INTEGER PRIMARY KEY, state, at); INSERT INTO seats VALUES (1, 'free', 't0'), (2, 'free', 't0');
        CREATE TABLE sales (ticket TEXT PRIMARY KEY, seat);",
        "INSERT INTO sales VALUES ('T', 2); UPDATE seats SET state = 'sold', at = 't1' WHERE n = 2;",
    );
    assert_eq!(split.recover().conflicts, 0, "a sold seat stays free");
}

/// Q313.
#[test]
fn a_stock_and_the_balances_of_cards_go_in_with_their_sales() {
    let base = "CREATE TABLE stock (item text PRIMARY KEY, n int); INSERT INTO stock VALUES ('railcard', 500), ('map', 500);
        CREATE TABLE cards (card text PRIMARY KEY, pence int); INSERT INTO cards SELECT 'C' || value, 5000 FROM generate_series(1, 30) AS value;
        CREATE TABLE sales (id text PRIMARY KEY, item text, card text);";
    let loser = "INSERT INTO sales SELECT 'b' || value, 'railcard', 'C' || value FROM generate_series(1, 20) AS value;
        UPDATE stock SET n = n - 20 WHERE item = 'railcard'; UPDATE cards SET pence = pence - 450 WHERE card IN (SELECT card FROM sales);";
    for split in [Split::sqlite, Split::postgres] {
        beside_a_log(split, base, loser).assert_applies_exactly(
            "SELECT * FROM stock ORDER BY 1; SELECT * FROM cards ORDER BY 1; SELECT * FROM sales ORDER BY 1;",
        );
    }
}

/// Q313.
#[test]
fn the_sales_of_a_young_shift_go_in_though_the_winner_has_updated_it() {
    for (old, new) in [(3, 3), (0, 30)] {
        let sell = |name, count| {
            format!(
                "INSERT INTO sales SELECT '{name}' || value, 'tue' FROM generate_series(1, 30) WHERE value <= {count};"
            )
        };
        let split = Split::sqlite(
            &format!(
                "CREATE TABLE shifts (name TEXT PRIMARY KEY, seen); INSERT INTO shifts VALUES ('mon', 't0'), ('tue', 't0');
                CREATE TABLE sales (id TEXT PRIMARY KEY, shift TEXT NOT NULL REFERENCES shifts); {}",
                sell("old", old)
            ),
            &sell("new", new),
            "UPDATE shifts SET seen = 't1' WHERE name = 'tue';",
        );
        split.assert_applies_exactly("SELECT * FROM sales ORDER BY 1;");
    }
}

/// Q319.
#[test]
fn sales_go_in_though_the_winner_has_loaded_new_fares() {
    for split in [Split::sqlite, Split::postgres] {
        let split = split(
            "CREATE TABLE fares (origin text, dest text, pence int, PRIMARY KEY (origin, dest));
            INSERT INTO fares SELECT 'ely', 'p' || value, 400 + 10 * (value % 20) FROM generate_series(1, 100) AS value;
            CREATE TABLE sales (ticket text PRIMARY KEY, origin text NOT NULL, dest text NOT NULL, FOREIGN KEY (origin, dest) REFERENCES fares);",
            "INSERT INTO sales SELECT 'b' || value, 'ely', 'p' || (value % 100 + 1) FROM generate_series(1, 300) AS value;",
            "UPDATE fares SET pence = pence + 20;",
        );
        split.assert_applies_exactly("SELECT * FROM sales ORDER BY 1;");
    }
}

/// Q319.
#[test]
fn a_counter_goes_in_though_those_of_earlier_days_were_purged() {
    let base = "CREATE TABLE counters (till text, day int, next int, PRIMARY KEY (till, day));
        INSERT INTO counters SELECT 'west', value, 1 FROM generate_series(1, 10) AS value;
        CREATE TABLE sales (ticket text PRIMARY KEY);";
    let loser = "INSERT INTO sales SELECT 'west-10-' || value FROM generate_series(1, 20) AS value;
        UPDATE counters SET next = 21 WHERE day = 10; DELETE FROM counters WHERE day < 10;";
    for split in [Split::sqlite, Split::postgres] {
        let split = beside_a_log(split, base, loser);
        assert_eq!(split.recover().conflicts, 9, "only the deletes wait");
        let winner = split.open("winner");
        winner.sql(&split.read("changes.sql"));
        let query = "SELECT * FROM counters WHERE day = 10; SELECT * FROM sales ORDER BY 1;";
        assert_eq!(winner.sql(query), split.open("loser").sql(query));
    }
}

/// Q319.
#[test]
fn seats_go_in_though_families_have_booked_nearly_all() {
    let base = "CREATE TABLE seats (train text, seat int, state text, PRIMARY KEY (train, seat));
        INSERT INTO seats SELECT '1A05', value, 'free' FROM generate_series(1, 100) AS value;
        CREATE TABLE sales (ticket text PRIMARY KEY, first int, seats int);";
    let loser = "INSERT INTO sales SELECT 'b' || value, value * 4 - 3, 4 FROM generate_series(1, 23) AS value;
        UPDATE seats SET state = 'sold' WHERE seat <= 92;";
    for split in [Split::sqlite, Split::postgres] {
        beside_a_log(split, base, loser).assert_applies_exactly(
            "SELECT * FROM seats ORDER BY 2; SELECT * FROM sales ORDER BY 1;",
        );
    }
}

fn assert_a_days_counter_goes_in(key: &str, [one, two]: [&str; 2]) {
    let base = format!(
            "CREATE TABLE counters (till {key} PRIMARY KEY, day, last, clerk); CREATE TABLE sales (till, day, n, PRIMARY KEY (till, day, n));
            INSERT INTO counters VALUES ({one}, 'mon', 30, 'ann'), ({two}, 'mon', 30, 'bob');"
        );
    let loser = format!("INSERT INTO sales SELECT {two}, 'tue', value FROM generate_series(1, 10);
            UPDATE counters SET day = 'tue', last = 10 WHERE till = {two}; UPDATE counters SET clerk = 'di' WHERE till = {one};");
    beside_a_log(Split::sqlite, &base, &loser)
        .assert_applies_exactly("SELECT * FROM counters ORDER BY 1;");
}

/// Q314.
#[test]
fn a_counter_goes_in_though_it_began_again_or_a_clerk_signed_on_beside_it() {
    assert_a_days_counter_goes_in("TEXT", ["'east'", "'west'"]);
}

/// Q314, still open.
fn a_counter_that_began_again_goes_in_though_its_key_is_one_number(key: &str) {
    assert_a_days_counter_goes_in(key, ["1", "2"]);
}
expected_failures! {
    a_counter_that_began_again_goes_in_though_its_key_is_one_number, "of them in conflict",
    integer("INTEGER"),
    text("TEXT"),
}

/// Q315. The new sale passes for a counter, or has the old one's ten lines.
#[test]
fn a_sale_whose_archiving_waits_is_not_overwritten_whatever_speaks_for_its_row() {
    let ten_lines = "INSERT INTO lines SELECT 1, value FROM generate_series(1, 10);";
    for (lines, new) in [("", "'mon', 550"), (ten_lines, "'tue', 990")] {
        let split = Split::sqlite(
            &format!(
                "CREATE TABLE sales (id INTEGER PRIMARY KEY, day, pence); INSERT INTO sales VALUES (1, 'mon', 450);
                CREATE TABLE lines (sale INT REFERENCES sales, seat, PRIMARY KEY (sale, seat)); {lines}
                CREATE TABLE archive (n INTEGER PRIMARY KEY, id, day, pence); CREATE TABLE taps (id TEXT PRIMARY KEY);"
            ),
            &format!(
                "INSERT INTO archive SELECT NULL, * FROM sales; DELETE FROM sales; INSERT INTO sales VALUES (NULL, {new});
                INSERT INTO lines VALUES (1, 11); INSERT INTO taps SELECT 'b' || value FROM generate_series(1, 100);"
            ),
            "INSERT INTO archive VALUES (NULL, 0, 'old', 1);",
        );
        assert_eq!(split.recover().conflicts, 3);
        assert!(split.list().contains(&"sales update 1 maybe_moved".into()));
    }
}

/// Q316.
#[test]
fn a_payment_is_not_booked_on_a_sale_that_differs_only_in_a_null() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY, place, card); INSERT INTO sales VALUES (1, 'ely', NULL), (2, 'york', NULL);
        CREATE TABLE paid (id TEXT PRIMARY KEY, sale INT REFERENCES sales);",
        "INSERT INTO paid VALUES ('cash', 2);",
        "DELETE FROM sales WHERE id = 2; INSERT INTO sales VALUES (NULL, 'york', 'visa');",
    );
    split.recover();
    assert_eq!(split.list(), ["paid insert cash key_maybe_reused"]);
}

/// Tickets from T1 on, of which the last `equal` are the same on each day.
fn tickets(day: &str, equal: usize) -> String {
    format!(
        "DELETE FROM sales; INSERT INTO sales SELECT 'T' || value, '{day}', '{day}' || value FROM generate_series(1, 19);
        INSERT INTO sales SELECT 'T' || (19 + value), 'any', 'york' FROM generate_series(1, {equal});"
    )
}

const TICKETS: &str = "CREATE TABLE sales (ticket TEXT PRIMARY KEY, day, place);
    CREATE TABLE paid (id TEXT PRIMARY KEY, ticket TEXT REFERENCES sales);";

/// Q317, still open.
#[test]
#[should_panic(expected = "a mirrored sale is gone")]
fn one_equal_row_does_not_vouch_for_a_table_that_was_filled_again() {
    let (base, tuesday) = (TICKETS.to_owned() + &tickets("mon", 1), tickets("tue", 1));
    assert_mondays_sales_stay(&beside_a_log(Split::sqlite, &base, &tuesday), "19");
    let split = Split::sqlite(&base, "INSERT INTO paid VALUES ('card', 'T7');", &tuesday);
    assert_eq!(split.recover().conflicts, 1);
}

/// Q317, still open.
#[test]
#[should_panic(expected = "a mirrored sale is gone")]
fn many_equal_rows_do_not_vouch_for_a_table_that_was_filled_again() {
    let base = TICKETS.to_owned() + &tickets("mon", 3);
    assert_mondays_sales_stay(&beside_a_log(Split::sqlite, &base, &tickets("tue", 3)), "19");
}

/// Q318, still open.
#[test]
#[should_panic(expected = "a mirrored sale is gone")]
fn one_equal_line_does_not_vouch_for_a_sale_whose_numbers_were_set_back() {
    let sell = |day, count| {
        format!(
            "INSERT INTO sales SELECT NULL, '{day}' FROM generate_series(1, {count}); INSERT INTO lines SELECT NULL, id FROM sales ORDER BY id;"
        )
    };
    let base = format!(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY AUTOINCREMENT, day);
        CREATE TABLE lines (id INTEGER PRIMARY KEY AUTOINCREMENT, sale INT NOT NULL REFERENCES sales); {}",
        sell("mon", 20)
    );
    let loser = format!(
        "DELETE FROM lines; DELETE FROM sales; DELETE FROM sqlite_sequence; {}",
        sell("tue", 25)
    );
    assert_mondays_sales_stay(&beside_a_log(Split::sqlite, &base, &loser), "20");
}

/// Q318, still open: these rows are just those of an amended sale that was printed again.
#[test]
#[should_panic(expected = "the payment is booked on another sale")]
fn an_orphan_does_not_vouch_for_the_sale_that_took_its_parents_rowid() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY, place); INSERT INTO sales VALUES (1, 'york');
        CREATE TABLE printed (id INTEGER PRIMARY KEY AUTOINCREMENT, sale INT NOT NULL REFERENCES sales); INSERT INTO printed VALUES (1, 1);
        CREATE TABLE paid (id TEXT PRIMARY KEY, sale INT REFERENCES sales);",
        "INSERT INTO paid VALUES ('for york', 1);",
        "DELETE FROM sales; INSERT INTO sales VALUES (NULL, 'hull'); INSERT INTO printed VALUES (2, 1);",
    );
    assert_eq!(split.recover().conflicts, 1, "the payment is booked on another sale");
}

#[test]
fn an_update_goes_in_beside_a_log_if_its_row_is_known_to_be_the_same() {
    let uuid = "'0a1b2c3d-0000-4000-8000-00000000000f'";
    let split = Split::sqlite(
        &format!(
            "CREATE TABLE fresh (id INTEGER PRIMARY KEY AUTOINCREMENT, state); INSERT INTO fresh VALUES (1, 'valid'), (2, 'valid');
            CREATE TABLE named (id TEXT PRIMARY KEY, state); INSERT INTO named VALUES ('z', 'valid'), ('a', 'valid');
            CREATE TABLE random (id TEXT PRIMARY KEY, state); INSERT INTO random VALUES ({uuid}, 'valid');"
        ),
        "UPDATE fresh SET state = 'used' WHERE id = 1; UPDATE named SET state = 'used' WHERE id = 'z';
        UPDATE random SET state = 'used';",
        "",
    );
    fs::write(split.path("loser/till.log"), "used").unwrap();
    split.assert_applies_exactly("SELECT * FROM fresh; SELECT * FROM named; SELECT * FROM random;");
}

/// Q313, still open.
#[test]
#[should_panic(expected = "of them in conflict")]
fn an_update_that_only_fills_a_null_goes_in_beside_a_log() {
    let base =
        "CREATE TABLE unset (id INTEGER PRIMARY KEY, state); INSERT INTO unset VALUES (1, NULL);";
    beside_a_log(Split::sqlite, base, "UPDATE unset SET state = 'used';")
        .assert_applies_exactly("SELECT * FROM unset;");
}

/// Q302, still open.
fn an_exported_sale_is_not_overwritten_by_numbers_that_were_set_back_and_went_further(
    (split, key): (Splitter, &str),
    back: &str,
) {
    let tuesday = MONDAY.replace("mon", "tue").replace("20", "25");
    let split = split(
        &format!("CREATE TABLE sales (id {key}, seat int, day text); {MONDAY}"),
        &format!("DELETE FROM sales; {back}; {tuesday}"),
        "",
    );
    fs::write(split.path("loser/monday.csv"), "exported").unwrap();
    assert_mondays_sales_stay(&split, "20");
}
expected_failures! {
    an_exported_sale_is_not_overwritten_by_numbers_that_were_set_back_and_went_further, "a mirrored sale is gone",
    sqlite(NUMBERED[0], "DELETE FROM sqlite_sequence"),
    postgres(NUMBERED[1], "SELECT setval('sales_id_seq', 1, false)"),
}

/// Q26, still open. The base has crashed, which moves a sequence on by up to 32. The winner has not.
#[test]
#[should_panic(expected = "the payment is booked on another sale")]
fn a_sequence_has_gone_back_only_if_it_stands_below_a_key_of_the_base() {
    for (last, conflicts) in [(20, 0), (5, 1)] {
        let split = Split::postgres(
            &format!(
                "CREATE TABLE sales (id serial PRIMARY KEY, seat int, day text); {MONDAY}
                CREATE TABLE paid (id text PRIMARY KEY, sale int REFERENCES sales);"
            ),
            "INSERT INTO paid VALUES ('card', 5);",
            &format!(
                "UPDATE sales SET day = 'tue' WHERE id = 5; SELECT setval('sales_id_seq', {last});"
            ),
        );
        let harm = ["a payment waits", "the payment is booked on another sale"]
            [usize::from(conflicts > 0)];
        assert_eq!(split.recover().conflicts, conflicts, "{harm}");
    }
}

/// Q302.
#[test]
fn only_postgres_own_files_and_an_unchanged_view_let_a_delete_in() {
    let split = Split::postgres(
        &format!(
            "CREATE TABLE sales (id serial PRIMARY KEY, seat int, day text); {MONDAY}
            CREATE MATERIALIZED VIEW closed AS SELECT * FROM sales;
            CREATE MATERIALIZED VIEW unused AS SELECT 1 WITH NO DATA;"
        ),
        "DELETE FROM sales;",
        "",
    );
    fs::create_dir(split.path("loser/db/log")).unwrap();
    for (name, conflicts) in
        [("log/postgresql-Mon.log", 0), ("log/sales.csv", 20), ("pg_dump_sales.csv", 20)]
    {
        let file = split.path("loser/db").join(name);
        fs::write(&file, "written").unwrap();
        assert_eq!(split.recover().conflicts, conflicts, "{name}");
        fs::remove_file(file).unwrap();
    }
    split.open("loser").sql("REFRESH MATERIALIZED VIEW closed;");
    assert_eq!(split.recover().conflicts, 20);
}

/// Q301, still open.
#[test]
#[should_panic(expected = "of them in conflict")]
fn a_counter_goes_in_though_more_than_its_count_has_changed() {
    let split = Split::sqlite(
        "CREATE TABLE counters (till TEXT PRIMARY KEY, next, used); CREATE TABLE sales (ticket TEXT PRIMARY KEY);
        CREATE TABLE receipts (id INTEGER PRIMARY KEY, last, used); INSERT INTO receipts VALUES (1, 70, '09:00');
        CREATE TABLE printed (till, n, PRIMARY KEY (till, n));
        INSERT INTO counters VALUES ('east', 1, '09:00'), ('west', 8, '09:00');",
        "INSERT INTO sales VALUES ('W-008/27'), ('W-009/27'), ('W-010/27'); UPDATE counters SET next = 11, used = '10:00' WHERE till = 'west';
        INSERT INTO printed VALUES ('west', 200071); UPDATE receipts SET last = 71, used = '10:00';"
,
        "",
    );
    fs::write(split.path("loser/till.log"), "sold").unwrap();
    split.assert_applies_exactly("SELECT * FROM counters; SELECT * FROM receipts;");
}

/// Q302, still open.
#[test]
#[should_panic(expected = "a mirrored sale is gone")]
fn the_next_days_sales_do_not_pass_for_counters() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY, seat, day); CREATE TABLE closed (day INT PRIMARY KEY);
        INSERT INTO sales SELECT NULL, value, 1 FROM generate_series(1, 20);",
        "DELETE FROM sales; INSERT INTO closed VALUES (1); INSERT INTO sales SELECT NULL, value, 2 FROM generate_series(1, 20);",
        "",
    );
    fs::write(split.path("loser/monday.csv"), "exported").unwrap();
    assert_eq!(split.recover().conflicts, 20, "a mirrored sale is gone");
}

/// Q301, still open.
#[test]
#[should_panic(expected = "the total goes in without its lines")]
fn a_total_does_not_pass_for_a_counter_while_its_lines_wait() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id TEXT PRIMARY KEY, total); INSERT INTO sales VALUES ('s', 500);
        CREATE TABLE lines (id TEXT PRIMARY KEY, sale TEXT REFERENCES sales, pence); INSERT INTO lines VALUES ('l1', 's', 500);",
        "DELETE FROM lines; INSERT INTO lines VALUES ('l2', 's', 550); UPDATE sales SET total = 550;",
        "",
    );
    fs::write(split.path("loser/till.log"), "amended").unwrap();
    assert_eq!(split.recover().conflicts, 3, "the total goes in without its lines");
}

/// Q26, still open: these rows are just those of a rise of all prices.
#[test]
#[should_panic(expected = "the payment is booked on another sale")]
fn a_payment_is_not_booked_on_the_winners_next_sale_of_all_the_same_seats() {
    let split = Split::sqlite(
        &format!(
            "CREATE TABLE sales (id INTEGER PRIMARY KEY, seat, day); {MONDAY}
            CREATE TABLE paid (id TEXT PRIMARY KEY, sale INT REFERENCES sales);"
        ),
        "INSERT INTO paid VALUES ('for monday', 7);",
        &format!("DELETE FROM sales; {}", MONDAY.replace("mon", "tue")),
    );
    assert_eq!(split.recover().conflicts, 1, "the payment is booked on another sale");
}

/// Q26, still open: these rows are just those of a till that has noted the day.
#[test]
#[should_panic(expected = "a mirrored sale is gone")]
fn an_exported_sale_is_not_overwritten_by_one_with_the_same_ten_lines() {
    let sell = |day| {
        format!(
            "INSERT INTO sales VALUES (NULL, '{day}'); INSERT INTO lines SELECT 1, value FROM generate_series(1, 10);"
        )
    };
    let split = Split::sqlite(
        &format!(
            "CREATE TABLE sales (id INTEGER PRIMARY KEY, day);
            CREATE TABLE lines (sale INT REFERENCES sales, seat, PRIMARY KEY (sale, seat)); {}",
            sell("mon")
        ),
        &format!("DELETE FROM lines; DELETE FROM sales; {}", sell("tue")),
        "",
    );
    fs::write(split.path("loser/monday.csv"), "exported").unwrap();
    assert_mondays_sales_stay(&split, "1");
}

/// Q310.
#[test]
fn an_archived_sale_is_not_doubled_if_only_its_number_ties_the_two() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY AUTOINCREMENT, ticket, pence); CREATE TABLE archive (ref INT PRIMARY KEY, amount);
        INSERT INTO sales VALUES (1, 70012345, 100), (2, 70012346, 450);",
        "INSERT INTO archive VALUES (70012345, 100), (1, 100); DELETE FROM sales WHERE id = 1;",
        "",
    );
    fs::write(split.path("loser/till.log"), "archived").unwrap();
    split.recover();
    assert_eq!(
        split.list(),
        ["archive insert 1", "archive insert 70012345 maybe_moved", "sales delete 1 maybe_moved"]
    );
}

/// Q311. The new row is then left behind, so the other void waits too.
#[test]
fn an_amended_sale_is_not_doubled_if_the_winner_has_changed_the_old_one() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY AUTOINCREMENT, ticket, pence);
        INSERT INTO sales VALUES (1, 'T-1', 100), (2, 'T-2', 450);",
        "DELETE FROM sales; INSERT INTO sales VALUES (3, 'T-1', 550), (4, 'T-4', 70);",
        "UPDATE sales SET pence = 90 WHERE id = 1;",
    );
    split.recover();
    let expected = [
        "sales delete 1 changed_by_both",
        "sales delete 2 maybe_moved",
        "sales insert 3 maybe_moved",
        "sales insert 4",
    ];
    assert_eq!(split.list(), expected);
}

/// Q312. A hash of each of its four million values would take 100 MiB. The peak is this test's own.
#[test]
fn the_updates_of_a_whole_table_are_not_kept_in_memory() {
    let columns = String::from_iter((0..40).map(|it| format!(", c{it} DEFAULT 0")));
    let split = Split::sqlite(
        &format!(
            "CREATE TABLE sales (id INTEGER PRIMARY KEY {columns});
            INSERT INTO sales (id) SELECT value FROM generate_series(1, 50000);"
        ),
        "UPDATE sales SET c1 = 1;",
        "UPDATE sales SET c1 = 2;",
    );
    assert_eq!(split.recover().conflicts, 50_000);
    assert!(peak_mib() < 80, "{} MiB", peak_mib());
}

fn peak_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.unwrap().trim().parse::<u64>().unwrap() >> 10
}

/// Q220.
#[test]
fn a_new_archive_anywhere_in_the_version_keeps_its_rows_in_the_database() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id TEXT PRIMARY KEY, day); INSERT INTO sales VALUES ('old', 1);",
        "DELETE FROM sales; INSERT INTO sales VALUES ('new', 2);",
        "",
    );
    fs::create_dir_all(split.path("loser/archive/days")).unwrap();
    fs::copy(split.path("base/db"), split.path("loser/archive/days/1")).unwrap();
    assert_mentions(&split.recover().gaps.concat(), "made the database archive/days/1");
    assert_eq!(split.list(), ["sales insert new", "sales delete old maybe_moved"]);
}

/// Q221.
#[test]
fn a_seat_that_was_sold_again_does_not_vouch_for_its_sale() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY, customer); INSERT INTO sales VALUES (1, 'Ann');
        CREATE TABLE seats (seat TEXT PRIMARY KEY, sale INT REFERENCES sales); INSERT INTO seats VALUES ('12A', 1);
        CREATE TABLE paid (id TEXT PRIMARY KEY, sale INT REFERENCES sales);",
        "INSERT INTO paid VALUES ('Ann', 1);",
        "DELETE FROM seats; DELETE FROM sales; INSERT INTO sales VALUES (NULL, 'Bob'); INSERT INTO seats VALUES ('12A', 1);",
    );
    split.recover();
    assert_eq!(split.list(), ["paid insert Ann key_maybe_reused"]);
}

/// Q222.
#[test]
fn a_gap_does_not_double_a_sale_that_was_amended() {
    let base = "CREATE TABLE sales (id TEXT PRIMARY KEY); INSERT INTO sales VALUES ('s'), ('t');
        CREATE TABLE lines (id TEXT PRIMARY KEY, sale TEXT REFERENCES sales, item, pence);
        CREATE TABLE log (what); INSERT INTO lines VALUES ('l1', 's', 'tea', 200);";
    let amend = "DELETE FROM lines; INSERT INTO lines VALUES ('l2', 's', 'bun', 350), ('l3', 't', 'jam', 1);";
    for (gap, lines) in [
        ("INSERT INTO log VALUES ('amended');", "l1\nl3"),
        ("INSERT INTO log VALUES ('l1 was tea for 200');", "l1\nl3"),
        ("CREATE TABLE made (id PRIMARY KEY);", "l1\nl3"),
    ] {
        let split = Split::sqlite(base, &format!("{amend} {gap}"), "");
        assert_eq!(split.recover().gaps.len(), 1);
        let sql = split.read("changes.sql") + "SELECT id FROM lines ORDER BY id;";
        assert_eq!(split.open("winner").sql(&sql), lines, "{gap}");
    }
}

#[test]
fn an_amended_line_of_a_long_sale_is_not_doubled() {
    let base = "CREATE TABLE sales (id text PRIMARY KEY); INSERT INTO sales VALUES ('s'), ('t');
        CREATE TABLE lines (id text PRIMARY KEY, sale text REFERENCES sales, item text, pence int);
        WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 40)
        INSERT INTO lines SELECT 'l' || n, 's', 'tea', 200 FROM numbers;";
    let amend = "DELETE FROM lines WHERE id = 'l1';
        INSERT INTO lines VALUES ('m', 's', 'bun', 350), ('n', 't', 'tea', 1);";
    for split in [Split::sqlite(base, amend, ""), Split::postgres(base, amend, "")] {
        fs::write(split.path("loser/till.log"), "amended").unwrap();
        assert_eq!(split.recover().gaps.len(), 0);
        let live = split.open("winner");
        live.sql(&split.read("changes.sql"));
        let totals = "SELECT sale, count(*), sum(pence) FROM lines GROUP BY sale ORDER BY sale;";
        assert_eq!(live.sql(totals), "s|40|8000\nt|1|1");
        assert_eq!(split.recover().conflicts, 2);
    }
}

#[test]
#[should_panic(expected = "the sale has another number of lines")]
fn an_amended_line_is_not_doubled_without_a_foreign_key() {
    let split = Split::sqlite(
        "CREATE TABLE lines (id TEXT PRIMARY KEY, sale, item);
        INSERT INTO lines SELECT 'l' || value, 's', 'tea' FROM generate_series(1, 40);",
        "DELETE FROM lines WHERE id = 'l1'; INSERT INTO lines VALUES ('m', 's', 'bun');",
        "",
    );
    fs::write(split.path("loser/till.log"), "amended").unwrap();
    split.recover();
    let sql = split.read("changes.sql") + "SELECT count(*) FROM lines;";
    assert_eq!(split.open("winner").sql(&sql), "40", "the sale has another number of lines");
}

#[test]
fn an_archived_sale_is_not_doubled_if_the_next_took_its_number() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY, ticket, till);
        CREATE TABLE archive (ref TEXT PRIMARY KEY, place);
        INSERT INTO sales VALUES (1, 'T-1', 'east'), (2, 'T-2', 'east');",
        "INSERT INTO archive VALUES ('T-2', 'east'), ('other', 'east');
        DELETE FROM sales WHERE id = 2; INSERT INTO sales VALUES (NULL, 'T-3', 'east');",
        "",
    );
    fs::write(split.path("loser/till.log"), "sold").unwrap();
    split.recover();
    let sql = split.read("changes.sql")
        + "SELECT ticket FROM sales UNION ALL SELECT ref FROM archive ORDER BY 1;";
    assert_eq!(split.open("winner").sql(&sql), "T-1\nT-2\nother");
}

#[test]
fn a_value_ties_a_new_row_to_a_waiting_delete_if_at_most_32_rows_have_it() {
    for (rows, conflicts) in [(32, 2), (33, 1), (100, 1)] {
        let base = format!(
            "CREATE TABLE lines (id TEXT PRIMARY KEY, sale, item);
            INSERT INTO lines SELECT 'l' || value, 's', 'tea' FROM generate_series(1, {rows});"
        );
        let amend =
            "DELETE FROM lines WHERE id = 'l1'; INSERT INTO lines VALUES ('m', 's', 'bun');";
        let split = Split::sqlite(&base, amend, "");
        fs::write(split.path("loser/till.log"), "amended").unwrap();
        assert_eq!(split.recover().conflicts, conflicts, "{rows}");
    }
}

/// A hash of each of its two million values would take 100 MiB. The peak is this test's own, since nextest gives it a process.
#[test]
fn a_purge_that_waits_is_not_kept_in_memory() {
    let columns = String::from_iter((0..40).map(|it| format!(", c{it}")));
    let values = ", value".repeat(40);
    let base = format!(
        "CREATE TABLE sales (id TEXT PRIMARY KEY {columns});
        INSERT INTO sales SELECT 's' || value {values} FROM generate_series(1, 50000);"
    );
    let purge = "DELETE FROM sales; INSERT INTO sales (id, c7) VALUES ('like', 49000);
        INSERT INTO sales (id, c7) SELECT 'new' || value, -value FROM generate_series(1, 5000);";
    let split = Split::sqlite(&base, purge, "");
    fs::write(split.path("loser/till.log"), "purged").unwrap();
    assert_eq!(split.recover().conflicts, 50_001);
    assert!(peak_mib() < 80, "{} MiB", peak_mib());
}

/// Q222 and Q274.
#[test]
fn an_unlogged_table_holds_back_every_delete_and_the_rows_that_stand_for_them() {
    let split = Split::postgres(
        "CREATE UNLOGGED TABLE outgoing (id int, fare int);
        CREATE TABLE sales (id int PRIMARY KEY, fare int); INSERT INTO sales VALUES (1, 5);
        CREATE TABLE tickets (id int PRIMARY KEY, seat int); INSERT INTO tickets VALUES (1, 5);",
        "UPDATE sales SET id = 2; UPDATE tickets SET id = 2;",
        "",
    );
    assert_eq!(split.recover().gaps.len(), 1);
    let expected = [
        "sales delete 1 maybe_moved",
        "sales insert 2 maybe_moved",
        "tickets delete 1 maybe_moved",
        "tickets insert 2 maybe_moved",
    ];
    assert_eq!(split.list(), expected);
}

/// Q223.
#[test]
fn a_purge_reads_a_child_table_without_an_index_once() {
    let split = Split::postgres(
        "CREATE TABLE baskets (id int PRIMARY KEY); INSERT INTO baskets SELECT generate_series(1, 200000);
        CREATE TABLE sales (id int PRIMARY KEY, basket int); INSERT INTO sales SELECT n, n FROM generate_series(101, 200000) n;
        ALTER TABLE sales ADD FOREIGN KEY (basket) REFERENCES baskets; ANALYZE;",
        "SET session_replication_role = replica; DELETE FROM baskets WHERE id <= 20;",
        "",
    );
    assert_eq!(split.recover().conflicts, 0);
    let count = "SELECT seq_scan FROM pg_stat_xact_user_tables WHERE relname = 'sales';";
    assert_eq!(split.open("winner").sql(&split.read("changes.sql").replace("COMMIT;", count)), "1");
}

/// Q224.
#[test]
fn a_sequence_that_cycles_goes_on_from_the_side_that_leads() {
    let split = Split::postgres(
        "CREATE SEQUENCE winners MAXVALUE 9999 CYCLE START 9900; CREATE SEQUENCE losers MAXVALUE 9999 CYCLE START 9900;
        CREATE TABLE sales (id int PRIMARY KEY DEFAULT nextval('winners'));",
        "INSERT INTO sales DEFAULT VALUES; SELECT setval('losers', 200); INSERT INTO sales VALUES (3000);",
        "SELECT setval('winners', 100), setval('losers', 9905); INSERT INTO sales VALUES (1);",
    );
    split.recover();
    let live = split.open("winner");
    live.sql(&split.read("changes.sql"));
    assert_eq!(live.sql("SELECT nextval('winners'), nextval('losers');"), "101|201");
}

/// Q225.
#[test]
fn a_rise_of_all_prices_is_no_reuse_of_rowids_but_a_table_that_was_filled_again_is() {
    let base = "CREATE TABLE tracks (id INTEGER PRIMARY KEY, name, shelf, pence);
        INSERT INTO tracks SELECT value, 'track ' || value, value, 99 FROM generate_series(1, 30);
        CREATE TABLE lines (id TEXT PRIMARY KEY, track INT REFERENCES tracks);";
    let rise = "UPDATE tracks SET pence = 109;";
    let refill = "DELETE FROM tracks; INSERT INTO tracks SELECT NULL, 'other ' || value, value, 99 FROM generate_series(1, 30);";
    let last =
        "DELETE FROM tracks WHERE id = 30; INSERT INTO tracks VALUES (NULL, 'other', 30, 109);";
    for (winner, conflicts) in [(rise, 0), (&format!("{rise} {last}"), 1), (refill, 2)] {
        let split = Split::sqlite(base, "INSERT INTO lines VALUES ('a', 7), ('b', 30);", winner);
        assert_eq!(split.recover().conflicts, conflicts, "{winner}");
    }
}

/// Q226.
#[test]
fn the_trial_finds_a_function_on_the_servers_search_path() {
    let split = Split::postgres(
        "CREATE SCHEMA app; SET search_path = app;
        CREATE FUNCTION digits() RETURNS int LANGUAGE sql AS 'SELECT 4';
        CREATE FUNCTION is_card(text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN length($1) = digits(); END';
        CREATE TABLE sales (card text PRIMARY KEY CHECK (is_card(card)));",
        "SET search_path = app; INSERT INTO sales VALUES ('1234');",
        "",
    );
    for side in ["loser", "winner"] {
        fs::write(split.path(side).join("db/postgresql.conf"), "search_path = app").unwrap();
    }
    split.assert_applies_exactly("SELECT * FROM sales;");
}

/// Q227.
#[test]
fn an_old_value_that_fails_its_domain_keeps_no_sale_out() {
    Split::postgres(
        "CREATE DOMAIN mail AS char(3); CREATE DOMAIN login AS mail;
        CREATE TABLE customers (id login PRIMARY KEY, others mail[]); INSERT INTO customers VALUES ('a', '{a}'), ('b@c', '{b}');
        CREATE TABLE sales (id int PRIMARY KEY, customer login REFERENCES customers);
        ALTER DOMAIN login ADD CHECK (VALUE LIKE '%@%') NOT VALID;",
        "DELETE FROM customers WHERE id = 'a'; INSERT INTO sales VALUES (1, 'b@c');",
        "",
    )
    .assert_applies_exactly("SELECT * FROM customers; SELECT * FROM sales;");
}

/// Q228.
#[test]
fn a_row_that_got_another_key_or_whose_rowid_was_reused_stays_unless_it_arrives() {
    let split = Split::sqlite(
        "CREATE TABLE seats (seat INT PRIMARY KEY, passenger); INSERT INTO seats VALUES (1, 'Ann'), (2, 'Ann'), (3, 'Cy');
        CREATE TABLE sales (id INTEGER PRIMARY KEY, ticket); INSERT INTO sales VALUES (1, 'T1');
        CREATE TABLE archive (id INTEGER PRIMARY KEY, ticket);",
        "UPDATE seats SET seat = seat + 3;
        INSERT INTO archive SELECT * FROM sales; DELETE FROM sales; INSERT INTO sales VALUES (NULL, 'B1');",
        "INSERT INTO seats VALUES (4, 'Bob'); INSERT INTO archive VALUES (1, 'A1');",
    );
    split.recover();
    let sql = split.read("changes.sql") + "SELECT * FROM seats ORDER BY seat; SELECT * FROM sales;";
    assert_eq!(split.open("winner").sql(&sql), "1|Ann\n2|Ann\n3|Cy\n4|Bob\n1|T1");
}

/// Q229.
#[test]
fn a_sequence_need_not_be_idle_when_the_tables_are() {
    let split = Split::postgres(
        "CREATE TABLE sales (id int PRIMARY KEY); CREATE SEQUENCE camera;",
        "SELECT setval('camera', 500); INSERT INTO sales VALUES (1);",
        "",
    );
    split.recover();
    let live = split.open("winner");
    // The SQL gives up after some seconds, and this test must not depend on the machine's speed.
    let sql = split.read("changes.sql").replace("'10s'", "'600s'").replace("'10 s'", "'600 s'");
    std::thread::scope(|scope| {
        let mut till = Till::open(&live, "BEGIN; INSERT INTO sales VALUES (2);");
        let applying = scope.spawn(|| live.sql(&sql));
        while live.sql("SELECT count(*) FROM pg_locks WHERE NOT granted;") == "0" {
            assert!(!applying.is_finished());
        }
        assert_eq!(live.sql("SELECT nextval('camera');"), "501");
        let _camera = Till::open(&live, "BEGIN; SELECT nextval('camera');");
        till.enter("COMMIT;");
        applying.join().unwrap();
    });
    assert_eq!(live.sql("SELECT count(*) FROM sales;"), "2");
}

/// Q222.
#[test]
fn a_row_that_stays_in_its_table_does_not_arrive_in_another() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INT PRIMARY KEY, receipt); INSERT INTO sales VALUES (1, 'r1');
        CREATE TABLE kept (id INT PRIMARY KEY, receipt); CREATE TABLE dropped (id INT PRIMARY KEY);",
        "INSERT INTO kept SELECT * FROM sales; DELETE FROM sales; DROP TABLE dropped;",
        "",
    );
    assert_eq!(split.recover().gaps.len(), 1);
    assert_eq!(split.list(), ["kept insert 1 maybe_moved", "sales delete 1 maybe_moved"]);
}

/// Q220.
#[test]
fn a_sale_that_the_loser_exported_to_a_text_file_stays() {
    for split in [Split::sqlite, Split::postgres] {
        let split = split(
            "CREATE TABLE sales (id int PRIMARY KEY, day int); INSERT INTO sales VALUES (1, 1), (2, 1);",
            "DELETE FROM sales; INSERT INTO sales VALUES (1, 2);",
            "",
        );
        let [old, new] = ["base/days.csv", "loser/days.csv"].map(|it| split.path(it));
        fs::write(&old, "0,0\n").unwrap();
        run(Command::new("cp").arg("-a").args([&old, &new]), b"").unwrap();
        assert_eq!(split.recover().conflicts, 0);
        fs::write(&new, "0,0\n1,1\n2,1\n").unwrap();
        for _whether_the_base_has_it in 0..2 {
            assert!(split.recover().gaps.is_empty());
            assert_eq!(split.list(), ["sales update 1 maybe_moved", "sales delete 2 maybe_moved"]);
            let _gone = fs::remove_file(&old);
        }
    }
}

/// Q220.
#[test]
fn a_void_that_waits_keeps_out_only_the_rows_that_may_stand_for_it() {
    let split = Split::sqlite(
        "CREATE TABLE sales (ticket TEXT PRIMARY KEY, till, fare, time); CREATE TABLE refunds (id INT PRIMARY KEY, why);
        INSERT INTO sales SELECT 'T' || value, 'north', 5, value FROM generate_series(1, 40);",
        "DELETE FROM sales WHERE ticket = 'T7'; INSERT INTO refunds VALUES (1, 'T7'); INSERT INTO sales VALUES ('new', 'north', 5, 41);",
        "",
    );
    fs::write(split.path("loser/till.log"), "voided").unwrap();
    split.recover();
    assert_eq!(
        split.list(),
        ["refunds insert 1 maybe_moved", "sales delete T7 maybe_moved", "sales insert new"]
    );
}

/// Q270.
#[test]
fn a_sale_in_a_new_archive_is_not_overwritten_by_the_next_with_its_rowid() {
    let split = Split::sqlite(
        "CREATE TABLE sales (id INTEGER PRIMARY KEY, ticket); INSERT INTO sales VALUES (1, 'old');",
        "DELETE FROM sales; INSERT INTO sales VALUES (NULL, 'new'), (NULL, 'newer');",
        "",
    );
    fs::copy(split.path("base/db"), split.path("loser/archive")).unwrap();
    assert_mentions(&split.recover().gaps.concat(), "made the database archive");
    assert_eq!(split.list(), ["sales update 1 maybe_moved", "sales insert 2"]);
}

fn assert_a_moved_booking_stays(key: &str) {
    let split = Split::sqlite(
        &format!(
            "CREATE TABLE bookings (train, seat INT, passenger, pence, changed, PRIMARY KEY ({key}));
            INSERT INTO bookings VALUES ('IC1', 1, 'Ann', 900, '09:00');"
        ),
        "UPDATE bookings SET seat = 2, changed = '10:05';",
        "INSERT INTO bookings VALUES ('IC1', 2, 'Bob', 450, '10:07');",
    );
    assert_eq!(split.recover().conflicts, 2, "the booking is deleted");
}

/// Q271.
#[test]
fn a_booking_that_got_another_seat_and_a_new_time_stays_unless_it_arrives() {
    assert_a_moved_booking_stays("train, seat");
}

/// Q271.
#[test]
fn a_booking_that_got_a_whole_new_key_and_a_new_time_stays_unless_it_arrives() {
    assert_a_moved_booking_stays("seat");
}

fn assert_an_archived_sale_stays(columns: &str) {
    let split = Split::sqlite(
        &format!(
            "CREATE TABLE sales (ticket TEXT PRIMARY KEY, passenger, pence, note); INSERT INTO sales VALUES ('T', 'Ann', 9, 'x');
            CREATE TABLE archive (id INTEGER PRIMARY KEY, {columns});"
        ),
        "INSERT INTO archive SELECT 1, passenger, pence FROM sales; DELETE FROM sales;",
        "INSERT INTO archive VALUES (1, 'Bob', 4);",
    );
    assert_eq!(split.recover().conflicts, 2, "the sale is in neither table");
}

/// Q272.
#[test]
fn a_sale_stays_if_an_archive_with_most_of_its_columns_does_not_get_it() {
    assert_an_archived_sale_stays("passenger, pence");
}

/// Q272.
#[test]
fn a_sale_stays_if_an_archive_with_other_names_for_its_columns_does_not_get_it() {
    assert_an_archived_sale_stays("who, amount");
}

/// Q273.
#[test]
fn a_sale_with_many_times_is_found_as_json_in_a_table_without_a_key() {
    let split = Split::postgres(
        "CREATE TABLE sales (id int PRIMARY KEY, a timestamptz, b timestamptz, c timestamptz); CREATE TABLE archive (doc jsonb);
        INSERT INTO sales SELECT 1, t, t, t FROM (VALUES ('2020-03-17 14:25:36Z'::timestamptz)) v (t);",
        "INSERT INTO archive SELECT to_jsonb(sales) FROM sales; DELETE FROM sales;",
        "",
    );
    assert_eq!(split.recover().conflicts, 2);
}

/// Q275.
#[test]
fn neither_a_standing_seat_nor_the_close_of_the_day_vouches_for_a_sale() {
    let base = "CREATE TABLE sales (id INTEGER PRIMARY KEY, seat, buyer, is_closed);
        INSERT INTO sales SELECT value, 'S' || value, 'Ann', 0 FROM generate_series(1, 30);
        CREATE TABLE seats (id INTEGER PRIMARY KEY AUTOINCREMENT, sale INT REFERENCES sales ON DELETE SET NULL);
        CREATE TABLE paid (id TEXT PRIMARY KEY, sale INT REFERENCES sales);";
    let resell = "PRAGMA foreign_keys = ON; DELETE FROM sales WHERE id = 30; INSERT INTO sales VALUES (NULL, 'S30', 'Bob', 0);";
    for (seat, then) in [
        ("INSERT INTO seats VALUES (1, 30);", "UPDATE seats SET sale = 30;"),
        ("", "UPDATE sales SET is_closed = 1;"),
    ] {
        let loser = "INSERT INTO paid VALUES ('Ann', 30);";
        let split = Split::sqlite(&format!("{base} {seat}"), loser, &format!("{resell} {then}"));
        split.recover();
        assert_eq!(split.list(), ["paid insert Ann key_maybe_reused"], "{then}");
    }
}

/// Q276.
#[test]
fn a_refund_goes_in_with_the_update_of_its_sale_or_waits_with_it() {
    let base = "CREATE TABLE sales (id INTEGER PRIMARY KEY, ticket, state);
        INSERT INTO sales SELECT value, 'T' || value, 'valid' FROM generate_series(1, 30);
        CREATE TABLE refunds (id TEXT PRIMARY KEY, sale INT REFERENCES sales);
        CREATE TABLE history (n INTEGER PRIMARY KEY AUTOINCREMENT, ticket, state);";
    for (which, counts) in [("id <= 15", "15|15"), ("id > 15", "0|0")] {
        let loser = format!(
            "INSERT INTO refunds SELECT 'R' || id, id FROM sales WHERE {which};
            INSERT INTO history SELECT NULL, ticket, state FROM sales WHERE {which};
            UPDATE sales SET state = 'refunded' WHERE {which};"
        );
        let winner =
            "INSERT INTO history SELECT value, 'other', 'valid' FROM generate_series(1, 15);
            INSERT INTO sales VALUES (31, 'T31', 'valid');";
        let split = Split::sqlite(
            base,
            &(loser + "INSERT INTO sales VALUES (32, 'T32', 'valid');"),
            winner,
        );
        split.recover();
        let query =
            "SELECT (SELECT count(*) FROM refunds), count(*) FROM sales WHERE state = 'refunded';";
        assert_eq!(split.open("winner").sql(&(split.read("changes.sql") + query)), counts);
    }
}

/// Each database, with the declaration of a key that it numbers.
const NUMBERED: [(Splitter, &str); 2] =
    [(Split::sqlite, "INTEGER PRIMARY KEY AUTOINCREMENT"), (Split::postgres, "serial PRIMARY KEY")];

/// Two sales, and an archive with a key of its own.
fn archiving_depot(number: &str) -> String {
    format!(
        "CREATE TABLE sales (id int PRIMARY KEY, pence int); INSERT INTO sales VALUES (1, 450), (2, 450);
        CREATE TABLE archive (id text PRIMARY KEY, {number} int, pence int);"
    )
}

fn archive_on(side: &str) -> String {
    format!("INSERT INTO archive SELECT '{side}' || id, id, pence FROM sales; DELETE FROM sales;")
}

/// Q460, which is open.
fn a_sale_that_both_sides_archived_is_not_doubled(split: Splitter) {
    let loser = format!("INSERT INTO sales VALUES (3, 450); {}", archive_on("b"));
    let split = split(&archiving_depot("sale_id"), &loser, &archive_on("a"));
    split.recover();
    let sql = split.read("changes.sql") + "SELECT id FROM archive ORDER BY id;";
    assert_eq!(split.open("winner").sql(&sql), "a1\na2\nb3", "the sales are doubled");
}
expected_failures! {
    a_sale_that_both_sides_archived_is_not_doubled, "the sales are doubled",
    sqlite(Split::sqlite),
    postgres(Split::postgres),
}

/// Q460, which is open.
#[test]
#[should_panic(expected = "the sale comes back")]
fn a_sale_that_the_winner_voided_does_not_come_back_in_the_archive() {
    let split = Split::sqlite(
        "CREATE TABLE sales (ticket TEXT PRIMARY KEY, pence); INSERT INTO sales VALUES ('T1', 450);
        CREATE TABLE archive (n INTEGER PRIMARY KEY, ticket, pence);",
        "INSERT INTO archive SELECT NULL, * FROM sales; DELETE FROM sales;",
        "DELETE FROM sales;",
    );
    split.recover();
    let expected = ["archive insert 1 maybe_moved", "sales delete T1 same_on_winner"];
    assert_eq!(split.list(), expected, "the sale comes back");
}

/// Q460, which is open.
#[test]
#[should_panic(expected = "the sales are doubled")]
fn a_sale_that_both_sides_archived_is_not_doubled_under_other_names() {
    let split = Split::sqlite(&archiving_depot("old"), &archive_on("b"), &archive_on("a"));
    assert_eq!(split.recover().conflicts, 4, "the sales are doubled");
}

#[test]
fn sales_go_in_though_both_sides_have_removed_rows_like_them() {
    let purge = "DELETE FROM archive; DELETE FROM baskets;";
    let split = Split::sqlite(
        "CREATE TABLE sales (id INT PRIMARY KEY, seat, pence);
        CREATE TABLE archive (id INT PRIMARY KEY, seat, pence); INSERT INTO archive VALUES (1, 7, 450);
        CREATE TABLE baskets (id TEXT PRIMARY KEY, seat, pence); INSERT INTO baskets VALUES ('k', 8, 450);",
        &format!("INSERT INTO sales VALUES (2, 7, 450), (3, 8, 450); {purge}"),
        purge,
    );
    split.recover();
    assert_eq!(split.list()[2..], ["sales insert 2", "sales insert 3"]);
}

/// The loser sells three tickets and the winner two, from the same number on. Then each runs its job.
fn list_after_jobs((split, key): (Splitter, &str), [loser, winner]: [&str; 2]) -> Vec<String> {
    let split = split(
        &format!(
            "CREATE TABLE sales (id {key}, side text); CREATE TABLE archive (id int PRIMARY KEY, side text);"
        ),
        &format!("INSERT INTO sales (side) VALUES ('b'), ('b'), ('b'); {loser}"),
        &format!("INSERT INTO sales (side) VALUES ('a'), ('a'); {winner}"),
    );
    split.recover();
    split.list()
}

/// Q461. PostgreSQL's crash has moved the winner's sequence past the third number, which is free all the same.
#[test]
fn a_number_that_both_sides_gave_out_is_a_conflict_though_one_has_archived_it() {
    let job = "INSERT INTO archive SELECT * FROM sales; DELETE FROM sales;";
    for database in NUMBERED {
        for (jobs, table) in [(["", job], "sales"), ([job, ""], "archive")] {
            let expected = ["1 key_used_by_both", "2 key_used_by_both", "3"];
            let expected = expected.map(|it| format!("{table} insert {it}"));
            assert_eq!(list_after_jobs(database, jobs), expected);
        }
    }
}

/// Q461, still open: these rows are just those of a queue that the winner has sent.
#[test]
#[should_panic(expected = "a number is used twice")]
fn a_number_that_both_sides_gave_out_is_a_conflict_though_the_winner_has_exported_it() {
    let list = list_after_jobs(NUMBERED[0], ["", "DELETE FROM sales;"]);
    assert_eq!(list[0], "sales insert 1 key_used_by_both", "a number is used twice");
}

#[test]
fn a_table_with_the_same_columns_and_numbers_of_its_own_is_no_archive() {
    for (split, key) in NUMBERED {
        let split = split(
            &format!(
                "CREATE TABLE sales (id {key}, pence int); CREATE TABLE refunds (id {key}, pence int);"
            ),
            "INSERT INTO sales (pence) VALUES (450);",
            "INSERT INTO sales (pence) VALUES (450); DELETE FROM sales; INSERT INTO refunds (pence) VALUES (450);",
        );
        assert_eq!(split.recover().conflicts, 0);
    }
}

/// Q462. A sale has all the columns of the free seat that it took, and is no archived copy of that.
#[test]
fn sales_go_in_though_both_sides_have_dropped_the_seats_that_they_took() {
    let split = Split::sqlite(
        "CREATE TABLE free_seats (seat INT PRIMARY KEY, pence); INSERT INTO free_seats VALUES (1, 450), (2, 450);
        CREATE TABLE sales (id TEXT PRIMARY KEY, seat, pence);",
        "INSERT INTO sales VALUES ('b', 1, 450); DELETE FROM free_seats;",
        "DELETE FROM free_seats;",
    );
    split.recover();
    assert_eq!(split.list()[2..], ["sales insert b"]);
}

/// Q463, which is open. The winner's next sale would get a number that the loser has printed on a ticket.
#[test]
#[should_panic(expected = "a number is given out again")]
fn the_numbers_move_on_though_every_change_is_a_conflict() {
    let sell = |side, count| {
        format!(
            "INSERT INTO shifts (clerk) VALUES ('{side}');
            INSERT INTO sales (shift, side) SELECT 1, '{side}' FROM generate_series(1, {count});"
        )
    };
    let split = Split::sqlite(
        "CREATE TABLE shifts (id INTEGER PRIMARY KEY AUTOINCREMENT, clerk);
        CREATE TABLE sales (id INTEGER PRIMARY KEY AUTOINCREMENT, shift REFERENCES shifts, side);",
        &sell("b", 5),
        &sell("a", 1),
    );
    split.recover();
    let sql = fs::read_to_string(split.path("case/changes.sql")).unwrap_or_default();
    let next = sql + "INSERT INTO sales (shift, side) VALUES (1, 'a') RETURNING id;";
    assert_eq!(split.open("winner").sql(&next), "6", "a number is given out again");
}
