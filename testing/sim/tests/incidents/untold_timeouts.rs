//! B stands still beside an earlier release with a shorter `link_timeout`, which A's pulses do not tell.

use std::time::Duration;

use bytes::Bytes;
use twinvol_mirror::{Access, Config, Event, Export, Reply, Request, RequestError};
use twinvol_sim::Side::{self, A, B};
use twinvol_store::{BLOCK_BYTES, Tuning};

use crate::bare::{Depot, edited};
use crate::millis;

const PULSE: u8 = 3;
const LINK_TIMEOUT: u8 = 20;
const OLDER: u8 = 1;
const NEWER: u8 = 2;

fn untold(from: Side, message: Bytes) -> Option<Bytes> {
    Some(match (from, message[0]) {
        (A, PULSE) => edited(&message, |pulse| {
            pulse.as_map_mut().unwrap().retain(|(tag, _)| *tag != LINK_TIMEOUT.into())
        }),
        _ => message,
    })
}

fn request(depot: &mut Depot, side: Side, sent_after: Duration, request: Request) {
    let event = Event::Request { id: 1, client: 1, sent_after, request };
    depot.nodes[side].handle(depot.now, event);
    depot.nodes[side].handle(depot.now, Event::LinkRead { by: depot.now });
}

fn write(byte: u8) -> Request {
    Request::Write { offset: 0, data: vec![byte; BLOCK_BYTES].into() }
}

fn read() -> Request {
    Request::Read { export: Export::Volume, offset: 0, length: 1 }
}

fn stay_linked(depot: &mut Depot, time: Duration) {
    let end = depot.now + time;
    while depot.now < end {
        depot.now += millis(2);
        Side::BOTH.into_iter().for_each(|side| depot.turn(side, depot.now, &mut untold));
    }
}

fn link_up(depot: &mut Depot, time: Duration) {
    depot.link += 1;
    depot.nodes.iter_mut().for_each(|node| node.handle(depot.now, Event::LinkUp(depot.link)));
    stay_linked(depot, time);
}

/// Each with when B's pause began. It has just ended, and A has acknowledged [`NEWER`] alone in it.
fn left_in_a_pause() -> impl Iterator<Item = (Depot, Duration)> {
    let timeouts = [(700, 10_000), (200, 10_000), (200, 700), (100, 700)];
    let cases = timeouts.into_iter().flat_map(|it| [(it, 0), (it, 700)]);
    let cases = cases.flat_map(|it| (0..8).map(move |phase| (it, phase)));
    cases.map(|(((of_a, of_b), patience), phase)| {
        let mut depot = Depot::start_with(Depot::after_a_sale(A), 2, Access::Shared);
        for (side, timeout) in [(A, of_a), (B, of_b)] {
            let config = Config {
                link_timeout: millis(timeout),
                patience: millis(patience),
                access: Access::Shared,
                store: Tuning::tiny(),
                ..Config::default()
            };
            depot.nodes[side].retune(depot.now, &config);
        }
        link_up(&mut depot, millis(3000 + phase * of_b / 47));
        let paused_at = depot.now;
        request(&mut depot, A, paused_at, write(NEWER));
        while depot.reply.take().is_none() {
            depot.now += millis(2);
            depot.turn(A, depot.now, &mut |_, _| None);
        }
        (depot, paused_at)
    })
}

/// Q217.
#[test]
fn a_late_write_gives_way_beside_an_earlier_release_with_a_shorter_link_timeout() {
    for (mut depot, paused_at) in left_in_a_pause() {
        depot.refusals = Some(Vec::new());
        depot.nodes[B].handle(depot.now, Event::LinkDown(depot.link));
        request(&mut depot, B, paused_at, write(OLDER));
        link_up(&mut depot, millis(1000));
        assert_eq!(depot.refusals.take().unwrap(), [RequestError::Overtaken]);
        assert_eq!(depot.ask(A, read()), Reply::Data(vec![vec![NEWER].into()]));
    }
}

/// Q217.
#[test]
fn a_node_looks_for_an_earlier_release_that_its_shorter_link_timeout_has_made_leave() {
    for (mut depot, _) in left_in_a_pause() {
        depot.nodes[B].handle(depot.now, Event::LinkDown(depot.link));
        let now = depot.now;
        request(&mut depot, B, now, read());
        // The grace for a link that was only closed is shorter.
        for _ in 0..45 {
            depot.now += millis(5);
            Side::BOTH.into_iter().for_each(|side| depot.turn(side, depot.now, &mut |_, _| None));
        }
        assert_eq!(depot.reply, None, "it has answered without looking for its peer");
    }
}
