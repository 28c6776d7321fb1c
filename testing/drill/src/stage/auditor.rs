//! The auditor: remembers each decision that was asked for and whether it took effect, and holds
//! both nodes' audit logs to that. What took effect is never learnt from the logs themselves.

use std::process::Command;

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;

use super::operator::require;
use super::{Stage, Stuck};
use crate::promise::Promise;
use crate::record::{NODES, Node};

#[derive(Clone, Debug)]
pub(crate) struct Decision {
    /// The command, and the `event` of its entry.
    verb: &'static str,
    /// Given as `SUDO_USER`, so that the entry names the very command that caused it.
    claim: String,
    /// Of a release. A node that learns of one later may not know who asked.
    copy: Option<String>,
}

/// What each node's log must say.
#[derive(Default)]
pub(crate) struct ExpectedLogs {
    asked: u32,
    took_effect: [Vec<(Decision, bool)>; 2],
    /// The head as it was after the last power loss, and so certainly on the disk.
    pins: [Option<String>; 2],
}

impl ExpectedLogs {
    /// The log is on the disk, and goes with it.
    pub(crate) fn disk_replaced(&mut self, node: Node) {
        self.took_effect[node].clear();
        self.rolled_back(node);
    }

    /// To a backup that has every decision so far.
    pub(crate) fn rolled_back(&mut self, node: Node) {
        self.pins[node] = None;
    }
}

/// `twinvol audit --json`.
#[derive(Deserialize)]
pub(crate) struct Log {
    head: String,
    checked_against_store: bool,
    entries: Vec<Value>,
    waiting: Vec<Value>,
}

impl Log {
    pub(crate) fn events(&self, event: &str) -> impl Iterator<Item = &Value> {
        self.entries.iter().chain(&self.waiting).filter(move |entry| entry["event"] == event)
    }

    /// The newest event that names this copy.
    pub(crate) fn last_about(&self, copy: &str) -> Option<&str> {
        self.entries.iter().chain(&self.waiting).rfind(|entry| entry["copy"] == copy)?["event"]
            .as_str()
    }

    /// How often it says that `decision` took effect.
    fn times(&self, decision: &Decision) -> usize {
        let its_own = |entry: &&Value| match entry["asker"]["claim"].as_str() {
            Some(claim) => claim == decision.claim,
            None => decision.copy.as_ref().is_some_and(|copy| entry["copy"] == **copy),
        };
        self.events(decision.verb).filter(its_own).count()
    }
}

impl Stage<'_> {
    /// A command that the logs can be searched for. Say what came of it with [`Self::expect_logged`].
    pub(crate) fn ask(
        &self,
        node: Node,
        verb: &'static str,
        arguments: &[&str],
    ) -> (Decision, Command) {
        let mut expected_logs = self.depot.expected_logs();
        expected_logs.asked += 1;
        let claim = format!("drill-{}", expected_logs.asked);
        let mut command = self.depot.node(node).twinvol(verb);
        command.args(arguments).env("SUDO_USER", &claim);
        let copy = (verb == "release").then(|| arguments[0].to_owned());
        (Decision { verb, claim, copy }, command)
    }

    /// Runs a command on a healthy pair, which must do it on both nodes or refuse it.
    pub(crate) fn decide(
        &self,
        node: Node,
        verb: &'static str,
        arguments: &[&str],
    ) -> twinvol_rig::Output {
        let (decision, mut command) = self.ask(node, verb, arguments);
        let output = twinvol_rig::run(&mut command);
        NODES.into_iter().for_each(|node| self.expect_logged(node, &decision, output.succeeded()));
        output
    }

    /// Runs a command that is one node's alone, and that `promise` says must succeed.
    pub(crate) fn order(
        &self,
        node: Node,
        verb: &'static str,
        arguments: &[&str],
        promise: Promise,
    ) -> Result<()> {
        let (decision, mut command) = self.ask(node, verb, arguments);
        require(promise, &twinvol_rig::run(&mut command))?;
        self.expect_logged(node, &decision, true);
        Ok(())
    }

    pub(crate) fn expect_logged(&self, node: Node, decision: &Decision, took_effect: bool) {
        let did = if took_effect { "took effect" } else { "did not" };
        self.reach(format!("audited on one node: a {} that {did}", decision.verb));
        self.depot.expected_logs().took_effect[node].push((decision.clone(), took_effect));
    }

    pub(crate) fn check_logged(
        &self,
        node: Node,
        log: &Log,
        decision: &Decision,
        took_effect: bool,
    ) {
        let times = log.times(decision);
        self.recorder.inspect(Promise::DecisionsLogged, times == usize::from(took_effect), || {
            format!("node {node} lists {decision:?} {times} times; took effect: {took_effect}")
        });
    }

    /// Verifies the log, and looks for every decision whose outcome is known.
    pub(crate) fn audit(&self, node: Node) -> Result<Log> {
        let expected_logs = self.depot.expected_logs();
        let mut arguments = vec!["--json"];
        arguments.extend(expected_logs.pins[node].iter().flat_map(|pin| ["--pin", pin]));
        let output = self.depot.node(node).run("audit", &arguments);
        let log = serde_json::from_str::<Log>(&output.stdout).ok();
        let Some(log) = log.filter(|log| output.succeeded() && log.checked_against_store) else {
            let text =
                format!("node {node}, {arguments:?}: {:.600} {}", output.stdout, output.stderr);
            return Err(Stuck(Promise::LogVerifies, text).into());
        };
        self.recorder.inspect(Promise::LogVerifies, true, String::new);
        for (decision, took_effect) in &expected_logs.took_effect[node] {
            self.check_logged(node, &log, decision, *took_effect);
        }
        Ok(log)
    }

    /// Before the node has been started again, and so before it could mend anything.
    pub(crate) fn audit_after_power_loss(&self, node: Node) -> Result<()> {
        let log = self.audit(node)?;
        self.reach("audits straight after a power loss");
        if !log.waiting.is_empty() {
            self.reach("audits that found entries only in the store");
        }
        self.depot.expected_logs().pins[node] = (!log.entries.is_empty()).then_some(log.head);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn times(verb: &'static str, entries: &[&Value], waiting: &[&Value]) -> usize {
        let log = json!({
            "head": "", "checked_against_store": true, "entries": entries, "waiting": waiting
        });
        let copy = (verb == "release").then(|| "c".into());
        Log::deserialize(log).unwrap().times(&Decision { verb, claim: "me".into(), copy })
    }

    #[test]
    fn a_resolve_counts_each_time_that_it_is_listed() {
        let resolve = |claim| json!({"event": "resolve", "asker": {"claim": claim}});
        let mine = &resolve("me");
        assert_eq!(times("resolve", &[mine], &[]), 1);
        assert_eq!(times("resolve", &[], &[mine]), 1);
        assert_eq!(times("resolve", &[mine], &[mine]), 2);
        assert_eq!(times("resolve", &[&resolve("another")], &[]), 0);
        assert_eq!(times("promote", &[mine], &[]), 0);
    }

    #[test]
    fn a_release_without_an_asker_is_known_by_its_copy() {
        let release = |copy| json!({"event": "release", "copy": copy});
        assert_eq!(times("release", &[&release("c")], &[]), 1);
        assert_eq!(times("release", &[&release("d")], &[]), 0);
    }
}
