//! PostgreSQL and SQLite, side by side in one file system, with the same two tables.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::fs::chown;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use twinvol_rig::Process;

use crate::ledger::{SaleNumber, Sales, fare};
use crate::shell::{command, require, run_within, succeed, within};

/// PostgreSQL will not run as root.
const NOBODY: u32 = 65534;

/// Each till has a clerk, and counts its sales in the same transaction that records them.
pub(crate) const TILLS: [Database; 3] = [Database::Postgres, Database::Postgres, Database::Sqlite];

const SCHEMA: &str = "CREATE TABLE sales (ticket bigint PRIMARY KEY, fare text NOT NULL); \
    CREATE INDEX by_fare ON sales (fare); \
    CREATE TABLE tills (till int PRIMARY KEY, sold bigint NOT NULL); \
    INSERT INTO tills VALUES (0, 0), (1, 0), (2, 0);";

/// Durability is left as it comes. The log is small, so that checkpoints happen under load, and
/// nothing runs in the background, so that an idle server writes nothing.
const POSTGRES_SETTINGS: &str = "
listen_addresses = ''
shared_buffers = 8MB
dynamic_shared_memory_type = sysv
min_wal_size = 2MB
max_wal_size = 8MB
wal_level = minimal
max_wal_senders = 0
autovacuum = off
restart_after_crash = off
";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Database {
    Postgres,
    Sqlite,
}

/// Debian keeps each version's programs in a directory of its own. This is the newest.
pub(crate) fn postgres_programs() -> Result<&'static Path> {
    static DIR: LazyLock<Option<PathBuf>> = LazyLock::new(|| {
        let versions = fs::read_dir("/usr/lib/postgresql").ok()?.flatten();
        let servers = versions.filter(|version| version.path().join("bin/postgres").exists());
        let number = |name: &OsStr| name.to_str()?.parse::<u32>().ok();
        Some(servers.max_by_key(|version| number(&version.file_name()))?.path().join("bin"))
    });
    DIR.as_deref().context("there is no PostgreSQL in /usr/lib/postgresql; install `postgresql`")
}

/// A program of PostgreSQL's, as if on a server of its own: it sees no other's processes or shared
/// memory, and killing it takes all of its own with it.
fn postgres_command(program: &str) -> Result<Command> {
    let mut command = command!("unshare", "--ipc", "--pid", "--fork", "--kill-child", "setpriv");
    command.args([format!("--reuid={NOBODY}"), format!("--regid={NOBODY}")]);
    command.args(["--clear-groups", "--pdeathsig=KILL"]).arg(postgres_programs()?.join(program));
    command.current_dir("/").env("LC_ALL", "C");
    Ok(command)
}

fn make_dir_for_postgres(path: &Path) -> Result<()> {
    fs::create_dir(path)?;
    Ok(chown(path, Some(NOBODY), Some(NOBODY))?)
}

/// Both databases of a mounted file system. Dropping it kills the server.
pub(crate) struct Databases {
    postgres: Process,
    root: PathBuf,
    sockets: PathBuf,
}

impl Databases {
    pub(crate) fn create(root: &Path, dir: &Path, sqlite_journal: &str) -> Result<Databases> {
        let data = root.join("postgres");
        make_dir_for_postgres(&data)?;
        let mut initdb = postgres_command("initdb")?;
        initdb.args(["--data-checksums", "--wal-segsize=1", "--no-sync", "--username=clerk"]);
        initdb.arg(&data);
        succeed(initdb)?;
        let settings = data.join("postgresql.conf");
        fs::write(&settings, fs::read_to_string(&settings)? + POSTGRES_SETTINGS)?;
        succeed(command!("sync", "--file-system", root))?;
        let databases = Databases::start(root, dir, twinvol_rig::PATIENCE)?;
        // The templates are two thirds of the files that every recovery has to sync.
        let statements = [
            "CREATE EXTENSION amcheck; UPDATE pg_database SET datistemplate = false",
            "DROP DATABASE template0",
            "DROP DATABASE template1",
            SCHEMA,
        ];
        for sql in statements {
            databases.query(Database::Postgres, sql)?;
        }
        let sql = format!("PRAGMA journal_mode = {sqlite_journal}; {SCHEMA}");
        databases.query(Database::Sqlite, &sql)?;
        Ok(databases)
    }

    /// Returns once PostgreSQL has recovered. `dir` is for its socket and log.
    pub(crate) fn start(root: &Path, dir: &Path, limit: Duration) -> Result<Databases> {
        let (sockets, log) = (dir.join("sockets"), dir.join("postgres.log"));
        make_dir_for_postgres(&sockets)?;
        let mut command = postgres_command("postgres")?;
        command.arg("-D").arg(root.join("postgres")).arg("-k").arg(&sockets);
        command.stderr(File::create(&log)?);
        let mut databases =
            Databases { postgres: Process::spawn(command), root: root.to_owned(), sockets };
        let log = || String::from_utf8_lossy(&fs::read(&log).unwrap_or_default()).into_owned();
        let ready = || log().contains("ready to accept connections");
        within(limit, || ready() || databases.postgres.exit_status().is_some());
        ensure!(ready(), "PostgreSQL did not start: {:.900}", log());
        Ok(databases)
    }

    /// A fast shutdown, which ends with a checkpoint.
    pub(crate) fn stop(&mut self, limit: Duration) -> Result<()> {
        ensure!(self.postgres.exit_status().is_none(), "PostgreSQL has ended by itself");
        let id = self.postgres.id();
        let postmaster = fs::read_to_string(format!("/proc/{id}/task/{id}/children"))?;
        kill(Pid::from_raw(postmaster.trim().parse()?), Signal::SIGINT)?;
        within(limit, || self.postgres.exit_status().is_some());
        let status = self.postgres.exit_status();
        ensure!(status.is_some_and(|status| status.success()), "PostgreSQL ended with {status:?}");
        Ok(())
    }

    /// It reads statements from its standard input, and ends at the first error.
    pub(crate) fn shell(&self, database: Database) -> Result<Command> {
        Ok(match database {
            Database::Postgres => {
                let psql = postgres_programs()?.join("psql");
                command!(
                    psql,
                    "-XqAt",
                    "-vON_ERROR_STOP=1",
                    "-Uclerk",
                    "-dpostgres",
                    "-h",
                    &self.sockets
                )
            }
            Database::Sqlite => {
                let durable = "PRAGMA synchronous = EXTRA";
                command!("sqlite3", "-bail", "-cmd", durable, self.root.join("sales.db"))
            }
        })
    }

    fn query_within(&self, limit: Duration, database: Database, sql: &str) -> Result<String> {
        let mut shell = self.shell(database)?;
        shell.args((database == Database::Postgres).then_some("-c")).arg(sql);
        require(run_within(limit, shell)?)
    }

    pub(crate) fn query(&self, database: Database, sql: &str) -> Result<String> {
        self.query_within(twinvol_rig::PATIENCE, database, sql)
    }

    pub(crate) fn apply(&self, database: Database, file: &Path) -> Result<()> {
        let mut shell = self.shell(database)?;
        shell.stdin(File::open(file)?);
        succeed(shell).map(drop)
    }

    pub(crate) fn checkpoint(&self) -> Result<()> {
        self.query(Database::Postgres, "CHECKPOINT").map(drop)
    }

    /// The sales in one database. Each must be as it was entered, and counted by its till.
    pub(crate) fn sales(&self, database: Database, limit: Duration) -> Result<Sales> {
        let mut sales = Sales::new();
        for row in self.query_within(limit, database, "SELECT ticket, fare FROM sales")?.lines() {
            let (serial, found) = row.split_once('|').context("a row has two columns")?;
            let serial: SaleNumber = serial.parse()?;
            ensure!(found == fare(serial), "{database:?} has a wrong fare for {serial}");
            ensure!(sales.insert(serial), "{database:?} has {serial} twice");
        }
        let counted = self.query_within(limit, database, "SELECT sum(sold) FROM tills")?;
        let (counted, listed) = (counted.trim(), sales.len().to_string());
        ensure!(counted == listed, "{database:?} counts {counted} sales, and lists {listed}");
        Ok(sales)
    }

    /// Each database's own checks. This stops PostgreSQL.
    pub(crate) fn check(&mut self) -> Result<()> {
        let verdict = self.query(Database::Sqlite, "PRAGMA integrity_check")?;
        ensure!(verdict == "ok\n", "SQLite's integrity_check: {verdict:.600}");
        let programs = postgres_programs()?;
        let mut amcheck = command!(programs.join("pg_amcheck"), "-Uclerk", "-h", &self.sockets);
        amcheck.args(["--heapallindexed", "--parent-check", "postgres"]);
        succeed(amcheck)?;
        self.stop(twinvol_rig::PATIENCE)?;
        succeed(command!(programs.join("pg_checksums"), "--check", self.root.join("postgres")))?;
        Ok(())
    }
}

/// One transaction, and then its serial as a line of output.
pub(crate) fn sale(till: usize, serial: SaleNumber) -> String {
    format!(
        "BEGIN; INSERT INTO sales VALUES ({serial}, '{}'); \
         UPDATE tills SET sold = sold + 1 WHERE till = {till}; COMMIT; SELECT {serial};\n",
        fare(serial)
    )
}
