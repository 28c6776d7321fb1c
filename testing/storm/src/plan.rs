//! What happens when, and to which pair. Every room derives the same from the same plan.

use std::ops::Range;
use std::path::Path;

use anyhow::{Result, ensure};
use fastrand::Rng;
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use serde::{Deserialize, Serialize};
use twinvol_rig::Side;

use crate::clock::floor;

pub(crate) const VOLUME_BYTES: u64 = 4 << 40;
/// Bounds the size of an outcome.
const MAX_SLOTS: f64 = 300.0;
/// For the pair to find itself again, or for the load to get going.
const SETTLE_SECONDS: f64 = 3.0;
/// The least that is no blip, and the least that no cut is meant to interrupt.
pub(crate) const FULL_CUT_SECONDS: f64 = 1.2;
pub(crate) const FULL_HEAL_SECONDS: f64 = 1.5;

#[derive(clap::Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Schedule {
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(2..))]
    pub flaps: u32,
    /// From the first cut to the last heal
    #[arg(long, default_value_t = 600)]
    pub storm_seconds: u32,
    /// Of load before the storm, and again after it
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    pub calm_seconds: u32,
    /// Of each of the three spells in which an idle node's cost is measured
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(2..))]
    pub idle_seconds: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Leave out the lossy links, and the power losses, which need FUSE and loop devices
    #[arg(long)]
    pub plain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Rates {
    /// This many writes a second in all, the busiest pairs taking most.
    Uneven { total: f64 },
    /// Every tenth pair is busy.
    Each { usual: f64, busy: f64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub schedule: Schedule,
    /// The first `cut_pairs` of them flap.
    pub pairs: u16,
    pub cut_pairs: u16,
    pub rates: Rates,
    /// A pair's working set has a block for each write that it takes in this time.
    pub working_seconds: u32,
    /// The nodes' directories are on tmpfs, which has a stricter target.
    pub is_in_memory: bool,
}

/// One pair's part.
pub(crate) struct Role {
    pub is_cut: bool,
    /// Its link loses packets between the cuts, and half of those let some through.
    pub is_lossy: bool,
    /// By side.
    pub writes: [bool; 2],
    /// Of the whole pair.
    pub writes_per_second: f64,
    /// The size of the working set, a multiple of 8.
    pub blocks: usize,
    /// Who wins if the pair diverges.
    pub winner: Side,
    /// This node is killed in the resync that follows this heal.
    pub kills: Vec<(Side, f64)>,
    /// This node's disk loses its power at this time.
    pub power_losses: Vec<(Side, f64)>,
}

impl Role {
    pub(crate) fn both_write(&self) -> bool {
        self.writes == [true; 2]
    }

    /// The worst that befalls it.
    pub(crate) fn kind(&self) -> &'static str {
        match () {
            _ if self.both_write() => "two writers",
            _ if !self.power_losses.is_empty() => "power losses",
            _ if !self.kills.is_empty() => "kills",
            _ if self.is_lossy => "lossy link",
            _ if self.is_cut => "only cut",
            _ => "not cut",
        }
    }
}

pub(crate) struct Timeline {
    /// New and connected; new with the peer unreachable; after the storm.
    pub idle: [Range<f64>; 3],
    /// Makes the peer unreachable for the second idle spell.
    pub idle_cut: Range<f64>,
    pub load: Range<f64>,
    pub calm: Range<f64>,
    pub storm: Range<f64>,
    pub flaps: Vec<Range<f64>>,
    pub end: f64,
    /// Figures over time are kept for slots this long.
    pub slot_seconds: f64,
}

impl Timeline {
    pub(crate) fn slot(&self, time: f64) -> usize {
        floor(time / self.slot_seconds)
    }

    pub(crate) fn slots_within(&self, span: &Range<f64>) -> Range<usize> {
        self.slot(span.start) + 1..self.slot(span.end)
    }

    /// Each flap's cut, and when the heal that follows it ends.
    pub(crate) fn flaps_until_next(&self) -> impl Iterator<Item = (&Range<f64>, f64)> {
        self.flaps.iter().zip(self.flaps.iter().skip(1).map(|it| it.start).chain([self.end]))
    }

    pub(crate) fn cuts(&self) -> impl Iterator<Item = &Range<f64>> {
        std::iter::once(&self.idle_cut).chain(&self.flaps)
    }
}

fn is_busy(pair: u16) -> bool {
    pair.is_multiple_of(10)
}

pub(crate) fn is_in_memory(dir: &Path) -> Result<bool> {
    Ok(statfs(dir)?.filesystem_type() == TMPFS_MAGIC)
}

impl Plan {
    /// The pairs of one of `couples` of machines. Each gets its share of the busy and of the cut.
    pub(crate) fn pairs_of(&self, couple: usize, couples: usize) -> Vec<u16> {
        let mut pairs = Vec::from_iter(0..self.pairs);
        pairs.sort_by_key(|&pair| !is_busy(pair));
        pairs.into_iter().skip(couple).step_by(couples).collect()
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!((1..=self.pairs).contains(&self.cut_pairs), "cut between one pair and all");
        let Schedule { flaps, storm_seconds, .. } = self.schedule;
        ensure!(storm_seconds / flaps >= 3, "allow at least 3 seconds for each flap");
        Ok(())
    }

    pub(crate) fn timeline(&self) -> Timeline {
        let Schedule { idle_seconds, calm_seconds, storm_seconds, .. } = self.schedule;
        let [idle, calm, storm] = [idle_seconds, calm_seconds, storm_seconds].map(f64::from);
        let after = |earlier: f64, length: f64| earlier..earlier + length;
        let idle_cut = after(idle + 0.5, 1.5 + idle);
        let load_start = idle_cut.end + SETTLE_SECONDS;
        let before = after(load_start + SETTLE_SECONDS, calm);
        // The first cut must not stall the last writes of the calm.
        let storm = after(before.end + 1.0, storm);
        let load = load_start..storm.end + calm;
        let last_idle = after(load.end + SETTLE_SECONDS, idle);
        let end = last_idle.end;
        Timeline {
            idle: [0.0..idle, idle_cut.end - idle..idle_cut.end, last_idle],
            flaps: self.flaps(&storm),
            slot_seconds: (end / MAX_SLOTS).max(1.0),
            idle_cut,
            load,
            calm: before,
            storm,
            end,
        }
    }

    /// Of every five heals, one is so brief that the next cut catches pairs meeting, and one
    /// catches them resyncing. Every tenth cut is a blip, around the link's timeout.
    fn flaps(&self, storm: &Range<f64>) -> Vec<Range<f64>> {
        let mut rng = Rng::with_seed(self.schedule.seed);
        let mut between = |range: Range<f64>| range.start + rng.f64() * (range.end - range.start);
        let last = self.schedule.flaps - 1;
        // Each cut and heal is some seconds, plus a share of the time that is left over.
        let mut spells = Vec::new();
        for flap in 0..=last {
            let is_blip = flap % 10 == 4 && flap != last;
            spells.push(if is_blip {
                (between(0.2..0.9), 0.0)
            } else {
                (FULL_CUT_SECONDS, between(0.4..1.6))
            });
            spells.push(match flap % 5 {
                _ if flap == last => (0.0, 0.0),
                1 => (between(0.1..0.25), 0.0),
                2 => (between(0.25..0.8), 0.0),
                _ => (FULL_HEAL_SECONDS, between(0.6..1.6)),
            });
        }
        let spare = storm.end - storm.start - spells.iter().map(|spell| spell.0).sum::<f64>();
        let per_share = spare / spells.iter().map(|spell| spell.1).sum::<f64>();
        let mut now = storm.start;
        let mut next = |(seconds, share): (f64, f64)| {
            let start = now;
            now += seconds + share * per_share;
            start..now
        };
        let spells: Vec<_> = spells.into_iter().map(&mut next).collect();
        spells.into_iter().step_by(2).collect()
    }

    /// One in each third of the storm: the writer while it is alone, the other node just after a
    /// heal, and then both at once.
    fn power_losses(&self, pair: u16, writer: Side) -> Vec<(Side, f64)> {
        let mut rng = Rng::with_seed(self.schedule.seed + u64::from(pair));
        let flaps = self.timeline().flaps;
        let [alone, behind, both] = [0.0, 1.0, 2.0]
            .map(|third| &flaps[floor((third + rng.f64()) / 3.0 * flaps.len() as f64)]);
        let blackout = both.end + 1.5 * rng.f64();
        vec![
            (writer, alone.start.midpoint(alone.end)),
            (writer.other(), behind.end + 0.2 + 0.8 * rng.f64()),
            (writer, blackout),
            (writer.other(), blackout),
        ]
    }

    pub(crate) fn role(&self, pair: u16) -> Role {
        let is_cut = pair < self.cut_pairs;
        let writes_per_second = match self.rates {
            Rates::Each { usual, busy } => [usual, busy][usize::from(is_busy(pair))],
            Rates::Uneven { total } => {
                let weight = |pair: u16| f64::from(pair + 1).powf(-0.8);
                total * weight(pair) / (0..self.pairs).map(weight).sum::<f64>()
            }
        };
        // The periods 3, 7 and 11 share no factor with the busy pairs' 10, so all kinds combine.
        let winner = Side::BOTH[usize::from(pair % 3 == 1)];
        let both_write = pair % 11 == 2 || (!is_cut && pair == self.pairs - 1);
        let mut kills = Vec::new();
        if is_cut && !both_write && pair.is_multiple_of(7) {
            let flaps = self.timeline().flaps;
            let mut heals: Vec<f64> = flaps.iter().map(|flap| flap.end).step_by(5).collect();
            heals.extend(flaps.iter().skip(3).step_by(5).map(|flap| flap.end));
            Rng::with_seed(self.schedule.seed + u64::from(pair)).shuffle(&mut heals);
            kills.extend(Side::BOTH.into_iter().cycle().zip(heals).take(4));
            kills.sort_by(|one, other| one.1.total_cmp(&other.1));
        }
        let is_rough = is_cut && !self.schedule.plain;
        let loses_power = is_rough && !both_write && kills.is_empty() && pair % 20 == 3;
        Role {
            is_cut,
            is_lossy: is_rough && pair % 13 == 5,
            power_losses: if loses_power { self.power_losses(pair, winner) } else { Vec::new() },
            writes: Side::BOTH.map(|side| both_write || side == winner),
            writes_per_second,
            blocks: floor(writes_per_second * f64::from(self.working_seconds))
                .max(512)
                .next_multiple_of(8),
            winner,
            kills,
        }
    }
}
