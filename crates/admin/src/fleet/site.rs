//! `twinvol fleet serve`: the fleet's page, one for each pair, and each node's metrics. It asks the nodes only while
//! someone is looking, and only what a read-only key may ask.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde_json::json;
use twinvol_host::directory::keys::SecretKey;

use super::ask::ask_all;
use super::remote::ask_within;
use super::survey::{Pair, survey};
use super::{inventory, later_keys};
use crate::control::admin::client::{Endpoint, Failure};
use crate::control::{Query, Response};
use crate::http::recent::Recent;
use crate::http::server::{Reply, Request};
use crate::http::{metrics, page};
use crate::report::diff::Diff;

const SURVEY_LIFETIME: Duration = Duration::from_secs(4);

pub struct Site {
    inventory: PathBuf,
    key: SecretKey,
    timeout: Duration,
    fleet: Recent<(), Vec<Pair>>,
    pairs: Recent<String, (Pair, Vec<Diff>)>,
}

impl Site {
    pub fn new(inventory: PathBuf, key: SecretKey, timeout: Duration) -> Site {
        let (fleet, pairs) = (Recent::new(SURVEY_LIFETIME), Recent::new(SURVEY_LIFETIME));
        Site { inventory, key, timeout, fleet, pairs }
    }

    /// The inventory is read each time, so that a change to it needs no restart.
    pub fn route(&self, request: &Request<'_>) -> Result<Reply> {
        let path = request.path;
        if let Some(asset) = page::asset(path) {
            return Ok(asset);
        }
        let mut inventory = later_keys::read_inventory(&self.inventory)?;
        if path == "/" {
            let pairs = self.fleet.get((), || self.survey(inventory));
            return Ok(page::fleet(&pairs));
        }
        if path == "/targets" {
            return targets(&inventory, request.host.context("the request has no Host")?);
        }
        if let Some((_, node)) = nodes(&inventory).find(|it| metrics_path(it.0, it.1) == path) {
            return Ok(Reply::found(metrics::PLAIN, self.metrics(node)?.join("\n") + "\n"));
        }
        let name = path.strip_prefix(page::PAIR_PATH).unwrap_or_default();
        let Some(lines) = inventory.remove_entry(name) else {
            return Ok(Reply::not_found("the inventory has no such pair; try /"));
        };
        let (pair, diffs) = &*self.pairs.get(name.to_owned(), || {
            let pair = self.survey([lines].into()).remove(0);
            let diffs = self.diffs(&pair);
            (pair, diffs)
        });
        Ok(page::pair(pair, diffs))
    }

    fn metrics(&self, node: &Endpoint) -> Result<Vec<String>> {
        let ask = |query| ask_within(node, &self.key, query, self.timeout);
        // Release 0.3.0 gives only its status, which has all but the latencies.
        let answer = match ask(&Query::Metrics) {
            Err(Failure::Refused(_)) => ask(&Query::Status),
            answer => answer,
        };
        match answer? {
            Response::Metrics(lines) => Ok(lines),
            Response::Status(report) => Ok(metrics::plain_lines(&report)),
            _ => bail!(Failure::Nonsense),
        }
    }

    fn survey(&self, inventory: inventory::Inventory) -> Vec<Pair> {
        let pairs = survey(inventory, &self.key, self.timeout);
        later_keys::remember(&self.inventory, &pairs);
        pairs
    }

    /// A diverged node knows what both wrote. A separated one knows only its own side.
    fn diffs(&self, pair: &Pair) -> Vec<Diff> {
        let writers = pair.answering().filter(|(_, report)| page::has_map(&report.status));
        let questions = writers.map(|(node, _)| (node.clone(), Query::Diff { max_ranges: 0 }));
        let mut diffs = Vec::new();
        for answer in ask_all(&self.key, questions.collect(), self.timeout) {
            match answer {
                Ok(Response::Diff(diff)) if diff.overlap.is_some() => return vec![*diff],
                Ok(Response::Diff(diff)) => diffs.push(*diff),
                _ => {}
            }
        }
        diffs
    }
}

fn nodes(inventory: &inventory::Inventory) -> impl Iterator<Item = (&String, &Endpoint)> {
    inventory.iter().flat_map(|(pair, lines)| {
        lines.iter().flat_map(|it| &it.endpoint).map(move |it| (pair, it))
    })
}

/// Two pairs may give their nodes the same addresses.
fn metrics_path(pair: &str, node: &Endpoint) -> String {
    format!("/metrics-{}", hex::encode(format!("{pair} {}", node.address)))
}

/// For Prometheus's discovery over HTTP. It asks no node, so one that is down stays a target.
fn targets(inventory: &inventory::Inventory, host: &str) -> Result<Reply> {
    let target = |(pair, node): (&String, &Endpoint)| {
        let (instance, path) = (node.address.to_string(), metrics_path(pair, node));
        json!({ "targets": [host], "labels": { "pair": pair, "instance": instance, "__metrics_path__": path } })
    };
    Ok(Reply::found(
        "application/json",
        serde_json::to_string(&Vec::from_iter(nodes(inventory).map(target)))?,
    ))
}
