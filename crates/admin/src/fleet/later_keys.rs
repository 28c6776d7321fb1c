//! The keys that nodes have rotated to, in a file beside the inventory. Once the fleet has seen a node's
//! new key, the old one no longer passes for that node.
//!
//! Each line is `OLD NEW`, with comments and spaces as in the inventory. The file is only appended to, so
//! commands may run together.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::text;

use super::inventory::{self, Entry, Inventory};
use super::survey::Pair;

fn beside(inventory: &Path) -> PathBuf {
    inventory.canonicalize().unwrap_or_else(|_| inventory.into()).with_added_extension("keys")
}

/// With each node's latest key.
pub fn read_inventory(path: &Path) -> Result<Inventory> {
    let mut inventory = inventory::read(path)?;
    apply(path, &mut inventory)?;
    Ok(inventory)
}

fn apply(path: &Path, inventory: &mut Inventory) -> Result<()> {
    let path = beside(path);
    let text = match text::read_lossy(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let (mut rotations, mut mistakes) = (Vec::new(), Vec::new());
    for (words, line) in inventory::lines(&text) {
        match Vec::from_iter(words.iter().map(|it| it.parse::<PublicKey>().ok()))[..] {
            [Some(old), Some(new)] => rotations.push((old, new)),
            _ => mistakes.push((words.concat(), line)),
        }
    }
    let complaint =
        |line| format!("line {line} of {} is not OLD_KEY NEW_KEY; correct it", path.display());
    let endpoints = inventory.values_mut().flatten().flat_map(|it| &mut it.endpoint);
    endpoints.for_each(|it| it.key = latest(it.key, rotations.clone()));
    // A line that cannot be read may retire any key that is in it.
    for (text, line) in mistakes {
        let is_in_it = |it: &&mut Entry| {
            it.endpoint.as_ref().is_ok_and(|it| text.contains(&it.key.to_string()))
        };
        let named = inventory.values_mut().flatten().filter(is_in_it);
        if named.map(|it| it.endpoint = Err(complaint(line))).count() == 0 {
            let entry = Entry { line, endpoint: Err(complaint(line)) };
            inventory.insert(format!("keys:{line}"), vec![entry]);
        }
    }
    Ok(())
}

/// The lines may be in any order.
fn latest(mut key: PublicKey, mut rotations: Vec<(PublicKey, PublicKey)>) -> PublicKey {
    while let Some(at) = rotations.iter().position(|&(old, _)| old == key) {
        key = rotations.remove(at).1;
    }
    key
}

/// An inventory may lie where this user cannot write, which must not cost the answer.
pub fn remember(path: &Path, pairs: &[Pair]) {
    let rotated = pairs.iter().flat_map(Pair::answering).filter(|(node, it)| node.key != it.key);
    let lines = String::from_iter(rotated.map(|(node, it)| format!("{} {}\n", node.key, it.key)));
    if lines.is_empty() {
        return;
    }
    let path = beside(path);
    if let Err(error) = text::append(&path, &lines) {
        eprintln!(
            "WARNING: cannot write {} ({error}), so a node's old key still passes; correct the inventory.",
            path.display()
        );
    }
}
