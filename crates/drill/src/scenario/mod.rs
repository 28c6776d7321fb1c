//! What befalls a depot in one round. A scenario may leave any fault in place: the operator ends
//! them all afterwards.

mod backups;
mod decisions;

use std::time::Duration;

use anyhow::Result;

use crate::disk::Health;
use crate::promise::Promise;
use crate::record::{NODES, Node, State, What, peer};
use crate::recorder::Kind;
use crate::stage::{Condition, Stage};

pub(crate) struct Scenario {
    pub(crate) name: &'static str,
    pub(crate) play: fn(&Stage, &Cast) -> Result<()>,
    /// It cannot follow straight on from a resolution, while the loser is still catching up.
    pub(crate) needs_level: bool,
    pub(crate) loses_power: bool,
    /// Too slow for `make test`.
    pub(crate) long: bool,
}

/// Who does what in this round.
#[derive(Debug)]
pub(crate) struct Cast {
    pub(crate) writer: Node,
    pub(crate) both_write: bool,
    pub(crate) victim: Node,
    pub(crate) flaps: u32,
}

const fn scenario(name: &'static str, play: fn(&Stage, &Cast) -> Result<()>) -> Scenario {
    Scenario { name, play, needs_level: false, loses_power: false, long: false }
}

impl Scenario {
    const fn level(self) -> Scenario {
        Scenario { needs_level: true, ..self }
    }

    const fn power(self) -> Scenario {
        Scenario { loses_power: true, ..self }
    }

    const fn long(self) -> Scenario {
        Scenario { long: true, ..self }
    }
}

pub(crate) const FILL: Scenario = scenario("fill", fill);
pub(crate) const CALM: Scenario = scenario("calm", calm);

pub(crate) const ALL: &[Scenario] = &[
    scenario("cut", cut),
    scenario("lossy", lossy),
    scenario("flaps", flaps).level(),
    scenario("quiet-side", quiet_side),
    scenario("both-write", both_write),
    scenario("kill", kill),
    scenario("pause", pause),
    scenario("cut-resync", cut_resync),
    scenario("cut-resolve", cut_resolve),
    scenario("old-disk", old_disk).level(),
    scenario("empty-disk", empty_disk).level(),
    scenario("bad-disk", bad_disk).level(),
    scenario("full-disk", full_disk).level(),
    scenario("flipped-bits", flipped_bits).level(),
    scenario("anything", anything).power(),
    scenario("power-one", power_one).power(),
    scenario("power-both", power_both).power(),
    scenario("power-then-alone", power_then_alone).power(),
    scenario("power-separated", power_separated).power(),
    scenario("power-resync", power_resync).power(),
    scenario("power-checkpoint", power_checkpoint).power().level(),
    scenario("power-resolve", power_resolve).power(),
    scenario("power-diverged", power_diverged).power(),
    scenario("power-release", decisions::power_release).power().level().long(),
    scenario("power-revert", decisions::power_revert).power().level().long(),
    scenario("copied-backup", backups::copied_backup).level().long(),
    scenario("rollback", backups::rollback).level().long(),
    scenario("both-sell", backups::both_sell).level().long(),
];

impl Cast {
    fn writers(&self) -> impl Iterator<Item = Node> {
        NODES.into_iter().filter(|&node| self.both_write || node == self.writer)
    }

    fn begin(&self, stage: &Stage) {
        for node in NODES {
            stage.load.write_on(node, self.writers().any(|writer| writer == node));
            // A reader makes a resync target stay on the new data, so sometimes there is none.
            stage.load.read_on(node, !stage.one_in(3));
        }
        std::thread::sleep(stage.load.shape.warm_up);
        stage.linger(0..200);
    }

    fn probe_writers(&self, stage: &Stage) -> Result<()> {
        let mut running = self.writers().filter(|&node| stage.condition(node) == Condition::Up);
        running.try_for_each(|node| stage.probe(node))
    }
}

/// Writes the whole area through one node, so that a resync has plenty to do.
fn rewrite(stage: &Stage, node: Node) -> Result<()> {
    let mut client = stage.client(node)?;
    for order in stage.recorder.whole_area(Kind::Write) {
        stage.recorder.burst(node, &mut client, &[order]);
    }
    Ok(())
}

fn one_or_both(stage: &Stage) -> &'static [Node] {
    [&[0][..], &[1], &[0, 1]][stage.below(3)]
}

/// Starts nodes after a power loss, which sometimes strikes again while they recover.
fn recover(stage: &Stage, nodes: &[Node]) -> Result<()> {
    for &node in nodes {
        while stage.one_in(3) {
            stage.power_loss_in_recovery(node)?;
        }
    }
    let mut order = nodes.to_vec();
    stage.rng.borrow_mut().shuffle(&mut order);
    order.into_iter().try_for_each(|node| stage.start_and_await(node))
}

fn await_meeting(stage: &Stage, node: Node) -> Result<()> {
    stage.await_state(node, &[State::Resyncing, State::Connected, State::Diverged]).map(drop)
}

fn fill(stage: &Stage, cast: &Cast) -> Result<()> {
    rewrite(stage, cast.writer)
}

fn calm(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    Ok(())
}

fn cut(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.cut();
    cast.probe_writers(stage)?;
    stage.linger(0..300);
    Ok(())
}

fn lossy(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.lose_packets();
    stage.linger(1000..3000);
    cast.probe_writers(stage)
}

/// One writer. Each cut lasts until it has written alone, and the next comes at any point of the
/// meeting or the resync.
fn flaps(stage: &Stage, cast: &Cast) -> Result<()> {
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
fn quiet_side(stage: &Stage, cast: &Cast) -> Result<()> {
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

fn both_write(stage: &Stage, cast: &Cast) -> Result<()> {
    cut(stage, &Cast { both_write: true, ..*cast })
}

fn kill(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    for _ in 0..=stage.below(3) {
        stage.kill(cast.victim)?;
        cast.probe_writers(stage)?;
        stage.linger(0..200);
        stage.start_and_await(cast.victim)?;
        stage.linger(0..200);
    }
    Ok(())
}

fn pause(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.pause(cast.victim);
    if stage.one_in(3) {
        stage.linger(0..1000);
        return Ok(());
    }
    stage.probe(peer(cast.victim))
}

/// Leaves `target` at the start of a resync of the whole area, or as near as polling gets.
fn into_resync(stage: &Stage, source: Node) -> Result<()> {
    let target = peer(source);
    stage.load.write_on(source, true);
    stage.load.read_on(source, true);
    stage.linger(0..100);
    stage.kill(target)?;
    rewrite(stage, source)?;
    stage.load.read_on(target, stage.one_in(2));
    stage.start(target);
    await_meeting(stage, target)
}

fn cut_resync(stage: &Stage, cast: &Cast) -> Result<()> {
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

fn old_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    let victim = cast.victim;
    stage.kill(victim)?;
    {
        let mut memory = stage.depot.memory();
        let backup = &memory.backups[stage.below(memory.backups.len())];
        stage.depot.disks[victim].restore(backup.platters[victim].clone())?;
        let opening = &mut stage.recorder.round().opening;
        opening.outdated[victim] = Some(backup.image.clone());
        opening.disk_replaced = true;
        memory.ledger.forget_releases();
        stage.depot.logbook().disk_replaced(victim);
    }
    cast.begin(stage);
    stage.load.read_on(victim, true);
    if stage.one_in(3) {
        stage.reach("old disks, started without the peer");
        stage.cut();
        stage.start_and_await(victim)?;
        return cast.probe_writers(stage);
    }
    stage.reach("old disks, started with the peer");
    stage.start_and_await(victim)?;
    stage.read_back(victim)
}

fn empty_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    let victim = cast.victim;
    stage.kill(victim)?;
    stage.reach("empty disks");
    stage.recorder.round().opening.disk_replaced = true;
    stage.depot.replace_with_empty_disk(victim);
    cast.begin(stage);
    stage.load.read_on(victim, true);
    if stage.one_in(2) {
        stage.cut();
        stage.start_and_await(victim)?;
        stage.linger(200..4000);
        stage.heal();
    } else {
        stage.start_and_await(victim)?;
    }
    if stage.one_in(2) {
        stage.linger(0..100);
        stage.power_loss(&[victim])?;
    }
    Ok(())
}

fn bad_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.break_disk(cast.victim, if stage.one_in(2) { Health::Hung } else { Health::Failing });
    stage.probe(peer(cast.victim))?;
    stage.linger(0..200);
    Ok(())
}

fn full_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    const CHUNK_BYTES: u32 = 1 << 20;
    // A copy may give up its surroundings on a full disk, and the ledger expects them.
    stage.release_all_but(0, &mut stage.depot.memory().ledger)?;
    cast.begin(stage);
    let disk = &stage.depot.disks[cast.victim];
    stage.recorder.event(What::DiskFault(cast.victim), || disk.fill())?;

    // Overwriting needs no new space, so write beside the area until the node has used its reserve.
    let (mut client, spare) = (stage.client(cast.writer)?, stage.depot.area.spare());
    let mut offsets = Vec::new();
    for offset in (spare.start..spare.end - u64::from(CHUNK_BYTES)).step_by(CHUNK_BYTES as usize) {
        offsets.push(offset);
        let refused = client.write(offset, &vec![1; CHUNK_BYTES as usize]).is_err();
        if refused || stage.sample(cast.writer).is_some_and(|s| s.state != State::Connected) {
            stage.reach("disks full");
            break;
        }
    }
    stage.probe(peer(cast.victim))?;
    stage.linger(100..500);
    disk.make_room()?;
    stage.probe(cast.writer)?;
    offsets.into_iter().try_for_each(|offset| {
        let trim = || client.trim(offset, CHUNK_BYTES).ok();
        stage.insist(Promise::StaysWritable, "a trim, now that there is room", trim)
    })
}

fn flipped_bits(stage: &Stage, cast: &Cast) -> Result<()> {
    stage.flip_bits(cast.victim)?;
    calm(stage, cast)
}

/// Faults in no order at all.
fn anything(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    for _ in 0..12 {
        let node = stage.below(2);
        match (stage.condition(node), stage.below(8)) {
            (Condition::Down, 0) => stage.power_loss_in_recovery(node)?,
            (Condition::Down, _) => stage.start(node),
            (Condition::Paused, 1..) => stage.resume(node),
            (_, 0 | 1) => stage.power_loss(&[node])?,
            (_, 2) => stage.kill(node)?,
            (_, 3) => stage.pause(node),
            (_, 4) => stage.cut(),
            (_, 5) => stage.lose_packets(),
            _ => stage.heal(),
        }
        stage.linger(if stage.one_in(6) { 500..2000 } else { 0..150 });
    }
    Ok(())
}

fn power_one(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    for _ in 0..=stage.below(3) {
        stage.power_loss(&[cast.victim])?;
        recover(stage, &[cast.victim])?;
        await_meeting(stage, cast.victim)?;
        stage.linger(0..300);
    }
    Ok(())
}

fn power_both(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.power_loss(&NODES)?;
    if stage.one_in(2) {
        // With no new writes, only the marks of the writes in flight can make the nodes equal.
        NODES.into_iter().for_each(|node| stage.load.write_on(node, false));
    }
    recover(stage, &NODES)
}

/// The node comes back without its peer, so whatever it serves was on its own disk.
fn power_then_alone(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.power_loss(&[cast.victim])?;
    stage.load.write_on(cast.victim, false);
    stage.cut();
    recover(stage, &[cast.victim])?;
    stage.read_back(cast.victim)
}

fn power_separated(stage: &Stage, cast: &Cast) -> Result<()> {
    cut(stage, cast)?;
    let nodes = if cast.both_write { one_or_both(stage) } else { &[cast.writer] };
    stage.power_loss(nodes)?;
    nodes.iter().for_each(|&node| stage.load.write_on(node, stage.one_in(2) && cast.both_write));
    recover(stage, nodes)?;
    nodes.iter().try_for_each(|&node| stage.read_back(node))
}

fn power_resync(stage: &Stage, cast: &Cast) -> Result<()> {
    into_resync(stage, cast.writer)?;
    stage.load.write_on(peer(cast.writer), cast.both_write);
    for _ in 0..=stage.below(3) {
        stage.linger(0..30);
        let nodes = one_or_both(stage);
        stage.power_loss(nodes)?;
        recover(stage, nodes)?;
        await_meeting(stage, peer(cast.writer))?;
    }
    Ok(())
}

fn power_checkpoint(stage: &Stage, cast: &Cast) -> Result<()> {
    // A separated node has more to put in its checkpoint.
    let victim = if stage.one_in(2) {
        cut(stage, cast)?;
        cast.writer
    } else {
        cast.begin(stage);
        cast.victim
    };
    stage.power_loss_in_checkpoint(cast.writer, victim, stage.one_in(2))?;
    recover(stage, &[victim])
}

/// Applies `fault` while the victim's disk is held in one of the flushes of a resolution.
fn interrupt_resolve(stage: &Stage, cast: &Cast, fault: impl FnOnce() -> Result<()>) -> Result<()> {
    both_write(stage, cast)?;
    // With the clients quiet, the next flushes are the decision's own.
    let quiet = !stage.one_in(3);
    NODES.into_iter().for_each(|node| stage.load.write_on(node, !quiet));
    stage.heal();
    stage.resolve_during(|| {
        let flushes = stage.rng.borrow_mut().u32(..3);
        stage.depot.disks[cast.victim].hang_in_flush(flushes, Duration::from_millis(100));
        NODES.into_iter().for_each(|node| stage.load.write_on(node, stage.one_in(2)));
        fault()
    })
}

fn cut_resolve(stage: &Stage, cast: &Cast) -> Result<()> {
    interrupt_resolve(stage, cast, || {
        stage.cut();
        stage.depot.disks[cast.victim].set_health(Health::Working);
        stage.linger(900..1300);
        Ok(())
    })
}

fn power_resolve(stage: &Stage, cast: &Cast) -> Result<()> {
    interrupt_resolve(stage, cast, || {
        let nodes = if stage.one_in(3) { &NODES[..] } else { &[cast.victim] };
        stage.cut_power(nodes)?;
        recover(stage, nodes)
    })
}

fn power_diverged(stage: &Stage, cast: &Cast) -> Result<()> {
    both_write(stage, cast)?;
    stage.heal();
    await_meeting(stage, cast.victim)?;
    let nodes = one_or_both(stage);
    stage.power_loss(nodes)?;
    recover(stage, nodes)
}
