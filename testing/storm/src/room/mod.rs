//! One room: a node, its client, and whoever watches both. It is the same on one machine as on many.

mod expected;
mod held;
mod load;
mod read_back;
mod story;
mod usage;
mod watch;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::thread;

use anyhow::{Result, ensure};
use twinvol_drill::disk::Disk;
use twinvol_load::Content;
use twinvol_rig::nbd::Address;
use twinvol_rig::{Namespace, Node, Settings, Side, join, run};

use self::load::{Load, Record, Write};
use self::story::{Event, Sending, Story, Summary};
use crate::clock::Clock;
use crate::hall::inside;
use crate::office::Listing;
use crate::outcome::{Breach, Figures, Outcome};
use crate::plan::{Plan, Role, Timeline, VOLUME_BYTES};
use crate::side_channel::SideChannel;

const AFTER_HEAL_SECONDS: f64 = 2.0;
/// A node notices a cut within this time, and a client notices a kill.
const NOTICE_SECONDS: f64 = 2.0;
/// Writes that a kill left unanswered are in doubt too, and the record does not list them.
const UNANSWERED_ALLOWANCE: usize = 256;
const MAX_PARTINGS: usize = 200;
const MAX_FREEZES: usize = 1000;

/// Where a room is.
pub(crate) struct Site {
    pub binary: PathBuf,
    pub dir: PathBuf,
    pub log: PathBuf,
    pub namespace: Option<Namespace>,
    pub peer_host: String,
    pub link_port: u16,
    pub side_channel_port: u16,
    pub admin_port: u16,
    pub config: Vec<String>,
    pub machine: u16,
}

pub(crate) struct Room {
    plan: Plan,
    timeline: Timeline,
    pair: u16,
    side: Side,
    role: Role,
    content: Content,
    node: Node,
    /// Only a node that is to lose its power has one of these, which is in memory.
    disk: Option<Disk>,
    side_channel: SideChannel,
    pub link_port: u16,
    admin_port: u16,
    machine: u16,
}

impl Drop for Room {
    fn drop(&mut self) {
        self.node.retire();
    }
}

fn overlaps(spells: &[Range<f64>], span: Range<f64>) -> bool {
    let next = spells.partition_point(|spell| spell.end <= span.start);
    spells.get(next).is_some_and(|spell| spell.start <= span.end)
}

impl Room {
    /// Makes a node and connects it to the other room's, before the clock reaches zero.
    pub(crate) fn set_up(
        plan: &Plan,
        pair: u16,
        side: Side,
        site: Site,
        by: Clock,
    ) -> Result<Room> {
        let open = || SideChannel::open(side, &site.peer_host, site.side_channel_port, by);
        let side_channel = inside(site.namespace.as_ref(), open)?;
        let theirs = side_channel.swap(&(plan.clone(), pair))?;
        ensure!(theirs == (plan.clone(), pair), "the other room was given another command");
        let role = plan.role(pair);
        let disk = (!role.power_losses.is_empty()).then(|| Disk::new(&site.dir)).transpose()?;
        let node = Node::new(Settings {
            binary: site.binary,
            log: site.log,
            volume: format!("depot-{pair}"),
            name: side.name().to_owned(),
            size_bytes: VOLUME_BYTES,
            listen: format!("0.0.0.0:{}", site.link_port),
            peer: format!("{}:{}", site.peer_host, site.link_port),
            nbd: Address::Unix(std::path::absolute(site.dir.with_extension("nbd"))?),
            dir: if disk.is_some() { site.dir.join("node") } else { site.dir },
            http: None,
            config: site.config,
            namespace: site.namespace,
        });
        let init = node.try_init();
        ensure!(init.succeeded(), "init failed: {}", init.stderr.trim());
        node.configure(&format!("admin = '0.0.0.0:{}'", site.admin_port));
        node.settings.config.iter().for_each(|toml| node.configure(toml));
        node.trust(side_channel.swap(&init.stdout)?.trim());
        node.spawn();
        let room = Room {
            plan: plan.clone(),
            timeline: plan.timeline(),
            pair,
            side,
            role,
            content: Content {
                salt: fastrand::Rng::with_seed(plan.schedule.seed ^ u64::from(pair) << 32)
                    .u64(..1 << 63),
            },
            node,
            disk,
            side_channel,
            link_port: site.link_port,
            admin_port: site.admin_port,
            machine: site.machine,
        };
        let state = room.wait_for(&["connected"], by.until(0.0));
        ensure!(state == "connected", "at the start it was {state}: {}", room.node.log_tail(2));
        Ok(room)
    }

    /// Admits the office's `key`. The office reaches this room at `host`.
    pub(crate) fn enrol(&self, key: &str, host: &str) -> Result<Listing> {
        let twinvol = |before: [&str; 2], after: &[&str]| {
            let Settings { binary, dir, .. } = &self.node.settings;
            let output = run(self.node.command(binary).args(before).arg(dir).args(after));
            ensure!(output.succeeded(), "{} failed: {}", before.join(" "), output.stderr.trim());
            Ok(output.stdout.trim().to_owned())
        };
        twinvol(["operator", "add"], &["office", key, "--read-only"])?;
        let line =
            twinvol(["fleet", "line"], &["--address", &format!("{host}:{}", self.admin_port)])?;
        Ok(Listing { pair: self.pair, side: self.side.index(), line })
    }

    pub(crate) fn run(self, clock: Clock) -> Outcome {
        let mut outcome = Outcome::new(&self.plan, self.pair, self.side, self.machine);
        outcome.trouble =
            self.run_and_check(clock, &mut outcome).err().map(|error| format!("{error:#}"));
        outcome.figures.check_seconds = clock.now() - self.timeline.end;
        outcome
    }

    fn run_and_check(&self, clock: Clock, outcome: &mut Outcome) -> Result<()> {
        let mut story = Story::open(&self.node.settings.log, clock)?;
        let has_diverged = &AtomicBool::new(false);
        let Room { role, side, timeline, content, .. } = self;
        let (side, content, uri) = (*side, *content, self.node.uri());
        let load = Load { role, side, timeline, clock, content, uri, has_diverged };
        let (watched, mut record) = thread::scope(|scope| {
            let loading = scope.spawn(|| load.run());
            (self.watch(clock, &mut story, has_diverged, outcome), join(loading))
        });
        let summary = story::summarise(&story.events, &timeline.load);
        self.measure(&record, &summary, &mut outcome.figures);
        outcome.figures.first_level_seconds =
            story.level_from(timeline.storm.end).map(|at| at - timeline.storm.end);
        outcome.figures.downs = story.downs();
        let flaps = timeline.flaps_until_next().filter(|_| role.is_cut);
        outcome.figures.recoveries =
            flaps.map(|(cut, next)| story::recovery(&story.events, cut, next)).collect();
        outcome.breaches.absorb(std::mem::take(&mut record.breaches));
        self.judge(&record, &story, outcome);
        watched?;
        let mut sendings = self.side_channel.swap(&summary.sendings)?;
        sendings.extend_from_slice(&summary.sendings);
        self.judge_amounts(&record, &sendings, outcome);
        self.check_ending(&record.expected, outcome)?;
        ensure!(!role.is_cut || summary.tally.splits > 0, "the cuts never separated it");
        Ok(())
    }

    fn measure(&self, record: &Record, summary: &Summary, figures: &mut Figures) {
        let timeline = &self.timeline;
        let after_heal = |flap: &Range<f64>| flap.end..flap.end + AFTER_HEAL_SECONDS;
        let after_heals = Vec::from_iter(timeline.flaps.iter().map(after_heal));
        let cuts = if self.role.is_cut { &timeline.flaps[..] } else { &[] };
        let held = held::spells(cuts, &summary.apart, &record.writes);
        for &Write { due, answered } in &record.writes {
            let latency = answered - due;
            if latency > figures.all.max_seconds() {
                figures.slowest_at = due;
            }
            figures.all.add(latency);
            figures.writes_in_time += u64::from(answered < timeline.load.end);
            if let Some(slot) = figures.slots.get_mut(timeline.slot(due)) {
                slot.latency.add(latency);
            }
            if timeline.calm.contains(&due) {
                figures.calm.add(latency);
            }
            if overlaps(&held, due..answered) {
                continue;
            }
            if latency > figures.unheld.max_seconds() {
                figures.slowest_unheld_at = due;
            }
            figures.unheld.add(latency);
            if overlaps(&summary.resyncing, due..due) {
                figures.resyncing.add(latency);
            }
            if overlaps(&after_heals, due..due) {
                figures.after_heals.add(latency);
            }
        }
        for (index, slot) in figures.slots.iter_mut().enumerate() {
            let [start, end] = [index, index + 1].map(|edge| edge as f64 * timeline.slot_seconds);
            slot.was_apart = overlaps(&summary.apart, start.midpoint(end)..start.midpoint(end));
            slot.was_resyncing = overlaps(&summary.resyncing, start..end);
        }
        figures.tally = summary.tally;
        if !self.role.is_cut {
            figures.partings = summary.partings.iter().take(MAX_PARTINGS).cloned().collect();
            figures.freezes = record.freezes().into_iter().take(MAX_FREEZES).collect();
        }
        figures.level_seconds = summary.level_since.map(|at| (at - timeline.storm.end).max(0.0));
        (figures.reads, figures.outage_seconds) = (record.reads, record.outage_seconds);
    }

    /// The promises that the log and the client's record decide.
    fn judge(&self, record: &Record, story: &Story, outcome: &mut Outcome) {
        let breaches = &mut outcome.breaches;
        for (broke, why) in &record.breaks {
            let explains = |&(time, event): &(f64, Event)| {
                event == Event::Killed && (time - broke).abs() < NOTICE_SECONDS
            };
            if !story.events.iter().any(explains) {
                breaches.add(Breach::FailedRequest, format!("at {broke:.2} s, {why}"));
            }
        }
        if let Some(time) = story.first(Event::Refilling) {
            breaches
                .add(Breach::FullCopy, format!("at {time:.2} s a disk was taken for old or empty"));
        }
        if self.role.both_write() {
            return;
        }
        if let Some(time) = story.first(Event::Diverged) {
            breaches.add(Breach::NeedlessDivergence, format!("at {time:.2} s, with one writer"));
        }
    }

    /// Whichever node sends, the one writer's record bounds how much it may.
    fn judge_amounts(&self, record: &Record, sendings: &[Sending], outcome: &mut Outcome) {
        if self.role.both_write() || !self.role.writes[self.side.index()] {
            return;
        }
        let answered_by = |time: f64| record.writes.partition_point(|write| write.answered < time);
        for (blocks, apart) in sendings {
            let writes =
                answered_by(apart.end + NOTICE_SECONDS) - answered_by(apart.start - NOTICE_SECONDS);
            if *blocks > (writes + UNANSWERED_ALLOWANCE) as u64 {
                let what = format!("at {:.2} s, {blocks} blocks for {writes} writes", apart.end);
                outcome.breaches.add(Breach::FullCopy, what);
            }
        }
    }
}
