//! Reads one backup, for a restore.

use std::io::{Read, Seek, Write};

use anyhow::{Context, Result, ensure};

use crate::catalogue::Catalogue;
use crate::format::{BLOCK, Digest, File, Layer, Record};
use crate::in_parallel;
use crate::store::{Damaged, Store, is_plain};
use crate::sweep::{Reading, Sweep, lacks_room, temporary_folder};

pub(crate) fn sweep<'a>(
    store: &'a Store,
    catalogue: &Catalogue,
    name: &str,
    reading: Reading,
) -> Result<Sweep<'a>> {
    Ok(Sweep::new(store, layers(store, catalogue, name)?, reading))
}

fn layers(store: &Store, catalogue: &Catalogue, name: &str) -> Result<Vec<Layer>> {
    in_parallel(&catalogue.chain(name)?, |it| store.layer(it))
}

/// Visits its data with each offset, in order. The rest is zeros. Only `Ok` says that all was right.
pub fn image(
    store: &Store,
    catalogue: &Catalogue,
    record: &Record,
    mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<()> {
    let (name, mut catalogue) = (&record.plan.name, catalogue.clone());
    let (mut digest, mut position) = (Digest(0), 0);
    loop {
        let mut read_rest = || {
            let mut layers = layers(store, &catalogue, name)?;
            layers.iter_mut().for_each(|it| it.packs.retain(|it| it.blocks.end > position));
            let mut sweep = Sweep::new(store, layers, Reading::Data);
            while let Some(stretch) = sweep.next_stretch()? {
                let stretch = stretch.start.max(position)..stretch.end;
                if stretch.is_empty() {
                    continue;
                }
                if let Some(data) = sweep.top(&stretch)? {
                    digest = digest.plus(Digest::of_blocks(stretch.start, &data));
                    visit(stretch.start * BLOCK as u64, &data)?;
                }
                position = stretch.end;
            }
            Ok(())
        };
        let Err(damage) = Damaged::catch(read_rest())? else { break };
        // A prune may have merged its layers meanwhile. They then give the same blocks.
        let now = Catalogue::load_chain(store, name)?;
        let form = |it: &Catalogue| {
            it.chain(name).ok().map(|it| Vec::from_iter(it.iter().map(|it| it.layer.clone())))
        };
        ensure!(form(&now).is_some() && form(&now) != form(&catalogue), damage);
        catalogue = now;
    }
    ensure!(digest == record.digest, differs());
    Ok(())
}

pub(crate) fn differs() -> Damaged {
    Damaged("it restores to other data than the depot read".into())
}

/// Its contents. A large one waits on disk, since a record may name any number of pieces.
pub fn file(store: &Store, file: &File) -> Result<impl Read + use<>> {
    const IN_MEMORY_BYTES: usize = 32 << 20;
    const AT_ONCE: usize = 64;
    ensure!(is_plain(&file.name), Damaged(format!("{:?} is no file's name", file.name)));
    let mut contents = tempfile::spooled_tempfile_in(IN_MEMORY_BYTES, temporary_folder());
    for pieces in file.pieces.chunks(AT_ONCE) {
        let bytes = in_parallel(pieces, |key| store.load_piece(key))?.concat();
        contents.write_all(&bytes).with_context(lacks_room)?;
    }
    contents.rewind()?;
    Ok(contents)
}
