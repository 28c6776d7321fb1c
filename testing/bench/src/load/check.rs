//! Reads back what was written. A figure from a run that lost a write is worth nothing.

use std::thread;

use anyhow::{Context, Result};
use twinvol_load::{Content, Exchange, Mismatch, Tag, read_back};
use twinvol_rig::join;
use twinvol_rig::nbd::Client;

use super::Endpoint;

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

fn check_share(mut client: Client, expected: impl Iterator<Item = (u64, Tag)>) -> Result<usize> {
    let mut checked = 0;
    read_back(DEPTH, &mut client, Content::of_this_process(), expected, |read| {
        checked += 1;
        judge(&read, &[read.note])
    })?;
    Ok(checked)
}

/// Fails unless the request was acknowledged, and its blocks held these tags.
pub(super) fn judge<Note>(exchange: &Exchange<Note>, wanted: &[Tag]) -> Result<()> {
    exchange.outcome.ok().with_context(|| format!("block {}", exchange.job.first_block()))?;
    let mut found = exchange.found();
    for &wanted in wanted {
        let (block, found) = found.next().context("a short read")?;
        Mismatch::compare(block, found, wanted)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{BLOCK_BYTES, Pattern, Spec};
    use crate::yardsticks::Server;

    #[test]
    fn a_load_reads_back_right_until_one_block_holds_an_older_write() {
        let server = Server::start(&["nbdkit", "memory", "64M"], "/".as_ref()).unwrap();
        let endpoint = &server.endpoint;
        for spec in [Spec::saturating(), Spec::per_second(20_000)] {
            let spec = spec.pattern(Pattern::Skewed).at_most(4000).remembered();
            let record = spec.run_to_end(endpoint).unwrap();
            assert_eq!(record.count(), 4000);
            assert_eq!(check("it", endpoint, record.contents()).unwrap(), record.contents().len());

            let (block, tag) = record.contents().next().unwrap();
            let offset = block * BLOCK_BYTES as u64;
            let older = Content::of_this_process().make(Tag::fresh(), offset, BLOCK_BYTES);
            endpoint.connect().unwrap().write(offset, &older).unwrap();
            let error = check("it", endpoint, [(block, tag)].into_iter()).unwrap_err();
            assert!(format!("{error:#}").contains("WRONG DATA"), "{error:#}");
        }
    }
}
