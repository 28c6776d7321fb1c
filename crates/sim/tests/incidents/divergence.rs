//! Both sides wrote.

use twinvol_mirror::{
    Command, Export, LosersClients, Notice, Refusal, RequestError, Resolution, State,
};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, WriteId};

use crate::{filled_pair, millis, restart_without_its_last_writes, until_notice};

/// A has written blocks 1 and 2, and B blocks 2 and 3.
fn diverged_pair(seed: u64) -> Pair {
    let mut pair = filled_pair(seed);
    pair.split_writing(A, &[1, 2], &[2, 3]);
    pair.heal_until(State::Diverged);
    pair
}

fn volume(pair: &mut Pair, side: Side, export: Export) -> Vec<u32> {
    (0..32).map(|block| pair.try_read(side, export, block).unwrap()).collect()
}

fn wins(winner: Side, clients: LosersClients) -> Resolution {
    Resolution { winner: winner.name().into(), merge: false, force: false, clients }
}

#[test]
fn both_sales_survive_a_split_and_power_loss() {
    for winner in Side::BOTH {
        let mut pair = diverged_pair(1);
        let before = Side::BOTH.map(|side| volume(&mut pair, side, Export::Volume));
        let copy = pair.resolve(winner, false).unwrap().unwrap();
        Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
        pair.heal_and_settle();
        for side in Side::BOTH {
            assert_eq!(volume(&mut pair, side, Export::Volume), before[winner]);
            assert_eq!(volume(&mut pair, side, Export::Copy(copy)), before[winner.peer()]);
        }
    }
}

#[test]
fn after_a_resolve_both_nodes_show_the_same_total_and_it_is_what_moves() {
    for (winner, merge) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut pair = filled_pair(1);
        pair.split_writing(A, &Vec::from_iter(0..20), &Vec::from_iter(14..32));
        pair.heal_until(State::Diverged);
        pair.limit_resync(Some(64 << 10));
        let sent = |pair: &Pair| {
            let counters = Side::BOTH.map(|side| pair.status(side).counters);
            counters.iter().map(|it| it.resync_bytes_sent_total + it.copy_bytes_sent_total).sum()
        };
        let before: u64 = sent(&pair);
        pair.resolve(winner, merge).unwrap();
        pair.run_for(millis(500));
        assert!(pair.both_are(State::Resyncing));
        let totals = Side::BOTH.map(|side| pair.status(side).resync_total_blocks);
        pair.heal_until(State::Connected);
        assert_eq!(totals, [(sent(&pair) - before) / 4096; 2], "{winner} wins; merge: {merge}");
    }
}

#[test]
fn a_copy_outlasts_the_losers_disk_and_later_divergences() {
    let mut pair = diverged_pair(2);
    let losers = volume(&mut pair, B, Export::Volume);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    pair.empty_disk(B);
    pair.heal_and_settle();
    pair.split_writing(A, &[2, 3, 4], &[3]);
    pair.heal_until(State::Diverged);
    pair.resolve(B, false).unwrap();
    pair.heal_and_settle();
    assert_eq!(volume(&mut pair, B, Export::Copy(copy)), losers);
    assert_eq!(pair.node(A).unwrap().copies().len(), 2);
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
fn a_resolve_that_only_one_node_adopted_is_undone_with_its_copy() {
    let mut pair = diverged_pair(4);
    pair.start_command(A, Command::Resolve(wins(A, LosersClients::Keep)));
    let mut first = None;
    pair.take_notices();
    pair.until(|world| {
        first = world.take_notices().into_iter().find(|(_, n)| matches!(n, Notice::Adopted { .. }));
        first.is_some()
    });
    let (first, _) = first.unwrap();
    pair.lose_power(first.peer());
    pair.run_for(millis(1000));
    pair.start(first.peer());
    until_notice(&mut pair, first, |notice| *notice == Notice::Settled { undone: true });
    pair.heal_until(State::Diverged);
    assert!(Side::BOTH.iter().all(|&side| pair.node(side).unwrap().copies().is_empty()));
    pair.settle();
}

#[test]
fn resolve_refuses_while_the_loser_has_clients() {
    let mut pair = diverged_pair(5);
    pair.set_clients(B, 2);
    let refusal = Refusal::LoserHasClients { node: "b".into(), clients: 2 };
    assert_eq!(pair.resolve_with(wins(A, LosersClients::Refuse)), Err(refusal));
    pair.resolve_with(wins(A, LosersClients::Disconnect)).unwrap();
    pair.heal_and_settle();
    assert_eq!(pair.status(B).clients, 0);
}

/// A's end is tried at every step of its order. An opposite order on B, which A never hears, must
/// not be taken for the one that B obeys.
#[test]
fn a_loser_may_send_its_clients_away_for_an_order_whose_node_has_died() {
    let sends_away = |steps: usize| {
        // With no overlap there is no copy, to show which of the two orders it was.
        let mut pair = filled_pair(5);
        pair.split_writing(A, &[1], &[3]);
        pair.heal_until(State::Diverged);
        let merge = |winner| Resolution { merge: true, ..wins(winner, LosersClients::Disconnect) };
        pair.start_command(A, Command::Resolve(merge(A)));
        let limit = pair.now() + millis(100);
        (0..steps).for_each(|_| _ = pair.step(limit));
        pair.lose_power(A);
        pair.start_command(B, Command::Resolve(merge(B)));
        pair.try_write(B, 9) == Err(RequestError::Replaced)
    };
    assert!((0..100).filter(|&steps| sends_away(steps)).count() > 0, "B never adopted alone");
}

#[test]
fn of_two_opposite_commands_at_most_one_is_obeyed() {
    for seed in 0..20 {
        let mut pair = diverged_pair(seed);
        let commands = Side::BOTH
            .map(|s| pair.start_command(s, Command::Resolve(wins(s, LosersClients::Keep))));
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
    let [a, b] = Side::BOTH.map(|side| volume(&mut pair, side, Export::Volume));
    let copy = pair.resolve(A, true).unwrap().unwrap();
    pair.heal_and_settle();
    assert_eq!(volume(&mut pair, B, Export::Volume)[1..4], [a[1], a[2], b[3]]);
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
fn a_node_in_the_middle_of_a_merge_never_falls_back() {
    let mut pair = diverged_pair(10);
    pair.limit_resync(Some(0));
    pair.resolve(A, true).unwrap();
    pair.heal_until(State::Resyncing);
    pair.separate();
    assert_eq!(pair.try_read(B, Export::Volume, 1), Err(RequestError::Unavailable));
    pair.write(B, 9);
    pair.heal_and_settle();
}

#[test]
fn a_winner_that_cannot_be_made_whole_needs_force() {
    let mut pair = filled_pair(11);
    pair.split_writing(A, &[1, 2], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.write(B, 9);
    pair.split_writing(A, &[1], &[10]);
    let overwritten = pair.read(A, 1);
    pair.heal_until(State::Diverged);
    assert_eq!(pair.resolve(B, false), Err(Refusal::WinnerIncomplete { blocks: 1 }));
    pair.resolve_with(Resolution { force: true, ..wins(B, LosersClients::Keep) }).unwrap();
    pair.heal_and_settle();
    assert_eq!(pair.read(B, 1), overwritten);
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
    assert_eq!(made, Some(pair.node(B).unwrap().copies().len()));
    pair.settle();
}

#[test]
fn a_peek_never_waits_for_a_block_or_a_lost_link_and_is_no_use_of_the_volume() {
    use twinvol_mirror::{Answer, Whose};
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
    assert!(pair.status(B).serving_whole_image);
    pair.heal_until(State::Resyncing);
    pair.write(B, 9);
    assert_eq!(peek(&mut pair, Whose::Own, 1), Ok(None));
}

/// B's sales in blocks 1 to 4 are on their way to A when it loses power, with new writes to blocks 1
/// and 2 that only A has. So each is owed blocks by the other, until A writes block 1 and forks.
/// Returns what A then holds in blocks 1 and 2, and B's sale in block 3.
fn forked_from_a_peer_that_was_owed_blocks() -> (Pair, [WriteId; 3]) {
    let mut pair = filled_pair(14);
    let old = pair.read(A, 2);
    pair.split_writing(B, &[1, 2, 3, 4], &[]);
    let sale = pair.read(B, 3);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    restart_without_its_last_writes(&mut pair, B, |pair| {
        (1..=2).for_each(|block| _ = pair.begin_write(B, block));
    });
    until_notice(&mut pair, A, |notice| matches!(notice, Notice::Adopted { .. }));
    pair.separate();
    let newer = pair.write(A, 1);
    pair.limit_resync(None);
    pair.heal_until(State::Diverged);
    assert_eq!(Side::BOTH.map(|side| pair.status(side).missing_blocks), [0, 2]);
    (pair, [newer, old, sale])
}

#[test]
fn a_merge_that_cannot_have_one_sides_blocks_needs_force() {
    for winner in Side::BOTH {
        let (mut pair, _) = forked_from_a_peer_that_was_owed_blocks();
        assert_eq!(pair.resolve(winner, true), Err(Refusal::MergeIncomplete { blocks: 2 }));
        assert!(pair.both_are(State::Diverged));
    }
}

#[test]
fn a_forced_merge_takes_those_blocks_from_the_node_that_has_them() {
    for winner in [B, A] {
        let (mut pair, expected) = forked_from_a_peer_that_was_owed_blocks();
        let set_aside = pair.node(A).unwrap().copies()[0].id;
        let order = Resolution { merge: true, force: true, ..wins(winner, LosersClients::Keep) };
        pair.resolve_with(order).unwrap();
        pair.heal_and_settle();
        assert_eq!([1, 2, 3].map(|block| pair.read(B, block)), expected);
        for block in [1, 2] {
            assert!(pair.read_copy(B, set_aside, block) > expected[2], "B's last write is kept");
        }
    }
}

/// Force gave up B's sale in block 2, but B goes back to it before A's older version arrives.
#[test]
fn a_block_that_force_gave_up_is_an_overlap_once_its_node_goes_back_to_it() {
    for (winner, both_go_back) in [(A, false), (A, true), (B, false), (B, true)] {
        let (mut pair, [_, old, _]) = forked_from_a_peer_that_was_owed_blocks();
        pair.limit_resync(Some(0));
        pair.resolve_with(Resolution { force: true, ..wins(B, LosersClients::Keep) }).unwrap();
        pair.separate();
        pair.command(B, Command::Revert).unwrap();
        if both_go_back {
            pair.command(A, Command::Revert).unwrap();
        }
        let sale = pair.read(B, 2);
        assert!(sale > old);
        pair.limit_resync(None);
        pair.heal_until(State::Diverged);
        let force = !both_go_back;
        let order = Resolution { merge: true, force, ..wins(winner, LosersClients::Keep) };
        let copy = pair.resolve_with(order).unwrap().expect("a copy");
        pair.heal_and_settle();
        let kept = [pair.read(A, 2), pair.read_copy(A, copy, 2)];
        assert_eq!(kept, if winner == B { [sale, old] } else { [old, sale] });
    }
}

/// B is also owed A's sale in block 6, on which A never went back. B has no claim to that block.
#[test]
fn but_the_other_blocks_that_it_was_owed_are_no_overlap() {
    let mut pair = filled_pair(17);
    pair.split_writing(B, &[1, 2], &[6]);
    let sale = pair.read(A, 6);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Diverged);
    pair.resolve(A, true).unwrap();
    restart_without_its_last_writes(&mut pair, B, |pair| {
        pair.begin_write(B, 2);
    });
    pair.limit_resync(Some(0));
    until_notice(&mut pair, A, |notice| matches!(notice, Notice::Adopted { .. }));
    let force = Resolution { force: true, ..wins(B, LosersClients::Keep) };
    for (side, merge) in [(A, false), (B, true)] {
        pair.separate();
        assert!(pair.status(B).missing_blocks >= 2);
        pair.command(side, Command::Revert).unwrap();
        pair.heal_until(State::Diverged);
        pair.resolve_with(Resolution { merge, ..force.clone() }).unwrap();
    }
    pair.limit_resync(None);
    pair.heal_and_settle();
    assert_eq!(pair.read(B, 6), sale);
}
