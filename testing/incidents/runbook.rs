//! Follows docs/runbook.md to the letter, from "diverged" to a settled copy.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use twinvol_rig::nbd::Uri;
use twinvol_rig::{Pair, run, tied_command, wait_until};

use crate::support::*;

pub(crate) const RUNBOOK: &str = include_str!("../../docs/runbook.md");
const SIZE: u64 = 128 * MIB;

/// The commands under these numbered headings, but for the blocks that are for the `other` database.
fn commands(steps: RangeInclusive<u32>, other: &str) -> String {
    let sections = steps.map(|step| {
        let (_, rest) = RUNBOOK.split_once(&format!("\n### {step}. ")).expect("the step exists");
        rest.split("\n### ").next().unwrap()
    });
    let blocks = sections.flat_map(|section| section.split("```sh\n").skip(1));
    blocks
        .map(|block| block.split("```").next().unwrap())
        .filter(|it| !it.contains(other))
        .collect()
}

/// The runbook's own settings, and then ours. So each that it uses must be one that it introduces.
fn settings(ours: &[(&str, &str)]) -> String {
    let theirs = RUNBOOK.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
    let names = theirs.lines().map(|line| line.split('=').next().unwrap());
    assert!(names.eq(ours.iter().map(|(name, _)| *name)), "{theirs}");
    let ours = String::from_iter(ours.iter().map(|(name, value)| format!("{name}='{value}'\n")));
    format!("set -eu\ncd /\n{theirs}{ours}")
}

/// A till that never closes its database, so that its sales stay in SQLite's log. It is left in the
/// middle of a large transaction, part of which has spilled into that log.
struct OpenTill(Child);

impl OpenTill {
    fn sell(office: &Office, tickets: Range<u32>) -> OpenTill {
        let mut sqlite = tied_command("sqlite3");
        sqlite.arg("-bail").arg(office.database()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut till = OpenTill(sqlite.spawn().unwrap());
        let unfinished = "PRAGMA cache_size = 1; BEGIN; \
            INSERT INTO sales SELECT value, randomblob(300) FROM generate_series(9000, 9500);";
        let script = format!("{}\n{unfinished}\nSELECT 'sold';\n", selling(tickets));
        till.0.stdin.as_mut().unwrap().write_all(script.as_bytes()).unwrap();
        let mut output = BufReader::new(till.0.stdout.as_mut().unwrap()).lines();
        assert!(output.any(|line| line.unwrap() == "sold"));
        tool("sync", &[text(&office.mount.join("sales.db-wal"))]);
        till
    }
}

impl Drop for OpenTill {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn hash(uri: &Uri) -> String {
    tool("bash", &["-o", "pipefail", "-c", &format!("nbdcopy '{uri}' - | sha256sum")])
}

/// Without this, the test would not show that the overlay is needed.
fn assert_needs_recovery(pair: &Pair, copy: &Uri, bytes: &Range<u64>, lost: u32) {
    let image = pair.scratch().join("unrecovered.img");
    copy_part(&FuseFile::new(&[&copy.to_string()]).path(), bytes, &image);
    assert_mentions(&tool("dumpe2fs", &["-h", text(&image)]), "needs_recovery");
    let without_the_log = sales_in(&Mount::new(&image).join("sales.db?immutable=1"));
    assert!(!without_the_log.contains(&lost));
}

fn from_diverged_to_the_missing_sales(table: Option<&str>, bytes: Range<u64>) {
    let pair = depot().cuttable().size_bytes(SIZE).start();
    table.inspect(|table| partition(&pair.a, table));
    let office_a = Office::found(&pair.a.uri(), &bytes);
    office_a.sell(0..100);

    // Both count on from the same ticket, so most of the missing sales have a namesake on `a`.
    pair.separate();
    let office_b = Office::open_part(&pair.b.uri(), &bytes);
    office_a.sell(100..160);
    let missing = 100..180;
    let till_b = OpenTill::sell(&office_b, missing.clone());
    pair.rejoin("diverged");
    pair.wait_for_replicas();

    let auditor = Auditor::new(&pair, &office_a, "sales.db", "postgres");
    assert_mentions(&auditor.follow(1..=1), "/sales.db-wal");
    // Before the resolve, and after it.
    auditor.follow(3..=3);
    assert_eq!(auditor.tickets(), BTreeSet::from_iter(missing.clone()));
    fs::remove_dir_all(&auditor.case).unwrap();
    auditor.follow(2..=2);
    drop((till_b, office_b));
    pair.wait_for("connected");
    office_a.sell(160..170);
    let copy = copy_uri(&copy_of(&pair.a, "b"));
    let before = hash(&copy);
    assert_needs_recovery(&pair, &copy, &bytes, missing.start);

    auditor.follow(3..=5);
    assert_eq!(auditor.tickets(), BTreeSet::from_iter(missing));
    let evidence = tool("sha256sum", &[text(&auditor.case.join("case.json"))]);
    for node in pair.nodes() {
        assert_eq!(hash(&copy_uri(&copy_of(node, "b"))), before);
        assert_mentions(&node.run("audit", &[]).ok(), &evidence[..64]);
    }
    // The tickets that only the loser had sold are back.
    assert_eq!(sales_in(&office_a.database()), BTreeSet::from_iter(0..180));
}

struct Auditor {
    settings: String,
    other_database: &'static str,
    case: PathBuf,
}

impl Auditor {
    fn new(pair: &Pair, live: &Office, files: &str, other_database: &'static str) -> Auditor {
        let case = pair.scratch().join("case");
        let settings = settings(&[
            ("NODE", text(&pair.a.settings.dir)),
            ("WINNER", "a"),
            ("LOSER", "b"),
            ("FILES", files),
            ("DATABASE", "postgres"),
            ("LIVE", text(&live.mount.join(""))),
            ("CASE", text(&case)),
        ]);
        let lines = commands(1..=5, other_database).replace("\\\n", "").lines().count();
        assert!(lines <= 5, "it takes {lines} commands");
        Auditor { settings: settings + "export PGHOST=$LIVE/pg\n", other_database, case }
    }

    fn follow(&self, steps: RangeInclusive<u32>) -> String {
        let session = on_a_terminal(
            &format!("{}{}", self.settings, commands(steps, self.other_database)),
            "y\n",
        );
        assert!(session.succeeded, "{}", session.screens.concat());
        session.screens.concat()
    }

    fn tickets(&self) -> BTreeSet<u32> {
        let found = fs::read(self.case.join("changes.json")).unwrap();
        let found: Vec<Value> = serde_json::from_slice(&found).unwrap();
        assert!(found.iter().all(|it| it["change"] == "insert"));
        found.iter().map(|it| it["key"]["ticket"].to_string().parse().unwrap()).collect()
    }
}

/// A server in an office's directory `pg`. It is never shut down, so its sales stay in its log.
struct Postgres(Child, PathBuf);

impl Postgres {
    fn command(program: &str, data: &Path) -> Command {
        let version = fs::read_dir("/usr/lib/postgresql").unwrap().next().unwrap().unwrap().path();
        let mut command = tied_command("setpriv");
        command.args([
            "--reuid=postgres",
            "--regid=postgres",
            "--clear-groups",
            "--pdeathsig=QUIT",
        ]);
        command
            .arg(version.join("bin").join(program))
            .env("PGDATA", data)
            .env("PGHOST", data)
            .current_dir("/");
        command
    }

    fn start(office: &Office) -> Postgres {
        let data = office.mount.join("pg");
        let _of_the_other_office =
            ["postmaster.pid", ".s.PGSQL.5432.lock"].map(|it| fs::remove_file(data.join(it)));
        let server =
            Postgres::command("postgres", &data).args(["-h", "", "-k", text(&data)]).spawn();
        let server = Postgres(server.unwrap(), data);
        wait_until("PostgreSQL is ready", || {
            run(&mut Postgres::command("pg_isready", &server.1)).succeeded()
        });
        server
    }

    fn query(&self, sql: &str) -> String {
        run(Postgres::command("psql", &self.1).args(["-XAtc", sql])).ok()
    }

    fn sell(&self, Range { start, end }: Range<u32>) {
        self.query(&format!("INSERT INTO sales SELECT n, clock_timestamp() FROM generate_series({start}, {end} - 1) n"));
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        run(tied_command("kill").args(["-QUIT", &self.0.id().to_string()]));
        self.0.wait().unwrap();
    }
}

#[test]
fn an_auditor_finds_the_missing_sales_in_postgresql_and_releases_the_copy() {
    let (pair, bytes) = (depot().cuttable().size_bytes(2 * SIZE).start(), 0..2 * SIZE);
    let office_a = Office::found(&pair.a.uri(), &bytes);
    let data = office_a.mount.join("pg");
    tool("install", &["-d", "-o", "postgres", text(&data)]);
    run(Postgres::command("initdb", &data).args(["--no-sync", "--wal-segsize=1"])).ok();
    let live = Postgres::start(&office_a);
    live.query("CREATE TABLE sales (ticket integer PRIMARY KEY, sold timestamptz)");
    live.sell(0..100);
    tool("sync", &["--file-system", text(&data)]);

    pair.separate();
    let office_b = Office::open_part(&pair.b.uri(), &bytes);
    live.sell(100..160);
    Postgres::start(&office_b).sell(100..180);
    pair.rejoin("diverged");
    pair.wait_for_replicas();

    let auditor = Auditor::new(&pair, &office_a, "pg", "sqlite");
    assert_mentions(&auditor.follow(1..=6), "/pg/pg_wal/");
    assert_eq!(auditor.tickets(), BTreeSet::from_iter(100..180));
    assert_eq!(live.query("SELECT count(*) FROM sales"), "180\n");
    assert!(divergence_copies(&pair.b).is_empty());
}

#[test]
fn an_auditor_finds_the_missing_sales_in_a_partition_without_changing_the_copy() {
    let table = "label: gpt\nstart=1MiB, size=7MiB, name=boot\nsize=100MiB, name=tickets";
    from_diverged_to_the_missing_sales(Some(table), 8 * MIB..108 * MIB);
}

#[test]
fn an_auditor_finds_the_missing_sales_on_a_volume_without_partitions() {
    from_diverged_to_the_missing_sales(None, 0..SIZE);
}

#[test]
fn every_state_has_a_section() {
    for state in ["Joining", "Connected", "Resyncing", "Separated", "Diverged", "Failed"] {
        assert!(RUNBOOK.contains(&format!("\n## {state}\n")), "{state}");
    }
}
