//! What an operator's decision must make of a round that ended diverged.

use twinvol_load::SECTORS_PER_BLOCK;

use super::timeline::Timeline;
use super::writes::{Write, Writes};
use crate::record::{Ending, Image, NEVER, NODES, Node, Round, peer};

pub struct Aftermath {
    /// What the volume must become.
    image: Image,
    /// In a merge, a block that was in flight may rightly come from either side.
    alternative: Image,
    /// The loser's volume, which its copy must show.
    pub losers_image: Image,
    /// The volume gives up a block that the loser certainly wrote.
    pub copy_owed: bool,
    /// The first sector of each block that each node certainly wrote.
    pub written: [Vec<u32>; 2],
}

impl Aftermath {
    /// The first sector of the first block that is not what the decision must make of it.
    pub fn wrong_in(&self, volume: &Image) -> Option<usize> {
        const BLOCK: usize = SECTORS_PER_BLOCK as usize;
        (0..volume.len()).step_by(BLOCK).find(|&first| {
            let differs = |image: &Image| image[first..][..BLOCK] != volume[first..][..BLOCK];
            differs(&self.image) && differs(&self.alternative)
        })
    }
}

/// `None` unless the round ended diverged. `copy_made` says whether the decision left a copy; a
/// merge that leaves none has claimed that nothing overlaps.
pub fn aftermath(round: &Round, winner: Node, merge: bool, copy_made: bool) -> Option<Aftermath> {
    let Ending::Diverged { images } = &round.ending else { return None };
    let loser = peer(winner);
    let timeline = Timeline::new(round);
    let writes = Writes::new(round, &timeline);

    let alone_from = writes.both_wrote_alone().unwrap_or([NEVER; 2]);
    let is_unknown_to_peer = |write: &Write, sector: u32| {
        let (from, theirs) = (alone_from[write.node], images[peer(write.node)][sector as usize]);
        write.start > from
            || (write.alone_in.is_some() && write.end >= from)
            || writes.written_by(sector, theirs, NEVER) < Some(write.start)
    };
    let certainly_wrote = |node: Node, sector: u32| {
        let block = sector / SECTORS_PER_BLOCK;
        let is_own =
            |w: &&Write| w.node == node && w.acknowledged.is_some() && w.span.contains(&sector);
        let mut own = writes.to_block(block).filter(is_own);
        own.any(|write| is_unknown_to_peer(write, sector) && writes.changes(write, block))
    };
    // A node that began outdated differs from its peer in blocks that this round never wrote.
    let began_level = round.opening.outdated.iter().all(Option::is_none);
    let mut maybe_wrote = NODES.map(|_| vec![!began_level; images[0].len()]);
    for write in writes.all.iter().filter(|write| write.shared == NEVER) {
        maybe_wrote[write.node][write.span.start as usize..write.span.end as usize].fill(true);
    }

    let mut image = images[winner].clone();
    let mut alternative = image.clone();
    let mut copy_owed = false;
    let mut written = [Vec::new(), Vec::new()];
    for first in
        (0..).step_by(SECTORS_PER_BLOCK as usize).take_while(|&s| (s as usize) < images[0].len())
    {
        let block = first as usize..(first + SECTORS_PER_BLOCK) as usize;
        let wrote =
            NODES.map(|n| (first..first + SECTORS_PER_BLOCK).any(|s| certainly_wrote(n, s)));
        NODES.into_iter().filter(|&node| wrote[node]).for_each(|node| written[node].push(first));
        let losers = &images[loser][block.clone()];
        if !merge || wrote[winner] {
            copy_owed |= wrote[loser];
            continue;
        }
        alternative[block.clone()].copy_from_slice(losers);
        if wrote[loser] && !(copy_made && maybe_wrote[winner][block.clone()].contains(&true)) {
            image[block].copy_from_slice(losers);
        }
    }

    Some(Aftermath { image, alternative, losers_image: images[loser].clone(), copy_owed, written })
}
