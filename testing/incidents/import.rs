//! Bringing an image or a disk in: with `import`, and with a stock client.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::Instant;

use serde_json::json;
use tempfile::NamedTempFile;
use twinvol_rig::nbd::Uri;
use twinvol_rig::{Node, Output, Pair, Side, run, tied_command, wait_until};

use crate::support::*;

#[test]
fn an_imported_image_arrives_on_both_nodes_and_its_holes_and_zeros_take_no_space() {
    const SIZE: u64 = 16 << 30;
    let pair = depot().size_bytes(SIZE).start();
    let image = NamedTempFile::with_prefix("twinvol-image-").unwrap();
    let file: &File = image.as_file();
    file.set_len(SIZE).unwrap();
    // Zeros that were written, as on a block device, which has no holes.
    file.write_all_at(&vec![0; 64 << 20], 0).unwrap();
    for offset in [0, 32 * MIB, SIZE - BLOCK] {
        file.write_all_at(b"a sale", offset).unwrap();
    }

    let (image, [a, b]) = (text(image.path()), pair.nodes().map(|node| node.uri().to_string()));
    tool("qemu-img", &["convert", "-n", "-W", "-f", "raw", "-O", "raw", image, &a]);
    tool("qemu-img", &["compare", "-f", "raw", "-F", "raw", image, &b]);
    for node in pair.nodes() {
        assert!(node.count("used_bytes") < MIB, "{}", node.status());
    }
}

const SMALL: u64 = 32 * MIB;

/// As large as the volume. It begins with so much noise, and the rest is a hole.
fn image(pair: &Pair, name: &str, noise_bytes: u64) -> PathBuf {
    let (path, mut noise) =
        (pair.scratch().join(name), vec![0; usize::try_from(noise_bytes).unwrap()]);
    fastrand::Rng::with_seed(name.bytes().map(u64::from).sum()).fill(&mut noise);
    fs::write(&path, noise).unwrap();
    File::options().write(true).open(&path).unwrap().set_len(SMALL).unwrap();
    path
}

fn import(node: &Node, image: &Path) -> Output {
    node.run("import", &[text(image), "--yes", "--json"])
}

#[track_caller]
fn assert_equal(image: &Path, uri: &Uri) {
    tool("qemu-img", &["compare", "-f", "raw", "-F", "raw", text(image), &uri.to_string()]);
}

#[test]
fn a_repeated_import_writes_only_what_differs_and_keeps_a_copy_only_of_what_would_be_lost() {
    let pair = depot().size_bytes(SMALL).start();
    let (first, second) = (image(&pair, "first", SMALL), image(&pair, "second", MIB));
    let passes = |node, image: &Path, changed_blocks: u64, copies| {
        assert_eq!(import(node, image).json()["changed_blocks"], changed_blocks);
        for node in pair.nodes() {
            assert_equal(image, &node.read_only_uri());
            assert_eq!(node.copies().len(), copies);
        }
        pair.nodes().into_iter().for_each(|node| wait_for_clients(node, &[]));
    };
    passes(&pair.a, &first, SMALL / BLOCK, 0);
    passes(&pair.a, &first, 0, 0);
    File::options().write(true).open(&first).unwrap().write_all_at(b"a sale", 9 * MIB).unwrap();
    let sent = pair.a.count("resync_bytes_sent_total");
    passes(&pair.a, &first, 1, 1);
    assert!(pair.a.count("resync_bytes_sent_total") - sent <= 2 * BLOCK);
    pair.a.run("release", &[copy_id(&pair.a.copies()[0]), "--yes"]).ok();

    passes(&pair.b, &second, SMALL / BLOCK, 1);
    pair.nodes().into_iter().for_each(|node| assert_equal(&first, &copy_uri(&node.copies()[0])));
    Record::written(&pair.a, 5..6);
    pair.nodes().into_iter().for_each(|node| wait_for_clients(node, &[]));
    passes(&pair.b, &second, 1, 2);
    assert_eq!(pair.b.count("copy_bytes_sent_total"), 0, "each keeps its own old volume");
    assert_mentions(&pair.b.run("audit", &[]).ok(), "imported 32");
    pair.a.run("verify", &[]).ok();
}

#[test]
fn an_image_that_is_too_large_cut_short_or_not_raw_is_refused_and_changes_nothing() {
    let pair = depot().size_bytes(SMALL).start();
    let (old, _) = (image(&pair, "old", MIB), image(&pair, "new", MIB));
    import(&pair.a, &old).ok();
    let shell = |script: &str| {
        let script = format!("import() {{ {BINARY} import \"$0\" --yes \"$@\"; }}; {script}");
        run(tied_command("bash")
            .args(["-ec", &script])
            .arg(&pair.a.settings.dir)
            .current_dir(pair.scratch()))
    };
    shell("mkfs.ext4 -q ext4 16M; truncate -s 32M table; echo , | sfdisk -q -X gpt table").ok();
    for (script, complaint) in [
        ("cp new x; truncate -s +512 x; import x", "too large"),
        ("cat new new | import -", "too large"),
        ("head -c 16M new >x; import x", "cut short"),
        ("head -c 16M new | import -", "cut short"),
        ("head -c 16M new | import - --size 20MiB", "cut short"),
        ("head -c 15M ext4 | import -", "its ext4 file system takes"),
        ("head -c 15M table >x; import x", "its partition table takes"),
        (
            "cp ext4 x; truncate -s 32M x; echo , | sfdisk -qw never x 2>&-; head -c 20M x | import -",
            "table takes",
        ),
        (
            "rm x; truncate -s 32M x; echo 256,7936 | sfdisk -q x; head -c 20M x | import -",
            "table takes",
        ),
        ("true | import -", "is empty"),
        ("qemu-img convert -O qcow2 new x; import x", "qcow2"),
        ("gzip <new >x; import x", "gzip"),
        ("tar c new | import -", "tar archive"),
        ("import .", "directory"),
        ("import absent", "no such file"),
    ] {
        assert_mentions(&shell(script).refused(), complaint);
    }
    assert_mentions(&pair.a.run("import", &[text(&old)]).refused(), "--yes");
    assert_equal(&old, &pair.a.read_only_uri());
    assert!(pair.a.copies().is_empty());

    pair.nodes().into_iter().for_each(|node| wait_for_clients(node, &[]));
    shell("disk=$(losetup --show -f ext4); trap 'losetup -d $disk' EXIT; import $disk").ok();
    assert_equal(&pair.scratch().join("ext4"), &pair.b.read_only_uri());
    let _holder = pair.b.client();
    wait_for_holders(&pair.a, &["b"]);
    pair.nodes()
        .into_iter()
        .for_each(|node| assert_mentions(&import(node, &old).refused(), "holds the volume"));
}

/// An import from a pipe that has had all but the last block.
fn nearly_import(node: &Node, image: &Path) -> (Child, Vec<u8>) {
    let mut child =
        node.twinvol("import").args(["-", "--yes"]).stdin(Stdio::piped()).spawn().unwrap();
    let mut data = fs::read(image).unwrap();
    let rest = data.split_off(data.len() - 4096);
    child.stdin.as_mut().unwrap().write_all(&data).unwrap();
    (child, rest)
}

#[test]
fn an_import_that_is_killed_changes_nothing_and_one_in_a_cut_reaches_the_other_node_later() {
    let pair = depot().cuttable().size_bytes(SMALL).start();
    let (old, new) = (image(&pair, "old", MIB), image(&pair, "new", SMALL));
    import(&pair.a, &old).ok();
    let (mut command, _) = nearly_import(&pair.a, &new);
    twinvol_rig::wait_until("it has written", || pair.a.count("used_bytes") > 4 * MIB);
    command.kill().unwrap();
    command.wait().unwrap();

    let (mut command, rest) = nearly_import(&pair.a, &new);
    pair.a.kill();
    let _it_may_have_ended = command.stdin.take().unwrap().write_all(&rest);
    assert!(!command.wait().unwrap().success());
    pair.a.start();
    pair.wait_for("connected");
    pair.nodes().into_iter().for_each(|node| assert_equal(&old, &node.read_only_uri()));

    pair.separate();
    let sale = Record::written(&pair.a, 5..6);
    wait_for_clients(&pair.a, &[]);
    assert_eq!(import(&pair.a, &new).json()["mirrored"], false);
    pair.a.kill();
    pair.a.start();
    pair.rejoin("connected");
    assert_equal(&new, &pair.b.read_only_uri());
    sale.assert_in(&mut open_copy(&pair.b, &copy_of(&pair.b, "a")), "the copy");
}

/// The images are long enough to go past the log. `IMPORT_ROUNDS` asks for more rounds.
#[test]
fn a_power_loss_at_any_moment_of_an_import_leaves_the_old_volume_or_the_new_on_both_nodes() {
    let pair = Servers::start(depot().size_bytes(SMALL));
    let rounds = std::env::var("IMPORT_ROUNDS").map_or(4, |it| it.parse().unwrap());
    let (mut old, began) = (image(&pair, "first", SMALL), Instant::now());
    import(&pair.a, &old).ok();
    let takes = began.elapsed();
    for round in 0..rounds {
        let (new, importer) = (image(&pair, &"n".repeat(1 + round), SMALL), Side::BOTH[round % 2]);
        let victims = [&Side::BOTH[..], &[Side::A], &[Side::B]][round % 3];
        pair.nodes().into_iter().for_each(|node| wait_for_clients(node, &[]));
        let mut command = pair.node(importer).twinvol("import");
        command.args([text(&new), "--yes"]).stdout(Stdio::piped()).stderr(Stdio::piped());
        let command = command.spawn().unwrap();
        std::thread::sleep(takes.mul_f64(1.5 * fastrand::f64()));
        pair.lose_power(victims, || {});
        victims.iter().for_each(|&side| pair.node(side).start());
        let was_confirmed = command.wait_with_output().unwrap().status.success();
        pair.wait_for("connected");
        let copies = pair.a.copies();
        println!("round {round}: confirmed {was_confirmed}, {} copies", copies.len());
        assert!(copies.len() == 1 || (copies.is_empty() && !was_confirmed), "{copies:?}");
        for node in pair.nodes() {
            assert_eq!(node.status()["losses"], json!([]));
            assert_eq!(node.copies().len(), copies.len());
            assert_equal(if copies.is_empty() { &old } else { &new }, &node.read_only_uri());
            node.copies().iter().for_each(|copy| assert_equal(&old, &copy_uri(copy)));
        }
        let unused = copies.first().map_or(new.clone(), |copy| {
            pair.a.run("release", &[copy_id(copy), "--yes"]).ok();
            std::mem::replace(&mut old, new)
        });
        fs::remove_file(unused).unwrap();
    }
}

#[test]
fn an_import_in_a_cut_overwrites_no_sale_of_the_other_node() {
    let pair = depot().cuttable().size_bytes(SMALL).start();
    let new = image(&pair, "new", MIB);
    pair.separate();
    let sale = Record::written(&pair.b, 5..6);
    import(&pair.a, &new).ok();
    pair.rejoin("diverged");
    wait_for_clients(&pair.a, &[]);
    assert_mentions(&import(&pair.a, &new).refused(), "lacks writes");
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    assert_equal(&new, &pair.b.read_only_uri());
    sale.assert_in(&mut open_copy(&pair.a, &copy_of(&pair.a, "b")), "the copy");
}

#[test]
fn an_image_that_has_no_room_beside_the_volume_is_refused_and_gives_its_room_back() {
    let disk = Mount::small(256 * MIB);
    let pair = depot().dir(Side::A, disk.join("a")).start();
    let mut sales = Record::written(&pair.a, 0..10);
    wait_for_clients(&pair.a, &[]);
    let script = format!("yes | {BINARY} import \"$0\" - --yes");
    let refusal = run(tied_command("sh").args(["-c", &script]).arg(&pair.a.settings.dir)).refused();
    assert_mentions(&refusal, "no room for the image");
    pair.wait_for("connected");
    sales.write(&pair.a, 10..8192);
    sales.assert_on(&pair.b);
}

#[test]
fn another_backup_under_the_same_name_is_no_second_pass_but_a_disk_that_was_in_use_has_one() {
    let pair = depot().size_bytes(SMALL).start();
    let (tuesday, latest) = (image(&pair, "tuesday", MIB), pair.scratch().join("depot.img"));
    for backup in [&tuesday, &image(&pair, "monday", MIB)] {
        fs::copy(backup, &latest).unwrap();
        import(&pair.a, &latest).ok();
    }
    assert_equal(&tuesday, &copy_uri(&copy_of(&pair.a, "a")));

    with_a_disk(
        &pair,
        "mount $disk used; import $disk; touch used/sale; umount used; import $disk",
    );
    assert_eq!(pair.a.copies().len(), 2);
}

#[test]
fn an_import_in_a_cut_closes_the_other_nodes_clients() {
    let pair = depot().cuttable().size_bytes(SMALL).config("access = 'shared'").start();
    let mut till = pair.b.client();
    till.write(9 * MIB, b"sale").unwrap();
    pair.separate();
    import(&pair.a, &image(&pair, "new", MIB)).ok();
    pair.rejoin("connected");
    assert!(till.write(10 * MIB, b"sale").is_err());
}

#[test]
fn an_import_is_never_merged() {
    let pair = depot().cuttable().size_bytes(SMALL).config("auto_merge = true").start();
    Record::written(&pair.a, 5..6);
    pair.separate();
    let sale = Record::written(&pair.b, 5000..5001);
    wait_for_clients(&pair.a, &[]);
    import(&pair.a, &image(&pair, "new", MIB)).ok();
    pair.rejoin("diverged");
    pair.wait_for_replicas();
    for node in pair.nodes() {
        assert_mentions(&resolve(node, "a", &["--merge"]).refused(), "an image was imported");
    }
    sale.assert_on(&pair.b);
}

/// T242.
#[test]
fn an_equal_import_is_not_undone_by_a_disk_that_comes_back() {
    let pair = depot().cuttable().size_bytes(SMALL).start();
    let backup = image(&pair, "backup", MIB);
    import(&pair.a, &backup).ok();
    pair.separate();
    Record::written(&pair.b, 0..1);
    pair.b.stop();
    let data = pair.b.settings.dir.join("data");
    std::fs::rename(&data, data.with_extension("first")).unwrap();
    std::fs::create_dir(&data).unwrap();
    pair.b.start();
    pair.rejoin("connected");
    twinvol_rig::wait_until("it is missed", || pair.a.status()["losses"] != json!([]));
    import(&pair.a, &backup).ok();
    pair.b.stop();
    std::fs::rename(&data, data.with_extension("spare")).unwrap();
    std::fs::rename(data.with_extension("first"), &data).unwrap();
    pair.b.start();
    twinvol_rig::wait_until("they have met", || {
        ["connected", "diverged"].contains(&&*pair.b.state())
    });
    assert!(pair.a.reader().read(0, 4096).unwrap()[..] == std::fs::read(&backup).unwrap()[..4096]);
}

/// T200.
#[test]
fn an_import_in_a_cut_is_not_undone_although_it_changes_no_block() {
    let pair = depot().cuttable().size_bytes(SMALL).config("auto_merge = true").start();
    let backup = image(&pair, "backup", MIB);
    import(&pair.a, &backup).ok();
    pair.separate();
    let ruin = Record::written(&pair.b, 0..1);
    import(&pair.a, &backup).ok();
    pair.rejoin("diverged");
    ruin.assert_on(&pair.b);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    assert!(pair.b.client().read(0, 4096).unwrap()[..] == std::fs::read(&backup).unwrap()[..4096]);
}

/// T260.
#[test]
fn an_equal_import_is_not_undone_by_a_disk_that_returns() {
    for accepted_on in [None, Some(Side::A), Some(Side::B)] {
        let mut pair = depot().cuttable().size_bytes(SMALL).start();
        let (backup, first) = (image(&pair, "backup", MIB), pair.scratch().join("first"));
        import(&pair.a, &backup).ok();
        pair.separate();
        Record::written(&pair.b, 0..1);
        pair.b.stop();
        fs::rename(&pair.b.settings.dir, &first).unwrap();
        fs::create_dir(&pair.b.settings.dir).unwrap();
        pair.replace_disk(Side::B);
        pair.b.start();
        pair.rejoin("connected");
        if let Some(side) = accepted_on {
            let reports = |node: &Node| node.status()["possible_losses"][0].is_object();
            twinvol_rig::wait_until("both report a loss", || pair.nodes().into_iter().all(reports));
            pair.node(side).run("accept", &["--yes"]).ok();
            twinvol_rig::wait_until("it is accepted", || !reports(&pair.a));
        }
        import(&pair.a, &backup).ok();
        pair.b.stop();
        fs::rename(&pair.b.settings.dir, pair.scratch().join("spare")).unwrap();
        fs::rename(&first, &pair.b.settings.dir).unwrap();
        pair.b.start();
        pair.wait_for("diverged");
        assert_equal(&backup, &pair.a.read_only_uri());
    }
}

#[test]
fn an_import_whose_caller_has_gone_by_its_end_changes_nothing() {
    use std::io::{BufRead, BufReader};
    let pair = depot().size_bytes(SMALL).start();
    let old = image(&pair, "old", MIB);
    import(&pair.a, &old).ok();
    let mut caller =
        std::os::unix::net::UnixStream::connect(pair.a.settings.dir.join("control")).unwrap();
    caller.write_all(b"\"import\"\n").unwrap();
    BufReader::new(&caller).read_line(&mut String::new()).unwrap();
    // Without its newline, the last piece is read only once the socket is closed.
    let end =
        json!({"end": {"source": "zeros", "bytes": SMALL, "identity": null, "in_use": false}});
    caller.write_all(end.to_string().as_bytes()).unwrap();
    drop(caller);
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_equal(&old, &pair.a.read_only_uri());
}

#[test]
fn after_an_import_in_a_cut_the_other_sides_sales_are_shown_before_they_are_replaced() {
    let pair = depot().cuttable().size_bytes(SMALL).start();
    Record::written(&pair.a, 5..6);
    pair.separate();
    Record::written(&pair.b, 5000..5007);
    wait_for_clients(&pair.a, &[]);
    import(&pair.a, &image(&pair, "new", MIB)).ok();
    pair.rejoin("diverged");
    pair.wait_for_replicas();
    for node in pair.nodes() {
        assert_mentions(&node.run("diff", &[]).ok(), "b wrote 7 blocks");
        let plan = node.run("resolve", &["--winner", "a", "--dry-run"]);
        assert_mentions(&(plan.stdout + &plan.stderr), "7 blocks");
    }
}

#[test]
fn an_import_that_leaves_no_copy_closes_the_other_nodes_clients() {
    let pair = depot().cuttable().size_bytes(SMALL).config("access = 'shared'").start();
    let mut till = pair.b.client();
    till.read(0, 512).unwrap();
    pair.separate();
    import(&pair.a, &image(&pair, "new", MIB)).ok();
    pair.rejoin("connected");
    assert!(pair.a.copies().is_empty() && till.read(0, 512).is_err());
}

#[test]
fn an_import_that_leaves_no_copy_is_never_merged() {
    let pair = depot().cuttable().size_bytes(SMALL).start();
    pair.separate();
    Record::written(&pair.a, 5000..5001);
    import(&pair.b, &image(&pair, "new", MIB)).ok();
    pair.rejoin("diverged");
    pair.wait_for_replicas();
    for node in pair.nodes() {
        assert_mentions(&resolve(node, "a", &["--merge"]).refused(), "an image was imported");
    }
}

#[test]
fn an_import_in_a_cut_closes_the_clients_of_a_node_whose_disk_is_out() {
    let disk = FaultyDisk::new();
    let builder = depot().cuttable().size_bytes(SMALL).config("access = 'shared'");
    let pair = crate::failed_disk::with_data_in(builder, twinvol_rig::Side::B, &disk.join("data"));
    let mut till = pair.b.client();
    disk.fail();
    till.write(0, b"sale").unwrap();
    pair.b.wait_for("failed");
    till.write(0, b"sale").unwrap();
    pair.link().cut();
    for node in pair.nodes() {
        node.wait_until("it is cut off", twinvol_rig::PATIENCE, |it| it["linked"] == false);
    }
    import(&pair.a, &image(&pair, "new", MIB)).ok();
    pair.link().heal();
    pair.b.wait_until("it serves", twinvol_rig::PATIENCE, |it| it["serving_through_peer"] == true);
    assert!(till.read(0, 4).is_err());
}

#[test]
fn a_client_that_came_while_the_fetching_of_an_import_was_cut_is_closed() {
    let pair = depot().cuttable().size_bytes(SMALL).config("access = 'shared'").start();
    Record::written(&pair.a, 0..10);
    pair.separate();
    wait_for_clients(&pair.a, &[]);
    import(&pair.a, &image(&pair, "new", MIB)).ok();
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    pair.separate();
    let mut till = pair.b.client();
    till.read(0, 512).unwrap();
    pair.limit_resync(RESUME);
    pair.rejoin("connected");
    assert!(till.read(0, 512).is_err());
}

/// `$disk` is a loop device on the file `ext4`, and `import` takes a source to `a`. Returns all output.
fn with_a_disk(pair: &Pair, script: &str) -> String {
    let script = format!(
        "mkfs.ext4 -q ext4 16M; mkdir -p used; disk=$(losetup --show -f ext4); trap 'umount -q used || :; losetup -d $disk; rm ext4' EXIT
        import() {{ {BINARY} import ./a $1 --yes 2>&1; }}; {script}"
    );
    run(tied_command("bash").args(["-ec", &script]).current_dir(pair.scratch())).ok()
}

#[test]
fn a_guests_disk_and_a_mounted_image_are_said_to_be_in_use() {
    let pair = depot().size_bytes(SMALL).start();
    let guest = "coproc qemu-io -f raw $disk; read -n 1 -u $COPROC; import $disk; kill $COPROC_PID";
    for script in [guest, "mount $disk used; import ext4"] {
        assert_mentions(&with_a_disk(&pair, script), "is in use");
    }
    assert!(!with_a_disk(&pair, "import ext4; import $disk").contains("is in use"));
}

#[test]
fn a_final_pass_that_finds_nothing_to_write_is_kept_by_the_next_import() {
    let pair = depot().size_bytes(SMALL).start();
    with_a_disk(
        &pair,
        "mount -o ro $disk used; import $disk; umount used; import $disk | grep already
        mount $disk used; touch used/sale; umount used; import $disk",
    );
    assert_eq!(pair.a.copies().len(), 1);
}

#[test]
fn a_write_into_an_import_that_is_being_fetched_overwrites_no_only_instance_of_an_old_sale() {
    for was_level in [true, false] {
        let pair = depot().cuttable().size_bytes(SMALL).config("access = 'shared'").start();
        let record = Record::written(&pair.a, 0..10);
        pair.separate();
        if !was_level {
            Record::written(&pair.a, 10..11);
        }
        wait_for_clients(&pair.a, &[]);
        import(&pair.a, &image(&pair, "new", MIB)).ok();
        pair.limit_resync(PAUSE);
        pair.rejoin("resyncing");
        Record::written(&pair.b, 0..3);
        pair.b.kill();
        pair.b.start();
        pair.wait_for("resyncing");
        let later = Record::written(&pair.b, 3..6);
        pair.separate();
        let whole = Vec::from_iter(pair.b.copies().into_iter().filter(|it| it["complete"] == true));
        assert_eq!(whole.len(), 1, "{:?}", pair.b.copies());
        let file = pair.scratch().join("old.img");
        pair.b.run("export", &["--copy", copy_id(&whole[0]), text(&file)]).ok();
        record.assert_in_image(&file);

        pair.limit_resync(RESUME);
        pair.rejoin("connected");
        pair.assert_level(&later);
        assert!(!was_level || pair.b.copies().len() == 1);
    }
}

#[test]
fn a_write_through_the_peer_after_an_import_leaves_no_copy_that_mixes_both_volumes() {
    assert_an_import_leaves_no_mixed_copy(false);
}

/// The rest of Q481.
#[test]
#[should_panic(expected = "WRONG DATA")]
fn no_copy_mixes_both_volumes_although_the_importer_had_sold_alone() {
    assert_an_import_leaves_no_mixed_copy(true);
}

fn assert_an_import_leaves_no_mixed_copy(sells_alone: bool) {
    let pair = depot().size_bytes(SMALL).config("access = 'shared'").start();
    let first = Record::written(&pair.a, 0..10);
    let old = snapshot(&pair, &pair.b);
    Record::written(&pair.b, 10..11);
    pair.limit_resync(PAUSE);
    pair.b.kill();
    wait_for_clients(&pair.a, &[]);
    pair.a.wait_for("separated");
    if sells_alone {
        Record::written(&pair.a, 11..12);
        wait_for_clients(&pair.a, &[]);
    }
    import(&pair.a, &image(&pair, "new", MIB)).ok();
    if !sells_alone {
        roll_back_store(&pair.b, &old.join("data"));
    }
    pair.b.start();
    pair.wait_for("resyncing");
    let later = Record::written(&pair.b, 0..3);
    pair.limit_resync(RESUME);
    pair.wait_for("connected");
    pair.assert_level(&later);
    wait_until("b has each copy", || pair.b.copies().iter().all(|it| it["complete"] == true));
    let copies = Vec::from_iter(pair.b.copies().into_iter().filter(|it| it["in_flight"] != true));
    assert!(!copies.is_empty());
    for copy in copies {
        let file = pair.scratch().join(copy_id(&copy));
        pair.b.run("export", &["--copy", copy_id(&copy), text(&file)]).ok();
        first.assert_in_image(&file);
    }
}

#[test]
fn after_a_second_promote_diff_shows_every_block_that_differs_on_both_nodes() {
    let pair = depot().size_bytes(SMALL).start();
    let file = image(&pair, "new", MIB);
    import(&pair.a, &file).ok();
    let copies = [0..1, 1024..1280].map(|blocks| {
        Record::written(&pair.a, blocks);
        wait_for_clients(&pair.a, &[]);
        import(&pair.a, &file).json()["copy"].as_str().unwrap().to_owned()
    });
    for copy in copies {
        twinvol_rig::wait_until("b has it", || {
            pair.b.run("promote", &[&copy, "--yes"]).succeeded()
        });
        pair.wait_for("diverged");
        pair.wait_for_replicas();
    }
    for node in pair.nodes() {
        let diff = node.run("diff", &["--json"]).json();
        let shown = [0, 1].map(|it| diff["sides"][it]["changed_blocks"].as_u64().unwrap());
        assert!(shown[0] >= 256, "{shown:?}");
    }
}

#[test]
fn a_short_device_that_shows_no_length_needs_one_and_a_length_that_overrules_is_said_to() {
    let pair = depot().size_bytes(SMALL).start();
    let said = with_a_disk(&pair, "import $disk' --size 16MiB'");
    assert!(!said.contains("cut short"), "{said}");
    let said = with_a_disk(&pair, "head -c 15M ext4 >x; import 'x --size 15MiB'");
    assert_mentions(&said, "its ext4 file system takes 16777216 bytes");
    let said = with_a_disk(&pair, "wipefs -qa $disk; import $disk || import $disk' --size 16MiB'");
    assert_mentions(&said, "if it is whole, pass --size 16777216");
}
