//! A crash and a rollback can leave the same bytes, so a write that looks unacknowledged is kept.

use std::path::{Path, PathBuf};

use serde_json::Value;
use twinvol_rig::{Node, Pair, Side, wait_until};

use crate::support::*;

struct LastSale {
    pair: Pair,
    /// Of `a`'s directory, from just before the sale.
    snapshot: PathBuf,
    before: Record,
    after: Record,
}

/// `a` acknowledges a sale of block 7 just after a cut, so `b` never hears that `a` has it.
fn last_sale_before_a_cut(disk: &mut FaultyDisk) -> LastSale {
    let config = "patience = '0s'\nlink_timeout = '4s'\ndisk_timeout = '60s'\npeer_search = '0s'";
    let pair = depot().dir(Side::A, disk.join("a")).cuttable().config(config).start();
    let before = Record::written(&pair.a, 0..100);
    let snapshot = snapshot(&pair, &pair.a);
    wait_for_rest(&pair.b);

    let (mut after, syncs) = (before.clone(), pair.b.count("disk_syncs_total"));
    std::thread::scope(|scope| {
        let _hang = disk.hang();
        scope.spawn(|| after.write(&pair.a, [7]));
        wait_until("b has the sale", || pair.b.count("disk_syncs_total") > syncs);
        wait_for_rest(&pair.b);
        pair.link().cut();
    });
    assert_eq!(pair.a.count("changed_blocks"), 1, "`b` has confirmed it, so it has heard");
    pair.a.kill();
    pair.b.wait_for("separated");
    LastSale { pair, snapshot, before, after }
}

/// The whole machine. A memo that stayed would give it away.
fn roll_back(node: &Node, snapshot: &Path) {
    roll_back_store(node, &snapshot.join("data"));
    roll_back_memo(node, &snapshot.join("memo"));
}

#[test]
fn copied_files_that_lack_only_the_last_sale_are_recognised() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let LastSale { pair, snapshot, mut before, after } = last_sale_before_a_cut(&mut disk);
    restore(&pair.a, &snapshot);
    assert_critical(&pair.a, "OLD_DISK");
    pair.a.run("accept", &["--yes"]).ok();
    before.write(&pair.a, [8]);
    pair.rejoin("diverged");
    after.assert_on(&pair.b);
    before.assert_on(&pair.a);
}

#[test]
fn a_rollback_that_passes_for_a_crash_leaves_the_last_sale_in_a_copy() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let LastSale { pair, snapshot, mut before, after } = last_sale_before_a_cut(&mut disk);
    roll_back(&pair.a, &snapshot);
    pair.a.start();
    before.write(&pair.a, [8]);
    pair.link().heal();
    pair.assert_level(&before);
    let copy = copy_of(&pair.b, "b");
    after.part(7..8).assert_in(&mut open_copy(&pair.b, &copy), "the copy");
    assert_eq!(copy["may_hold_sales"], true);
    assert_mentions(&pair.b.run("audit", &[]).ok(), copy_id(&copy));
}

#[test]
fn the_memo_finds_out_a_rollback_of_the_data_alone() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let LastSale { pair, snapshot, after, .. } = last_sale_before_a_cut(&mut disk);
    roll_back_store(&pair.a, &snapshot.join("data"));
    pair.a.start();
    assert_eq!(pair.a.status()["outdated"], true);
    pair.link().heal();
    pair.assert_level(&after);
}

/// `a` dies with a write to `block` on its disk that `b` never gets, and `b` writes alone.
/// Returns the write that was in flight.
pub(crate) fn crash_in_mid_write(pair: &Pair, level: &mut Record, block: u64) -> Record {
    let_lead(pair, Side::A, level, block);
    let mut client = pair.a.client();
    wait_for_rest(&pair.a);
    let syncs = pair.a.count("disk_syncs_total");
    pair.link().cut();
    let mut in_flight = Record::default();
    in_flight.send(&mut client, [block]).unwrap();
    wait_until("a has the write", || pair.a.count("disk_syncs_total") > syncs);
    // That sync may have been the memo's, which follows a second after other work.
    wait_for_rest(&pair.a);
    pair.a.kill();
    assert!(in_flight.receive(&mut client, 1).is_err(), "the write was acknowledged alone");

    level.write(&pair.b, [block]);
    pair.link().heal();
    pair.a.start();
    pair.assert_level(level);
    in_flight
}

fn doubt_copies(node: &Node) -> Vec<Value> {
    node.status()["doubt_copies"].as_array().unwrap().clone()
}

#[test]
fn a_sale_just_before_both_nodes_stop_outlasts_a_rollback_and_any_number_of_crashes() {
    let pair = depot()
        .cuttable()
        .config("patience = '0s'\nlink_timeout = '3s'\npeer_search = '1s'")
        .start();
    let mut level = Record::written(&pair.a, 0..100);
    let snapshot = snapshot(&pair, &pair.b);
    let mut client = pair.a.client();
    let mut sale = Record::default();
    sale.try_write(&mut client, [7]).unwrap();
    pair.pause();
    pair.nodes().iter().for_each(|node| node.kill());

    roll_back(&pair.b, &snapshot);
    pair.b.start();
    level.write(&pair.b, [8]);
    pair.a.start();
    // If `a` had time to record that `b` had the sale, it knows that `b` was rolled back.
    let is_found_out = pair.settle() == "diverged";
    if is_found_out {
        resolve(&pair.a, "b", &[]).ok();
    }
    pair.assert_level(&level);
    // Otherwise the sale passes for a write in flight. Either way, its copy is on both nodes.
    let id = copy_of(&pair.a, "a")["id"].take();
    let assert_kept = || {
        for node in pair.nodes() {
            let copy =
                node.copies().into_iter().find(|copy| copy["id"] == id).expect("it is listed");
            sale.assert_in(&mut open_copy(node, &copy), "the copy");
            assert_eq!(node.run("health", &[]).stdout.contains("COPIES_HELD"), is_found_out);
        }
    };
    assert_kept();

    (20..29).for_each(|block| drop(crash_in_mid_write(&pair, &mut level, block)));
    assert_kept();
    assert_eq!(doubt_copies(&pair.a).len(), 9 + usize::from(!is_found_out), "none is evicted");
}

#[test]
fn a_write_in_flight_at_an_ordinary_crash_goes_into_a_doubt_copy_and_raises_no_alarm() {
    let pair = depot()
        .size_bytes(64 * MIB)
        .cuttable()
        .config("patience = '0s'\nlink_timeout = '3s'")
        .start();
    let mut level = Record::written(&pair.a, 0..100);
    let in_flight = crash_in_mid_write(&pair, &mut level, 7);
    pair.a.run("health", &[]).ok();
    let id = copy_id(&doubt_copies(&pair.a)[0]).to_owned();
    assert_mentions(&pair.a.run("status", &[]).ok(), &id);
    assert_mentions(&pair.a.run("audit", &[]).ok(), &id);
    let export = |name: &str| {
        let [listed] = &pair.a.copies()[..] else { panic!("there is one copy") };
        assert_eq!((copy_id(listed), &listed["in_flight"]), (&*id, &true.into()));
        let image = pair.scratch().join(name);
        pair.a.run("export", &["--copy", &id, text(&image)]).ok();
        in_flight.landed().assert_in_image(&image);
    };
    export("running");
    pair.a.kill();
    export("stopped");
}

/// Q4.
#[test]
fn a_copy_from_a_blackout_may_hold_sales_and_no_bulk_release_takes_it() {
    let fleet = Fleet::new();
    let config = "patience = '0s'\nlink_timeout = '3s'";
    let pair = fleet.enlist("york", depot().cuttable().config(config));
    let mut level = Record::written(&pair.a, 0..100);
    let_lead(&pair, Side::A, &mut level, 7);
    let mut client = pair.a.client();
    wait_for_rest(&pair.a);
    let syncs = pair.a.count("disk_syncs_total");
    pair.link().cut();
    Record::default().send(&mut client, [7]).unwrap();
    wait_until("a has the write", || pair.a.count("disk_syncs_total") > syncs);
    wait_for_rest(&pair.a);
    pair.nodes().iter().for_each(|node| node.kill());
    pair.b.start();
    level.write(&pair.b, [7]);
    pair.link().heal();
    pair.a.start();
    pair.assert_level(&level);
    assert_healthy(&pair);

    let release = || fleet.run_beside(&pair.a, &["release", "--all", "--in-flight", "--yes"]);
    assert_mentions(&release().stdout, "may hold a sale");
    for node in pair.nodes() {
        let [copy] = &node.copies()[..] else { panic!("there is one copy") };
        assert!(copy["in_flight"] == true && copy["may_hold_sales"] == true, "{copy}");
        assert_mentions(&node.run("copies", &[]).ok(), "may hold a sale");
    }
    let (id, evidence) = (pair.a.copies()[0]["id"].clone(), pair.scratch().join("looked.txt"));
    std::fs::write(&evidence, "no sale").unwrap();
    pair.a.run("settle", &[id.as_str().unwrap(), "--evidence", text(&evidence)]).ok();
    wait_until("both know", || pair.b.copies()[0]["settled"].is_object());
    release().ok();
    assert!(pair.nodes().iter().all(|node| node.copies().is_empty()));
}

#[test]
fn a_copy_of_writes_in_flight_outlasts_its_disk_and_fleet_release_spares_it_unless_asked() {
    let fleet = Fleet::new();
    let pair =
        fleet.enlist("york", depot().cuttable().config("patience = '0s'\nlink_timeout = '3s'"));
    let mut level = Record::written(&pair.a, 0..100);
    let in_flight = crash_in_mid_write(&pair, &mut level, 7).landed();
    pair.a.stop();
    std::fs::remove_dir_all(data_dir(&pair.a)).unwrap();
    pair.a.start();
    pair.assert_level(&level);
    assert_healthy(&pair);

    fleet.run_beside(&pair.a, &["release", "--all", "--yes"]).ok();
    fleet.run_beside(&pair.a, &["release", "--all", "--in-flight", "--yes"]).ok();
    for node in pair.nodes() {
        let [copy] = &node.copies()[..] else { panic!("there is one copy") };
        assert!(copy["complete"] == true && copy["on_one_disk"] == false, "{copy}");
        in_flight.assert_in(&mut open_copy(node, copy), "the copy");
    }
    let id = copy_id(&pair.a.copies()[0]).to_owned();
    fleet.run_beside(&pair.a, &["release", "--all", "--copy", &id, "--yes"]).ok();
    assert!(pair.nodes().iter().all(|node| node.copies().is_empty()));
}

twinvol_rig::twins! {
    copied_files_that_lack_only_the_last_sale_are_recognised,
    a_rollback_that_passes_for_a_crash_leaves_the_last_sale_in_a_copy,
    the_memo_finds_out_a_rollback_of_the_data_alone,
}
