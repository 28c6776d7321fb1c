//! A divergence, as an operator looks at it before deciding. Its methods may be slow, which is
//! why it is a value of its own that can leave the node's thread.

use twinvol_store::BlockSet;

use crate::plan::{Decision, Marks, Plan, written};
use crate::verdict::{Flags, Standing};
use crate::{Refusal, Resolution, Rule};

#[derive(Debug)]
pub struct Comparison {
    /// In the order of the nodes' names.
    pub sides: [Side; 2],
    pub rule: Rule,
    nodes: [Standing; 2],
    flags: [Flags; 2],
    marks: [Marks; 2],
}

#[derive(Debug)]
pub struct Side {
    pub node: String,
    pub clients: u32,
    pub changed: BlockSet,
    pub first_write_unix_seconds: Option<u64>,
}

/// What a resolution would do.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Preview {
    pub winner: String,
    pub loser: String,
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
    ) -> Self {
        let mut written = written(&nodes, &marks);
        let sides = [0, 1].map(|seat| Side {
            node: nodes[seat].identity.node.clone(),
            clients: flags[seat].clients,
            changed: std::mem::take(&mut written[seat]),
            first_write_unix_seconds: (nodes[seat].history.since_base().first())
                .map(|generation| generation.began_unix_seconds),
        });
        Comparison { sides, rule, nodes, flags, marks }
    }

    pub fn overlap(&self) -> BlockSet {
        self.sides[0].changed.intersection(&self.sides[1].changed)
    }

    pub fn preview(&self, resolution: &Resolution) -> Result<Preview, Refusal> {
        let decision = Decision::resolving(resolution, &self.nodes)?;
        let plan = Plan::new(decision, &self.nodes, &self.marks);
        decision.check(&plan, &self.nodes, &self.flags)?;
        let (winner, loser) = (decision.winner, decision.winner.other());
        Ok(Preview {
            winner: self.sides[winner].node.clone(),
            loser: self.sides[loser].node.clone(),
            to_loser_blocks: plan.missing[loser].len(),
            to_winner_blocks: plan.missing[winner].len(),
            copy_blocks: plan.copy.len(),
        })
    }
}
