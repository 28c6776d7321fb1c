//! The keys that nodes have rotated to, in a file beside the inventory. Once the fleet has seen a node's
//! new key, the old one no longer passes for that node.
//!
//! Each line is `OLD NEW`. The file is only appended to, so commands may run together.

use std::fs::OpenOptions;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::text;

use super::inventory::Inventory;
use super::survey::Pair;

fn beside(inventory: &Path) -> PathBuf {
    inventory.canonicalize().unwrap_or_else(|_| inventory.into()).with_added_extension("keys")
}

pub(super) fn apply(path: &Path, inventory: &mut Inventory) -> Result<()> {
    let path = beside(path);
    let text = match text::read_lossy(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    for (old, new) in text.lines().filter_map(|it| it.split_once(' ')) {
        let [Ok(old), Ok(new)] = [old, new].map(str::parse::<PublicKey>) else { continue };
        let endpoints = inventory.values_mut().flatten().flat_map(|it| &mut it.endpoint);
        endpoints.filter(|it| it.key == old).for_each(|it| it.key = new);
    }
    Ok(())
}

/// An inventory may lie where this user cannot write, which must not cost the answer.
pub fn remember(path: &Path, pairs: &[Pair]) {
    let rotated = pairs.iter().flat_map(Pair::answering).filter(|(node, it)| node.key != it.key);
    let lines = String::from_iter(rotated.map(|(node, it)| format!("{} {}\n", node.key, it.key)));
    if lines.is_empty() {
        return;
    }
    let path = beside(path);
    let file = OpenOptions::new().append(true).create(true).open(&path);
    if let Err(error) = file.and_then(|mut it| it.write_all(lines.as_bytes()).and(it.sync_all())) {
        eprintln!(
            "WARNING: cannot write {} ({error}), so a node's old key still passes; correct the inventory.",
            path.display()
        );
    }
}
