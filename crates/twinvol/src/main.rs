//! The `twinvol` command. Results go to standard output, and all else to standard error.

/// `println!`, but a closed pipe is an error instead of a panic.
macro_rules! say {
    ($($format:tt)*) => {
        std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($format)*)))?
    };
}

mod args;
mod audit;
mod backup;
mod base;
mod commands;
mod demo;
mod diff;
mod divergence;
mod export;
mod flaps;
mod fleet;
mod grow;
mod health;
mod hold;
mod import;
mod inspect;
mod joining;
mod manual;
mod mount;
mod operators;
mod recover;
mod recovery;
mod service;
mod set;
mod settle;
mod setup;
mod snapshots;
mod upgrade;
mod version;

use std::io::{self, ErrorKind, IsTerminal, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use twinvol_host::directory::Directory;
use twinvol_host::system::memory::{Allocator, SmallStart};
use twinvol_host::system::service::{Supervisor, advice, locate, owner};
use twinvol_mirror::Refusal;

use self::commands::{Cli, Command};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn main() -> ExitCode {
    let small_start = SmallStart::begin();
    let command = match Cli::try_parse().map(|cli| cli.command) {
        Ok(Command::Health(node)) => return health::check(&node.directory()),
        Ok(command) => command,
        Err(usage) => return health::bad_usage(&usage).unwrap_or_else(|| usage.exit()),
    };
    let is_daemon = matches!(command, Command::Serve(_));
    if !is_daemon {
        small_start.end();
    }
    let outcome = run(command);
    twinvol_host::log::flush();
    let Err(error) = outcome else { exit(0) };
    // Output that is piped into `head` ends this way, and there is nothing to explain.
    let outermost = error.chain().next().and_then(|error| error.downcast_ref::<io::Error>());
    if outermost.is_none_or(|error| error.kind() != ErrorKind::BrokenPipe) {
        eprintln!("twinvol: {}", format!("{error:#}").trim_end());
        advice(&error).inspect(|advice| eprintln!("{advice}"));
    }
    if is_daemon && let Ok(supervisor) = Supervisor::from_environment() {
        supervisor.linger();
    }
    exit(1)
}

/// Skips the C libraries' destructors. A thread that was given up on may still be in a TLS
/// handshake, and the TLS library aborts if its random generator has been taken down under it.
fn exit(status: i32) -> ! {
    let _ = io::stdout().flush();
    signal_hook::low_level::exit(status)
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Init(args) => setup::init(*args),
        Command::Invite(args) => joining::invite(args),
        Command::Join(args) => joining::join(*args),
        Command::Trust { node, key } => node.edit(|it| setup::trust(it, key)),
        Command::Untrust { node, key } => node.edit(|it| setup::untrust(it, key)),
        Command::Set { node, settings } => node.edit(|it| set::set(it, &settings)),
        Command::Key(node) => setup::key(&node.directory()),
        Command::RotateKey { node, finish: false, .. } => node.edit(setup::begin_rotation),
        Command::RotateKey { node, finish: true, force } => {
            node.edit(|it| setup::finish_rotation(it, force))
        }
        Command::Serve(node) => twinvol_daemon::serve(&node.directory()),
        Command::Status { node, json, watch: false } => inspect::status(&node.directory(), json),
        Command::Status { node, json, watch: true } => inspect::watch(&node.directory(), json),
        Command::Health(_) => unreachable!("it has exit statuses of its own"),
        Command::Events { node, now } => inspect::events(&node.directory(), now),
        Command::Audit(args) => audit::audit(&args),
        Command::Verify(node) => inspect::verify(&node.directory()),
        Command::Resync { node, pace } => inspect::pace_resync(&node.directory(), &pace),
        Command::Hold(args) => hold::run(&args),
        Command::Diff { node, json, files: true, partition, .. } => {
            diff::files::diff(&node.directory(), partition, json)
        }
        Command::Diff { node, json, ranges, .. } => {
            let directory = node.directory();
            diff::diff(
                &directory,
                &format!("twinvol resolve {}", shell_word(&directory)),
                json,
                ranges,
            )
        }
        Command::Resolve(args) => divergence::resolve(&args),
        Command::Copies { node, json } => divergence::copies(&node.directory(), json),
        Command::Snapshot { node, name } => snapshots::take(&node.directory(), name),
        Command::Snapshots { node, json } => snapshots::list(&node.directory(), json),
        Command::Release { node, id, yes } => divergence::release(&node.directory(), &id, yes),
        Command::Promote { node, id, force, consent } => {
            recovery::promote(&node.directory(), &id, force, &consent)
        }
        Command::Accept { node, backups: true, consent, .. } => {
            recovery::take_backups(&node.directory(), &consent)
        }
        Command::Accept { node, blank, consent, .. } => {
            let blank = if blank { recovery::Blank::Wanted } else { recovery::Blank::NotWanted };
            recovery::accept(&node.directory(), blank, &consent)
        }
        Command::Grow { node, size, json } => grow::grow(&node.directory(), size.0, json),
        Command::Empty { node, consent } => recovery::empty(&node.directory(), &consent),
        Command::Attach { node, json } => recovery::attach(&node.directory(), json),
        Command::Export(args) => export::export(&args),
        Command::Import(args) => import::import(&args),
        Command::Backup(command) => backup::run(command),
        Command::Restore(args) => backup::restore(&args),
        Command::Mount(args) => mount::mount(&args),
        Command::Unmount(args) => mount::unmount(&args.path),
        Command::Recover(args) => recover::recover(&args),
        Command::Settle(args) => settle::settle(&args),
        Command::CheckUpgrade(node) => upgrade::check(&node.directory()),
        Command::Manuals { share } => manual::write_all(&share),
        Command::Service(command) => service::run(command),
        Command::Operator(command) => operators::run(command),
        Command::Fleet(command) => fleet::run(command),
        Command::Demo { keep } => demo::run(keep),
    }
}

impl args::Node {
    fn directory(&self) -> Directory {
        Directory::new(locate(&self.dir))
    }

    /// For a command that rewrites the node's files. Root must not follow that user's links.
    fn edit(&self, change: impl FnOnce(&Directory) -> Result<()>) -> Result<()> {
        let directory = self.directory();
        owner::take(directory.path())?;
        let _one_at_a_time = directory.lock_settings()?;
        change(&directory)
    }
}

fn give_way() -> ! {
    let message = "twinvol: the daemon is starting and needs the store, so this command has not \
                   finished; run it again, and if the daemon keeps failing to start, stop its unit first\n";
    let _nobody_may_be_reading = rustix::io::write(std::io::stderr(), message.as_bytes());
    std::process::exit(1)
}

/// Says what will happen, and goes on only with the operator's consent.
fn confirm(consequences: &str, yes: bool) -> Result<()> {
    eprintln!("{consequences}");
    if yes {
        return Ok(());
    }
    ensure!(io::stdin().is_terminal(), "nothing was changed; pass --yes to go ahead unasked");
    eprint!("Go ahead? [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "nothing was changed");
    Ok(())
}

/// Runs a command that shows something and then acts on exactly that. With `--yes` nobody is
/// reading, so if the node's state is changing just then, it starts again and shows the new one.
fn as_shown(yes: bool, mut show_and_act: impl FnMut() -> Result<()>) -> Result<()> {
    const RETRIES: u32 = 25;
    let passing = [Refusal::NotAsShown, Refusal::Unsettled].map(|it| it.to_string());
    for _ in 0..if yes { RETRIES } else { 0 } {
        match show_and_act() {
            Err(error) if passing.contains(&error.to_string()) => {
                std::thread::sleep(Duration::from_millis(200))
            }
            outcome => return outcome,
        }
    }
    show_and_act()
}

/// The directory, fit to be pasted into a shell.
fn shell_word(directory: &Directory) -> String {
    let path = directory.path().display().to_string();
    let is_plain = path.chars().all(|c| c.is_alphanumeric() || "/._-@".contains(c));
    if is_plain { path } else { format!("'{}'", path.replace('\'', r"'\''")) }
}

fn print_json(value: &impl serde::Serialize) -> Result<()> {
    say!("{}", serde_json::to_string_pretty(value)?);
    Ok(())
}
