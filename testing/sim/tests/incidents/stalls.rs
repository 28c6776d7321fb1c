//! Stalls within a turn, restarts with other settings, and tickets. A world has none of those, so these nodes run without one.

use std::time::Duration;

use twinvol_mirror::{
    Access, Client, Command, Config, Denial, Effect, Event, Export, Reply, Request, State, Whose,
};
use twinvol_sim::Side::{self, A, B};
use twinvol_store::{BLOCK_BYTES, Tuning};

use crate::bare::{Depot, SALE};
use crate::millis;

/// Q18. B stands still after it has taken a turn's time, and then reads A's goodbye.
#[test]
fn a_node_that_stood_still_within_a_turn_looks_for_its_peer_before_it_reads() {
    for stall in [millis(400), millis(550), millis(690)] {
        let config =
            Config { patience: Duration::ZERO, store: Tuning::tiny(), ..Config::default() };
        let mut depot = Depot::start(Depot::after_a_sale(A), 2).linked_with(&config);
        // A has last heard B before that turn began, so it leaves within the stall.
        let (mut unread, heard_at) = (Vec::new(), depot.now);
        let mut keep_for_b = |from, message| {
            unread.extend((from == A).then_some(message));
            None
        };
        let request = Request::Write { offset: 0, data: vec![SALE; BLOCK_BYTES].into() };
        depot.nodes[A]
            .handle(depot.now, Event::Request { id: 1, client: 1, sent_after: depot.now, request });
        let mut began = depot.now;
        while depot.reply.is_none() {
            depot.now += millis(5);
            depot.turn(A, depot.now, &mut keep_for_b);
            if depot.now + stall <= heard_at + millis(720) {
                began = depot.now;
                depot.nodes[B].handle(began, Event::Heard(depot.link));
                depot.turn(B, began, &mut |_, _| None);
            }
        }
        let (link, node) = (depot.link, &mut depot.nodes[B]);
        assert!(depot.now < began + config.link_timeout, "B was to stall for less than a pause");
        node.handle_from_link(
            began,
            depot.now,
            Event::Message { link, bytes: unread.pop().unwrap() },
        );
        node.handle_from_link(began, depot.now, Event::LinkDown(link));
        node.handle(began, Event::LinkRead { by: depot.now });

        let request = Request::Read { export: Export::Volume, offset: 0, length: 1 };
        node.handle(depot.now, Event::Request { id: 2, client: 1, sent_after: depot.now, request });
        node.handle(depot.now, Event::LinkRead { by: depot.now });
        depot.reply = None;
        for _ in 0..100 {
            depot.now += millis(5);
            depot.turn(B, depot.now, &mut |_, _| None);
        }
        assert_eq!(depot.reply, None, "it has answered without looking for its peer");
        depot.meet(&mut |_, message| Some(message));
        assert_eq!(depot.reply, Some(Reply::Data(vec![vec![SALE].into()])));
    }
}

/// Q19.
#[test]
fn a_long_lease_outlasts_a_restart_with_a_shorter_link_timeout() {
    let (patience, link_timeout) = (Duration::ZERO, Duration::from_secs(10));
    let long = Config { patience, link_timeout, store: Tuning::tiny(), ..Config::impatient() };
    let mut depot = Depot::start(Depot::after_a_sale(A), 2).linked_with(&long);
    depot.restart(A, Config { patience, store: Tuning::tiny(), ..Config::impatient() });
    let request = Request::Write { offset: 0, data: vec![SALE; BLOCK_BYTES].into() };
    depot.nodes[A]
        .handle(depot.now, Event::Request { id: 1, client: 1, sent_after: depot.now, request });
    for side in Side::BOTH.into_iter().cycle().take(1200) {
        depot.now += millis(5);
        depot.turn(side, depot.now, &mut |_, _| None);
        assert!(depot.reply.is_none() || depot.nodes[B].state() != State::Connected);
    }
    assert!(depot.reply.is_some());
}

/// Q208. A machine that is restored with its memory has the ticket among its unused ones again.
#[test]
fn a_ticket_that_looks_unused_is_void_if_it_is_fenced() {
    let mut depot = Depot::start_with(Depot::after_a_sale(A), 2, Access::Exclusive);
    let key = format!("{}0123456789abcdef", Client::TICKET);
    let who = Box::new(Client {
        key: key.clone(),
        is_process: false,
        is_local: false,
        name: "guest".into(),
        program: None,
    });
    let order = |depot: &mut Depot, command| {
        depot.nodes[A].handle(depot.now, Event::Command { id: 1, command });
        depot.run(&mut |_, _| None);
    };
    order(&mut depot, Command::Ticket(key.clone()));
    depot.nodes[A]
        .handle(depot.now, Event::Opening { client: 1, who: who.clone(), writable: true });
    depot.run(&mut |_, _| None);
    order(&mut depot, Command::Evict(Whose::Own));
    order(&mut depot, Command::Ticket(key));
    depot.nodes[A].handle(depot.now, Event::Opening { client: 2, who, writable: true });
    let mut effects = Vec::new();
    depot.nodes[A].poll(depot.now, &mut effects);
    let is_refusal =
        |it: &Effect| matches!(it, Effect::Opened { result: Err(Denial::VoidTicket), .. });
    assert!(effects.iter().any(is_refusal), "{effects:?}");
}

fn with_link_timeout(seconds: f64) -> Config {
    let (patience, link_timeout) = (Duration::ZERO, Duration::from_secs_f64(seconds));
    Config { patience, link_timeout, store: Tuning::tiny(), ..Config::default() }
}

/// Q68.
#[test]
fn a_pair_with_two_values_of_the_link_timeout_is_not_cut() {
    let mut depot = Depot::start(Depot::after_a_sale(A), 2).linked_with(&with_link_timeout(0.7));
    depot.nodes[A].retune(depot.now, &with_link_timeout(120.0));
    (0..10).for_each(|_| depot.run(&mut |_, message| Some(message)));
    assert_eq!(depot.nodes.each_ref().map(|it| it.status().counters.separations_total), [0, 0]);
}

/// Q68.
#[test]
fn a_long_link_timeout_holds_a_write_for_five_seconds_after_the_peer_has_closed_the_link() {
    let mut depot = Depot::start(Depot::after_a_sale(A), 2).linked_with(&with_link_timeout(120.0));
    depot.nodes[A].handle(depot.now, Event::LinkDown(depot.link));
    let request = Request::Write { offset: 0, data: vec![SALE; BLOCK_BYTES].into() };
    depot.nodes[A]
        .handle(depot.now, Event::Request { id: 1, client: 1, sent_after: depot.now, request });
    (0..2).for_each(|_| depot.run(&mut |_, _| None));
    assert!(depot.reply.is_some());
}

/// Q217. Its peer goes on alone long before its own timeout is over.
#[test]
fn a_node_judges_its_pause_by_its_peers_shorter_link_timeout() {
    let mut depot = Depot::start(Depot::after_a_sale(A), 2).linked_with(&with_link_timeout(0.7));
    depot.nodes[B].retune(depot.now, &with_link_timeout(10.0));
    depot.run(&mut |_, message| Some(message));
    let request = Request::Write { offset: 0, data: vec![SALE; BLOCK_BYTES].into() };
    depot.nodes[A]
        .handle(depot.now, Event::Request { id: 1, client: 1, sent_after: depot.now, request });
    for _ in 0..400 {
        depot.now += millis(5);
        depot.turn(A, depot.now, &mut |_, _| None);
    }
    assert!(depot.reply.take().is_some(), "A has not written alone");

    let (link, node) = (depot.link, &mut depot.nodes[B]);
    node.handle(depot.now, Event::LinkDown(link));
    let request = Request::Read { export: Export::Volume, offset: 0, length: 1 };
    node.handle(depot.now, Event::Request { id: 2, client: 1, sent_after: depot.now, request });
    node.handle(depot.now, Event::LinkRead { by: depot.now });
    for _ in 0..100 {
        depot.now += millis(5);
        depot.turn(B, depot.now, &mut |_, _| None);
    }
    assert_eq!(depot.reply, None, "it has answered without looking for its peer");
}

/// Q217. Otherwise its peer could leave it early in a pause that seems short.
#[test]
fn a_node_beats_faster_as_soon_as_it_hears_of_a_shorter_link_timeout() {
    let mut depot = Depot::start(Depot::after_a_sale(A), 2).linked_with(&with_link_timeout(120.0));
    // That makes it beat now, and so not again for 17 s.
    depot.nodes[B].retune(depot.now, &with_link_timeout(119.0));
    depot.nodes[A].retune(depot.now, &with_link_timeout(0.7));
    let mut sent_by_b = [0; 60];
    for sent in &mut sent_by_b {
        depot.now += millis(5);
        for side in [B, A] {
            depot.turn(side, depot.now, &mut |from, message| {
                *sent += usize::from(from == B);
                Some(message)
            });
        }
    }
    assert!(sent_by_b[30..].iter().any(|&it| it > 0), "{sent_by_b:?}");
}

/// Q217. Only the lease then holds its peer back, and that lasts for five seconds.
#[test]
fn a_node_looks_for_its_peer_if_that_ones_link_timeout_was_lowered_during_its_pause() {
    let mut depot = Depot::start(Depot::after_a_sale(A), 2).linked_with(&with_link_timeout(120.0));
    depot.nodes[A].retune(depot.now, &with_link_timeout(0.7));
    let request = Request::Write { offset: 0, data: vec![SALE; BLOCK_BYTES].into() };
    depot.nodes[A]
        .handle(depot.now, Event::Request { id: 1, client: 1, sent_after: depot.now, request });
    for _ in 0..1200 {
        depot.now += millis(5);
        depot.turn(A, depot.now, &mut |_, _| None);
    }
    assert!(depot.reply.take().is_some(), "A has not written alone");

    let (link, node) = (depot.link, &mut depot.nodes[B]);
    node.handle(depot.now, Event::LinkDown(link));
    let request = Request::Read { export: Export::Volume, offset: 0, length: 1 };
    node.handle(depot.now, Event::Request { id: 2, client: 1, sent_after: depot.now, request });
    node.handle(depot.now, Event::LinkRead { by: depot.now });
    for _ in 0..100 {
        depot.now += millis(5);
        depot.turn(B, depot.now, &mut |_, _| None);
    }
    assert_eq!(depot.reply, None, "it has answered without looking for its peer");
}

/// Q383. The peer may have started meanwhile, and have looked for it in vain.
#[test]
fn a_node_that_was_paused_without_a_link_looks_for_its_peer_however_long_the_timeouts_are() {
    for (turns_alone, pause) in [(1, 4000), (1000, 4000), (1000, 800)] {
        let config = with_link_timeout(10.0);
        let mut depot = Depot::start(Depot::after_a_sale(A), 2).linked_with(&config);
        depot.nodes[B].handle(depot.now, Event::LinkDown(depot.link));
        for _ in 0..turns_alone {
            depot.now += millis(5);
            depot.turn(B, depot.now, &mut |_, _| None);
        }
        depot.now += millis(pause);
        let request = Request::Read { export: Export::Volume, offset: 0, length: 1 };
        depot.nodes[B]
            .handle(depot.now, Event::Request { id: 2, client: 1, sent_after: depot.now, request });
        for _ in 0..30 {
            depot.now += millis(5);
            depot.turn(B, depot.now, &mut |_, _| None);
        }
        assert_eq!(depot.reply, None, "it has answered without looking for its peer");
        depot.run(&mut |_, _| None);
        assert!(depot.reply.is_some(), "it waits for too long");
    }
}

/// Q361. The pause is shorter than its own timeout, and longer than the search.
#[test]
fn a_pause_just_after_the_start_does_not_use_up_the_search() {
    let mut depot = Depot::start(Depot::after_a_sale(A), 2);
    depot.restart(B, with_link_timeout(10.0));
    depot.turn(B, depot.now, &mut |_, _| None);
    depot.now += millis(3000);
    let request = Request::Read { export: Export::Volume, offset: 0, length: 1 };
    depot.nodes[B]
        .handle(depot.now, Event::Request { id: 2, client: 1, sent_after: depot.now, request });
    for _ in 0..100 {
        depot.now += millis(5);
        depot.turn(B, depot.now, &mut |_, _| None);
    }
    assert_eq!(depot.reply, None, "it has answered without looking for its peer");
}
