//! A retired node writes nothing, so the machine that takes its place is no possible loss.

use twinvol_mirror::{
    Act, Command, Data, Obstacle, Problem, Refusal, RequestError, RetireStep, State,
};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::every_step::at_every_step;
use crate::possible_losses::{assert_reported, destroy, rejoin};
use crate::snapshots::take;
use crate::{
    diverged_pair, exclusive, filled_pair, filled_with, has_problem, millis, paused_resync,
    promote, volume,
};

fn order(node: Side, step: RetireStep) -> Command {
    Command::Retire(node.name().into(), step)
}

fn retire(pair: &mut Pair, on: Side, node: Side) -> Result<(), Refusal> {
    pair.command(on, order(node, RetireStep::Retire)).map(drop)
}

fn without_clients(mut pair: Pair) -> Pair {
    Side::BOTH.into_iter().for_each(|side| pair.leave(side));
    pair.run_for(millis(100));
    pair
}

/// `B` is retired, and still mirrors.
fn retired_pair(seed: u64) -> Pair {
    let mut pair = without_clients(filled_pair(seed));
    retire(&mut pair, A, B).unwrap();
    pair
}

/// The survivor sees it go.
fn switch_off(pair: &mut Pair, side: Side) {
    destroy(pair, side);
    pair.until(|world| world.state(side.peer()) == Some(State::Separated));
    pair.run_for(millis(100));
}

fn is_quiet(pair: &Pair) -> bool {
    let statuses = Side::BOTH.map(|side| pair.status(side));
    statuses.iter().all(|it| it.problems.is_empty() && it.retired.is_none())
}

fn logged(pair: &Pair, side: Side) -> Vec<(String, bool)> {
    let entries = pair.audit_log(side).iter().filter_map(|deed| match &deed.act {
        Act::Retire { node, is_undone, .. } => Some((node.clone(), *is_undone)),
        _ => None,
    });
    entries.collect()
}

#[test]
fn a_retired_server_is_replaced_without_an_alarm_from_either_node() {
    for (on, node) in [(A, A), (A, B), (B, A), (B, B)] {
        for (setup, restarts) in [(Setup::new(1, Layout::dense(32)), false), (exclusive(2), true)] {
            let (mut pair, survivor) = (without_clients(filled_with(setup)), node.peer());
            pair.write(survivor, 1);
            (0..2).for_each(|_| retire(&mut pair, on, node).unwrap());
            pair.write(survivor, 2);
            pair.run_for(millis(300));
            for side in Side::BOTH {
                assert_eq!(logged(&pair, side), [(node.name().into(), false)]);
                assert_eq!(pair.status(side).retired.as_deref(), Some(node.name()));
                assert_eq!(has_problem(&pair, side, Problem::Retired), side == node);
            }
            switch_off(&mut pair, node);
            if restarts {
                pair.power_cycle(survivor);
            }
            let sale = pair.write(survivor, 3);
            rejoin(&mut pair);
            assert!(is_quiet(&pair), "{:?}", pair.status(survivor).problems);
            assert_eq!(pair.read(node, 3), sale);
            pair.leave(survivor);
            pair.write(node, 4);
        }
    }
}

#[test]
fn a_retired_node_writes_nothing_linked_or_alone_whatever_its_operator_says() {
    let mut pair = without_clients(filled_pair(3));
    let snapshot = take(&mut pair, A, "before");
    pair.write(A, 1);
    retire(&mut pair, A, B).unwrap();
    let expected = volume(&mut pair, A);
    for round in 0..3 {
        assert_eq!(pair.try_write(B, 1), Err(RequestError::Unavailable));
        assert_eq!(pair.command(B, Command::BeginImport).unwrap_err(), Refusal::Retired);
        assert_eq!(promote(&mut pair, B, snapshot, true), Err(Refusal::Retired));
        assert_eq!(pair.node(B).unwrap().outlook().data, Data::Unusable);
        pair.separate();
        pair.power_cycle(B);
        pair.run_for(millis(5000));
        if round == 1 {
            pair.command(B, Command::Accept).unwrap();
        }
        let undo = pair.command(B, order(B, RetireStep::Undo));
        assert_eq!(undo.unwrap_err(), Refusal::CannotRetireApart);
    }
    // Its return ends nothing.
    pair.heal_until(State::Connected);
    assert_eq!(volume(&mut pair, A), expected);
    switch_off(&mut pair, B);
    rejoin(&mut pair);
    assert!(is_quiet(&pair));
}

#[test]
fn a_retirement_excuses_one_machine_and_not_the_next() {
    let mut pair = retired_pair(4);
    switch_off(&mut pair, B);
    rejoin(&mut pair);
    pair.power_cycle(A);
    rejoin(&mut pair);
    pair.split_writing(B, &[1], &[]);
    switch_off(&mut pair, B);
    rejoin(&mut pair);
    assert_reported(&pair, B);
}

/// Nothing was written since the backup, so only the forgotten retirement gives it away.
#[test]
fn a_retired_server_that_comes_back_from_before_its_retirement_is_reported() {
    let mut pair = without_clients(filled_pair(5));
    let backup = pair.back_up(B);
    retire(&mut pair, A, B).unwrap();
    switch_off(&mut pair, B);
    pair.restore(&backup);
    rejoin(&mut pair);
    assert_reported(&pair, B);
    assert_eq!(pair.status(A).retired, None);
}

#[test]
fn what_such_a_server_has_sold_meanwhile_is_kept_and_reported() {
    let mut pair = without_clients(filled_pair(6));
    let backup = pair.back_up(B);
    retire(&mut pair, A, B).unwrap();
    switch_off(&mut pair, B);
    pair.cut_link();
    pair.restore(&backup);
    pair.start(B);
    let sale = pair.write(B, 1);
    rejoin(&mut pair);
    assert_reported(&pair, B);
    assert_eq!(pair.read(A, 1), sale);
}

#[test]
fn a_survivor_that_has_gone_back_reports_its_own_loss_all_the_same() {
    for memo_goes_too in [false, true] {
        let mut pair = retired_pair(7);
        let backup = pair.back_up(A);
        pair.write(A, 1);
        switch_off(&mut pair, B);
        pair.set_memo_goes_too(memo_goes_too);
        pair.restore(&backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.until(|world| has_problem(world, A, Problem::WritesLost));
    }
}

#[test]
fn only_a_node_that_has_nothing_more_than_its_peer_is_retired() {
    let refusals = |pair: &mut Pair, refusal: Refusal| {
        for (on, step) in [(A, RetireStep::Check), (A, RetireStep::Retire), (B, RetireStep::Retire)]
        {
            assert_eq!(pair.command(on, order(B, step)).unwrap_err(), refusal);
            assert_eq!(Side::BOTH.map(|side| pair.status(side).retired), [None, None]);
        }
    };
    refusals(&mut without_clients(paused_resync(8, B)), Refusal::NotLevel);
    refusals(&mut without_clients(diverged_pair(8)), Refusal::NotLevel);

    let mut pair = filled_pair(8);
    pair.write(B, 1);
    refusals(&mut pair, Refusal::CannotRetire(Obstacle::HasWriter));
    let stranger = Command::Retire("c".into(), RetireStep::Retire);
    assert_eq!(pair.command(A, stranger).unwrap_err(), Refusal::NoSuchNode("c".into()));
    let mut pair = without_clients(pair);
    pair.command(B, order(B, RetireStep::Check)).unwrap();
    pair.separate();
    refusals(&mut pair, Refusal::CannotRetireApart);
}

#[test]
fn two_nodes_are_never_both_retired() {
    for (on_a, on_b) in [(A, B), (B, A)] {
        for steps in 0..30 {
            let mut pair = without_clients(filled_pair(9));
            let first = pair.start_command(A, order(on_a, RetireStep::Retire));
            (0..steps).for_each(|_| _ = pair.step(millis(1000)));
            let second = pair.start_command(B, order(on_b, RetireStep::Retire));
            pair.run_for(millis(1000));
            let done = [first, second].map(|it| pair.take_answer(it).unwrap().is_ok());
            let retired = Side::BOTH.map(|side| pair.status(side).retired);
            assert!(done != [true; 2] && retired[0] == retired[1], "{done:?} {retired:?}");
            assert_eq!(retired[0].is_some(), done.contains(&true));
        }
    }
}

/// Whatever was cut short: if `B` can still sell in a cut, then its successor is reported.
#[test]
fn no_fault_at_any_step_of_a_retirement_or_its_undoing_hides_a_sale() {
    for (on, step) in [A, B].map(|on| [(on, RetireStep::Retire), (on, RetireStep::Undo)]).concat() {
        let scene = || {
            let mut pair = without_clients(filled_with(Setup::new(10, Layout::dense(4))));
            if step == RetireStep::Undo {
                retire(&mut pair, A, B).unwrap();
            }
            let command = pair.start_command(on, order(B, step));
            (pair, command)
        };
        let is_over = |pair: &mut Pair, command: &_| pair.take_answer(*command).is_some();
        let outcomes = at_every_step(scene, is_over, |pair, command| {
            let is_confirmed = pair.take_answer(command).is_some_and(|it| it.is_ok());
            let sells = pair.try_write(B, 1).is_ok();
            let is_excused = pair.status(A).retired.is_some();
            assert!(!(sells && is_excused), "a node that passes for retired has sold");
            assert!(
                !is_confirmed
                    || (sells, is_excused)
                        == [(false, true), (true, false)][usize::from(step == RetireStep::Undo)]
            );
            switch_off(pair, B);
            rejoin(pair);
            assert!(is_excused || !is_quiet(pair));
            (sells, is_excused)
        });
        assert_eq!(outcomes, [(false, false), (false, true), (true, false)]);
    }
}

#[test]
fn no_fault_at_any_step_of_the_successors_first_meeting_raises_an_alarm_or_excuses_another() {
    let scene = || {
        let mut pair = without_clients(filled_with(Setup::new(11, Layout::dense(4))));
        retire(&mut pair, A, B).unwrap();
        switch_off(&mut pair, B);
        pair.start(B);
        (pair, ())
    };
    let is_level = |pair: &mut Pair, (): &()| pair.both_are(State::Connected);
    let outcomes = at_every_step(scene, is_level, |pair, ()| {
        let is_filled = pair.state(B) != Some(State::Joining);
        assert!(!(is_filled && pair.status(A).retired.is_some()));
        rejoin(pair);
        assert!(is_quiet(pair), "{:?}", pair.status(A).problems);
        is_filled
    });
    assert_eq!(outcomes, [false, true]);
}
