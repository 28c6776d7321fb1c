//! A divergence, as an operator looks at it before deciding. Its methods may be slow, which is
//! why it is a value of its own that can leave the node's thread.

use twinvol_store::{BlockSet, Set};

use crate::ledger::history::History;
use crate::local::Local;
use crate::meeting::plan::{Decision, Marks, Plan, written};
use crate::meeting::verdict::{Flags, Standing};
use crate::{DivergenceId, Refusal, Resolution, Rule};

#[derive(Debug)]
pub struct Comparison {
    pub rule: Rule,
    nodes: [Standing; 2],
    flags: [Flags; 2],
    marks: [Marks; 2],
    last_writes: [Option<u64>; 2],
}

#[derive(Debug)]
pub struct Side {
    pub node: String,
    pub clients: u32,
    pub changed: BlockSet,
    /// By that node's clock. `None` if it has written nothing alone, and `changed` holds only
    /// what the other side went back on.
    pub first_write_unix_seconds: Option<u64>,
    /// Also `None` if the last write was made by a version that did not record it.
    pub last_write_unix_seconds: Option<u64>,
}

impl Side {
    fn new(
        node: &str,
        clients: u32,
        changed: BlockSet,
        history: &History,
        last: Option<u64>,
    ) -> Side {
        let first = history.since_base().first().map(|generation| generation.began_unix_seconds);
        Side {
            node: node.to_owned(),
            clients,
            changed,
            first_write_unix_seconds: first,
            last_write_unix_seconds: first.and(last),
        }
    }
}

impl Local {
    pub(crate) fn own_side(&self) -> Side {
        let ledger = &self.ledger;
        // Until an adoption is settled, what it sealed still counts as not mirrored.
        let sealed = self.set(Set::SealedChanged);
        let changed = sealed.clone().union(self.set(Set::Changed));
        let seal = ledger.seal.as_ref().filter(|_| !sealed.is_empty());
        let history = seal.map_or(&ledger.history, |seal| &seal.history);
        let last_write = ledger.last_lone_write_unix_seconds;
        Side::new(&ledger.identity.node, self.clients, changed, history, last_write)
    }
}

/// What a resolution would do, if nothing more were written. It crosses the admin API as JSON, between
/// versions too: add fields, and never rename one.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Preview {
    pub divergence: DivergenceId,
    pub winner: String,
    pub loser: String,
    pub losers_clients: u32,
    pub to_loser_blocks: u64,
    pub to_winner_blocks: u64,
    pub copy_blocks: u64,
}

impl Comparison {
    pub(crate) fn new(
        rule: Rule,
        nodes: [Standing; 2],
        flags: [Flags; 2],
        marks: [Marks; 2],
        last_writes: [Option<u64>; 2],
    ) -> Self {
        Comparison { rule, nodes, flags, marks, last_writes }
    }

    /// In the order of the nodes' names.
    pub fn sides(&self) -> [Side; 2] {
        let mut written = written(&self.nodes, &self.marks);
        [0, 1].map(|seat| {
            let Standing { identity, history, .. } = &self.nodes[seat];
            let (clients, changed) = (self.flags[seat].clients, std::mem::take(&mut written[seat]));
            Side::new(&identity.node, clients, changed, history, self.last_writes[seat])
        })
    }

    pub fn divergence(&self) -> DivergenceId {
        DivergenceId::of(&self.nodes, &self.flags)
    }

    pub fn preview(&self, resolution: &Resolution) -> Result<Preview, Refusal> {
        let decision = Decision::resolving(resolution, &self.nodes)?;
        let plan = Plan::new(decision, &self.nodes, &self.marks);
        decision.check(&plan, &self.nodes, &self.flags)?;
        let (winner, loser) = (decision.winner, decision.winner.other());
        Ok(Preview {
            divergence: self.divergence(),
            winner: self.nodes[winner].identity.node.clone(),
            loser: self.nodes[loser].identity.node.clone(),
            losers_clients: self.flags[loser].clients,
            to_loser_blocks: plan.missing[loser].len(),
            to_winner_blocks: plan.missing[winner].len(),
            copy_blocks: plan.copy.len(),
        })
    }
}
