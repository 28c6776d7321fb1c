//! The lines of a trace.

use std::ops::Range;

use twinvol_mirror::{Lane, Node, Reply, RequestError};
use twinvol_store::BLOCK_BYTES;
use twinvol_store::disk::Op;

use crate::content::{self, WriteId};

pub(super) fn status(node: &Node) -> String {
    let status = node.status();
    let mut line = format!("{:?}, {:?}", status.state, status.freshness);
    for (flag, name) in
        [(status.serving_through_peer, "through peer"), (status.outdated, "outdated")]
    {
        line += &if flag { format!(", {name}") } else { String::new() };
    }
    for (blocks, name) in [
        (status.changed_blocks, "changed"),
        (status.missing_blocks, "missing"),
        (status.lost_blocks, "lost"),
    ] {
        line += &if blocks > 0 { format!(", {blocks} {name}") } else { String::new() };
    }
    for client in status.client_list.iter().filter(|it| it.holds) {
        line += &format!(", {} holds ({})", client.name, client.connections);
    }
    status.fenced.iter().for_each(|client| line += &format!(", {client} fenced"));
    line += ["", ", switch waits"][usize::from(status.switch_waits)];
    line += ["", ", a loss"][usize::from(!status.losses.is_empty())];
    line += ["", ", a possible loss"][usize::from(!status.possible_losses.is_empty())];
    let copies = node.copies();
    if copies.len() > 3 {
        line += &format!(", {} older copies", copies.len() - 3);
    }
    for copy in &copies[copies.len().saturating_sub(3)..] {
        let kind = if copy.replica { "replica" } else { "copy" };
        line += &format!(", {kind} {} of {}", copy.id, copy.node);
        line += [" (incomplete)", ""][usize::from(copy.complete)];
        line += ["", " (partial)"][usize::from(copy.partial)];
    }
    status.doubt_copies.iter().for_each(|copy| line += &format!(", doubt copy {}", copy.id));
    line
}

pub(super) fn reply(
    asked: Option<(Option<WriteId>, Range<usize>)>,
    result: &Result<Reply, RequestError>,
) -> String {
    match (asked, result) {
        (Some((Some(write), _)), Ok(_)) => format!("w{write} is acknowledged"),
        (Some((Some(write), _)), Err(error)) => format!("w{write} fails: {error:?}"),
        (Some((None, cells)), Ok(Reply::Data(parts))) => {
            let mut values = content::decode(cells.clone(), &parts.concat());
            values.iter_mut().filter(|values| values.len() > 24).for_each(Vec::dedup);
            format!("cells {cells:?} hold {values:?}")
        }
        _ => format!("{result:?}"),
    }
}

pub(super) fn operation(op: &Op) -> String {
    let pages = |offset: u64, bytes: usize| {
        let first = offset / BLOCK_BYTES as u64;
        first..first + (bytes / BLOCK_BYTES) as u64
    };
    match op {
        Op::Read { file, offset, bytes } => format!("read {file:?} {:?}", pages(*offset, *bytes)),
        Op::Write { file, offset, parts } | Op::WriteDurably { file, offset, parts } => {
            format!("write {file:?} {:?}", pages(*offset, parts.iter().map(|p| p.len()).sum()))
        }
        other => format!("{other:?}"),
    }
}

pub(super) fn message(lane: Lane, bytes: &[u8]) -> String {
    format!("{lane:?}, {} bytes, {:02x?}", bytes.len(), &bytes[..bytes.len().min(12)])
}
