//! Sends one planned backup. It keeps no state, so either node can go on from what is at the target.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail, ensure};

use super::changes::{Comparison, Named, UnusableBase};
use super::claim::Activity;
use super::source::{Found, Source};
use crate::catalogue::Catalogue;
use crate::format::{
    self, BLOCK, Digest, File, Kind, Layer, Plan, Record, plan_key, receipt_key, record_key,
};
use crate::objects::PIECE_BYTES;
use crate::packer::write_layer;
use crate::read;
use crate::store::{Damaged, Store};
use crate::sweep::Reading;

#[derive(Debug, thiserror::Error)]
#[error("the volume's byte {0} is unreadable, so it gives no whole backup; see `twinvol status`")]
pub(crate) struct Unreadable(u64);

#[derive(Debug, thiserror::Error)]
#[error("the target does not list its record; see `twinvol backup check`")]
pub(crate) struct Removed;

pub(crate) fn begin(store: &Store, plan: &Plan) -> Result<()> {
    let key = plan_key(&plan.name);
    if !store.save_json(&key, plan)? {
        // Both nodes may plan one copy at once. The plan that is there counts.
        let (theirs, _) = store.load_json::<Plan>(&key)?;
        ensure!(
            theirs.is_sound(&plan.name) && theirs.source == plan.source,
            Damaged::contents(&key)
        );
    }
    Ok(())
}

/// In a catalogue that was loaded after [`begin`], this shows that no prune takes what the plan needs.
pub(crate) fn is_viable(catalogue: &Catalogue, plan: &Plan) -> bool {
    plan.needs().all(|it| catalogue.get(it).is_some())
        && plan.base.iter().all(|it| catalogue.chain(it).is_ok())
}

/// `has_base`: the source can tell where it differs from the base's snapshot.
pub(crate) fn finish(
    store: &Store,
    catalogue: &Catalogue,
    plan: &Plan,
    (source, has_base): (&impl Source, bool),
    files: &[(String, Vec<u8>)],
    activity: &Activity,
) -> Result<Record> {
    let folder = plan.folder();
    let (layer, digest, unreadable_blocks) =
        match send_layer(store, catalogue, plan, (source, has_base), activity) {
            Err(error) if error.is::<UnusableBase>() => {
                eprintln!("All of the volume is read, since {error}.");
                send_layer(store, catalogue, plan, (source, false), activity)?
            }
            outcome => outcome?,
        };
    let record = Record {
        plan: plan.clone(),
        layer: store.save(&folder, &serde_json::to_vec(&layer)?)?,
        digest,
        unreadable_blocks,
        sent_bytes: layer.packs.iter().map(|it| it.bytes).sum(),
        files: send_files(store, catalogue, plan, files)?,
    };
    // The other node may have finished it long ago, and head office have pruned it since.
    // Its layer is there by now, and no prune takes a plan with a layer for one that cannot be finished.
    let now = catalogue.reload(store)?;
    if let Some(whole) = now.get(&plan.name) {
        return Ok(whole.clone());
    }
    let present = HashSet::<String>::from_iter(store.list(&folder)?.into_iter().map(|it| it.key));
    let is_all_there =
        layer.keys().all(|it| present.contains(it)) && present.contains(&record.layer);
    ensure!(
        now.begun.contains_key(&plan.name) && is_all_there,
        "a part of backup {} was deleted while it was sent; run this again",
        plan.name
    );
    let key = record_key(&plan.name, 0);
    let is_ours = store.save_json(&key, &record)?;
    let now = now.reload(store)?;
    now.unreadable.get(&plan.name).cloned().map_or(Ok(()), Err)?;
    // One that is not listed was removed before its record had arrived, or since.
    let Some(whole) = now.get(&plan.name) else { bail!(Removed) };
    // The other node may be able to read more of a copy.
    ensure!(is_ours || plan.kind == Kind::Copy || whole.digest == digest, Damaged::contents(&key));
    // Without it, a record that goes missing would look like a sender that was killed just before it.
    let _is_new = store.create(&receipt_key(&plan.name), &format::compress(b"{}")?)?;
    Ok(whole.clone())
}

/// Returns the layer, the backup's digest, and how many blocks of a copy were unreadable.
fn send_layer(
    store: &Store,
    catalogue: &Catalogue,
    plan: &Plan,
    (source, has_base): (&impl Source, bool),
    activity: &Activity,
) -> Result<(Layer, Digest, u64)> {
    let (folder, mut unreadable_blocks) = (plan.folder(), 0);
    let base = plan.base.as_ref().and_then(|it| catalogue.get(it));
    let shared_blocks = base.map_or(0, |it| it.plan.size_bytes / BLOCK as u64);
    let [in_old, in_new] = [shared_blocks; 2].map(Named::below);
    let mut read = |since, put: &mut dyn FnMut(u64, &[u8]) -> Result<()>| {
        source.read(&plan.source, since, &mut |blocks, found| {
            activity.has_read()?;
            in_new.add(&blocks);
            match found {
                Found::Data(data) => put(blocks.start, data)?,
                Found::Zeros => {}
                Found::Unreadable if plan.kind == Kind::Copy => {
                    unreadable_blocks += blocks.end - blocks.start
                }
                Found::Unreadable => bail!(Unreadable(blocks.start * BLOCK as u64)),
            }
            Ok(())
        })
    };
    let Some(base) = base else {
        let (layer, digest) = write_layer(store, &folder, false, |packer| {
            read(None, &mut |first, data| packer.put(first, data))
        })?;
        return Ok((layer, digest, unreadable_blocks));
    };
    let since = Some(base.plan.source.as_str()).filter(|_| has_base);
    let (layer, digest) = std::thread::scope(|scope| {
        let mut comparison = match since {
            Some(old) => Comparison::with_snapshot(scope, source, [old, &plan.source], &in_old),
            None => {
                let sweep = read::sweep(store, catalogue, &base.plan.name, Reading::Sums)?;
                Comparison::with_target(sweep)
            }
        };
        let (layer, _) = write_layer(store, &folder, true, |packer| {
            read(since, &mut |first, data| comparison.put(packer, first, data))?;
            comparison.pass_to(packer, u64::MAX)
        })?;
        let unread = since.map_or(Digest(0), |_| base.digest.minus(comparison.removed));
        anyhow::Ok((layer, unread.plus(comparison.added)))
    })?;
    ensure!(since.is_none() || in_old.total() == in_new.total(), UnusableBase);
    Ok((layer, digest, unreadable_blocks))
}

fn send_files(
    store: &Store,
    catalogue: &Catalogue,
    plan: &Plan,
    files: &[(String, Vec<u8>)],
) -> Result<Vec<File>> {
    // Only the base's pieces are sure to outlast this.
    let base = plan.base.iter().filter_map(|it| catalogue.get(it));
    let pieces = base.flat_map(|it| &it.files).flat_map(|it| &it.pieces);
    let known =
        HashMap::<_, _>::from_iter(pieces.filter_map(|it| Some((&it[it.rfind('/')?..], it))));
    let piece = |piece: &[u8]| match known.get(format::key_of("", piece).as_str()) {
        Some(&key) => Ok(key.clone()),
        None => store.save(&plan.folder(), piece),
    };
    let file = |(name, contents): &(String, Vec<u8>)| {
        let pieces = contents.chunks(PIECE_BYTES).map(piece).collect::<Result<_>>()?;
        Ok(File { name: name.clone(), pieces })
    };
    files.iter().map(file).collect()
}
