//! Makes one layer of several.

use std::collections::HashSet;

use anyhow::{Result, ensure};

use crate::format::{Digest, Layer, Pack};
use crate::packer::write_layer;
use crate::store::{Damaged, Store};
use crate::sweep::{Reading, Sweep};

/// A smaller pack is merged with its neighbours even if it has not changed.
const LEAST_REUSED_BYTES: u64 = if cfg!(test) { 1 } else { 256 << 10 };

/// The first is on top. Returns the key of a layer in `folder`, which has been read back and compared.
pub(super) fn merge(
    store: &Store,
    folder: &str,
    layers: Vec<Layer>,
    has_base: bool,
) -> Result<String> {
    let (new, reused) = write(store, folder, layers.clone(), has_base)?;
    let mut read_back = Sweep::new(store, vec![new.clone()], Reading::Check);
    while read_back.next_stretch()?.is_some() {}
    read_back.damage.pop().map_or(Ok(()), |it| Err(it.1))?;

    let mut layer = Layer { packs: [new.packs, reused].concat() };
    layer.packs.sort_by_key(|it| it.blocks.start);
    let (old, new) = (contents(store, layers)?, contents(store, vec![layer.clone()])?);
    let differs = Damaged(format!("the layer in {folder} differs from those that it was made of"));
    ensure!(old.0 == new.0 && (old.1 == new.1 || !has_base), differs);
    store.save(folder, &serde_json::to_vec(&layer)?)
}

/// The total of the sums of all that these layers show, and how many blocks they cover.
fn contents(store: &Store, layers: Vec<Layer>) -> Result<(Digest, u64)> {
    let (mut sweep, mut digest, mut blocks) =
        (Sweep::new(store, layers, Reading::Sums), Digest(0), 0);
    while let Some(stretch) = sweep.next_stretch()? {
        digest = digest.plus(Digest::of_sums(&sweep.top(&stretch)?.unwrap_or_default()));
        blocks += stretch.end - stretch.start;
    }
    Ok((digest, blocks))
}

/// Returns the new packs, and those of the last layer that no other touches, which are used as they are.
fn write(
    store: &Store,
    folder: &str,
    mut layers: Vec<Layer>,
    has_base: bool,
) -> Result<(Layer, Vec<Pack>)> {
    let bottom = layers.pop().expect("there are two or more").packs;
    let mut touched = HashSet::new();
    let mut upper = Sweep::new(store, layers.clone(), Reading::Sums);
    while let Some(stretch) = upper.next_stretch()? {
        let first = bottom.partition_point(|it| it.blocks.end <= stretch.start);
        let met = bottom[first..].iter().take_while(|it| it.blocks.start < stretch.end);
        touched.extend(met.map(|it| it.blocks.start));
    }
    let is_reused =
        |it: &Pack| it.bytes >= LEAST_REUSED_BYTES && !touched.contains(&it.blocks.start);
    let (reused, packs): (Vec<_>, _) = bottom.into_iter().partition(is_reused);
    layers.push(Layer { packs });

    let mut sweep = Sweep::new(store, layers, Reading::Data);
    let mut gaps = reused.iter().peekable();
    let (layer, _) = write_layer(store, folder, has_base, |packer| {
        while let Some(stretch) = sweep.next_stretch()? {
            while gaps.next_if(|it| it.blocks.start < stretch.start).is_some() {
                packer.end_pack()?;
            }
            match sweep.top(&stretch)? {
                Some(data) => packer.put(stretch.start, &data)?,
                None => packer.zero(stretch)?,
            }
        }
        Ok(())
    })?;
    Ok((layer, reused))
}
