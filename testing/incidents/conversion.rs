//! A store of format 6 is converted on a disk that is full, that loses power, or that is attached.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::time::UNIX_EPOCH;

use twinvol_host::disk::Files;
use twinvol_rig::{Node, Side};

use crate::old_formats::{VOLUME, exported, store_bytes, unpack};
use crate::support::*;

fn is_converted(node: &Node) -> bool {
    !twinvol_store::older::is_on(&mut Files::open(&data_dir(node), false).unwrap()).unwrap()
}

fn move_data(node: &Node, to: &Path) {
    copy_dir(&data_dir(node), to);
    tool("sync", &["--file-system", text(to)]);
    fs::remove_dir_all(data_dir(node)).unwrap();
    std::os::unix::fs::symlink(to, data_dir(node)).unwrap();
}

#[test]
fn a_conversion_names_the_room_that_it_lacks_and_with_that_room_tells_systemd_its_progress() {
    let disk = Mount::small(256 * MIB);
    let pair = unpack("74529b7");
    let node = &pair.a;
    move_data(node, &disk.join("data"));
    let [blocks, ..] = store_bytes(node);
    disk.fill();
    assert!(node.try_start().is_err());
    assert!(store_bytes(node)[0] == blocks);
    assert_eq!(exported(node), VOLUME);

    let log = node.log();
    let (_, rest) = log.split_once("to the new format takes ").expect(&log);
    let (mebibytes, _) = rest.split_once(" MiB of free space").unwrap();
    tool("truncate", &[&format!("--size=-{mebibytes}M"), text(&disk.join("ballast"))]);
    tool("sync", &["--file-system", text(&disk.join(""))]);
    let path = pair.scratch().join("systemd");
    let systemd = UnixDatagram::bind(&path).unwrap();
    systemd.set_read_timeout(Some(twinvol_rig::PATIENCE)).unwrap();
    node.spawn_with(&[("NOTIFY_SOCKET", path)]);
    let mut heard = String::new();
    while !heard.contains("READY=1") {
        let mut message = [0; 256];
        let length = systemd.recv(&mut message).unwrap_or_else(|_| panic!("{}", node.log()));
        heard += str::from_utf8(&message[..length]).unwrap();
    }
    assert_mentions(&heard, "status=converting the store: 100%\nextend_timeout_usec=");
    node.stop();
    assert!(is_converted(node) && exported(node) == VOLUME);
}

#[test]
fn an_xfs_that_is_too_full_for_the_new_files_of_a_conversion_names_the_room_too() {
    let disk = Mount::small_xfs(320 * MIB);
    let pair = unpack("74529b7");
    move_data(&pair.a, &disk.join("data"));
    let fill = "for _ in 1 2 3; do cat /dev/zero >>$0; sync -f $0; done; n=0; while touch $0$((n += 1)); do :; done";
    tool("bash", &["-c", fill, text(&disk.join("ballast"))]);
    assert!(pair.a.try_start().is_err());
    assert_mentions(&pair.a.log(), "free 20 mib");
    disk.make_room();
    pair.a.start();
    pair.a.stop();
    assert_eq!(exported(&pair.a), VOLUME);
}

#[test]
fn the_clean_stop_of_an_older_store_still_counts_after_a_conversion_that_found_no_room() {
    let disk = Mount::small(256 * MIB);
    let pair = unpack("e75a101d");
    let (node, image) = (&pair.b, pair.scratch().join("image"));
    move_data(node, &disk.join("data"));
    let passes_for_a_copy = || {
        let mut export = node.twinvol("export");
        let output = export.arg(&image).args(["--salvage", "--overwrite"]).output().unwrap();
        assert!(output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("files are copies")
    };
    assert!(passes_for_a_copy());

    // What that commit would have written, had these been the files on which it stopped.
    let found = |name: &str| node.settings.dir.join(name).metadata().unwrap();
    let birth = |name| {
        let since = found(name).created().unwrap().duration_since(UNIX_EPOCH).unwrap();
        u64::try_from(since.as_nanos()).unwrap() ^ found(name).ino().rotate_left(32)
    };
    let path = node.settings.dir.join("stopped");
    let home = fs::read_to_string(&path).unwrap().lines().next().unwrap().to_owned();
    let mut note = format!("{home}\n{}\n{}\n", birth("stopped"), birth("data/stopped"));
    for name in ["data/blocks", "data/checkpoint-a", "data/checkpoint-b", "memo"] {
        let it = found(name);
        note += &format!("{} {} {}.{:09}\n", birth(name), it.len(), it.mtime(), it.mtime_nsec());
    }
    fs::write(path, note).unwrap();
    assert!(!passes_for_a_copy());
    disk.fill();
    assert!(node.try_start().is_err());
    assert_mentions(&node.log(), "of free space");
    assert!(!passes_for_a_copy());
}

#[test]
fn a_conversion_that_loses_power_keeps_the_write_that_only_the_memo_has() {
    let mut formats = [0; 2];
    for (call, step) in [("fdatasync", 3), ("pwritev2", 1)] {
        for count in (1..).step_by(step) {
            let disk = UnbackedDisk::new();
            let pair = unpack("e75a101d-gone-back");
            move_data(&pair.a, &disk.join("data"));
            let strace = format!(
                "strace -fo /dev/null -e trace={call} -e inject={call}:signal=KILL:when={count}"
            );
            assert!(started_by(&pair.a, &strace).try_start().is_err());
            disk.lose_power();
            let was_converted = is_converted(&pair.a);
            formats[usize::from(was_converted)] += 1;
            pair.a.start();
            assert_eq!(pair.a.copies().len(), 1);
            pair.a.stop();
            assert_eq!(exported(&pair.a), VOLUME, "at {call} number {count}");
            if was_converted {
                break;
            }
        }
    }
    assert!(formats[0] >= 6 && formats[1] == 2, "{formats:?}");
}

#[test]
fn an_attached_disk_of_an_older_format_is_converted_only_if_it_is_this_nodes() {
    let (old, pair) = (unpack("74529b7"), Servers::start(depot().size_bytes(1 << 30)));
    pair.b.stop();
    pair.fail_disk(Side::A);
    let attach = |owner: &Node| {
        pair.fit_new_disk(Side::A);
        copy_dir(&data_dir(owner), &data_dir(&pair.a));
        pair.a.run("attach", &[])
    };
    assert_mentions(&attach(&old.b).refused(), "belongs to another node");
    assert!(store_bytes(&pair.a) == store_bytes(&old.b));
    attach(&old.a).ok();
    assert!(is_converted(&pair.a));
    pair.a.stop();
    assert_eq!(exported(&pair.a), VOLUME);
}

/// Q15.
#[test]
fn the_twins_that_a_full_xfs_had_no_room_for_are_created_once_it_has() {
    let disk = Mount::small_xfs(320 * MIB);
    let pair = unpack("310ae4ea-diverged");
    move_data(&pair.a, &disk.join("data"));
    let fill = "for _ in 1 2 3; do cat /dev/zero >>$0; sync -f $0; done; n=0; while touch $0$((n += 1)); do :; done";
    tool("bash", &["-c", fill, text(&disk.join("ballast"))]);
    pair.a.start();
    assert!(!disk.join("data/log-twin").exists());
    disk.make_room();
    // A conversion that finds too little room waits for a minute.
    let has_room =
        |status: &serde_json::Value| status["space"]["room_bytes"].as_u64() > Some(100 * MIB);
    pair.a.wait_until("it has seen the room", twinvol_rig::PATIENCE, has_room);
    pair.b.start();
    pair.a.wait_until("it has format 8", 3 * twinvol_rig::PATIENCE, |it| it["store_format"] == 8);
    pair.a.kill();
    pair.a.start();
    assert_eq!(["store_format", "damaged_blocks_total"].map(|it| pair.a.count(it)), [8, 0]);
    pair.a.stop();
    assert_eq!(exported(&pair.a), VOLUME);
}

/// Q16.
#[test]
fn a_node_that_may_go_back_to_the_last_release_takes_no_site() {
    let pair = unpack("310ae4ea-diverged");
    let set = || pair.a.run("set", &["site=york"]);
    assert_mentions(&set().refused(), "0.3.0 does not start");
    pair.a.start();
    assert_mentions(&set().refused(), "0.3.0 does not start");
    assert!(
        !fs::read_to_string(pair.a.settings.dir.join("twinvol.toml")).unwrap().contains("\nsite")
    );
    pair.b.start();
    pair.a.wait_until("it has format 8", twinvol_rig::PATIENCE, |it| it["store_format"] == 8);
    set().ok();
}
