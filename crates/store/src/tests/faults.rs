//! That owner, on a disk that completes operations in any order, fills up, rots, dies and loses power.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;

use super::disk::Ruin;
use super::format_7::has_twins;
use super::model::value_of;
use super::owner::{COUNT, Owner};
use super::rig::{Rig, data};
use crate::contents::recent::ALL_BLOCKS;
use crate::disk::{File, OpId};
use crate::entry::{Address, Source};
use crate::log::layout::HEAD_BLOCKS;
use crate::notes::NOTES;
use crate::rules::{BROKEN, Rule};
use crate::unmoved::LONGEST_PAUSE;
use crate::{Recovered, Ticket, Tuning};

/// From this seed on, the owner makes deposits too.
const DEPOSIT_SEEDS: u64 = 1_000_000_000;
/// From this one on, the store is converted to format 8 as it runs, and bad stretches come with its crashes.
const TWIN_SEEDS: u64 = 2_000_000_000;

/// A commit that has been sent to the disk.
struct Closed {
    ticket: Ticket,
    positions: std::ops::Range<u64>,
    events: usize,
    is_carried: bool,
}

struct World {
    owner: Owner,
    /// Those that are not vouched for, and how many events the others have.
    closed: VecDeque<Closed>,
    vouched_events: usize,
    carried: VecDeque<Bytes>,
    /// It stays outstanding for a long time.
    slow: Option<OpId>,
    /// The seeds of the segments that have had their one damaged block.
    rotten: BTreeSet<u64>,
    crashes: u64,
    /// Those that a stretch may strike. They never include both a file and its twin, since mending takes time.
    strikable: Vec<File>,
    /// The journal has found no room since the start, so echoes may have been overwritten.
    may_lack_echoes: bool,
    stretches: u64,
}

impl World {
    fn new(seed: u64) -> World {
        let (mut rng, mut tuning) = (Rng::with_seed(seed), Tuning::tiny());
        tuning.dump_frame_bytes = 1024;
        tuning.overlap_blocks = rng.choice([1, 32]).unwrap();
        tuning.paging.geometry.zone_blocks = rng.choice([2, 4, 8]).unwrap();
        tuning.paging.page_bytes = rng.choice([64, 96, 400]).unwrap();
        tuning.paging.min_log_blocks = rng.choice([64, 64, 400]).unwrap();
        tuning.paging.unjournaled_blocks = rng.choice([24, 400]).unwrap();
        tuning.paging.burst = Duration::from_millis(rng.choice([2, 20, 200]).unwrap());
        tuning.paging.tidy_after = Duration::from_millis(rng.choice([5, 100, 900]).unwrap());
        tuning.paging.breaks_borne *= seed % 2;
        (tuning.paging.least_deposits, tuning.paging.deposits_per_page) = (0, seed % 4 / 3);
        tuning.paging.deposits_wait = Duration::from_millis(seed % 3 * 5);
        let (blocks, stride) =
            (rng.choice([8, 60, 300]).unwrap(), rng.choice([16, 16, 70_000]).unwrap());
        let create = if seed >= TWIN_SEEDS { Rig::of_format_7 } else { Rig::new };
        let mut rig = create((blocks / 16 + 1) * stride, tuning);
        (rig.disk.cannot_punch, rig.rng) = (rng.u8(..8) == 0, rng);
        let (closed, carried, rotten) = Default::default();
        let mut owner = Owner::new(rig, blocks, stride);
        owner.makes_deposits = seed >= DEPOSIT_SEEDS;
        let halves = [File::CheckpointA, File::CheckpointB, File::Map]
            .map(|it| if seed % 4 < 2 { it } else { it.twin().unwrap() });
        let strikable =
            [File::Blocks, File::Log, File::Log, File::LogTwin].into_iter().chain(halves);
        let strikable = strikable.filter(|_| seed >= TWIN_SEEDS).collect();
        World {
            owner,
            closed,
            vouched_events: 0,
            carried,
            slow: None,
            rotten,
            crashes: 0,
            strikable,
            may_lack_echoes: false,
            stretches: 0,
        }
    }

    fn poll(&mut self) {
        let Owner { rig, model, .. } = &mut self.owner;
        let start = rig.store.commits.end.block;
        if !self.strikable.is_empty() && rig.rng.u8(..8) == 0 {
            rig.store.allow_format(crate::FORMAT);
            rig.store.set_data_parity(rig.rng.bool());
        }
        self.may_lack_echoes |= rig.store.checkpoints.is_refused();
        rig.poll();
        let positions = start..rig.store.commits.end.block;
        if !positions.is_empty() {
            let carried = rig.store.hand_out(60 << 10).map(|it| it.1);
            let (ticket, events) = (rig.store.closed(), model.events.len());
            self.closed.push_back(Closed {
                ticket,
                positions,
                events,
                is_carried: carried.is_some(),
            });
            self.carried.extend(carried);
            self.carried.drain(..self.carried.len().saturating_sub(4));
        }
    }

    fn turn(&mut self, busyness: u8) {
        let times = self.owner.rig.rng.u8(..=busyness).saturating_sub(2);
        self.owner.act(times);
        self.poll();
        let rig = &mut self.owner.rig;
        if rig.rng.u8(..40) == 0 {
            self.slow = rig.rng.choice(&rig.outstanding).map(|it| it.0);
        }
        rig.rng.shuffle(&mut rig.outstanding);
        for index in (0..rig.outstanding.len()).rev() {
            if Some(rig.outstanding[index].0) != self.slow && rig.rng.u8(..4) > 0 {
                rig.complete(index);
            }
        }
        rig.now += Duration::from_micros(if rig.rng.u8(..40) == 0 {
            300_000
        } else {
            rig.rng.u64(..2000)
        });
    }

    fn fault(&mut self) {
        let rig = &mut self.owner.rig;
        if let Some(failure) = rig.store.failure() {
            assert_eq!(rig.disk.life, Some(0), "{failure}");
            return self.crash();
        }
        match rig.rng.u16(..1000) {
            0..15 => self.crash(),
            15..18 => {
                rig.disk.capacity =
                    Some((rig.disk.allocated() + rig.rng.u64(..60)).saturating_sub(20))
            }
            18..20 => rig.refused_percent = rig.rng.choice([10, 30, 100]).unwrap(),
            20..24 => rig.disk.capacity = None,
            24..44 => rig.refused_percent = 0,
            44 => rig.disk.life = Some(rig.rng.u32(..20)),
            45..55 => self.rot_map(),
            55..65 => self.rot_data(),
            65..70 if rig.refused_percent == 0 && rig.disk.life.is_none() => self.wait_for_room(),
            _ => {}
        }
    }

    /// A write is always answered, and refused only when the log has been emptied.
    fn wait_for_room(&mut self) {
        let rig = &mut self.owner.rig;
        rig.store.end_deposits();
        self.may_lack_echoes |= rig.store.checkpoints.is_refused();
        rig.pass(Duration::from_millis(1100));
        if !rig.has_room(30) {
            assert!(rig.disk.capacity.is_some() && rig.store.is_short_of_space());
            assert!(
                rig.store.contents.recent.counts.puts == 0 || rig.store.sweep.cells_wanted() > 0
            );
        }
        rig.commit();
    }

    fn rot_map(&mut self) {
        let Rig { store, disk, rng, .. } = &mut self.owner.rig;
        let (segment, _) =
            rng.choice(Vec::from_iter(store.contents.directory.within(ALL_BLOCKS))).unwrap();
        let address = rng.choice(segment.addresses(store.contents.geometry()));
        address
            .filter(|_| self.rotten.insert(segment.seed))
            .into_iter()
            .for_each(|it| disk.damage(it, rng));
    }

    /// In a commit that is not vouched for, it would pass for a torn write.
    fn rot_data(&mut self) {
        let (version, block) = (self.owner.whole_version(), self.owner.some_range().start);
        let Owner { rig: Rig { store, disk, rng, .. }, model, .. } = &mut self.owner;
        let entry = store.map().load(block..block + 1).and_then(|view| view.entry(version, block));
        let mut unvouched = store.commits.vouched.at..store.commits.end.block;
        if let Some(Source::Disk(address)) = entry.map(|it| it.source)
            && unvouched.all(|it| store.contents.recent.zones.address(it) != Some(address))
        {
            disk.damage(address, rng);
            model.damage(value_of(model.contents.entry(version, block).unwrap()));
        }
    }

    fn crash(&mut self) {
        let Owner { rig, model, .. } = &mut self.owner;
        let loses_power = rig.rng.u8(..4) > 0;
        let is_struck = rig.store.format() == crate::FORMAT
            && !self.strikable.is_empty()
            && !self.may_lack_echoes
            && rig.rng.bool();
        rig.kill(loses_power);
        let commits = &rig.store.commits;
        while let Some(vouched) =
            self.closed.pop_front_if(|it| it.positions.end <= commits.vouched.at)
        {
            self.vouched_events = vouched.events;
        }
        let is_carrying = rig.rng.bool();
        let kept = self
            .closed
            .iter()
            .take_while(|it| it.ticket <= commits.durable || (is_carrying && it.is_carried));
        let mut least = kept.last().map_or(self.vouched_events, |it| it.events);
        // A bad sector under a torn write would be a second fault.
        let zones = &rig.store.contents.recent.zones;
        let unvouched = (commits.vouched.at..zones.end()).filter_map(|it| zones.address(it));
        unvouched.for_each(|it| _ = rig.disk.unreadable.remove(&it));
        // Damage to a commit that nothing vouches for takes that commit, but must take nothing else.
        let victim = self
            .closed
            .front()
            .and_then(|it| it.positions.clone().nth(HEAD_BLOCKS.try_into().unwrap()));
        let victim: Option<Address> =
            victim.and_then(|it| rig.store.contents.recent.zones.address(it));
        if let Some(address) = victim.filter(|_| !is_struck && rig.rng.u8(..3) == 0) {
            let found = rig.disk.image(File::Log).blocks.get(&address.block);
            found
                .into_iter()
                .for_each(|it| model.damage(u32::from_le_bytes(*it.first_chunk().unwrap())));
            rig.disk.flip(address, &mut rig.rng);
            least = self.vouched_events;
        }

        let durable = is_struck.then(|| rig.store.durable_commit());
        if is_struck {
            let file = self.strikable[rig.rng.usize(..self.strikable.len())];
            let first = rig.rng.u32(..rig.disk.image(file).length).saturating_sub(8);
            let blocks = first..first + rig.rng.choice([2, 20, 256]).unwrap();
            let mut held = rig.disk.ruin(file, blocks, rig.rng.choice(Ruin::ALL).unwrap());
            // Nothing shows whether a block that cannot be read was ever written.
            let commits = &rig.store.commits;
            let on_their_way =
                (commits.durable_end.block..commits.end.block).filter(|_| file == File::Log);
            held.extend(on_their_way.filter_map(|it| commits.unwritten(it).cloned()));
            held.iter().for_each(|it| model.damage(u32::from_le_bytes(*it.first_chunk().unwrap())));
            self.stretches += 1;
        }

        let carried = Vec::from_iter(self.carried.drain(..).filter(|_| is_carrying));
        let recover = |rig: &mut Rig| -> Recovered {
            let mut recovered = crate::recover_through(&mut rig.disk, durable).unwrap();
            recovered.put_back(&carried).unwrap();
            recovered
        };
        while rig.rng.u8(..4) == 0 {
            rig.disk.life = Some(rig.rng.u32(..12));
            let _ = recover(rig).start(&mut rig.disk, rig.tuning.clone());
            rig.disk.lose_power(&mut rig.rng);
        }
        rig.disk.life = None;
        let recovered = recover(rig);
        rig.start(recovered);
        let events = str::from_utf8(rig.store.contents().note(COUNT)).unwrap().parse().unwrap_or(0);
        assert!(events >= least, "durable events are gone: {events} of {least}");
        model.go_back_to(events);
        model.check_all(rig.store.contents(), &mut rig.disk);
        (self.vouched_events, self.slow, self.crashes) = (events, None, self.crashes + 1);
        self.closed.clear();
        self.may_lack_echoes = rig.store.checkpoints.is_refused();
        self.owner.forget_requests();
    }

    /// Once the faults have stopped, every request is answered, and no space is left over.
    fn settle(&mut self) {
        if self.owner.rig.disk.life.is_some() {
            self.crash();
        }
        (self.owner.rig.disk.capacity, self.owner.rig.refused_percent) = (None, 0);
        let is_answered = |_| {
            self.slow = None;
            self.turn(0);
            !self.owner.is_waiting()
        };
        assert!((0..2000).any(is_answered), "a request is never answered");
        let Owner { rig, model, .. } = &mut self.owner;
        rig.store.end_deposits();
        rig.pass(Duration::from_secs(2));
        rig.sweep_all();
        model.check_all(rig.store.contents(), &mut rig.disk);
        // The sweep may come upon more of a stretch meanwhile.
        for _ in 0..=self.stretches.min(3) {
            // Damaged data keeps its old place until it is repaired, or found to be needless.
            for version in model.contents.versions() {
                for (block, entry) in model.contents.entries(version, ALL_BLOCKS) {
                    if !rig.store.contents.left_at((block, entry.checksum)).is_empty() {
                        assert!(
                            model.was_ever_damaged(value_of(entry)),
                            "sound data was not moved"
                        );
                        rig.store.repair(block, entry.checksum, data(value_of(entry)));
                    }
                }
            }
            rig.pass(Duration::from_secs(2));
            if rig.store.contents.notes(NOTES).next().is_some() {
                rig.pass(LONGEST_PAUSE);
            }
        }
        rig.pass(2 * rig.tuning.paging.scrub_lap);
        let contents = rig.store.contents();
        assert!(rig.store.is_at_rest() && !rig.store.is_short_of_space());
        assert_eq!(contents.used_slots(), model.values().len() as u64);
        assert_eq!(rig.store.space.usable.slots(), contents.free.slots());
        let cells = contents.directory.within(ALL_BLOCKS).filter_map(|it| it.0.cell).collect();
        assert_eq!(
            rig.store.space.usable[File::Map].clone().union(&cells),
            contents.reserved[File::Map]
        );
        let zones = contents.recent.zones.in_use().collect();
        assert_eq!(
            rig.store.space.usable[File::Log].clone().union(&zones),
            contents.reserved[File::Log]
        );
        model.check_all(contents, &mut rig.disk);
    }
}

/// Returns how many crashes and visits there were, how many deposits were settled, and how many stretches struck.
fn run(seed: u64) -> [u64; 4] {
    let (mut world, mut busyness, mut visits) = (World::new(seed), 0, 0);
    for turn in 0..1000 {
        if turn % 50 == 0 {
            busyness = world.owner.rig.rng.choice([0, 3, 3, 4, 8]).unwrap();
        }
        let before = world.owner.rig.store.sweep.visits_made;
        world.turn(busyness);
        visits += world.owner.rig.store.sweep.visits_made - before;
        world.fault();
    }
    world.settle();
    [world.crashes, visits, world.owner.settled_blocks, world.stretches]
}

/// `TWINVOL_STORE_SEEDS=FIRST..END` runs others.
#[test]
fn a_store_agrees_with_its_model_through_crashes_rot_and_full_disks() {
    let seeds = std::env::var("TWINVOL_STORE_SEEDS").unwrap_or("0..40".into());
    let [first, end] =
        <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    let (mut totals, mut failed) = ([0; 2], Vec::new());
    for seed in first..end {
        match std::panic::catch_unwind(|| run(seed)) {
            Ok([crashes, visits, ..]) => totals = [totals[0] + crashes, totals[1] + visits],
            Err(_) => failed.push(seed),
        }
    }
    println!("{totals:?} crashes and visits");
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
    assert!(totals.iter().all(|&it| it > 5 * (end - first)), "too little has happened");
}

#[test]
fn a_store_with_deposits_agrees_with_its_model_through_crashes_rot_and_full_disks() {
    let settled: u64 = (DEPOSIT_SEEDS..).take(40).map(|seed| run(seed)[2]).sum();
    assert!(settled > 400, "only {settled} blocks were settled");
}

#[test]
fn a_store_with_twins_agrees_with_its_model_through_bad_stretches_too() {
    let stretches: u64 = (TWIN_SEEDS..).take(60).map(|seed| run(seed)[3]).sum();
    assert!(stretches > 100, "only {stretches} stretches struck");
}

/// A visit writes a slot, its sync is refused, and the log's block goes bad before the second try.
#[test]
fn a_block_that_was_repaired_in_the_log_stays_sound() {
    run(1_000_002_507);
}

/// Dumps are refused until the journal and the log are full, with a batch open.
#[test]
fn a_full_disk_does_not_leave_the_next_commit_and_the_next_dump_waiting_for_each_other() {
    run(1_000_000_118);
}

#[test]
fn ordering_does_not_begin_again_for_ever_on_a_nearly_full_disk() {
    [1_000_001_664, 1_000_002_654].into_iter().for_each(|seed| _ = run(seed));
}

#[test]
fn breaking_any_rule_of_the_paged_store_fails_the_model() {
    use Rule::*;
    let notice = |rule, first: u64| {
        BROKEN.set(Some(rule));
        let seed =
            (first..first + 4000).find(|&seed| std::panic::catch_unwind(|| run(seed)).is_err());
        println!("{rule:?} is noticed with seed {seed:?}");
        BROKEN.set(None);
        run(seed.unwrap_or_else(|| panic!("nothing notices if {rule:?} is broken")));
    };
    std::thread::scope(|scope| {
        for rule in [
            SweepOnlyWhatIsVouchedFor,
            SyncBeforeSwept,
            WriteAgainAfterRefusedSync,
            ReuseOnlyWhatIsVouchedFor,
            ReuseOnlyWhatIsJournaled,
            OverwriteOnlyAfterReads,
            ReuseOnlyAfterReads,
            RepairBetweenVisits,
        ] {
            scope.spawn(move || notice(rule, 0));
        }
        // In format 8 that takes some 800 seeds, and `a_visit_to_what_is_not_settled_is_noticed` shows it at once.
        if !has_twins() {
            // No earlier seed notices it, and they take six minutes.
            scope.spawn(move || notice(VisitOnlyWhatIsSettled, DEPOSIT_SEEDS + 2473));
        }
        for rule in [EnterAgainWhatIsOvertaken, ForfeitAfterRefusedSync] {
            scope.spawn(move || notice(rule, DEPOSIT_SEEDS));
        }
    });
}
