//! Writes are held up on one node, and a client of the other writes the same blocks.

use anyhow::Result;
use twinvol_load::SECTORS_PER_BLOCK;

use super::Cast;
use crate::disk::Health;
use crate::record::{NODES, peer};
use crate::recorder::{Kind, Order, Session};
use crate::stage::Stage;

const CLIENTS: usize = 4;
/// Few enough to fit in the buffer of a socket that nobody reads.
const WRITES_EACH: usize = 12;

pub(super) fn pause(stage: &Stage, cast: &Cast) -> Result<()> {
    overtake(stage, cast, || stage.pause(cast.victim), || stage.resume(cast.victim))
}

/// What was on its way to the peer arrives when the link heals, if it has not timed out.
pub(super) fn cut(stage: &Stage, cast: &Cast) -> Result<()> {
    overtake(stage, cast, || stage.cut(), || stage.heal())
}

pub(super) fn hang(stage: &Stage, cast: &Cast) -> Result<()> {
    let hang = || {
        stage.break_disk(cast.victim, Health::Hung);
        // Then the node cannot go on through its peer, and the peer need not wait for it.
        if stage.one_in(2) {
            stage.cut();
        }
    };
    overtake(stage, cast, hang, || {
        stage.heal();
        stage.free_disk(cast.victim);
    })
}

fn overtake(stage: &Stage, cast: &Cast, stall: impl FnOnce(), wake: impl FnOnce()) -> Result<()> {
    let (recorder, victim) = (stage.recorder, cast.victim);
    if stage.one_in(2) {
        cast.begin(stage);
    }
    let blocks = stage.depot.area.sectors() / SECTORS_PER_BLOCK;
    let order = |_| {
        let sector = stage.rng.borrow_mut().u32(..blocks) * SECTORS_PER_BLOCK;
        Order { kind: Kind::Write, sector, sectors: SECTORS_PER_BLOCK }
    };
    let orders: Vec<Order> = (0..CLIENTS * WRITES_EACH).map(order).collect();
    let mut clients: Vec<Session> =
        (0..CLIENTS).map(|_| stage.session(victim)).collect::<Result<_>>()?;
    let mut rival = stage.session(peer(victim))?;

    // Some are inside the node when it stalls, and the others are still in their sockets.
    let mut send = |part: std::ops::Range<usize>| {
        for (client, orders) in clients.iter_mut().zip(orders.chunks(WRITES_EACH)) {
            recorder.send(client, &orders[part.clone()]);
        }
    };
    send(0..WRITES_EACH / 2);
    stall();
    send(WRITES_EACH / 2..WRITES_EACH);
    // Further writes could cover up one that lands late.
    NODES.into_iter().for_each(|node| stage.load.write_on(node, false));
    stage.linger(30..100);
    let patient = [0, CLIENTS / 2, CLIENTS][stage.below(3)];
    for client in clients.split_off(patient) {
        stage.reach("clients that gave up on a stalled node");
        recorder.abandon(client);
    }

    recorder.send(&mut rival, &orders);
    if stage.one_in(3) {
        stage.reach("stalls that ended before the peer went on alone");
        stage.linger(20..200);
    } else {
        recorder.collect(&mut rival);
        stage.linger(0..1000);
    }
    wake();
    clients.iter_mut().chain([&mut rival]).for_each(|client| drop(recorder.collect(client)));
    stage.linger(100..300);
    Ok(())
}
