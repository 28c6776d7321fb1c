//! What befalls the service in one round. A scenario is given the side on which the service starts,
//! and may leave any fault and any mount in place: the operator sees to those afterwards.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::Value;
use twinvol_rig::{PATIENCE, Side};

use crate::depot::{CRITICAL, Condition, Depot, OPENING, holds, list};
use crate::mount::Client;
use crate::score::Promise;

/// Longer than a node that has started looks for its peer.
const BEYOND_THE_SEARCH: Duration = Duration::from_secs(3);
/// Longer than a node takes to note, in its directory, how far the peer's writes have got.
const NOTED: Duration = Duration::from_millis(1500);

pub(crate) struct Scenario {
    pub(crate) name: &'static str,
    pub(crate) play: fn(&mut Depot, Side) -> Result<()>,
}

const fn scenario(name: &'static str, play: fn(&mut Depot, Side) -> Result<()>) -> Scenario {
    Scenario { name, play }
}

pub(crate) const ALL: &[Scenario] = &[
    scenario("move", planned_move),
    scenario("failover", failover),
    scenario("take", take),
    scenario("stall", stall),
    scenario("idle-mount", idle_mount),
    scenario("two-mounts", two_mounts),
    scenario("was-down", was_down),
    scenario("lost-disk", lost_disk),
    scenario("empty-directories", empty_directories),
    scenario("backup", backup),
    scenario("merge", merge),
    scenario("anything", anything),
    scenario("read-only-standby", read_only_standby),
    scenario("lasting-fence", lasting_fence),
    scenario("outdated", outdated),
    scenario("catching-up", catching_up),
    scenario("power-cuts", power_cuts),
];

/// These are played only if they are named, so that each seed deals the others as it always has.
pub(crate) const BY_NAME: &[Scenario] = &[
    scenario("recover", crate::depot::recovery::play),
    scenario("recover-oddities", crate::depot::recovery::play_with_oddities),
    scenario("recover-voids", crate::depot::recovery::play_with_voids),
];

/// Unmount here, mount there. Between the moves come faults that the service must not notice.
fn planned_move(depot: &mut Depot, mut here: Side) -> Result<()> {
    depot.open(here)?;
    for _ in 0..depot.rng.u8(1..4) {
        let there = here.other();
        match depot.rng.u8(..6) {
            0 => depot.cut(),
            1 => depot.pause(there),
            2 => depot.power_loss(&[there])?,
            3 => depot.hang_disk(there),
            4 => depot.hang_disk(here),
            _ => {}
        }
        depot.sell(here)?;
        depot.heal();
        Side::BOTH.into_iter().try_for_each(|side| depot.revive(side))?;
        if depot.one_in(4) {
            depot.reach("moves that did not wait for `connected`");
            depot.close(here)?;
            depot.open(there)?;
            depot.settle()?;
            return Ok(());
        }
        depot.await_level()?;
        let client = depot.any_client();
        // The other side tries too early. That must cost the move nothing, whether or not it opens.
        let standby = depot.one_in(2).then(|| depot.attach(there, client, PATIENCE).ok()).flatten();
        depot.close(here)?;
        thread::sleep(Duration::from_millis(100));
        let office = standby.map_or_else(|| depot.attach(there, client, PATIENCE), Ok);
        let office = office.context(Promise::HoldFollows)?;
        office.mount("rw", PATIENCE).context(Promise::HoldFollows)?;
        depot.check(Promise::HoldFollows, true, String::new);
        depot.start_service(there, office, PATIENCE)?;
        depot.sell(there)?;
        here = there;
    }
    Ok(())
}

/// A server dies in mid-sale, and the other takes over. Sometimes that one dies in its turn.
fn failover(depot: &mut Depot, mut here: Side) -> Result<()> {
    depot.open(here)?;
    for _ in 0..depot.rng.u8(1..3) {
        let there = here.other();
        depot.linger(0..300);
        match depot.rng.u8(..5) {
            0 => {
                depot.power_loss(&Side::BOTH)?;
                depot.revive(there)?;
            }
            1 => {
                depot.kill(here);
                depot.crash(here);
            }
            _ => depot.power_loss(&[here])?,
        }
        depot.await_state(there, "separated")?;
        // The dead server may be back before anybody has mounted the volume.
        if depot.one_in(4) {
            depot.revive(here)?;
            depot.await_status(there, "that it is linked", |status| status["linked"] == true)?;
        }
        depot.open(there)?;
        depot.revive(here)?;
        depot.sell(there)?;
        depot.settle()?;
        here = there;
        if depot.office(here).is_none() {
            break;
        }
    }
    Ok(())
}

/// The operator takes the hold from a client that is gone, hung, or even still selling.
fn take(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    depot.open(here)?;
    depot.await_level()?;
    match depot.rng.u8(..4) {
        0 => depot.crash(here),
        1 => depot.go_idle(here)?,
        _ => {}
    }
    depot.take_hold(there)?;
    depot.await_status(here, "that it has lost the hold", |status| !holds(status, here))?;
    if depot.one_in(2) {
        depot.check_fenced(here);
    }
    depot.open(there)?;
    // The fence must outlast the new holder, the link, and a restart.
    if depot.one_in(2) {
        depot.close(there)?;
    }
    if depot.one_in(2) {
        depot.separate()?;
    }
    if depot.one_in(2) {
        depot.kill(here);
        depot.revive(here)?;
        thread::sleep(BEYOND_THE_SEARCH);
    }
    depot.check_fenced(here);
    Ok(())
}

/// A server stalls in mid-sale, the service is started on the other, and then the first one wakes.
fn stall(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    depot.open(here)?;
    depot.linger(0..200);
    depot.note_if_mirrored(here);
    let paused = depot.one_in(2);
    if paused {
        depot.pause(here)
    } else {
        depot.hang_disk(here)
    }
    let status = depot.await_state(there, "separated")?;
    // A holder without a disk goes on selling through its peer, until the hold is taken.
    if !paused || holds(&status, here) || depot.one_in(2) {
        if !paused && depot.one_in(2) {
            depot.sell(here)?;
        }
        depot.take_hold(there)?;
    }
    depot.open(there)?;
    if depot.one_in(3) {
        depot.close(there)?;
    }
    if depot.one_in(4) {
        depot.cut();
    }
    depot.revive(here)?;
    depot.try_to_sell(here);
    Ok(())
}

/// The other side sells while a mount is live and idle. Then that mount is used again.
fn idle_mount(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    let fault = depot.rng.u8(..5);
    // Only QEMU's mount survives a restart of the daemon.
    let client = if fault == 0 { Client::Qemu } else { depot.any_client() };
    depot.open_with(here, client)?;
    depot.go_idle(here)?;
    depot.await_level()?;
    match fault {
        0 => depot.kill(here),
        1 => depot.pause(here),
        _ => depot.cut(),
    }
    depot.await_state(there, "separated")?;
    depot.open(there)?;
    if !depot.one_in(4) {
        depot.close(there)?;
    }
    depot.heal();
    depot.revive(here)?;
    depot.await_status(here, "that it has fetched what it can", |status| {
        let fetched = status["switch_waits"] == true && status["missing_blocks"] == 0;
        fetched || status["state"] == "connected" || status["state"] == "diverged"
    })?;
    if depot.one_in(4) {
        return Ok(());
    }
    if depot.one_in(3) {
        // A second meeting must not forget the mount.
        depot.separate()?;
        depot.heal();
        depot.await_status(here, "that it is linked", |status| status["linked"] == true)?;
        depot.linger(100..500);
    }
    depot.reach("idle mounts that were used after the other side had sold");
    depot.try_to_sell(here);
    depot.try_close(here);
    Ok(())
}

/// The volume is mounted on the second node while the first has it.
fn two_mounts(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    depot.open(here)?;
    match depot.rng.u8(..4) {
        0 => depot.go_idle(here)?,
        1 => depot.power_loss(&[there])?,
        2 => depot.separate()?,
        _ => {}
    }
    depot.heal();
    depot.revive(there)?;
    depot.await_level()?;
    let before = depot.status(there);
    let pid = depot.office(here).map_or(0, |office| office.client_pid()).to_string();
    let named = list(&before["client_list"]).iter().any(|client| {
        let name = client["name"].as_str().unwrap_or_default();
        client["node"] == here.name() && client["holds"] == true && name.contains(&pid)
    });
    let shown = before["access"] == "exclusive" && holds(&before, here) && named;
    depot.check(Promise::OneWriter, shown || before["linked"] != true, || {
        format!("status does not show process {pid} as the holder: {}", before["client_list"])
    });

    let probe = depot.node(there).connect(&depot.read_only_uri(there), OPENING);
    let read = probe.and_then(|mut probe| Ok((probe.read(0, 4096)?, probe.is_read_only())));
    depot.check(Promise::OneWriter, matches!(read, Ok((_, true))), || {
        format!("the read-only export is writable, or does not answer: {:?}", read.as_ref().err())
    });
    let refusal = depot.refusal(there)?;
    let client = depot.any_client();
    let office = depot.attach(there, client, PATIENCE).ok();
    let attached = office.is_some();
    let mounted = office.filter(|office| office.mount("rw", PATIENCE).is_ok());
    // On a starved machine the link can time out, and then both rightly take writes.
    let after = depot.status(there);
    if before["linked"] == true && after["separations_total"] == before["separations_total"] {
        let named = refusal.as_ref().is_some_and(|reason| reason.contains(&pid));
        depot.check(Promise::OneWriter, named && !attached, || {
            format!("{} opened it too, or did not name process {pid}: {refusal:?}", there.name())
        });
    }
    if let Some(office) = mounted {
        depot.start_service(there, office, PATIENCE)?;
        depot.try_to_sell(there);
    }
    depot.sell(here)
}

/// One node stops, the other sells and dies, and the first is started.
fn was_down(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    depot.open(here)?;
    depot.await_level()?;
    if depot.one_in(2) {
        depot.stop(there)
    } else {
        depot.power_loss(&[there])?
    }
    depot.sell(here)?;
    depot.power_loss(&[here])?;
    depot.revive(there)?;
    check_admits_it_was_down(depot, there)?;
    match depot.rng.u8(..3) {
        // The mistake: it is used all the same.
        0 | 1 => depot.open(there)?,
        _ => {
            depot.revive(here)?;
            depot.await_status(there, "that it is linked", |status| status["linked"] == true)?;
            depot.open(there)?;
        }
    }
    Ok(())
}

fn check_admits_it_was_down(depot: &mut Depot, side: Side) -> Result<()> {
    depot.await_state(side, "separated")?;
    thread::sleep(BEYOND_THE_SEARCH);
    let (status, health) = (depot.status(side), depot.health(side)?);
    let admits = status["freshness"] == "possibly_behind"
        && status["last_current_unix_seconds"].is_null()
        && list(&status["findings"]).iter().any(|finding| finding["id"] == "WAS_DOWN");
    depot.check(Promise::SaysIfBehind, admits && health != Some(0), || {
        format!("health gave {health:?}, with {}", status["findings"])
    });
    Ok(())
}

/// A disk is destroyed, with sales that its node made alone.
fn lost_disk(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    depot.open(here)?;
    depot.await_level()?;
    if depot.one_in(4) {
        return lost_unseen(depot, here);
    } else if depot.one_in(3) {
        return lost_apart(depot, here);
    }
    depot.separate()?;
    depot.sell(here)?;
    let diverged = depot.one_in(2);
    if diverged {
        depot.open(there)?;
    }
    let fetched = depot.one_in(2);
    if !fetched {
        // Far more than can be on its way when the pause takes effect.
        (0..3).try_for_each(|_| depot.sell(here))?;
        Side::BOTH
            .into_iter()
            .try_for_each(|side| depot.run(side, &["resync", "--pause"]).map(drop))?;
    }
    depot.heal();
    depot.await_status(there, "that it has met its peer", |status| {
        ["resyncing", "diverged", "connected"].iter().any(|&state| status["state"] == state)
    })?;
    let safe = depot.ledger.lock().volume(here).clone();
    let mut separations = Value::Null;
    if fetched {
        let status = depot.await_status(here, "that nothing is on its disk alone", |status| {
            status["linked"] == true && status["unmirrored_blocks"] == 0
        })?;
        separations = status["separations_total"].clone();
    }
    let stayed_linked = depot.status(here)["separations_total"] == separations;
    depot.power_loss(&[here])?;
    {
        let mut ledger = depot.ledger.lock();
        let alone = &ledger.volume(here).clone() - ledger.volume(there);
        ledger.at_risk = if fetched { &alone - &safe } else { alone };
    }
    depot.await_state(there, "separated")?;
    depot.run(there, &["resync", "--resume"])?;
    if !fetched {
        let health = depot.health(there)?;
        depot.check(Promise::ReportsLoss, health == CRITICAL, || {
            format!("with its peer's sales out of reach, the survivor's health gave {health:?}")
        });
    }
    depot.replace_disk(here)?;
    depot.settle()?;
    if fetched {
        // Only a link that timed out in the last moment could have cost anything.
        if stayed_linked || list(&depot.status(there)["losses"]).is_empty() {
            depot.ledger.lock().at_risk.clear();
            return Ok(());
        }
    } else if depot.one_in(2) {
        depot.power_loss(&[there])?;
        depot.settle()?;
    }
    depot.reach("losses that the survivor had seen coming");
    accept_loss(depot, there)
}

/// The pair is level again, and neither node may have forgotten. One `accept` serves for both.
fn accept_loss(depot: &mut Depot, survivor: Side) -> Result<()> {
    let writer = survivor.other().name();
    for side in Side::BOTH {
        let reported = |s: &Value| list(&s["losses"]).iter().any(|loss| loss["node"] == writer);
        depot.await_status(side, "that writes are lost", reported).context(Promise::ReportsLoss)?;
        let health = depot.health(side)?;
        depot.check(Promise::ReportsLoss, health == CRITICAL, || {
            format!("{} reports a loss, but its health gave {health:?}", side.name())
        });
    }
    depot.decide(survivor, &["accept", "--yes"], &["accept_loss"], Promise::ReportsLoss)?;
    Side::BOTH.into_iter().try_for_each(|side| {
        let accepted = |status: &Value| list(&status["losses"]).is_empty();
        depot.await_status(side, "that the loss is accepted", accepted).map(drop)
    })
}

/// The disk goes before the survivor has heard of its sales. Only the node's directory can tell.
fn lost_apart(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    let backup = depot.one_in(2).then(|| depot.back_up(here));
    if depot.one_in(3) {
        depot.hang_disk(there);
        depot.await_state(here, "separated")?;
        depot.sell(here)?;
        depot.power_loss(&Side::BOTH)?;
    } else {
        depot.separate()?;
        depot.sell(here)?;
        depot.power_loss(&[here])?;
    }
    depot.ledger.lock().put_at_risk(here);
    depot.reach("losses that only the lost disk's node could know of");
    match backup {
        Some(backup) => {
            let by_copying = depot.one_in(2);
            depot.restore(here, backup, by_copying)?;
        }
        None => depot.replace_disk(here)?,
    }
    depot.settle()?;
    if depot.one_in(2) {
        depot.reach("losses that had to outlast another disk");
        let side = depot.any_side();
        depot.power_loss(&[side])?;
        depot.replace_disk(side)?;
        depot.settle()?;
    }
    accept_loss(depot, there)
}

/// The survivor was down, so all that it can report is that it does not know.
fn lost_unseen(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    depot.stop(there);
    depot.sell(here)?;
    depot.power_loss(&[here])?;
    depot.ledger.lock().put_at_risk(here);
    depot.reach("losses while the survivor was down");
    depot.replace_disk(here)?;
    depot.revive(there)?;
    check_admits_it_was_down(depot, there)?;
    // To accept that writes may be lost is not to have been told that they are.
    if !depot.one_in(2) {
        let events = ["accept", "accept_loss"];
        depot.decide(there, &["accept", "--yes"], &events, Promise::ReportsLoss)?;
    }
    depot.open(there)?;
    depot.settle()?;
    accept_loss(depot, there)
}

/// The nodes start without their disks, as when a mount is missing.
fn empty_directories(depot: &mut Depot, here: Side) -> Result<()> {
    depot.open(here)?;
    depot.await_level()?;
    let sides = if depot.one_in(3) { vec![depot.any_side()] } else { Side::BOTH.to_vec() };
    if depot.one_in(2) {
        depot.power_loss(&Side::BOTH)?;
    } else {
        depot.close(here)?;
        Side::BOTH.into_iter().for_each(|side| depot.stop(side));
    }
    sides.iter().try_for_each(|&side| depot.unmount_disk(side))?;
    for &side in &sides {
        if depot.try_start(side) {
            depot.check(Promise::NoOldOrBlankAnswers, false, || "it starts unmounted".into());
            depot.kill(side);
        }
        // An operator overrules the refusal, in the way that it names.
        std::fs::remove_file(depot.node(side).settings.dir.join("data-mount"))?;
    }
    let running: Vec<Side> = sides.iter().copied().filter(|&side| depot.try_start(side)).collect();
    let checked = check_serve_nothing(depot, &running, "an empty directory");
    for &side in &running {
        // All of the volume is missing, and the file system's journal alone has this many blocks.
        const JOURNAL_BLOCKS: u64 = 1024;
        let losses = depot.status(side)["losses"].clone();
        let counted: Option<u64> = list(&losses).iter().map(|loss| loss["blocks"].as_u64()).sum();
        let belittled = counted.is_some_and(|blocks| (1..JOURNAL_BLOCKS).contains(&blocks));
        depot.check(Promise::ReportsLoss, !belittled, || format!("the loss is given as {losses}"));
    }
    running.into_iter().for_each(|side| depot.kill(side));
    sides.iter().try_for_each(|&side| depot.remount_disk(side))?;
    checked?;
    depot.settle()?;
    let side = depot.any_side();
    depot.open(side)
}

fn check_serve_nothing(depot: &mut Depot, sides: &[Side], what: &str) -> Result<()> {
    let answered = answer_reads(depot, sides);
    for (&side, answered) in sides.iter().zip(answered) {
        let health = depot.health(side)?;
        depot.check(Promise::NoOldOrBlankAnswers, !answered && health != Some(0), || {
            format!("{} has {what}; it answered: {answered}; health: {health:?}", side.name())
        });
    }
    Ok(())
}

/// Whether each node answers a read, of the volume or of its read-only export.
fn answer_reads(depot: &Depot, sides: &[Side]) -> Vec<bool> {
    thread::scope(|scope| {
        let read = |side| {
            let node = depot.node(side);
            [node.uri(), depot.read_only_uri(side)].map(|uri| {
                scope.spawn(move || {
                    let client = node.connect(&uri, BEYOND_THE_SEARCH);
                    client.is_ok_and(|mut c| (c.read(0, 4096).is_ok(), c.disconnect()).0)
                })
            })
        };
        let reads: Vec<_> = sides.iter().copied().map(read).collect();
        reads.into_iter().map(|reads| reads.map(twinvol_rig::join).contains(&true)).collect()
    })
}

/// A backup of one node, taken under load, is put back after more sales.
fn backup(depot: &mut Depot, here: Side) -> Result<()> {
    let victim = depot.any_side();
    depot.open(here)?;
    depot.await_level()?;
    let backup = depot.back_up(victim);
    depot.sell(here)?;
    depot.go_idle(here)?;
    depot.await_level()?;
    let noted = depot.one_in(2);
    if noted {
        thread::sleep(NOTED);
    }
    depot.power_loss(&[victim])?;
    let by_copying = !depot.one_in(3);
    depot.restore(victim, backup, by_copying)?;
    if depot.office(here).is_some() {
        depot.sell(here)?;
        depot.close_or_crash(here);
    }
    if depot.one_in(3) {
        depot.revive(victim)?;
        return depot.open(victim);
    }
    depot.reach("old disks that were started without the peer");
    if depot.one_in(2) {
        depot.cut()
    } else {
        depot.power_loss(&[victim.other()])?
    }
    depot.revive(victim)?;
    // A node notes its own sales before it confirms them, and the peer's within a second.
    if by_copying || noted || victim == here || !answer_reads(depot, &[victim])[0] {
        check_serve_nothing(depot, &[victim], "files from a backup")?;
        if depot.one_in(2) {
            depot.settle()?;
            return depot.open(victim);
        }
        let promise = Promise::NoOldOrBlankAnswers;
        depot.decide(victim, &["accept", "--yes"], &["accept"], promise)?;
    }
    depot.open(victim)
}

/// Both sides sell through a cut, and the operator reaches for `--merge`, or for `--keep-clients`.
fn merge(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    depot.open(here)?;
    depot.separate()?;
    depot.open(there)?;
    depot.sell(here)?;
    depot.heal();
    Side::BOTH.into_iter().try_for_each(|side| depot.await_state(side, "diverged").map(drop))?;
    Side::BOTH.into_iter().try_for_each(|side| depot.sell(side))?;
    let (asked, winner) = (depot.any_side(), depot.any_side().name());
    if depot.one_in(2) {
        let output =
            depot.run(asked, &["resolve", "--winner", winner, "--keep-clients", "--yes"])?;
        depot.check(Promise::GuardsDecisions, output.code == Some(1), || format!("{output:?}"));
    }
    if depot.one_in(3) {
        let side = depot.any_side();
        depot.power_loss(&[side])?;
        depot.revive(side)?;
        Side::BOTH
            .into_iter()
            .try_for_each(|side| depot.await_state(side, "diverged").map(drop))?;
    }
    if depot.one_in(2) {
        Side::BOTH.into_iter().try_for_each(|side| depot.close(side))?;
    }
    let words = ["resolve", "--winner", winner, "--merge", "--disconnect-clients", "--yes"];
    let output = depot.run(asked, &words)?;
    let linked = depot.status(asked)["linked"] == true;
    let refused = output.code == Some(1) && (output.stderr.contains("--force") || !linked);
    depot.check(Promise::GuardsDecisions, refused, || format!("{output:?}"));
    Ok(())
}

/// Faults, mounts and forced holds in any order. Anything may fail, but no sale may be lost.
fn anything(depot: &mut Depot, here: Side) -> Result<()> {
    const A_WHILE: Duration = Duration::from_secs(5);
    depot.open(here)?;
    for _ in 0..depot.rng.u8(8..20) {
        let side = depot.any_side();
        let (condition, mounted) = (depot.condition(side), depot.office(side).is_some());
        let answers = matches!(condition, Condition::Up | Condition::DiskHung);
        match depot.rng.u8(..20) {
            0..6 if answers && !mounted => {
                let client = depot.any_client();
                // It may be refused.
                let _ = depot.try_open(side, client, A_WHILE);
            }
            0..4 if mounted => depot.close_or_crash(side),
            4..7 if mounted => {
                let selling = depot.one_in(2);
                depot.office(side).iter().for_each(|office| office.set_selling(selling));
            }
            7..10 => depot.cut(),
            10..13 => depot.heal(),
            13.. if condition != Condition::Up && !depot.one_in(4) => depot.revive(side)?,
            13 | 14 if condition != Condition::Down => depot.power_loss(&[side])?,
            15 if condition == Condition::Up => depot.kill(side),
            16 if condition == Condition::Up => depot.pause(side),
            17 if condition == Condition::Up => depot.hang_disk(side),
            18 | 19 if condition == Condition::Up => {
                depot.run(side, &["hold", "--take", "--yes"])?;
            }
            _ => {}
        }
        depot.linger(0..600);
    }
    Ok(())
}

/// A read-only mount is made writable, after the other side has come and gone if it could.
fn read_only_standby(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    // A file system that needs recovery cannot be mounted without writing.
    depot.open(there)?;
    depot.close(there)?;
    depot.await_level()?;
    let client = depot.any_client();
    let standby = depot.attach(there, client, PATIENCE)?;
    standby.mount("ro", PATIENCE)?;
    standby.read_everything()?;
    let other = depot.any_client();
    let fault = depot.rng.u8(..4);
    match fault {
        0 => {}
        1 => depot.pause(there),
        // Only QEMU's mount survives a restart of the daemon.
        2 if client == Client::Qemu => depot.kill(there),
        _ => depot.cut(),
    }
    let overtaken = if fault == 0 {
        depot.try_open(here, other, PATIENCE).is_ok()
    } else {
        depot.await_state(here, "separated")?;
        depot.open_with(here, other)?;
        true
    };
    if overtaken {
        depot.sell(here)?;
        depot.close(here)?;
        depot.heal();
        depot.revive(there)?;
        // A holder that has never written may not stand in the way.
        depot.await_level()?;
        depot.reach("read-only mounts that were remounted after the other side had sold");
    }
    let before = depot.fingerprint(there)?;
    match standby.remount_writable().and_then(|()| depot.start_service(there, standby, OPENING)) {
        Ok(()) if overtaken => depot.check_fenced(there),
        Ok(()) => return depot.sell(there),
        Err(error) if overtaken => depot.note(&format!("the standby does not start: {error:#}")),
        Err(error) => return Err(error),
    }
    depot.try_close(there);
    depot.check_untouched(there, &before)
}

/// A client that reconnects by itself loses the hold, and then its node loses its disk.
fn lasting_fence(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    depot.open_with(here, Client::Qemu)?;
    depot.go_idle(here)?;
    depot.await_level()?;
    let backup = depot.one_in(3).then(|| depot.back_up(here));
    depot.take_hold(there)?;
    depot.await_status(here, "that it has lost the hold", |status| !holds(status, here))?;
    depot.open(there)?;
    depot.close(there)?;
    depot.await_level()?;
    depot.kill(here);
    match backup {
        Some(backup) => depot.restore(here, backup, false)?,
        None => depot.replace_disk(here)?,
    }
    depot.revive(here)?;
    depot.await_level()?;
    let before = depot.fingerprint(here)?;
    // It may be between two attempts to reconnect.
    (0..2).for_each(|_| depot.check_fenced(here));
    depot.try_close(here);
    depot.check_untouched(here, &before)
}

/// The holder sells through its peer, and then its node starts alone with the disk working again.
fn outdated(depot: &mut Depot, here: Side) -> Result<()> {
    depot.open(here)?;
    depot.await_level()?;
    depot.hang_disk(here);
    depot.sell(here)?;
    if depot.one_in(2) {
        depot.cut();
        depot.power_loss(&[here])?;
    } else {
        depot.power_loss(&Side::BOTH)?;
    }
    depot.revive(here)?;
    check_serve_nothing(depot, &[here], "a disk that lacks its own sales")?;
    depot.settle()?;
    depot.open(here)
}

/// A new mount comes to a node that cannot get level for a long while.
fn catching_up(depot: &mut Depot, here: Side) -> Result<()> {
    let there = here.other();
    depot.open(here)?;
    depot.await_level()?;
    depot.power_loss(&[there])?;
    if depot.one_in(2) {
        depot.replace_disk(there)?;
    }
    // Far more than can be on its way when the pause takes effect.
    (0..3).try_for_each(|_| depot.sell(here))?;
    depot.close(here)?;
    depot.run(here, &["resync", "--pause"])?;
    depot.revive(there)?;
    depot.await_status(there, "that it is linked", |status| status["linked"] == true)?;
    // Not every client passes the reason on.
    if depot.one_in(3) {
        depot.refusal(there)?;
    }
    let client = depot.any_client();
    let outcome = match depot.attach(there, client, PATIENCE) {
        Ok(office) => {
            depot.reach("mounts that opened on a node that was catching up");
            let mounted = office.mount("rw", OPENING);
            let started = mounted.and_then(|()| depot.start_service(there, office, PATIENCE));
            started.and_then(|()| depot.sell(there))
        }
        Err(_) => {
            depot.reach("mounts that were refused on a node that was catching up");
            Ok(())
        }
    };
    depot.run(here, &["resync", "--resume"])?;
    outcome.context(Promise::OpensOrRefuses)?;
    if depot.office(there).is_none() {
        depot.await_level()?;
        depot.open(there)?;
    }
    Ok(())
}

/// Either server or both lose power, in any order and with or without a cut, and the service is
/// started again. Only one side ever sells alone, so nobody may have to come.
fn power_cuts(depot: &mut Depot, here: Side) -> Result<()> {
    // The drill's short grace would hide a wait for a client that is dead.
    depot.reconfigure("hold_grace = '30s'")?;
    let there = here.other();
    depot.open(here)?;
    depot.await_level()?;
    let orders: [&[&[Side]]; 5] =
        [&[&[here]], &[&[here, there]], &[&[here], &[there]], &[&[there]], &[&[there], &[here]]];
    for sides in orders[depot.rng.usize(..orders.len())] {
        depot.linger(0..300);
        depot.power_loss(sides)?;
    }
    let mirrored = {
        let mut ledger = depot.ledger.lock();
        ledger.volume(here).clone().is_subset(ledger.volume(there))
    };
    let still_selling = depot.office(here).is_some();
    let next = if mirrored && !still_selling && !depot.one_in(4) { there } else { here };
    if depot.one_in(2) {
        depot.cut();
    }
    let (first, early) = (depot.any_side(), depot.one_in(2));
    for side in if early { [first, first.other()] } else { [next; 2] } {
        depot.revive(side)?;
    }
    if !still_selling {
        // One attempt, as a service that is started at boot would make.
        let client = depot.any_client();
        depot.try_open(next, client, PATIENCE).context(Promise::Unattended)?;
    }
    depot.sell(next)?;
    depot.revive(next.other())?;
    depot.heal();
    check_unattended(depot)?;
    depot.close(next)?;
    depot.reconfigure("")
}

fn check_unattended(depot: &mut Depot) -> Result<()> {
    /// Well under the default `hold_grace`, and far more than these few sales take to cross.
    const SOON: Duration = Duration::from_secs(15);
    let began = Instant::now();
    let well = |status: &Value| status["state"] == "connected" && status["health"] == "ok";
    while !Side::BOTH.map(|side| depot.status(side)).iter().all(well) && began.elapsed() < SOON {
        thread::sleep(Duration::from_millis(20));
    }
    for side in Side::BOTH {
        let (health, copies) = (depot.health(side)?, depot.copies(side)?);
        depot.check(Promise::Unattended, health == Some(0) && copies.is_empty(), || {
            format!("{}'s health gave {health:?}, with {} copies", side.name(), copies.len())
        });
    }
    Ok(())
}
