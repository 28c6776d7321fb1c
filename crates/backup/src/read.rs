//! Reads one backup, for a restore.

use anyhow::{Result, ensure};

use crate::catalogue::Catalogue;
use crate::format::{BLOCK, Digest, File, Record};
use crate::in_parallel;
use crate::store::{Damaged, Store, is_plain};
use crate::sweep::{Reading, Sweep};

pub(crate) fn sweep<'a>(
    store: &'a Store,
    catalogue: &Catalogue,
    name: &str,
    reading: Reading,
) -> Result<Sweep<'a>> {
    let layers = in_parallel(&catalogue.chain(name)?, |it| store.layer(it))?;
    Ok(Sweep::new(store, layers, reading))
}

/// Visits its data with each offset, in order. The rest is zeros. Only `Ok` says that all was right.
pub fn image(
    store: &Store,
    catalogue: &Catalogue,
    record: &Record,
    mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut sweep = sweep(store, catalogue, &record.plan.name, Reading::Data)?;
    let mut digest = Digest(0);
    while let Some(stretch) = sweep.next_stretch()? {
        if let Some(data) = sweep.top(&stretch)? {
            digest = digest.plus(Digest::of_blocks(stretch.start, &data));
            visit(stretch.start * BLOCK as u64, &data)?;
        }
    }
    ensure!(digest == record.digest, differs());
    Ok(())
}

pub(crate) fn differs() -> Damaged {
    Damaged("it restores to other data than the depot read".into())
}

pub fn file(store: &Store, file: &File) -> Result<Vec<u8>> {
    ensure!(is_plain(&file.name), Damaged(format!("{:?} is no file's name", file.name)));
    Ok(in_parallel(&file.pieces, |key| store.load(key))?.concat())
}
