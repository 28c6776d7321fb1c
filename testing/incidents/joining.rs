//! `twinvol invite` and `twinvol join`.

use std::fs;

use twinvol_rig::{Node, Pair, Settings, wait_until};

use crate::support::*;

/// `a` runs, and nothing is left of `b`.
fn without_b() -> (Pair, Record) {
    let pair = depot().config("hold_grace = '7s'").start();
    let record = Record::written(&pair.a, 0..10);
    assert_mentions(&pair.a.run("invite", &[]).refused(), "a pair has two");
    pair.b.stop();
    wait_until("a has no link", || pair.a.status()["linked"] == false);
    fs::remove_dir_all(&pair.b.settings.dir).unwrap();
    (pair, record)
}

#[track_caller]
fn assert_refused(node: &Node, arguments: &[&str], reason: &str) {
    assert_mentions(&node.run("join", arguments).refused(), reason);
    assert!(!node.settings.dir.exists());
}

#[test]
fn a_token_makes_the_other_node_once_even_after_a_restart() {
    let (pair, record) = without_b();
    let token = pair.a.run("invite", &[]).ok();
    pair.a.stop();
    assert_refused(&pair.b, &[&token], "cannot be reached");
    pair.a.start();
    let key = pair.b.run("join", &[&token, "--nbd", &pair.b.settings.nbd.to_string()]).ok();
    pair.b.start();
    pair.wait_for("connected");
    record.assert_in(&mut pair.b.reader(), "the node that has joined");
    assert_mentions(&fs::read_to_string(pair.b.config_file()).unwrap(), "hold_grace = \"7s\"");
    let trusted = format!("trusted_keys = [\"{}\"]", key.trim());
    assert_mentions(&fs::read_to_string(pair.a.config_file()).unwrap(), &trusted);

    let third = Node::new(Settings { dir: pair.scratch().join("c"), ..pair.b.settings.clone() });
    assert_refused(&third, &[&token], "has been used");
}

/// Q204.
#[test]
fn a_node_that_joins_is_told_that_it_sends_no_backups() {
    let (pair, _) = without_b();
    let target = format!("file://{}/office", text(pair.scratch()));
    let set = ["backup", "set", text(&pair.a.settings.dir), "--to", &target];
    tool(BINARY, &set);
    let joined = pair.b.run("join", &[&pair.a.run("invite", &[]).ok()]);
    assert!(joined.stderr.contains(&target) && joined.stderr.contains("backup set"), "{joined:?}");
    joined.ok();
}

#[test]
fn a_token_that_is_cut_short_replaced_or_old_makes_nothing() {
    let (pair, _) = without_b();
    let first = pair.a.run("invite", &[]).ok();
    assert_refused(&pair.b, &[&first[..first.len() - 9]], "not a whole token");
    assert_refused(&pair.b, &[&first, "--node", "a"], "another name");
    let brief = pair.a.run("invite", &["--valid-for", "1s"]).ok();
    let made = std::time::Instant::now();
    assert_refused(&pair.b, &[&first], "a later one");
    wait_until("its second is over", || made.elapsed().as_secs() >= 1);
    assert_refused(&pair.b, &[&brief], "has expired");
}

#[test]
fn init_warns_of_a_disk_with_no_room_for_a_copy() {
    let (pair, disk) = (depot().init(), Mount::small(2048 * MIB));
    for (size_bytes, warns) in [(256 * MIB, false), (1024 * MIB, true)] {
        let dir = disk.join(&size_bytes.to_string());
        let output = Node::new(Settings { dir, size_bytes, ..pair.a.settings.clone() }).try_init();
        assert_eq!(output.stderr.contains("and one copy of it"), warns, "{}", output.stderr);
        assert_eq!(output.ok().lines().count(), 1);
    }
}

#[test]
fn init_warns_only_if_the_disk_is_smaller_than_the_volume() {
    let pair = depot().init();
    let disk = rustix::fs::statvfs(pair.scratch()).unwrap();
    for size_bytes in [MIB, 4 << 40] {
        let dir = pair.scratch().join(size_bytes.to_string());
        let output = Node::new(Settings { dir, size_bytes, ..pair.a.settings.clone() }).try_init();
        let warns = output.stderr.contains("smaller than the volume");
        assert_eq!(warns, disk.f_blocks * disk.f_frsize < size_bytes);
        assert_eq!(output.ok().lines().count(), 1);
    }
}

/// U8.
#[test]
fn join_names_each_address_of_the_other_node_that_it_does_not_take() {
    let (pair, _) = without_b();
    let [admin, http, own] = [(); 3].map(|()| twinvol_rig::unused_address());
    pair.a.run("set", &[&format!("admin={admin}"), &format!("http={http}")]).ok();
    let invited = pair.a.run("invite", &[]);
    assert_mentions(&invited.stderr, "--admin host:port --http host:port");
    let said = pair.b.run("join", &[&invited.ok(), "--http", &own]).stderr;
    assert_mentions(&said, &format!("has `admin` at {admin}"));
    assert!(!said.contains("`http`"), "{said}");
}

#[test]
fn init_and_join_name_a_port_that_another_volume_has() {
    let (pair, _) = without_b();
    let (dir, volume) = (pair.scratch().join("other"), "other".into());
    let other = Node::new(Settings { dir, volume, ..pair.a.settings.clone() });
    assert_mentions(&other.try_init().stderr, "the volume depot has the port");
    assert_refused(&pair.b, &[&other.run("invite", &[]).ok()], "another volume's node");
}

#[test]
fn init_says_what_to_do_with_a_disk_or_a_file() {
    let pair = depot().init();
    let (disk, file) = (pair.scratch().join("vdb"), pair.scratch().join("file"));
    // No driver has that number.
    tool("mknod", &[text(&disk), "b", "0", "0"]);
    fs::write(&file, "").unwrap();
    for (dir, advice) in [(disk, "make a file system on"), (file, "is no directory")] {
        assert_mentions(
            &Node::new(Settings { dir, ..pair.a.settings.clone() }).try_init().refused(),
            advice,
        );
    }
}

/// U8. Only the last case has a disk for each.
#[test]
fn subvolumes_and_partitions_of_one_disk_are_one_disk() {
    let pair = depot().init();
    let script = format!(
        r#"truncate -s 600M one two; printf ',300M\n,\n' | sfdisk -q one
        one=$(losetup --show -f one); two=$(losetup --show -f two)
        trap 'umount -lq m n || :; partx -d $one; losetup -d $one $two' EXIT
        partx -a $one; mkdir m n
        mkfs() {{ (mount --bind /dev/null /proc/$BASHPID/mounts; exec mkfs.btrfs -qf "$@" >&2); }}
        check() {{
            {BINARY} init $1 --volume v --node c --size 1MiB --listen 127.0.0.1:1 --peer 127.0.0.1:2 \
                --nbd unix:c.sock 2>&1 | grep -c 'share a disk' || :
        }}
        mkfs ${{one}}p1; mount ${{one}}p1 m
        mkdir m/a; btrfs -q subvolume create m/a/data; check m/a
        mkfs.ext4 -q ${{one}}p2; mount ${{one}}p2 n
        mkdir m/b n/b; ln -s $PWD/n/b m/b/data; check m/b
        umount n; mkfs $two; mount $two n
        mkdir m/c n/c; ln -s $PWD/n/c m/c/data; check m/c"#
    );
    let mut shell = twinvol_rig::tied_command("unshare");
    shell.args(["--mount", "bash", "-ec", &script]).current_dir(pair.scratch());
    assert_eq!(twinvol_rig::run(&mut shell).ok(), "1\n1\n0\n");
}
