//! K20: one bad stretch of 1 MiB, anywhere in a node's files, costs at most the data in it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use twinvol_rig::{Node, Pair, Side};

use crate::failed_disk::with_data_in;
use crate::support::*;

/// Returns what it held.
fn ruin(path: &Path, offset: u64, byte: u8) -> Vec<u8> {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let bytes = file.metadata().unwrap().len().saturating_sub(offset).min(MIB);
    let mut held = vec![0; usize::try_from(bytes).unwrap()];
    file.read_exact_at(&mut held, offset).unwrap();
    file.write_all_at(&vec![byte; held.len()], offset).unwrap();
    held
}

/// The memo carries no commit, or it would simply mend the last ones.
fn depot_with_a_map() -> Pair {
    let pair = depot().config("peer_search = '100ms'").config("carry_per_day = '0'").start();
    wait_for_twins(&pair);
    pair
}

/// Each block has its last write, or gives an error if that lay in the stretch. Returns how many do.
fn count_lost(node: &Node, record: &Record, held: &[u8], place: &str) -> usize {
    let mut client = node.reader();
    let is_lost = |&block: &u64| match client.read(block * BLOCK, 4096) {
        Ok(data) => {
            assert!(data == record.content(block), "{place}: block {block} has other data");
            false
        }
        Err(_) => {
            assert!(held.chunks(4096).any(|it| it == record.content(block)), "{place}: {block}");
            true
        }
    };
    (0..400).filter(is_lost).count()
}

#[test]
fn a_lone_node_starts_and_has_all_but_the_data_of_any_bad_stretch() {
    let pair = depot_with_a_map();
    let mut record = Record::written(&pair.a, 0..400);
    sweep(&pair.a);
    pair.b.stop();
    (200..400).for_each(|block| record.write(&pair.a, [block]));
    pair.a.kill();

    let (node, sound, mut lost) = (&pair.a, pair.scratch().join("sound"), 0);
    copy_dir(&node.settings.dir, &sound);
    for name in store_files() {
        let used = pages(&sound.join("data").join(name), |page| page.iter().any(|&it| it != 0));
        let mut starts = Vec::from_iter(used.into_iter().map(|it| it / (MIB / 2) * (MIB / 2)));
        starts.dedup();
        for (offset, byte) in starts.into_iter().zip([0, 0xd5].into_iter().cycle()) {
            roll_back_store(node, &sound.join("data"));
            roll_back_memo(node, &sound.join("memo"));
            let held = ruin(&data_dir(node).join(name), offset, byte);
            node.start();
            lost += count_lost(node, &record, &held, &format!("{name} at {offset}"));
            node.kill();
        }
    }
    assert!(lost >= 400, "only {lost} blocks were struck");
}

#[test]
fn the_last_sales_in_a_bad_stretch_are_mended_from_the_other_node() {
    let pair = depot_with_a_map();
    let mut record = Record::written(&pair.a, 0..400);
    for (node, byte) in [(&pair.a, 0), (&pair.b, 0xd5)] {
        (0..400).for_each(|block| record.write(&pair.a, [block]));
        pair.nodes().into_iter().for_each(Node::kill);
        let log = data_dir(node).join("log");
        let last = pages(&log, |page| page == record.content(399))[0];
        ruin(&log, last.saturating_sub(MIB / 2), byte);
        pair.start();
        pair.wait_for("connected");
        pair.a.run("verify", &[]).ok();
        assert_mentions(&node.status()["findings"].to_string(), "damage_seen");
        assert_eq!(node.status()["losses"], serde_json::json!([]));
        pair.assert_level(&record);
    }
}

#[test]
fn a_ruined_file_beside_the_store_stops_no_start() {
    let pair = depot_with_a_map();
    let record = Record::written(&pair.a, 0..400);
    for (name, byte) in ["memo", "memo-stamp", "memo-echo", "audit.log", "audited"]
        .into_iter()
        .flat_map(|it| [(it, 0), (it, 0xd5)])
    {
        pair.a.kill();
        ruin(&pair.a.settings.dir.join(name), 0, byte);
        pair.a.start();
        record.assert_in(&mut pair.a.reader(), name);
    }
}

#[test]
fn a_node_that_has_lost_its_twin_files_makes_them_again() {
    let pair = depot_with_a_map();
    let record = Record::written(&pair.a, 0..400);
    pair.a.stop();
    store_files().filter(|it| it.ends_with("-twin")).for_each(|name| {
        fs::remove_file(data_dir(&pair.a).join(name)).unwrap();
    });
    pair.a.start();
    wait_for_twins(&pair);
    pair.assert_level(&record);
}

/// As a bad sector would, which leaves the file's time.
fn ruin_unseen(path: &Path, offset: u64, byte: u8) {
    let time = path.metadata().unwrap().modified().unwrap();
    ruin(path, offset, byte);
    File::open(path).unwrap().set_modified(time).unwrap();
}

#[test]
fn a_node_starts_although_its_settings_or_its_key_are_ruined() {
    let pair = depot_with_a_map();
    pair.a.run("set", &["hold_grace=7s"]).ok();
    let files = ["key", "twinvol.toml"].map(|name| pair.a.settings.dir.join(name));
    let sound = files.each_ref().map(|it| fs::read(it).unwrap());
    for (offset, byte) in [(0, 0), (2 * BLOCK, 0xd5), (BLOCK, b'x')] {
        pair.a.stop();
        files.iter().for_each(|it| ruin_unseen(it, 0, byte));
        ruin(&pair.a.settings.dir.join("key-spare"), offset, byte);
        assert!(pair.a.try_start().is_ok(), "it does not start");
        pair.wait_for("connected");
        assert!(files.each_ref().map(|it| fs::read(it).unwrap()) == sound);
    }
}

/// Where each block of a file lies on its device, as `filefrag` says.
fn sectors(path: &Path) -> BTreeMap<u64, u64> {
    let listing = tool("filefrag", &["-e", "-b4096", text(path)]);
    let extents = listing.lines().filter_map(|line| {
        let numbers = line.split([':', '.']).filter(|it| !it.is_empty()).take(4);
        let numbers: Vec<u64> = numbers.map(|it| it.trim().parse().ok()).collect::<Option<_>>()?;
        let [_, first, last, place] = numbers[..] else { return None };
        Some((first..=last).zip(place..))
    });
    extents.flatten().collect()
}

#[track_caller]
fn assert_twins_lie_apart(node: &Node) {
    let sectors = |name: &str| sectors(&data_dir(node).join(name));
    for name in ["checkpoint-a", "checkpoint-b", "map"] {
        let (main, twin) = (sectors(name), sectors(&format!("{name}-twin")));
        let distances = main.iter().filter_map(|(at, it)| Some(it.abs_diff(*twin.get(at)?)));
        let least = distances.min().unwrap();
        assert!(least > MIB / BLOCK, "a block of {name} is {least} from its twin");
    }
    let (log, ring) = (sectors("log"), sectors("log-twin"));
    let log = std::collections::BTreeSet::from_iter(log.into_values());
    for (block, place) in &ring {
        let near = log.range(place.saturating_sub(MIB / BLOCK)..=place + MIB / BLOCK).next();
        assert!(near.is_none(), "block {block} of the ring is near the log");
    }
    let superblocks = sectors("blocks").into_values().take(2);
    assert!(superblocks.into_iter().all(|it| it.abs_diff(ring[&0]) > MIB / BLOCK));
}

/// U52. First as the files grow, and then after a copy that has put each block right beside its twin.
fn twins_lie_apart_on(disk: &Mount) {
    let pair = with_data_in(depot(), Side::A, &disk.join("a"));
    wait_for_twins(&pair);
    let record = Record::written(&pair.a, 0..4000);
    sweep(&pair.a);
    pair.a.stop();
    assert_twins_lie_apart(&pair.a);

    let (data, original) = (disk.join("a"), pair.scratch().join("original"));
    copy_dir(&data, &original);
    for name in store_files() {
        File::create(data.join(name)).unwrap();
    }
    let files = Vec::from_iter(store_files().map(|name| {
        let to = File::options().write(true).open(data.join(name)).unwrap();
        (fs::read(original.join(name)).unwrap(), to)
    }));
    let longest = files.iter().map(|it| it.0.len()).max().unwrap();
    for offset in (0..longest).step_by(256 << 10) {
        for (bytes, to) in files.iter().filter(|it| offset < it.0.len()) {
            let piece = &bytes[offset..bytes.len().min(offset + (256 << 10))];
            let mode = rustix::fs::FallocateFlags::empty();
            rustix::fs::fallocate(to, mode, offset as u64, piece.len() as u64).unwrap();
            to.write_all_at(piece, offset as u64).unwrap();
        }
    }
    files.into_iter().for_each(|it| it.1.sync_all().unwrap());
    pair.a.start();
    pair.wait_for("connected");
    pair.a.stop();
    assert_twins_lie_apart(&pair.a);
    let read = |name| fs::read(data.join(name)).unwrap();
    assert!(read("map") == read("map-twin"), "a move has changed the map's twin");
    pair.a.start();
    record.assert_on(&pair.a);
    assert_eq!(pair.a.count("damaged_blocks_total"), 0);
}

#[test]
fn a_record_and_its_twin_lie_over_a_stretch_apart_on_ext4() {
    twins_lie_apart_on(&Mount::small(400 * MIB));
}

/// It hands out a freed block again at once.
#[test]
fn a_record_and_its_twin_lie_over_a_stretch_apart_on_ext4_without_a_journal() {
    let image = tempfile::NamedTempFile::with_prefix("twinvol-image-").unwrap();
    tool("mkfs.ext4", &["-q", "-b", "4096", "-O", "^has_journal", text(image.path()), "400M"]);
    twins_lie_apart_on(&Mount::new(image.path()));
}

#[test]
fn a_record_and_its_twin_lie_over_a_stretch_apart_on_xfs() {
    twins_lie_apart_on(&Mount::small_xfs(400 * MIB));
}

#[test]
fn a_record_and_its_twin_lie_over_a_stretch_apart_on_btrfs() {
    twins_lie_apart_on(&Mount::small_btrfs(400 * MIB));
}

#[test]
fn a_spare_never_undoes_an_edit_of_the_settings() {
    let pair = depot_with_a_map();
    let file = pair.a.settings.dir.join("twinvol.toml");
    pair.a.stop();
    fs::write(&file, fs::read(&file).unwrap()).unwrap();
    ruin_unseen(&file, 0, 0);
    assert!(pair.a.try_start().is_err());
    assert_mentions(&pair.a.log(), "twinvol.toml");
}

/// As when `fsck` has moved it to `lost+found`.
#[test]
fn a_store_that_lacks_a_file_is_refused_with_the_reason_and_salvaged_if_it_can_do_without() {
    let pair = depot_with_a_map();
    let record = Record::written(&pair.b, 0..10);
    pair.nodes().iter().for_each(|node| node.stop());
    for name in ["log", "map", "more-blocks"] {
        let (path, aside) = (data_dir(&pair.b).join(name), pair.scratch().join(name));
        std::fs::rename(&path, &aside).unwrap();
        assert_mentions(&pair.b.run("serve", &[]).stderr, "lacks the file");
        let image = pair.scratch().join(format!("{name}.img"));
        let salvage = pair.b.run("export", &[text(&image), "--salvage"]);
        match name {
            "log" => assert_mentions(&salvage.stderr, "lacks the file"),
            _ => record.assert_in_image(&image),
        }
        std::fs::rename(aside, path).unwrap();
    }
}

/// Open: U52's rest. `mkfs` lays each file right after the one before it, by their names.
#[test]
#[should_panic(expected = "the ring is near the log")]
fn a_record_and_its_twin_lie_apart_on_a_full_disk() {
    let pair = depot_with_a_map();
    Record::written(&pair.a, 0..100);
    pair.nodes().iter().for_each(|node| node.stop());
    let [tree, image] = ["tree", "image"].map(|it| pair.scratch().join(it));
    fs::create_dir(&tree).unwrap();
    fs::rename(data_dir(&pair.a), tree.join("a")).unwrap();
    tool("mkfs.ext4", &["-q", "-b", "4096", "-d", text(&tree), text(&image), "200M"]);
    let disk = Mount::new(&image);
    std::os::unix::fs::symlink(disk.join("a"), data_dir(&pair.a)).unwrap();
    disk.fill_but_for(MIB);
    pair.a.start();
    pair.a.kill();
    let [log, ring] = ["log", "log-twin"].map(|name| sectors(&disk.join("a").join(name)));
    let is_near = |place: &u64| log.values().any(|it| it.abs_diff(*place) <= MIB / BLOCK);
    assert!(!ring.values().any(is_near), "the ring is near the log");
}
