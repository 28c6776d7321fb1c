//! Writes that were on one disk only go with that disk. That is said beforehand and afterwards,
//! and nothing else is called a loss.

use serde_json::{Value, json};
use twinvol_drill::disk::Health;
use twinvol_rig::Side::{A, B};
use twinvol_rig::{Node, PATIENCE, Pair, Side};

use crate::audit::settled;
use crate::support::*;

fn servers() -> Servers {
    Servers::start(depot().config("peer_search = '100ms'"))
}

/// Both nodes say that `writer` lost writes. If they give a number, it is not too small.
#[track_caller]
fn assert_loss_reported(pair: &Pair, writer: &str, blocks: u64) {
    pair.wait_for("connected");
    for node in pair.nodes() {
        let has_loss = |status: &Value| status["losses"] != json!([]);
        let losses = node.wait_until("a loss", PATIENCE / 6, has_loss)["losses"].take();
        let of_writer = losses.as_array().unwrap().iter().filter(|loss| loss["node"] == writer);
        let said: Option<u64> = of_writer.map(|loss| loss["blocks"].as_u64()).sum();
        assert!(said.is_none_or(|said| said >= blocks), "{blocks} blocks are gone: {losses}");
        assert_critical(node, "WRITES_LOST");
    }
}

#[track_caller]
fn assert_loss_logged(node: &Node) {
    let audit = settled(node);
    let entries = audit["entries"].as_array().unwrap();
    assert!(entries.iter().any(|entry| entry["event"] == "loss"), "{audit:#}");
}

/// What takes the place of a dead disk.
#[derive(Clone, Copy, Debug)]
enum Successor {
    /// A new disk, for the running node.
    Attached,
    /// A new disk, found at a start.
    New,
    /// A snapshot of the device, from before the lone writes.
    RolledBack,
    /// A new disk, with files from a backup of that time.
    Restored,
}

/// After `leave`, `a` acknowledges 1,000 writes alone, and its disk dies. Then `b` may `come_back`.
fn lone_writes_are_missed(leave: impl Fn(&Servers), come_back: impl Fn(&Servers)) {
    use Successor::{Attached, New, Restored, RolledBack};
    for successor in [Attached, New, RolledBack, Restored] {
        eprintln!("the dead disk's successor: {successor:?}");
        let pair = servers();
        let old = Record::written(&pair.a, 0..1000);
        let backup = pair.scratch().join("backup");
        if let Restored | RolledBack = successor {
            copy_dir(&snapshot(&pair, &pair.a).join("data"), &backup);
        }
        let platter = pair.data_disk(A).backup();
        leave(&pair);
        Record::written(&pair.a, 0..1000);
        assert!(pair.a.count("unmirrored_blocks") >= 1000);

        pair.fail_disk(A);
        if !matches!(successor, Attached) {
            pair.a.kill();
        }
        match successor {
            RolledBack => pair.data_disk(A).restore(platter).unwrap(),
            _ => pair.fit_new_disk(A),
        }
        if let Restored = successor {
            copy_dir(&backup, &data_dir(&pair.a));
        }
        match successor {
            Attached => drop(pair.a.run("attach", &[]).ok()),
            _ => pair.a.start(),
        }
        come_back(&pair);

        assert_loss_reported(&pair, "a", 1000);
        pair.nodes().into_iter().for_each(assert_loss_logged);
        pair.assert_level(&old);
        pair.b.run("accept", &["--yes"]).ok();
        assert_healthy(&pair);
    }
}

#[test]
fn writes_made_alone_in_a_cut_are_a_loss_on_both_nodes_when_their_disk_is_replaced_or_restored() {
    lone_writes_are_missed(|pair| pair.separate(), |pair| pair.link().heal());
}

#[test]
fn writes_made_alone_while_the_peers_disk_was_out_are_a_loss_once_their_disk_goes() {
    lone_writes_are_missed(
        |pair| {
            pair.data_disk(B).set_health(Health::Failing);
            Record::written(&pair.a, [5000]);
            pair.b.wait_for("failed");
            pair.b.wait_until("it is a guest", PATIENCE, |it| it["serving_through_peer"] == true);
        },
        |pair| {
            pair.mend_disk(B);
            pair.b.run("attach", &[]).ok();
        },
    );
}

fn replace_while_stopped(pair: &Servers, side: Side) {
    pair.node(side).kill();
    pair.fit_new_disk(side);
    pair.node(side).start();
}

#[test]
fn a_loss_that_nobody_has_accepted_outlasts_the_replacement_of_both_disks() {
    let pair = servers();
    diverge_without_replicas(&pair, 0..100, 90..120);
    replace_while_stopped(&pair, B);
    pair.limit_resync(RESUME);
    pair.wait_for("connected");
    assert_critical(&pair.a, "WRITES_LOST");

    for side in [A, B] {
        replace_while_stopped(&pair, side);
        assert_loss_reported(&pair, "b", 30);
    }
    pair.a.run("accept", &["--yes"]).ok();
    for node in pair.nodes() {
        node.wait_until("no loss", PATIENCE, |status| status["losses"] == json!([]));
    }
}

/// Resolves a divergence for `a`, and returns the id of the copy.
fn make_a_copy(pair: &Pair) -> String {
    diverge_by_turns(pair, 0..10, 5..20);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    copy_id(&copy_of(&pair.a, "b")).to_owned()
}

/// In a cut, `b` makes 800 sales and then promotes an older copy, so those sales are now in a copy
/// of their own. The pair is diverged, and has fetched what it will. Returns the sales and that copy.
fn sales_in_a_copy_made_while_diverged(pair: &Pair) -> (Record, String) {
    let older = make_a_copy(pair);
    pair.separate();
    Record::written(&pair.a, [0]);
    let sales = Record::written(&pair.b, 1000..1800);
    pair.b.run("promote", &[&older, "--yes"]).ok();
    let copy = copy_id(&copy_of(&pair.b, "b")).to_owned();
    assert_ne!(copy, older);
    pair.rejoin("diverged");
    pair.b.wait_until("its replica is whole", PATIENCE, |status| status["missing_blocks"] == 0);
    wait_for_rest(&pair.a);
    (sales, copy)
}

#[track_caller]
fn assert_in_copy(node: &Node, id: &str, sales: &Record) {
    let copy = node.copies().into_iter().find(|copy| copy["id"] == id);
    let copy = copy.unwrap_or_else(|| panic!("{} lacks copy {id}", node.settings.name));
    sales.assert_in(&mut open_copy(node, &copy), "the copy");
}

#[test]
fn a_copy_that_is_on_one_disk_only_is_counted_and_is_a_loss_if_that_disk_dies() {
    let pair = servers();
    let (sales, copy) = sales_in_a_copy_made_while_diverged(&pair);
    let said = [pair.b.count("unmirrored_blocks"), pair.a.count("peer_unmirrored_blocks")];
    replace_while_stopped(&pair, B);
    if said.iter().all(|&blocks| blocks >= 800) {
        assert_loss_reported(&pair, "b", 800);
    } else {
        eprintln!("b and a said that {said:?} of b's blocks were on one disk only");
        assert_in_copy(&pair.a, &copy, &sales);
    }
}

#[test]
fn once_nothing_is_said_to_be_on_one_disk_only_such_a_copy_outlasts_its_disk() {
    let pair = servers();
    let (sales, copy) = sales_in_a_copy_made_while_diverged(&pair);
    // Merely being diverged need not keep the copy on one disk, but it may.
    if pair.b.count("unmirrored_blocks") > 0 {
        resolve(&pair.a, "a", &[]).ok();
    }
    pair.b.wait_until("all is on both disks", PATIENCE, |status| status["unmirrored_blocks"] == 0);
    pair.b.kill();
    assert_in_copy(&pair.a, &copy, &sales);
}

#[test]
fn a_backup_brings_back_neither_a_released_copy_nor_a_loss_of_it() {
    for (has_the_blocks, has_the_directory) in [(false, false), (true, false), (false, true)] {
        eprintln!(
            "a backup with the copy's blocks: {has_the_blocks}, directory: {has_the_directory}"
        );
        let pair = servers();
        let copy = make_a_copy(&pair);
        if !has_the_blocks {
            // A disk that is being filled lists the copy before it has fetched it.
            pair.limit_resync(PAUSE);
            replace_while_stopped(&pair, B);
            pair.wait_for("resyncing");
        }
        wait_for_rest(&pair.b);
        let (system, data) = (pair.system_disk(B).backup(), pair.data_disk(B).backup());
        pair.limit_resync(RESUME);
        pair.wait_for("connected");
        pair.a.run("release", &[&copy, "--yes"]).ok();
        let record = Record::written(&pair.a, 0..100);

        pair.b.stop();
        if has_the_directory {
            pair.data_disk(B).unmount().unwrap();
            pair.system_disk(B).restore(system).unwrap();
        }
        pair.data_disk(B).restore(data).unwrap();
        pair.b.start();
        pair.assert_level(&record);
        if has_the_directory {
            assert_critical(&pair.a, "WRITES_MAY_BE_LOST");
            pair.nodes().iter().for_each(|node| assert_eq!(node.status()["losses"], json!([])));
            pair.a.run("accept", &["--yes"]).ok();
        }
        assert_healthy(&pair);
        assert!(pair.nodes().iter().all(|node| node.copies().is_empty()));
    }
}

/// Its node has begun a generation in memory, and tells the peer of it.
#[test]
fn a_disk_that_fails_at_the_first_write_of_a_cut_and_comes_back_intact_is_no_loss() {
    let pair = servers();
    let record = Record::written(&pair.a, 0..100);
    for side in Side::BOTH {
        pair.separate();
        pair.fail_disk(side);
        pair.link().heal();
        wait_for_link(&pair);
        pair.mend_disk(side);
        pair.node(side).run("attach", &[]).ok();
        assert_healthy(&pair);
        pair.assert_level(&record);
    }
}

fn wait_for_link(pair: &Pair) {
    for node in pair.nodes() {
        node.wait_until("they have met", PATIENCE, |status| status["linked"] == true);
    }
}

#[test]
fn a_disk_that_fails_under_load_and_comes_back_intact_is_no_loss() {
    let pair = servers();
    let mut record = Record::default();
    for is_cut in [true, false] {
        for (writer, victim) in [(A, A), (A, B), (B, B), (B, A)] {
            eprintln!("{writer:?} sells, {victim:?}'s disk fails, in a cut: {is_cut}");
            let load = Load::start(pair.node(writer), &record, 0..1000);
            if is_cut && writer == victim {
                pair.separate();
                load.assert_advancing();
            }
            pair.data_disk(victim).set_health(Health::Failing);
            pair.node(victim).wait_for("failed");
            if is_cut && writer != victim {
                pair.link().cut();
                pair.node(victim).wait_until("a cut", PATIENCE, |it| it["linked"] == false);
            }
            pair.link().heal();
            wait_for_link(&pair);
            load.finish_interrupted(&mut record);
            pair.mend_disk(victim);
            pair.node(victim).run("attach", &[]).ok();
            assert_healthy(&pair);
            pair.assert_level(&record);
        }
    }
}

/// Both data disks die after one lone sale, and all that is left is last night's backup of `b`. If the
/// day may have ended within the backup's own second, the loss need not have a time (N131).
#[test]
fn a_day_of_mirrored_sales_is_not_reported_as_the_one_block_that_was_written_alone() {
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let cases = [(A, true), (B, true), (B, false)];
    for ((writer, peer_returns), is_next_day) in
        cases.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        eprintln!("{writer:?} sells alone, a returns: {peer_returns}, a day later: {is_next_day}");
        let pair = servers();
        let evening = now();
        Record::written(&pair.a, 0..100);
        let backup = pair.scratch().join("backup");
        copy_dir(&snapshot(&pair, &pair.b).join("data"), &backup);
        let morning = now();
        twinvol_rig::wait_until("the next second", || !is_next_day || now() > morning);
        Record::written(&pair.a, 1000..3000);
        pair.node(writer.other()).stop();
        Record::written(pair.node(writer), [5000]);
        pair.node(writer).stop();
        Side::BOTH.into_iter().for_each(|side| pair.fit_new_disk(side));
        copy_dir(&backup, &data_dir(&pair.b));
        pair.b.start();
        if peer_returns {
            pair.a.start();
            pair.nodes().into_iter().for_each(|node| assert_critical(node, "WRITES_LOST"));
            assert_mentions(&pair.b.run("status", &[]).ok(), "an unknown amount");
        }
        pair.b.run("accept", &["--yes"]).ok();

        let audit = settled(&pair.b);
        for event in ["loss", "accept_loss"] {
            let entries = audit["entries"].as_array().unwrap().iter();
            let entries = Vec::from_iter(entries.filter(|entry| entry["event"] == event));
            let said: Option<u64> = entries.iter().map(|entry| entry["blocks"].as_u64()).sum();
            assert!(said.is_none_or(|said| said > 2000), "2001 blocks are gone: {entries:?}");
            for entry in entries {
                let since = entry["since_unix_seconds"].as_u64();
                let is_true = |since| (evening - 1..=morning).contains(&since);
                assert!(since.map_or(!is_next_day, is_true), "{entry}");
            }
        }
    }
}

/// The loss is in a commit that never becomes durable, and in a memo that goes on without it.
#[test]
fn a_loss_that_is_found_as_the_disk_fails_is_logged() {
    let pair = servers();
    Record::written(&pair.a, 0..10);
    wait_for_rest(&pair.a);
    let platter = pair.data_disk(A).backup();
    pair.separate();
    Record::written(&pair.a, 10..20);
    pair.a.stop();
    pair.data_disk(A).restore(platter).unwrap();
    pair.a.start();
    wait_for_rest(&pair.a);
    pair.data_disk(A).set_health(Health::Failing);
    pair.link().heal();
    pair.a.wait_for("failed");
    pair.mend_disk(A);
    pair.a.run("attach", &[]).ok();
    assert_loss_reported(&pair, "a", 10);
    pair.nodes().into_iter().for_each(assert_loss_logged);
}

/// The first write of the cut leaves an entry that waits for its commit, and that never comes.
#[test]
fn decisions_that_are_made_while_the_disk_hangs_are_logged() {
    let config = "access = 'exclusive'\ndisk_timeout = '2s'\nlast_disk_timeout = '2s'";
    let pair = Servers::start(depot().config(config));
    let mut holder = pair.b.client();
    holder.write(0, b"sale").unwrap();
    pair.separate();
    wait_for_rest(&pair.b);
    pair.data_disk(B).set_health(Health::Hung);
    // A whole block. Part of one would hang on reading the rest, before there is any entry.
    assert!(holder.write(0, &[1; 4096]).is_err());
    pair.b.wait_for("failed");
    assert_mentions(&pair.b.log(), "writing alone");
    pair.b.run("hold", &["--take", "--yes"]).ok();
    let log = pair.b.settings.dir.join("audit.log");
    twinvol_rig::wait_until("the log has the decision", || {
        std::fs::read_to_string(&log).unwrap().contains(r#""event":"evict""#)
    });
    pair.data_disk(B).set_health(Health::Working);
}
