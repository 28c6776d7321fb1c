//! Writes that only one disk had when mirroring ended, and the copies that keep them.

use std::time::Duration;

use twinvol_mirror::{Act, Command, Export, LinkLoss, Notice, Problem, Refusal, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, WriteId};

use crate::instructions::instructions;
use crate::{
    acts, audited, copies, doubt_copies, filled_pair, filled_with, has_problem, is_set_aside,
    millis, noticed, until_notice,
};

/// `side` crashes with a write that only its peer's disk has, and comes back without the link.
/// Returns that write.
pub(crate) fn crash_with_a_write_only_on_the_peer(
    pair: &mut Pair,
    side: Side,
    block: u32,
) -> WriteId {
    pair.hang_both_disks(side);
    pair.begin_write(side, block);
    pair.run_for(millis(100));
    pair.cut_link();
    pair.lose_power_and_all_in_flight(side);
    pair.start(side);
    pair.separate();
    peek(pair, side.peer(), block)
}

/// The same with a write that never left `side`. Its peer keeps running.
pub(crate) fn crash_with_a_write_only_here(pair: &mut Pair, side: Side, block: u32) -> WriteId {
    // Only the leader saves a write before it has crossed the link, and a resync's source leads.
    pair.split_writing(side, &[30], &[]);
    pair.heal_until(State::Connected);
    pair.run_for(millis(500));
    pair.block_towards(side.peer(), true);
    pair.begin_write(side, block);
    pair.run_for(crate::twins::short_cut());
    pair.cut_link();
    pair.power_cycle(side);
    pair.separate();
    peek(pair, side, block)
}

/// Reads through a connection of its own.
fn peek(pair: &mut Pair, side: Side, block: u32) -> WriteId {
    pair.use_client(side, 1);
    let write = pair.read(side, block);
    pair.close_connection(side);
    pair.use_client(side, 0);
    write
}

/// Q4.
#[test]
fn a_copy_may_hold_sales_if_either_node_was_down() {
    let marks = |pair: &mut Pair| {
        pair.heal_until(State::Connected);
        pair.run_for(millis(1000));
        let [ours, theirs] = Side::BOTH.map(|it| pair.status(it).doubt_copies);
        assert_eq!(ours, theirs);
        Vec::from_iter(ours.iter().map(|it| it.may_hold_sales))
    };
    for side in Side::BOTH {
        let mut pair = filled_pair(1);
        crash_with_a_write_only_here(&mut pair, side, 1);
        pair.write(side.peer(), 2);
        assert_eq!(marks(&mut pair), [true]);
        crash_with_a_write_only_on_the_peer(&mut pair, side, 3);
        pair.write(side, 4);
        assert_eq!(marks(&mut pair), [true, true]);
    }
}

/// Q4. The write reaches the leader's disk, and its own has no room to make it again.
#[test]
fn a_copy_holds_no_sale_if_both_nodes_stayed_up() {
    let mut pair = Pair::level(14);
    pair.write(B, 0);
    pair.run_for(millis(500));
    pair.block_towards(B, true);
    let write = pair.begin_write(B, 1);
    pair.run_for(millis(50));
    pair.refuse_on_disk(B, 100);
    pair.cut_link();
    assert!(pair.wait_for(write).is_err());
    pair.refuse_on_disk(B, 0);
    pair.run_for(millis(3000));
    pair.write(B, 1);
    pair.heal_and_settle();
    for side in Side::BOTH {
        let marks = pair.status(side).doubt_copies.into_iter().map(|it| it.may_hold_sales);
        assert_eq!(Vec::from_iter(marks), [false]);
    }
}

#[test]
fn a_connection_that_has_read_such_a_write_is_closed_when_it_goes() {
    for (holder, only_here) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut pair = filled_pair(1);
        let acknowledged = peek(&mut pair, holder, 1);
        let write = match only_here {
            true => crash_with_a_write_only_here(&mut pair, holder, 1),
            false => crash_with_a_write_only_on_the_peer(&mut pair, holder.peer(), 1),
        };
        assert_eq!(pair.read(holder, 1), write);
        let connection = pair.connection(holder);
        let sale = pair.write(holder.peer(), 2);
        pair.heal_link();
        pair.run_for(millis(1000));
        assert_eq!([1, 2].map(|block| pair.read(holder, block)), [acknowledged, sale]);
        assert_ne!(pair.connection(holder), connection);
        assert!(is_set_aside(&mut pair, holder, 1, write));
    }
}

#[test]
fn a_write_that_only_one_disk_had_is_taken_by_the_other_if_both_restart() {
    for crash in [crash_with_a_write_only_on_the_peer, crash_with_a_write_only_here] {
        let mut pair = filled_pair(12);
        let write = crash(&mut pair, A, 1);
        Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
        assert_ne!(pair.read(A, 1), pair.read(B, 1));
        Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
        pair.heal_and_settle();
        for side in Side::BOTH {
            assert_eq!(pair.read(side, 1), write);
            assert_eq!((copies(&pair, side), doubt_copies(&pair, side)), (vec![], vec![]));
        }
    }
}

#[test]
fn the_only_node_with_clients_does_not_wait_for_blocks_that_were_only_in_flight() {
    let mut pair = filled_pair(5);
    let acknowledged = pair.read(B, 7);
    pair.set_clients(B, 1);
    crash_with_a_write_only_here(&mut pair, A, 7);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.write(B, 0);
    pair.separate();
    assert_eq!(pair.try_read(B, Export::Volume, 7), Ok(acknowledged));
}

/// The only writer is killed with writes to blocks 1 to 3 in flight, and is back as the target of a
/// resync that would never move by itself.
fn writer_restarted(seed: u64, writer: Side) -> Pair {
    let mut pair = filled_pair(seed);
    pair.limit_resync(Some(0));
    pair.hang_both_disks(writer);
    (1..=3).for_each(|block| _ = pair.begin_write(writer, block));
    pair.run_for(millis(100));
    pair.kill_with_all_in_flight(writer);
    pair.start(writer);
    pair.heal_until(State::Resyncing);
    assert_eq!(pair.status(writer).missing_blocks, 3);
    pair
}

#[test]
fn a_restarted_writer_can_read_everything_wherever_the_next_cut_falls() {
    for (writer, micros) in (0..30).flat_map(|step| Side::BOTH.map(|side| (side, step * 200))) {
        let mut pair = writer_restarted(13, writer);
        let request = pair.begin_write(writer, 9);
        pair.run_for(Duration::from_micros(micros));
        pair.separate();
        let sale = pair.wait_for(request).unwrap()[0];
        (1..=3).for_each(|block| _ = pair.read(writer, block));
        let wrote_alone = pair.status(writer).changed_blocks > 0;
        pair.heal_and_settle();
        assert_eq!(pair.read(writer.peer(), 9), sale);
        // Only a write made alone, before those three have come back, sets them aside.
        let made = copies(&pair, writer);
        assert!(made.len() <= wrote_alone.into(), "{made:?}");
        assert!(made.iter().all(|copy| copy.changed_blocks <= 4), "{made:?}");
    }
}

#[test]
fn a_writer_that_keeps_crashing_needs_no_operator_and_each_write_that_it_lost_is_kept() {
    let mut pair = filled_pair(6);
    let lost = Vec::from_iter((0..16).map(|block| {
        let write = crash_with_a_write_only_on_the_peer(&mut pair, A, block);
        pair.write(A, 20);
        pair.heal_and_settle();
        write
    }));
    let made = (0..).zip(doubt_copies(&pair, B));
    assert_eq!(Vec::from_iter(made.map(|(block, copy)| pair.read_copy(B, copy, block))), lost);
    assert_eq!(Side::BOTH.map(|side| copies(&pair, side)), [[], []]);
    pair.check_no_leaks();
}

#[test]
fn a_crashed_writer_that_is_cut_off_before_its_lost_write_comes_back_needs_no_operator() {
    let mut pair = filled_pair(8);
    let write = crash_with_a_write_only_on_the_peer(&mut pair, A, 1);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.separate();
    pair.write(A, 2);
    pair.heal_and_settle();
    assert!(is_set_aside(&mut pair, B, 1, write));
}

#[test]
fn a_crashed_writers_copy_counts_only_the_blocks_that_were_in_flight() {
    let mut pair = Pair::level_with(Setup::new(13, Layout::wide()));
    pair.write(A, 0);
    crash_with_a_write_only_on_the_peer(&mut pair, A, 0);
    let all_but_the_first = pair.layout().block(1).start..pair.layout().cells();
    let trim = pair.start_zero(A, all_but_the_first);
    pair.wait_for(trim).unwrap();
    pair.heal_and_settle();
    assert_eq!(Vec::from_iter(pair.status(B).doubt_copies.iter().map(|copy| copy.blocks)), [1]);
}

#[test]
fn a_cut_alone_leaves_no_doubt_copy() {
    for side in Side::BOTH {
        let mut pair = filled_pair(7);
        pair.cut_link();
        pair.write(side, 1);
        pair.heal_and_settle();
        assert_eq!(Side::BOTH.map(|side| doubt_copies(&pair, side)), [[], []]);
    }
}

/// Leaves A with one more doubt copy. Returns the write that it holds.
fn make_a_doubt_copy(pair: &mut Pair, block: u32) -> WriteId {
    let write = crash_with_a_write_only_here(pair, A, block);
    pair.write(B, 31);
    pair.heal_and_settle();
    write
}

#[test]
fn no_number_of_crashes_evicts_a_doubt_copy() {
    let mut pair = filled_pair(9);
    let blocks = || (0..30).cycle().take(100);
    let writes = Vec::from_iter(blocks().map(|block| make_a_doubt_copy(&mut pair, block)));
    pair.power_cycle(A);
    let made = doubt_copies(&pair, A).into_iter().zip(blocks());
    assert_eq!(Vec::from_iter(made.map(|(copy, block)| pair.read_copy(A, copy, block))), writes);
    // Reading a copy waits for no meeting, and until then A rightly says that it was down.
    pair.until(|world| world.both_are(State::Connected));
    for side in Side::BOTH {
        assert_eq!((copies(&pair, side), pair.status(side).problems), (vec![], vec![]));
    }
}

#[test]
fn a_doubt_copy_never_expires_whichever_node_crashed() {
    let mut pair = filled_pair(10);
    let here = make_a_doubt_copy(&mut pair, 1);
    let there = crash_with_a_write_only_on_the_peer(&mut pair, A, 3);
    pair.write(A, 2);
    pair.heal_and_settle();
    pair.run_for(millis(205_000));
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    pair.heal_and_settle();
    for side in Side::BOTH {
        let [first, second] = doubt_copies(&pair, side)[..] else { panic!("two on each node") };
        assert_eq!(
            [pair.read_copy(side, first, 1), pair.read_copy(side, second, 3)],
            [here, there]
        );
    }
    pair.check_no_leaks();
}

/// Until it has arrived it is a branch of the volume, and would go with that.
#[test]
fn a_volume_is_not_emptied_under_a_doubt_copy_that_is_half_fetched() {
    let mut refusals = 0;
    for cut_after in (0..=60).step_by(15) {
        let mut pair = filled_with(Setup::new(10, Layout::dense(100)));
        let write = crash_with_a_write_only_here(&mut pair, A, 1);
        pair.write(B, 31);
        pair.set_link_time_per_block(millis(20));
        pair.heal_link();
        pair.until(|world| !world.node(B).unwrap().doubt_copies().is_empty());
        pair.run_for(millis(cut_after));
        pair.separate();
        pair.set_link_time_per_block(millis(0));
        pair.split_writing(A, &Vec::from_iter(0..100), &[]);
        pair.limit_disk(B, Some(0));
        pair.heal_link();
        pair.run_for(millis(5000));
        let result = pair.command(B, Command::Empty);
        refusals += u32::from(result.is_err());
        pair.power_cycle(B);
        pair.heal_and_settle();
        let [copy] = doubt_copies(&pair, B)[..] else { panic!("it has one doubt copy") };
        pair.separate();
        assert_eq!(pair.read_copy(B, copy, 1), write);
    }
    assert!(refusals > 0, "no cut has left it half fetched");
}

#[test]
fn an_operator_can_release_a_doubt_copy_without_the_link() {
    let mut pair = filled_with(audited(12));
    make_a_doubt_copy(&mut pair, 1);
    pair.separate();
    let copy = doubt_copies(&pair, A)[0];
    pair.command(A, Command::Release(copy)).unwrap();
    pair.power_cycle(A);
    assert_eq!(doubt_copies(&pair, A), []);
    assert!(acts(&pair, A).iter().any(|act| matches!(act, Act::Release { .. })));
    pair.heal_and_settle();
    pair.check_no_leaks();
}

#[test]
fn a_power_loss_under_load_and_a_cut_raise_no_alarm() {
    let mut set_aside = 0;
    for seed in 0..200 {
        let mut pair = filled_pair(seed);
        for sale in 0..20 + u32::try_from(seed).unwrap() % 7 {
            pair.begin_write(A, sale % 16);
            pair.run_for(Duration::from_micros(67));
        }
        pair.lose_power(A);
        pair.separate();
        pair.start(A);
        pair.write(A, 20);
        pair.heal_until(State::Connected);
        for side in Side::BOTH {
            assert_eq!((copies(&pair, side), pair.status(side).problems), (vec![], vec![]));
        }
        set_aside += doubt_copies(&pair, B).len();
    }
    assert!(set_aside > 0, "no write was in flight");
}

#[test]
fn the_listing_says_whether_such_a_copy_is_on_one_disk_arriving_or_lost() {
    let mut pair = filled_pair(11);
    make_a_doubt_copy(&mut pair, 1);
    let listing = |pair: &Pair, side| {
        let [copy] = &pair.status(side).doubt_copies[..] else { panic!("there is one") };
        (copy.on_one_disk, copy.arriving, copy.lost_blocks)
    };
    assert_eq!(Side::BOTH.map(|side| listing(&pair, side)), [(false, false, 0); 2]);

    pair.empty_disk(B);
    pair.start(B);
    pair.until(|world| world.node(B).unwrap().status().used_bytes > 0);
    assert_eq!([listing(&pair, A), listing(&pair, B)], [(true, false, 0), (false, true, 0)]);
    pair.until(|world| !world.node(B).unwrap().status().serving_through_peer);
    pair.separate();
    assert!(listing(&pair, B).1 && pair.status(A).unmirrored_blocks > 0);

    pair.empty_disk(A);
    pair.start(A);
    pair.heal_and_settle();
    assert_eq!(Side::BOTH.map(|side| listing(&pair, side)), [(false, false, 1); 2]);
}

fn cost_of_idle_turns(mut pair: Pair) -> u64 {
    pair.run_for(millis(3000));
    // Without the simulator's own work.
    instructions(|| pair.idle_turns(A, 3)) - instructions(|| pair.idle_turns(A, 0))
}

#[test]
fn hundreds_of_such_copies_do_not_slow_a_turn() {
    let mut pair = filled_pair(12);
    (0..30).cycle().take(200).for_each(|block| _ = make_a_doubt_copy(&mut pair, block));
    let [before, after] = [filled_pair(12), pair].map(cost_of_idle_turns);
    println!("{before} instructions, and then {after}");
    assert!(after < 2 * before);
}

#[test]
fn sales_go_on_past_the_limits_on_such_copies_and_health_warns_well_before() {
    let mut setup = Setup::new(13, Layout::dense(32));
    setup.config.doubt_copies = 16;
    let mut pair = filled_with(setup);
    for made in 0..=20 {
        assert_eq!(doubt_copies(&pair, A).len(), made);
        assert_eq!(has_problem(&pair, B, Problem::CopiesPileUp), made >= 12);
        crash_with_a_write_only_here(&mut pair, A, 1);
        pair.write(B, 31);
        pair.limit_resync(Some(0));
        pair.heal_link();
        pair.until(|world| world.both_are(State::Resyncing) || world.both_are(State::Diverged));
        assert_eq!(pair.both_are(State::Diverged), made == 20);
        // It lands on the write in flight, which only a small copy can keep before the switch.
        pair.write(A, 1);
        pair.limit_resync(None);
        if made < 20 {
            pair.heal_until(State::Connected);
        }
    }
    assert_eq!(pair.resolve(B, false), Err(Refusal::TooManyCopies));
    let oldest = doubt_copies(&pair, A)[0];
    pair.command(A, Command::Release(oldest)).unwrap();
    pair.resolve(B, false).unwrap();
    pair.heal_until(State::Connected);
}

/// K26.
#[test]
#[should_panic = "the pair diverges"]
fn one_writer_does_not_diverge_however_many_such_copies_there_are() {
    let mut setup = Setup::new(13, Layout::dense(32));
    setup.config.doubt_copies = 16;
    let mut pair = filled_with(setup);
    let has_diverged = (0..=20).any(|_| {
        crash_with_a_write_only_here(&mut pair, A, 1);
        let on_b = pair.write(B, 31);
        pair.limit_resync(Some(0));
        pair.heal_link();
        pair.until(|world| world.both_are(State::Resyncing) || world.both_are(State::Diverged));
        let is_diverged = pair.both_are(State::Diverged);
        let on_a = pair.write(A, 1);
        pair.limit_resync(None);
        if is_diverged {
            let oldest = doubt_copies(&pair, A)[0];
            pair.command(A, Command::Release(oldest)).unwrap();
            pair.settle();
        }
        pair.heal_until(State::Connected);
        for (side, (block, sale)) in [A, B].into_iter().zip([(31, on_b), (1, on_a)]) {
            assert!(crate::is_kept(&mut pair, side, block, sale));
        }
        is_diverged
    });
    assert!(!has_diverged, "the pair diverges");
}

/// The write reaches the leader, and the answer is cut off. So its own node makes it again.
#[test]
fn a_plain_cut_closes_no_connection_that_has_read_a_write_which_the_peer_made_again() {
    for restarts in [false, true] {
        let mut pair = filled_pair(14);
        pair.block_towards(B, true);
        let request = pair.begin_write(B, 1);
        pair.run_for(millis(50));
        pair.cut_link();
        let sale = pair.wait_for(request).unwrap()[0];
        pair.run_for(millis(1000));
        assert_eq!(pair.read(A, 1), sale);
        let connection = pair.connection(A);
        if restarts {
            pair.power_cycle(B);
        }
        pair.heal_until(State::Connected);
        assert_eq!((pair.read(A, 1), pair.connection(A)), (sale, connection));
    }
}

/// `side` restarts in a cut, and only its peer has the last write to block 1, which was a hole.
fn with_a_write_only_on_the_peer(side: Side) -> Pair {
    let mut pair = Pair::level(1);
    pair.write(side, 0);
    leave_a_write_only_on_the_peer(&mut pair, side);
    pair
}

fn leave_a_write_only_on_the_peer(pair: &mut Pair, side: Side) {
    pair.run_for(millis(500));
    pair.hang_both_disks(side);
    pair.begin_write(side, 1);
    pair.run_for(millis(20));
    pair.cut_link();
    pair.lose_power_and_all_in_flight(side);
    pair.hang_disk(side, false);
    pair.start(side);
}

fn discard_blocks_1_to_9(pair: &mut Pair, side: Side) {
    let cells = pair.layout().block(1).start..pair.layout().block(9).end;
    let discard = pair.start_discard(side, cells);
    pair.wait_for(discard).unwrap();
}

#[test]
fn a_discard_of_a_hole_outlasts_an_unanswered_write_that_only_the_peer_has() {
    for (side, restarts) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = with_a_write_only_on_the_peer(side);
        discard_blocks_1_to_9(&mut pair, side);
        restarts.then(|| pair.power_cycle(side));
        pair.heal_until(State::Connected);
        assert_eq!(Side::BOTH.map(|side| pair.read(side, 1)), [0; 2]);
    }
}

#[test]
fn another_discard_of_that_hole_does_not_make_the_next_meeting_begin_again() {
    for side in Side::BOTH {
        let mut pair = with_a_write_only_on_the_peer(side);
        discard_blocks_1_to_9(&mut pair, side);
        pair.heal_link();
        let is_afresh =
            |it: &Notice| matches!(it, Notice::LinkLost { cause: LinkLoss::MeetAgain, .. });
        until_notice(&mut pair, side, is_afresh);
        pair.cut_link();
        discard_blocks_1_to_9(&mut pair, side);
        pair.heal_until(State::Connected);
        assert!(!noticed(&mut pair, is_afresh));
        assert_eq!(Side::BOTH.map(|side| pair.read(side, 1)), [0; 2]);
    }
}

#[test]
fn a_discard_of_a_hole_gives_way_to_a_sale_on_top_of_that_write() {
    for side in Side::BOTH {
        let mut pair = with_a_write_only_on_the_peer(side);
        let sales = [1, 2].map(|block| pair.write(side.peer(), block));
        discard_blocks_1_to_9(&mut pair, side);
        pair.heal_until(State::Connected);
        assert_eq!([1, 2].map(|block| pair.read(side, block)), sales);
    }
}

#[test]
fn a_discard_from_before_the_pair_was_level_outranks_no_later_write() {
    for side in Side::BOTH {
        let mut pair = Pair::level(1);
        pair.split_writing(side, &[0], &[]);
        pair.heal_link();
        until_notice(&mut pair, side, |it| matches!(it, Notice::Judged { .. }));
        discard_blocks_1_to_9(&mut pair, side);
        pair.heal_until(State::Connected);
        leave_a_write_only_on_the_peer(&mut pair, side);
        pair.write(side.peer(), 10);
        pair.heal_until(State::Connected);
    }
}
