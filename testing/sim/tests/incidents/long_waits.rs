//! U12. With the shipped settings, a fault that lasts takes under a tenth of the only writer's time in
//! waits of over 0.1 s, and one that is mild or short puts no write on one disk.

use std::time::Duration;

use twinvol_mirror::{Config, Problem, RequestId, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{exclusive, has_problem, millis};

const LONG_WAIT: Duration = Duration::from_millis(100);
const FAULT_MILLIS: u64 = 20_000;

/// Up to `depth` sales are under way, and up to `at_once` begin every 4 ms.
struct Till {
    pair: Pair,
    side: Side,
    depth: usize,
    at_once: usize,
    open: Vec<(Duration, RequestId)>,
    sales: u32,
    /// For how long some sale was in a long wait, and until when that has been counted.
    frozen_for: Duration,
    counted_until: Duration,
}

/// Through the leader and the follower, of a shared volume and an exclusive one.
fn each_till() -> impl Iterator<Item = Till> {
    let shared = |seed| Setup::new(seed, Layout::dense(32));
    let cases = [(shared(1), A, 1), (shared(2), B, 8), (exclusive(3), A, 8), (exclusive(4), B, 1)];
    cases.into_iter().map(|(mut setup, side, depth)| {
        let shipped = Config::default();
        setup.config.patience = shipped.patience;
        setup.config.peer_patience = shipped.peer_patience;
        setup.lengthen_log(512);
        let mut till = Till::on(Pair::level_with(setup), side, depth);
        till.sell(2000);
        till
    })
}

impl Till {
    fn on(pair: Pair, side: Side, depth: usize) -> Till {
        let (open, sales, frozen_for, counted_until) = Default::default();
        Till { pair, side, depth, at_once: 1, open, sales, frozen_for, counted_until }
    }

    fn sell_rarely(&mut self, for_millis: u64, between_millis: u64) {
        for step in 0..for_millis / 4 {
            self.at_once = usize::from(step % (between_millis / 4) == 0);
            self.sell(4);
        }
        self.at_once = 1;
    }

    fn sell(&mut self, for_millis: u64) {
        for _ in 0..for_millis / 4 {
            for _ in 0..self.at_once.min(self.depth - self.open.len()) {
                self.sales += 1;
                let sale = self.pair.begin_write(self.side, self.sales % 30);
                self.open.push((self.pair.now(), sale));
            }
            self.pair.run_for(millis(4));
            let now = self.pair.now();
            if let Some(&(began, _)) = self.open.first().filter(|it| now > it.0 + LONG_WAIT) {
                self.frozen_for += now - began.max(self.counted_until);
                self.counted_until = now;
            }
            let pair = &mut self.pair;
            self.open.retain(|&(_, sale)| pair.take_outcome(sale).map(Result::unwrap).is_none());
        }
    }

    fn hang_peers_disk(&mut self, for_millis: u64) {
        self.pair.hang_disk(self.side.peer(), true);
        self.sell(for_millis);
        self.pair.hang_disk(self.side.peer(), false);
    }

    fn pause_peer(&mut self, for_millis: u64) {
        self.pair.pause(self.side.peer(), true);
        self.sell(for_millis);
        self.pair.pause(self.side.peer(), false);
    }

    fn cut(&mut self, for_millis: u64) {
        self.pair.cut_link();
        self.sell(for_millis);
        self.pair.heal_link();
    }

    fn separations(&self) -> u64 {
        self.pair.status(self.side).counters.separations_total
    }

    #[track_caller]
    fn sell_until_level(&mut self, within_millis: u64) {
        let end = self.pair.now() + millis(within_millis);
        while !self.pair.both_are(State::Connected) {
            assert!(self.pair.now() < end, "{}: the pair is not level", self.side);
            self.sell(4);
        }
    }
}

/// `ail` goes on for a part of the time, and is called again and again. Mirroring is back soon after `heal`.
#[track_caller]
fn is_hardly_frozen(case: &str, back_millis: u64, ail: impl Fn(&mut Till), heal: fn(&mut Till)) {
    for mut till in each_till().skip(1).take(2) {
        let (began, case) = (till.pair.now(), format!("{case}, {}, {}", till.side, till.depth));
        while till.pair.now() < began + millis(FAULT_MILLIS) {
            ail(&mut till);
        }
        let (frozen_for, time) = (till.frozen_for, till.pair.now() - began);
        assert!(frozen_for < time / 10, "{case}: frozen for {frozen_for:?} of {time:?}");
        heal(&mut till);
        till.sell_until_level(back_millis);
        till.pair.settle();
    }
}

#[test]
fn a_peer_with_a_slow_disk_hardly_freezes_the_only_writer() {
    for latency in [50, 400] {
        let ail = |till: &mut Till| {
            till.pair.set_disk_latency(till.side.peer(), millis(latency));
            till.sell(1000);
        };
        is_hardly_frozen(&format!("{latency} ms"), 13_000, ail, |till| {
            till.pair.set_disk_latency(till.side.peer(), millis(1))
        });
    }
}

#[test]
fn a_peer_that_keeps_stalling_hardly_freezes_the_only_writer() {
    keeps_stalling(Till::hang_peers_disk, [(200, 300), (400, 20)]);
}

#[test]
fn a_peer_that_keeps_pausing_hardly_freezes_the_only_writer() {
    keeps_stalling(Till::pause_peer, [(120, 20), (400, 1200)]);
}

fn keeps_stalling(stand_still: fn(&mut Till, u64), rhythms: [(u64, u64); 2]) {
    for (stall, between) in rhythms {
        let ail = |till: &mut Till| {
            stand_still(till, stall);
            till.sell(between);
        };
        is_hardly_frozen(&format!("{stall} ms, {between} ms"), 13_000, ail, |_| ());
    }
}

#[test]
fn a_narrow_link_hardly_freezes_the_only_writer() {
    for per_block in [40, 500] {
        let ail = |till: &mut Till| {
            till.pair.set_link_time_per_block(millis(per_block));
            till.sell(1000);
        };
        is_hardly_frozen(&format!("{per_block} ms"), 2000, ail, |till| {
            till.pair.widen_link(Duration::from_micros(30))
        });
    }
}

/// U373. What a try leaves in the queue makes the next link seem distant, so each try is a long wait.
#[test]
fn a_narrow_link_with_a_long_queue_hardly_freezes_the_only_writer() {
    let ail = |till: &mut Till| {
        till.pair.set_link_time_per_block(millis(160));
        if till.separations() > 0 {
            till.pair.set_link_latency(millis(10));
        }
        till.sell(100);
    };
    is_hardly_frozen("200 kbit/s", 13_000, ail, |till| {
        till.pair.set_link_latency(Duration::from_micros(300));
        till.pair.widen_link(Duration::from_micros(30))
    });
}

#[test]
fn a_very_lossy_link_hardly_freezes_the_only_writer() {
    let ail = |till: &mut Till| {
        till.pair.lose_packets(30);
        till.sell(1000);
    };
    is_hardly_frozen("30%", 2000, ail, |till| till.pair.lose_packets(0));
}

/// Before Linux 6.15, a lost packet can stop a connection for 200 ms, and the next for twice that.
#[test]
fn a_link_that_keeps_stalling_hardly_freezes_the_only_writer() {
    for (stall, between) in [(400, 40), (600, 100)] {
        let ail = |till: &mut Till| {
            till.cut(stall);
            till.sell(between);
        };
        is_hardly_frozen(&format!("{stall} ms, {between} ms"), 2000, ail, |_| ());
    }
}

#[test]
fn every_write_stays_mirrored_on_a_link_that_loses_one_packet_in_a_hundred() {
    for mut till in each_till().skip(1).take(2) {
        till.pair.lose_packets(1);
        till.sell(FAULT_MILLIS);
        assert_eq!(till.separations(), 0, "{}", till.side);
    }
}

#[test]
fn every_write_stays_mirrored_if_a_lost_packet_waits_for_the_long_timer_now_and_then() {
    for mut till in each_till().skip(1).take(2) {
        for _ in 0..12 {
            till.cut(208);
            till.sell(500);
        }
        assert_eq!(till.separations(), 0, "{}", till.side);
    }
}

/// U200.
#[test]
fn every_write_stays_mirrored_if_a_lost_packet_waits_for_the_long_timer_after_two_cuts() {
    let mut till = each_till().next().unwrap();
    for _ in 0..2 {
        till.cut(1500);
        till.sell_until_level(2000);
        till.sell(1000);
    }
    let before = till.separations();
    till.cut(208);
    till.sell(500);
    assert_eq!(till.separations(), before, "the pair splits");
}

/// In ms, how long two machines of `journal/storm-runs/500-pairs` ran, and then stood still. They had the
/// pairs 327 and 301, which split. Such stalls took under a tenth of their worst minute.
const RECORDED_STALLS: [&[(u64, u64)]; 2] = [
    &[
        (100, 239),
        (1191, 194),
        (731, 156),
        (1587, 153),
        (4429, 141),
        (1905, 88),
        (707, 137),
        (152, 157),
        (80, 82),
        (140, 92),
        (685, 121),
        (233, 187),
        (656, 106),
        (1312, 111),
        (66, 108),
        (724, 145),
        (1140, 147),
        (1921, 87),
        (370, 176),
        (67, 167),
    ],
    &[
        (100, 82),
        (109, 305),
        (882, 88),
        (912, 82),
        (993, 82),
        (1448, 335),
        (336, 172),
        (408, 112),
        (1678, 103),
        (454, 129),
        (17, 137),
        (34, 152),
        (1022, 128),
        (3160, 277),
        (590, 111),
        (1267, 210),
    ],
];

#[test]
fn every_write_stays_mirrored_beside_a_machine_that_stalls_now_and_then() {
    let stalls = RECORDED_STALLS.into_iter().zip([Till::pause_peer, Till::hang_peers_disk]);
    for (mut till, (stalls, stand_still)) in each_till().step_by(3).zip(stalls) {
        for &(between, stall) in stalls {
            till.sell(between);
            stand_still(&mut till, stall);
        }
        till.sell(500);
        assert_eq!(till.separations(), 0, "{}", till.side);
    }
}

/// Its stalls are too far apart to be told from those above within seconds.
#[test]
fn a_peer_that_limps_a_little_takes_under_a_tenth_of_a_minute() {
    let mut till = each_till().next().unwrap();
    for _ in 0..60 {
        till.hang_peers_disk(120);
        till.sell(880);
    }
    assert!(till.frozen_for < millis(6000), "frozen for {:?}", till.frozen_for);
}

/// Each stall leaves a backlog, and the peer then takes that at the full rate.
#[test]
fn a_peer_that_catches_up_after_each_stall_is_left_too() {
    let mut till = each_till().next().unwrap();
    (till.depth, till.at_once) = (usize::MAX, 4);
    till.sell(1200);
    while till.separations() == 0 {
        assert!(till.frozen_for < millis(1700), "it stays");
        till.hang_peers_disk(200);
        till.sell(300);
    }
}

#[test]
fn every_write_stays_mirrored_through_a_hiccup_of_half_a_second_now_and_then() {
    for hiccup in [Till::hang_peers_disk, Till::pause_peer, Till::cut] {
        for mut till in each_till().step_by(3) {
            for between in [10_000, 500] {
                hiccup(&mut till, 500);
                till.sell(between);
            }
            assert_eq!(till.separations(), 0, "{}", till.side);
        }
    }
}

#[test]
fn long_waits_do_not_add_up_while_the_peers_clients_may_write_again() {
    for mut till in each_till().take(2) {
        till.pair.write(till.side.peer(), 31);
        till.sell(2500);
        for _ in 0..10 {
            till.hang_peers_disk(300);
            till.sell(200);
        }
        assert_eq!(till.separations(), 0, "{}", till.side);
    }
}

/// U140. Between the rare sales of one, the other counts as the only writer.
#[test]
fn two_writers_with_the_shipped_settings_do_not_diverge_on_a_longer_route() {
    for mut till in each_till().take(2) {
        till.depth = 1;
        till.pair.reroute(millis(40));
        for _ in 0..3 {
            till.pair.write(till.side.peer(), 31);
            till.sell(8000);
        }
        assert_eq!(till.separations(), 0, "the pair splits");
    }
}

/// U140.
#[test]
fn two_writers_do_not_diverge_if_the_route_changes_between_the_rare_sales() {
    for mut till in each_till().take(2) {
        till.depth = 1;
        till.pair.write(till.side.peer(), 31);
        till.sell(3000);
        till.pair.reroute(millis(40));
        till.sell(8000);
        assert_eq!(till.separations(), 0, "the pair splits");
    }
}

#[test]
fn a_cut_takes_none_of_the_patience_with_a_peer_that_is_slow_to_rejoin() {
    for mut till in each_till() {
        till.cut(1000);
        till.sell_until_level(2000);
        till.hang_peers_disk(880);
        till.sell(100);
        assert_eq!(till.separations(), 1, "{}", till.side);
    }
}

/// The seller is killed, and its peer sells. The seller's disk then stalls for so long as it rejoins.
fn rejoin_as_killed_seller(stall_millis: u64) {
    for mut till in each_till().take(2) {
        let seller = till.side;
        while !till.open.is_empty() {
            till.at_once = 0;
            till.sell(4);
        }
        till.pair.begin_write(seller, 31);
        till.pair.kill(seller);
        (till.side, till.at_once) = (seller.peer(), 1);
        till.sell(3000);
        till.frozen_for = Duration::ZERO;
        till.pair.start(seller);
        while till.pair.state(till.side) == Some(State::Separated) {
            till.sell(4);
        }
        till.hang_peers_disk(stall_millis);
        till.sell_until_level(5000);
        till.sell(200);
        assert!(till.frozen_for.is_zero(), "sales wait for {:?}", till.frozen_for);
    }
}

#[test]
fn no_sale_waits_long_as_a_killed_seller_rejoins() {
    rejoin_as_killed_seller(0);
}

/// U14. A node gets the whole patience, although it has yet to catch up.
#[test]
#[should_panic = "sales wait"]
fn no_sale_waits_long_as_a_killed_seller_rejoins_with_a_stalling_disk() {
    rejoin_as_killed_seller(880);
}

/// U530. Each stall passes for one lost packet that waits for TCP's long timer.
#[test]
#[should_panic = "frozen for"]
fn a_link_that_keeps_stalling_briefly_hardly_freezes_the_only_writer() {
    let ail = |till: &mut Till| {
        till.cut(160);
        till.sell(200);
    };
    is_hardly_frozen("160 ms, 200 ms", 13_000, ail, |_| ());
}

#[test]
fn the_whole_patience_is_back_twenty_seconds_after_a_fault() {
    for mut till in each_till().step_by(3) {
        for _ in 0..5 {
            till.hang_peers_disk(600);
            till.cut(600);
            till.sell(100);
        }
        till.sell_until_level(13_000);
        till.sell(20_000);
        let before = till.separations();
        for hiccup in [Till::hang_peers_disk, Till::cut] {
            hiccup(&mut till, 500);
            till.sell(500);
        }
        assert_eq!(till.separations(), before, "{}", till.side);
    }
}

#[test]
fn a_slow_peer_catches_up_as_soon_as_the_sales_pause() {
    for mut till in each_till() {
        till.pair.set_disk_latency(till.side.peer(), millis(150));
        till.sell(3000);
        assert!(has_problem(&till.pair, till.side, Problem::PeerSlow), "{}", till.side);
        let is_level = till.pair.run_until(millis(6000), |it| it.both_are(State::Connected));
        assert!(is_level, "{}", till.side);
    }
}

/// Q91. Few of the writer's own stalls find a write under way.
#[test]
fn a_pair_whose_nodes_stall_alike_stays_mirrored_however_rare_the_sales() {
    for (mut till, between_sales) in each_till().zip([50, 50, 200, 200]) {
        let mut rng = fastrand::Rng::with_seed(between_sales);
        for _ in 0..30 {
            till.pair.pause(till.side, true);
            till.pair.run_for(millis(rng.u64(120..180)));
            till.pair.pause(till.side, false);
            till.sell_rarely(rng.u64(200..400), between_sales);
            till.pair.pause(till.side.peer(), true);
            till.sell_rarely(rng.u64(120..180), between_sales);
            till.pair.pause(till.side.peer(), false);
            till.sell_rarely(rng.u64(200..400), between_sales);
        }
        assert_eq!(till.separations(), 0, "{}", till.side);
    }
}

/// Q91.
#[test]
fn a_peer_whose_stalls_take_under_a_tenth_of_the_time_is_never_left() {
    let mut till = each_till().next().unwrap();
    for _ in 0..40 {
        till.hang_peers_disk(400);
        till.sell_rarely(4400, 400);
    }
    assert_eq!(till.separations(), 0);
}

/// Q91. However many stalls it takes to use the patience up, quick writes follow the last.
#[test]
fn the_only_writer_leaves_only_in_a_long_wait() {
    for mut till in each_till().step_by(3) {
        while till.separations() == 0 {
            till.hang_peers_disk(200);
            till.pair.run_for(millis(40));
            let before = till.separations();
            till.sell(160);
            assert_eq!(till.separations(), before, "{}", till.side);
        }
    }
}

/// Q91.
#[test]
fn a_rest_gives_the_patience_back() {
    for mut till in each_till().step_by(3) {
        while till.separations() == 0 {
            till.hang_peers_disk(400);
            till.sell(100);
        }
        till.sell_until_level(13_000);
        till.sell(1500);
        till.hang_peers_disk(800);
        till.sell(100);
        assert_eq!(till.separations(), 1, "{}", till.side);
    }
}

/// Q91.
#[test]
fn the_pair_is_level_as_soon_as_one_pause_or_hang_has_ended() {
    for stand_still in [Till::hang_peers_disk, Till::pause_peer] {
        for (mut till, length) in each_till().zip([1500, 2000, 4000, 7000]) {
            stand_still(&mut till, length);
            till.sell_until_level(500);
            till.sell(500);
            assert!(till.pair.both_are(State::Connected), "{}", till.side);
        }
    }
}

/// Q91. The peer is slow once more, as it works off its backlog.
#[test]
fn the_pair_is_level_as_soon_as_one_hang_and_its_aftermath_have_ended() {
    for mut till in each_till() {
        till.hang_peers_disk(880);
        till.sell(40);
        till.hang_peers_disk(400);
        till.sell_until_level(500);
    }
}

/// Q91. An earlier hiccup has left little of the patience, and the peer's disk then stalls under the resync's blocks.
#[test]
fn a_wait_behind_the_resync_splits_nothing() {
    let (mut setup, shipped) = (Setup::new(5, Layout::dense(800)), Config::default());
    (setup.config.patience, setup.config.peer_patience) = (shipped.patience, shipped.peer_patience);
    setup.config.resync_batch_blocks = 64;
    setup.lengthen_log(512);
    let mut till = Till::on(Pair::level_with(setup), A, 1);
    till.sell(1000);
    till.hang_peers_disk(800);
    till.pair.run_for(millis(40));
    till.pair.split_writing(A, &Vec::from_iter(30..800), &[]);
    till.pair.heal_until(State::Connected);
    let before = till.separations();
    till.hang_peers_disk(600);
    till.sell(100);
    assert_eq!(till.separations(), before);
}

/// Q362. Over 2 Mbit/s the resync takes 12 s by itself, and a usual batch a quarter of a second.
#[test]
fn a_resync_over_a_narrow_link_ends_beside_rare_sales() {
    let (mut setup, shipped) = (Setup::new(5, Layout::dense(800)), Config::default());
    (setup.config.patience, setup.config.peer_patience) = (shipped.patience, shipped.peer_patience);
    setup.config.resync_batch_blocks = 64;
    setup.lengthen_log(512);
    let mut till = Till::on(Pair::level_with(setup), A, 1);
    till.sell(1000);
    till.pair.split_writing(A, &Vec::from_iter(30..800), &[]);
    till.pair.set_link_time_per_block(millis(16));
    till.pair.heal_link();
    let before = till.separations();
    till.sell_rarely(25_000, 500);
    let (splits, frozen_for) = (till.separations() - before, till.frozen_for);
    assert!(splits <= 1 && frozen_for < millis(2500), "{splits} splits, {frozen_for:?}");
    assert_eq!(till.pair.status(B).missing_blocks, 0);
}
