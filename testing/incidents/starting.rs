//! A node starts, and stays up, whatever has become of the things around it.

use std::fs;
use std::io::Read;
use std::net::TcpListener;
use std::os::unix::fs::symlink;
use std::process::Stdio;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::{Pid, Signal, kill_process};
use twinvol_rig::nbd::Address;
use twinvol_rig::{Link, Node, PATIENCE, Pair, run, unused_address, wait_until};

use crate::failed_disk::put_data_in;
use crate::support::*;

#[track_caller]
fn wait_until_listening(node: &Node, is_listening: bool) {
    node.wait_until("its ports", PATIENCE, |status| {
        status["findings"].to_string().contains("NOT_LISTENING") != is_listening
    });
}

#[test]
fn a_node_restarts_and_sells_while_its_address_has_gone_with_the_fibre() {
    let pair = depot().cuttable().start();
    let address = format!("{}/24", Link::HOSTS[0]);
    let ip =
        |verb| run(pair.a.command("ip").args(["address", verb, &address, "dev", "fibre"])).ok();
    ip("del");
    pair.a.kill();
    pair.a.start();
    let record = Record::written(&pair.a, 0..10);

    ip("add");
    pair.a.dial(&Address::Tcp(pair.a.settings.listen.clone()), PATIENCE).unwrap();
    pair.assert_level(&record);
}

#[test]
fn names_that_cannot_be_looked_up_stop_no_start() {
    // There is no name server in the nodes' rooms.
    let pair = depot().cuttable().init();
    pair.a.configure("listen = 'a.invalid:7788'\nhttp = 'a.invalid:80'\nadmin = 'a.invalid:81'");
    pair.start();
    pair.wait_for("connected");
    wait_until_listening(&pair.a, false);
    pair.assert_level(&Record::written(&pair.a, 0..10));
}

#[test]
fn ports_that_are_taken_stop_no_start_and_are_opened_once_they_are_free() {
    let pair = depot().http().init();
    let admin = unused_address();
    pair.a.configure(&format!("admin = '{admin}'"));
    let ports = [&pair.a.settings.listen, pair.a.settings.http.as_ref().unwrap(), &admin];
    let squatters = ports.map(|port| TcpListener::bind(port).unwrap());
    pair.start();
    pair.assert_level(&Record::written(&pair.a, 0..10));
    let health = pair.a.run("health", &[]);
    assert_mentions(&health.stdout, "not_listening");
    assert_eq!(health.code, Some(1));

    drop(squatters);
    wait_until_listening(&pair.a, true);
    assert_mentions(&http_get(&pair.a, "/metrics"), "twinvol_");
    for port in ports {
        pair.a.dial(&Address::Tcp(port.clone()), PATIENCE).unwrap();
    }
}

#[test]
fn a_hang_up_does_not_end_the_daemon() {
    let pair = depot().start();
    let (mut record, mut client) = (Record::default(), pair.a.client());
    let pid = Pid::from_raw(pair.a.pid().unwrap().cast_signed()).unwrap();
    kill_process(pid, Signal::HUP).unwrap();
    record.try_write(&mut client, 0..10).unwrap();
    pair.assert_level(&record);
    pair.a.stop();
}

#[test]
fn a_store_of_format_3_is_refused_untouched_with_the_way_forward() {
    let pair = depot().init();
    // Each file's blocks, without their trailing zeros.
    let packed: [Vec<Vec<u8>>; 3] =
        postcard::from_bytes(include_bytes!("../../crates/store/fixtures/format-3.bin")).unwrap();
    let paths = ["blocks", "checkpoint-a", "checkpoint-b"].map(|it| data_dir(&pair.a).join(it));
    let pad = |block: Vec<u8>| block.into_iter().chain(std::iter::repeat(0)).take(4096);
    for (path, blocks) in paths.iter().zip(packed) {
        fs::write(path, Vec::from_iter(blocks.into_iter().flat_map(pad))).unwrap();
    }
    let contents = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let before = contents();

    let image = pair.scratch().join("image");
    for refusal in [pair.a.run("serve", &[]), pair.a.run("export", &[text(&image)])] {
        let refusal = refusal.refused();
        for wanted in ["intact", "format 3", "put the older twinvol back", "upgrading"] {
            assert_mentions(&refusal, wanted);
        }
    }
    assert!(contents() == before, "the files were changed");
}

/// Moves a's directory, with its sockets, to `disk`. Its data stays on a disk with room.
fn with_directory_on(disk: &Mount) -> Pair {
    let pair = depot().init();
    let (dir, data) = (&pair.a.settings.dir, pair.scratch().join("data"));
    let Address::Unix(socket) = &pair.a.settings.nbd else { unreachable!() };
    pair.a.configure("nbd = 'unix:nbd'");
    symlink(dir.join("nbd"), socket).unwrap();
    fs::rename(data_dir(&pair.a), &data).unwrap();
    put_data_in(&pair.a, &data);
    tool("mv", &[text(dir), text(&disk.join("a"))]);
    symlink(disk.join("a"), dir).unwrap();
    pair.start();
    pair.wait_for("connected");
    pair
}

/// As a log does that runs away, but quickly.
fn fill_to_the_last_block(disk: &Mount) {
    let mut options = fs::OpenOptions::new();
    let file = options.append(true).create(true).open(disk.join("ballast")).unwrap();
    for bytes in [MIB, BLOCK] {
        let end = || file.metadata().unwrap().len();
        while fallocate(&file, FallocateFlags::empty(), end(), bytes).is_ok() {}
    }
    assert!(fs::File::create(disk.join("empty")).is_err());
}

#[test]
fn a_node_restarts_and_sells_while_the_xfs_with_its_directory_is_full() {
    wait_for_turn();
    let disk = Mount::small_xfs(320 * MIB);
    let pair = with_directory_on(&disk);
    let mut record = Record::written(&pair.a, 0..10);
    fill_to_the_last_block(&disk);
    for end in [Node::stop, Node::kill, Node::stop] {
        end(&pair.a);
        // A start makes a new one if a hung disk holds on to the last daemon.
        fs::remove_file(pair.a.settings.dir.join("lock")).unwrap();
        fill_to_the_last_block(&disk);
        pair.a.start();
        record.write(&pair.a, 5..15);
        pair.assert_level(&record);
    }
}

#[test]
fn without_its_ballast_it_mirrors_and_makes_its_sockets_once_there_is_room() {
    wait_for_turn();
    let disk = Mount::small_xfs(320 * MIB);
    let pair = with_directory_on(&disk);
    pair.a.stop();
    let _ = fs::write(disk.join("a/ballast"), "");
    fill_to_the_last_block(&disk);
    let mut record = Record::written(&pair.b, 0..10);
    pair.a.spawn();
    pair.b.wait_for("connected");
    assert_mentions(&pair.a.log(), "make room on that disk");

    disk.make_room();
    wait_until("it has made both", || pair.a.log().matches(" listening on /").count() == 2);
    record.write(&pair.a, 5..15);
    pair.assert_level(&record);
}

#[test]
fn an_export_of_a_stopped_node_gives_way_to_its_daemon() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..4000);
    pair.a.run("snapshot", &["mon"]).ok();
    pair.a.stop();
    let mut export = pair.a.twinvol("export");
    export.args(["--snapshot", "mon", "-"]).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut export = export.spawn().unwrap();
    export.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    pair.a.start();
    pair.assert_level(&record);
    let ended = export.wait_with_output().unwrap();
    assert_eq!(ended.status.code(), Some(1));
    assert_mentions(&String::from_utf8_lossy(&ended.stderr), "the daemon is starting");
}

/// U7. `a` is stopped, and its store is damaged. The blocks lie apart, so the export waits for its pipe.
fn assert_a_salvage_outlasts_further_starts(pair: &Pair, record: &Record, advice: &str) {
    pair.a.try_start().expect_err("its store is damaged");
    assert_mentions(&pair.a.log_tail(1), advice);
    let mut export = pair.a.twinvol("export");
    export.args(["-", "--salvage"]).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut export = export.spawn().unwrap();
    let (mut output, mut bytes) = (export.stdout.take().unwrap(), vec![0]);
    output.read_exact(&mut bytes).unwrap();
    pair.a.try_start().expect_err("its store is still damaged");
    // The refill need not wait for the export.
    fs::rename(data_dir(&pair.a), pair.scratch().join("kept")).unwrap();
    pair.a.start();
    pair.wait_for("connected");
    output.read_to_end(&mut bytes).unwrap();
    let ended = export.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(said.contains("Sent "), "it gave way to a start that was refused: {said}");
    assert_eq!(ended.status.success(), !said.contains("incomplete"), "{said}");
    let image = pair.scratch().join("rescue.img");
    fs::write(&image, bytes).unwrap();
    record.assert_in_image(&image);
}

#[test]
fn a_salvage_of_a_damaged_log_finishes_beside_further_starts() {
    let pair = depot().size_bytes(64 * MIB).start();
    wait_for_twins(&pair);
    let ruined = Record::written(&pair.a, [1]);
    let record = Record::written(&pair.a, (0..10_000).step_by(100));
    pair.a.stop();
    crate::damage::ruin_echoes(&pair.a);
    let head = crate::damage::head_before(&pair.a, &ruined, 1);
    (0..2).for_each(|it| flip_bit(&data_dir(&pair.a).join("log"), head + it * BLOCK + 20 + it));
    assert_a_salvage_outlasts_further_starts(&pair, &record, "export --salvage");
}

/// Such a store opens for an export, and is refused only by a start.
#[test]
fn a_salvage_of_a_file_that_is_cut_short_finishes_beside_further_starts() {
    let pair = depot().size_bytes(64 * MIB).start();
    Record::written(&pair.a, 1000..3000);
    sweep(&pair.a);
    let record = Record::written(&pair.a, (0..1000).step_by(100));
    pair.a.stop();
    let blocks = fs::File::options().write(true).open(data_dir(&pair.a).join("blocks")).unwrap();
    blocks.set_len(16 * BLOCK).unwrap();
    assert_a_salvage_outlasts_further_starts(&pair, &record, "export --zero-unreadable");
}

#[test]
fn a_salvage_of_a_sound_store_gives_way_to_its_daemon() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..4000);
    pair.a.stop();
    let mut export = pair.a.twinvol("export");
    let mut export = export.args(["-", "--salvage"]).stdout(Stdio::piped()).spawn().unwrap();
    export.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    pair.a.start();
    pair.assert_level(&record);
    assert_eq!(export.wait().unwrap().code(), Some(1));
}
