//! Sitting beside a node through the storm: measuring it, and killing it when the plan says so.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use twinvol_drill::disk::Unflushed;

use super::Room;
use super::story::{Event, Story};
use super::usage::{self, Reading};
use crate::clock::{Clock, floor};
use crate::outcome::{Breach, Outcome, Slot};

const SIZE_SAMPLES: u32 = 8;
/// How long after a heal a victim's resync is waited for.
const AMBUSH_SECONDS: f64 = 3.0;
const DOWN_SECONDS: f64 = 0.3;
/// For a flush, in which the most is at stake.
const FLUSH_WAIT: Duration = Duration::from_millis(50);
const MAX_CRASHES: u64 = 10;

#[derive(Clone, Copy)]
enum Duty {
    BeginSlots,
    EndSlot,
    BeginIdle,
    EndIdle(usize),
    MeasureSize,
    Kill,
    LosePower,
}

impl Room {
    fn duties(&self) -> Vec<(f64, Duty)> {
        let (timeline, storm) = (&self.timeline, &self.timeline.storm);
        let mut duties = vec![(0.0, Duty::BeginSlots)];
        let slot_ends = (1..=timeline.slot(timeline.end)).map(|n| n as f64 * timeline.slot_seconds);
        duties.extend(slot_ends.map(|end| (end, Duty::EndSlot)));
        for (index, idle) in timeline.idle.iter().enumerate() {
            duties.extend([(idle.start, Duty::BeginIdle), (idle.end, Duty::EndIdle(index))]);
        }
        // Each starts a process, so the rooms of one machine take turns.
        let turn = f64::from(self.pair) / f64::from(self.plan.pairs);
        let step = (storm.end - storm.start) / f64::from(SIZE_SAMPLES);
        let samples = (0..SIZE_SAMPLES).map(|n| storm.start + (f64::from(n) + turn) * step);
        duties.extend(samples.map(|time| (time, Duty::MeasureSize)));
        let kills = self.role.kills.iter().filter(|(victim, _)| *victim == self.side);
        duties.extend(kills.map(|&(_, heal)| (heal, Duty::Kill)));
        let losses = self.role.power_losses.iter().filter(|(victim, _)| *victim == self.side);
        duties.extend(losses.map(|&(_, time)| (time, Duty::LosePower)));
        duties.sort_by(|one, other| one.0.total_cmp(&other.0));
        duties
    }

    pub(super) fn watch(
        &self,
        clock: Clock,
        story: &mut Story,
        has_diverged: &AtomicBool,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let Outcome { figures, breaches, .. } = outcome;
        let (mut slot_began, mut idle_began) = (None, None);
        let read = || Reading::of(&self.node, clock.now());
        for (time, duty) in self.duties() {
            clock.sleep_until(time);
            story.catch_up();
            has_diverged.store(story.first(Event::Diverged).is_some(), Ordering::Relaxed);
            if let Some(status) = self.node.exit_status()
                && breaches.count(Breach::Crash) < MAX_CRASHES
            {
                let last_words = self.node.log_tail(3);
                breaches.add(Breach::Crash, format!("by {time:.0} s, {status}: {last_words}"));
                story.events.push((clock.now(), Event::Killed));
                self.node.spawn();
            }
            match duty {
                Duty::BeginSlots => slot_began = read(),
                Duty::EndSlot => {
                    let now = read();
                    let cpu_seconds = now.map_or(0.0, |now| now.cpu_seconds_since(slot_began));
                    figures.slots.push(Slot {
                        cpu_millis: floor(cpu_seconds * 1000.0 + 0.5),
                        rss_kib: now.map_or(0, |now| now.rss_bytes >> 10),
                        ..Slot::default()
                    });
                    slot_began = now;
                }
                Duty::BeginIdle => idle_began = read(),
                Duty::EndIdle(index) => {
                    figures.idle[index] =
                        read().zip(idle_began).map(|(now, then)| now.cost_since(then));
                }
                Duty::MeasureSize => figures.sizes.extend(usage::size(&self.node, time)),
                Duty::Kill => {
                    figures.kills += 1;
                    figures.kills_mid_resync += u64::from(self.kill_in_resync(clock, time, story));
                }
                Duty::LosePower => {
                    figures.power_losses += 1;
                    figures.power_losses_with_stakes += u64::from(self.lose_power(clock, story)?);
                }
            }
        }
        story.catch_up();
        Ok(())
    }

    /// Half of the sectors that were not flushed are lost. Says whether there were any.
    fn lose_power(&self, clock: Clock, story: &mut Story) -> Result<bool> {
        let disk = self.disk.as_ref().context("this disk cannot lose its power")?;
        disk.hang_in_flush(0, FLUSH_WAIT);
        let killed = clock.now();
        self.node.begin_kill();
        let at_stake = disk.lose_power(Unflushed::SectorsKept(0.5), &mut fastrand::Rng::new());
        self.node.retire();
        story.catch_up();
        story.events.push((killed, Event::Killed));
        disk.power_on()?;
        clock.sleep_until(killed + DOWN_SECONDS);
        self.node.spawn();
        Ok(at_stake > 0)
    }

    /// A small resync can be quicker than the kill. Says whether the node died before it was level.
    fn kill_in_resync(&self, clock: Clock, heal: f64, story: &mut Story) -> bool {
        while !matches!(story.last(), Some(Event::Mirroring | Event::Level))
            && clock.now() < heal + AMBUSH_SECONDS
        {
            std::thread::sleep(Duration::from_millis(1));
            story.catch_up();
        }
        let killed = clock.now();
        self.node.kill();
        story.catch_up();
        let was_resyncing = story.last() == Some(Event::Mirroring);
        story.events.push((killed, Event::Killed));
        clock.sleep_until(killed + DOWN_SECONDS);
        self.node.spawn();
        was_resyncing
    }
}
