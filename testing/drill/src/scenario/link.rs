//! Faults of the link, and flaps.

use std::time::Instant;

use anyhow::Result;
use twinvol_rig::PATIENCE;
use twinvol_rig::nbd::Request;

use super::backups::find_on_both;
use super::{Cast, SLOWLY, await_meeting, await_two_disks, into_resync, recover, rewrite};
use crate::area::bytes;
use crate::booth::Booth;
use crate::promise::Promise;
use crate::record::{Freshness, NODES, Node, Sample, State, What, peer};
use crate::stage::{Stage, Stuck};

const TRICKLE_SALES: usize = 4096;

pub(super) fn cut(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.cut();
    cast.probe_writers(stage)?;
    stage.linger(0..300);
    Ok(())
}

pub(super) fn lossy(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.lose_packets();
    stage.linger(1000..3000);
    cast.probe_writers(stage)
}

/// One writer. Each cut lasts until it has written alone, and the next comes at any point of the
/// meeting or the resync.
pub(super) fn flaps(stage: &Stage, cast: &Cast) -> Result<()> {
    Cast { both_write: false, ..*cast }.begin(stage);
    for _ in 0..cast.flaps {
        stage.cut();
        stage.probe(cast.writer)?;
        stage.linger(0..50);
        stage.heal();
        stage.reach("flaps");
        if !stage.one_in(4) {
            await_meeting(stage, cast.writer)?;
        }
        stage.linger(0..40);
    }
    Ok(())
}

/// One node is busy, and the other writes a single block during one of several cuts.
pub(super) fn quiet_side(stage: &Stage, cast: &Cast) -> Result<()> {
    Cast { both_write: false, ..*cast }.begin(stage);
    let chosen = stage.below(2);
    for cut in 0..2 {
        stage.cut();
        stage.probe(cast.writer)?;
        if cut == chosen {
            stage.probe(peer(cast.writer))?;
        }
        stage.heal();
        await_meeting(stage, cast.writer)?;
    }
    Ok(())
}

pub(super) fn both_write(stage: &Stage, cast: &Cast) -> Result<()> {
    cut(stage, &Cast { both_write: true, ..*cast })
}

/// The target has clients, which it serves through the source until the link is cut.
pub(super) fn cut_resync(stage: &Stage, cast: &Cast) -> Result<()> {
    let (source, target) = (cast.writer, peer(cast.writer));
    into_resync(stage, source, true)?;
    stage.load.read_on(target, true);
    stage.load.write_on(target, !stage.one_in(3));
    stage.linger(100..600);
    // If they stop first, none of their writes is made alone, and the pair must not diverge.
    if !cast.both_write {
        stage.load.write_on(target, false);
        stage.linger(150..200);
    }
    stage.cut();
    if stage.await_state(target, &[State::Separated])?.freshness == Freshness::Behind {
        stage.reach("cuts that left a target behind");
    }
    if stage.one_in(3) {
        stage.power_loss(&[target])?;
        recover(stage, &[target])?;
    }
    stage.read_back(target)?;
    cast.probe_writers(stage)
}

/// What has arrived before a cut is not sent again.
pub(super) fn flap_resync(stage: &Stage, cast: &Cast) -> Result<()> {
    const CUTS: u64 = 3;
    let (source, target) = (cast.writer, peer(cast.writer));
    let received = || stage.depot.node(target).count("resync_bytes_received_total");
    let (before, area) = (received(), u64::from(bytes(stage.depot.area.sectors())));
    stage.cut();
    rewrite(stage, source)?;
    stage.pace_resync(source, SLOWLY)?;
    stage.load.read_on(target, true);
    for cut in 1..=CUTS {
        stage.heal();
        let share = || (received() - before >= area * cut / (CUTS + 1)).then_some(());
        stage.insist(Promise::Settles, "the resync to advance", share)?;
        stage.cut();
        stage.probe(source)?;
        stage.await_state(target, &[State::Separated])?;
    }
    stage.end_faults()?;
    stage.await_state(target, &[State::Connected])?;
    let sent = received() - before;
    stage.recorder.inspect(
        Promise::CopiesOnlyChanges,
        sent <= area * 11 / 10 + (CUTS << 20),
        || format!("{sent} bytes arrived through {CUTS} cuts, for {area} that had changed"),
    );
    Ok(())
}

/// The link is never silent, but would need minutes for these sales. That is worse than a cut.
pub(super) fn trickle(stage: &Stage, cast: &Cast) -> Result<()> {
    let booth = &Booth::new(stage);
    stage.narrow_link([100, 150][stage.below(2)]);
    let (mut client, began) = (stage.client(cast.writer)?, Instant::now());
    let mut sale = Ok(());
    while sale.is_ok() && booth.sold() < TRICKLE_SALES && began.elapsed() < PATIENCE {
        sale = booth.sell_one(cast.writer, &mut client);
    }
    stage.recorder.inspect(Promise::StaysWritable, booth.sold() == TRICKLE_SALES, || {
        format!("{} sales in {:?}, and the last gave {sale:?}", booth.sold(), began.elapsed())
    });
    heal_and_find(stage, cast.writer, booth)
}

/// The same with three sellers, who have four sales each under way.
pub(super) fn trickle_queue(stage: &Stage, cast: &Cast) -> Result<()> {
    let booth = &Booth::new(stage);
    stage.narrow_link([100, 150][stage.below(2)]);
    booth.sell(cast.writer, TRICKLE_SALES)?;
    heal_and_find(stage, cast.writer, booth)
}

fn heal_and_find(stage: &Stage, seller: Node, booth: &Booth) -> Result<()> {
    stage.heal();
    await_two_disks(stage)?;
    stage.kill(seller)?;
    booth.find_all(peer(seller), Promise::NothingLost)
}

/// The first cut catches a deep queue, and both nodes sell in every cut. They must still meet.
pub(super) fn diverged_flaps(stage: &Stage, cast: &Cast) -> Result<()> {
    const DEPTH: u64 = 1000;
    let (booth, end) = (&Booth::new(stage), stage.depot.area.spare().end);
    stage.recorder.event(What::Unrecorded, || ());
    let mut sellers = [stage.client(0)?, stage.client(1)?];
    let mut queues = [stage.client(cast.writer)?, stage.client(cast.writer)?];
    stage.cut_both_ways();
    for n in 0..2 * DEPTH {
        let write = Request::Write { offset: end - (n + 1) * 4096, data: &[1; 4096], fua: false };
        queues[usize::from(n >= DEPTH)].halves().0.send(n, write)?;
    }
    for queue in &mut queues {
        (0..DEPTH).try_for_each(|_| queue.halves().1.receive().map(drop))?;
    }
    for flap in 0..cast.flaps {
        if flap > 0 {
            stage.cut_both_ways();
        }
        for node in NODES {
            let sale = booth.sell_one(node, &mut sellers[node]);
            sale.map_err(|error| Stuck(Promise::StaysWritable, format!("flap {flap}: {error}")))?;
        }
        stage.heal();
        stage.reach("flaps while diverged");
        for node in NODES {
            let met = |sample: &Sample| sample.linked && sample.state == State::Diverged;
            stage.await_status(node, &format!("it has met its peer after flap {flap}"), met)?;
        }
    }
    stage.settle_under_load(true)?;
    await_two_disks(stage)?;
    find_on_both(booth, Promise::CopyKeepsLoser)
}
