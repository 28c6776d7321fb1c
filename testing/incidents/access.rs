//! Which volumes are exclusive, and which stay writable on both nodes at once.

use std::fs::File;

use serde_json::json;
use twinvol_rig::{Node, PATIENCE, Pair, run};

use crate::audit::{assert_one, settled};
use crate::settings::set;
use crate::support::*;

/// XFS refuses anything under 300 MB.
const SIZE: u64 = 320 * MIB;

#[track_caller]
fn wait_for_access(node: &Node, access: &str, reason: &str) {
    node.wait_until(&format!("{access}, for {reason:?}"), PATIENCE, |status| {
        status["access"] == access && status["access_reason"].as_str().unwrap().contains(reason)
    });
    assert_mentions(&node.run("status", &[]).ok(), &format!("access: {access}"));
}

/// Each node has a writing client, and both stay connected.
#[track_caller]
fn assert_both_write(pair: &Pair) {
    let mut clients = pair.nodes().map(Qemu::holding);
    for (block, client) in (200..).zip(&mut clients) {
        assert!(client.write(block, 2));
    }
    clients.into_iter().for_each(Qemu::quit);
}

#[track_caller]
fn assert_only_one_writes(first: &Node, second: &Node) {
    wait_for_holders(first, &[]);
    let holder = Qemu::holding(first);
    assert_held(second);
    holder.quit();
}

/// `script` makes a layout on the device `$1`.
fn makes_the_volume_exclusive(script: &str, layout: &str) {
    let pair = depot().size_bytes(SIZE).start();
    wait_for_access(&pair.b, "shared", "no file system");
    let volume = FuseFile::new(&[&pair.b.uri().to_string()]);
    tool("sh", &["-ec", script, "sh", text(&volume.path())]);
    drop(volume);

    for node in pair.nodes() {
        wait_for_access(node, "exclusive", layout);
        assert_eq!(node.status()["access_setting"], "auto");
        let entry = assert_one(&settled(node), "exclusive", json!({}));
        assert!(entry["layout"].as_str().unwrap().contains(layout), "{entry}");
    }
    assert_only_one_writes(&pair.a, &pair.b);
}

#[test]
fn set_makes_a_volume_exclusive_and_shared_again_under_a_client() {
    let pair = depot().start();
    let mut client = Qemu::holding(&pair.a);
    assert!(client.write(0, 1));
    set(&pair.b, &["access=exclusive"]);
    wait_for_access(&pair.a, "exclusive", "the stricter holds");
    pair.wait_for("connected");
    assert_held(&pair.b);
    assert!(client.write(1, 1));

    set(&pair.a, &["auto_merge=true"]);
    set(&pair.b, &["access=", "auto_merge=true"]);
    pair.nodes().iter().for_each(|node| wait_for_access(node, "shared", "merges by itself"));
    pair.wait_for("connected");
    assert_both_write(&pair);
    assert!(client.write(2, 1));

    set(&pair.a, &["access=exclusive"]);
    wait_for_access(&pair.b, "exclusive", "the stricter holds");
    pair.wait_for("connected");
    assert_held(&pair.b);
    assert!(client.write(3, 1));
}

#[test]
fn ext4_makes_the_volume_exclusive() {
    makes_the_volume_exclusive("mkfs.ext4 -q $1", "ext4");
}

#[test]
fn xfs_makes_the_volume_exclusive() {
    makes_the_volume_exclusive("mkfs.xfs -q $1", "XFS");
}

#[test]
fn btrfs_makes_the_volume_exclusive() {
    // It looks at the file behind every loop mount, and gives up at one that a killed test has left.
    let hidden = "mount --bind /dev/null /proc/$$/mounts; exec mkfs.btrfs -q $0";
    makes_the_volume_exclusive(&format!("unshare --mount sh -ec '{hidden}' $1"), "Btrfs");
}

#[test]
fn fat_makes_the_volume_exclusive() {
    makes_the_volume_exclusive("mkfs.fat -F 32 $1", "FAT");
}

/// Without `--no-tell-kernel` it would sync every disk of the machine, and wait for any that hangs.
const SFDISK: &str = "echo 1MiB | sfdisk -q --no-tell-kernel";

#[test]
fn a_gpt_makes_the_volume_exclusive() {
    makes_the_volume_exclusive(&format!("{SFDISK} --label gpt $1"), "partition table");
}

#[test]
fn an_mbr_makes_the_volume_exclusive() {
    makes_the_volume_exclusive(&format!("{SFDISK} --label dos $1"), "partition table");
}

/// A stopped pair, whose volume holds a partition table.
fn partitioned_pair() -> Pair {
    let pair = depot().size_bytes(SIZE).start();
    let volume = FuseFile::new(&[&pair.b.uri().to_string()]);
    tool("sh", &["-ec", &format!("{SFDISK} --label dos $1"), "sh", text(&volume.path())]);
    drop(volume);
    pair.nodes().iter().for_each(|node| node.stop());
    pair
}

fn take_disk_of(old: &Node, node: &Node) {
    std::fs::remove_dir_all(data_dir(node)).unwrap();
    std::fs::rename(data_dir(old), data_dir(node)).unwrap();
}

#[test]
fn a_partition_table_is_known_on_new_servers_that_had_run_before_they_got_the_disks() {
    let (old, new) = (partitioned_pair(), depot().size_bytes(SIZE).start());
    new.nodes().iter().for_each(|node| node.stop());
    take_disk_of(&old.a, &new.a);
    std::fs::remove_dir_all(data_dir(&new.b)).unwrap();
    new.start();
    new.a.wait_until("a verdict", PATIENCE, |status| !status["rule"].is_null());
    new.a.run("accept", &["--yes"]).ok();
    new.wait_for("connected");
    for node in new.nodes() {
        wait_for_access(node, "exclusive", "partition table");
    }
    assert_only_one_writes(&new.a, &new.b);
}

#[test]
fn another_depots_disk_that_was_put_in_by_mistake_leaves_the_volume_shared() {
    let (other, pair) = (partitioned_pair(), depot().size_bytes(SIZE).start());
    Record::written(&pair.a, 0..1);
    pair.a.stop();
    take_disk_of(&other.a, &pair.a);
    pair.a.start();
    wait_for_rest(&pair.a);
    pair.a.stop();
    std::fs::remove_dir_all(data_dir(&pair.a)).unwrap();
    pair.a.start();
    pair.wait_for("connected");
    assert_both_write(&pair);
}

#[test]
fn lvm_makes_the_volume_exclusive() {
    // Without `--devices` it would scan every disk, and wait for those that other incidents hang.
    let script = "loop=$(losetup --find --show $1); trap 'losetup --detach $loop' EXIT
        pvcreate -q --nolocking --devices $loop $loop";
    makes_the_volume_exclusive(script, "LVM");
}

/// To make these takes drivers that few kernels have. So `blkid` vouches for the RAID's superblocks.
#[test]
fn a_raid_member_or_bcachefs_makes_the_volume_exclusive() {
    let put = |at: u64, hex: &str| {
        let bytes = format!("bytes.fromhex('{hex}')");
        format!("python3 -c \"import os; os.pwrite(os.open('$1', 1), {bytes}, {at})\"\n")
    };
    for sector in [0, 8] {
        let superblock = format!("fc4e2ba901{}{sector:02x}", "00".repeat(139));
        let script = put(sector * 512, &superblock) + "blkid -p $1 | grep -q linux_raid_member";
        makes_the_volume_exclusive(&script, "md RAID");
    }
    makes_the_volume_exclusive(&put(4096 + 24, "c68573f666ce90a9d96a60cf803df7ef"), "bcachefs");
}

#[test]
fn luks_makes_the_volume_exclusive() {
    for version in ["luks1", "luks2"] {
        let cheap_key = "--pbkdf pbkdf2 --pbkdf-force-iterations 1000";
        let script = format!("echo key | cryptsetup luksFormat --type {version} {cheap_key} $1");
        makes_the_volume_exclusive(&script, "LUKS");
    }
}

#[test]
fn an_imported_file_system_is_exclusive_for_good_and_on_a_replacement_too() {
    let mut pair = depot().size_bytes(64 * MIB).start();
    let image = pair.scratch().join("old.img");
    File::create(&image).unwrap().set_len(64 * MIB).unwrap();
    Mount::format(&image);
    tool("nbdcopy", &[text(&image), &pair.a.uri().to_string()]);
    tool("qemu-io", &["-f", "raw", "-c", "write -z 0 1M", &pair.a.uri().to_string()]);

    pair.a.kill();
    pair.replace_disk(twinvol_rig::Side::B);
    pair.start();
    pair.wait_for("connected");
    for node in pair.nodes() {
        wait_for_access(node, "exclusive", "ext4");
    }
    assert_only_one_writes(&pair.b, &pair.a);
}

#[test]
fn random_data_leaves_raw_blocks_writable_on_both_nodes_at_once() {
    let pair = depot().start();
    let mut record = Record::default();
    let loads =
        [Load::start(&pair.a, &record, 1000..2000), Load::start(&pair.b, &record, 2000..3000)];
    let (mut clients, mut random) = (pair.nodes().map(Node::client), fastrand::Rng::with_seed(15));
    let mut start = vec![0; 17 * 4096];
    for round in 0..400 {
        random.fill(&mut start);
        // The magic numbers of a boot sector and of ext4, which random data has once in 65,536 times.
        start[510..512].copy_from_slice(&[0x55, 0xaa]);
        start[1080..1082].copy_from_slice(&[0x53, 0xef]);
        clients[round % 2].write(0, &start).unwrap();
    }
    loads.into_iter().for_each(|load| load.finish(&mut record));
    pair.assert_level(&record);
    for node in pair.nodes() {
        wait_for_access(node, "shared", "no file system");
        assert_mentions(&node.run("hold", &["--take", "--yes"]).refused(), "shared");
    }
}

#[test]
fn a_volume_that_is_set_to_shared_stays_so_with_a_file_system_on_it() {
    let pair = depot().size_bytes(64 * MIB).config("access = 'shared'").start();
    Mount::format(&FuseFile::new(&[&pair.a.uri().to_string()]).path());
    assert_both_write(&pair);
    wait_for_access(&pair.b, "shared", "set to shared");
}

#[test]
fn the_stricter_setting_holds_on_both_nodes() {
    let pair = depot().config("access = 'shared'").init();
    let twinvol_rig::Settings { listen, peer, nbd, size_bytes, .. } = &pair.b.settings;
    let options = format!(
        "--volume depot --node b --size {size_bytes} --listen {listen} --peer {peer} --nbd {nbd} \
         --access exclusive"
    );
    pair.b.wipe();
    pair.a.trust(run(pair.b.twinvol("init").args(options.split(' '))).ok().trim());
    pair.b.configure("machine_budget = 'off'");
    pair.b.trust(pair.key(twinvol_rig::Side::A));
    pair.start();
    pair.wait_for("connected");

    for node in pair.nodes() {
        wait_for_access(node, "exclusive", "the stricter holds");
    }
    assert_only_one_writes(&pair.a, &pair.b);
    assert_only_one_writes(&pair.b, &pair.a);

    pair.b.stop();
    pair.b.configure("access = 'shared'");
    pair.b.start();
    pair.wait_for("connected");
    assert_both_write(&pair);
}

#[test]
fn a_client_that_is_there_when_the_peers_setting_turns_exclusive_becomes_the_holder() {
    let pair = depot().config("access = 'shared'").init();
    pair.start();
    pair.wait_for("connected");
    pair.b.client().write(0, &[1; 4096]).unwrap();
    let mut client = pair.a.client();
    client.write(0, &[2; 4096]).unwrap();

    pair.b.stop();
    pair.b.configure("access = 'exclusive'");
    pair.b.start();
    pair.wait_for("connected");
    wait_for_holders(&pair.a, &["a"]);
    client.write(0, &[3; 4096]).unwrap();
}
