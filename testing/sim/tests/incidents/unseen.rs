//! A TCP client dies unseen. Its write must wait for a sign of life, however the newer one has come.

use twinvol_mirror::{
    ClientId, Command, Export, LosersClients, RequestError, RequestId, Resolution, State,
};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, WriteId};

use crate::{diverged_pair, filled_pair, millis};

const BLOCK: u32 = 9;

/// The client in use turns out to be on TCP, and is there now.
fn tcp_client(pair: &mut Pair, side: Side) {
    let client = pair.connect(side).unwrap();
    pair.run_for(millis(100));
    pair.see_client(side, client);
}

/// A client of `side` sends a write that is left unread until `overtake` has written that block.
#[track_caller]
fn strand(mut pair: Pair, side: Side, overtake: impl FnOnce(&mut Pair) -> WriteId) {
    pair.use_client(side, 1);
    tcp_client(&mut pair, side);
    let write = pair.begin_write(side, BLOCK);
    let unread = pair.leave_unread(side, write);
    pair.use_client(side, 0);
    pair.run_for(millis(50));
    let newer = overtake(&mut pair);
    pair.read_at_last(side, unread);
    assert_waits(pair, side, write, newer);
}

#[track_caller]
fn assert_waits(mut pair: Pair, side: Side, write: RequestId, newer: WriteId) {
    pair.run_for(millis(1000));
    assert_eq!(pair.take_outcome(write), None, "nothing has shown that its client is there");
    pair.use_client(side, 1);
    let client = pair.connection(side).unwrap();
    assert!(pair.node(side).unwrap().waits_to_see(client).next().is_some(), "so it is asked");
    pair.close_connection(side);
    pair.run_for(millis(100));
    assert_eq!(Side::BOTH.map(|side| pair.read(side, BLOCK)), [newer; 2]);
}

#[test]
fn a_dead_clients_write_yields_to_one_that_came_through_the_feed() {
    for side in Side::BOTH {
        strand(filled_pair(1), side, |pair| pair.write(side.peer(), BLOCK));
    }
}

/// After a minute, the leader has no reason of its own to ask.
#[test]
fn a_dead_clients_write_yields_to_one_from_before_a_session_as_a_guest() {
    strand(filled_pair(2), B, |pair| {
        pair.break_disk(B);
        let newer = pair.write(A, BLOCK);
        pair.reset_link();
        pair.run_for(millis(70_000));
        assert!(pair.status(B).serving_through_peer);
        newer
    });
}

#[test]
fn a_dead_clients_write_yields_to_one_made_while_its_node_was_a_guest() {
    let mut pair = filled_pair(3);
    pair.break_disk(B);
    pair.write(B, 1);
    strand(pair, B, |pair| pair.write(A, BLOCK));
}

#[test]
fn a_dead_clients_write_yields_to_one_made_alone_before_a_switch() {
    for side in Side::BOTH {
        strand(filled_pair(4), side, |pair| {
            pair.separate();
            let newer = pair.write(side.peer(), BLOCK);
            pair.heal_until(State::Connected);
            newer
        });
    }
}

#[test]
fn a_dead_clients_write_yields_to_one_that_a_merge_or_a_resolve_brought() {
    for (winner, merge) in [(A, true), (B, true), (A, false)] {
        strand(diverged_pair(5), B, |pair| {
            let newer = pair.write(A, BLOCK);
            pair.resolve(winner, merge).unwrap();
            pair.heal_until(State::Connected);
            newer
        });
    }
}

#[test]
fn a_dead_clients_write_yields_to_one_made_alone_before_the_feed_began() {
    let mut pair = filled_pair(6);
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.limit_resync(Some(0));
    pair.set_link_latency(millis(10));
    pair.heal_link();
    pair.until(|world| world.node(B).unwrap().status().serving_through_peer);
    // The feed begins once the leader hears that its marks have arrived.
    pair.block_towards(A, true);
    strand(pair, B, |pair| {
        let newer = pair.write(A, BLOCK);
        pair.block_towards(A, false);
        pair.run_for(millis(1000));
        newer
    });
}

/// Nothing tells the node what is on a disk that it is given.
#[test]
fn a_dead_clients_write_yields_although_its_node_has_been_given_a_disk() {
    let mut pair = filled_pair(7);
    let older = pair.read(A, BLOCK);
    pair.separate();
    strand(pair, A, |pair| {
        pair.break_disk(A);
        pair.try_write(A, 1).unwrap_err();
        assert!(pair.attach(A, false));
        pair.run_for(millis(3000));
        older
    });
}

#[test]
fn a_dead_clients_write_yields_to_one_made_while_it_stood_behind_a_guests_trial() {
    let (mut pair, _) = trial_waiting_for_the_memo(8);
    pair.use_client(B, 1);
    tcp_client(&mut pair, B);
    let write = pair.begin_write(B, BLOCK);
    pair.run_for(millis(50));
    let newer = pair.write(A, BLOCK);
    pair.hang_memo(B, false);
    assert_waits(pair, B, write, newer);
}

/// It is late, as if the data disk had stalled.
#[test]
fn a_write_that_the_memo_holds_up_for_long_fails_though_its_client_still_waits() {
    for (hang, is_late) in [(100, false), (900, true), (3000, true)] {
        let (mut pair, trial) = trial_waiting_for_the_memo(9);
        pair.use_client(B, 1);
        let [held, behind] = [BLOCK, BLOCK + 1].map(|block| pair.begin_write(B, block));
        pair.run_for(millis(50));
        // A trial that is still on its way may rightly land on the newer write.
        pair.until(|world| world.node(A).unwrap().status().changed_blocks == 2);
        let newer = pair.write(A, BLOCK);
        pair.run_for(millis(hang));
        pair.hang_memo(B, false);
        pair.wait_for(trial).unwrap();
        pair.wait_for(behind).expect("nobody else has written that block");
        assert_eq!(pair.wait_for(held).err(), is_late.then_some(RequestError::Overtaken));
        assert_eq!(pair.read(A, BLOCK) == newer, is_late);
    }
}

/// B is a guest, and its memo hangs from when its first write is on its way. Returns that write.
fn trial_waiting_for_the_memo(seed: u64) -> (Pair, RequestId) {
    let mut pair = filled_pair(seed);
    pair.break_disk(B);
    pair.write(A, 1);
    pair.run_for(millis(1000));
    pair.set_link_latency(millis(10));
    let trial = pair.begin_write(B, BLOCK);
    pair.run_for(millis(8));
    pair.hang_memo(B, true);
    (pair, trial)
}

/// B's client is on TCP. Its write was on its way to A when the link was cut, and now waits for it.
fn interrupted_and_parked(seed: u64) -> (Pair, ClientId) {
    let mut pair = filled_pair(seed);
    pair.split_writing(A, &[1], &[]);
    pair.heal_until(State::Connected);
    pair.use_client(B, 1);
    tcp_client(&mut pair, B);
    let client = pair.connection(B).unwrap();
    pair.cut_link();
    pair.begin_write(B, BLOCK);
    pair.use_client(B, 0);
    pair.run_for(millis(50));
    // Its rival is abandoned, so no write is left to wait behind it.
    pair.begin_write(B, BLOCK);
    pair.run_for(millis(50));
    pair.close_connection(B);
    pair.separate();
    pair.heal_until(State::Connected);
    assert!(!holds_others_up(&pair, client));
    (pair, client)
}

/// The daemon then gives that client 1.5 s, and not 30 s.
#[track_caller]
fn holds_others_up(pair: &Pair, client: ClientId) -> bool {
    pair.node(B).unwrap().waits_to_see(client).next().expect("its write waits").1
}

#[test]
fn a_read_of_its_block_counts_as_waiting_behind_it() {
    let (mut pair, client) = interrupted_and_parked(10);
    pair.read(A, BLOCK);
    pair.read(B, BLOCK + 1);
    assert!(!holds_others_up(&pair, client));
    let cells = pair.layout().block(BLOCK);
    pair.start_read(B, Export::Volume, cells);
    pair.run_for(millis(50));
    assert!(holds_others_up(&pair, client));
}

#[test]
fn a_stop_counts_as_waiting_behind_a_parked_write() {
    let (mut pair, client) = interrupted_and_parked(11);
    pair.start_command(B, Command::Stop);
    pair.run_for(millis(50));
    assert!(holds_others_up(&pair, client));
}

#[test]
fn a_resolve_counts_as_waiting_behind_a_parked_write_whichever_node_wins() {
    for winner in Side::BOTH {
        let (mut pair, client) = interrupted_and_parked(12);
        pair.split_writing(A, &[1, 2], &[2, 3]);
        crate::heal_until_both_versions_are_whole(&mut pair);
        assert!(!holds_others_up(&pair, client));
        let (winner, clients) = (winner.name().into(), LosersClients::Keep);
        let resolution = Resolution { winner, merge: false, force: false, clients };
        pair.start_command(A, Command::Resolve(resolution));
        pair.run_for(millis(500));
        assert!(holds_others_up(&pair, client));
    }
}

#[test]
fn a_switch_a_freeze_and_a_verify_do_not_wait_for_it() {
    let (mut pair, client) = interrupted_and_parked(13);
    pair.split_writing(A, &[1, 2], &[]);
    pair.heal_until(State::Connected);
    pair.command(B, Command::Freeze).unwrap();
    pair.command(B, Command::Verify(0..u32::MAX)).unwrap();
    assert!(!holds_others_up(&pair, client));
}

#[test]
fn a_write_waits_for_its_client_if_the_peer_has_discarded_its_hole_in_a_cut() {
    for side in Side::BOTH {
        strand(Pair::level(1), side, |pair| {
            pair.separate();
            let cells = pair.layout().block(BLOCK);
            let discard = pair.start_discard(side.peer(), cells);
            pair.wait_for(discard).unwrap();
            pair.heal_until(State::Connected);
            pair.read(side.peer(), BLOCK)
        });
    }
}

/// Neither the leader's hello nor its marks name that block.
#[test]
fn a_write_waits_for_its_client_if_the_peer_has_discarded_its_hole_just_before_the_feed() {
    let mut pair = Pair::level(1);
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.set_link_latency(millis(10));
    pair.heal_link();
    pair.until(|world| world.node(B).unwrap().status().serving_through_peer);
    pair.block_towards(A, true);
    strand(pair, B, |pair| {
        let cells = pair.layout().block(BLOCK);
        let discard = pair.start_discard(A, cells);
        pair.wait_for(discard).unwrap();
        pair.block_towards(A, false);
        pair.heal_until(State::Connected);
        pair.read(A, BLOCK)
    });
}

/// K23. The leader has the newer write first, and the follower has yet to hear of it.
#[test]
fn a_dead_clients_write_yields_to_one_made_on_the_other_node_a_moment_after_its_death() {
    for side in Side::BOTH {
        let mut pair = filled_pair(1);
        pair.use_client(side, 1);
        tcp_client(&mut pair, side);
        let write = pair.begin_write(side, BLOCK);
        let unread = pair.leave_unread(side, write);
        pair.run_for(millis(1));
        let newer = pair.write(side.peer(), BLOCK);
        pair.read_at_last(side, unread);
        assert_waits(pair, side, write, newer);
    }
}

#[test]
fn writes_that_wait_behind_an_unseen_clients_hold_up_none_to_other_blocks() {
    for (side, others) in Side::BOTH.into_iter().flat_map(|it| Side::BOTH.map(|other| (it, other)))
    {
        let mut pair = filled_pair(1);
        pair.use_client(side, 1);
        tcp_client(&mut pair, side);
        pair.run_for(millis(50));
        pair.use_client(others, 0);
        pair.write(others, BLOCK);
        pair.use_client(side, 1);
        let (client, first) = (pair.connection(side).unwrap(), pair.begin_write(side, BLOCK));
        pair.run_for(millis(10));
        pair.use_client(others, 0);
        let behind = pair.begin_write(others, BLOCK);
        let bystander = pair.begin_write(others, 1);
        pair.run_for(millis(15));
        assert_eq!([first, behind].map(|it| pair.take_outcome(it)), [None, None]);
        assert!(pair.take_outcome(bystander).is_some(), "a bystander waits too");
        pair.see_client(side, client);
        pair.run_for(millis(10));
        pair.see_client(side, client);
        [first, behind].into_iter().for_each(|it| _ = pair.wait_for(it).unwrap());
    }
}

/// Q93. If its signs of life went on the later write, none would be left for the leader's question.
#[test]
fn a_client_is_not_asked_about_a_later_write_while_the_leader_has_an_earlier_one() {
    let mut pair = filled_pair(1);
    pair.use_client(A, 1);
    tcp_client(&mut pair, A);
    pair.use_client(B, 1);
    tcp_client(&mut pair, B);
    let [on_leader, client] = Side::BOTH.map(|side| pair.connection(side).unwrap());
    for (side, block) in [(A, BLOCK), (B, 1)] {
        pair.use_client(side, 0);
        pair.write(side, block);
        pair.use_client(side, 1);
    }
    let in_the_way = pair.begin_write(A, BLOCK);
    pair.run_for(millis(10));
    let (earlier, later) = (pair.begin_write(B, BLOCK), pair.begin_write(B, 1));
    pair.run_for(millis(10));
    let is_asked = |pair: &Pair| pair.node(B).unwrap().waits_to_see(client).next().is_some();
    assert!(!is_asked(&pair), "it is asked too soon");

    pair.see_client(A, on_leader);
    pair.wait_for(in_the_way).unwrap();
    pair.run_for(millis(10));
    assert!(is_asked(&pair), "the leader asks about the earlier one");
    assert_eq!([earlier, later].map(|it| pair.take_outcome(it)), [None, None]);
    pair.see_client(B, client);
    [earlier, later].into_iter().for_each(|it| _ = pair.wait_for(it).unwrap());
}

/// Client 1 of `side` answers each question until `request` succeeds, while each of `others` keeps a write
/// to its block under way. Returns how many questions there were, and the longest wait of those writes.
fn answer_until_done(
    pair: &mut Pair,
    side: Side,
    request: RequestId,
    others: &[(Side, u32)],
) -> (u32, std::time::Duration) {
    let (client, mut open) = (pair.connection(side).unwrap(), vec![None; others.len()]);
    let (mut questions, mut longest, end) = (0, millis(0), pair.now() + millis(10_000));
    Side::BOTH.into_iter().for_each(|side| pair.use_client(side, 0));
    while pair.take_outcome(request).map(Result::unwrap).is_none() {
        assert!(pair.now() < end, "it hangs");
        for (open, &(side, block)) in open.iter_mut().zip(others) {
            let (since, write) =
                *open.get_or_insert_with(|| (pair.now(), pair.begin_write(side, block)));
            longest = longest.max(pair.now() - since);
            open.take_if(|_| pair.take_outcome(write).map(Result::unwrap).is_some());
        }
        pair.run_for(millis(1));
        if pair.node(side).unwrap().waits_to_see(client).next().is_some() {
            // A real answer takes a round trip. One in the very instant of its question would show nothing.
            pair.run_for(std::time::Duration::from_micros(100));
            pair.see_client(side, client);
            questions += 1;
        }
    }
    open.into_iter().flatten().for_each(|(_, write)| _ = pair.wait_for(write).unwrap());
    (questions, longest)
}

/// A trim of 25 pieces, in blocks 0 to 99. A real client can be asked four times.
#[track_caller]
fn assert_few_questions(side: Side, is_guest: bool, others: &[(Side, u32)]) {
    let mut setup = Setup { link_latency: millis(8), ..Setup::new(1, Layout::dense(104)) };
    setup.config.store.batch_entries = 1;
    let mut pair = Pair::level_with(setup);
    if is_guest {
        pair.break_disk(side);
        pair.write(side, 103);
    }
    pair.use_client(side, 1);
    tcp_client(&mut pair, side);
    let trim = pair.start_zero(side, 0..300);
    let (questions, _) = answer_until_done(&mut pair, side, trim, others);
    assert!(questions <= 3, "it is asked {questions} times beside {others:?}");
}

/// T183.
#[test]
#[should_panic = "it is asked"]
fn a_guests_long_request_needs_few_signs_of_life_beside_its_hosts_writes() {
    [99, 101].into_iter().for_each(|block| assert_few_questions(B, true, &[(A, block)]));
}

/// T182.
#[test]
fn a_followers_long_request_needs_few_signs_of_life_beside_its_own_nodes_writers() {
    let others = (1..12).map(|it| (B, 9 * it));
    assert_few_questions(B, false, &Vec::from_iter(others.chain([(A, 101)])));
}

/// T183.
#[test]
fn a_guests_long_write_of_data_needs_few_signs_of_life() {
    let mut pair = Pair::level_with(Setup::new(1, Layout::dense(404)));
    pair.break_disk(B);
    pair.write(B, 403);
    pair.use_client(B, 1);
    tcp_client(&mut pair, B);
    let write = pair.start_write(B, 0..1200);
    let (questions, _) = answer_until_done(&mut pair, B, write, &[(A, 401)]);
    assert!(questions <= 3, "it is asked {questions} times");
}

/// K46.
#[test]
#[should_panic = "it is asked"]
fn a_long_request_needs_few_signs_of_life_whoever_writes_inside_it() {
    for (side, inside) in
        Side::BOTH.into_iter().flat_map(|it| [(it, [A, A]), (it, [B, B]), (it, [A, B])])
    {
        let others = (1..12).map(|it| (inside[it as usize % 2], 9 * it));
        assert_few_questions(side, false, &Vec::from_iter(others.chain([(A, 101)])));
    }
}

/// T185.
#[test]
#[should_panic = "it is asked"]
fn a_followers_write_needs_no_sign_of_life_for_a_blip() {
    let mut pair = filled_pair(1);
    tcp_client(&mut pair, B);
    pair.write(A, 1);
    pair.reset_link();
    pair.run_for(millis(1000));
    let write = pair.begin_write(B, BLOCK);
    assert_eq!(answer_until_done(&mut pair, B, write, &[]).0, 0, "it is asked");
}

/// T180.
#[test]
fn an_idle_clients_long_write_goes_in_pieces_although_it_has_had_to_be_seen() {
    let link_time_per_block = std::time::Duration::from_micros(500);
    let mut pair =
        Pair::level_with(Setup { link_time_per_block, ..Setup::new(1, Layout::dense(404)) });
    pair.use_client(A, 1);
    tcp_client(&mut pair, A);
    pair.write(B, 0);
    let write = pair.start_write(A, 0..1200);
    let (_, longest) = answer_until_done(&mut pair, A, write, &[(A, 401), (B, 402)]);
    assert!(longest < millis(150), "a sale waits for {longest:?}");
}
