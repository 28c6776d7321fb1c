//! What a round may leave for the operator: findings, losses, and copies of writes in flight.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::Value;

use super::operator::require;
use super::{Stage, Stuck};
use crate::promise::Promise;
use crate::record::{NODES, Node, State, What};

/// What was there to be seen to when the round began.
pub(crate) struct Alarms {
    findings: [BTreeSet<String>; 2],
    copies: Vec<String>,
}

impl Stage<'_> {
    pub(crate) fn alarms(&self) -> Result<Alarms> {
        let findings = NODES.map(|node| self.findings(node).unwrap_or_default());
        Ok(Alarms { findings, copies: [self.copy_ids(0)?, self.copy_ids(1)?].concat() })
    }

    pub(crate) fn findings(&self, node: Node) -> Option<BTreeSet<String>> {
        let status = self.depot.node(node).try_status()?;
        let findings = status["findings"].as_array()?.iter();
        findings.map(|finding| finding["id"].as_str().map(str::to_owned)).collect()
    }

    pub(crate) fn losses(&self, node: Node) -> Option<Vec<Value>> {
        self.depot.node(node).try_status()?["losses"].as_array().cloned()
    }

    /// One `accept` must end the alarm on both nodes.
    pub(crate) fn accept_losses(&self, node: Node) -> Result<()> {
        require(Promise::ReportsLoss, &self.depot.node(node).run("accept", &["--yes"]))?;
        self.reach("losses accepted");
        self.insist(Promise::ReportsLoss, "both nodes to know that the loss is accepted", || {
            NODES.iter().all(|&node| self.losses(node).is_some_and(|l| l.is_empty())).then_some(())
        })
    }

    pub(super) fn check_alarms(&self, before: &Alarms, state: State) -> Result<()> {
        let round = self.recorder.round();
        let set_back = round.events.iter().any(|event| matches!(event.what, What::SetBack(_)));
        let resolved = round.events.iter().any(|event| matches!(event.what, What::Resolve { .. }));
        let merged = self.depot.merges_by_itself;
        let everyday = state == State::Connected && !(resolved || merged || round.befell_a_disk());
        let was_replaced =
            round.opening.disk_replaced || round.went_back() || self.has_restored.get();
        drop(round);
        for node in NODES {
            let losses = self.losses(node).unwrap_or_default();
            if !set_back {
                self.recorder.inspect(Promise::NoFalseLoss, losses.is_empty(), || {
                    format!("node {node} reports {losses:?}")
                });
            } else if !losses.is_empty() {
                self.accept_losses(node)?;
            }
            self.check_possible_losses(node, was_replaced)?;
            if everyday {
                self.check_unattended(node, before)?;
            }
        }
        Ok(())
    }

    /// Copied files may be a backup, so both nodes must report a possible loss, and no other.
    pub(super) fn accept_move(&self, node: Node) -> Result<()> {
        self.insist(Promise::ReportsLoss, "both nodes to report the copied files", || {
            NODES.iter().all(|&node| self.reports_possible_loss(node)).then_some(())
        })?;
        let losses = NODES.map(|node| self.losses(node).unwrap_or_default()).concat();
        self.recorder.inspect(Promise::NoFalseLoss, losses.is_empty(), || {
            format!("a move of node {node}'s data is reported as {losses:?}")
        });
        self.check_possible_losses(node, true)
    }

    fn reports_possible_loss(&self, node: Node) -> bool {
        self.findings(node).is_some_and(|it| it.contains("WRITES_MAY_BE_LOST"))
    }

    fn check_possible_losses(&self, node: Node, was_replaced: bool) -> Result<()> {
        let reports = |node| self.reports_possible_loss(node);
        if !reports(node) {
            return Ok(());
        }
        self.recorder.inspect(Promise::NoFalseLoss, was_replaced, || {
            format!("node {node} reports a possible loss, though no server was replaced")
        });
        require(Promise::ReportsLoss, &self.depot.node(node).run("accept", &["--yes"]))?;
        self.insist(
            Promise::ReportsLoss,
            "both nodes to know that the possible loss is accepted",
            || (!NODES.into_iter().any(reports)).then_some(()),
        )
    }

    fn check_unattended(&self, node: Node, before: &Alarms) -> Result<()> {
        if let Some(id) = self.copy_ids(node)?.iter().find(|id| !before.copies.contains(id)) {
            let text = format!("node {node} lists the new copy {id}, though nobody resolved");
            return Err(Stuck(Promise::Unattended, text).into());
        }
        let mut explained = before.findings[node].clone();
        explained.extend(self.depot.memory().bits_flipped.then(|| "DAMAGE_SEEN".to_owned()));
        let new = || Some(&self.findings(node)? - &explained);
        let what = format!("node {node} to stop saying {:?}", new());
        self.insist(Promise::Unattended, &what, || new().filter(BTreeSet::is_empty)).map(drop)
    }

    /// They may go with a disk, and in no other way but a `release` on either node.
    pub(super) fn check_in_flight_copies(&self, is_level: bool) -> Result<()> {
        let same_disks = !self.recorder.round().befell_a_disk();
        if is_level {
            let lists = [self.in_flight_copy_ids(0)?, self.in_flight_copy_ids(1)?];
            self.recorder.inspect(Promise::InFlightKept, lists[0] == lists[1], || {
                format!("a level pair lists different copies of writes in flight: {lists:?}")
            });
        }
        for node in NODES {
            let listed = self.in_flight_copy_ids(node)?;
            let known =
                std::mem::replace(&mut self.depot.memory().copies.in_flight[node], listed.clone());
            for id in known.iter().filter(|_| same_disks) {
                self.recorder.inspect(Promise::InFlightKept, listed.contains(id), || {
                    format!("copy {id} is gone from node {node}")
                });
            }
            for id in listed.iter().filter(|id| same_disks && !known.contains(id)) {
                self.reach("copies of writes in flight");
                let logged = self.audit(node)?.last_about(id).is_some();
                self.recorder.inspect(Promise::InFlightKept, logged, || {
                    format!("copy {id} is not in the log of node {node}")
                });
            }
            if self.one_in(8) {
                self.release_in_flight_copies(node)?;
            }
        }
        Ok(())
    }

    pub(super) fn release_in_flight_copies(&self, node: Node) -> Result<()> {
        for id in self.in_flight_copy_ids(node)? {
            self.order(node, "release", &[&id, "--yes"], Promise::InFlightKept)?;
            let gone = !self.in_flight_copy_ids(node)?.contains(&id);
            self.recorder.inspect(Promise::InFlightKept, gone, || format!("{id} is still listed"));
            for known in &mut self.depot.memory().copies.in_flight {
                known.retain(|it| *it != id);
            }
        }
        self.depot.memory().copies.in_flight[node].clear();
        Ok(())
    }
}
