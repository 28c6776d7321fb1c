//! A volume that grows. `every_step` has its faults.

use twinvol_mirror::{Act, Command, Refusal, Rule, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};
use twinvol_store::offset_of;

use crate::{heal_until_both_versions_are_whole, millis, promote};

/// It has four blocks, and can have 400.
pub(crate) fn small_pair(seed: u64) -> Pair {
    let setup = Setup::new(seed, Layout { volume_blocks: 400, blocks: (0..12).collect() });
    let mut pair =
        Pair::level_with(Setup { first_blocks: Some(4), reserve_blocks: Some(0), ..setup });
    pair.write(A, 3);
    pair.run_for(millis(200));
    pair
}

pub(crate) fn grow_to(blocks: u32) -> Command {
    Command::Grow { size_bytes: offset_of(blocks) }
}

pub(crate) fn sizes(pair: &Pair) -> [u64; 2] {
    Side::BOTH.map(|side| pair.status(side).size_bytes / offset_of(1))
}

fn logged_growths(pair: &Pair) -> [usize; 2] {
    Side::BOTH.map(|side| {
        pair.audit_log(side).iter().filter(|it| matches!(it.act, Act::Grow { .. })).count()
    })
}

#[test]
fn a_growth_costs_no_link_and_is_logged_once_on_each_node_however_often_it_is_asked_for() {
    for side in Side::BOTH {
        let mut pair = small_pair(1);
        (0..2).for_each(|_| _ = pair.command(side, grow_to(8)).unwrap());
        let sale = pair.write(side, 7);
        assert_eq!([6, 7].map(|block| pair.read(side.peer(), block)), [0, sale]);
        assert_eq!((logged_growths(&pair), pair.status(A).counters.separations_total), ([1; 2], 0));
    }
}

#[test]
fn two_growths_at_once_end_in_the_larger_size() {
    let mut pair = small_pair(2);
    let orders = [(A, 8), (B, 12)].map(|(side, blocks)| pair.start_command(side, grow_to(blocks)));
    pair.run_for(millis(100));
    assert!(orders.into_iter().all(|it| pair.take_answer(it).unwrap().is_ok()));
    assert_eq!(sizes(&pair), [12; 2]);
}

#[test]
fn a_growth_that_is_refused_changes_nothing() {
    let mut pair = small_pair(3);
    let refusal =
        |pair: &mut Pair, size_bytes| pair.command(A, Command::Grow { size_bytes }).unwrap_err();
    assert_eq!(refusal(&mut pair, offset_of(3)), Refusal::CannotShrink);
    assert_eq!(refusal(&mut pair, offset_of(8) + 512), Refusal::NoSuchSize);
    assert_eq!(refusal(&mut pair, (16 << 40) - 4096), Refusal::NoSuchSize);
    for side in Side::BOTH {
        pair.limit_disk(side, Some(200));
        pair.run_for(millis(1500));
        assert_eq!(
            refusal(&mut pair, offset_of(400)),
            Refusal::NoRoomToGrow { node: side.name().into() }
        );
        pair.limit_disk(side, None);
    }
    pair.split_writing(A, &[1], &[2]);
    assert_eq!(refusal(&mut pair, offset_of(8)), Refusal::CannotGrowApart);
    pair.heal_until(State::Diverged);
    assert_eq!(refusal(&mut pair, offset_of(8)), Refusal::NotLevel);
    assert_eq!((sizes(&pair), logged_growths(&pair)), ([4; 2], [0; 2]));
}

#[test]
fn a_disk_from_before_two_growths_rejoins_whether_it_is_old_or_empty_and_started_or_attached() {
    for (side, case) in Side::BOTH.into_iter().flat_map(|side| (0..4).map(move |it| (side, it))) {
        let mut pair = small_pair(4);
        let backup = pair.back_up(side);
        [8, 12].into_iter().for_each(|blocks| _ = pair.command(A, grow_to(blocks)).unwrap());
        let sale = pair.write(A, 11);
        pair.break_disk(side);
        pair.write(side.peer(), 1);
        pair.set_memo_goes_too(false);
        match case {
            0 => pair.restore(&backup),
            1 => pair.empty_disk(side),
            2 => assert!(pair.attach_backup(&backup)),
            _ => assert!(pair.attach(side, true)),
        }
        pair.start(side);
        pair.heal_until(State::Connected);
        pair.separate();
        pair.power_cycle(side);
        assert_eq!((sizes(&pair), pair.read(side, 11)), ([12; 2], sale));
    }
}

#[test]
fn a_new_disk_of_a_size_that_the_volume_has_never_had_is_refused() {
    for blocks in [3, 9] {
        let mut pair = small_pair(5);
        pair.command(A, grow_to(8)).unwrap();
        let identity =
            twinvol_mirror::Identity { size_bytes: offset_of(blocks), ..pair.identity(B) };
        pair.replace_disk(B, &identity);
        pair.start(B);
        pair.run_for(millis(3000));
        assert_eq!(
            (pair.status(A).rule, sizes(&pair)),
            (Some(Rule::OtherSize), [8, blocks.into()])
        );
    }
}

#[test]
fn a_copy_keeps_its_size_through_a_growth_and_new_disks_and_its_promotion_shrinks_nothing() {
    let mut pair = small_pair(6);
    let copies = [8, 12].map(|blocks| {
        pair.split_writing(A, &[1], &[2]);
        heal_until_both_versions_are_whole(&mut pair);
        let copy = pair.resolve(A, false).unwrap().unwrap();
        pair.heal_until(State::Connected);
        pair.command(B, grow_to(blocks)).unwrap();
        pair.write(A, blocks - 1);
        copy
    });
    for side in Side::BOTH {
        pair.run_for(millis(500));
        pair.empty_disk(side);
        pair.start(side);
        pair.heal_until(State::Connected);
        assert_eq!(
            copies.map(|it| pair.node(side).unwrap().size_of_copy(it)),
            [4, 8].map(offset_of)
        );
    }
    promote(&mut pair, A, copies[0], false).unwrap();
    assert_eq!((sizes(&pair), pair.read(A, 11)), ([12; 2], 0));
}

#[test]
fn a_growth_is_answered_only_once_both_disks_have_it() {
    for side in Side::BOTH {
        let mut pair = small_pair(7);
        pair.hang_disk(side, true);
        let order = pair.start_command(A, grow_to(8));
        pair.run_for(millis(100));
        assert!(pair.take_answer(order).is_none());
        pair.hang_disk(side, false);
        pair.run_for(millis(100));
        pair.take_answer(order).unwrap().unwrap();
    }
}
