//! `twinvol backup` at the depot, and `twinvol restore`.

mod args;
mod office;
mod restore;

use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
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
        BackupCommand::Set(args) => change(&args.node, "restart", |it| set(it, &args)),
        BackupCommand::Unset(node) => change(&node, "stop", unset),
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

/// In the environment of a child that only changes the files.
const UNIT_IS_SEEN_TO: &str = "TWINVOL_BACKUP_UNIT_IS_SEEN_TO";

fn unit(directory: &Directory) -> Option<String> {
    service::unit(directory.path()).map(|it| it.replacen('@', "-backup@", 1))
}

/// Edits the files as the node's user, and then has systemd do `verb` to the unit, which needs root.
fn change(node: &Node, verb: &str, edit: impl FnOnce(&Directory) -> Result<()>) -> Result<()> {
    let sees_to_unit = rustix::process::geteuid().is_root()
        && Path::new("/run/systemd/system").exists()
        && std::env::var_os(UNIT_IS_SEEN_TO).is_none();
    let Some(unit) = unit(&node.directory()).filter(|_| sees_to_unit) else {
        return node.edit(edit);
    };
    let mut child = Command::new(std::env::current_exe()?);
    if !child.args(std::env::args_os().skip(1)).env(UNIT_IS_SEEN_TO, "1").status()?.success() {
        crate::exit(1);
    }
    let status = Command::new("systemctl").args([verb, "--", &unit]).status();
    ensure!(
        status.is_ok_and(|it| it.success()),
        "the settings are changed, but `systemctl {verb} {unit}` has failed; see that unit's log"
    );
    Ok(())
}

fn set(directory: &Directory, args: &args::Set) -> Result<()> {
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
    if std::env::var_os(UNIT_IS_SEEN_TO).is_none() {
        let by_hand = format!("twinvol backup schedule {}", crate::shell_word(directory));
        let start = unit(directory).map_or(by_hand, |unit| format!("systemctl start {unit}"));
        eprintln!("To keep that schedule, run `{start}`.");
    }
    Ok(())
}

fn unset(directory: &Directory) -> Result<()> {
    directory.set_backup_file(BackupFile::Settings, None::<&Settings>)?;
    directory.set_backup_file(BackupFile::Key, None::<&Key>)?;
    depot::tell(directory, None)?;
    say!(
        "This node sends no more backups. Once neither does, release the snapshots called offsite.*."
    );
    Ok(())
}
