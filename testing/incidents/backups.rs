//! Backups by other programs: from the export `NAME@now`, and through a pipe. And whose go on in a cut.

use std::fs;
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Stdio;

use twinvol_rig::nbd::{self, Client, Uri, errno};
use twinvol_rig::{Builder, Node, Output, PATIENCE, Pair, Side, wait_until};

use crate::failed_disk::with_data_in;
use crate::support::*;

const SIZE: u64 = 64 * MIB;

fn small() -> Builder {
    depot().size_bytes(SIZE)
}

fn held_by_a() -> (Pair, Record, Client) {
    let pair = small().cuttable().config("access = 'exclusive'").start();
    let (mut record, mut client) = (Record::default(), pair.a.client());
    record.try_write(&mut client, 0..10).unwrap();
    (pair, record, client)
}

fn now_uri(node: &Node) -> Uri {
    node.status()["backup_uri"].as_str().unwrap().parse().unwrap()
}

#[track_caller]
pub(crate) fn open_now(node: &Node) -> Result<Client, String> {
    node.connect(&now_uri(node), PATIENCE).map_err(|error| match error {
        nbd::Error::Refused { message, .. } => message,
        error => panic!("it neither opened nor refused: {error}"),
    })
}

/// Runs in the scratch directory, where `tv_export` is `twinvol export` of this node.
fn shell(pair: &Pair, node: &Node, script: &str) -> Output {
    let export = format!("tv_export() {{ {BINARY} export {} \"$@\"; }}", text(&node.settings.dir));
    let mut command = node.command("bash");
    command.args(["-eo", "pipefail", "-c", &format!("{export}\n{script}")]);
    twinvol_rig::run(command.current_dir(pair.scratch()))
}

#[track_caller]
fn assert_backs_up(pair: &Pair, node: &Node, record: &Record) {
    let script =
        "echo old >night.img; tv_export night.img --overwrite; tv_export - | cat >piped.img";
    shell(pair, node, script).ok();
    record.assert_in_image(&pair.scratch().join("night.img"));
    record.assert_in_image(&pair.scratch().join("piped.img"));
    record.assert_in(&mut open_now(node).unwrap(), "the volume as of now");
}

#[track_caller]
fn assert_makes_no_backup(pair: &Pair, node: &Node, reason: &str) {
    assert_replaces_no_backup(pair, node, reason);
    assert_mentions(&shell(pair, node, "tv_export new.img").refused(), reason);
    assert!(!pair.scratch().join("new.img").exists());
    assert_mentions(&shell(pair, node, "tv_export - | cat >piped.img").refused(), "--salvage");
    assert_eq!(fs::read(pair.scratch().join("piped.img")).unwrap(), b"");
}

/// `is_in_use`: its client is still there. Otherwise the other node may have taken over.
#[track_caller]
fn assert_gives_only_new_files(pair: &Pair, node: &Node, record: &Record, is_in_use: bool) {
    if !is_in_use {
        twinvol_rig::wait_until("its client has left", || node.count("writing_clients") == 0);
    }
    assert_replaces_no_backup(pair, node, "may have newer writes");
    for export in ["tv_export own.img", "tv_export - | cat >own.img"] {
        let exported = shell(pair, node, &format!("rm -f own.img; {export}"));
        assert_mentions(&exported.stderr, "warning: this node is not mirroring");
        match is_in_use {
            true => drop(exported.ok()),
            false => assert_mentions(&exported.refused(), "the image is written"),
        }
        record.assert_in_image(&pair.scratch().join("own.img"));
    }
}

#[track_caller]
fn assert_replaces_no_backup(pair: &Pair, node: &Node, reason: &str) {
    let kept = shell(pair, node, "echo newer >night.img; tv_export night.img --overwrite");
    assert_mentions(&kept.refused(), reason);
    assert_eq!(fs::read(pair.scratch().join("night.img")).unwrap(), b"newer\n");
    if node.is_running() {
        assert_mentions(&open_now(node).map(drop).unwrap_err(), reason);
        let status = node.run("status", &[]).ok();
        assert_mentions(&Vec::from_iter(status.split_whitespace()).join(" "), reason);
    }
}

#[test]
fn in_a_cut_only_the_holders_backups_go_on_even_if_the_standby_takes_over() {
    for side in [Side::A, Side::B] {
        let pair = small().cuttable().config("access = 'exclusive'").start();
        let (holder, standby) = (pair.node(side), pair.node(side.other()));
        let (mut old, mut first) = (Record::default(), standby.client());
        old.try_write(&mut first, 0..10).unwrap();
        first.disconnect().unwrap();
        let (mut record, mut client) = (old.clone(), holder.client());
        wait_for_holders(standby, &[side.name()]);
        assert_backs_up(&pair, standby, &record);

        pair.separate();
        assert_backs_up(&pair, holder, &record);
        record.try_write(&mut client, 0..20).unwrap();
        assert_backs_up(&pair, holder, &record);
        assert_makes_no_backup(&pair, standby, "may have newer writes");
        for script in
            ["tv_export - --salvage | cat >old.img", "rm old.img; tv_export old.img --salvage"]
        {
            assert_mentions(&shell(&pair, standby, script).stderr, "warning");
            old.assert_in_image(&pair.scratch().join("old.img"));
        }
        let listing = shell(&pair, standby, &format!("nbdinfo --list '{}'", standby.uri()));
        assert_mentions(&listing.ok(), "@now");

        let mut rival = standby.client();
        let mut rivals = old.clone();
        rivals.try_write(&mut rival, 5..6).unwrap();
        assert_gives_only_new_files(&pair, standby, &rivals, true);
        pair.rejoin("diverged");
        assert_gives_only_new_files(&pair, standby, &rivals, true);
        assert_backs_up(&pair, holder, &record);

        // The sales may have moved, and the earlier ones are on both disks.
        pair.wait_for_replicas();
        client.disconnect().unwrap();
        wait_for_holders(holder, &[side.other().name()]);
        assert_makes_no_backup(&pair, holder, "may have newer writes");
    }
}

#[test]
fn in_a_cut_a_shared_volume_is_backed_up_by_the_node_that_wrote_last_before_it() {
    let pair = small().cuttable().start();
    let mut record = Record::written(&pair.a, 0..10);
    record.write(&pair.b, 0..10);
    pair.separate();
    let on_a = Record::written(&pair.a, 0..1);
    assert_makes_no_backup(&pair, &pair.b, "may have newer writes");
    record.write(&pair.b, 0..10);
    assert_backs_up(&pair, &pair.b, &record);
    assert_gives_only_new_files(&pair, &pair.a, &on_a, false);
}

/// Q260, which is open for a shared volume: its last writer sees the same beside a dead peer.
#[test]
#[should_panic(expected = "without the new seller's sale")]
fn a_nightly_job_does_not_succeed_on_a_shared_volumes_former_seller() {
    // A node that has stood still near the cut refuses the job for that reason, which hides the bug.
    for _ in 0..5 {
        let pair = small().cuttable().config("access = 'shared'").start();
        Record::written(&pair.a, 0..10);
        pair.separate();
        Record::written(&pair.a, 0..1);
        twinvol_rig::wait_until("its client has left", || pair.a.count("writing_clients") == 0);
        pair.b.client().write(20 * 4096, b"a later sale").unwrap();
        let is_wrong = shell(&pair, &pair.a, "tv_export night.img").succeeded()
            && !shell(&pair, &pair.a, "grep -q 'a later sale' night.img").succeeded();
        assert!(!is_wrong, "the job has succeeded without the new seller's sale");
    }
}

#[test]
fn a_holder_that_has_died_replaces_no_backup_until_the_loss_of_its_peer_is_accepted() {
    let (pair, record, _client) = held_by_a();
    pair.separate();
    pair.a.kill();
    Record::written(&pair.b, 0..10);
    assert_makes_no_backup(&pair, &pair.a, "is stopped");
    pair.a.start();
    assert_makes_no_backup(&pair, &pair.a, "may have newer writes");
    pair.a.run("accept", &["--yes"]).ok();
    let _client = pair.a.client();
    assert_makes_no_backup(&pair, &pair.a, "accept --backups");
    pair.a.run("accept", &["--backups", "--yes"]).ok();
    assert_backs_up(&pair, &pair.a, &record);
}

#[test]
fn a_standby_that_holds_after_an_accept_gives_backups_only_on_an_operators_word() {
    let (pair, old, mut client) = held_by_a();
    assert_mentions(&pair.b.run("accept", &["--backups", "--yes"]).refused(), "is linked");
    pair.separate();
    let mut record = old.clone();
    record.try_write(&mut client, 0..20).unwrap();
    pair.b.kill();
    pair.b.start();
    pair.b.run("accept", &["--yes"]).ok();
    let rival = pair.b.client();
    assert_backs_up(&pair, &pair.a, &record);
    assert_makes_no_backup(&pair, &pair.b, "may have newer writes");

    assert_mentions(&pair.b.run("accept", &["--backups"]).refused(), "cannot check that");
    pair.b.run("accept", &["--backups", "--yes"]).ok();
    assert_backs_up(&pair, &pair.b, &old);
    assert_mentions(&pair.b.run("audit", &[]).ok(), "said that the other node gives no backups");

    // The word does not outlast their next meeting.
    rival.disconnect().unwrap();
    pair.rejoin("connected");
    pair.separate();
    assert_makes_no_backup(&pair, &pair.b, "may have newer writes");
}

#[test]
fn a_holder_that_stood_still_or_let_go_in_a_cut_replaces_no_backup() {
    for is_paused in [true, false] {
        let (pair, _, mut client) = held_by_a();
        pair.separate();
        if is_paused {
            assert!(pair.a.pause());
            std::thread::sleep(std::time::Duration::from_secs(2));
            pair.a.resume();
            wait_for_problem(&pair.a, "was down");
        } else {
            client.disconnect().unwrap();
            wait_for_holders(&pair.a, &[]);
            client = pair.a.client();
        }
        client.read(0, 512).unwrap();
        assert_makes_no_backup(&pair, &pair.a, "may have newer writes");
    }
}

#[test]
fn the_writes_that_a_resync_brings_count_as_the_last_before_the_next_cut() {
    let pair = small().cuttable().start();
    let mut record = Record::written(&pair.a, 0..10);
    pair.separate();
    record.write(&pair.b, 0..10);
    pair.rejoin("connected");
    pair.separate();
    record.write(&pair.b, 0..10);
    let on_a = Record::written(&pair.a, 0..1);
    assert_backs_up(&pair, &pair.b, &record);
    assert_gives_only_new_files(&pair, &pair.a, &on_a, false);
}

/// With what the pair has, and what only `depot.img` has.
fn after_a_possible_loss() -> (Pair, Record, Record) {
    let (mut pair, old, mut client) = held_by_a();
    let mut lost = old.clone();
    pair.separate();
    lost.try_write(&mut client, 0..20).unwrap();
    shell(&pair, &pair.a, "tv_export depot.img").ok();
    pair.a.kill();
    pair.replace_disk(Side::A);
    pair.a.start();
    pair.rejoin("connected");
    assert_critical(&pair.b, "WRITES_MAY_BE_LOST");
    (pair, old, lost)
}

#[test]
fn one_image_is_kept_for_a_possible_loss_even_if_later_ones_seem_as_old() {
    let (pair, old, lost) = after_a_possible_loss();
    for node in [&pair.b, &pair.a, &pair.b] {
        // As on a file server whose clock is behind.
        shell(
            &pair,
            node,
            "tv_export depot.img --overwrite; touch -d yesterday depot.img; sleep 1",
        )
        .ok();
    }
    assert_eq!(shell(&pair, &pair.b, "ls depot.img.before-loss-* | wc -l").ok().trim(), "1");
    shell(&pair, &pair.b, "mv depot.img.before-loss-* kept.img").ok();
    old.assert_in_image(&pair.scratch().join("depot.img"));
    lost.assert_in_image(&pair.scratch().join("kept.img"));
}

#[test]
fn a_possible_loss_stops_no_backup_and_the_lost_machines_image_is_kept() {
    let (pair, old, lost) = after_a_possible_loss();
    shell(&pair, &pair.b, "tv_export depot.img --overwrite; mv depot.img.before-loss-* kept.img")
        .ok();
    old.assert_in_image(&pair.scratch().join("depot.img"));
    lost.assert_in_image(&pair.scratch().join("kept.img"));
    assert_backs_up(&pair, &pair.b, &old);
}

#[test]
fn stock_tools_copy_one_moment_from_the_export_for_backups() {
    let pair = small().start();
    let (image, last) = (pair.scratch().join("moment.img"), SIZE - BLOCK);
    let record = Record::written(&pair.a, 1..8192);
    let mut client = pair.a.client();
    let mut stamp = |n: u64| [0, last].map(|at| client.write(at, &n.to_le_bytes()).unwrap());
    let mut numbers = 0..;
    let tools = ["nbdcopy --connections=4 --threads=4", "qemu-img convert -f raw -O raw"];
    for (node, tool) in pair.nodes().into_iter().flat_map(|node| tools.map(|tool| (node, tool))) {
        let script = format!("rm -f moment.img; {tool} '{}' moment.img", now_uri(node));
        std::thread::scope(|scope| {
            let copy = scope.spawn(|| shell(&pair, node, &script).ok());
            while !copy.is_finished() {
                stamp(numbers.next().unwrap());
            }
        });
        let file = fs::File::open(&image).unwrap();
        let [first, last] = [0, last].map(|offset| {
            let mut stamp = [0; 8];
            file.read_exact_at(&mut stamp, offset).map(|()| u64::from_le_bytes(stamp)).unwrap()
        });
        assert!(first == last || first == last + 1, "{tool}: {first} never stood beside {last}");
        record.assert_in_image(&image);
    }
    // Each connection has a moment of its own, so no tool may spread one copy over several.
    nbdsh(&now_uri(&pair.b), &[], "assert h.is_read_only() and not h.can_multi_conn()");
}

#[test]
fn a_backups_data_and_holes_stay_as_they_were_while_the_read_only_export_goes_on() {
    let pair = small().start();
    Record::written(&pair.a, 0..2);
    let script = format!(
        "old = h.pread(8192, 0)
w = nbd.NBD(); w.connect_uri('{}'); live = nbd.NBD(); live.connect_uri('{}')
w.trim(8192, 0); w.pwrite(b'x' * 4096, 8192)
assert live.pread(12288, 0) == bytes(8192) + b'x' * 4096
assert any(old) and h.pread(12288, 0) == old + bytes(4096)
h.block_status({SIZE}, 0, lambda context, offset, extents, error: print(extents))",
        pair.a.uri(),
        pair.b.read_only_uri()
    );
    let extents = nbdsh(&now_uri(&pair.b), &["base:allocation"], &script);
    assert_eq!(extents.trim(), format!("[8192, 0, {}, 3, 4096, 0]", SIZE - 12288));
}

#[test]
fn an_open_backup_outlasts_a_cut_a_lost_resolve_and_the_release_of_the_copy() {
    let pair = small().cuttable().start();
    let old = Record::written(&pair.a, 0..100);
    let (mut record, mut backup) = (old.clone(), open_now(&pair.b).unwrap());
    pair.separate();
    record.write(&pair.a, 0..60);
    Record::written(&pair.b, 40..100);
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &["--disconnect-clients"]).ok();
    pair.wait_for("connected");
    pair.a.run("release", &[copy_id(&copy_of(&pair.a, "b")), "--yes"]).ok();
    old.assert_in(&mut backup, "the backup that was open");
    assert_backs_up(&pair, &pair.b, &record);
}

#[test]
fn open_backups_are_limited_and_each_frees_its_room_when_its_client_goes() {
    let pair = small().start();
    let mut record = Record::written(&pair.a, 0..256);
    let backups = Vec::from_iter((0..8).map(|_| {
        let backup = (record.clone(), open_now(&pair.a).unwrap());
        record.write(&pair.a, 0..256);
        backup
    }));
    assert_mentions(&open_now(&pair.a).map(drop).unwrap_err(), "8 backups");
    assert!(pair.a.count("used_bytes") >= 9 * MIB);
    for (then, mut backup) in backups {
        then.assert_in(&mut backup, "a backup among others");
        backup.hang_up();
    }
    wait_until("their blocks are free", || pair.a.count("used_bytes") == MIB);
    record.assert_in(&mut open_now(&pair.a).unwrap(), "the next backup");
}

#[test]
fn a_forgotten_backup_gives_way_to_sales_and_to_a_resync_and_then_fails() {
    for is_cut in [false, true] {
        wait_for_turn();
        let disk = Mount::small(256 * MIB);
        let pair = with_data_in(depot().cuttable(), Side::B, &disk.join("data"));
        let mut record = Record::written(&pair.a, 0..14_000);
        let mut backups = Vec::new();
        for _ in 0..4 {
            pair.wait_for("connected");
            backups.push((record.clone(), open_now(&pair.b).unwrap()));
            if is_cut {
                pair.separate();
            }
            record.write(&pair.a, 0..14_000);
            if is_cut {
                pair.rejoin("connected");
            }
        }
        pair.assert_level(&record);
        // A read is right or an error; `try_read` panics on anything else.
        let reads = backups.iter_mut().map(|(then, it)| then.try_read(it, 0..100, "a backup"));
        let errors = Vec::from_iter(reads.filter_map(|read| read.err()?.errno()));
        assert!(errors.contains(&errno::EIO), "none was given up");
    }
}

#[test]
fn an_image_is_streamed_whole_to_any_kind_of_pipe_running_or_stopped() {
    let pair = small().start();
    let record = Record::written(&pair.a, (3..700).chain((0..20).map(|n| 1000 + n * 523)));
    shell(&pair, &pair.b, "tv_export file.img; mkfifo fifo").ok();
    record.assert_in_image(&pair.scratch().join("file.img"));
    let ways = [
        "tv_export - $O | cat >out",
        "tv_export /dev/stdout $O | cat >out",
        "tv_export >(cat >out) $O; wait $!",
        "cat fifo >out & tv_export fifo $O; wait $!; test -p fifo",
        "{ /usr/bin/python3 -c 'import os; os.set_blocking(1, False)'; tv_export - $O; } | cat >out",
        "tr '\\0' x <file.img >out; tv_export - $O 1<>out",
        "rm out; tv_export - $O >>out",
        "tv_export /dev/stdout $O >out",
        "tv_export - $O >out",
    ];
    for option in ["", "--salvage"] {
        for way in ways {
            let script = format!("O={option}; {way}; cmp file.img out; test ! -e ./-");
            assert_eq!(shell(&pair, &pair.b, &script).ok(), "", "{way}");
        }
        assert!(fs::metadata(pair.scratch().join("out")).unwrap().blocks() * 512 < SIZE / 4);
        if option.is_empty() {
            pair.b.stop();
        }
    }
}

#[test]
fn a_stream_has_zeros_in_the_place_of_an_unreadable_block_only_if_asked() {
    let pair = small().start();
    let record = Record::written(&pair.a, 0..2000);
    pair.nodes().iter().for_each(|node| rot(node, &record, 700));
    assert_mentions(
        &shell(&pair, &pair.a, "tv_export - | cat >out").refused(),
        "--zero-unreadable",
    );
    assert!(fs::metadata(pair.scratch().join("out")).unwrap().len() <= 700 * BLOCK);
    shell(&pair, &pair.a, "tv_export - --zero-unreadable | cat >out").ok();
    record.without(&[700]).assert_in_image(&pair.scratch().join("out"));
}

/// T203.
#[test]
fn no_chain_goes_on_over_changes_with_zeros_for_an_unreadable_block() {
    let pair = small().start();
    pair.a.run("snapshot", &["mon"]).ok();
    let record = Record::written(&pair.a, 0..2000);
    pair.a.run("snapshot", &["tue"]).ok();
    pair.a.run("snapshot", &["wed"]).ok();
    pair.nodes().iter().for_each(|node| rot(node, &record, 700));
    let run = |script: &str| shell(&pair, &pair.a, script);
    run("tv_export --snapshot mon mon.img").ok();
    for way in ["tue.qcow2", "- | cat >tue.qcow2"] {
        run(&format!("tv_export --snapshot tue --since mon --zero-unreadable {way}")).ok();
        run("qemu-img check tue.qcow2; qemu-img rebase -u -b mon.img -F raw tue.qcow2").ok();
        let refusal = run("tv_export --snapshot wed --since tue wed.qcow2").refused();
        assert_mentions(&refusal, "in the place of unreadable blocks");
    }
}

/// Q342. A raw image cannot say that it has gaps. The other node can read the block.
#[test]
fn no_chain_goes_on_over_a_raw_base_with_zeros_for_an_unreadable_block() {
    let pair = small().start();
    let record = Record::written(&pair.a, 0..2000);
    ["mon", "tue", "wed"].into_iter().for_each(|day| _ = pair.a.run("snapshot", &[day]).ok());
    pair.b.wait_until("it has each snapshot", twinvol_rig::PATIENCE, |status| {
        status["snapshots"].as_array().unwrap().iter().filter(|it| it["complete"] == true).count()
            == 3
    });
    pair.b.stop();
    rot(&pair.a, &record, 700);
    let on = |node, script: &str| shell(&pair, node, script);
    on(&pair.a, "tv_export --snapshot mon mon.img --zero-unreadable").ok();
    let night = "tv_export --snapshot tue --since mon tue.qcow2";
    assert_mentions(&on(&pair.a, night).refused(), "may have zeros in their place");
    let warned = on(&pair.a, &format!("{night} --zero-unreadable 2>&1")).ok();
    assert_mentions(&warned, "may have zeros in their place");
    let refusal = on(&pair.b, "tv_export --snapshot wed --since tue wed.qcow2").refused();
    assert_mentions(&refusal, "take a full backup");
}

#[test]
fn no_image_goes_to_a_terminal_or_where_messages_would_spoil_it_or_into_a_nodes_file() {
    let pair = small().start();
    Record::written(&pair.a, 0..10);
    let dir = text(&pair.a.settings.dir);
    for name in ["-", "/dev/stdout", "/dev/tty"] {
        let session = on_a_terminal(&format!("twinvol export {dir} {name}"), "");
        assert!(!session.succeeded && session.screens[0].len() < 200, "{name}");
        assert_mentions(&session.screens[0], "terminal");
    }
    let mixed = shell(&pair, &pair.a, "tv_export - 2>&1 | cat >&2");
    assert_mentions(&mixed.refused(), "standard error");
    let own = shell(&pair, &pair.a, &format!("tv_export - 1<>{dir}/data/blocks"));
    assert_mentions(&own.refused(), "a node's own files");
}

#[test]
fn an_export_whose_reader_goes_away_fails_and_keeps_no_old_blocks() {
    let pair = small().start();
    Record::written(&pair.a, 0..4096);
    let cut_short = || shell(&pair, &pair.a, "tv_export - --salvage | head -c 1 >out").refused();
    assert_mentions(&cut_short(), "cut short");
    Record::written(&pair.a, 0..4096);
    wait_until("the old blocks are free", || pair.a.count("used_bytes") == 16 * MIB);
    pair.a.stop();
    assert_mentions(&cut_short(), "cut short");
}

#[test]
fn a_stream_whose_daemon_dies_is_shorter_than_the_volume() {
    let pair = small().start();
    Record::written(&pair.a, 0..8192);
    let mut command = pair.a.twinvol("export");
    command.arg("-").stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut export = command.spawn().unwrap();
    export.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    pair.a.kill();
    let output = export.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!((output.stdout.len() as u64) < SIZE / 2);
}
