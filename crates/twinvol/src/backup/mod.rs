//! `twinvol backup` at the depot, and `twinvol restore`.

mod args;
mod office;
mod restore;

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use twinvol_backup::depot::{self, Depot, Settings, Wish};
use twinvol_backup::store::{Key, Store, Target};
use twinvol_host::directory::Directory;
use twinvol_host::directory::backup::BackupFile;
use twinvol_host::system::service::{self, owner};

pub(crate) use self::args::{BackupCommand, Restore};
pub(crate) use self::restore::restore;
use crate::args::Node;

pub(crate) fn run(command: BackupCommand) -> Result<()> {
    match command {
        BackupCommand::Set(args) => set(&args),
        BackupCommand::Unset(node) => node.edit(unset),
        BackupCommand::Run { node, full, adopt } => {
            let wish = Wish { is_now: true, is_full: full, adopts: adopt };
            say!("{}", sender(&node)?.run(wish)?);
            Ok(())
        }
        BackupCommand::Schedule(node) => {
            let mut depot = sender(&node)?;
            Settings::load(&node.directory())?;
            depot.follow_schedule()
        }
        BackupCommand::List { place, json } => office::list(&place.target, json),
        BackupCommand::Check(place) => office::check(&place.target),
        BackupCommand::Prune(args) => office::prune(args),
    }
}

/// It runs as the node's user, and leaves the processors to the sales.
fn sender(node: &Node) -> Result<Depot> {
    const NICENESS: i32 = 10;
    let directory = node.directory();
    owner::take(directory.path())?;
    let _it_may_be_nicer_already = rustix::process::setpriority_process(None, NICENESS);
    Ok(Depot::new(directory))
}

fn set(args: &args::Set) -> Result<()> {
    let directory = args.node.directory();
    let unit = service::unit(directory.path()).map(|it| it.replacen('@', "-backup@", 1));
    // Only root can start it, and this process is about to become the node's user.
    if let Some(unit) = unit.as_ref().filter(|_| is_root_under_systemd(&directory)) {
        let mut again = Command::new(std::env::current_exe()?);
        let status = again.args(std::env::args_os().skip(1)).env(STARTED_BY_ROOT, "1").status()?;
        if !status.success() {
            crate::exit(1);
        }
        let started = Command::new("systemctl").args(["restart", "--", unit]).status();
        anyhow::ensure!(
            started.is_ok_and(|it| it.success()),
            "the settings are saved, but {unit} has not started; see its log"
        );
        return Ok(());
    }
    args.node.edit(|directory| save(directory, args))?;
    if std::env::var_os(STARTED_BY_ROOT).is_none() {
        let by_hand = format!("twinvol backup schedule {}", crate::shell_word(&directory));
        let start = unit.map_or(by_hand, |unit| format!("systemctl start {unit}"));
        eprintln!("They are sent while `{start}` runs.");
    }
    Ok(())
}

/// In the environment of the child that saves the settings.
const STARTED_BY_ROOT: &str = "TWINVOL_BACKUP_SAVES_ONLY";

fn is_root_under_systemd(directory: &Directory) -> bool {
    rustix::process::geteuid().is_root()
        && directory.has_settings()
        && Path::new("/run/systemd/system").exists()
        && std::env::var_os(STARTED_BY_ROOT).is_none()
}

fn save(directory: &Directory, args: &args::Set) -> Result<()> {
    let access = match args.to {
        Target::S3 { .. } => Settings::access(directory)?,
        Target::Folder(_) => Default::default(),
    };
    Store::open(&args.to, &access)?;
    let (to, every, limit) = (args.to.clone(), args.every, args.limit);
    let settings = Settings { to, every, limit, endpoint: access.endpoint, region: access.region };
    settings.validate()?;
    Store::prepare(&settings.to)?;
    directory.set_backup_file(BackupFile::Key, access.key.as_ref())?;
    directory.set_backup_file(BackupFile::Settings, Some(&settings))?;
    depot::tell(directory, Some(settings.state(directory)))?;
    say!("Backups go to {} every {}.", settings.to, humantime::format_duration(every));
    Ok(())
}

fn unset(directory: &Directory) -> Result<()> {
    directory.set_backup_file(BackupFile::Settings, None::<&Settings>)?;
    directory.set_backup_file(BackupFile::Key, None::<&Key>)?;
    let _or_it_would_report_again = directory.lock_backups(|| {
        eprintln!("Waiting for the backup that this node is sending.");
    })?;
    depot::tell(directory, None)?;
    say!(
        "This node sends no more backups. Once neither does, release the snapshots called offsite.*."
    );
    Ok(())
}
