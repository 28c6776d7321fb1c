//! Makes up a full store in its steady state: the whole map, the recent changes and the marks, but no
//! data. So every block of it reads as damaged until it is written.

use twox_hash::XxHash3_64;

use super::build::{Builder, first_superblock};
use crate::contents::change::{Change, Written};
use crate::contents::versions::Versions;
use crate::contents::{Contents, Cursor};
use crate::disk::{Disk, File};
use crate::entry::{Data, Location, Slot, narrow};
use crate::format::RING_START;
use crate::opening::run_all;
use crate::{Mark, OpenError, Set, Tuning, VersionId, page};

#[derive(Clone, Default)]
pub struct Forgery {
    pub volume_blocks: u32,
    /// The slots are in no order, as after a conversion.
    pub is_scattered: bool,
    /// For each further version, in about how many blocks it differs. Those are its changed ones.
    pub differing: Vec<u32>,
    /// Writes that the sweep has yet to merge.
    pub recent: u32,
}

fn random(kind: u64, number: u32) -> u32 {
    narrow(XxHash3_64::oneshot(&(kind << 32 | u64::from(number)).to_le_bytes()) >> 32)
}

pub fn forge(disk: &mut dyn Disk, forgery: &Forgery, tuning: &Tuning) -> Result<(), OpenError> {
    const STRIDE: u64 = 2_654_435_761;
    let blocks = forgery.volume_blocks;
    let (newest, others) = (VersionId(forgery.differing.len() as u64), (1..).map(VersionId));
    let versions = Versions {
        newest,
        others: others.clone().take(forgery.differing.len()).collect(),
        ..Versions::default()
    };
    let mut builder = Builder::new(disk, first_superblock(1, blocks), versions, tuning);
    let file_slots = u64::from(tuning.paging.file_slots);
    let slot = |index: u64| match index + u64::from(RING_START) {
        index if index < file_slots => Slot::at(File::Blocks, narrow(index)),
        index => Slot::at(File::MoreBlocks, narrow(index - file_slots)),
    };
    let (mut used, mut views, mut row) = (u64::from(blocks), Vec::new(), Vec::new());
    for block in 0..blocks {
        let home = if forgery.is_scattered {
            u64::from(block) * STRIDE % u64::from(blocks)
        } else {
            block.into()
        };
        let home = Data { at: Location::Home(slot(home)), checksum: random(0, block) };
        views.clear();
        views.push((VersionId(0), Some(home)));
        for (version, &count) in others.clone().zip(&forgery.differing) {
            let differs =
                (u64::from(random(version.0, block)) * u64::from(blocks)) >> 32 < count.into();
            views.push((
                version,
                Some(if differs { Data { at: Location::Away(slot(used)), ..home } } else { home }),
            ));
            if differs {
                builder.contents.sets.get_mut(Set::Changed(version)).insert(block);
                used += 1;
            }
        }
        page::make_row(block, &views, views.len(), &mut row);
        builder.push(&row)?;
    }
    let (contents, end) = (&mut builder.contents, used + u64::from(forgery.recent));
    for (units, from) in [(&mut contents.reserved, 0), (&mut contents.free, used)] {
        let [from, end] = [from, end].map(|it| it + u64::from(RING_START));
        units[File::Blocks] = (narrow(from.min(file_slots))..narrow(end.min(file_slots))).into();
        units[File::MoreBlocks] = (narrow(from.saturating_sub(file_slots))
            ..narrow(end.saturating_sub(file_slots)))
            .into();
    }
    add_recent(contents, forgery.recent);
    let mut superblock = builder.finish()?;
    run_all(disk, superblock.rewrite_durably(1))
}

/// The sweep is at block 0. So the older a write is, the nearer to that it must be, or it would be gone.
fn add_recent(contents: &mut Contents, count: u32) {
    let (length, blocks) = (2 * u64::from(count), u64::from(contents.volume_blocks));
    let zones = length.div_ceil(contents.geometry().zone_blocks.into());
    contents.recent.zones.extend(&Vec::from_iter(0..narrow(zones)));
    for position in 0..length {
        let block = (u64::from(random(u32::MAX.into(), narrow(position))) * blocks) >> 32;
        if block * length < position * blocks {
            let written = Written { version: contents.volume(), block: narrow(block), checksum: 0 };
            contents.apply(
                &Change::Put(written, Mark::Common),
                &mut Cursor { commit: position, data: position },
            );
        }
    }
}
