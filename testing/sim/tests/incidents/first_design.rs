//! Eight incidents that the first design, at 3511fa8, got wrong. The fourth is in `lying_peer`.

use twinvol_mirror::{Export, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Backup, Layout, Pair, Setup, World};

use crate::backups::assert_survives;
use crate::in_flight::{crash_with_a_write_only_here, crash_with_a_write_only_on_the_peer};
use crate::{
    Image, copies, diverged_pair, filled_pair, filled_with, heals_into_divergence, image, is_kept,
    millis, only_copy, promote, volume,
};

/// Both wrote, before and after the link came back. Then `dead` dies, right after a reply.
fn one_side_dies_while_diverged(dead: Side) -> (Pair, [Image; 2]) {
    let mut pair = diverged_pair(1);
    let mut images = Side::BOTH.map(|side| volume(&mut pair, side));
    for (side, block) in [(dead.peer(), 8), (dead, 8), (dead, 9)] {
        images[side][block as usize] = pair.write(side, block);
    }
    pair.lose_power(dead);
    pair.lose_power_and_all_in_flight(dead.peer());
    pair.start(dead.peer());
    (pair, images)
}

#[test]
fn f1_a_diverged_sides_sales_outlast_its_disk_and_can_be_made_the_volume() {
    for dead in Side::BOTH {
        let ((mut pair, images), survivor) = (one_side_dies_while_diverged(dead), dead.peer());
        let copy = only_copy(&pair, survivor);
        assert!(copy.replica && !copy.partial && copy.node == dead.name());
        assert_eq!(image(&mut pair, survivor, Export::Copy(copy.id)), images[dead]);

        let former = promote(&mut pair, survivor, copy.id, false).unwrap().unwrap();
        pair.empty_disk(dead);
        pair.heal_and_settle();
        pair.separate();
        for side in Side::BOTH {
            assert_eq!(volume(&mut pair, side), images[dead]);
            assert_eq!(image(&mut pair, side, Export::Copy(former)), images[survivor]);
        }
    }
}

#[test]
fn f1_they_also_outlast_a_new_disk_that_comes_before_anybody_decides() {
    for dead in Side::BOTH {
        let (mut pair, images) = one_side_dies_while_diverged(dead);
        pair.empty_disk(dead);
        pair.heal_and_settle();
        pair.empty_disk(dead.peer());
        pair.heal_and_settle();
        for side in Side::BOTH {
            let copy = Export::Copy(only_copy(&pair, side).id);
            assert_eq!(image(&mut pair, side, copy), images[dead]);
            assert_eq!(volume(&mut pair, side), images[dead.peer()]);
        }
    }
}

#[test]
fn f2_the_original_disk_that_is_put_back_after_a_restore_keeps_its_later_sale() {
    let restores: [fn(&mut World, &Backup); 2] = [World::restore, World::restore_by_copying];
    for (restore, pair_writes) in restores.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut pair = filled_pair(2);
        pair.separate();
        let first = pair.write(A, 1);
        let backup = pair.back_up(A);
        let second = pair.write(A, 2);
        pair.kill(A);
        let original = pair.back_up(A);
        restore(&mut pair, &backup);
        pair.heal_and_settle();
        let third = if pair_writes { pair.write(B, 3) } else { pair.read(B, 3) };
        pair.run_for(millis(500));

        pair.restore(&original);
        pair.start(A);
        assert_eq!(heals_into_divergence(&mut pair), pair_writes);
        if pair_writes {
            crate::accept_restored(&mut pair, A);
            pair.heal_until(State::Diverged);
        }
        assert_eq!((pair.read(A, 1), pair.read(A, 2), pair.read(B, 3)), (first, second, third));
        if pair_writes {
            pair.resolve(B, false).unwrap();
        }
        pair.heal_and_settle();
        assert!(is_kept(&mut pair, B, 2, second));
        assert_eq!((pair.read(A, 1), pair.read(A, 3)), (first, third));
    }
}

#[test]
fn f3_a_sale_that_a_rollback_hides_is_never_dropped_quietly_however_many_crashes_follow() {
    for (delay, seller) in [0, 5, 20, 50].into_iter().flat_map(|delay| [(delay, A), (delay, B)]) {
        let mut pair = filled_pair(3);
        let backup = pair.back_up(B);
        let sale = pair.write(seller, 1);
        pair.run_for(millis(delay));
        pair.cut_link();
        pair.lose_power_and_all_in_flight(A);
        pair.restore(&backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.write(B, 2);
        let is_found_out = heals_into_divergence(&mut pair);
        if is_found_out {
            pair.resolve(B, false).unwrap();
        }
        pair.heal_and_settle();
        // Only a rollback that passed for a crash may leave the sale on one node.
        let assert_kept = |pair: &mut Pair| match is_found_out {
            true => assert!(Side::BOTH.into_iter().all(|side| is_kept(pair, side, 1, sale))),
            false => assert_survives(pair, A, 1, sale),
        };
        assert_kept(&mut pair);

        for block in 8..24 {
            let crash = [crash_with_a_write_only_here, crash_with_a_write_only_on_the_peer];
            crash[block as usize % 2](&mut pair, Side::BOTH[block as usize % 2], block);
            pair.write(B, 31);
            pair.heal_and_settle();
        }
        pair.separate();
        assert_kept(&mut pair);
    }
}

#[test]
fn f5_after_a_read_and_a_cut_a_target_answers_every_read_at_once() {
    for source in Side::BOTH {
        let (mut pair, target) = (filled_pair(5), source.peer());
        let mut expected = volume(&mut pair, target);
        pair.split_writing(source, &Vec::from_iter(0..32), &[]);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        assert_eq!(pair.read(target, 1), pair.read(source, 1));
        expected[9] = pair.write(target, 9);
        pair.separate();
        let began = pair.now();
        // That connection has seen newer data, so it is closed, and the client connects again.
        assert!(pair.try_read(target, Export::Volume, 0).is_err());
        assert_eq!(volume(&mut pair, target), expected);
        assert!(pair.now() < began + millis(200), "{:?}", pair.now() - began);
        pair.power_cycle(target);
        assert_eq!(volume(&mut pair, target), expected);
    }
}

/// A writes all 32 blocks alone, and then cannot read `spoilt`. Once the resync has ended A dies.
fn resync_from_a_bad_disk(spoil: fn(&mut World, Side, u32, bool) -> bool, spoilt: &[u32]) -> Pair {
    let mut setup = Setup::new(6, Layout::dense(32));
    setup.config.resync_batch_blocks = 16;
    let mut pair = filled_with(setup);
    pair.separate();
    // In one request, so that the blocks are neighbours on the disk too.
    let request = pair.start_write(A, 0..96);
    let sale = pair.wait_for(request).unwrap()[0];
    spoilt.iter().for_each(|&block| pair.until(|world| spoil(world, A, block, true)));
    pair.heal_until(State::Connected);
    let status = pair.status(B);
    assert!(status.lost_blocks == spoilt.len() as u64 && !status.problems.is_empty());

    pair.lose_power(A);
    pair.power_cycle(B);
    for block in 0..32 {
        let expected =
            if spoilt.contains(&block) { Err(RequestError::Unavailable) } else { Ok(sale) };
        assert_eq!(pair.try_read(B, Export::Volume, block), expected, "block {block}");
    }
    pair
}

#[test]
fn f6_an_unreadable_sector_on_the_source_strands_no_neighbour() {
    resync_from_a_bad_disk(World::make_unreadable, &[7]);
}

#[test]
fn f6_twenty_rotten_blocks_hold_up_no_resync_and_writing_them_again_mends_them() {
    let rotten = Vec::from_iter(5..25);
    let mut pair = resync_from_a_bad_disk(World::damage_block, &rotten);
    rotten.into_iter().for_each(|block| _ = pair.write(B, block));
    pair.heal_and_settle();
    for side in Side::BOTH {
        assert_eq!((pair.status(side).lost_blocks, pair.status(side).problems), (0, vec![]));
    }
}

#[test]
fn f7_a_backup_from_a_one_sided_split_is_only_old_after_any_number_of_flaps() {
    for (restored, flaps) in [17, 40, 300].into_iter().flat_map(|flaps| [(A, flaps), (B, flaps)]) {
        let mut pair = filled_pair(7);
        pair.split_writing(A, &[1], &[]);
        let backup = pair.back_up(restored);
        for flap in 0..flaps {
            pair.split_writing(A, &[2 + flap % 8], &[]);
            pair.heal_until(State::Connected);
            pair.write(B, 20);
        }
        let sales = volume(&mut pair, A);
        // A whole machine that goes back to its lone writes needs an operator: see `reused_numbers`.
        pair.set_memo_goes_too(restored == B);
        pair.restore(&backup);
        pair.start(restored);
        assert_eq!(volume(&mut pair, restored), sales, "it catches up before it answers");
        pair.heal_and_settle();
        assert_eq!(copies(&pair, A), []);
    }
}

#[test]
fn f8_a_client_goes_on_through_the_peer_while_its_nodes_disk_is_out_and_once_it_is_replaced() {
    let faults: [fn(&mut World, Side); 3] = [
        World::break_disk,
        |world, side| world.hang_disk(side, true),
        |world, side| world.refuse_on_disk(side, 100),
    ];
    for (fault, side) in faults.into_iter().flat_map(|fault| [(fault, A), (fault, B)]) {
        let mut pair = filled_pair(8);
        let mut sales = volume(&mut pair, side);
        let connection = pair.connection(side);
        let mut sell = |pair: &mut Pair| {
            for block in 0..32 {
                let by_peer = block % 4 == 3 && pair.node(side.peer()).is_some();
                sales[block as usize] = pair.write(if by_peer { side.peer() } else { side }, block);
                assert_eq!(pair.read(side, 31 - block), sales[31 - block as usize]);
            }
        };
        fault(&mut pair, side);
        sell(&mut pair);
        assert!(pair.attach(side, true));
        sell(&mut pair);
        pair.heal_until(State::Connected);
        pair.lose_power(side.peer());
        sell(&mut pair);
        assert_eq!(pair.connection(side), connection);
    }
}
