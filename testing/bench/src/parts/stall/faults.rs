//! What each case does to a pair.

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use twinvol_rig::{Link, Side};

use super::site::{Layout, Site};
use crate::load::now;

const SINGLE: Duration = Duration::from_secs(2);
/// Setting and lifting a fault take some time too, and a blip must stay under 500 ms.
const BLIP: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    Cut,
    /// Only what the writer sends is lost
    CutOut,
    /// Only what its peer sends is lost
    CutIn,
    Kill,
    /// A cut, with as many generations as a node remembers
    FullHistory,
    /// Down and up for 50 to 300 ms each
    Flaps,
    /// Down for a second, and up for one to three
    SlowFlaps,
    /// Down for 5 to 150 ms, about once a second
    Blips,
    /// That percentage of the packets, each way
    Loss1,
    Loss5,
    Loss20,
    Loss30,
    /// 100 kB/s
    Trickle,
    /// 100 Mbit/s
    Narrow,
    /// Cuts, losses and rates of any size, one after another
    Random,
    /// The peer's process stands still
    Freeze,
    /// For 20 to 400 ms at a time
    PeerDiskLimps,
    PeerDiskHangs,
    OwnDiskHangs,
    TwoWritersCut,
    /// 400 ms
    TwoWritersBlip,
    /// 5% of the packets
    TwoWritersLoss,
    /// The first of two paths
    PathCut,
    /// Each of two paths in turn
    PathFlaps,
}
use Case::*;

impl Case {
    pub(super) fn is_the_links(self) -> bool {
        !matches!(self, Kill | FullHistory | Freeze | PeerDiskLimps | PeerDiskHangs | OwnDiskHangs)
    }

    pub(super) fn has_two_writers(self) -> bool {
        matches!(self, TwoWritersCut | TwoWritersBlip | TwoWritersLoss)
    }

    pub(super) fn layout(self, writer: Side, has_long_timer: bool) -> Layout {
        let faulty_disk = match self {
            PeerDiskLimps | PeerDiskHangs => Some(writer.other()),
            OwnDiskHangs => Some(writer),
            _ => None,
        };
        let has_single_packets = matches!(
            self,
            Loss1 | Loss5 | Loss20 | Loss30 | Trickle | Narrow | Random | TwoWritersLoss
        );
        Layout {
            has_long_timer,
            has_single_packets,
            has_two_paths: matches!(self, PathCut | PathFlaps),
            faulty_disk,
        }
    }

    /// Returns once the fault has ended.
    pub(super) fn strike(
        self,
        site: &Site,
        writer: Side,
        lasting: Duration,
        dice: &mut Rng,
    ) -> Result<()> {
        let (link, peer, until) =
            (site.pair.link(), site.pair.node(writer.other()), now() + lasting);
        let hold = |fault: &dyn Fn(), length| {
            fault();
            sleep(length);
            link.heal();
        };
        let mut flap = |down: Range<u64>, up: Range<u64>| {
            hold(&|| link.cut(), draw(dice, &down));
            while now() < until {
                sleep(draw(dice, &up));
                hold(&|| link.cut(), draw(dice, &down));
            }
        };
        match self {
            Cut | FullHistory | TwoWritersCut | PathCut => hold(&|| link.cut(), SINGLE),
            CutOut => hold(&|| link.cut_from(writer), SINGLE),
            CutIn => hold(&|| link.cut_from(writer.other()), SINGLE),
            TwoWritersBlip => hold(&|| link.cut(), BLIP),
            Flaps => flap(50..300, 50..300),
            SlowFlaps => flap(900..1100, 1000..3000),
            Blips => flap(5..150, 500..1500),
            Loss1 => hold(&|| link.lose(1), lasting),
            Loss5 | TwoWritersLoss => hold(&|| link.lose(5), lasting),
            Loss20 => hold(&|| link.lose(20), lasting),
            Loss30 => hold(&|| link.lose(30), lasting),
            Trickle => hold(&|| link.narrow(100), lasting),
            Narrow => hold(&|| link.narrow(12_500), lasting),
            Random => {
                while now() < until {
                    strike_at_random(link, dice);
                    sleep(Duration::from_millis(5 << dice.u32(..9)));
                }
                link.heal();
            }
            PathFlaps => {
                while now() < until {
                    for cut in [Link::cut, Link::cut_lan] {
                        sleep(draw(dice, &(1000..2000)));
                        hold(&|| cut(link), draw(dice, &(5..1000)));
                    }
                }
            }
            Kill => {
                peer.kill();
                sleep(SINGLE);
                peer.spawn();
            }
            Freeze => {
                ensure!(peer.pause(), "the peer did not stop");
                sleep(SINGLE);
                peer.resume();
            }
            PeerDiskHangs | OwnDiskHangs => site.hang_disk(lasting)?,
            PeerDiskLimps => {
                while now() < until {
                    site.hang_disk(draw(dice, &(20..400)))?;
                }
            }
        }
        Ok(())
    }
}

fn draw(dice: &mut Rng, millis: &Range<u64>) -> Duration {
    Duration::from_millis(dice.u64(millis.clone()))
}

fn strike_at_random(link: &Link, dice: &mut Rng) {
    match dice.u8(..6) {
        0 => link.cut(),
        1 => link.cut_from(Side::BOTH[dice.usize(..2)]),
        2 => link.lose(1 << dice.u8(..7)),
        3 => link.narrow(50 << dice.u32(..10)),
        _ => link.heal(),
    }
}
