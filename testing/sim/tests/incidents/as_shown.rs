//! A command does what the operator was shown, or nothing.

use twinvol_mirror::{
    Acceptance, Act, Adoption, Answer, Command, Loss, Refusal, ShownClients, State, Whose,
};
use twinvol_sim::Pair;
use twinvol_sim::Side::{self, A, B};

use crate::{
    acts, audited, copies, diverged_pair, exclusive, filled_pair, filled_with,
    heal_until_both_versions_are_whole, millis, wins,
};

fn preview(pair: &mut Pair, side: Side) -> Result<Acceptance, Refusal> {
    pair.command(side, Command::PreviewAccept).map(|answer| match answer {
        Answer::WouldAccept(acceptance) => acceptance,
        other => panic!("{other:?}"),
    })
}

#[track_caller]
fn assert_no_blank_volume(pair: &mut Pair, side: Side, refusal: Refusal) {
    assert_eq!(pair.command(side, Command::Accept).map(drop), Err(refusal.clone()));
    assert_eq!(preview(pair, side), Err(refusal));
    assert_eq!(pair.state(side), Some(State::Joining));
}

/// `B` has lost sales with its disk, and has begun to fill the new one.
fn half_filled(seed: u64) -> Pair {
    let mut pair = filled_pair(seed);
    pair.split_writing(B, &[1, 2], &[]);
    pair.run_for(millis(1500));
    pair.empty_disk(B);
    pair.start(B);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.run_for(millis(500));
    pair
}

#[test]
fn no_blank_volume_is_begun_beside_a_peer_with_an_old_disk() {
    let mut pair = filled_pair(1);
    let backup = pair.back_up(A);
    pair.write(A, 1);
    pair.run_for(millis(1500));
    pair.empty_disk(B);
    pair.restore_by_copying(&backup);
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.run_for(millis(3000));
    assert_no_blank_volume(&mut pair, B, Refusal::PeerHasVolume);
    pair.command(A, Command::Accept).unwrap();
    pair.heal_until(State::Connected);
}

#[test]
fn no_blank_volume_is_begun_by_a_half_filled_node() {
    let mut pair = half_filled(2);
    let backup = pair.back_up(A);
    pair.restore_by_copying(&backup);
    pair.start(A);
    pair.run_for(millis(3000));
    assert_no_blank_volume(&mut pair, B, Refusal::PeerHasVolume);
}

#[test]
fn no_blank_volume_is_begun_beside_a_peer_whose_disk_only_hangs() {
    let mut pair = filled_pair(3);
    pair.empty_disk(B);
    pair.run_for(millis(3000));
    pair.hang_disk(A, true);
    pair.begin_write(A, 1);
    pair.run_for(millis(6000));
    pair.start(B);
    pair.run_for(millis(3000));
    assert_no_blank_volume(&mut pair, B, Refusal::PeerHasVolumeOnFailedDisk);
    pair.hang_disk(A, false);
    pair.heal_and_settle();
}

#[test]
fn no_blank_volume_is_begun_before_the_node_has_looked_for_its_peer() {
    let mut pair = filled_pair(4);
    pair.empty_disk(B);
    pair.start(B);
    assert_eq!(pair.command(B, Command::Accept).map(drop), Err(Refusal::Unsettled));
    pair.heal_and_settle();
}

#[test]
fn a_yes_to_a_loss_starts_no_blank_volume_at_any_moment_of_a_cut() {
    for wait in [0, 100, 1000, 2500, 6000] {
        let mut pair = half_filled(5);
        let shown = preview(&mut pair, B).unwrap();
        assert_eq!((shown.losses.len(), shown.adoption), (1, None));
        pair.cut_link();
        pair.run_for(millis(wait));
        _ = pair.command(B, Command::AcceptExactly(shown));
        pair.run_for(millis(6000));
        assert_eq!(preview(&mut pair, B).unwrap().adoption, Some(Adoption::Blank));
    }
}

#[test]
fn a_yes_to_one_loss_clears_no_other() {
    let mut pair = half_filled(6);
    pair.limit_resync(None);
    pair.heal_until(State::Connected);
    let shown = preview(&mut pair, A).unwrap();
    pair.split_writing(B, &[1, 2], &[]);
    pair.run_for(millis(1500));
    pair.empty_disk(B);
    pair.start(B);
    pair.heal_until(State::Connected);
    let answer = pair.command(A, Command::AcceptExactly(shown));
    assert_eq!(answer.map(drop), Err(Refusal::NotAsShown));
    let shown = preview(&mut pair, A).unwrap();
    assert_eq!(shown.losses.len(), 2);
    pair.write(B, 3);
    pair.command(A, Command::AcceptExactly(shown)).unwrap();
    assert_eq!(pair.status(A).losses, []);
}

#[test]
fn a_yes_to_one_backup_adopts_no_other() {
    let mut pair = filled_pair(7);
    let backups = [1, 2].map(|block| {
        let backup = pair.back_up(A);
        pair.write(A, block);
        pair.run_for(millis(1500));
        backup
    });
    pair.separate();
    pair.restore_by_copying(&backups[1]);
    pair.start(A);
    let shown = preview(&mut pair, A).unwrap();
    pair.restore_by_copying(&backups[0]);
    pair.start(A);
    let answer = pair.command(A, Command::AcceptExactly(shown));
    assert_eq!(answer.map(drop), Err(Refusal::NotAsShown));
}

/// A client of `side` holds the volume, and the other node has shown its name.
fn held_by(seed: u64, side: Side) -> (Pair, ShownClients) {
    let mut pair = Pair::level_with(exclusive(seed));
    pair.write(side, 1);
    pair.run_for(millis(500));
    let names = pair.status(side.peer()).client_list.into_iter().map(|it| it.name).collect();
    (pair, ShownClients::Only(names))
}

fn change_holder(pair: &mut Pair, side: Side) {
    pair.leave(side);
    pair.use_client(side, 1);
    pair.write(side, 2);
}

#[test]
fn the_hold_is_taken_from_the_client_that_was_shown() {
    for side in Side::BOTH {
        let (mut pair, shown) = held_by(8, side);
        pair.command(side.peer(), Command::EvictExactly(Whose::Peers, shown)).unwrap();
        assert_eq!(pair.status(side).fenced.len(), 1);
        pair.write(side.peer(), 2);
    }
}

#[test]
fn the_hold_is_not_taken_from_a_later_client_than_was_shown() {
    for side in Side::BOTH {
        for (asked, whose) in [(side, Whose::Own), (side.peer(), Whose::Peers)] {
            let (mut pair, shown) = held_by(9, side);
            change_holder(&mut pair, side);
            let answer = pair.command(asked, Command::EvictExactly(whose, shown));
            assert_eq!(answer.map(drop), Err(Refusal::NotAsShown));
            pair.write(side, 3);
            let deeds = pair.node(asked).unwrap().witness().deeds;
            assert!(!deeds.iter().any(|deed| matches!(deed.act, Act::Evict { .. })));
        }
    }
}

#[test]
fn the_hold_is_not_taken_from_a_client_that_comes_after_the_link_has_failed_under_the_command() {
    for side in Side::BOTH {
        let (mut pair, shown) = held_by(10, side);
        pair.cut_link();
        let answer = pair.command(side.peer(), Command::EvictExactly(Whose::Peers, shown));
        assert_eq!(answer.map(drop), Err(Refusal::Interrupted));
        change_holder(&mut pair, side);
        pair.heal_until(State::Connected);
        pair.write(side, 3);
    }
}

#[test]
fn the_hold_is_not_taken_from_a_client_that_was_out_of_reach_and_is_now_in_sight() {
    let (mut pair, _) = held_by(11, A);
    let answer = pair.command(B, Command::EvictExactly(Whose::Peers, ShownClients::OutOfReach));
    assert_eq!(answer.map(drop), Err(Refusal::NotAsShown));
}

#[test]
fn no_fence_is_lifted_that_was_not_shown() {
    let (mut pair, holder) = held_by(12, A);
    pair.command(A, Command::EvictExactly(Whose::Own, holder.clone())).unwrap();
    let answer = pair.command(A, Command::UnfenceExactly(ShownClients::Only(Vec::new())));
    assert_eq!(answer.map(drop), Err(Refusal::NotAsShown));
    pair.command(A, Command::UnfenceExactly(holder)).unwrap();
    assert!(pair.status(A).fenced.is_empty());
}

#[test]
fn a_yes_to_a_winner_is_no_yes_to_its_older_self() {
    let name = |pair: &mut Pair| match pair.command(B, Command::Compare) {
        Ok(Answer::Compared(comparison)) => comparison.divergence(),
        other => panic!("{other:?}"),
    };
    for (memo_goes_too, releases) in [(false, false), (false, true), (true, false), (true, true)] {
        let accepts = releases && !memo_goes_too;
        let mut pair = filled_pair(13);
        pair.set_memo_goes_too(memo_goes_too);
        pair.split_writing(A, &[1], &[2]);
        let backup = pair.back_up(A);
        pair.write(A, 3);
        heal_until_both_versions_are_whole(&mut pair);
        let shown = name(&mut pair);
        pair.power_cycle(A);
        heal_until_both_versions_are_whole(&mut pair);
        assert_eq!(name(&mut pair), shown, "a restart changes nothing");

        pair.separate();
        pair.restore(&backup);
        pair.start(A);
        if accepts {
            pair.command(A, Command::Accept).unwrap();
        }
        pair.heal_until(State::Diverged);
        // Then no listed copy tells the two apart.
        for copy in copies(&pair, B).into_iter().filter(|_| releases) {
            pair.command(B, Command::Release(copy.id)).unwrap();
        }
        let answer = pair.command(B, Command::ResolveExactly(wins(A, false), shown));
        assert_eq!(answer.map(drop), Err(Refusal::AnotherDivergence));
    }
}

/// K34.
#[test]
fn nor_is_it_once_a_whole_machine_has_gone_back_and_sold_on_and_its_copy_is_released() {
    for case in 0..32 {
        let [sells, accepts, was_old, is_first, is_partial] =
            [1, 2, 4, 8, 16].map(|it| case & it != 0);
        let meet = |pair: &mut Pair| {
            pair.limit_resync(is_partial.then_some(0));
            pair.heal_until(State::Diverged);
            pair.run_for(millis(1500));
        };
        let (mut pair, side) = (filled_pair(13), if is_first { A } else { B });
        pair.set_memo_goes_too(true);
        pair.split_writing(side, &[1], &[2]);
        let backup = pair.back_up(side);
        pair.write(side, 3);
        meet(&mut pair);
        if was_old {
            let later = pair.back_up(side);
            pair.write(side, 5);
            pair.restore(&later);
            pair.start(side);
            meet(&mut pair);
        }
        let earlier = copies(&pair, side.peer());
        let Ok(Answer::Compared(shown)) = pair.command(B, Command::Compare) else { panic!() };
        pair.separate();
        pair.restore(&backup);
        pair.start(side);
        sells.then(|| pair.write(side, 4));
        pair.heal_until(State::Diverged);
        for copy in copies(&pair, side.peer()).into_iter().skip(earlier.len()) {
            pair.command(side.peer(), Command::Release(copy.id)).unwrap();
        }
        accepts.then(|| pair.command(side, Command::Accept));
        pair.heal_until(State::Diverged);
        let answer =
            pair.command(B, Command::ResolveExactly(wins(side, false), shown.divergence()));
        assert_eq!(answer.map(drop), Err(Refusal::AnotherDivergence), "case {case}");
    }
}

/// The link holds the resolve's message up, for less time than makes a cut.
#[test]
fn a_withdrawal_on_the_other_node_catches_a_resolve_that_is_still_on_its_way() {
    for (asked, winner) in [(A, A), (A, B), (B, A), (B, B)] {
        let mut pair = filled_pair(14);
        pair.split_writing(A, &Vec::from_iter(0..20), &Vec::from_iter(10..30));
        pair.limit_resync(Some(16 << 10));
        pair.heal_until(State::Diverged);
        pair.block_towards(asked.peer(), true);
        let resolve = pair.start_command(asked, Command::Resolve(wins(winner, false)));
        pair.run_for(millis(50));
        let withdrawal = pair.start_command(asked.peer(), Command::Withdraw);
        pair.run_for(millis(50));
        pair.heal_link();
        pair.run_for(millis(20_000));
        assert!(matches!(pair.take_answer(withdrawal), Some(Ok(Answer::Done))));
        assert!(matches!(pair.take_answer(resolve), Some(Err(Refusal::Withdrawn))));
        assert!(pair.both_are(State::Diverged));
    }
}

/// To a node, a clock that was slow and has been put right looks just like this.
#[test]
fn time_that_a_node_has_not_seen_pass_does_not_age_a_copy() {
    let mut pair = diverged_pair(15);
    pair.resolve(A, false).unwrap();
    pair.heal_until(State::Connected);
    pair.run_for(millis(10_000));
    Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 1));
    pair.run_for(millis(1500));
    Side::BOTH.into_iter().for_each(|side| pair.kill(side));
    pair.run_for(millis(100 * 86_400_000));
    for _ in 0..2 {
        Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
        pair.heal_until(State::Connected);
        for side in Side::BOTH {
            let ages = Vec::from_iter(pair.node(side).unwrap().copy_ages().map(|(_, age)| age));
            // B's clock begins 1,000 s after each start.
            assert!(matches!(ages[..], [9..1100]), "{ages:?}");
        }
    }
}

#[test]
fn accept_shows_the_size_and_the_time_of_each_loss_that_it_logs() {
    let failed_disk = |pair: &mut Pair| {
        pair.split_writing(B, &[1, 2], &[]);
        pair.break_disk(B);
        _ = pair.try_write(B, 3);
        pair.heal_link();
    };
    let old_disk = |pair: &mut Pair| {
        let backup = pair.back_up(B);
        pair.split_writing(B, &[1, 2], &[]);
        pair.set_memo_goes_too(false);
        pair.restore(&backup);
        pair.start(B);
    };
    let peer_out_of_reach = |pair: &mut Pair| {
        pair.split_writing(A, &[1, 2], &[]);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.kill(A);
    };
    let former_guest = |pair: &mut Pair| {
        pair.break_disk(B);
        pair.write(B, 1);
        pair.write(B, 2);
        pair.run_for(millis(1500));
        pair.kill(A);
        pair.kill(B);
        pair.start(B);
    };
    for fault in [failed_disk, old_disk, peer_out_of_reach, former_guest] {
        let mut pair = filled_with(audited(3));
        fault(&mut pair);
        pair.run_for(millis(3000));
        let shown = preview(&mut pair, B).unwrap();
        let [loss] = &shown.new_losses[..] else { panic!("it shows {shown:?}") };
        let Loss { node, blocks, since_unix_seconds, .. } = loss.clone();
        pair.command(B, Command::AcceptExactly(shown)).unwrap();
        assert!(acts(&pair, B).contains(&Act::Loss { node, blocks, since_unix_seconds }));
    }
}
