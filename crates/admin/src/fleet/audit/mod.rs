//! One audit of many pairs: fetches each node's log into the [`Archive`], checks it, and lists the [`Case`]s.

mod archive;
mod case;
mod ending;
mod heads;
mod matters;

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use twinvol_host::directory::keys::SecretKey;
use twinvol_mirror::Witness;

pub use self::archive::Archive;
pub use self::case::{Case, Kind, Standing, Step};
use self::heads::Heads;
use super::remote::ask_within;
use super::survey::Pair;
use crate::audit::{Audit, Entry, Event};
use crate::control::admin::client::{Endpoint, Failure};
use crate::control::{Query, Response};

/// Pairs that are audited side by side.
const WORKERS: usize = 64;
/// For one piece of a log. A node gives up after as long.
const PIECE_LIMIT: Duration = Duration::from_secs(30);

/// What `fleet audit --json` prints. Add fields, and never rename one.
#[derive(Default, Serialize)]
pub struct FleetAudit {
    pub pairs: usize,
    /// The open ones come first.
    pub cases: Vec<Case>,
    pub logs: Vec<Fetched>,
}

#[derive(Serialize)]
pub struct Fetched {
    pub pair: String,
    pub node: String,
    pub entries: u64,
    pub head: String,
}

impl FleetAudit {
    /// With `is_whole`, these are all the pairs that there should be.
    pub fn of(pairs: &[Pair], is_whole: bool, archive: &Archive, key: &SecretKey) -> Result<Self> {
        let (queue, mut audit) = (Mutex::new(pairs.iter()), FleetAudit::default());
        let next = || queue.lock().expect("nothing panics with it").next();
        let work = || Vec::from_iter(std::iter::from_fn(next).map(|it| of_pair(it, archive, key)));
        let parts = thread::scope(|scope| {
            let workers = Vec::from_iter(pairs.iter().take(WORKERS).map(|_| scope.spawn(work)));
            Vec::from_iter(workers.into_iter().flat_map(|it| it.join().expect("it does not panic")))
        });
        for part in parts {
            audit.cases.extend(part.cases);
            audit.logs.extend(part.logs);
        }
        let is_gone = |name: &String| is_whole && pairs.iter().all(|it| it.pair != *name);
        for name in archive.pairs()?.into_iter().filter(is_gone) {
            let bytes = archive.bytes_of(&name)?;
            let text =
                &format!("the inventory lacks this pair, whose archived logs have {bytes} bytes");
            let mut gone = [Case::found(&name, Kind::Missing, Standing::Unexplained, text)];
            close_accepted(&name, &mut gone, archive)?;
            audit.cases.extend(gone);
        }
        audit.pairs = pairs.len();
        audit.logs.sort_by_key(|it| (it.pair.clone(), it.node.clone()));
        audit.sort();
        Ok(audit)
    }

    pub fn open_cases(&self) -> usize {
        self.cases.iter().filter(|it| !it.is_closed()).count()
    }

    pub fn headline(&self) -> String {
        let (open, all) = (self.open_cases(), self.cases.len());
        let (logs, pairs) = (self.logs.len(), self.pairs);
        format!("{open} open of {all} case(s), in {logs} log(s) of {pairs} pair(s)")
    }

    /// Closes the unexplained cases, for later audits too.
    pub fn accept(&mut self, archive: &Archive, by: &str, reason: &str) -> Result<()> {
        for case in self.cases.iter_mut().filter(|it| it.standing == Standing::Unexplained) {
            case.close_by(&archive.accept(&case.pair, &case.id, case.steps.len(), by, reason)?);
        }
        self.sort();
        Ok(())
    }

    fn sort(&mut self) {
        let began = |case: &Case| case.began().map(str::to_owned);
        self.cases.sort_by_key(|it| (it.is_closed(), it.pair.clone(), began(it), it.kind));
    }
}

fn of_pair(pair: &Pair, archive: &Archive, key: &SecretKey) -> FleetAudit {
    // The log that is fetched second may name a head that the first has gained since. So only a head that is
    // still lacking at a second look is a fault.
    match look(pair, archive, key, &[]) {
        (audit, lacking) if lacking.is_empty() => audit,
        (_, lacking) => look(pair, archive, key, &lacking).0,
    }
}

/// Also returns the faults of [`Heads`], which become cases only if they are among `seen`.
fn look(
    pair: &Pair,
    archive: &Archive,
    key: &SecretKey,
    seen: &[String],
) -> (FleetAudit, Vec<String>) {
    let mut audit = FleetAudit::default();
    let mut missing = Vec::from_iter(pair.gaps());
    let mut witnesses = Vec::new();
    for (endpoint, report) in pair.answering().filter(|_| pair.obstacle().is_none()) {
        let node = &report.status.node;
        let is_second = witnesses.iter().any(|(first, _)| first == node);
        match fetch(archive, &pair.pair, node, is_second, endpoint, key) {
            Ok(witness) => witnesses.push((node.clone(), witness)),
            Err(error) => missing.push(format!("{node}: {error:#}")),
        }
    }
    let lacking = examine(pair, archive, &witnesses, seen, &mut audit)
        .inspect_err(|error| missing.push(format!("{error:#}")))
        .unwrap_or_default();
    let case = |text: &String| Case::found(&pair.pair, Kind::Missing, Standing::Open, text);
    audit.cases.extend(missing.iter().map(case));
    (audit, lacking)
}

fn fetch(
    archive: &Archive,
    pair: &str,
    node: &str,
    is_second: bool,
    endpoint: &Endpoint,
    key: &SecretKey,
) -> Result<Witness> {
    ensure!(!is_second, "both nodes give this name; correct the inventory");
    archive.fetch(pair, node, |known| {
        match ask_within(endpoint, key, &Query::Log(known), PIECE_LIMIT)? {
            Response::Log(piece) => Ok(piece),
            _ => bail!(Failure::Nonsense),
        }
    })
}

/// Goes by the archive, so a node that was not reached still has its past cases listed.
fn examine(
    pair: &Pair,
    archive: &Archive,
    witnesses: &[(String, Witness)],
    seen: &[String],
    found: &mut FleetAudit,
) -> Result<Vec<String>> {
    let (mut logs, mut faults, mut heads) = (Vec::new(), Vec::new(), Heads::default());
    for node in archive.nodes(&pair.pair)? {
        let (all, mut events) = (archive.logs(&pair.pair, &node)?, Vec::new());
        for (at, (number, path)) in all.iter().enumerate() {
            let witness = witnesses.iter().find(|it| it.0 == node && at + 1 == all.len());
            let keeps = |entry: &Entry| {
                heads.see(&node, entry);
                matters::has_bearing(&entry.event)
            };
            let audit = Audit::keeping(path, witness.map(|it| it.1.clone()), None, keeps)?;
            if at > 0 {
                faults.push(format!(
                    "{node}: log {number} does not begin with the archived log {}: it was cut \
                     short, changed or replaced",
                    all[at - 1].0
                ));
            }
            faults.extend(audit.faults.iter().map(|it| format!("{node}: in log {number}, {it}")));
            events.extend(audit.entries.into_iter().map(|it| it.event).chain(audit.waiting));
            found.logs.extend(witness.map(|_| Fetched {
                pair: pair.pair.clone(),
                node: node.clone(),
                entries: audit.count,
                head: audit.head,
            }));
        }
        logs.push((node, events));
    }
    // Nodes that are apart hear of each other's decisions only when they meet.
    if pair.answering().all(|(_, it)| it.status.linked) && witnesses.len() == 2 {
        let decisions =
            |log: &[Event]| BTreeSet::from_iter(log.iter().flat_map(matters::shared_decision));
        let all = BTreeSet::from_iter(logs.iter().flat_map(|(_, log)| decisions(log)));
        for (node, log) in logs.iter().filter(|it| witnesses.iter().any(|(node, _)| *node == it.0))
        {
            let lacked = &all - &decisions(log);
            faults.extend(
                lacked.iter().map(|it| format!("{node}: only its peer's log has the {it}")),
            );
        }
    }
    let lacking = Vec::from_iter(witnesses.iter().filter_map(|(node, _)| heads.fault_of(node)));
    faults.extend(lacking.iter().filter(|it| seen.contains(it)).cloned());
    let fault = |text: &String| Case::found(&pair.pair, Kind::Log, Standing::Unexplained, text);
    let (cases, unlogged) = matters::cases(pair, &logs, &archive.openings(&pair.pair)?);
    found.cases.extend(faults.iter().map(fault).chain(cases));
    close_accepted(&pair.pair, &mut found.cases, archive)?;
    archive.remember(&pair.pair, &unlogged).map(|()| lacking)
}

fn close_accepted(pair: &str, cases: &mut [Case], archive: &Archive) -> Result<()> {
    let accepted = archive.accepted(pair)?;
    for case in cases.iter_mut().filter(|it| it.standing == Standing::Unexplained) {
        if let Some(acceptance) =
            accepted.iter().find(|it| it.id == case.id && it.steps >= case.steps.len())
        {
            case.close_by(acceptance);
        }
    }
    Ok(())
}
