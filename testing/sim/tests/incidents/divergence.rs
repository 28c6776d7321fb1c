//! Both sides wrote.

use twinvol_mirror::{
    Answer, Command, Export, LosersClients, Notice, Refusal, RequestError, Resolution, State, Whose,
};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{
    blocks_copied, copies, diff, diverged_pair, filled_pair, heal_until_both_versions_are_whole,
    image, is_switch, millis, only_copy, restart_without_its_last_writes, until_notice, volume,
    wins,
};

#[test]
fn both_sales_survive_a_split_and_power_loss() {
    for winner in Side::BOTH {
        let mut pair = diverged_pair(1);
        let before = Side::BOTH.map(|side| volume(&mut pair, side));
        let copy = pair.resolve(winner, false).unwrap().unwrap();
        Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
        pair.heal_and_settle();
        for side in Side::BOTH {
            assert_eq!(volume(&mut pair, side), before[winner]);
            assert_eq!(image(&mut pair, side, Export::Copy(copy)), before[winner.peer()]);
        }
    }
}

#[test]
fn both_nodes_show_how_much_of_each_version_is_on_one_disk_and_it_is_what_moves() {
    let mut pair = filled_pair(1);
    pair.split_writing(A, &Vec::from_iter(0..20), &Vec::from_iter(14..30));
    pair.limit_resync(Some(0));
    pair.heal_until(State::Diverged);
    pair.run_for(millis(500));
    let shown = |pair: &Pair, side| {
        let status = pair.status(side);
        [status.unmirrored_blocks, status.peer_unmirrored_blocks, status.resync_remaining_blocks]
    };
    // The old version of a block that only one side rewrote is in that side's base.
    assert_eq!([shown(&pair, A), shown(&pair, B)], [[20, 16, 36], [16, 20, 36]]);
    pair.limit_resync(Some(64 << 10));
    pair.run_for(millis(500));
    let totals = Side::BOTH.map(|side| pair.status(side).resync_total_blocks);
    pair.run_for(millis(5000));
    assert_eq!([shown(&pair, A), shown(&pair, B)], [[0; 3]; 2]);
    assert_eq!((totals, blocks_copied(&pair)), ([36; 2], 36));

    pair.split_writing(A, &[1, 2, 3], &[4]);
    assert_eq!(Side::BOTH.map(|side| pair.status(side).unmirrored_blocks), [3, 1]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Diverged);
    pair.run_for(millis(500));
    assert_eq!([shown(&pair, A), shown(&pair, B)], [[3, 1, 4], [1, 3, 4]]);
}

#[test]
fn while_diverged_a_write_waits_for_the_peers_disk() {
    for side in Side::BOTH {
        let mut pair = diverged_pair(1);
        pair.hang_disk(side.peer(), true);
        let write = pair.begin_write(side, 9);
        pair.run_for(crate::twins::short_hang());
        assert_eq!(pair.take_outcome(write), None);
        pair.hang_disk(side.peer(), false);
        let sale = pair.wait_for(write).unwrap()[0];
        pair.cut_link();
        pair.power_cycle(side.peer());
        let replica = only_copy(&pair, side.peer()).id;
        assert_eq!(pair.read_copy(side.peer(), replica, 9), sale);
        assert_ne!(pair.read(side.peer(), 9), sale);
    }
}

#[test]
fn a_copy_outlasts_the_losers_disk_and_later_divergences() {
    let mut pair = diverged_pair(2);
    let losers = volume(&mut pair, B);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    pair.empty_disk(B);
    pair.heal_and_settle();
    pair.split_writing(A, &[2, 3, 4], &[3]);
    pair.heal_until(State::Diverged);
    pair.resolve(B, false).unwrap();
    pair.heal_and_settle();
    assert_eq!(image(&mut pair, B, Export::Copy(copy)), losers);
    assert_eq!(copies(&pair, A).len(), 2);
}

#[test]
fn release_needs_the_link_and_an_interrupted_one_is_finished() {
    let mut pair = diverged_pair(3);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    pair.separate();
    assert_eq!(pair.command(A, Command::Release(copy)).unwrap_err(), Refusal::NoLink);
    pair.heal_and_settle();

    pair.cut_link();
    assert_eq!(pair.command(A, Command::Release(copy)).unwrap_err(), Refusal::Interrupted);
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    pair.heal_and_settle();
    for side in Side::BOTH {
        assert_eq!(pair.try_read(side, Export::Copy(copy), 2), Err(RequestError::NoSuchExport));
    }
}

#[test]
fn a_pair_comes_to_rest_when_a_copy_is_released_while_it_is_being_replicated() {
    let while_replicating = |seed, delay| {
        let mut setup = Setup::new(seed, Layout::dense(4));
        setup.link_latency = millis(5);
        let mut pair = Pair::level_with(setup);
        pair.split_writing(A, &[1], &[1]);
        pair.heal_until(State::Diverged);
        let copy = pair.resolve(A, false).unwrap().unwrap();
        // Only a new disk has to fetch a copy. It gets the volume first.
        pair.empty_disk(A);
        pair.start(A);
        until_notice(&mut pair, A, is_switch);
        pair.run_for(delay);
        (!only_copy(&pair, A).complete).then_some((pair, copy))
    };
    for seed in 0..40 {
        // The link's delays vary, and now and then the copy has arrived by that time.
        let mut tries = (seed..400).step_by(40);
        let (mut pair, copy) =
            tries.find_map(|it| while_replicating(it, millis(seed / 2))).unwrap();
        pair.begin_write(B, 1);
        pair.start_command(Side::BOTH[usize::from(seed % 2 == 0)], Command::Release(copy));
        pair.heal_until(State::Connected);
        pair.run_for(millis(500));

        let limit = pair.now() + millis(100);
        let steps = std::iter::from_fn(|| pair.step(limit).then_some(())).count();
        assert!(steps < 100, "{steps} steps in an idle tenth of a second, with seed {seed}");
        assert_eq!(Side::BOTH.map(|side| copies(&pair, side)), [[], []]);
    }
}

/// Returns once `loser` has durably switched, of which its peer has heard nothing.
fn only_the_loser_switches(pair: &mut Pair, loser: Side, merge: bool) {
    pair.start_command(A, Command::Resolve(wins(loser.peer(), merge)));
    until_notice(pair, loser, is_switch);
    pair.cut_link();
    pair.lose_power(loser.peer());
    pair.run_for(millis(1000));
    pair.start(loser.peer());
}

#[test]
fn a_winner_that_missed_the_decision_learns_it_at_the_next_meeting() {
    for (loser, merge) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut pair = diverged_pair(4);
        let lost = pair.read(loser, 2);
        only_the_loser_switches(&mut pair, loser, merge);
        let (decided, sale) = (volume(&mut pair, loser), pair.write(loser, 9));
        pair.heal_and_settle();
        for side in Side::BOTH {
            let copy = only_copy(&pair, side).id;
            assert_eq!(volume(&mut pair, side)[..9], decided[..9]);
            assert_eq!((pair.read(side, 9), pair.read_copy(side, copy, 2)), (sale, lost));
        }
    }
}

#[test]
fn only_new_writes_diverge_if_both_write_before_the_winner_learns_of_a_decision() {
    for loser in Side::BOTH {
        let mut pair = diverged_pair(4);
        let losers = volume(&mut pair, loser);
        only_the_loser_switches(&mut pair, loser, false);
        let sales = [pair.write(A, 8), pair.write(B, 9)];
        pair.heal_until(State::Diverged);
        assert_eq!(diff(&mut pair), [[8], [9]]);
        assert_eq!(pair.resolve(A, true), Ok(None));
        pair.heal_and_settle();
        for side in Side::BOTH {
            let copy = Export::Copy(only_copy(&pair, side).id);
            assert_eq!([8, 9].map(|block| pair.read(side, block)), sales);
            assert_eq!(image(&mut pair, side, copy), losers);
        }
    }
}

#[test]
fn resolve_refuses_while_the_loser_has_clients() {
    let mut pair = diverged_pair(5);
    pair.set_clients(B, 2);
    let refusal = Refusal::LoserHasClients { node: "b".into(), clients: 2 };
    let order = |clients| Resolution { clients, ..wins(A, false) };
    assert_eq!(pair.resolve_with(order(LosersClients::Refuse)), Err(refusal));
    pair.resolve_with(order(LosersClients::Disconnect)).unwrap();
    assert_eq!(pair.status(B).clients, 0);
    pair.heal_and_settle();
}

/// A's end is tried at every step of its order. An opposite order on B, which A never hears, must
/// not be taken for the one that B obeys.
#[test]
fn a_loser_may_send_its_clients_away_for_an_order_whose_node_has_died() {
    let sends_away = |steps: usize| {
        // With no overlap there is no copy, to show which of the two orders it was.
        let mut pair = filled_pair(5);
        pair.split_writing(A, &[1], &[3]);
        heal_until_both_versions_are_whole(&mut pair);
        let merge =
            |winner| Resolution { clients: LosersClients::Disconnect, ..wins(winner, true) };
        pair.start_command(A, Command::Resolve(merge(A)));
        let limit = pair.now() + millis(100);
        (0..steps).for_each(|_| _ = pair.step(limit));
        pair.lose_power(A);
        pair.start_command(B, Command::Resolve(merge(B)));
        pair.try_write(B, 9) == Err(RequestError::Replaced)
    };
    assert!((0..100).filter(|&steps| sends_away(steps)).count() > 0, "B never switched alone");
}

#[test]
fn of_two_opposite_commands_at_most_one_is_obeyed() {
    for seed in 0..20 {
        let mut pair = diverged_pair(seed);
        let commands = Side::BOTH.map(|s| pair.start_command(s, Command::Resolve(wins(s, false))));
        pair.run_for(millis(1000));
        let obeyed = commands.map(|command| pair.take_answer(command).unwrap().is_ok());
        assert_ne!(obeyed, [true; 2]);
        pair.settle();
    }
}

#[test]
fn resolve_refuses_a_pair_that_has_not_diverged() {
    assert_eq!(Pair::level(6).resolve(A, false), Err(Refusal::NotDiverged));
}

#[test]
fn a_merge_keeps_both_sides_and_puts_the_losers_overlap_in_a_copy() {
    let mut pair = diverged_pair(7);
    let [a, b] = Side::BOTH.map(|side| volume(&mut pair, side));
    let copy = pair.resolve(A, true).unwrap().unwrap();
    pair.heal_and_settle();
    assert_eq!(volume(&mut pair, B)[1..4], [a[1], a[2], b[3]]);
    assert_eq!(pair.read_copy(A, copy, 2), b[2]);
}

#[test]
fn a_volume_merges_by_itself_only_if_it_opted_in_and_nothing_overlaps() {
    let cases =
        [(true, 2, State::Connected), (true, 1, State::Diverged), (false, 2, State::Diverged)];
    for (auto_merge, theirs, state) in cases {
        let mut setup = Setup::new(8, Layout::dense(4));
        setup.config.auto_merge = auto_merge;
        let mut pair = Pair::level_with(setup);
        pair.split_writing(A, &[1], &[theirs]);
        pair.heal_until(state);
        pair.run_for(millis(2000));
        assert!(pair.both_are(state));
    }
}

#[test]
fn an_overlap_that_appears_during_an_automatic_merge_stops_it() {
    let mut setup = Setup::new(9, Layout::dense(4));
    setup.config.auto_merge = true;
    let mut pair = Pair::level_with(setup);
    pair.split_writing(A, &[1], &[2]);
    pair.heal_link();
    until_notice(&mut pair, B, |notice| matches!(notice, Notice::Judged { .. }));
    pair.write(B, 1);
    pair.heal_until(State::Diverged);
}

#[test]
fn resolve_waits_until_both_versions_are_whole_on_both_nodes() {
    for (winner, merge) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut pair = filled_pair(10);
        pair.split_writing(A, &Vec::from_iter(0..20), &Vec::from_iter(14..32));
        let before = Side::BOTH.map(|side| volume(&mut pair, side));
        pair.limit_resync(Some(0));
        pair.heal_until(State::Diverged);
        assert_eq!(pair.resolve(winner, merge), Err(Refusal::ResyncPaused));

        pair.limit_resync(Some(16 << 10));
        let order = pair.start_command(A, Command::Resolve(wins(winner, merge)));
        pair.run_for(millis(1000));
        assert!(pair.take_answer(order).is_none());
        pair.separate();
        assert!(pair.take_answer(order).unwrap().is_err());
        assert_eq!(Side::BOTH.map(|side| volume(&mut pair, side)), before);

        pair.heal_until(State::Diverged);
        let copy = pair.resolve(winner, merge).unwrap().unwrap();
        pair.separate();
        for side in Side::BOTH {
            let kept = (pair.read(side, 15), pair.read_copy(side, copy, 15));
            assert_eq!(kept, (before[winner][15], before[winner.peer()][15]));
        }
    }
}

#[test]
fn every_write_made_during_a_decision_is_in_the_volume_or_the_copy() {
    for (seed, merge) in (0..40).zip([false, false, true, true].into_iter().cycle()) {
        let (mut pair, winner) = (diverged_pair(seed), Side::BOTH[usize::from(seed % 2 == 0)]);
        let order = pair.start_command(A, Command::Resolve(wins(winner, merge)));
        let writes = Vec::from_iter((4..32).map(|block| {
            pair.run_for(millis(1) / 2);
            let side = Side::BOTH[block as usize % 2];
            (side, block, pair.begin_write(side, block))
        }));
        pair.run_for(millis(1000));
        let Some(Ok(Answer::Resolved { copy: Some(copy) })) = pair.take_answer(order) else {
            panic!("no decision, with seed {seed}")
        };
        for (side, block, write) in writes {
            let sale = pair.wait_for(write).unwrap()[0];
            if pair.read(side.peer(), block) != sale {
                assert!(
                    side != winner && !merge,
                    "block {block} left the volume, with seed {seed}"
                );
                assert_eq!(pair.read_copy(winner, copy, block), sale);
            }
        }
        pair.heal_and_settle();
    }
}

#[test]
fn a_target_that_was_cut_off_can_win_with_all_of_its_volume() {
    let mut pair = filled_pair(11);
    pair.split_writing(A, &[1, 2], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    let through_peer = pair.write(B, 9);
    pair.split_writing(A, &[1], &[10]);
    let [a, b] = Side::BOTH.map(|side| volume(&mut pair, side));
    assert_eq!((a[9], b[9]), (through_peer, through_peer));
    pair.limit_resync(None);
    pair.heal_until(State::Diverged);
    let copy = pair.resolve(B, false).unwrap().unwrap();
    pair.heal_and_settle();
    assert_eq!((volume(&mut pair, A), image(&mut pair, B, Export::Copy(copy))), (b, a));
}

#[test]
fn the_number_of_copies_is_bounded_and_none_is_dropped_to_make_room() {
    let mut pair = Pair::level_with(Setup::new(12, Layout::dense(2)));
    let made = (0..100).position(|_| {
        pair.split_writing(A, &[1], &[1]);
        pair.heal_until(State::Diverged);
        let refused = pair.resolve(A, false) == Err(Refusal::TooManyCopies);
        pair.run_for(millis(200));
        refused
    });
    assert_eq!(made, Some(copies(&pair, B).len()));
    pair.settle();
}

#[test]
fn a_peek_never_waits_for_a_block_or_a_lost_link() {
    let peek = |pair: &mut Pair, whose, block| {
        pair.command(B, Command::Peek { whose, block }).map(|answer| match answer {
            Answer::Peeked(data) => data,
            other => panic!("{other:?}"),
        })
    };
    let mut pair = filled_pair(13);
    let old = peek(&mut pair, Whose::Own, 1).unwrap().unwrap();
    pair.split_writing(A, &[1, 2], &[]);
    assert_eq!(peek(&mut pair, Whose::Peers, 1), Err(Refusal::NoLink));
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    assert_eq!(peek(&mut pair, Whose::Own, 1), Ok(Some(old.clone())));
    assert!(peek(&mut pair, Whose::Peers, 1).unwrap().is_some_and(|new| new != old));
    assert_eq!(peek(&mut pair, Whose::Peers, u32::MAX), Ok(None));

    pair.cut_link();
    assert_eq!(peek(&mut pair, Whose::Peers, 1), Err(Refusal::NoLink));
    pair.heal_until(State::Resyncing);
    pair.write(B, 9);
    assert_eq!(peek(&mut pair, Whose::Own, 1), Ok(Some(old)));
}

/// B's sales in blocks 1 to 4 are on their way to A when it loses power, with new writes to blocks 1
/// and 2 that only A's replica has. After the next cut A writes block 1.
#[test]
fn a_merge_after_a_crash_in_a_resync_keeps_every_sale() {
    for winner in Side::BOTH {
        let mut pair = filled_pair(14);
        pair.split_writing(B, &[1, 2, 3, 4], &[]);
        let b = volume(&mut pair, B);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        restart_without_its_last_writes(&mut pair, B, |pair| {
            (1..=2).for_each(|block| _ = pair.begin_write(B, block));
        });
        pair.limit_resync(Some(0));
        until_notice(&mut pair, A, |notice| matches!(notice, Notice::Judged { .. }));
        pair.separate();
        let ones = [pair.write(A, 1), b[1]];
        pair.limit_resync(None);
        pair.heal_until(State::Diverged);
        assert_eq!(diff(&mut pair), [vec![1], vec![1, 2, 3, 4]]);
        let copy = pair.resolve(winner, true).unwrap().unwrap();
        pair.heal_and_settle();
        assert_eq!(volume(&mut pair, A)[2..], b[2..]);
        assert_eq!(
            [pair.read(A, 1), pair.read_copy(A, copy, 1)],
            [ones[winner], ones[winner.peer()]]
        );
    }
}

/// The loser has switched to the merge, and the winner has yet to.
#[test]
fn a_damaged_block_is_not_read_from_a_winner_that_has_yet_to_merge() {
    for seed in 0..20 {
        let mut pair = filled_pair(seed);
        pair.split_writing(A, &[1], &[2]);
        pair.run_for(millis(500));
        assert!(pair.damage_block(A, 1, true));
        pair.heal_until(State::Diverged);
        // The wait for that hole is over, and all else is on both disks.
        pair.run_for(millis(21_000));
        assert_eq!(pair.status(B).missing_blocks + pair.status(A).missing_blocks, 0);
        pair.set_disk_latency(A, millis(5));
        for step in 0..6000 {
            if step == 200 {
                pair.start_command(A, Command::Resolve(wins(B, true)));
            } else if step >= 600 && pair.state(A) != Some(State::Diverged) {
                break;
            }
            let cells = pair.layout().block(1);
            pair.start_read(A, Export::Volume, cells);
            pair.run_for(std::time::Duration::from_micros(100));
        }
        assert_ne!(pair.state(A), Some(State::Diverged), "the reads were over before the merge");
    }
}

#[test]
fn a_resolve_that_waits_can_be_withdrawn_on_either_node() {
    for case in 0..8 {
        let [asked, winner, withdrawer] = [0, 1, 2].map(|bit| Side::BOTH[case >> bit & 1]);
        let mut pair = filled_pair(21);
        pair.split_writing(A, &Vec::from_iter(0..20), &[2, 3]);
        pair.limit_resync(Some(8 << 10));
        pair.heal_until(State::Diverged);
        let before = Side::BOTH.map(|side| volume(&mut pair, side));
        let resolve = pair.start_command(asked, Command::Resolve(wins(winner, false)));
        pair.run_for(millis(500));
        assert!(pair.take_answer(resolve).is_none());
        pair.command(withdrawer, Command::Withdraw).unwrap();

        pair.limit_resync(None);
        pair.run_for(millis(3000));
        assert_eq!(pair.take_answer(resolve).unwrap().unwrap_err(), Refusal::Withdrawn);
        assert!(pair.both_are(State::Diverged));
        assert_eq!(Side::BOTH.map(|side| volume(&mut pair, side)), before);
        pair.resolve(winner.peer(), false).unwrap();
        pair.heal_and_settle();
        assert_eq!(volume(&mut pair, winner), before[winner.peer()]);
    }
}

#[test]
fn a_withdrawal_at_any_step_says_truly_whether_it_came_in_time() {
    for case in 0..8 {
        let [asked, winner, withdrawer] = [0, 1, 2].map(|bit| Side::BOTH[case >> bit & 1]);
        let mut outcomes = std::collections::BTreeSet::new();
        for steps in (0..180).step_by(2) {
            let mut pair = Pair::level(22);
            pair.split_writing(A, &[1, 2], &[2, 3]);
            pair.heal_until(State::Diverged);
            let resolve = pair.start_command(asked, Command::Resolve(wins(winner, false)));
            (0..steps).for_each(|_| _ = pair.step(millis(60_000)));
            let withdrawal = pair.command(withdrawer, Command::Withdraw).map(|_| ());
            pair.run_for(millis(500));
            let answer = pair.take_answer(resolve).unwrap().map(|_| ());
            assert_eq!(pair.both_are(State::Diverged), answer.is_err());
            match (&withdrawal, &answer) {
                (Ok(()), Err(Refusal::Withdrawn)) | (Err(Refusal::NotDiverged), Ok(())) => {}
                // The other node had yet to hear of the `resolve`.
                (Ok(()), Ok(())) if withdrawer != asked && outcomes.is_empty() => continue,
                _ => panic!("case {case}, step {steps}: {withdrawal:?}, but {answer:?}"),
            }
            outcomes.insert(answer.is_ok());
        }
        assert_eq!(outcomes.len(), 2, "case {case}: {outcomes:?}");
    }
}

#[test]
fn verify_repairs_a_copy_on_either_node_and_says_if_it_cannot() {
    let verify = |pair: &mut Pair, side| match pair.command(side, Command::Verify(0..u32::MAX)) {
        Ok(twinvol_mirror::Answer::Verified(it)) => {
            [it.repaired_blocks, it.damaged_copy_blocks, it.differing_blocks]
        }
        other => panic!("verify is answered with {other:?}"),
    };
    for (rotted, asked) in [(A, A), (A, B), (B, A), (B, B)] {
        let mut pair = filled_pair(1);
        pair.split_writing(A, &[1], &[]);
        let sale = pair.write(B, 2);
        heal_until_both_versions_are_whole(&mut pair);
        let copy = pair.resolve(A, false).unwrap().unwrap();
        pair.heal_until(State::Connected);
        // Only the copy has data there now.
        crate::trim(&mut pair, A, 2);
        pair.run_for(millis(1500));
        assert!(pair.damage_block(rotted, 2, true));
        assert_eq!(verify(&mut pair, asked), [1, 0, 0]);

        pair.run_for(millis(1500));
        pair.empty_disk(rotted.peer());
        pair.heal_and_settle();
        assert_eq!(pair.read_copy(rotted.peer(), copy, 2), sale);

        pair.run_for(millis(1500));
        assert!(pair.damage_block(A, 2, true) && pair.damage_block(B, 2, true));
        assert_eq!(verify(&mut pair, asked), [0, 1, 0]);
        assert!(crate::has_problem(&pair, asked, twinvol_mirror::Problem::BlocksLost));
    }
}
