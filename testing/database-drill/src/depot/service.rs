//! Starting, moving and stopping the service.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use twinvol_rig::{PATIENCE, Side};

use super::{Condition, Depot, holds};
use crate::mount::Client;
use crate::office::Office;
use crate::score::Promise;
use crate::shell::{command, require, run_within};

/// How long a client is given to do what it may never do.
const FAIR_CHANCE: Duration = Duration::from_secs(3);
/// The 10 s within which an opening is answered, and time for the client to start.
pub(crate) const OPENING: Duration = Duration::from_secs(12);

impl Depot {
    pub(crate) fn any_client(&mut self) -> Client {
        if self.one_in(2) { Client::Qemu } else { Client::Nbdfuse }
    }

    pub(crate) fn office(&self, side: Side) -> Option<&Office> {
        self.offices[side.index()].as_ref()
    }

    fn open_office(&self, side: Side) -> Result<&Office> {
        self.office(side).with_context(|| format!("nothing is mounted on {}", side.name()))
    }

    pub(crate) fn attach(&mut self, side: Side, client: Client, limit: Duration) -> Result<Office> {
        let dir = self.fresh_path(&format!("{client:?}-on-{}", side.name()).to_lowercase());
        let began = Instant::now();
        let office = Office::attach(client, &self.node(side).uri(), &dir, limit);
        if self.condition(side) == Condition::Up && limit > OPENING {
            let took = began.elapsed();
            self.check(Promise::OpensOrRefuses, took <= OPENING, || {
                format!("{client:?} waited {took:?} for an answer")
            });
        }
        office
    }

    /// Opens the volume for writing, and leaves at once. Returns the reason if that is refused.
    pub(crate) fn refusal(&mut self, side: Side) -> Result<Option<String>> {
        // A node that has been restored refuses a process as old as the drill, whoever holds the volume.
        let opening =
            command!("qemu-io", "-f", "raw", "-c", "quit", self.node(side).uri().to_string());
        let output = run_within(OPENING, opening).context(Promise::OpensOrRefuses)?;
        let Some((_, message)) = output.stderr.split_once("server reported: ") else {
            return require(output).map(|_| None).context(Promise::OpensOrRefuses);
        };
        let message = message.trim();
        self.note(&format!("{} refuses an opening: {message}", side.name()));
        self.check(Promise::OpensOrRefuses, !message.is_empty(), || "no reason".into());
        Ok(Some(message.into()))
    }

    /// One attempt to mount, start the databases and begin selling.
    pub(crate) fn try_open(&mut self, side: Side, client: Client, limit: Duration) -> Result<()> {
        let office = self.attach(side, client, limit);
        let outcome = office.and_then(|office| {
            office.mount("rw", limit)?;
            self.start_service(side, office, limit)
        });
        outcome.inspect_err(|error| self.note(&format!("no service on {}: {error:#}", side.name())))
    }

    /// The office has its file system mounted.
    pub(crate) fn start_service(
        &mut self,
        side: Side,
        mut office: Office,
        limit: Duration,
    ) -> Result<()> {
        let mut wanted = self.ledger.lock().volume(side).clone();
        let others = self.ledger.lock().volume(side.other()).clone();
        let found = office.start(limit)?;
        // The mount has written. Had it done so on older data, the pair would now be diverged.
        let status = self.status(side);
        if status["state"] == "connected" || status["state"] == "resyncing" {
            wanted.extend(others);
        }
        let place = format!("in the new mount on {}", side.name());
        self.check_sales(Promise::MountShowsSales, &wanted, &found, &place);
        office.staff(side, &self.ledger)?;
        self.score.reach(&format!("mounts through {:?}", office.client), 1);
        self.note(&format!("{} sells, with {} sales on its books", side.name(), found.len()));
        self.offices[side.index()] = Some(office);
        Ok(())
    }

    /// Starts the service where nothing else may have it, and waits for its first sales.
    pub(crate) fn open(&mut self, side: Side) -> Result<()> {
        let client = self.any_client();
        self.open_with(side, client)
    }

    pub(crate) fn open_with(&mut self, side: Side, client: Client) -> Result<()> {
        let began = Instant::now();
        loop {
            // A client of the other node that has crashed keeps the hold for the grace period.
            self.await_status(side, "that the volume is free", |s| !holds(s, side.other()))?;
            match self.try_open(side, client, PATIENCE) {
                Ok(()) => return self.sell(side),
                // This node may only just have heard of that client.
                Err(_) if began.elapsed() < PATIENCE && holds(&self.status(side), side.other()) => {
                }
                Err(error) => return Err(error).context(Promise::Serves),
            }
        }
    }

    /// Every clerk must commit some more sales. They go on selling afterwards.
    pub(crate) fn sell(&mut self, side: Side) -> Result<()> {
        let count = self.rng.usize(5..60);
        let office = self.open_office(side)?;
        let sold = office.sell(count, PATIENCE);
        let (name, complaints) = (side.name(), office.complaints());
        ensure!(sold.iter().all(|&n| n >= count), "{name} sold {sold:?} of {count}: {complaints}");
        self.check(Promise::Serves, true, String::new);
        Ok(())
    }

    /// The clerks try, and may fail. Returns how many sales began and were committed meanwhile.
    pub(crate) fn try_to_sell(&mut self, side: Side) -> usize {
        let sold = self.office(side).map_or(0, |office| office.sell(3, FAIR_CHANCE).iter().sum());
        self.note(&format!("{} tries to sell, and commits {sold}", side.name()));
        sold
    }

    pub(crate) fn check_fenced(&mut self, side: Side) {
        if let Some(client) = self.office(side).map(|office| office.client) {
            self.reach(&format!("evicted mounts through {client:?} that tried to sell"));
            let sold = self.try_to_sell(side);
            self.check(Promise::Fenced, sold == 0, || format!("{client:?} committed {sold} sales"));
        }
    }

    pub(crate) fn go_idle(&mut self, side: Side) -> Result<()> {
        self.note(&format!("{} goes idle", side.name()));
        self.open_office(side)?.go_idle()
    }

    /// Stops the service and unmounts, which must work.
    pub(crate) fn close(&mut self, side: Side) -> Result<()> {
        self.close_within(side, PATIENCE)
    }

    /// The same for an office that may be broken or stuck. If so, it is killed.
    pub(crate) fn try_close(&mut self, side: Side) {
        if let Err(error) = self.close_within(side, FAIR_CHANCE) {
            self.note(&format!("{} is killed instead: {error:#}", side.name()));
        }
    }

    fn close_within(&mut self, side: Side, limit: Duration) -> Result<()> {
        let Some(office) = self.offices[side.index()].take() else { return Ok(()) };
        self.note(&format!("{} unmounts", side.name()));
        office.close(limit)
    }

    /// The service and its NBD client die, and the node lives.
    pub(crate) fn crash(&mut self, side: Side) {
        if self.offices[side.index()].take().is_some() {
            self.note(&format!("the service on {} is killed", side.name()));
            self.score.reach("services killed", 1);
        }
    }

    pub(crate) fn close_or_crash(&mut self, side: Side) {
        if self.one_in(2) { self.try_close(side) } else { self.crash(side) }
    }
}
