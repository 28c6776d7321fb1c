//! Reads back what was written. A figure from a run that lost a write is worth nothing.

use std::collections::HashMap;
use std::thread;

use anyhow::{Context, Result, ensure};
use twinvol_rig::join;
use twinvol_rig::nbd::{self, Client, Request};

use super::{BLOCK_BYTES, Endpoint, Tag};

const CONNECTIONS: usize = 4;
const DEPTH: usize = 64;

/// Fails unless each of these distinct blocks holds its tag's data. Returns their number.
pub(crate) fn check(
    what: &str,
    endpoint: &Endpoint,
    expected: impl Iterator<Item = (u64, Tag)> + Clone + Send,
) -> Result<usize> {
    let checked: Result<usize> = thread::scope(|scope| {
        let start_lane = |lane| {
            let share = expected.clone().skip(lane).step_by(CONNECTIONS);
            scope.spawn(move || check_share(endpoint.connect()?, share))
        };
        (0..CONNECTIONS).map(start_lane).collect::<Vec<_>>().into_iter().map(join).sum()
    });
    checked.with_context(|| format!("checking {what}"))
}

fn check_share(client: Client, mut expected: impl Iterator<Item = (u64, Tag)>) -> Result<usize> {
    let (mut sender, mut receiver) = client.split();
    let length = u32::try_from(BLOCK_BYTES)?;
    let mut in_flight = HashMap::new();
    let mut checked = 0;
    loop {
        if !receiver.has_reply() || in_flight.is_empty() {
            for (block, tag) in expected.by_ref().take(DEPTH - in_flight.len()) {
                in_flight.insert(block, tag);
                sender.queue(block, Request::Read { offset: block * u64::from(length), length })?;
            }
            sender.push()?;
        }
        if in_flight.is_empty() {
            return Ok(checked);
        }
        let nbd::Reply { cookie: block, result } = receiver.receive()?;
        let found = result.map_err(nbd::Error::Failed).with_context(|| format!("block {block}"))?;
        compare(block, in_flight.remove(&block).context("a reply to nothing")?, &found)?;
        checked += 1;
    }
}

pub(super) fn compare(block: u64, tag: Tag, found: &[u8]) -> Result<()> {
    let mut wanted = [0; BLOCK_BYTES];
    tag.fill(block, &mut wanted);
    let zeros = |data: &[u8]| data.iter().all(|byte| *byte == 0);
    ensure!(
        found == wanted,
        "WRONG DATA in block {block} (all zeros: expected {}, found {})",
        zeros(&wanted),
        zeros(found)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{Pattern, Spec};
    use crate::yardsticks::Server;

    #[test]
    fn a_load_reads_back_right_until_one_block_holds_an_older_write() {
        let server = Server::start(&["nbdkit", "memory", "64M"], "/".as_ref()).unwrap();
        let endpoint = &server.endpoint;
        for spec in [Spec::saturating(), Spec::per_second(20_000)] {
            let spec = spec.pattern(Pattern::Skewed).at_most(4000).remembered();
            let record = spec.run_to_end(endpoint).unwrap();
            assert_eq!(record.count(), 4000);
            assert_eq!(check("it", endpoint, record.contents()).unwrap(), record.blocks.len());

            let (block, tag) = record.contents().next().unwrap();
            let mut older = [0; BLOCK_BYTES];
            Tag::fresh().fill(block, &mut older);
            endpoint.connect().unwrap().write(block * BLOCK_BYTES as u64, &older).unwrap();
            let error = check("it", endpoint, [(block, tag)].into_iter()).unwrap_err();
            assert!(format!("{error:#}").contains("WRONG DATA"), "{error:#}");
        }
    }
}
