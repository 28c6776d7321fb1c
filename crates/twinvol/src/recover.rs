//! `twinvol recover`: mounts the base, the loser and the winner on overlays, and has them compared.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::sync::Once;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args};
use twinvol_admin::control::client::Connection;
use twinvol_admin::control::{Query, Subject};
use twinvol_admin::report::Report;
use twinvol_host::directory::Directory;
use twinvol_mirror::{Freshness, Refusal, State};
use twinvol_recover::case::{Folder, Origin};
use twinvol_recover::{Database, Isolation, Progress, Request, Scratch, Versions};

use crate::args::Node;
use crate::mount::overlay::Overlay;
use crate::mount::{self, readings};

#[derive(Args)]
#[command(group(ArgGroup::new("kind").required(true)))]
pub(super) struct Recover {
    #[command(flatten)]
    node: Node,
    /// A copy's id, or the loser's name: for its side of a divergence, and afterwards for its one unsettled copy
    #[arg(value_name = "ID|NAME")]
    version: String,
    /// SQLite's file, from the top of the volume
    #[arg(long, value_name = "FILE", group = "kind")]
    sqlite: Option<PathBuf>,
    /// PostgreSQL's data directory, from the top of the volume
    #[arg(long, value_name = "FOLDER", group = "kind")]
    postgres: Option<PathBuf>,
    /// Only this one of PostgreSQL's databases
    #[arg(long, value_name = "NAME", conflicts_with = "sqlite")]
    database: Option<String>,
    /// A new or empty folder, for the summary, the lists and the SQL
    #[arg(long, value_name = "CASE")]
    out: PathBuf,
    /// As `diff` numbers it; needed only if several have a file system
    #[arg(long, value_name = "NUMBER")]
    partition: Option<u32>,
    /// List the rows that the winner lacks or has otherwise, which is inexact, and gets no SQL
    #[arg(long)]
    without_base: bool,
}

pub(super) fn recover(args: &Recover) -> Result<()> {
    let directory = args.node.directory();
    let database = match (&args.sqlite, &args.postgres) {
        (Some(file), _) => Database::Sqlite(file.clone()),
        (_, folder) => {
            Database::Postgres(folder.clone().unwrap_or_default(), args.database.clone())
        }
    };
    let (report, loser) = find_loser(&directory, &args.version)?;
    let (origin, winner) = identify(&directory, &report, &loser)?;
    let base = (!args.without_base).then(|| crate::base::of(&report, &loser)).transpose();
    let base = base.map_err(|reason| {
        anyhow::anyhow!("{reason}. For an inexact list, which says so, add --without-base")
    })?;
    let origin = Origin { base: base.map(|it| it.to_string()), ..origin };

    let (folder, scratch) = (Folder::new(&args.out)?, Scratch::new()?);
    let mount = |name: &'static str, subject| {
        let (overlay, point) = (Overlay::open(&directory, subject)?, scratch.folder(name)?);
        let mounted =
            mount::only_place(&overlay, args.partition).and_then(|it| overlay.mount(&it, &point));
        overlay.check().and(mounted).with_context(|| format!("cannot read the {name}"))?;
        anyhow::Ok((point, name, overlay))
    };
    let (loser, winner) = (mount("loser", loser)?, mount("winner", winner)?);
    let base = base.map(|id| mount("base", Subject::Copy(id))).transpose()?;
    let check = || {
        [&loser, &winner].into_iter().chain(&base).try_for_each(|(_, name, overlay)| {
            overlay.check().with_context(|| format!("cannot read the {name}"))
        })
    };
    let versions = Versions {
        base: base.as_ref().map(|it| it.0.as_path()),
        loser: &loser.0,
        winner: &winner.0,
        share_inodes: true,
        check: &check,
    };
    let (case, summary) = showing_progress(|progress| {
        let request = Request {
            database: &database,
            versions,
            origin,
            isolation: Isolation::Full,
            scratch: &scratch,
            progress,
        };
        twinvol_recover::recover(request, folder)
    })?;

    say!("{}", summary.trim_end());
    let copy = report.copies.iter().find(|it| Some(&it.id) == case.origin.copy.as_ref());
    if let Some(earlier) = copy.and_then(|it| it.settled.as_ref()) {
        eprintln!(
            "\nThis copy was settled before, with {}. Enter no sale twice.",
            earlier.evidence.name
        );
    }
    let out = args.out.display();
    ensure!(case.gaps.is_empty(), "the list in {out} is incomplete; its summary names the gaps");
    match &case.origin.copy {
        Some(id) => eprintln!(
            "\nAll this is in {out}. Once it is dealt with: twinvol settle {} {id} --evidence {out}",
            crate::shell_word(&directory)
        ),
        None => eprintln!(
            "\nAll this is in {out}. It holds if {} loses, and writes nothing more.",
            case.origin.loser
        ),
    }
    Ok(())
}

/// Just after two sides have met, each is still fetching the other's version, so this waits for that.
fn find_loser(directory: &Directory, name: &str) -> Result<(Report, Subject)> {
    let lacks_replica = || {
        let opened = Connection::require(directory)?.ask(&Query::Open(Subject::PeersVolume));
        anyhow::Ok(opened.is_err_and(|it| it.to_string() == Refusal::NoWholeReplica.to_string()))
    };
    let once = Once::new();
    loop {
        let report = mount::steady_report(directory)?;
        let (loser, _) = mount::find(&report, name)?;
        if matches!(loser, Subject::Copy(_)) || !report.status.linked || !lacks_replica()? {
            return Ok((report, loser));
        }
        once.call_once(|| {
            eprintln!(
                "Waiting for the other node's version; `twinvol status` shows how far that is."
            )
        });
        thread::sleep(Duration::from_millis(200));
    }
}

/// Says which version the loser is, and finds the one that it lost to, or would.
fn identify(directory: &Directory, report: &Report, loser: &Subject) -> Result<(Origin, Subject)> {
    let status = &report.status;
    let (node, copy, winner) = match loser {
        Subject::OwnVolume => (status.node.clone(), None, Subject::PeersVolume),
        Subject::PeersVolume => (status.peer.clone().unwrap_or_default(), None, Subject::OwnVolume),
        Subject::Copy(id) => {
            let Some(copy) = report.copies.iter().find(|it| it.id == id.to_string()) else {
                bail!(
                    "that is a snapshot, which lost to nothing; give a copy, from `twinvol copies`"
                )
            };
            mount::check_whole(copy)?;
            ensure!(
                copy.replica
                    || status.state == State::Diverged
                    || status.freshness != Freshness::Behind,
                "this node is behind, so it lacks some of the winner's rows; wait until it is \
                 connected, or use the other node"
            );
            (copy.node.clone(), (!copy.replica).then(|| copy.id.clone()), Subject::OwnVolume)
        }
    };
    // Taken first, so that it names no write that the list lacks.
    let fingerprint = readings::fingerprint(directory, loser.clone())?;
    Ok((
        Origin { volume: status.volume.clone(), loser: node, copy, fingerprint, base: None },
        winner,
    ))
}

/// One line that changes on a terminal, and a line now and then in a log.
fn showing_progress<T>(work: impl FnOnce(&Progress) -> T) -> T {
    let (progress, is_terminal) = (&Progress::default(), io::stderr().is_terminal());
    let interval = Duration::from_millis(if is_terminal { 250 } else { 5000 });
    thread::scope(|scope| {
        let (_until_the_end, end) = mpsc::channel::<()>();
        scope.spawn(move || {
            while end.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                if is_terminal { eprint!("\r{progress}\x1b[K") } else { eprintln!("{progress}") }
            }
            if is_terminal {
                eprint!("\r\x1b[K");
            }
        });
        work(progress)
    })
}
