//! `twinvol grow`.

use twinvol_rig::{Node, Pair, Process, Side, wait_until};

use crate::support::*;

fn small() -> Pair {
    depot().size_bytes(16 * MIB).start()
}

fn exported_bytes(pair: &Pair, node: &Node, options: &[&str]) -> u64 {
    let image = pair.scratch().join("image");
    node.run("export", &[options, &[text(&image)]].concat()).ok();
    let bytes = image.metadata().unwrap().len();
    std::fs::remove_file(image).unwrap();
    bytes
}

#[test]
fn a_volume_grows_under_load_and_its_copies_and_snapshots_keep_their_size() {
    let pair = small();
    let [mut record, _] = diverge_by_turns(&pair, [1], [2]);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    pair.a.run("snapshot", &["before"]).ok();
    let (load, mut older_client) = (Load::start(&pair.a, &record, 100..4000), pair.a.client());
    load.assert_advancing();

    assert_mentions(&pair.b.run("grow", &["48MiB"]).ok(), "from 16mib to 48mib");
    record.try_write(&mut older_client, [4096, 12_287]).unwrap();
    load.assert_advancing();
    load.finish(&mut record);

    let copy = copy_of(&pair.a, "b");
    for node in pair.nodes() {
        record.assert_on(node);
        assert_eq!([node.count("size_bytes"), node.client().size_bytes()], [48 * MIB; 2]);
        assert_eq!(open_copy(node, &copy_of(node, "b")).size_bytes(), 16 * MIB);
        assert_mentions(&node.run("audit", &[]).ok(), "grew the volume from 16mib to 48mib");
    }
    pair.b.stop();
    for node in pair.nodes() {
        let subjects: [&[&str]; 3] =
            [&["--salvage"], &["--copy", copy_id(&copy)], &["--snapshot", "before"]];
        assert_eq!(subjects.map(|it| exported_bytes(&pair, node, it) / MIB), [48, 16, 16]);
    }
}

#[test]
fn a_backup_and_a_new_disk_of_the_old_size_rejoin_a_volume_that_has_grown() {
    let mut pair = small();
    let mut record = Record::written(&pair.a, [1]);
    let backup = back_up(&pair);
    pair.a.run("grow", &["48MiB"]).ok();
    record.write(&pair.a, [12_287]);

    restore(&pair.b, &backup);
    pair.wait_for("connected");
    pair.replace_disk(Side::A);
    pair.a.start();
    pair.wait_for("connected");
    for node in pair.nodes() {
        assert_eq!(node.client().size_bytes(), 48 * MIB);
        record.assert_on(node);
    }
}

#[test]
fn a_growth_that_cannot_be_is_refused_by_name_and_changes_nothing() {
    let pair = small();
    let refusal = |size| pair.a.run("grow", &[size]).refused();
    assert_mentions(&refusal("8MiB"), "cannot shrink");
    assert_mentions(&refusal("16380GiB"), "has no room for a full volume of that size");
    assert_mentions(&pair.a.run("grow", &["16TiB"]).stderr, "16380");
    assert_eq!(pair.b.count("size_bytes"), 16 * MIB);
    pair.b.stop();
    pair.a.wait_for("separated");
    assert_mentions(&refusal("32MiB"), "while the nodes are separated");
    assert_eq!(pair.a.count("size_bytes"), 16 * MIB);
}

#[test]
fn a_starting_node_serves_no_client_that_it_has_told_the_size_from_before_a_growth() {
    let pair = depot().cuttable().size_bytes(16 * MIB).start();
    pair.a.configure("peer_search = '60s'");
    Record::written(&pair.b, 0..3);
    let old = snapshot(&pair, &pair.a);
    pair.a.run("grow", &["32MiB"]).ok();
    let record = Record::written(&pair.b, 24 * MIB / BLOCK..24 * MIB / BLOCK + 3);
    pair.a.kill();
    pair.link().cut();
    // Nothing on its disks shows a rollback of the whole machine.
    roll_back_store(&pair.a, &old.join("data"));
    roll_back_memo(&pair.a, &old.join("memo"));
    pair.a.start();
    let mut early = pair.a.reader();
    pair.rejoin("connected");
    assert!(early.read(0, 512).is_err(), "it was told the old size, and is served");
    pair.assert_level(&record);
}

#[test]
fn a_client_that_was_told_a_foreign_spares_size_is_closed_when_the_right_disk_comes() {
    let other = depot().size_bytes(64 * MIB).start();
    other.a.run("grow", &["128MiB"]).ok();
    other.b.stop();
    let pair = Servers::start(depot().size_bytes(64 * MIB));
    let record = Record::written(&pair.a, 0..3);
    let replace_disk = |files: Option<&Node>| {
        pair.fail_disk(Side::B);
        pair.fit_new_disk(Side::B);
        files.inspect(|it| copy_dir(&data_dir(it), &data_dir(&pair.b)));
        pair.b.run("attach", &[]).ok();
    };
    replace_disk(Some(&other.b));
    let mut misled = pair.b.reader();
    assert_eq!(misled.size_bytes(), 128 * MIB);
    replace_disk(None);
    pair.assert_level(&record);
    assert!(misled.read(0, 512).is_err(), "it was told the spare's size, and is served");
}

#[test]
fn a_pause_in_a_grow_closes_no_client() {
    let pair = depot().size_bytes(16 * MIB).config("link_timeout = '4s'").start();
    let (mut till, mut record) = (pair.a.client(), Record::default());
    record.try_write(&mut till, 0..3).unwrap();
    assert!(pair.b.pause());
    // Once one of them is refused, the other has asked the peer.
    let mut orders = [(); 2].map(|()| {
        let mut grow = pair.a.twinvol("grow");
        grow.arg("32MiB");
        Process::spawn(grow)
    });
    wait_until("one is refused", || orders.iter_mut().any(|it| it.exit_status().is_some()));
    assert!(pair.a.pause());
    pair.b.resume();
    pair.b.wait_for("separated");
    pair.a.resume();
    pair.wait_for("connected");
    record.try_write(&mut till, 3..6).unwrap();
    pair.assert_level(&record);
}
