//! Who may write, in words that `status`, `hold`, the page and a refused client all use.

use twinvol_host::units::{blocks, date};
use twinvol_mirror::{Access, ClientInfo, Loss, RequestError, Status};

pub fn describe(status: &Status) -> String {
    format!("{}: {}", status.access, status.access_reason)
}

pub fn peer(status: &Status) -> &str {
    status.peer.as_deref().unwrap_or("the other node")
}

/// The names of that node's clients that hold the volume.
pub fn holders_on(status: &Status, node: &str) -> Option<String> {
    let holders = status.client_list.iter().filter(|it| it.holds && it.node == node);
    let names = Vec::from_iter(holders.map(|it| it.name.as_str()));
    (!names.is_empty()).then(|| names.join(", "))
}

/// `None` on a shared volume, which nobody holds.
pub(crate) fn describe_holder(status: &Status) -> Option<String> {
    let known = match &status.holders[..] {
        _ if status.access != Access::Exclusive => return None,
        [] if status.linked => {
            "nobody; the next client to open the volume takes the hold".to_owned()
        }
        [] => "nobody here".to_owned(),
        [node] => format!("{node}, for {}", holders_on(status, node).unwrap_or_default()),
        both => format!("{}, each of its own version", both.join(" and ")),
    };
    Some(match status.linked {
        true => known,
        false => format!("{known}; without the link, {} may take writes too", peer(status)),
    })
}

pub(crate) fn describe_client(client: &ClientInfo) -> String {
    let holds = if client.holds { ", holds the volume" } else { "" };
    match client.connections {
        0 => format!("{}, has gone, and holds the volume until hold_grace ends", client.name),
        1 => format!("{}{holds}", client.name),
        count => format!("{}, {count} connections{holds}", client.name),
    }
}

pub fn describe_loss(loss: &Loss) -> String {
    let writes = lost_writes(&loss.node, loss.blocks, loss.since_unix_seconds);
    format!("{writes}, as of {}", date(loss.seen_unix_seconds))
}

pub fn lost_writes(node: &str, count: Option<u64>, since: Option<u64>) -> String {
    let since = since.map(|since| format!(" (written since {})", date(since)));
    match count {
        Some(count) => {
            format!("up to {} that only {node} had{}", blocks(count), since.unwrap_or_default())
        }
        None => format!(
            "an unknown amount of writes that {node} had{}",
            since.as_deref().unwrap_or(" (of any age)")
        ),
    }
}

pub fn describe_possible_loss(loss: &Loss) -> String {
    let writes = unheard_writes(&loss.node, loss.since_unix_seconds);
    format!("{writes}, as of {}", date(loss.seen_unix_seconds))
}

pub fn unheard_writes(node: &str, since: Option<u64>) -> String {
    let since = since.map(|since| format!(" since {}", date(since)));
    format!("anything that {node} wrote alone{}", since.unwrap_or_default())
}

/// Those that are certain, and then those that are possible.
pub fn describe_losses(status: &Status) -> Vec<String> {
    let possible = status.possible_losses.iter().map(describe_possible_loss);
    status.losses.iter().map(describe_loss).chain(possible).collect()
}

/// For [`RequestError::Held`] and [`RequestError::Fenced`].
pub fn explain_refusal(status: &Status, error: RequestError) -> String {
    let (own, peer) = (&status.node, peer(status));
    let held_by =
        |node: &str| Some(format!("node {node} holds it for {}", holders_on(status, node)?));
    if error == RequestError::Held {
        // The list of the peer's clients may still be on its way.
        let holder = held_by(peer).unwrap_or_else(|| format!("node {peer} holds it"));
        return format!(
            "volume {} is exclusive, and {holder}; unmount and disconnect it there, or if that client \
             is gone or hung, run `twinvol hold DIR --take` on node {own}",
            status.volume
        );
    }
    let holder = held_by(peer).or_else(|| held_by(own)).map(|it| format!(" ({it})"));
    format!(
        "this client is fenced: it lost the hold on volume {}{}, and its cache may be stale; stop it, \
         and mount afresh from a new process; if it is known by its address, then run `twinvol hold \
         DIR --unfence` on node {own}",
        status.volume,
        holder.unwrap_or_default()
    )
}
