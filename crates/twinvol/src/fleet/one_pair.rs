//! A node's own commands, run from afar on one pair.

use anyhow::{Context, Result, bail, ensure};
use twinvol_admin::control::Query;
use twinvol_admin::control::admin::MAX_RANGES;
use twinvol_admin::control::client::Daemon;
use twinvol_admin::fleet::remote::Remote;
use twinvol_admin::report::Report;
use twinvol_mirror::CopyId;
use twinvol_service::Ask;

use super::args::{OnePair, ServiceCommand, Target};
use crate::recovery::Blank;
use crate::{diff, recovery, service, settle, upgrade};

pub(super) fn run(command: &OnePair) -> Result<()> {
    match command {
        OnePair::Diff { target, json } => on(target, |nodes| {
            let resolve = format!("twinvol fleet resolve {}", nodes[0].pair);
            diff::diff(the_one(&nodes)?, &resolve, *json, json.then_some(MAX_RANGES))
        }),
        OnePair::Accept { target, consent } => on(target, |mut nodes| {
            if nodes.iter().any(has_something_to_accept) {
                nodes.retain(has_something_to_accept);
            }
            recovery::accept(the_one(&nodes)?, Blank::NotFromAfar, consent)
        }),
        OnePair::Settle { target, id, evidence } => on(target, |nodes| {
            // The copy may have been mounted on either node.
            settle::with(&nodes[0], *id, evidence, |_, it| {
                let mut asked = nodes.iter().filter(|node| can_weigh(node, *id));
                asked.try_for_each(|node| {
                    let weighed = node.ask(&Query::WeighEvidence(*id, it.clone()));
                    weighed.map(drop).with_context(|| format!("on {}", node.name))
                })
            })
        }),
        OnePair::Service(ServiceCommand::Move { target, to }) => {
            on(target, |nodes| service::ask(&nodes[0], Ask::Move(to.clone())))
        }
    }
}

fn on(target: &Target, act: impl FnOnce(Vec<Remote<'_>>) -> Result<()>) -> Result<()> {
    let Target { fleet, pair, node } = target;
    let (inventory, key) = (fleet.inventory(std::slice::from_ref(pair))?, fleet.secret_key()?);
    ensure!(inventory.len() == 1, "{pair} matches {} pairs; name one", inventory.len());
    let pairs = fleet.survey(inventory, &key)?;
    let mut nodes = Remote::all(&pairs[0], node.as_deref(), &key)?;
    // The first is asked, and 0.3.0 offers only `diff`.
    nodes.sort_by_key(|it| upgrade::is_before(it.version, (0, 4)));
    act(nodes)
}

fn can_weigh(node: &Remote<'_>, id: CopyId) -> bool {
    let lists_copy = |it: Report| it.copies.iter().any(|it| it.id == id.to_string());
    !upgrade::is_before(node.version, (0, 4)) && node.report().map_or(true, lists_copy)
}

fn has_something_to_accept(node: &Remote<'_>) -> bool {
    node.ask(&Query::PreviewAccept).is_ok()
}

/// Nodes that are apart each know only their own side.
fn the_one<'a, 'b>(nodes: &'b [Remote<'a>]) -> Result<&'b Remote<'a>> {
    match nodes {
        [one, other] if !(one.is_linked && other.is_linked) => {
            bail!("the nodes are apart; choose with --node {} or --node {}", one.name, other.name)
        }
        _ => Ok(&nodes[0]),
    }
}
