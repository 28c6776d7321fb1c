//! PostgreSQL with its default settings on ext4, over twinvol and over an unmirrored nbdkit, in turns.

use std::io::{BufRead, BufReader, Lines, PipeReader, PipeWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use twinvol_rig::{Namespace, PATIENCE, Process, tied_command};

use super::Args;
use super::turns::medians;
use crate::load::Endpoint;
use crate::report::Measure::{self, Higher};
use crate::report::{RATE, Sheet};
use crate::setup::{Subject, scratch};
use crate::yardsticks::{Server, prewrite};

pub(crate) const CLIENTS: [(&str, u32); 2] = [("1 client", 1), ("16 clients", 16)];
pub(crate) const OF_NBDKIT: Measure = Higher("of nbdkit's");

const VOLUME_BYTES: u64 = 3 << 30;

/// It lives in namespaces of its own, so its mounts and processes end with it.
struct Database {
    orders: PipeWriter,
    rates: Lines<BufReader<PipeReader>>,
    process: Process,
}

impl Database {
    fn start(on: &Endpoint, dir: &Path) -> Result<Database> {
        let ((input, orders), (rates, output)) = (std::io::pipe()?, std::io::pipe()?);
        let inside = |room: &Namespace| room.command("unshare");
        let mut command = on.namespace.as_ref().map_or_else(|| tied_command("unshare"), inside);
        command.args("--mount --ipc --pid --mount-proc --fork --kill-child bash -euc".split(' '));
        command.args([include_str!("pgbench.sh"), "pgbench", &on.uri.to_string()]);
        command.current_dir(dir).stdin(input).stdout(output);
        let (process, rates) = (Process::spawn(command), BufReader::new(rates).lines());
        let mut database = Database { orders, rates, process };
        database.run(1, Duration::ZERO).map(|_| database)
    }

    /// Returns the transactions a second.
    fn run(&mut self, clients: u32, time: Duration) -> Result<f64> {
        writeln!(self.orders, "-c{clients} -j{} -T{}", clients.min(4), time.as_secs().max(1))?;
        Ok(self.rates.next().context("pgbench has failed")??.parse()?)
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        let _it_may_have_ended = writeln!(self.orders);
        self.process.wait(PATIENCE);
    }
}

pub(super) fn run(args: &Args, subject: &Subject, sheet: &mut Sheet) -> Result<()> {
    let dir = scratch(&subject.dirs[0], VOLUME_BYTES)?;
    prewrite(&dir.path().join("one.img"), VOLUME_BYTES);
    let nbdkit = Server::start(&["nbdkit", "file", "one.img"], dir.path())?;
    let depot = subject.depot(VOLUME_BYTES, VOLUME_BYTES)?;
    let mut ours = Database::start(&Endpoint::volume_of(&depot.pair.a), dir.path())?;
    let mut theirs = Database::start(&nbdkit.endpoint, dir.path())?;
    for (row, clients) in CLIENTS {
        let turn = |_| {
            let time = args.seconds / 8;
            let (ours, theirs) = (ours.run(clients, time)?, theirs.run(clients, time)?);
            Ok(vec![(RATE, ours), (Higher("nbdkit's"), theirs), (OF_NBDKIT, ours / theirs)])
        };
        let turns: Vec<_> = (0..args.turns).map(turn).collect::<Result<_>>()?;
        medians(&turns).for_each(|(measure, value)| sheet.put(row, measure, value));
    }
    Ok(())
}
