//! Both sides wrote: no volume changes until an operator decides, and then nothing is lost.

use std::ops::Range;
use std::thread;

use serde_json::{Value, json};
use twinvol_rig::nbd::errno;
use twinvol_rig::{PATIENCE, Pair, Side, wait_until};

use crate::support::*;

const SHARED: Range<u64> = 0..2000;

/// Starting from `level`, each side writes its blocks alone. Returns each side's volume.
fn diverge(pair: &Pair, level: &Record, blocks: [Range<u64>; 2]) -> [Record; 2] {
    pair.separate();
    let sides = Side::BOTH.map(|side| {
        let mut record = level.clone();
        record.write(pair.node(side), blocks[side.index()].clone());
        record
    });
    pair.rejoin("diverged");
    sides
}

/// `a` wrote blocks 0..300 and `b` wrote 200..400.
fn diverged() -> (Pair, Record, Record) {
    let pair = depot().cuttable().start();
    let level = Record::written(&pair.a, SHARED);
    let [on_a, on_b] = diverge(&pair, &level, [0..300, 200..400]);
    (pair, on_a, on_b)
}

/// The copies, without what differs from node to node.
fn listed(pair: &Pair) -> Vec<Value> {
    let [on_a, on_b] = pair.nodes().map(|node| {
        let summary = |copy: &Value| json!([copy["id"], copy["node"], copy["changed_blocks"]]);
        Vec::from_iter(node.copies().iter().map(summary))
    });
    assert_eq!(on_a, on_b);
    on_a
}

#[track_caller]
fn assert_copies(pair: &Pair, expected: &[&Record]) {
    assert_eq!(listed(pair).len(), expected.len());
    for node in pair.nodes() {
        for (copy, record) in node.copies().iter().zip(expected) {
            record.assert_in(&mut open_copy(node, copy), &format!("{copy}"));
        }
    }
}

#[test]
fn a_divergence_is_held_through_restarts_with_both_sides_writable() {
    let (pair, mut on_a, mut on_b) = diverged();
    pair.wait_for_replicas();
    // Each node fetches the blocks that the other wrote, and no more.
    assert_eq!(pair.resync_bytes(), (300 + 200) * BLOCK);
    for side in Side::BOTH {
        on_a.write(&pair.a, 500..510);
        on_b.write(&pair.b, 505..520);
        pair.node(side).kill();
        pair.node(side).start();
        pair.wait_for("diverged");
        on_a.assert_on(&pair.a);
        on_b.assert_on(&pair.b);
    }
    pair.wait_for_replicas();
    // Both counters began again at a restart. Only writes not yet confirmed then may be sent twice.
    assert!(pair.resync_bytes() <= 2 * (10 + 15) * BLOCK, "{} bytes", pair.resync_bytes());
    assert!(listed(&pair).is_empty());
    assert!(!pair.a.run("verify", &[]).succeeded());
}

#[test]
fn diff_and_a_dry_run_say_what_is_at_stake_and_change_nothing() {
    let (pair, on_a, on_b) = diverged();
    for node in pair.nodes() {
        let diff = node.run("diff", &["--json"]).json();
        let sides = diff["sides"].as_array().unwrap().iter();
        let sides = Vec::from_iter(sides.map(|side| json!([side["node"], side["changed_blocks"]])));
        assert_eq!(sides, [json!(["a", 300]), json!(["b", 200])]);
        assert_eq!(diff["overlap"]["changed_blocks"], 100);
        assert_mentions(&node.run("diff", &[]).ok(), "300");
        assert_mentions(&node.run("resolve", &["--winner", "a", "--dry-run"]).ok(), "200");
    }
    // Nor does a `resolve` that nobody is there to confirm.
    assert!(!pair.a.run("resolve", &["--winner", "a"]).succeeded());
    assert_eq!(pair.nodes().map(|node| node.state()), ["diverged"; 2]);
    on_a.assert_on(&pair.a);
    on_b.assert_on(&pair.b);
}

#[test]
fn either_node_can_name_either_winner_and_each_loser_leaves_a_whole_copy() {
    let pair = depot().cuttable().start();
    let mut level = Record::written(&pair.a, SHARED);
    let mut lost = Vec::new();
    for operator in Side::BOTH {
        for winner in Side::BOTH {
            let sides = diverge(&pair, &level, [0..300, 200..400]);
            resolve(pair.node(operator), winner.name(), &[]).ok();
            // Both have the decision by the time the command returns.
            let newest = listed(&pair).pop().unwrap();
            assert_eq!(newest[1], winner.other().name());
            assert_eq!(newest[2], [200, 300][winner.index()]);

            level = sides[winner.index()].clone();
            lost.push(sides[winner.other().index()].clone());
            pair.assert_level(&level);
        }
    }
    level.write(&pair.b, SHARED);
    assert_copies(&pair, &Vec::from_iter(&lost));

    pair.a.kill();
    pair.b.stop();
    pair.start();
    pair.assert_level(&level);
    assert_copies(&pair, &Vec::from_iter(&lost));
}

#[test]
fn a_merge_keeps_both_sides_and_copies_only_what_overlapped() {
    let (pair, on_a, on_b) = diverged();
    resolve(&pair.b, "a", &["--merge"]).ok();
    let mut merged = on_a;
    merged.add(on_b.part(300..400));
    pair.assert_level(&merged);
    assert_copies(&pair, &[&on_b]);
}

#[test]
fn a_volume_that_opts_in_merges_by_itself_unless_blocks_overlap() {
    let pair = depot().cuttable().config("auto_merge = true").start();
    let mut record = Record::written(&pair.a, SHARED);
    pair.separate();
    record.write(&pair.a, 0..1000);
    record.write(&pair.b, 1000..2000);
    pair.link().heal();
    pair.assert_level(&record);

    let [on_a, on_b] = diverge(&pair, &record, [0..1000, 999..2000]);
    on_a.assert_on(&pair.a);
    on_b.assert_on(&pair.b);
}

#[test]
fn the_losers_clients_block_a_resolve_until_the_operator_says_what_to_do() {
    let (pair, on_a, _) = diverged();
    let mut winners_client = pair.a.client();
    let mut losers_client = pair.b.client();
    for node in pair.nodes() {
        assert_mentions(&resolve(node, "a", &[]).refused(), "--disconnect-clients");
    }
    assert_eq!(pair.b.state(), "diverged");

    resolve(&pair.a, "a", &["--disconnect-clients"]).ok();
    assert!(losers_client.write(0, b"from a stale cache").is_err());
    on_a.assert_in(&mut winners_client, "the winner");
    pair.assert_level(&on_a);

    let [on_a, _] = diverge(&pair, &on_a, [0..10, 5..20]);
    let mut losers_client = pair.b.client();
    resolve(&pair.a, "a", &["--keep-clients"]).ok();
    on_a.assert_in(&mut losers_client, "the loser, through a kept client");
}

#[test]
fn every_sale_of_a_loser_that_sells_until_it_is_disconnected_is_in_the_copy() {
    let (pair, mut on_a, mut on_b) = diverged();
    let winner = Load::start(&pair.a, &on_a, SHARED);
    let loser = Load::start(&pair.b, &on_b, SHARED);
    resolve(&pair.a, "a", &["--disconnect-clients"]).ok();
    pair.wait_for("connected");
    winner.finish(&mut on_a);
    loser.finish_interrupted(&mut on_b);
    pair.assert_level(&on_a);
    assert_copies(&pair, &[&on_b]);
}

#[test]
fn opposite_resolves_at_the_same_moment_never_both_succeed() {
    let pair = depot().cuttable().start();
    let mut level = Record::written(&pair.a, SHARED);
    for _ in 0..5 {
        let sides = diverge(&pair, &level, [0..300, 200..400]);
        let outputs = thread::scope(|scope| {
            let pair = &pair;
            Side::BOTH
                .map(|side| scope.spawn(move || resolve(pair.node(side), side.name(), &[])))
                .map(|command| command.join().unwrap())
        });
        let winner = match outputs.each_ref().map(|output| output.code) {
            [Some(0), Some(1)] => Side::A,
            [Some(1), Some(0)] => Side::B,
            [Some(1), Some(1)] => {
                resolve(&pair.a, "a", &[]).ok();
                Side::A
            }
            _ => panic!("{outputs:#?}"),
        };
        level = sides[winner.index()].clone();
        pair.assert_level(&level);
        assert_copies(&pair, &[&sides[winner.other().index()]]);
        pair.a.run("release", &[copy_id(&divergence_copies(&pair.a)[0]), "--yes"]).ok();
    }
}

#[test]
fn a_crash_of_both_nodes_right_after_a_resolve_keeps_the_decision_and_the_copy() {
    let (pair, on_a, on_b) = diverged();
    pair.wait_for_replicas();
    pair.limit_resync(PAUSE);
    resolve(&pair.a, "a", &[]).ok();
    pair.a.kill();
    pair.b.kill();
    pair.start();
    pair.assert_level(&on_a);
    assert_copies(&pair, &[&on_b]);
}

#[test]
fn a_copy_survives_the_loss_of_either_disk_and_then_of_the_other() {
    let (mut pair, on_a, on_b) = diverged();
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    for side in [Side::B, Side::A] {
        pair.replace_disk(side);
        let survivor = pair.node(side.other());
        on_b.assert_in(
            &mut open_copy(survivor, &divergence_copies(survivor)[0]),
            "the surviving copy",
        );
        pair.node(side).start();
        pair.assert_level(&on_a);
        assert_copies(&pair, &[&on_b]);
    }
}

#[test]
fn a_copy_is_read_only_maps_the_losers_blocks_and_can_be_exported() {
    let (pair, _, on_b) = diverged();
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    let copy = pair.a.copies().remove(0);

    let mut client = open_copy(&pair.a, &copy);
    assert!(client.is_read_only());
    assert_eq!(client.size_bytes(), pair.a.settings.size_bytes);
    assert_eq!(client.write(0, b"forgery").unwrap_err().errno(), Some(errno::EPERM));
    assert_eq!(client.trim(0, 4096).unwrap_err().errno(), Some(errno::EPERM));

    let map = tool("nbdinfo", &["--json", "--map=x-twinvol:changed", &copy_uri(&copy).to_string()]);
    let map: Vec<Value> = serde_json::from_str(&map).unwrap();
    let changed = map.iter().filter(|extent| extent["type"] != 0);
    let changed = Vec::from_iter(changed.map(|extent| json!([extent["offset"], extent["length"]])));
    assert_eq!(changed, [json!([200 * BLOCK, 200 * BLOCK])]);

    pair.b.stop();
    for node in pair.nodes() {
        let image = pair.scratch().join(format!("{}.img", node.settings.name));
        node.run("export", &["--copy", copy_id(&copy), text(&image)]).ok();
        on_b.assert_in_image(&image);
    }
}

#[test]
fn release_needs_the_link_frees_the_space_on_both_and_spares_other_copies() {
    let (pair, on_a, _) = diverged();
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    let [kept, level] = diverge(&pair, &on_a, [0..10, 5..20]);
    resolve(&pair.a, "b", &[]).ok();
    pair.wait_for("connected");
    let first = pair.a.copies().remove(0);
    let release = |copy: &Value| pair.b.run("release", &[copy_id(copy), "--yes"]);

    pair.separate();
    assert_mentions(&release(&first).refused(), "link");
    pair.rejoin("connected");
    assert_eq!(listed(&pair).len(), 2);

    let mut reader = open_copy(&pair.a, &first);
    release(&first).ok();
    assert!(reader.read(200 * BLOCK, 4096).is_err());
    assert!(pair.a.connect(&copy_uri(&first), PATIENCE).is_err());
    assert_mentions(&release(&first).refused(), "no such");
    pair.a.kill();
    pair.a.start();
    pair.assert_level(&level);
    assert_copies(&pair, &[&kept]);

    sweep(&pair.a);
    let volume_bytes = (SHARED.end + 1) * BLOCK;
    assert!(pair.a.count("used_bytes") > volume_bytes);
    release(&divergence_copies(&pair.a)[0]).ok();
    for node in pair.nodes() {
        wait_until("the space is free", || node.count("used_bytes") == volume_bytes);
    }
}

#[test]
fn release_says_what_it_destroys_and_waits_for_a_yes() {
    let (pair, _, on_b) = diverged();
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    let copy = pair.a.copies().remove(0);
    let release = format!("twinvol release {} {}", text(&pair.a.settings.dir), copy_id(&copy));

    assert_mentions(&pair.a.run("release", &[copy_id(&copy)]).refused(), "--yes");
    // A "y" that was piped in has not read the question.
    assert!(!on_a_terminal(&format!("echo y | {release}"), "").succeeded);
    let end_of_input = "\x04";
    for answer in ["n\n", "\n", "yes, but\n", end_of_input] {
        let session = on_a_terminal(&release, answer);
        assert!(!session.succeeded);
        for fact in ["destroyed on both nodes", "200 blocks", "b's version", "twinvol export"] {
            assert_mentions(&session.screens[0], fact);
        }
        assert_mentions(&session.screens[1], "nothing was changed");
    }
    assert_copies(&pair, &[&on_b]);

    // Nobody is asked a question that a yes cannot answer.
    pair.separate();
    let session = on_a_terminal(&release, "y\n");
    assert!(!session.succeeded && session.screens.len() == 1, "{session:?}");
    pair.rejoin("connected");
    assert!(on_a_terminal(&release, "y\n").succeeded);
    assert!(listed(&pair).is_empty());
}

#[test]
fn nbdinfo_and_qemu_show_exactly_a_copys_own_blocks_on_both_nodes() {
    let pair = depot().size_bytes(64 << 30).cuttable().start();
    let mut on_a = Record::written(&pair.a, SHARED);
    pair.separate();
    // More runs than one reply holds, one beyond 4 GiB, and a trim, which is a write too.
    let own = Vec::from_iter((0..3000).map(|n| 3000 + 2 * n).chain([15 << 20]));
    let mut on_b = on_a.clone();
    on_b.write(&pair.b, own.iter().copied());
    on_b.trim(&pair.b, 10..11);
    on_a.write(&pair.a, 0..4000);
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    on_a.write(&pair.b, 3990..5000);

    let blocks = |map: &str, start: &str, (field, wanted): (&str, Value)| {
        let map: Vec<Value> = serde_json::from_str(map).unwrap();
        let number = |extent: &Value, field: &str| extent[field].as_u64().unwrap() / BLOCK;
        let extents = map.iter().filter(|extent| extent[field] == wanted);
        Vec::from_iter(
            extents.flat_map(|e| number(e, start)..number(e, start) + number(e, "length")),
        )
    };
    let changed = [&[10], &own[..]].concat();
    let data = Vec::from_iter(SHARED.filter(|&block| block != 10).chain(own));
    for node in pair.nodes() {
        let copy = node.copies().remove(0);
        let uri = copy_uri(&copy).to_string();
        let nbdinfo = |map| tool("nbdinfo", &["--json", map, &uri]);
        assert_eq!(
            blocks(&nbdinfo("--map=x-twinvol:changed"), "offset", ("type", 1.into())),
            changed
        );
        assert_eq!(blocks(&nbdinfo("--map"), "offset", ("type", 0.into())), data);

        let qemu =
            |source: &[&str]| tool("qemu-img", &[&["map", "--output=json"], source].concat());
        assert_eq!(blocks(&qemu(&["-f", "raw", &uri]), "start", ("data", true.into())), data);
        let (id, socket) =
            (copy_id(&copy), pair.scratch().join(format!("{}.nbd", node.settings.name)));
        let options = format!(
            "driver=nbd,server.type=unix,server.path={},export=copy-{id},\
             x-dirty-bitmap=x-twinvol:changed",
            text(&socket)
        );
        assert_eq!(
            blocks(&qemu(&["--image-opts", &options]), "start", ("data", false.into())),
            changed
        );
    }
}
