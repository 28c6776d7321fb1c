//! What every node says of itself now.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;
use twinvol_host::directory::keys::SecretKey;
use twinvol_host::units::{size, span, unix_time};
use twinvol_mirror::{Access, Freshness, State};

use super::ask::ask_all_fairly;
use super::condition::{self, Condition};
use super::inventory::{Entry, Inventory, repeats};
use crate::control::admin::client::{Endpoint, Failure};
use crate::control::{Query, Response};
use crate::report::health::Health;
use crate::report::{CopyReport, Report};

const DIVERGING: &str =
    "it is also diverging: cut, and both nodes have written; restore the link, then resolve";

/// A node's share of a row. The holder comes first.
const SHOWN_CLIENTS: usize = 2;

/// What `fleet status --json` prints for each pair. Add fields, and never rename one.
#[derive(Serialize)]
pub struct Pair {
    pub pair: String,
    /// As its nodes' settings have it.
    pub site: Option<String>,
    pub condition: Condition,
    /// When that began, if a node knows.
    pub since_unix_seconds: Option<u64>,
    /// The nodes that are known to run the service. `None` if neither is known to have one.
    pub sellers: Option<BTreeSet<String>>,
    /// Acknowledged writes that are on one disk only, as far as the nodes that answered know.
    pub unmirrored_bytes: u64,
    /// Both nodes answered, or the one that did is linked to the other. If not, there may be more.
    pub all_seen: bool,
    /// Each names a node, what is wrong, and the next step.
    pub problems: Vec<String>,
    pub nodes: Vec<Member>,
}

/// One line of the inventory. It has a `status` or an `error`.
#[derive(Serialize)]
pub struct Member {
    pub line: usize,
    pub address: Option<String>,
    pub error: Option<String>,
    pub status: Option<Report>,
    #[serde(skip)]
    endpoint: Option<Endpoint>,
}

/// The endangered come first.
pub fn survey(inventory: Inventory, key: &SecretKey, timeout: Duration) -> Vec<Pair> {
    let endpoints = inventory.values().flatten().filter_map(|entry| entry.endpoint.clone().ok());
    let questions: Vec<_> = endpoints.map(|endpoint| (endpoint, Query::Status)).collect();
    let mut answers = ask_all_fairly(key, &questions, timeout).into_iter();
    let mut first_lines = BTreeMap::new();
    let mut member = |Entry { line, endpoint }| {
        let answer = endpoint.clone().and_then(|endpoint: Endpoint| {
            match answers.next().expect("each endpoint was asked") {
                // One node under two addresses must not count, or be acted on, twice.
                Ok(Response::Status(report)) => {
                    match *first_lines.entry(endpoint.key).or_insert(line) {
                        first if first == line => Ok(*report),
                        first => Err(repeats(first)),
                    }
                }
                Ok(_) => Err(Failure::Nonsense.to_string()),
                Err(failure) => Err(failure.to_string()),
            }
        });
        let (endpoint, error) = (endpoint.ok(), answer.as_ref().err().cloned());
        let address = endpoint.as_ref().map(|endpoint| endpoint.address.to_string());
        Member { line, address, error, status: answer.ok(), endpoint }
    };
    let mut pairs: Vec<_> = (inventory.into_iter())
        .map(|(name, entries)| Pair::new(name, entries.into_iter().map(&mut member).collect()))
        .collect();
    pairs.sort_by_key(|pair| (pair.condition, pair.all_seen, Reverse(pair.unmirrored_bytes)));
    pairs
}

impl Member {
    /// The node's own name for itself, or else how the inventory has it.
    pub fn name(&self) -> String {
        let own = self.status.as_ref().map(|report| report.status.node.clone());
        own.or_else(|| self.address.clone()).unwrap_or_else(|| format!("line {}", self.line))
    }

    /// What its state does not say: how fresh it is, unless it is current or diverged, and its clients.
    pub fn notes(&self) -> Option<String> {
        let status = &self.status.as_ref()?.status;
        let freshness = match status.freshness {
            _ if status.state == State::Diverged => None,
            Freshness::Current => None,
            Freshness::Behind => Some("behind"),
            Freshness::PossiblyBehind => Some("possibly behind"),
        };
        let own = status.client_list.iter().filter(|client| client.node == status.node);
        let mut clients = Vec::from_iter(own.map(|client| client.name.clone()));
        if clients.len() > SHOWN_CLIENTS {
            let more = clients.drain(SHOWN_CLIENTS..).count();
            clients.push(format!("{more} more"));
        }
        let notes = [
            freshness.map(str::to_owned),
            status.serving_through_peer.then(|| "through its peer".to_owned()),
            (!clients.is_empty()).then(|| clients.join(", ")),
            (!status.fenced.is_empty()).then(|| format!("{} fenced", status.fenced.len())),
        ];
        let notes = Vec::from_iter(notes.into_iter().flatten());
        (!notes.is_empty()).then(|| notes.join("; "))
    }

    fn problems(&self) -> impl Iterator<Item = String> {
        let reported = self.status.iter().flat_map(Report::troubles).map(|found| &found.message);
        self.error.iter().chain(reported).map(|problem| format!("{}: {problem}", self.name()))
    }
}

impl Pair {
    fn new(pair: String, nodes: Vec<Member>) -> Pair {
        let reports: Vec<_> = nodes.iter().filter_map(|node| node.status.as_ref()).collect();
        let mut problems: Vec<_> = nodes.iter().flat_map(Member::problems).collect();
        problems.extend(inventorys_mistake(&nodes, &reports));
        let condition = Condition::of(&reports, !problems.is_empty());
        // No node can report that, and a worse condition would hide it.
        if condition != Condition::Diverging && condition::are_diverging(&reports) {
            problems.push(DIVERGING.into());
        }
        let unmirrored_bytes = condition::unmirrored_bytes(&reports);
        let all_seen = reports.len() > 1 || reports.iter().any(|it| it.status.linked);
        let site = reports.iter().find_map(|it| it.site.clone());
        let since_unix_seconds = condition.since(&reports);
        let services = Vec::from_iter(reports.iter().flat_map(|it| &it.service));
        let sellers = services.iter().flat_map(|it| it.serving_on.clone());
        let sellers = (!services.is_empty()).then(|| sellers.collect());
        Pair {
            pair,
            site,
            since_unix_seconds,
            sellers,
            condition,
            unmirrored_bytes,
            all_seen,
            problems,
            nodes,
        }
    }

    /// Why these are not two nodes of one pair that have both answered.
    pub(super) fn gaps(&self) -> impl Iterator<Item = String> {
        let reports = Vec::from_iter(self.answering().map(|(_, report)| report));
        let errors =
            self.nodes.iter().flat_map(|it| Some(format!("{}: {}", it.name(), it.error.as_ref()?)));
        errors.chain(inventorys_mistake(&self.nodes, &reports))
    }

    /// The nodes that answered.
    pub fn answering(&self) -> impl Iterator<Item = (&Endpoint, &Report)> {
        self.nodes.iter().filter_map(|node| node.endpoint.as_ref().zip(node.status.as_ref()))
    }

    /// A node that could not be asked may have any amount more.
    pub fn unmirrored(&self) -> String {
        match self.unmirrored_bytes {
            bytes if self.all_seen => size(bytes),
            0 => "?".into(),
            bytes => format!("{}+", size(bytes)),
        }
    }

    /// How long it has been in its condition, in one word.
    pub fn since(&self) -> String {
        let age = |since| in_one_word(unix_time().as_secs().saturating_sub(since));
        self.since_unix_seconds.map_or("?".into(), age)
    }

    /// In one word.
    pub fn seller(&self) -> String {
        match &self.sellers {
            Some(nodes) if !nodes.is_empty() => Vec::from_iter(nodes.iter().cloned()).join("+"),
            Some(_) if self.all_seen => "nobody".into(),
            None if self.all_seen => "-".into(),
            _ => "?".into(),
        }
    }

    /// The age of its newest backup, in one word. Nodes that are apart may each have their own.
    pub fn backup(&self) -> String {
        let known = self.answering().filter_map(|(_, it)| it.backup.as_ref());
        let known = Vec::from_iter(known.map(|it| (it.newest.is_none(), it.age_seconds)));
        let is_one = self.answering().any(|(_, it)| it.status.state == State::Connected);
        match if is_one { known.iter().min() } else { known.iter().max() } {
            Some(&(false, age)) => in_one_word(age),
            Some((true, _)) => "never".into(),
            None if self.answering().count() > 0 => "unset".into(),
            None => "?".into(),
        }
    }

    /// What the condition of these pairs means, and the next step. `blocked` has many causes, so it names them.
    pub fn advice(alike: &[Pair]) -> String {
        let Some(Pair { condition, .. }) = alike.first() else { return String::new() };
        if *condition != Condition::Blocked {
            return condition.advice().into();
        }
        let troubles = alike.iter().flat_map(Pair::answering).flat_map(|(_, it)| it.troubles());
        let ids =
            BTreeSet::from_iter(troubles.filter(|it| it.severity == Health::Err).map(|it| &*it.id));
        format!("{}: {}.", condition.advice(), Vec::from_iter(ids).join(", "))
    }

    /// In one word. A node that could not be asked may hold a version of its own.
    pub fn holder(&self) -> String {
        let statuses = Vec::from_iter(self.answering().map(|(_, report)| &report.status));
        let holders = BTreeSet::from_iter(statuses.iter().flat_map(|it| &it.holders).cloned());
        if !holders.is_empty() {
            Vec::from_iter(holders).join("+")
        } else if statuses.iter().any(|status| status.access == Access::Exclusive) && self.all_seen
        {
            "none".into()
        } else if !statuses.is_empty() && statuses.iter().all(|it| it.access == Access::Shared) {
            "shared".into()
        } else {
            "?".into()
        }
    }

    /// Why nothing may be done in this pair's name, if so.
    pub(crate) fn obstacle(&self) -> Option<String> {
        let reports: Vec<_> = self.answering().map(|(_, report)| report).collect();
        if reports.is_empty() {
            return Some(self.problems.join(". "));
        }
        are_strangers(&reports).then(|| STRANGERS.into())
    }

    /// The least age that any clock gives it: this machine's, or either node's own. It has none
    /// unless both nodes say how long they have had it.
    pub fn age_of(&self, copy: &CopyReport, now: Duration) -> Option<Duration> {
        let ages = self.answering().map(|(_, report)| report.copy_ages_seconds.get(&copy.id));
        let [Some(&one), Some(&other)] = Vec::from_iter(ages)[..] else { return None };
        let by_date = now.as_secs().saturating_sub(copy.created_unix_seconds);
        Some(Duration::from_secs(by_date.min(one).min(other)))
    }

    /// A line for each copy that may hold sales: what it pins, and whether it is settled.
    pub fn kept_copies(&self) -> impl Iterator<Item = String> {
        self.copies().into_iter().filter(|it| it.needs_settling()).map(|copy| {
            let pinned = self.answering().map(|(_, report)| report.pinned_bytes(copy)).max();
            let standing = if copy.settled.is_some() { "settled" } else { "unsettled" };
            format!("copy {} is {standing}, and pins {}", copy.id, size(pinned.unwrap_or(0)))
        })
    }

    /// On either node, oldest first.
    pub fn copies(&self) -> Vec<&CopyReport> {
        let mut copies: Vec<&CopyReport> = Vec::new();
        for copy in self.answering().flat_map(|(_, report)| &report.copies) {
            match copies.iter_mut().find(|listed| listed.id == copy.id) {
                // Release 0.3.0 lists such a copy without its mark.
                Some(listed) if copy.may_hold_sales && !listed.may_hold_sales => *listed = copy,
                Some(_) => {}
                None => copies.push(copy),
            }
        }
        copies
    }
}

fn in_one_word(seconds: u64) -> String {
    span(seconds).split(' ').take(1).collect()
}

fn inventorys_mistake(nodes: &[Member], reports: &[&Report]) -> Option<String> {
    if nodes.len() == 1 && !reports.is_empty() {
        return Some("the inventory has only one of its nodes; add the other's line".into());
    }
    are_strangers(reports).then(|| STRANGERS.into())
}

const STRANGERS: &str = "neither of these two nodes trusts the other's key; correct the \
    inventory, or if they are meant to be a pair, run `twinvol trust` on each";

/// Names prove nothing, as every depot may call its nodes `a` and `b`.
fn are_strangers(reports: &[&Report]) -> bool {
    let trusts = |one: &Report, other: &Report| one.trusted_keys.contains(&other.key);
    matches!(reports, [one, other] if !trusts(one, other) && !trusts(other, one))
}
