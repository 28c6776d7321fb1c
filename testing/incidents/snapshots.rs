//! Named snapshots, and incremental backups with stock tools.

use serde_json::Value;
use twinvol_rig::{Builder, Node, Output, Pair, Side};

use crate::failed_disk::with_data_in;
use crate::support::*;

fn small() -> Builder {
    depot().size_bytes(64 * MIB)
}

/// Runs in the scratch directory. `tv COMMAND ...` is for this node, and `io COMMAND...` writes to it.
fn shell(pair: &Pair, node: &Node, script: &str) -> Output {
    let (dir, uri) = (text(&node.settings.dir), node.uri());
    let words = format!(
        "tv() {{ {BINARY} \"$1\" {dir} \"${{@:2}}\"; }}
         io() {{ for it; do qemu-io -f raw -d unmap -c \"$it\" '{uri}' >/dev/null; done; }}"
    );
    let mut command = node.command("bash");
    command.args(["-eo", "pipefail", "-c", &format!("{words}\n{script}")]);
    twinvol_rig::run(command.current_dir(pair.scratch()))
}

fn listed(node: &Node) -> Vec<Value> {
    serde_json::from_value(node.run("snapshots", &["--json"]).json()).unwrap()
}

fn names(node: &Node) -> Vec<String> {
    listed(node).iter().map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

fn field(node: &Node, name: &str, field: &str) -> String {
    listed(node).iter().find(|it| it["name"] == name).unwrap()[field].as_str().unwrap().to_owned()
}

#[track_caller]
fn assert_holds(node: &Node, name: &str, record: &Record) {
    assert_holds_at("uri", node, name, record);
}

#[track_caller]
fn assert_holds_at(uri: &str, node: &Node, name: &str, record: &Record) {
    let uri = field(node, name, uri).parse().unwrap();
    record.assert_in(&mut node.connect(&uri, twinvol_rig::PATIENCE).unwrap(), name);
}

/// The offset and length of each dirty extent.
fn dirty(node: &Node, uri: &str, since: &str) -> Vec<[u64; 2]> {
    let context = format!("--map=qemu:dirty-bitmap:{since}");
    let map = twinvol_rig::run(node.command("nbdinfo").args(["--json", &context, uri])).json();
    let dirty = map.as_array().unwrap().iter().filter(|it| it["type"] == 1);
    dirty.map(|it| ["offset", "length"].map(|key| it[key].as_u64().unwrap())).collect()
}

#[test]
fn a_full_backup_through_a_pipe_and_two_incremental_ones_restore_with_stock_tools() {
    let pair = small().start();
    let load = Load::start(&pair.a, &Record::default(), 8192..12288);
    let monday =
        "io 'write -P 1 0 8M'; tv snapshot mon; tv export --snapshot mon - | gzip -1 >mon.img.gz";
    shell(&pair, &pair.a, monday).ok();
    let tuesday =
        "io 'write -P 2 4k 12k' 'discard 1M 1M' 'write -z -u 3M 8k' 'write -P 3 20001k 3M'
        tv snapshot tue; tv export --snapshot tue --since mon --backing mon.img tue.qcow2";
    shell(&pair, &pair.b, tuesday).ok();
    let wednesday = "io 'write -P 4 1028k 4k' 'write -z 8k 4k' 'write -P 5 65532k 4k'
        nbdcopy $(tv snapshot wed) wed.whole; tv export --snapshot wed --since tue - | cat >wed.qcow2";
    shell(&pair, &pair.a, wednesday).ok();
    load.finish(&mut Record::default());

    let restore = "gunzip mon.img.gz; qemu-img check tue.qcow2; qemu-img check wed.qcow2
        qemu-img convert -O raw wed.qcow2 restored.img; cmp restored.img wed.whole
        tv export --snapshot wed - | cmp - restored.img";
    shell(&pair, &pair.b, restore).ok();
    let new = small().start();
    let into_a_new_pair = format!("qemu-img convert -n -O raw wed.qcow2 '{}'", new.a.uri());
    shell(&pair, &new.a, &into_a_new_pair).ok();
    shell(&pair, &new.b, "tv export - | cmp - wed.whole").ok();

    pair.b.kill();
    let stopped = "tv export --snapshot wed --since tue - | cmp - wed.qcow2
        tv export --snapshot tue --since mon again.qcow2; cmp again.qcow2 tue.qcow2";
    shell(&pair, &pair.b, stopped).ok();
    assert_eq!(names(&pair.b), ["mon", "tue", "wed"]);
}

#[test]
fn no_export_spoils_a_chain_of_backups_or_guesses_what_it_lies_over() {
    let pair = small().start();
    let week = "io 'write -P 1 0 64k'; tv snapshot mon; tv export --snapshot mon mon.img
        tv snapshot tue; tv export --snapshot tue --since mon tue.qcow2; mkdir far
        tv snapshot wed; tv export --snapshot wed --since tue --backing ../tue.qcow2 far/wed.qcow2
        io 'write -P 2 0 4k'; tv release tue --yes; tv snapshot tue";
    shell(&pair, &pair.a, week).ok();
    for (command, reason) in [
        (
            "--snapshot tue --since wed --backing far/wed.qcow2 tue.qcow2 --overwrite",
            "all under it",
        ),
        ("mon.img --overwrite", "tue.qcow2 lies over mon.img"),
        ("--since tue thu.qcow2", "the backup of another snapshot"),
        ("--since wed --backing wed.inc - >/dev/null", "its name must show its format"),
    ] {
        assert_mentions(&shell(&pair, &pair.a, &format!("tv export {command}")).refused(), reason);
    }
    shell(&pair, &pair.a, "qemu-img compare far/wed.qcow2 mon.img").ok();
}

#[test]
fn a_dirty_bitmap_has_exactly_the_written_trimmed_and_zeroed_blocks_on_either_node() {
    let pair = small().start();
    let script = "io 'write -P 1 0 1M'; tv snapshot one
        io 'write -P 2 5000 10' 'discard 64k 8k' 'write -z -u 128k 4k' 'write -P 2 32M 8k'
        tv snapshot two; io 'write -P 3 256k 4k'";
    shell(&pair, &pair.b, script).ok();
    let between = [[4096, 4096], [64 << 10, 8192], [128 << 10, 4096], [32 * MIB, 8192]];
    // See U111.
    let last = [64 * MIB - 4096, 4096];
    for node in pair.nodes() {
        let (two, now) = (field(node, "two", "uri"), node.status()["backup_uri"].clone());
        assert_eq!(dirty(node, &two, "one"), between);
        assert_eq!(dirty(node, now.as_str().unwrap(), "two"), [[256 << 10, 4096], last]);
        assert_eq!(dirty(node, now.as_str().unwrap(), "one").len(), 6);
        assert_mentions(&shell(&pair, node, &format!("nbdinfo '{two}'")).ok(), "dirty-bitmap:one");
        assert_eq!(node.count("copy_bytes_sent_total"), 0);
    }
}

#[test]
fn an_incremental_backup_of_the_largest_volumes_takes_room_only_by_its_changes() {
    for tebibytes in [4u64, 15] {
        let pair = depot().size_bytes(tebibytes << 40).start();
        let last = (tebibytes << 40) - 4096;
        let script = format!(
            "io 'write -P 1 0 64k'; tv snapshot mon; tv export --snapshot mon mon.img
             io 'write -P 2 4k 4k' 'discard 8k 4k' 'discard 32k 16k' 'write -P 3 {last} 4k'
             tv export --since mon now.qcow2; qemu-img check now.qcow2
             for it in '1 0 4k' '2 4k 4k' '0 8k 4k' '1 12k 20k' '0 32k 16k' '3 {last} 4k'
             do qemu-io -r -c \"read -P $it\" now.qcow2; done
             test $(du -k now.qcow2 | cut -f1) -lt 256"
        );
        shell(&pair, &pair.a, &script).ok();
    }
}

#[test]
fn what_is_taken_and_released_in_a_cut_reaches_the_other_node_and_then_a_new_disk() {
    // With the short patience, a hiccup of 23 ms as the writer is killed rightly gives a loss report.
    let mut pair = small().cuttable().config("patience = '700ms'").start();
    let mut record = Record::written(&pair.a, 0..100);
    shell(&pair, &pair.b, "tv snapshot night").ok();
    pair.separate();
    record.write(&pair.a, 50..150);
    let taken = shell(&pair, &pair.a, "tv release night --yes; tv snapshot night");
    assert_mentions(&taken.stderr, "on this node only");
    Record::written(&pair.a, 0..200);
    pair.a.kill();
    pair.a.start();
    pair.rejoin("connected");
    pair.replace_disk(Side::A);
    pair.a.start();
    pair.wait_for("connected");
    pair.separate();
    for node in pair.nodes() {
        assert_eq!(names(node), ["night"]);
        assert_holds(node, "night", &record);
    }
    let audit = pair.b.run("audit", &[]).ok();
    assert_eq!(audit.matches(") was taken; asked by").count(), 2, "{audit}");
    assert_mentions(&audit, "released snapshot night");
    assert_mentions(&pair.b.run("status", &[]).ok(), "1 held, the newest night");
}

#[test]
fn a_cut_off_standbys_snapshot_is_no_backup_and_its_name_means_the_sellers_only_to_a_backup() {
    let pair = small().cuttable().config("access = 'exclusive'").start();
    let (mut record, mut client) = (Record::default(), pair.a.client());
    record.try_write(&mut client, 0..10).unwrap();
    let old = record.clone();
    shell(&pair, &pair.b, "tv snapshot mon").ok();
    pair.separate();
    record.try_write(&mut client, 0..20).unwrap();
    let nightly = "tv snapshot tue; tv export --snapshot tue - >/dev/null";
    shell(&pair, &pair.a, nightly).ok();
    assert_mentions(&shell(&pair, &pair.b, nightly).stderr, "so nothing was sent");
    let copy =
        |uri| shell(&pair, &pair.b, &format!("nbdcopy '{}' null:", field(&pair.b, "tue", uri)));
    assert!(!copy("uri").succeeded() && copy("inspect_uri").succeeded());
    shell(&pair, &pair.b, "tv export --snapshot mon - >/dev/null").ok();
    assert_holds(&pair.b, "mon", &old);

    pair.rejoin("connected");
    for node in pair.nodes() {
        assert_holds(node, "tue~a", &record);
        assert_holds_at("inspect_uri", node, "tue~b", &old);
        // T261.
        let uri = field(node, "tue~b", "uri");
        let refusal = shell(&pair, node, &format!("nbdcopy '{uri}' null:")).refused();
        assert_mentions(&refusal, "server policy prevents");
        // Unlike nbdcopy, QEMU prints the server's words.
        let refusal = shell(&pair, node, &format!("qemu-img info '{uri}'")).refused();
        assert_mentions(&refusal, "this snapshot is no backup");
        shell(&pair, node, "tv export --snapshot tue tue.img --overwrite").ok();
        record.assert_in_image(&pair.scratch().join("tue.img"));
        let refusal = shell(&pair, node, "tv promote tue --yes").refused();
        assert_mentions(&refusal, "two snapshots were called tue");
    }
}

#[test]
fn a_full_disk_gives_up_its_oldest_snapshots_on_the_record_and_fails_no_write() {
    let disk = Mount::small(128 * MIB);
    let pair = with_data_in(small().cuttable(), Side::A, &disk.join("data"));
    pair.separate();
    let (mut record, mut nights) = (Record::written(&pair.a, 0..4000), Vec::new());
    while pair.a.count("snapshots_given_up_total") == 0 {
        pair.a.run("snapshot", &[&nights.len().to_string()]).ok();
        nights.push(record.clone());
        record.write(&pair.a, 0..4000);
    }
    shell(&pair, &pair.a, "io 'write -z 32M 20M'").ok();
    let kept = names(&pair.a);
    assert!(!kept.is_empty() && kept.len() < nights.len(), "{kept:?}");
    assert_mentions(&pair.a.run("audit", &[]).ok(), "gave up snapshot 0");
    assert_mentions(&shell(&pair, &pair.a, "tv export --since 0 out").refused(), "lack of room");
    pair.rejoin("connected");
    for (night, then) in nights.iter().enumerate().skip(nights.len() - kept.len()) {
        pair.nodes()
            .into_iter()
            .for_each(|node| assert_holds_at("inspect_uri", node, &night.to_string(), then));
    }
}

#[test]
fn a_promoted_snapshot_becomes_the_volume_and_the_later_sales_stay_in_a_copy() {
    let pair = small().start();
    let before = Record::written(&pair.a, 0..50);
    pair.a.run("snapshot", &["20270108"]).ok();
    let later = Record::written(&pair.a, 25..75);
    let promoted = pair.b.run("promote", &["20270108", "--yes", "--json"]).json();
    pair.wait_for("diverged");
    pair.a.run("resolve", &["--winner", "b", "--yes", "--disconnect-clients"]).ok();
    pair.wait_for("connected");
    for node in pair.nodes() {
        before.assert_in(&mut node.client(), "the volume");
        assert_holds(node, "20270108", &before);
    }
    let kept = promoted["uri"].as_str().unwrap().parse().unwrap();
    later.assert_in(&mut pair.b.connect(&kept, twinvol_rig::PATIENCE).unwrap(), "the copy");
    pair.a.run("release", &["20270108", "--yes"]).ok();
    assert_eq!(names(&pair.b), [""; 0]);
}

#[test]
fn a_bad_or_taken_name_an_unknown_snapshot_and_one_too_many_are_refused_with_the_reason() {
    let pair = small().start();
    shell(&pair, &pair.a, "tv snapshot mon; tv snapshot tue; tv export --snapshot mon mon.img")
        .ok();
    let long = format!("snapshot {}", "x".repeat(64));
    let bad = ["snapshot now", "snapshot ''", "snapshot a/b", "snapshot a@b", "snapshot 'a b'"];
    let bad = bad.into_iter().chain(["snapshot ..", "snapshot a~b", "snapshot copy-1", &long]);
    for (command, reason) in bad.map(|it| (it, "a snapshot's name has")).chain([
        ("snapshot mon", "called mon already"),
        ("release wed --yes", "no snapshot called wed"),
        ("promote wed --yes", "no snapshot called wed"),
        ("export --snapshot wed out", "no snapshot called wed"),
        ("export --since wed out", "no snapshot called wed"),
        ("export --snapshot mon --since tue out", "the older of two"),
        ("export --snapshot mon --since mon out", "the older of two"),
        ("export --since mon mon.img --overwrite", "cannot take its place"),
    ]) {
        assert_mentions(&shell(&pair, &pair.b, &format!("tv {command}")).refused(), reason);
    }
    assert!(!pair.scratch().join("out").exists());
    shell(&pair, &pair.a, "for it in {3..64}; do tv snapshot $it; done").ok();
    assert_mentions(&pair.b.run("snapshot", &["65"]).refused(), "at most 64");
    assert_eq!((names(&pair.a).len(), names(&pair.a)), (64, names(&pair.b)));
}

#[test]
fn a_name_means_the_same_to_mount_as_to_release() {
    let (pair, case) =
        (depot().size_bytes(64 * MIB).config("access = 'shared'").start(), MountPoint::new());
    let image = pair.scratch().join("ext4");
    tool("mkfs.ext4", &["-q", text(&image), "32M"]);
    pair.a.run("import", &[text(&image), "--yes"]).ok();
    pair.a.run("snapshot", &["b"]).ok();
    let mount = |name: &str| {
        let mounted = pair.a.run("mount", &[name, text(&case.0)]);
        pair.a.run("unmount", &[text(&case.0)]);
        mounted
    };
    assert_mentions(&mount("b").ok(), "snapshot b");
    diverge_by_turns(&pair, [10_000], [10_000]);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    assert_mentions(&mount("b").refused(), "node:b");
    assert_mentions(&mount("node:b").ok(), "mounted copy");
    assert_mentions(
        &mount(pair.a.status()["snapshots"][0]["id"].as_str().unwrap()).ok(),
        "snapshot b",
    );
}

/// Q211.
#[test]
fn mounts_lock_no_operator_out() {
    use twinvol_admin::control::client::Connection;
    let pair = small().start();
    let directory = twinvol_host::directory::Directory::new(&pair.a.settings.dir);
    pair.a.run("snapshot", &["mon"]).ok();
    let id = pair.a.status()["snapshots"][0]["id"].as_str().unwrap().parse().unwrap();
    let query = twinvol_admin::control::Query::Open(twinvol_mirror::Subject::Copy(id));
    let mut open =
        Vec::from_iter((0..128).map(|_| Connection::require(&directory).unwrap()).map(|mut it| {
            it.ask(&query).unwrap();
            it
        }));
    let refusal = Connection::require(&directory).unwrap().ask(&query).map(drop).unwrap_err();
    assert_mentions(&refusal.to_string(), "open already");
    assert_healthy(&pair);
    open.pop();
    twinvol_rig::wait_until("its place is free", || {
        Connection::require(&directory).unwrap().ask(&query).is_ok()
    });
}

/// Q210.
#[test]
fn deleted_files_are_kept_while_they_have_the_only_instance_of_a_snapshot() {
    let disk = Mount::small(128 * MIB);
    let pair = with_data_in(small(), Side::B, &disk.join("data"));
    let (mut record, mut nights) = (Record::written(&pair.a, 0..4000), Vec::new());
    while pair.b.count("snapshots_given_up_total") == 0 {
        pair.a.run("snapshot", &[&nights.len().to_string()]).ok();
        nights.push(record.clone());
        record.write(&pair.a, 0..4000);
    }
    pair.wait_for("connected");
    let is_lone = |status: &Value| status["snapshots"][0]["on_one_disk"] == true;
    pair.a.wait_until("only a has the first", twinvol_rig::PATIENCE, is_lone);
    std::fs::remove_dir_all(data_dir(&pair.a)).unwrap();
    twinvol_rig::wait_until("it has decided", || {
        pair.a.log().contains("that only this node has") || pair.a.log().contains("letting go")
    });
    assert_holds_at("inspect_uri", &pair.a, "0", &nights[0]);
    let status = pair.a.status();
    for lone in
        status["snapshots"].as_array().unwrap().iter().filter(|it| it["on_one_disk"] == true)
    {
        pair.a.run("release", &[lone["name"].as_str().unwrap(), "--yes"]).ok();
    }
    pair.a.wait_for("failed");
}
