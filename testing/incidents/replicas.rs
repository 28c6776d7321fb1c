//! While a pair is diverged, each node keeps a replica of the other's volume.

use twinvol_rig::{Node, PATIENCE, Pair, Side};

use crate::support::*;

/// Each side rewrites this many of 2,000 blocks alone. The link is left cut.
fn both_write(pair: &Pair, blocks: [u64; 2]) -> [Record; 2] {
    let level = Record::written(&pair.a, 0..2000);
    pair.separate();
    Side::BOTH.map(|side| {
        let mut record = level.clone();
        record.write(pair.node(side), 0..blocks[side.index()]);
        record
    })
}

#[test]
fn every_sale_of_a_diverged_side_whose_disk_dies_is_on_the_survivor_and_can_be_promoted() {
    for dead in Side::BOTH {
        let mut pair = depot().cuttable().start();
        let mut sides = both_write(&pair, [4000, 4000]);
        pair.link().heal();
        pair.wait_for_replicas();
        for side in Side::BOTH {
            sides[side.index()].write(pair.node(side), 4000..8000);
        }
        pair.replace_disk(dead);
        let (survivor, name) = (pair.node(dead.other()), dead.other().name());
        let (own, mut orphaned) = (&sides[dead.other().index()], sides[dead.index()].clone());

        survivor.wait_for("separated");
        for _ in 0..2 {
            let copy = copy_of(survivor, dead.name());
            assert_eq!(copy["changed_blocks"], 8000);
            orphaned.assert_in(&mut open_copy(survivor, &copy), "the replica");
            own.assert_on(survivor);
            survivor.kill();
            survivor.start();
        }

        let id = copy_id(&copy_of(survivor, dead.name())).to_owned();
        assert_mentions(&survivor.run("promote", &[&id]).refused(), "--yes");
        let mut till = survivor.client();
        survivor.run("promote", &[&id, "--yes"]).ok();
        assert!(till.write(0, b"from a stale cache").is_err());
        orphaned.assert_on(survivor);
        orphaned.write(survivor, 7990..8010);

        pair.node(dead).start();
        pair.assert_level(&orphaned);
        for node in pair.nodes() {
            own.assert_in(&mut open_copy(node, &copy_of(node, name)), "what the survivor sold");
        }
    }
}

#[test]
fn the_replica_of_a_dead_disk_outlasts_the_filling_of_a_new_one() {
    let mut pair = depot().cuttable().start();
    let [on_a, on_b] = both_write(&pair, [300, 200]);
    pair.link().heal();
    pair.wait_for_replicas();
    pair.replace_disk(Side::B);
    pair.b.start();
    pair.assert_level(&on_a);
    for node in pair.nodes() {
        on_b.assert_in(&mut open_copy(node, &copy_of(node, "b")), "the copy");
    }
}

#[test]
fn a_diverged_write_is_on_the_other_disk_when_it_is_acknowledged() {
    for writer in Side::BOTH {
        let pair = depot().cuttable().start();
        let mut record = both_write(&pair, [300, 200])[writer.index()].clone();
        pair.link().heal();
        pair.wait_for_replicas();
        let loads = pair.nodes().map(|node| Load::start(node, &record.part(0..0), 4000..8000));
        pair.pause();
        pair.nodes().iter().for_each(|node| node.kill());
        for (side, load) in Side::BOTH.into_iter().zip(loads) {
            let mut others = Record::default();
            load.finish_interrupted(if side == writer { &mut record } else { &mut others });
        }

        // Read with no daemon running, as from a disk that was carried out of the building.
        let (survivor, image) = (pair.node(writer.other()), pair.scratch().join("replica.img"));
        let copy = copy_of(survivor, writer.name());
        survivor.run("export", &["--copy", copy_id(&copy), text(&image)]).ok();
        record.assert_in_image(&image);
    }
}

#[test]
fn no_diverged_write_is_acknowledged_while_either_disk_has_yet_to_take_it() {
    wait_for_turn();
    for slow in Side::BOTH {
        let mut disk = FaultyDisk::new();
        let pair = depot().dir(slow, disk.join("node")).config(NEVER_GIVE_UP).start();
        diverge_by_turns(&pair, 0..10, 5..20);
        pair.wait_for_replicas();
        assert_writes_wait_for(&mut disk, &pair);
    }
}

#[track_caller]
fn assert_on_one_disk(node: &Node, own: u64, peers: u64) {
    node.wait_until(&format!("{own} and {peers} blocks are on one disk"), PATIENCE, |status| {
        status["unmirrored_blocks"] == own && status["peer_unmirrored_blocks"] == peers
    });
    let metrics = http_get(node, "/metrics");
    for (name, blocks) in [("unmirrored_bytes", own), ("peer_unmirrored_bytes", peers)] {
        let sample = metrics.lines().find(|line| line.starts_with(&format!("twinvol_{name}{{")));
        assert!(sample.expect(name).ends_with(&format!(" {}", blocks * BLOCK)), "{sample:?}");
    }
}

#[test]
fn status_the_metrics_and_the_page_show_how_much_of_each_version_is_on_one_disk_only() {
    let pair = depot().cuttable().http().start();
    let [mut on_a, _] = both_write(&pair, [768, 1280]);
    pair.limit_resync(PAUSE);
    pair.rejoin("diverged");
    // Where only `b` wrote, its base has what `a` still serves.
    assert_on_one_disk(&pair.a, 768, 1280);
    assert_on_one_disk(&pair.b, 1280, 768);

    // New writes are on both disks at once, even those over blocks that have yet to be fetched.
    on_a.write(&pair.a, (0..256).chain(5000..6000));
    assert_on_one_disk(&pair.a, 512, 1280);
    assert_on_one_disk(&pair.b, 1280, 512);
    let (status, page) = (pair.a.run("status", &[]).ok(), http_get(&pair.a, "/"));
    for (name, size) in [("a", "2 mib"), ("b", "5 mib")] {
        assert_mentions(&status, &format!("({size}) only on {name}"));
        assert_mentions(&page, &format!("on this disk only</dt><dd>{size}<"));
    }

    pair.limit_resync(RESUME);
    pair.nodes().iter().for_each(|node| assert_on_one_disk(node, 0, 0));
    assert_eq!(pair.nodes().map(Node::state), ["diverged"; 2]);
}

#[test]
fn with_whole_replicas_resolve_moves_no_data() {
    let pair = depot().cuttable().start();
    let moved = || {
        let copied: u64 = pair.nodes().iter().map(|node| node.count("copy_bytes_sent_total")).sum();
        pair.resync_bytes() + copied
    };
    for (winner, options) in [(Side::A, &[][..]), (Side::B, &[]), (Side::A, &["--merge"])] {
        let sides = both_write(&pair, [1000, 1000]);
        pair.link().heal();
        pair.wait_for_replicas();
        let before = moved();
        // Nothing could move now, even if it had to.
        pair.limit_resync(PAUSE);
        resolve(&pair.a, winner.name(), options).ok();
        pair.assert_level(&sides[winner.index()]);
        for node in pair.nodes() {
            let copy = copy_of(node, winner.other().name());
            sides[winner.other().index()].assert_in(&mut open_copy(node, &copy), "the copy");
        }
        assert_eq!(moved(), before);
        pair.limit_resync(RESUME);
    }
}

#[test]
fn a_flap_resends_only_what_changed_in_it_to_each_replica() {
    let pair = depot().cuttable().start();
    let [mut on_a, mut on_b] = both_write(&pair, [2000, 2000]);
    pair.link().heal();
    pair.wait_for_replicas();
    pair.separate();
    on_a.write(&pair.a, 0..30);
    on_b.write(&pair.b, 1990..2010);
    let before = pair.resync_bytes();
    pair.link().heal();
    pair.wait_for_replicas();
    let sent = pair.resync_bytes() - before;
    assert!((50 * BLOCK..55 * BLOCK).contains(&sent), "{sent} bytes for 50 blocks");

    pair.separate();
    on_a.assert_in(&mut open_copy(&pair.b, &copy_of(&pair.b, "a")), "the replica on b");
    on_b.assert_in(&mut open_copy(&pair.a, &copy_of(&pair.a, "b")), "the replica on a");
}

#[test]
fn a_wrong_decision_is_undone_by_promoting_the_copy() {
    let pair = depot().cuttable().start();
    let [mut on_a, on_b] = both_write(&pair, [300, 200]);
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    on_a.write(&pair.b, 290..310);
    pair.assert_level(&on_a);

    pair.b.run("promote", &[copy_id(&copy_of(&pair.b, "b")), "--yes"]).ok();
    // One node's operator has not decided for the other's clients.
    pair.wait_for("diverged");
    on_a.assert_on(&pair.a);
    on_b.assert_on(&pair.b);
    resolve(&pair.a, "b", &[]).ok();
    pair.assert_level(&on_b);
    for node in pair.nodes() {
        on_a.assert_in(&mut open_copy(node, &copy_of(node, "a")), "the copy");
    }
}

#[test]
fn a_diverged_node_whose_disk_is_out_is_not_told_to_bring_back_a_peer_that_is_there() {
    let pair = Servers::start(depot());
    diverge_by_turns(&pair, 0..10, 5..20);
    pair.wait_for_replicas();
    pair.fail_disk(twinvol_rig::Side::B);
    for node in pair.nodes() {
        let status = node.wait_until("it lists the replica", twinvol_rig::PATIENCE, |status| {
            status["linked"] == true && status["findings"].to_string().contains("REPLICA_HELD")
        });
        assert!(!status["findings"].to_string().contains("bring that node back"), "{status}");
    }
}

#[test]
fn a_diverged_node_whose_disk_fails_does_not_send_its_clients_to_the_other_version() {
    wait_for_turn();
    let disk = FaultyDisk::new();
    let pair = crate::failed_disk::with_data_in(depot(), twinvol_rig::Side::A, &disk.join("data"));
    let [on_a, _] = diverge_by_turns(&pair, 0..10, 100..110);
    pair.wait_for_replicas();
    let mut client = pair.a.client();
    disk.fail();
    let _it_may_fail_or_wait = client.write(200 * BLOCK, &[1; 4096]);
    pair.a.wait_for("failed");
    let advice = pair.a.run("status", &[]).stdout.split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(advice.contains("`twinvol promote`") && !advice.contains("Move clients"), "{advice}");
    on_a.assert_in(&mut open_copy(&pair.b, &copy_of(&pair.b, "a")), "the replica");
}
