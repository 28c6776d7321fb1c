//! Taking back the early writes that their source has lost. They lie over answered writes, which must stay on
//! both disks. So the source sends those blocks, and one commit exchanges them. The nodes then meet again.

use twinvol_store::{BLOCK_BYTES, Block, BlockSet, Room, Set, Ticket};

use super::hello::Hello;
use crate::api::{Lane, LinkLoss};
use crate::out::Out;
use crate::reader::{Job, Lookup, Reader};
use crate::versions::{MAX_EARLY_BLOCKS, Versions};
use crate::wire::{EarlyMessage, Instead, Lost, require};

#[derive(Default)]
pub(crate) struct TakingBack {
    /// This node has asked, and takes no other step of the meeting.
    has_asked: bool,
    instead: Option<Box<Instead>>,
    /// The peer has, and the answer waits for that commit.
    is_asked: bool,
    answer: Option<(Ticket, Box<Instead>)>,
}

impl TakingBack {
    pub(super) fn has_begun(&self) -> bool {
        self.has_asked
    }

    /// Only a source that has all its acknowledged writes shows which were lost, and what was there before.
    pub(super) fn begin(&mut self, versions: &Versions, out: &mut Out, hellos: [&Hello; 2]) {
        let [ours, theirs] = hellos;
        let is_sound = ours.both_have_disks(theirs) && theirs.memo.has_watermark;
        let Some(lost) = versions.lost_early(&theirs.volume.tip).filter(|_| is_sound) else {
            return;
        };
        self.has_asked = true;
        if !out.offer(Lane::Control, EarlyMessage::Lost(Box::new(lost))) {
            self.instead = Some(Box::default());
        }
    }

    pub(crate) fn receive(
        &mut self,
        versions: &mut Versions,
        out: &Out,
        reader: &mut Reader,
        message: EarlyMessage,
    ) -> Result<(), LinkLoss> {
        match message {
            EarlyMessage::Lost(lost) => {
                require(!std::mem::replace(&mut self.is_asked, true) && lost.tip.is_sound())?;
                require(
                    lost.blocks.len() <= MAX_EARLY_BLOCKS && versions.is_in_volume(&lost.blocks),
                )?;
                let lookup = Lookup::Held(versions.volume(), lost.blocks.iter().collect());
                reader.look_up(versions, lookup, Job::Instead(out.link, lost));
            }
            EarlyMessage::Instead(instead) => {
                require(self.has_asked && instead.data.len() as u64 <= MAX_EARLY_BLOCKS)?;
                require(instead.data.iter().all(|(_, data)| data.len() == BLOCK_BYTES))?;
                self.instead = Some(instead);
            }
        }
        Ok(())
    }

    /// The source's disk has read those of the blocks that hold data.
    pub(crate) fn read(
        &mut self,
        versions: &Versions,
        Lost { blocks, tip }: Lost,
        read: Vec<Block>,
    ) {
        let newer = match versions.unsent_covers(&tip) {
            true => {
                blocks.intersection(versions.set(Set::Unsent)).union(&versions.doubt_beyond(&tip))
            }
            false => blocks.clone(),
        };
        let known = blocks.without(versions.set(Set::Unknown(versions.volume())));
        let zeros = known.clone().without(&BlockSet::from_iter(read.iter().map(|it| it.number)));
        let read = read.into_iter().filter(|it| known.contains(it.number));
        let data = read.filter_map(|it| Some((it.number, it.data?))).collect();
        self.answer = Some((versions.ticket(), Box::new(Instead { data, zeros, newer })));
    }

    pub(super) fn poll(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        theirs: Option<&Hello>,
    ) -> Result<(), LinkLoss> {
        if let Some((_, instead)) = self.answer.take_if(|it| versions.is_durable(it.0)) {
            out.send(Lane::Control, EarlyMessage::Instead(instead));
        }
        let Some((instead, theirs)) = self.instead.as_mut().zip(theirs) else { return Ok(()) };
        match versions.room(instead.data.len()) {
            Room::Yes => {}
            Room::Later => return Ok(()),
            Room::No => instead.data.clear(),
        }
        versions.take_back_early(&theirs.volume.tip, std::mem::take(instead));
        Err(LinkLoss::MeetAgain)
    }
}
