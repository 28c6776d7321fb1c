//! Faults of the link, and flaps.

use anyhow::Result;

use super::{Cast, await_meeting, into_resync};
use crate::record::{State, peer};
use crate::stage::Stage;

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

pub(super) fn cut_resync(stage: &Stage, cast: &Cast) -> Result<()> {
    let target = peer(cast.writer);
    into_resync(stage, cast.writer)?;
    stage.cut();
    let sample = stage.await_state(target, &[State::Separated, State::Diverged])?;
    if sample.missing_blocks > 0 {
        stage.reach("cuts that left a target missing blocks");
    }
    stage.load.read_on(target, true);
    stage.load.write_on(target, cast.both_write);
    cast.probe_writers(stage)?;
    // Sometimes long enough for a request that needs a missing block to give up.
    stage.linger(if stage.one_in(8) { 10_500..11_000 } else { 50..300 });
    Ok(())
}
