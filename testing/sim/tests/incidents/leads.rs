//! The only writer comes to lead.

use std::collections::VecDeque;
use std::time::Duration;

use twinvol_mirror::{Command, Config, Notice, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{copies, exclusive, millis, noticed};

/// The link is so slow that nothing else counts. A leads.
fn distant(mut setup: Setup) -> Pair {
    setup.config.lead_after_writes =
        setup.config.lead_after_writes.min(Config::default().lead_after_writes);
    (setup.link_latency, setup.disk_latency) = (millis(4), [Duration::from_micros(50); 2]);
    Pair::level_with(setup)
}

fn shared(seed: u64) -> Setup {
    Setup::new(seed, Layout::dense(32))
}

/// How often a write crosses the link. Its delays vary, so this takes the mean.
fn crossings(pair: &mut Pair, side: Side) -> f64 {
    let mut time = Duration::ZERO;
    for _ in 0..60 {
        pair.run_for(millis(50));
        let began = pair.now();
        pair.write(side, 1);
        time += pair.now() - began;
    }
    time.div_duration_f64(60 * millis(4))
}

fn took_lead(pair: &mut Pair) -> bool {
    noticed(pair, |it| *it == Notice::TookLead)
}

fn separations(pair: &Pair) -> [u64; 2] {
    Side::BOTH.map(|side| pair.status(side).counters.separations_total)
}

#[test]
fn the_only_writer_comes_to_pay_one_round_trip_on_either_node() {
    for setup in [shared(1), exclusive(1)] {
        let mut pair = distant(setup);
        for side in [B, A, B] {
            let before = crossings(&mut pair, side);
            crossings(&mut pair, side);
            assert!(took_lead(&mut pair));
            let after = (0..5).map(|_| crossings(&mut pair, side)).sum::<f64>() / 5.0;
            assert!(before > 4.0 && after < 3.5, "{side}: {before}, and then {after}");
            assert!(pair.both_are(State::Connected));
            pair.leave(side);
        }
        assert_eq!(separations(&pair), [0, 0]);
    }
}

#[test]
fn the_lead_stays_while_both_nodes_write() {
    let mut pair = distant(shared(2));
    for _ in 0..4 {
        crossings(&mut pair, B);
        pair.write(A, 2);
    }
    assert!(!took_lead(&mut pair));
}

#[test]
fn a_writer_that_never_pauses_comes_to_lead_too() {
    let mut pair = distant(shared(3));
    let (mut writes, began) = (VecDeque::new(), pair.now());
    for block in (0..32).cycle() {
        writes.push_back(pair.begin_write(B, block));
        pair.run_for(millis(1));
        if writes.len() == 24 {
            pair.wait_for(writes.pop_front().unwrap()).unwrap();
        }
        if took_lead(&mut pair) {
            break;
        }
        assert!(pair.now() < began + millis(2500));
    }
    writes.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
    assert_eq!(separations(&pair), [0, 0]);
}

/// Calls `strike` at each millisecond of a change.
fn at_each_step(strike: impl Fn(&mut Pair)) {
    for step in 0..20 {
        let mut setup = shared(step);
        (setup.config.lead_after_writes, setup.config.lead_after) = (1, Duration::ZERO);
        let mut pair = distant(setup);
        pair.run_for(millis(500));
        let sale = pair.write(B, 1);
        pair.run_for(millis(step));
        strike(&mut pair);
        pair.heal_and_settle();
        assert_eq!(Side::BOTH.map(|side| pair.read(side, 1)), [sale; 2]);
        assert!(Side::BOTH.iter().all(|&side| copies(&pair, side).is_empty()));
    }
}

#[test]
fn a_command_or_a_write_at_any_step_of_the_change_is_served_on_the_same_link() {
    for side in Side::BOTH {
        at_each_step(|pair| {
            pair.command(side, Command::Verify(0..32)).unwrap();
            assert_eq!(separations(pair), [0, 0]);
        });
        at_each_step(|pair| {
            let sale = pair.write(side, 2);
            assert_eq!((pair.read(side.peer(), 2), separations(pair)), (sale, [0, 0]));
        });
    }
}

#[test]
fn a_cut_or_a_power_loss_at_any_step_of_the_change_costs_nothing() {
    for side in Side::BOTH {
        at_each_step(|pair| pair.power_cycle(side));
        at_each_step(|pair| pair.split_writing(side, &[2], &[]));
    }
}

/// Q12.
#[test]
fn a_winner_takes_a_promotion_after_the_lead_has_moved() {
    let mut pair = distant(shared(1));
    pair.split_writing(A, &[1], &[2]);
    pair.heal_until(State::Diverged);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    crossings(&mut pair, B);
    crossings(&mut pair, B);
    assert!(took_lead(&mut pair), "the lead was to move");
    crate::promote(&mut pair, A, copy, false).unwrap();
}
