//! The service on one server: an NBD client, ext4, both databases, and a clerk at each till.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use twinvol_rig::nbd::Uri;
use twinvol_rig::{PATIENCE, Process, Side};

use crate::databases::{self, Database, Databases, TILLS};
use crate::ledger::{Sales, SharedLedger};
use crate::mount::{self, Attachment, Client, Mount};
use crate::shell::{command, succeed, within};

/// Between a clerk's sales, so that a fast machine does not fill the volume.
const REST: Duration = Duration::from_millis(1);

/// Dropping it is a crash of the server's programs: nothing that is cached gets written.
pub(crate) struct Office {
    // Dropped in this order.
    clerks: Vec<Clerk>,
    databases: Option<Databases>,
    mount: Mount,
    attachment: Attachment,
    pub(crate) client: Client,
    dir: PathBuf,
}

impl Office {
    /// Connects, and mounts nothing yet. `dir` is made, for the office's own files.
    pub(crate) fn attach(client: Client, uri: &Uri, dir: &Path, limit: Duration) -> Result<Office> {
        fs::create_dir(dir)?;
        let attachment = Attachment::new(client, uri, dir, limit)?;
        let mount = Mount::prepare(&attachment.file, dir)?;
        let (clerks, dir) = (Vec::new(), dir.to_owned());
        Ok(Office { clerks, databases: None, mount, attachment, client, dir })
    }

    /// Makes the file system and the databases.
    pub(crate) fn install(&mut self, sqlite_journal: &str) -> Result<()> {
        mount::format(&self.attachment.file)?;
        self.mount("rw", PATIENCE)?;
        self.databases = Some(Databases::create(&self.mount.path, &self.dir, sqlite_journal)?);
        Ok(())
    }

    pub(crate) fn mount(&self, options: &str, limit: Duration) -> Result<()> {
        self.mount.mount(options, limit)
    }

    /// As a backup would.
    pub(crate) fn read_everything(&self) -> Result<()> {
        let script = r#"tar -c -C "$0" . | cksum"#;
        succeed(command!("sh", "-c", script, &self.mount.path)).map(drop)
    }

    pub(crate) fn remount_writable(&self) -> Result<()> {
        succeed(command!("mount", "-o", "remount,rw", &self.mount.path)).map(drop)
    }

    /// Starts the databases on the mounted file system, and returns the sales that they show.
    pub(crate) fn start(&mut self, limit: Duration) -> Result<Sales> {
        let databases = Databases::start(&self.mount.path, &self.dir, limit)?;
        let databases = self.databases.insert(databases);
        let in_sqlite = databases.sales(Database::Sqlite, limit)?;
        Ok(&databases.sales(Database::Postgres, limit)? | &in_sqlite)
    }

    /// In place of `start`. It opens this database and no other, so no other's files change.
    pub(crate) fn query_alone(&mut self, database: Database, sql: &str) -> Result<()> {
        match database {
            Database::Postgres => {
                let databases = Databases::start(&self.mount.path, &self.dir, PATIENCE)?;
                self.databases.insert(databases).query(database, sql).map(drop)
            }
            Database::Sqlite => {
                succeed(command!("sqlite3", "-bail", self.mount.path.join("sales.db"), sql))
                    .map(drop)
            }
        }
    }

    /// The clerks begin to sell at once.
    pub(crate) fn staff(&mut self, side: Side, ledger: &SharedLedger) -> Result<()> {
        let databases = self.databases.as_ref().context("the databases are not running")?;
        for till in 0..TILLS.len() {
            self.clerks.push(Clerk::new(databases, till, side, ledger.clone(), &self.dir)?);
        }
        Ok(())
    }

    pub(crate) fn client_pid(&self) -> u32 {
        self.attachment.pid()
    }

    pub(crate) fn set_selling(&self, selling: bool) {
        self.clerks.iter().for_each(|clerk| *clerk.till.open.lock().expect("no panic") = selling);
    }

    /// Waits until each clerk has committed `count` sales that began after this call, or has failed.
    /// Returns how many each has.
    pub(crate) fn sell(&self, count: usize, limit: Duration) -> Vec<usize> {
        let before: Vec<usize> = self.clerks.iter().map(|c| c.till.begun.load(SeqCst)).collect();
        let clerks = || self.clerks.iter().zip(&before);
        let sold = |(clerk, &before): (&Clerk, &usize)| {
            clerk.till.committed.load(SeqCst).saturating_sub(before)
        };
        self.set_selling(true);
        within(limit, || clerks().all(|each| sold(each) >= count || each.0.has_failed()));
        clerks().map(sold).collect()
    }

    pub(crate) fn databases(&self) -> Result<&Databases> {
        self.databases.as_ref().context("the databases are not running")
    }

    /// Stops selling, and waits for the sales that have begun.
    pub(crate) fn rest(&self) -> Result<()> {
        self.set_selling(false);
        ensure!(within(PATIENCE, || self.clerks.iter().all(Clerk::is_at_rest)), "a sale hangs");
        Ok(())
    }

    /// Stops selling, and leaves nothing for the server to write later.
    pub(crate) fn go_idle(&self) -> Result<()> {
        self.rest()?;
        self.databases.iter().try_for_each(Databases::checkpoint)?;
        succeed(command!("sync", "--file-system", &self.mount.path)).map(drop)
    }

    /// The first half of a planned move: stop the service, unmount, and disconnect.
    pub(crate) fn close(mut self, limit: Duration) -> Result<()> {
        self.set_selling(false);
        ensure!(within(limit, || self.clerks.iter().all(Clerk::is_at_rest)), "a sale hangs");
        self.clerks.iter_mut().try_for_each(|clerk| clerk.leave(limit))?;
        self.databases.iter_mut().try_for_each(|databases| databases.stop(limit))?;
        self.mount.unmount(limit)?;
        self.attachment.detach(self.client)
    }

    /// What the clerks were told.
    pub(crate) fn complaints(&self) -> String {
        fs::read_to_string(self.dir.join("clerks.log")).unwrap_or_default()
    }
}

impl Drop for Office {
    fn drop(&mut self) {
        self.attachment.kill();
    }
}

#[derive(Default)]
struct Till {
    /// Held while a sale is counted as begun, so that none begins after the till has closed.
    open: Mutex<bool>,
    dismissed: AtomicBool,
    begun: AtomicUsize,
    committed: AtomicUsize,
}

/// Sells until the first error. Once it is dropped, the ledger has every sale that it was told of.
struct Clerk {
    till: Arc<Till>,
    shell: Process,
    thread: Option<JoinHandle<()>>,
}

impl Clerk {
    fn new(
        databases: &Databases,
        number: usize,
        side: Side,
        ledger: SharedLedger,
        dir: &Path,
    ) -> Result<Clerk> {
        let ((stdin, mut orders), (replies, stdout)) = (std::io::pipe()?, std::io::pipe()?);
        let log = File::options().create(true).append(true).open(dir.join("clerks.log"))?;
        let mut command = databases.shell(TILLS[number])?;
        command.stdin(stdin).stdout(stdout).stderr(log);
        let shell = Process::spawn(command);
        let shared = Arc::new(Till { open: true.into(), ..Till::default() });
        let till = shared.clone();
        let thread = thread::spawn(move || {
            let mut replies = BufReader::new(replies).lines().map_while(Result::ok);
            while !till.dismissed.load(SeqCst) {
                thread::sleep(REST);
                let is_open = till.open.lock().expect("nothing panics with it");
                if !*is_open {
                    continue;
                }
                till.begun.fetch_add(1, SeqCst);
                drop(is_open);
                let serial = ledger.lock().issue();
                let sent = orders.write_all(databases::sale(number, serial).as_bytes());
                if sent.is_err() || replies.next() != Some(serial.to_string()) {
                    return;
                }
                ledger.lock().commit(side, serial);
                till.committed.fetch_add(1, SeqCst);
            }
        });
        Ok(Clerk { till: shared, shell, thread: Some(thread) })
    }

    fn has_failed(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    fn is_at_rest(&self) -> bool {
        self.has_failed() || self.till.begun.load(SeqCst) == self.till.committed.load(SeqCst)
    }

    /// The shell closes its database when its input ends.
    fn leave(&mut self, limit: Duration) -> Result<()> {
        self.till.dismissed.store(true, SeqCst);
        ensure!(within(limit, || self.shell.exit_status().is_some()), "a clerk's shell hangs");
        Ok(())
    }
}

impl Drop for Clerk {
    fn drop(&mut self) {
        self.till.dismissed.store(true, SeqCst);
        self.shell.kill();
        if let Some(thread) = self.thread.take() {
            twinvol_rig::wait_until("the clerk's shell has gone", || thread.is_finished());
        }
    }
}
