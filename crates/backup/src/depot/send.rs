//! Sends one planned backup. It keeps no state, so either node can go on from what is at the target.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Result, bail, ensure};

use crate::catalogue::Catalogue;
use crate::format::{
    self, BEGUN, BLOCK, Digest, File, JSON, Kind, Plan, Record, SENT_RECORDS, SUM,
};
use crate::packer::{Packer, write_layer};
use crate::read;
use crate::store::Store;
use crate::sweep::{Reading, Sweep};

/// A file that only grows sends only its last piece again.
const PIECE_BYTES: usize = 128 << 10;

/// Of data, or else zeros.
type Visit<'a> = &'a mut dyn FnMut(Range<u64>, Option<&[u8]>) -> Result<()>;

pub(crate) enum Found<'a> {
    Data(&'a [u8]),
    Zeros,
    Unreadable,
}

pub(crate) trait Source {
    /// A snapshot or a copy, in order: all of its data, or where it differs from the snapshot `since`.
    fn read(
        &self,
        id: &str,
        since: Option<&str>,
        visit: &mut dyn FnMut(Range<u64>, Found) -> Result<()>,
    ) -> Result<()>;
}

#[derive(Debug, thiserror::Error)]
#[error("the volume's byte {0} is unreadable, so it gives no whole backup; see `twinvol status`")]
pub(crate) struct Unreadable(u64);

pub(crate) fn begin(store: &Store, plan: &Plan) -> Result<()> {
    store.save_json(&format!("{BEGUN}/{}{JSON}", plan.name), plan)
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
) -> Result<Record> {
    let (base, folder) = (plan.base.as_ref().and_then(|it| catalogue.get(it)), plan.folder());
    let mut unreadable_blocks = 0;
    let mut read = |since, visit: Visit| {
        source.read(&plan.source, since, &mut |blocks, found| match found {
            Found::Data(data) => visit(blocks, Some(data)),
            Found::Zeros => visit(blocks, None),
            Found::Unreadable if plan.kind == Kind::Copy => {
                unreadable_blocks += blocks.end - blocks.start;
                visit(blocks, None)
            }
            Found::Unreadable => bail!(Unreadable(blocks.start * BLOCK as u64)),
        })
    };
    // What stays of the base, and the snapshot that shows the rest.
    let known = match base {
        None => Some((Digest(0), None)),
        Some(base) if has_base => overwritten(source, &base.plan.source, &plan.source)?
            .map(|it| (base.digest.minus(it), Some(base.plan.source.as_str()))),
        Some(_) => None,
    };
    let (layer, digest) = if let Some((stays, since)) = known {
        let (layer, added) = write_layer(store, &folder, base.is_some(), |packer| {
            read(since, &mut |blocks, data| match data {
                Some(data) => packer.put(blocks.start, data),
                None => packer.zero(blocks),
            })
        })?;
        (layer, stays.plus(added))
    } else {
        let base = &base.expect("or nothing would be unknown").plan.name;
        let sweep = read::sweep(store, catalogue, base, Reading::Sums)?;
        let mut comparison =
            Comparison { sweep, stretch: 0..0, sums: Vec::new(), digest: Digest(0) };
        let (layer, _) = write_layer(store, &folder, true, |packer| {
            read(None, &mut |blocks, data| {
                let mut each = blocks.zip(data.unwrap_or_default().chunks(BLOCK));
                each.try_for_each(|(number, block)| comparison.put(packer, number, block))
            })?;
            comparison.pass_to(packer, u64::MAX)
        })?;
        (layer, comparison.digest)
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
    let key = format!("{SENT_RECORDS}/{}{JSON}", plan.name);
    let now = catalogue.reload(store)?;
    if let Some(whole) = now.get(&plan.name) {
        return Ok(whole.clone());
    }
    let present = HashSet::<String>::from_iter(store.list(&folder)?.into_iter().map(|it| it.key));
    let mut keys = layer.packs.iter().flat_map(|it| [&it.data, &it.sums]);
    let is_all_there = keys.all(|it| present.contains(it)) && present.contains(&record.layer);
    ensure!(
        now.begun.contains_key(&plan.name) && is_all_there,
        "a part of backup {} was deleted while it was sent; run this again",
        plan.name
    );
    store.save_json(&key, &record)?;
    Ok(record)
}

/// The total of the sums that `old` has where `new` differs. `None` if one of them is unreadable.
fn overwritten(source: &impl Source, old: &str, new: &str) -> Result<Option<Digest>> {
    let mut total = Some(Digest(0));
    source.read(old, Some(new), &mut |blocks, found| {
        match found {
            Found::Data(data) => {
                total = total.map(|it| it.plus(Digest::of_blocks(blocks.start, data)))
            }
            Found::Zeros => {}
            Found::Unreadable => total = None,
        }
        Ok(())
    })?;
    Ok(total)
}

/// Finds the changes without the base's snapshot, by the sums that are at the target.
struct Comparison<'a> {
    sweep: Sweep<'a>,
    /// What is left of the base's next stretch of data, and all of that stretch's sums.
    stretch: Range<u64>,
    sums: Vec<u8>,
    digest: Digest,
}

impl Comparison<'_> {
    /// The source has zeros from its last block up to this one.
    fn pass_to(&mut self, packer: &mut Packer, number: u64) -> Result<()> {
        loop {
            let end = number.clamp(self.stretch.start, self.stretch.end);
            packer.zero(std::mem::replace(&mut self.stretch.start, end)..end)?;
            if !self.stretch.is_empty() {
                return Ok(());
            }
            let Some(stretch) = self.sweep.next_stretch()? else { return Ok(()) };
            if let Some(sums) = self.sweep.top(&stretch)? {
                (self.sums, self.stretch) = (sums.into(), stretch);
            }
        }
    }

    fn put(&mut self, packer: &mut Packer, number: u64, block: &[u8]) -> Result<()> {
        self.pass_to(packer, number)?;
        let (new, mut old) = (format::sum(number, block), Digest(0));
        if self.stretch.contains(&number) {
            let at = self.sums.len() - usize::try_from(self.stretch.end - number)? * SUM;
            old = Digest::of_sums(&self.sums[at..][..SUM]);
            self.stretch.start += 1;
        }
        self.digest = self.digest.plus(new);
        if new == old { Ok(()) } else { packer.put(number, block) }
    }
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
