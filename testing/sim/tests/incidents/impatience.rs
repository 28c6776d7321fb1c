//! The only writer waits briefly for a link that fails, and a little longer for a peer that does.

use std::collections::VecDeque;
use std::time::Duration;

use twinvol_mirror::{Config, Hindrance, Problem, RequestId, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::patience::{lose_packet, roomy_on_a_link_of_100_mbit, sales_with_stalls};
use crate::{exclusive, has_problem, millis};

const SOUND: Duration = Duration::from_micros(30);

/// `side` has been the only writer for longer than a lease.
fn selling_with(mut setup: Setup, side: Side) -> Pair {
    setup.config.patience = Config::impatient().patience;
    let mut pair = Pair::level_with(setup);
    pair.write(side, 0);
    pair.run_for(millis(1000));
    pair
}

/// Through the leader and the follower, of a shared volume and an exclusive one.
fn each_seller() -> impl Iterator<Item = (Pair, Side)> {
    let shared = |seed| Setup::new(seed, Layout::dense(32));
    let cases = [(shared(1), A), (shared(2), B), (exclusive(3), A), (exclusive(4), B)];
    cases.into_iter().map(|(setup, side)| (selling_with(setup, side), side))
}

/// A sale falls due every 4 ms, and at most eight are under way.
struct Till {
    side: Side,
    next_due: Duration,
    open: VecDeque<(Duration, RequestId)>,
    sales: u32,
    /// From when it was due.
    longest_wait: Duration,
}

impl Till {
    fn open(pair: &mut Pair, side: Side) -> Till {
        let (open, sales, longest_wait) = Default::default();
        let mut till = Till { side, next_due: pair.now(), open, sales, longest_wait };
        till.sell(pair, 1100);
        till
    }

    fn sell(&mut self, pair: &mut Pair, for_millis: u64) {
        for _ in 0..for_millis {
            while self.next_due <= pair.now() && self.open.len() < 8 {
                self.open.push_back((self.next_due, pair.begin_write(self.side, self.sales % 30)));
                (self.next_due, self.sales) = (self.next_due + millis(4), self.sales + 1);
            }
            pair.run_for(millis(1));
            let oldest = self.open.front().map_or(pair.now(), |(due, _)| *due);
            self.longest_wait = self.longest_wait.max(pair.now() - oldest);
            self.open.retain(|&(_, sale)| pair.take_outcome(sale).map(Result::unwrap).is_none());
        }
    }

    #[track_caller]
    fn assert_waited_under(&self, most_millis: u64) {
        assert!(self.longest_wait < millis(most_millis), "{}: {:?}", self.side, self.longest_wait);
    }

    #[track_caller]
    fn sell_until_level(&mut self, pair: &mut Pair, within_millis: u64) {
        let end = pair.now() + millis(within_millis);
        while !pair.both_are(State::Connected) {
            assert!(pair.now() < end, "{}: the pair is not level", self.side);
            self.sell(pair, 1);
        }
    }
}

fn separations(pair: &Pair, side: Side) -> u64 {
    pair.status(side).counters.separations_total
}

fn time_of(pair: &mut Pair, act: impl FnOnce(&mut Pair)) -> Duration {
    let began = pair.now();
    act(pair);
    pair.now() - began
}

/// The fault is given the seller's peer, and lasts for 5 s. It `relapses` if each new try fails anew.
#[track_caller]
fn rides_out(
    most_millis: u64,
    cause: Hindrance,
    relapses: bool,
    fault: impl Fn(&mut Pair, Side, bool),
) {
    for (mut pair, side) in each_seller() {
        let mut till = Till::open(&mut pair, side);
        fault(&mut pair, side.peer(), true);
        till.sell(&mut pair, if relapses { 5000 } else { 1000 });
        let status = pair.status(side);
        assert_eq!(status.hindrance, Some(cause), "{side}");
        assert!(status.counters.hindrances_total[&cause] > 0);
        assert_eq!(has_problem(&pair, side, Problem::PeerSlow), relapses, "{side}");
        assert!(status.problems.iter().all(|it| it.starts_with(cause.describe())));
        fault(&mut pair, side.peer(), false);
        till.sell_until_level(&mut pair, 2000);
        till.assert_waited_under(most_millis);
        pair.run_for(millis(10_000));
        assert_eq!((pair.status(side).hindrance, pair.status(side).problems), (None, Vec::new()));
        pair.settle();
    }
}

fn cut(pair: &mut Pair, is_cut: bool) {
    Side::BOTH.into_iter().for_each(|side| pair.block_towards(side, is_cut));
}

#[test]
fn with_the_defaults_a_blip_puts_no_sale_on_one_disk() {
    for (seed, side) in [(1, A), (2, B)] {
        let (mut setup, default) = (exclusive(seed), Config::default());
        setup.config.patience = default.patience;
        setup.config.peer_patience = default.peer_patience;
        let mut pair = Pair::level_with(setup);
        pair.write(side, 0);
        let mut till = Till::open(&mut pair, side);
        for blip_millis in [100, 400] {
            cut(&mut pair, true);
            till.sell(&mut pair, blip_millis);
            cut(&mut pair, false);
            till.sell(&mut pair, 2000);
            assert_eq!(separations(&pair, side), 0, "{side}: {blip_millis} ms");
        }
        pair.settle();
    }
}

#[test]
fn a_silent_cut_costs_the_only_writer_50_ms() {
    rides_out(50, Hindrance::Cut, false, |pair, _, is_on| cut(pair, is_on));
}

#[test]
fn a_cut_in_either_direction_costs_the_only_writer_50_ms() {
    rides_out(50, Hindrance::Cut, false, |pair, peer, is_on| pair.block_towards(peer, is_on));
    rides_out(50, Hindrance::Cut, false, |pair, peer, is_on| {
        pair.block_towards(peer.peer(), is_on)
    });
}

#[test]
fn a_killed_peer_costs_the_only_writer_50_ms() {
    rides_out(50, Hindrance::Cut, false, |pair, peer, is_on| match is_on {
        true => pair.kill(peer),
        false => pair.start(peer),
    });
}

#[test]
fn a_writer_that_restarts_with_lone_writes_is_impatient_from_its_meeting_on() {
    for side in Side::BOTH {
        let mut pair = selling_with(Setup::new(12, Layout::dense(32)), side);
        pair.split_writing(side, &[1], &[]);
        pair.kill(side);
        pair.start(side);
        pair.heal_until(State::Connected);
        pair.cut_link();
        assert!(time_of(&mut pair, |pair| _ = pair.write(side, 2)) < millis(50), "{side}");
    }
}

#[test]
fn a_lossy_link_costs_the_only_writer_100_ms() {
    rides_out(100, Hindrance::LossyLink, true, |pair, _, is_on| {
        pair.lose_packets(30 * u32::from(is_on))
    });
}

#[test]
fn the_first_losses_of_a_link_never_cost_the_only_writer_100_ms() {
    for seed in 2..2000 {
        let mut pair = selling_with(Setup::new(seed, Layout::dense(32)), B);
        let mut till = Till::open(&mut pair, B);
        pair.lose_packets(30);
        till.sell(&mut pair, 199);
        till.assert_waited_under(100);
    }
}

/// A peer whose answers wait for a long timer looks like one that is paused.
#[test]
fn what_a_lossy_link_carries_outwards_does_not_excuse_the_peers_silence() {
    let mut setup = Setup::new(13, Layout::dense(32));
    setup.lengthen_log(512);
    let mut pair = selling_with(setup, A);
    let mut till = Till::open(&mut pair, A);
    pair.lose_packets(5);
    till.sell(&mut pair, 500);
    pair.lose_packets(0);
    till.sell_until_level(&mut pair, 500);
    pair.pause(B, true);
    let first = pair.begin_write(A, 31);
    for sale in 0..100 {
        pair.begin_write(A, sale % 30);
        pair.run_for(millis(1));
    }
    assert!(pair.take_outcome(first).is_some());
}

#[test]
fn the_only_writer_leaves_a_lossy_link_even_with_a_slower_disk() {
    let mut pair = selling_with(Setup { disk_latency: [millis(3); 2], ..exclusive(15) }, A);
    let sales = sales_with_stalls(&mut pair, 10, lose_packet);
    assert!(has_problem(&pair, A, Problem::PeerSlow), "it stays beside the lossy link: {sales}");
}

#[test]
fn a_narrow_link_costs_the_only_writer_100_ms() {
    for per_block in [12, 40, 500] {
        rides_out(100, Hindrance::NarrowLink, true, |pair, _, is_on| {
            pair.set_link_time_per_block(if is_on { millis(per_block) } else { SOUND })
        });
    }
}

#[test]
fn a_peer_that_is_frozen_or_whose_disk_hangs_costs_the_only_writer_300_ms() {
    rides_out(300, Hindrance::SlowPeer, false, |pair, peer, is_on| pair.pause(peer, is_on));
    rides_out(300, Hindrance::SlowPeer, false, |pair, peer, is_on| pair.hang_disk(peer, is_on));
}

#[test]
fn a_peer_whose_disk_limps_costs_the_only_writer_300_ms() {
    for latency in [50, 150, 400] {
        for (mut pair, side) in each_seller().step_by(3) {
            let mut till = Till::open(&mut pair, side);
            pair.set_disk_latency(side.peer(), millis(latency));
            till.sell(&mut pair, 6000);
            till.assert_waited_under(300);
            assert_eq!(
                Vec::from_iter(pair.status(side).counters.hindrances_total.into_keys()),
                [Hindrance::SlowPeer]
            );
        }
    }
}

#[test]
fn no_rhythm_of_flaps_costs_the_only_writer_100_ms() {
    let mut rng = fastrand::Rng::with_seed(1);
    for (mut pair, side) in each_seller() {
        let mut till = Till::open(&mut pair, side);
        for longest in [10, 30, 60, 300] {
            for flap in 0..30 {
                cut(&mut pair, flap % 2 == 0);
                (rng.u8(..8) == 0).then(|| pair.reset_link());
                till.sell(&mut pair, rng.u64(1..longest));
            }
        }
        till.sell_until_level(&mut pair, 2000);
        till.assert_waited_under(100);
        pair.settle();
    }
}

#[test]
fn a_link_that_keeps_flapping_is_used_in_each_of_its_good_spells() {
    let mut pair = selling_with(exclusive(5), A);
    let mut till = Till::open(&mut pair, A);
    for _ in 0..20 {
        pair.cut_link();
        till.sell(&mut pair, 60);
        pair.heal_link();
        till.sell_until_level(&mut pair, 200);
        till.sell(&mut pair, 300);
    }
}

#[test]
fn a_peer_that_stalls_at_the_start_of_every_feed_gets_level_all_the_same() {
    let mut pair = selling_with(exclusive(6), A);
    let mut till = Till::open(&mut pair, A);
    pair.cut_link();
    till.sell(&mut pair, 100);
    pair.heal_link();
    let end = pair.now() + millis(30_000);
    while !pair.both_are(State::Connected) {
        assert!(pair.now() < end, "the pair is not level");
        let was_alone = pair.state(A) == Some(State::Separated);
        till.sell(&mut pair, 1);
        if was_alone && pair.state(A) == Some(State::Resyncing) {
            pair.hang_disk(B, true);
            till.sell(&mut pair, 600);
            pair.hang_disk(B, false);
        }
    }
}

/// T49.
#[test]
fn a_peer_whose_disk_limps_for_a_minute_never_gets_more_time() {
    let mut pair = selling_with(exclusive(6), A);
    let mut till = Till::open(&mut pair, A);
    for (hangs, time) in [(true, 2000), (false, 150)].into_iter().cycle().take(2 * 24) {
        pair.hang_disk(B, hangs);
        till.sell(&mut pair, time);
    }
    till.sell_until_level(&mut pair, 2000);
    till.assert_waited_under(400);
}

#[test]
fn a_peer_that_stands_still_for_200_ms_now_and_then_is_not_left() {
    for (mut pair, side) in each_seller() {
        let mut till = Till::open(&mut pair, side);
        for is_disk in [false, true, false, true] {
            for (is_on, time) in [(true, 200), (false, 300)] {
                if is_disk {
                    pair.hang_disk(side.peer(), is_on)
                } else {
                    pair.pause(side.peer(), is_on)
                }
                till.sell(&mut pair, time);
            }
        }
        assert_eq!(separations(&pair, side), 0, "{side}");
    }
}

#[test]
fn a_writer_does_not_hold_its_own_pause_against_its_peer() {
    for (mut pair, side) in each_seller() {
        for steps in 1..20 {
            let sale = pair.begin_write(side, 1);
            (0..steps).for_each(|_| _ = pair.step(Duration::MAX));
            pair.pause(side, true);
            pair.run_for(millis(300));
            pair.pause(side, false);
            pair.wait_for(sale).unwrap();
        }
        assert_eq!(separations(&pair, side), 0, "{side}");
    }
}

#[test]
fn the_only_writer_stays_behind_a_long_queue_on_a_link_that_was_always_modest() {
    for side in Side::BOTH {
        let mut pair = selling_with(roomy_on_a_link_of_100_mbit(), side);
        let cells = |it: usize| it % 6 * 384..(it % 6 + 1) * 384;
        let writes = Vec::from_iter((0..60).map(|it| pair.start_write(side, cells(it))));
        writes.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
        assert_eq!(separations(&pair, side), 0, "{side}");
    }
}

#[test]
fn the_only_writer_stays_while_a_node_that_is_behind_reads_much_through_it() {
    let mut pair = selling_with(roomy_on_a_link_of_100_mbit(), A);
    pair.split_writing(A, &[799], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    let export = twinvol_mirror::Export::Volume;
    let reads = Vec::from_iter((0..8).map(|_| pair.start_read(B, export, 0..768 * 3)));
    pair.run_for(millis(500));
    pair.write(A, 790);
    reads.into_iter().for_each(|read| _ = pair.wait_for(read).unwrap());
    assert_eq!(separations(&pair, A), 1);
}

#[test]
fn the_idle_node_is_neither_connected_nor_old_once_the_writer_has_sold_alone() {
    for blip in [35, 60, 200, 500] {
        for (mut pair, side) in each_seller() {
            pair.read(side.peer(), 1);
            pair.cut_link();
            let (began, sale) = (pair.now(), pair.write(side, 1));
            let read = pair.start_read(side.peer(), twinvol_mirror::Export::Volume, 3..6);
            pair.run_for(millis(1));
            assert_ne!(pair.node(side.peer()).unwrap().state(), State::Connected);
            let rest = (began + millis(blip)).saturating_sub(pair.now());
            pair.run_for(rest);
            pair.heal_link();
            assert_eq!(pair.wait_for(read).unwrap()[0], sale, "{side}, {blip}");
        }
    }
}

#[test]
fn the_idle_nodes_status_is_quick_and_is_never_connected_once_the_writer_has_sold_alone() {
    for (mut pair, side) in each_seller() {
        let ask = |pair: &mut Pair, state, most_millis| {
            let time = time_of(pair, |it| assert_eq!(it.ask_for_status(side.peer()).state, state));
            assert!(time < millis(most_millis), "{time:?}");
        };
        ask(&mut pair, State::Connected, 10);
        pair.cut_link();
        pair.write(side, 1);
        ask(&mut pair, State::Separated, 700);
    }
}

#[test]
fn a_writer_that_has_only_just_switched_waits_while_its_source_needs_no_lease() {
    let mut pair = selling_with(Setup::new(11, Layout::dense(32)), A);
    pair.split_writing(A, &[1], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.run_for(millis(2500));
    pair.write(B, 2);
    pair.start_command(A, twinvol_mirror::Command::LimitResync { bytes_per_second: None });
    pair.until(|world| !world.node(B).unwrap().status().serving_through_peer);
    pair.cut_link();
    let sale = pair.begin_write(B, 2);
    pair.run_for(millis(400));
    assert_eq!((pair.state(A), pair.take_outcome(sale)), (Some(State::Resyncing), None));
}

#[test]
fn a_read_on_the_idle_node_waits_only_for_a_round_trip() {
    for (mut pair, side) in each_seller() {
        for pause in [1, 20, 70, 333] {
            pair.run_for(millis(pause));
            assert!(time_of(&mut pair, |pair| _ = pair.read(side.peer(), 0)) < millis(10));
        }
    }
}

#[test]
fn a_resting_node_serves_its_peers_reads_and_takes_its_writes() {
    let mut pair = selling_with(Setup::new(7, Layout::dense(32)), A);
    let mut sale = 0;
    while pair.state(A) == Some(State::Connected) {
        pair.cut_link();
        sale = pair.write(A, 1);
        pair.heal_link();
        pair.run_for(millis(120));
    }
    assert!(pair.status(A).linked);
    assert!(time_of(&mut pair, |pair| assert_eq!(pair.read(B, 1), sale)) < millis(10));
    assert_eq!(pair.state(A), Some(State::Separated));
    assert!(time_of(&mut pair, |pair| _ = pair.write(B, 2)) < millis(30));
    pair.heal_and_settle();
}

#[test]
fn a_blip_is_no_divergence_with_two_writers_or_with_a_second_that_only_now_begins() {
    for has_written in [true, false] {
        for side in Side::BOTH {
            let mut pair = selling_with(Setup::new(8, Layout::dense(32)), side);
            has_written.then(|| pair.write(side.peer(), 2));
            pair.write(side, 1);
            pair.cut_link();
            let writes = [pair.begin_write(side, 1), pair.begin_write(side.peer(), 2)];
            pair.run_for(millis(490));
            pair.heal_link();
            writes.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
            assert_eq!(separations(&pair, side), u64::from(!has_written));
            pair.heal_and_settle();
        }
    }
}

#[test]
fn the_only_writer_goes_on_through_its_peer_within_a_second_of_its_disk_hanging() {
    for (mut pair, side) in each_seller() {
        let mut till = Till::open(&mut pair, side);
        pair.hang_disk(side, true);
        till.sell(&mut pair, 2000);
        assert!(pair.status(side).serving_through_peer, "{side}");
        pair.hang_disk(side, false);
        till.sell_until_level(&mut pair, 2000);
        till.assert_waited_under(1000);
        pair.settle();
    }
}

#[test]
fn a_write_of_part_of_a_block_leaves_a_hung_disk_as_soon_unless_the_peers_hangs_too() {
    for both_hang in [false, true] {
        let mut pair = selling_with(exclusive(9), A);
        pair.hang_disk(A, true);
        pair.hang_disk(B, both_hang);
        let sale = pair.start_write(A, 0..1);
        pair.run_for(millis(1000));
        assert_eq!(pair.take_outcome(sale).map(|it| it.is_ok()), (!both_hang).then_some(true));
        assert_eq!(separations(&pair, A) == 0, both_hang);
    }
}

#[test]
fn a_writer_keeps_a_disk_that_stalls_together_with_its_peers_or_with_its_memo() {
    for with_memo in [false, true] {
        let mut pair = selling_with(exclusive(9), A);
        let hang = |pair: &mut Pair, hangs| {
            pair.hang_disk(A, hangs);
            if with_memo { pair.hang_memo(A, hangs) } else { pair.hang_disk(B, hangs) }
        };
        hang(&mut pair, true);
        let sale = pair.begin_write(A, 1);
        pair.run_for(millis(3000));
        hang(&mut pair, false);
        pair.wait_for(sale).unwrap();
        assert_eq!(separations(&pair, A), 0);
    }
}

#[test]
fn a_writer_whose_disk_is_nearly_full_waits_for_its_peer() {
    let mut pair = selling_with(Setup { reserve_blocks: Some(400), ..exclusive(10) }, A);
    pair.limit_disk(A, Some(40));
    pair.run_for(millis(1500));
    pair.hang_disk(B, true);
    let sale = pair.begin_write(A, 1);
    pair.run_for(millis(1000));
    pair.hang_disk(B, false);
    pair.wait_for(sale).unwrap();
    assert_eq!(separations(&pair, A), 0);
}

#[test]
fn a_forwarded_write_that_is_made_again_alone_leaves_no_copy() {
    remade_write_leaves_no_copy(|_| ());
}

#[test]
fn a_write_that_is_made_again_leaves_no_copy_although_both_nodes_restart() {
    remade_write_leaves_no_copy(|pair| Side::BOTH.into_iter().for_each(|it| pair.power_cycle(it)));
}

/// What is left of K27.
#[test]
#[should_panic = "it keeps a needless copy"]
fn a_write_that_is_made_again_leaves_no_copy_after_a_divergence() {
    remade_write_leaves_no_copy(|pair| {
        pair.write(A, 5);
        crate::heal_until_both_versions_are_whole(pair);
        pair.resolve(B, true).unwrap();
    });
}

fn remade_write_leaves_no_copy(then: impl FnOnce(&mut Pair)) {
    let mut pair = selling_with(Setup::new(14, Layout::dense(32)), B);
    pair.block_towards(B, true);
    let sale = pair.write(B, 1);
    then(&mut pair);
    pair.heal_until(State::Connected);
    let has_copy = !pair.node(A).unwrap().doubt_copies().is_empty();
    pair.settle();
    assert_eq!(Side::BOTH.map(|side| pair.read(side, 1)), [sale; 2]);
    assert!(!has_copy, "it keeps a needless copy");
}
