//! Disks that flip bits, fail or hang.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use twinvol_host::disk::Files;
use twinvol_load::Content;
use twinvol_rig::nbd::errno;
use twinvol_rig::{Node, Output, PATIENCE, Pair, Side, wait_until};

use crate::failed_disk::{put_data_in, with_data_in};
use crate::support::*;
use crate::sweeping::with_a_short_log;

const NO_SCRUB: &str = "scrub_per_second = '0'";

#[track_caller]
fn wait_for_repairs(node: &Node, count: u64) {
    node.wait_until("blocks are repaired", PATIENCE, |status| {
        status["repaired_blocks_total"] == count
    });
}

#[test]
fn a_flipped_bit_is_repaired_from_the_peer_when_it_is_read() {
    let pair = depot().cuttable().config(NO_SCRUB).start();
    let record = Record::written(&pair.a, 0..1000);
    rot(&pair.a, &record, 10);
    rot(&pair.b, &record, 20);
    for node in pair.nodes() {
        record.assert_on(node);
        wait_for_repairs(node, 1);
    }
    pair.separate();
    pair.nodes().iter().for_each(|node| record.assert_on(node));
}

#[test]
fn the_warning_about_damage_goes_with_the_disk_and_not_before() {
    wait_for_turn();
    let disk = FaultyDisk::new();
    let pair = with_data_in(depot().config(NO_SCRUB), Side::A, &disk.join("data"));
    let mut record = Record::written(&pair.a, 0..100);
    let damage_is_seen = |record: &Record, repairs| {
        rot(&pair.a, record, 10 + repairs);
        record.assert_on(&pair.a);
        wait_for_repairs(&pair.a, repairs);
        assert_mentions(&pair.a.run("health", &[]).stdout, "damage_seen");
    };
    let fail_and_attach = |record: &mut Record, mend: &dyn Fn()| {
        disk.fail();
        record.write(&pair.b, [0]);
        pair.a.wait_for("failed");
        mend();
        pair.a.run("attach", &[]).ok();
        pair.assert_level(record);
        pair.a.run("health", &[])
    };
    damage_is_seen(&record, 1);
    assert_mentions(&fail_and_attach(&mut record, &|| disk.repair()).stdout, "damage_seen");
    fail_and_attach(&mut record, &|| put_data_in(&pair.a, &pair.scratch().join("new-disk"))).ok();
    damage_is_seen(&record, 2);
}

#[test]
fn the_scrub_repairs_a_flipped_bit_that_nobody_reads() {
    let pair = depot().cuttable().start();
    let record = Record::written(&pair.a, 0..1000);
    pair.b.stop();
    rot(&pair.b, &record, 10);
    rot(&pair.b, &record, 900);
    pair.b.start();
    wait_for_repairs(&pair.b, 2);
    pair.separate();
    record.assert_on(&pair.b);
}

#[test]
fn a_damaged_block_is_eio_if_the_peer_has_no_good_copy_of_that_version() {
    let pair = depot().cuttable().config(NO_SCRUB).start();
    let mut on_a = Record::written(&pair.a, 0..100);
    let assert_eio = |block: u64| {
        let outcome = pair.a.client().read(block * BLOCK, 4096);
        let error = outcome.map(drop).expect_err("damage was served");
        assert_eq!(error.errno(), Some(errno::EIO));
    };
    pair.nodes().iter().for_each(|node| rot(node, &on_a, 10));
    assert_eio(10);
    pair.a.run("verify", &[]).refused();
    on_a.write(&pair.a, [10]);
    pair.assert_level(&on_a);

    pair.separate();
    on_a.write(&pair.a, [19, 20]);
    Record::written(&pair.b, [19, 20]);
    pair.link().heal();
    pair.wait_for_replicas();
    // The replica has that version, and the peer's volume has another.
    rot(&pair.a, &on_a, 19);
    pair.nodes().iter().for_each(|node| rot(node, &on_a, 20));
    assert_eio(20);
    on_a.part(0..20).assert_on(&pair.a);
}

#[test]
fn a_copy_with_a_block_that_no_disk_can_read_says_so_and_the_rest_can_be_saved() {
    let pair = depot().size_bytes(64 * MIB).cuttable().config(NO_SCRUB).start();
    pair.separate();
    Record::written(&pair.a, [0]);
    let on_b = Record::written(&pair.b, 0..20);
    rot(&pair.b, &on_b, 10);
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");

    let status = wait_for_problem(&pair.a, "--zero-unreadable");
    assert_mentions(&pair.a.run("health", &[]).stdout, "copy_unreadable");
    let (copy, image) = (&status["copies"][0], pair.scratch().join("salvage.img"));
    assert_eq!(copy["unreadable_blocks"], 1);
    let salvage = ["--copy", copy_id(copy), text(&image)];
    assert_mentions(&pair.a.run("export", &salvage).refused(), "--zero-unreadable");
    assert!(!image.exists());
    pair.a.run("export", &[&salvage[..], &["--zero-unreadable"]].concat()).ok();
    on_b.without(&[10]).assert_in_image(&image);
}

/// `a` wrote `new` alone, and can no longer read the `lost` blocks of it. Then it dies too.
fn only_these_are_lost(pair: &Pair, mut new: Record, lost: &[u64]) {
    pair.link().heal();
    let status = pair.b.wait_for("connected");
    assert_eq!(status["lost_blocks"], lost.len());
    assert_ne!(status["health"], "ok");

    pair.a.kill();
    new.without(lost).assert_on(&pair.b);
    let mut client = pair.b.client();
    for block in lost {
        let outcome = client.read(block * BLOCK, 4096).map(drop).map_err(|error| error.errno());
        assert_eq!(outcome, Err(Some(errno::EIO)), "block {block} has only an older version here");
    }

    new.write(&pair.b, lost.iter().copied());
    pair.a.start();
    pair.assert_level(&new);
    assert_eq!(pair.nodes().map(|node| node.count("lost_blocks")), [0, 0]);
}

#[test]
fn rotten_blocks_on_the_source_hold_up_nothing_else() {
    let pair = depot().cuttable().config(NO_SCRUB).start();
    let mut record = Record::written(&pair.a, 0..2000);
    pair.separate();
    record.write(&pair.a, 0..2000);
    let lost = Vec::from_iter((7..2000).step_by(100));
    lost.iter().for_each(|&block| rot(&pair.a, &record, block));
    only_these_are_lost(&pair, record, &lost);
}

/// K17.
#[test]
fn the_older_data_of_a_rotten_block_is_a_copy_that_says_what_it_is() {
    let pair = depot().cuttable().config(NO_SCRUB).start();
    let mut record = Record::written(&pair.a, 0..8);
    let older = record.content(5);
    pair.separate();
    record.write(&pair.a, 0..8);
    rot(&pair.a, &record, 5);
    pair.link().heal();
    twinvol_rig::wait_until("both nodes have the copy", || {
        pair.nodes().iter().all(|node| node.status()["copies"][0]["complete"] == true)
    });
    for node in pair.nodes() {
        let status = node.status();
        let copy = &status["copies"][0];
        assert!(copy["under_holes"] == true && copy["in_flight"] == false, "{copy}");
        assert!(open_copy(node, copy).read(5 * BLOCK, 4096).unwrap() == older);
        assert_mentions(&node.run("copies", &[]).ok(), "the older data of 1 block");
        assert_mentions(&node.run("health", &[]).stdout, copy_id(copy));
        node.run("promote", &[copy_id(copy), "--yes"]).refused();
    }
}

#[test]
fn an_unreadable_sector_on_the_source_does_not_take_its_neighbours_with_it() {
    wait_for_turn();
    let disk = ScratchedDisk::new();
    let depot = depot().cuttable().config(NO_SCRUB).config("disk_timeout = '60s'");
    let pair = depot.dir(Side::A, disk.join("a")).start();
    let mut record = Record::written(&pair.a, 0..200);
    pair.separate();
    record.write(&pair.a, 0..200);
    disk.scratch(&record.content(100));
    only_these_are_lost(&pair, record, &[100]);
}

/// T230.
#[test]
fn attach_does_not_write_over_a_sale_whose_head_it_cannot_read() {
    a_sale_outlasts_its_unreadable_head(|pair, disk| {
        // Without a twin it is a store of format 7, in which nothing repeats the head.
        fs::remove_file(disk.join("a").join("log-twin")).unwrap();
        pair.a.run("attach", &[]).refused();
        disk.polish();
        pair.a.run("attach", &[]).ok();
    });
}

#[test]
fn attach_mends_a_sales_unreadable_head_from_its_echo() {
    a_sale_outlasts_its_unreadable_head(|pair, _| drop(pair.a.run("attach", &[]).ok()));
}

fn a_sale_outlasts_its_unreadable_head(attach: impl FnOnce(&Pair, &ScratchedDisk)) {
    wait_for_turn();
    let disk = ScratchedDisk::new();
    let depot = depot().config(NO_SCRUB).config("disk_timeout = '60s'");
    let pair = with_data_in(depot, Side::A, &disk.join("a"));
    wait_for_twins(&pair);
    pair.b.stop();
    let mut client = pair.a.client();
    (1..=3).for_each(|sale| client.write(0, &[sale; 4096]).unwrap());
    disk.drop_out(|| {
        client.write(BLOCK, &[9; 4096]).expect_err("no disk takes it");
        pair.a.wait_for("failed");
    });
    disk.scratch_before(&[3; 4096]);
    attach(&pair, &disk);
    pair.b.start();
    pair.wait_for("connected");
    assert!(pair.a.client().read(0, 4096).unwrap() == [3; 4096]);
}

#[test]
fn a_flipped_bit_in_any_page_of_metadata_is_never_served() {
    let (_disk, pair) = with_a_short_log(Side::B);
    // Two versions of each block, so that a lost record would bring an old one back.
    let mut record = Record::written(&pair.a, 0..256);
    sweep(&pair.b);
    pair.b.stop();
    pair.b.start();
    pair.wait_for("connected");
    record.write(&pair.a, 0..128);
    // Damage to the very last commit cannot be told from a torn write, so it holds nothing we check.
    (0..3).for_each(|_| drop(Record::written(&pair.a, [999])));
    pair.b.kill();
    pair.a.kill();

    let node = &pair.b;
    let sound = pair.scratch().join("sound");
    copy_dir(&data_dir(node), &sound);
    let mut random = fastrand::Rng::with_seed(1);
    let (mut refused, mut survived) = (0, 0);
    for name in store_files() {
        let is_metadata =
            |page: &[u8]| !Content::of_this_process().is_data(page) && page.iter().any(|&b| b != 0);
        let (original, path) = (sound.join(name), data_dir(node).join(name));
        let bytes = fs::read(&original).unwrap();
        for page in random.choose_multiple(pages(&original, is_metadata), 30) {
            let in_use = (page..page + BLOCK)
                .filter(|&at| bytes.get(usize::try_from(at).unwrap()) > Some(&0));
            let offset = random.choice(Vec::from_iter(in_use)).unwrap();
            roll_back_store(node, &sound);
            flip_bit(&path, offset);
            match node.try_start() {
                Err(exit) => {
                    assert_eq!(exit.code(), Some(1), "a crash, not a refusal");
                    refused += 1;
                }
                Ok(()) => {
                    let place = format!("b, with byte {offset} of {} flipped,", path.display());
                    record.assert_in(&mut node.client(), &place);
                    node.kill();
                    survived += 1;
                }
            }
        }
    }
    assert!(refused == 0 && survived > 0, "{refused} refused, {survived} survived");
}

/// Where the commit starts in the log that has this block.
pub(crate) fn head_before(node: &Node, record: &Record, block: u64) -> u64 {
    let log = data_dir(node).join("log");
    let data = pages(&log, |page| page == record.content(block))[0];
    pages(&log, |page| page.starts_with(b"TWNp")).into_iter().rfind(|&it| it < data).unwrap()
}

/// What is ruined in its log is then gone.
pub(crate) fn ruin_echoes(node: &Node) {
    let file = File::options().write(true).open(data_dir(node).join("log-twin")).unwrap();
    let bytes = file.metadata().unwrap().len().saturating_sub(BLOCK);
    file.write_all_at(&vec![0; usize::try_from(bytes).unwrap()], BLOCK).unwrap();
}

#[test]
fn a_damaged_block_of_metadata_costs_no_lone_write_and_is_mended_and_reported() {
    let pair = depot().config("peer_search = '100ms'").start();
    wait_for_twins(&pair);
    pair.b.stop();
    let mut record = Record::default();
    // A superblock, a commit in the log and its parity, and the checkpoint's first frame.
    let places = [
        ("blocks", 1),
        ("log", 0),
        ("log", 1),
        ("checkpoint-b", 0),
        ("log-twin", 0),
        ("checkpoint-b-twin", 0),
    ];
    for (round, (name, block)) in (0..).zip(places) {
        record.write(&pair.a, round * 10..round * 10 + 10);
        wait_for_rest(&pair.a);
        pair.a.kill();
        let first = if name == "log" { head_before(&pair.a, &record, round * 10) } else { 0 };
        flip_bit(&data_dir(&pair.a).join(name), first + block * BLOCK + 20);
        pair.a.start();
        record.assert_on(&pair.a);
        assert_mentions(&pair.a.status()["findings"].to_string(), "damage_seen");
        assert_eq!(
            pair.a.log().matches("1 block(s) of the store's metadata").count() as u64,
            round + 1
        );

        pair.a.stop();
        pair.a.start();
        assert_eq!(pair.a.count("damaged_blocks_total"), 0, "{name} is still damaged");
    }
}

/// K20.
#[test]
fn the_lone_writes_after_a_ruined_commit_can_be_salvaged() {
    let pair = depot().config("peer_search = '100ms'").start();
    pair.b.stop();
    let ruined = Record::written(&pair.a, [999]);
    let record = Record::written(&pair.a, 0..100);
    pair.a.stop();
    ruin_echoes(&pair.a);
    let head = head_before(&pair.a, &ruined, 999);
    for block in [0, 1] {
        flip_bit(&data_dir(&pair.a).join("log"), head + block * BLOCK + 20 + block);
    }
    pair.a.try_start().expect_err("a commit is missing");
    assert_mentions(&pair.a.log_tail(1), "export --salvage");
    let image = pair.scratch().join("salvage.img");
    assert_mentions(&pair.a.run("export", &[text(&image), "--salvage"]).refused(), "incomplete");
    record.assert_in_image(&image);
    let again = pair.a.run("export", &[text(&image), "--salvage", "--overwrite"]);
    assert_mentions(&again.refused(), "replaces no other");
}

/// Calls `check` with each head in a stopped node's log ruined in turn, and a salvage of it in `image`.
fn salvage_around_each_head(node: &Node, image: &Path, mut check: impl FnMut(Output)) {
    ruin_echoes(node);
    let path = data_dir(node).join("log");
    let (log, file) = (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
    let pairs = (0..).step_by(4096).zip(log.windows(8192).step_by(4096));
    for (offset, head) in pairs.filter(|it| it.1.starts_with(b"TWNp")) {
        file.write_all_at(&[7; 8192], offset).unwrap();
        check(node.run("export", &[text(image), "--salvage"]));
        file.write_all_at(head, offset).unwrap();
        let _ = fs::remove_file(image);
    }
}

/// T141. Each sale is made twice, so that no frame has the only one.
#[test]
fn a_salvage_has_the_sales_after_a_ruined_snapshot_or_switch() {
    let pair = depot().config("peer_search = '100ms'").start();
    pair.a.run("snapshot", &["mon"]).ok();
    pair.b.stop();
    Record::written(&pair.a, [100]);
    pair.b.start();
    pair.wait_for("connected");
    (0..2).for_each(|_| pair.a.client().write(0, &[1; 4096]).unwrap());
    assert_each_salvage_has_the_first_block(&pair);
}

fn assert_each_salvage_has_the_first_block(pair: &Pair) {
    pair.b.stop();
    pair.a.stop();
    let image = pair.scratch().join("salvage.img");
    salvage_around_each_head(&pair.b, &image, |outcome| {
        assert!(outcome.code == Some(0) || outcome.stderr.contains("incomplete"), "{outcome:?}");
        let mut sale = [0; 4096];
        File::open(&image).unwrap().read_exact_at(&mut sale, 0).unwrap();
        assert!(sale == [1; 4096], "the image lacks the sale");
    });
}

/// T141. The ruined frame may be the one that has cleared their marks.
#[test]
fn a_salvage_has_the_sales_of_an_earlier_cut() {
    let pair = depot().config("peer_search = '100ms'").start();
    for (seller, other, offset) in [(&pair.b, &pair.a, 0), (&pair.a, &pair.b, BLOCK)] {
        other.stop();
        (0..2).for_each(|_| seller.client().write(offset, &[1; 4096]).unwrap());
        other.start();
        pair.wait_for("connected");
    }
    assert_each_salvage_has_the_first_block(&pair);
}

/// T141.
#[test]
fn a_disk_that_was_never_filled_gives_no_salvage() {
    let pair = depot().config("peer_search = '100ms'").start();
    Record::written(&pair.a, 0..10);
    pair.b.stop();
    pair.a.stop();
    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    fs::create_dir(data_dir(&pair.b)).unwrap();
    pair.b.start();
    pair.b.stop();
    salvage_around_each_head(&pair.b, &pair.scratch().join("salvage.img"), |outcome| {
        assert_mentions(&outcome.refused(), "has yet to be filled");
    });
}

#[test]
fn damage_to_the_last_commit_costs_only_that_block_and_is_reported() {
    // The node rests 50 ms after a commit, and then vouches for it. It must be killed before that.
    // And the memo must not carry that commit, as it would a small one, or the block is simply mended.
    let pair = depot().config("peer_search = '100ms'").config("carry_per_day = '0'").start();
    pair.b.stop();
    let mut record = Record::written(&pair.a, 0..64);
    wait_until("a kill has left the last commit without a voucher", || {
        record.write(&pair.a, 0..64);
        pair.a.kill();
        rot(&pair.a, &record, 63);
        let mut files = Files::open(&data_dir(&pair.a), false).unwrap();
        let looks_torn = twinvol_store::recover(&mut files).unwrap().torn_commits > 0;
        if !looks_torn {
            pair.a.start();
        }
        looks_torn
    });
    let image = pair.scratch().join("salvage.img");
    pair.a.run("export", &[text(&image), "--zero-unreadable", "--cold"]).ok();
    record.without(&[63]).assert_in_image(&image);

    pair.a.start();
    let status = pair.a.status();
    assert_eq!(status["lost_blocks"], 1);
    assert_mentions(&status["findings"].to_string(), "blocks_lost");
    record.without(&[63]).assert_on(&pair.a);
    assert_eq!(pair.a.client().read(63 * BLOCK, 4096).unwrap_err().errno(), Some(errno::EIO));
    record.write(&pair.a, [63]);
    pair.b.start();
    pair.assert_level(&record);
}

/// L21. A reply waits for the standby's memo too, which therefore names that commit.
#[test]
fn damage_to_the_standbys_last_commit_costs_only_that_block() {
    let pair = depot().config("peer_search = '100ms'").start();
    let (mut record, mut tried) = (Record::written(&pair.a, 0..64), 0);
    wait_until("five kills have left the last commit without a voucher", || {
        record.write(&pair.a, 0..64);
        pair.pause();
        pair.nodes().iter().for_each(|node| node.kill());
        rot(&pair.b, &record, 63);
        let mut files = Files::open(&data_dir(&pair.b), false).unwrap();
        tried += u32::from(twinvol_store::recover(&mut files).unwrap().torn_commits > 0);
        pair.b.start();
        let _an_error_is_right = record.try_read(&mut pair.b.reader(), 0..64, "the standby");
        pair.a.start();
        pair.wait_for("connected");
        tried == 5
    });
}

#[test]
fn a_disk_that_fails_is_left_out_until_it_is_repaired_and_its_node_restarted() {
    wait_for_turn();
    let disk = FaultyDisk::new();
    let pair = crate::failed_disk::with_data_in(depot(), Side::A, &disk.join("data"));
    is_left_out_until_repaired(&pair, &disk, |record| {
        record.write(&pair.a, 1000..1100);
        record.part(1000..1100).assert_on(&pair.a);
    });
}

#[test]
fn with_the_whole_directory_on_that_disk_its_clients_read_through_the_peer_and_cannot_write() {
    wait_for_turn();
    let disk = FaultyDisk::new();
    let pair = depot().dir(Side::A, disk.join("a")).start();
    is_left_out_until_repaired(&pair, &disk, |record| {
        record.write(&pair.b, 1000..1100);
        let error = record.try_write(&mut pair.a.client(), 1000..1100).unwrap_err();
        assert_eq!(error.errno(), Some(5), "{error:?}");
        record.part(1000..1100).assert_on(&pair.a);
    });
}

fn is_left_out_until_repaired(pair: &Pair, disk: &FaultyDisk, meanwhile: impl Fn(&mut Record)) {
    let mut record = Record::written(&pair.a, 0..1000);
    let load = Load::start(&pair.b, &record, 0..1000);
    disk.fail();
    pair.a.wait_for("failed");
    load.assert_advancing();
    assert_eq!(pair.b.state(), "separated");
    meanwhile(&mut record);

    pair.a.kill();
    disk.repair();
    pair.a.start();
    load.finish(&mut record);
    pair.assert_level(&record);
}

#[test]
fn a_disk_that_hangs_takes_its_node_out_until_it_moves_again() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let pair = depot().dir(Side::A, disk.join("a")).start();
    let mut record = Record::written(&pair.a, 0..1000);
    let load = Load::start(&pair.b, &record, 0..1000);
    let hang = disk.hang();
    pair.b.wait_for("separated");
    load.assert_advancing();
    drop(hang);
    pair.wait_for("connected");
    load.finish(&mut record);
    pair.assert_level(&record);
}

#[test]
fn a_disk_that_hangs_with_no_peer_in_reach_gives_errors_after_the_limit_until_it_moves_again() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let pair = depot().config("last_disk_timeout = '7s'").dir(Side::A, disk.join("a")).start();
    pair.b.kill();
    let mut client = pair.a.client();
    client.write(0, &[1; 4096]).unwrap();
    let (hang, began) = (disk.hang(), std::time::Instant::now());
    let error = client.write(4096, &[2; 4096]).unwrap_err();
    assert!(began.elapsed().as_secs() >= 7, "{:?}", began.elapsed());
    assert_eq!(error.errno(), Some(5), "{error:?}");
    twinvol_rig::wait_until("the log says why", || pair.a.log().contains("stopped answering"));
    drop(hang);
    pair.a.wait_for("separated");
    client.write(4096, &[3; 4096]).unwrap();
}

/// A node that slept in the kernel could not say so, and a disk that was only slow would cost it the link.
#[test]
fn a_disk_that_hangs_under_hundreds_of_reads_does_not_stop_its_nodes_loop() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let pair = depot().dir(Side::A, disk.join("a")).start();
    // Neighbours end up far apart, so that `verify` needs a read for each.
    let record = Record::written(&pair.a, (0..4096).map(|n| n * 67 % 4096));
    disk.drop_cache();
    let hang = disk.hang();
    pair.b.run("verify", &[]).refused();
    pair.a.wait_for("failed");
    drop(hang);
    pair.wait_for("connected");
    pair.assert_level(&record);
}

#[test]
fn a_salvage_around_a_ruined_merge_has_both_sides_sales_or_says_that_it_may_not() {
    let pair = depot().config("peer_search = '100ms'").start();
    let [_, on_b] = diverge_by_turns(&pair, 0..10, 100..110);
    resolve(&pair.a, "a", &["--merge"]).ok();
    pair.wait_for("connected");
    Record::written(&pair.a, [200]);
    pair.b.stop();
    pair.a.stop();
    let image = pair.scratch().join("salvage.img");
    salvage_around_each_head(&pair.a, &image, |outcome| {
        let mut sale = [0; 4096];
        File::open(&image).unwrap().read_exact_at(&mut sale, 100 * BLOCK).unwrap();
        assert!(sale[..] == on_b.content(100) || outcome.stderr.contains("a merge"), "{outcome:?}");
        assert!(sale[..] == on_b.content(100) || outcome.code == Some(1), "{outcome:?}");
    });
    pair.b.run("export", &[text(&image), "--cold"]).ok();
    on_b.assert_in_image(&image);
}

/// Open. A checksum has 32 bits.
#[test]
#[should_panic(expected = "the damage is served as data")]
fn damage_that_keeps_a_blocks_checksum_is_not_served() {
    let [written, damaged] = crate::overtaken::pages_with_one_checksum();
    let pair = depot().config(NO_SCRUB).start();
    pair.a.client().write(0, &written).unwrap();
    pair.b.stop();
    sweep(&pair.a);
    for path in ["log", "blocks"].map(|name| data_dir(&pair.a).join(name)) {
        let file = File::options().write(true).open(&path).unwrap();
        for offset in pages(&path, |page| page == written) {
            file.write_all_at(&damaged, offset).unwrap();
        }
        file.sync_all().unwrap();
    }
    let read = pair.a.reader().read(0, 4096);
    assert!(!read.is_ok_and(|it| it == damaged), "the damage is served as data");
}
