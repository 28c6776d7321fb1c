//! A data disk hangs in a way that could take the daemon's own threads with it.

use std::fs;
use std::os::unix::fs::symlink;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use mio::{Poll, Token, Waker};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use twinvol_host::disk::{Files, engine};
use twinvol_rig::nbd::Client;
use twinvol_rig::{Builder, Node, PATIENCE, Pair, Process, Side, run, tied_command, wait_until};
use twinvol_store::disk::{Disk, File, Op, OpId};

use crate::failed_disk::{put_data_in, with_data_in};
use crate::support::*;

/// The scrub would find the hang by itself.
const IDLE: &str = "scrub_per_second = '0'\ndisk_timeout = '2s'";

/// A file system that can hang altogether, `statfs` too, as NFS does. Like an older NFS it also
/// has no `fallocate`.
struct Remote {
    bindfs: Process,
    place: TempDir,
}

impl Remote {
    fn new() -> Remote {
        let place = TempDir::with_prefix("twinvol-remote-").unwrap();
        let [files, mount] = ["files", "mount"].map(|name| place.path().join(name));
        fs::create_dir_all(files.join("data")).unwrap();
        fs::create_dir(&mount).unwrap();
        let mut bindfs = tied_command("bindfs");
        bindfs.arg("-f").arg(files).arg(&mount);
        let remote = Remote { bindfs: Process::spawn(bindfs), place };
        wait_until("it is mounted", || mount.join("data").exists());
        remote
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.bindfs.resume();
        run(tied_command("umount").arg("--lazy").arg(self.place.path().join("mount")));
        self.bindfs.kill();
    }
}

/// It touches nothing on the old disk.
fn fit_a_new_disk(pair: &Pair) {
    let place = pair.scratch().join("new-disk");
    fs::create_dir(&place).unwrap();
    fs::remove_file(data_dir(&pair.a)).unwrap();
    symlink(place, data_dir(&pair.a)).unwrap();
}

#[test]
fn an_idle_node_whose_file_system_hangs_says_so_and_takes_a_new_disk() {
    let pair = depot().config(IDLE).init();
    // It goes first, or a daemon that waits for it could not be killed.
    let mut remote = Remote::new();
    put_data_in(&pair.a, &remote.place.path().join("mount/data"));
    pair.start();
    let record = Record::written(&pair.a, 0..100);
    wait_for_rest(&pair.a);
    assert!(remote.bindfs.pause());

    // More checks than the control socket has threads.
    for _ in 0..100 {
        let health = pair.a.run("health", &[]).stdout;
        assert!(!health.contains("DAEMON_DOWN"), "{health}");
    }
    assert_eq!(pair.a.wait_for("failed")["findings"][0]["id"], "DISK_HUNG");
    fit_a_new_disk(&pair);
    pair.a.run("attach", &[]).ok();
    pair.assert_level(&record);
    assert!(pair.a.status()["space"].is_object());
}

#[test]
fn attach_finds_out_that_the_disk_of_an_idle_node_hangs() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let pair = with_data_in(depot().config(IDLE), Side::A, &disk.join("data"));
    let record = Record::written(&pair.a, 0..100);
    assert_mentions(&pair.a.run("attach", &[]).refused(), "still in service");
    wait_for_rest(&pair.a);
    let _hang = disk.hang();
    fit_a_new_disk(&pair);
    pair.a.run("attach", &[]).ok();
    pair.assert_level(&record);
}

#[test]
fn an_attach_that_is_stuck_on_the_hung_disk_does_not_keep_a_new_one_out() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let pair = with_data_in(depot().config(IDLE), Side::A, &disk.join("data"));
    let mut record = Record::written(&pair.a, 0..100);
    let hang = disk.hang();
    record.write(&pair.b, 0..10);
    pair.a.wait_for("failed");
    let mut stuck = Process::spawn(pair.a.twinvol("attach"));
    let has_it_open =
        |file: fs::DirEntry| fs::read_link(file.path()).is_ok_and(|it| it.ends_with("blocks"));
    wait_until("it has opened the hung disk's files too", || {
        let threads = fs::read_dir(format!("/proc/{}/task", pair.a.pid().unwrap())).unwrap();
        let mut attaches = threads.flatten().map(|thread| thread.path()).filter(|thread| {
            fs::read_to_string(thread.join("comm")).is_ok_and(|name| name == "attach\n")
        });
        let files = attaches.next().and_then(|thread| fs::read_dir(thread.join("fd")).ok());
        files.is_some_and(|files| files.flatten().any(has_it_open))
    });

    fit_a_new_disk(&pair);
    pair.a.run("attach", &[]).ok();
    pair.assert_level(&record);
    drop(hang);
    assert!(!stuck.wait(PATIENCE).unwrap().success());
    record.write(&pair.a, 5..15);
    pair.assert_level(&record);
}

/// Ext4 reads a file's extents on the thread that starts an operation, and sleeps until it has them.
/// This has no daemon, whose start would bring all those of so small a file into memory.
#[test]
fn the_engine_does_not_wait_for_a_hung_disk_whose_extents_are_not_in_memory() {
    const BYTES: u64 = 192 * MIB;
    wait_for_turn();
    // Small groups give this file as many extents as hundreds of GiB would have.
    let small_groups = ["-b", "1024", "-g", "256", "-N", "4096", "-O", "^flex_bg,^resize_inode"];
    let mut disk = FaultyDisk::formatted_with(&small_groups);
    let (file, directory) = (File::Blocks, disk.join(""));
    Files::create(&directory).unwrap().run(Op::Reserve { file, offset: 0, bytes: BYTES }).unwrap();
    disk.remount();
    let (files, poll) = (Files::open(&directory, true).unwrap(), Poll::new().unwrap());
    let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
    let mut engine = engine(files, waker).unwrap();
    disk.forget_metadata();

    let (submitted, has_submitted) = mpsc::channel();
    thread::scope(|scope| {
        let _hang = disk.hang();
        scope.spawn(move || {
            for at in 0..16 {
                engine.queue(OpId(at), Op::Read { file, offset: at * BYTES / 16, bytes: 4096 });
            }
            engine.submit();
            submitted.send(()).unwrap();
            let mut left = 16;
            wait_until("the reads have ended", || {
                engine.reap(&mut |_, _| left -= 1);
                left == 0
            });
        });
        has_submitted.recv_timeout(PATIENCE / 2).expect("the event loop would sleep in the kernel");
    });
}

/// A frozen file system holds on to the threads that write to it, even through SIGKILL.
struct Frozen(std::path::PathBuf);

impl Frozen {
    fn new(disk: &Mount) -> Frozen {
        let frozen = Frozen(disk.join(""));
        tool("fsfreeze", &["--freeze", text(&frozen.0)]);
        frozen
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        run(tied_command("fsfreeze").arg("--unfreeze").arg(&self.0));
    }
}

fn pid_of(node: &Node) -> Pid {
    Pid::from_raw(node.pid().unwrap().cast_signed()).unwrap()
}

fn start_successor(node: &Node) -> Node {
    let successor = Node::new(node.settings.clone());
    successor.spawn();
    wait_until("it listens", || {
        assert!(successor.is_running(), "no start: {}", successor.log_tail(1));
        successor.log().matches("listening on").count() == 2
    });
    successor.wait_for("connected");
    successor
}

fn assert_disconnected(mut client: Client) {
    client.set_timeout(PATIENCE).unwrap();
    let (asked, error) = (Instant::now(), client.read(0, 4096).unwrap_err());
    assert!(asked.elapsed() < PATIENCE / 2, "the old daemon's client stays connected: {error}");
}

fn restart_beside_a_replaced_disk(depot: Builder, signal: Signal) {
    end_beside_a_replaced_disk(depot, |node| {
        kill_process(pid_of(node), signal).unwrap();
        wait_until("it has stopped", || {
            signal != Signal::TERM || node.log().contains(" stopped\n")
        });
    });
}

fn end_beside_a_replaced_disk(depot: Builder, end: impl FnOnce(&Node)) {
    wait_for_turn();
    let disk = Mount::small(256 * MIB);
    let pair = with_data_in(depot.config(IDLE), Side::A, &disk.join("data"));
    let _frozen = Frozen::new(&disk);
    let mut record = Record::written(&pair.a, 0..10);
    pair.a.wait_for("failed");
    fit_a_new_disk(&pair);
    pair.a.run("attach", &[]).ok();
    pair.assert_level(&record);

    let client = pair.a.client();
    end(&pair.a);
    let successor = start_successor(&pair.a);
    assert_disconnected(client);
    record.write(&successor, 5..15);
    record.assert_on(&pair.b);
    assert_mentions(&successor.run("serve", &[]).refused(), "already running");
}

#[test]
fn a_node_restarts_while_the_disk_that_was_replaced_still_hangs() {
    restart_beside_a_replaced_disk(depot(), Signal::TERM);
}

#[test]
fn a_killed_node_restarts_while_the_replaced_disk_still_hangs() {
    restart_beside_a_replaced_disk(depot(), Signal::KILL);
}

#[test]
fn a_crashed_node_restarts_while_the_replaced_disk_still_hangs() {
    restart_beside_a_replaced_disk(depot(), Signal::ABORT);
}

#[test]
fn a_node_that_serves_over_tcp_restarts_while_the_replaced_disk_still_hangs() {
    restart_beside_a_replaced_disk(depot().nbd_over_tcp(), Signal::KILL);
}

#[test]
fn a_node_restarts_beside_a_hung_disk_if_every_process_of_its_service_is_killed() {
    end_beside_a_replaced_disk(depot().nbd_over_tcp(), |node| {
        let parent = format!("\nPPid:\t{}\n", node.pid().unwrap());
        for process in fs::read_dir("/proc").unwrap().flatten() {
            if fs::read_to_string(process.path().join("status"))
                .is_ok_and(|it| it.contains(&parent))
            {
                let child = process.file_name().to_str().unwrap().parse().unwrap();
                kill_process(Pid::from_raw(child).unwrap(), Signal::KILL).unwrap();
            }
        }
        kill_process(pid_of(node), Signal::KILL).unwrap();
    });
}

/// No `attach` has come, and the disk is replaced only once the daemon has ended.
fn end_on_a_hung_disk(config: &str, signal: Signal) {
    wait_for_turn();
    let disk = Mount::small(256 * MIB);
    let depot = depot().nbd_over_tcp().config(&format!("{IDLE}\n{config}"));
    let pair = with_data_in(depot, Side::A, &disk.join("data"));
    let _frozen = Frozen::new(&disk);
    let mut record = Record::written(&pair.a, 0..10);
    pair.a.wait_for("failed");

    let client = pair.a.client();
    kill_process(pid_of(&pair.a), signal).unwrap();
    assert_disconnected(client);
    let blocks = fs::File::open(disk.join("data/blocks")).unwrap();
    assert!(blocks.try_lock().is_err(), "a recovery could begin under a write");
    fit_a_new_disk(&pair);
    let successor = start_successor(&pair.a);
    record.write(&successor, 5..15);
    record.assert_on(&pair.b);
    assert!(!has_finding(&successor, "NOT_LISTENING"));
}

#[test]
fn a_daemon_that_is_killed_on_a_hung_disk_lets_go_of_its_clients_and_ports() {
    end_on_a_hung_disk("", Signal::KILL);
}

#[test]
fn a_daemon_with_disk_threads_that_is_killed_on_a_hung_disk_lets_go_of_its_ports() {
    end_on_a_hung_disk("disk_engine = 'threads'", Signal::KILL);
}

#[test]
fn a_daemon_that_crashes_on_a_hung_disk_lets_go_of_its_clients_and_ports() {
    end_on_a_hung_disk("", Signal::ABORT);
}

/// Its late write would land among those of the next daemon.
fn end_on_a_hung(file: &str) {
    let thread = file.trim_end_matches(".log");
    wait_for_turn();
    let disk = Mount::small(64 * MIB);
    let pair = depot().nbd_over_tcp().init();
    fs::write(disk.join(file), "").unwrap();
    symlink(disk.join(file), pair.a.settings.dir.join(file)).unwrap();
    pair.start();
    let record = Record::written(&pair.a, 0..10);
    pair.wait_for("connected");
    let client = pair.a.client();
    wait_for_rest(&pair.a);
    let frozen = Frozen::new(&disk);
    pair.b.stop();
    let mut writer = pair.a.client();
    writer.set_timeout(Duration::from_millis(500)).unwrap();
    let _it_may_wait_for_the_memo = writer.write(100 * MIB, &[1; 4096]);
    wait_until("the disk holds that thread", || {
        let threads = fs::read_dir(format!("/proc/{}/task", pair.a.pid().unwrap())).unwrap();
        let mut stats = threads.flatten().flat_map(|it| fs::read_to_string(it.path().join("stat")));
        stats.any(|stat| stat.contains(&format!("({thread}) D ")))
    });

    kill_process(pid_of(&pair.a), Signal::KILL).unwrap();
    assert_disconnected(client);
    assert_mentions(&refusal(pair.a.twinvol("serve")), "is locked");
    drop(frozen);
    pair.a.kill();
    pair.start();
    record.assert_on(&pair.a);
}

#[test]
fn a_killed_daemon_whose_memo_hangs_lets_go_of_its_clients_but_keeps_the_next_out() {
    end_on_a_hung("memo");
}

#[test]
fn a_killed_daemon_whose_audit_log_hangs_keeps_the_next_daemon_out() {
    end_on_a_hung("audit.log");
}

#[test]
fn a_new_disk_stays_locked_until_the_killed_daemons_writes_to_it_have_ended() {
    wait_for_turn();
    let [old, new] = [(); 2].map(|()| Mount::small(256 * MIB));
    let pair = with_data_in(depot().config(IDLE), Side::A, &old.join("data"));
    let _frozen = Frozen::new(&old);
    let mut record = Record::written(&pair.a, 0..10);
    pair.a.wait_for("failed");
    fs::create_dir(new.join("data")).unwrap();
    fs::remove_file(data_dir(&pair.a)).unwrap();
    symlink(new.join("data"), data_dir(&pair.a)).unwrap();
    pair.a.run("attach", &[]).ok();
    pair.assert_level(&record);

    let frozen = Frozen::new(&new);
    record.write(&pair.b, 0..10);
    let pid = Pid::from_raw(pair.a.pid().unwrap().cast_signed()).unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    pair.b.wait_until("the link is lost", PATIENCE, |status| status["linked"] == false);
    let blocks = fs::File::open(new.join("data/blocks")).unwrap();
    assert!(blocks.try_lock().is_err(), "a recovery could begin under a write");
    drop(frozen);
    wait_until("the write has ended", || blocks.try_lock().is_ok());
}

fn has_finding(node: &Node, id: &str) -> bool {
    node.status()["findings"].to_string().contains(id)
}

#[test]
fn a_hung_disk_that_answers_once_it_has_been_taken_away_is_not_taken_back() {
    wait_for_turn();
    let disk = Mount::small(256 * MIB);
    let pair = with_data_in(depot().config(IDLE), Side::A, &disk.join("data"));
    let frozen = Frozen::new(&disk);
    let mut record = Record::written(&pair.a, 0..10);
    pair.a.wait_for("failed");
    fit_a_new_disk(&pair);
    // This has the node look, as it does every second.
    assert!(has_finding(&pair.a, "DISK_HUNG"));
    drop(frozen);
    wait_until("it has let go of that disk", || {
        pair.a.status()["findings"][0]["id"] == "DISK_FAILED"
    });
    record.write(&pair.a, 5..15);
    pair.a.run("attach", &[]).ok();
    pair.assert_level(&record);
    pair.b.stop();
    record.write(&pair.a, 20..30);
    pair.a.stop();
    pair.a.start();
    pair.b.start();
    pair.assert_level(&record);
}

#[test]
fn a_level_node_does_not_go_on_with_a_disk_that_works_and_was_taken_away() {
    let place = TempDir::new().unwrap();
    let pair = with_data_in(depot().config(IDLE), Side::A, place.path());
    let record = Record::written(&pair.a, 0..10);
    fit_a_new_disk(&pair);
    pair.a.run("attach", &[]).ok();
    pair.assert_level(&record);
    assert_healthy(&pair);
}

#[test]
fn files_that_were_deleted_are_kept_open_until_the_peer_has_their_sales() {
    let pair = depot().config(IDLE).start();
    pair.b.stop();
    let mut record = Record::written(&pair.a, 0..10);
    fs::remove_dir_all(data_dir(&pair.a)).unwrap();
    wait_until("it has noticed", || has_finding(&pair.a, "DISK_DISPLACED"));
    assert_mentions(&pair.a.run("attach", &[]).refused(), "do not restart it");
    record.write(&pair.a, 5..15);

    pair.b.start();
    pair.a.wait_for("failed");
    record.assert_on(&pair.b);
    pair.a.run("attach", &[]).ok();
    pair.assert_level(&record);
    assert_healthy(&pair);
}

#[test]
fn an_attach_waits_for_leave_to_let_go_of_deleted_files_whichever_node_leads() {
    for side in Side::BOTH {
        let pair = depot().config(IDLE).start();
        let record = Record::written(&pair.a, 0..10);
        pair.wait_for("connected");
        fs::remove_dir_all(data_dir(pair.node(side))).unwrap();
        pair.node(side).run("attach", &[]).ok();
        pair.assert_level(&record);
    }
}

#[test]
fn of_two_nodes_whose_files_are_deleted_together_one_keeps_them() {
    let pair = depot().config(IDLE).cuttable().start();
    let mut record = Record::written(&pair.a, 0..10);
    pair.wait_for("connected");
    // So each looks, as a status has it do, before it can hear what the other has done.
    pair.link().cut();
    for node in pair.nodes() {
        fs::remove_dir_all(data_dir(node)).unwrap();
        node.status();
    }
    pair.link().heal();
    wait_until("one has let go", || pair.nodes().iter().any(|node| node.state() == "failed"));
    let first = if pair.a.state() == "failed" { Side::A } else { Side::B };
    let (first, second) = (pair.node(first), pair.node(first.other()));
    assert_mentions(&second.run("attach", &[]).refused(), "do not restart it");
    record.write(first, 5..15);

    first.run("attach", &[]).ok();
    second.wait_for("failed");
    second.run("attach", &[]).ok();
    pair.assert_level(&record);
    assert_healthy(&pair);
}

/// What it says when it fails, which it must do without the disk.
fn refusal(mut command: std::process::Command) -> String {
    let log = tempfile::NamedTempFile::new().unwrap();
    command.stderr(log.reopen().unwrap());
    assert!(!Process::spawn(command).wait(PATIENCE).expect("it waits for the disk").success());
    fs::read_to_string(log.path()).unwrap()
}

#[test]
fn an_export_whose_disk_hangs_under_it_says_so() {
    wait_for_turn();
    let disk = Mount::small(256 * MIB);
    let pair = with_data_in(depot().config(IDLE), Side::A, &disk.join("data"));
    let record = Record::written(&pair.a, 0..10);
    wait_for_rest(&pair.a);
    let frozen = Frozen::new(&disk);
    let mut export = pair.a.twinvol("export");
    export.arg(pair.scratch().join("image"));
    assert_mentions(&refusal(export), "not serving");
    drop(frozen);
    pair.assert_level(&record);
}

#[test]
fn a_promotion_whose_disk_hangs_says_so_and_takes_effect_once_that_is_back() {
    wait_for_turn();
    let disk = Mount::small(256 * MIB);
    let pair = with_data_in(depot().config(IDLE), Side::A, &disk.join("data"));
    let [_, on_b] = diverge_by_turns(&pair, 0..10, 0..20);
    pair.wait_for_replicas();
    pair.b.stop();
    let id = pair.a.wait_for("separated")["copies"][0]["id"].as_str().unwrap().to_owned();
    wait_for_rest(&pair.a);
    let frozen = Frozen::new(&disk);
    let mut promote = pair.a.twinvol("promote");
    promote.args([&id, "--yes"]);
    assert_mentions(&refusal(promote), "may still take effect");
    drop(frozen);
    pair.a.wait_for("separated");
    on_b.assert_on(&pair.a);
}

#[test]
fn a_decision_is_answered_only_once_the_audit_log_has_it() {
    wait_for_turn();
    let disk = Mount::small(64 * MIB);
    let pair = depot().init();
    symlink(disk.join("audit.log"), pair.a.settings.dir.join("audit.log")).unwrap();
    pair.start();
    pair.wait_for("connected");
    diverge_by_turns(&pair, 0..10, 0..20);
    resolve(&pair.a, "a", &[]).ok();
    let id = pair.a.wait_for("connected")["copies"][0]["id"].as_str().unwrap().to_owned();
    pair.wait_for("connected");

    let frozen = Frozen::new(&disk);
    let mut release = pair.a.twinvol("release");
    release.args([&id, "--yes"]);
    let mut release = Process::spawn(release);
    wait_until("the copy has gone", || pair.a.status()["copies"][0].is_null());
    let has_ended = release.wait(Duration::from_millis(500)).is_some();
    assert!(!has_ended || has_finding(&pair.a, "AUDIT_LOG_BEHIND"), "the log cannot have it");
    drop(frozen);
    assert!(release.wait(PATIENCE).unwrap().success());
    assert!(has_ended || fs::read_to_string(disk.join("audit.log")).unwrap().contains("release"));
}

/// Until then the entry is only on the other node's data disk, and a new one would never get it.
#[test]
fn no_resolve_or_release_is_answered_before_the_other_nodes_log_has_it() {
    wait_for_turn();
    let disk = Mount::small(64 * MIB);
    let pair = depot().init();
    symlink(disk.join("audit.log"), pair.b.settings.dir.join("audit.log")).unwrap();
    pair.start();
    pair.wait_for("connected");
    diverge_by_turns(&pair, 0..10, 0..20);
    let copy = || pair.b.status()["copies"][0]["id"].as_str().map(str::to_owned);
    let decide = |verb: &str, arguments: &[&str], is_made: &dyn Fn() -> bool, sale: u64| {
        let frozen = Frozen::new(&disk);
        let mut command = pair.a.twinvol(verb);
        command.args(arguments).arg("--yes");
        let (began, mut command) = (Instant::now(), Process::spawn(command));
        wait_until("it has taken effect", is_made);
        Record::written(&pair.b, sale..sale + 1);
        let has_ended = command.wait(Duration::from_millis(500)).is_some();
        // The log may have had a routine entry to sync for a second already.
        assert!(!has_ended || began.elapsed() > Duration::from_secs(5), "b's log cannot have it");
        drop(frozen);
        assert!(command.wait(PATIENCE).unwrap().success());
        let log = fs::read_to_string(disk.join("audit.log")).unwrap();
        assert!(has_ended || log.contains(&format!(r#""event":"{verb}""#)));
    };
    decide("resolve", &["--winner", "a"], &|| pair.b.status()["state"] == "connected", 30);
    decide("release", &[&copy().unwrap()], &|| copy().is_none(), 31);
}

#[test]
fn deleted_files_with_lone_sales_are_not_closed_by_an_attach_while_their_disk_hangs() {
    wait_for_turn();
    let disk = Mount::small(256 * MIB);
    let pair = with_data_in(depot().config(IDLE), Side::A, &disk.join("data"));
    pair.b.stop();
    let record = Record::written(&pair.a, 0..10);
    fs::remove_dir_all(disk.join("data")).unwrap();
    fit_a_new_disk(&pair);
    wait_until("it has noticed", || has_finding(&pair.a, "DISK_DISPLACED"));
    let frozen = Frozen::new(&disk);
    assert_mentions(&pair.a.run("attach", &[]).refused(), "do not restart it");
    assert!(has_finding(&pair.a, "DISK_HUNG"));
    drop(frozen);

    pair.b.start();
    wait_until("it has let go", || has_finding(&pair.a, "DISK_FAILED"));
    pair.a.run("attach", &[]).ok();
    pair.assert_level(&record);
}

#[test]
fn files_that_leave_a_second_time_are_read_again() {
    let pair = depot().config(NEVER_GIVE_UP).config("scrub_per_second = '0'").start();
    let record = Record::written(&pair.a, 0..10);
    let (data, away) = (data_dir(&pair.a), pair.scratch().join("away"));
    // So the first reading cannot end before the files are back.
    assert!(pair.b.pause());
    fs::rename(&data, &away).unwrap();
    wait_until("it has noticed", || has_finding(&pair.a, "DISK_DISPLACED"));
    fs::rename(&away, &data).unwrap();
    wait_until("they are back", || !has_finding(&pair.a, "DISK_DISPLACED"));
    pair.b.resume();
    pair.a.run("verify", &[]).ok();
    wait_for_rest(&pair.b);
    rot(&pair.b, &record, 3);
    fs::remove_dir_all(data).unwrap();
    pair.a.wait_for("failed");
    record.assert_on(&pair.b);
}

#[test]
fn deleted_files_are_kept_open_until_they_have_mended_what_has_rotted_on_the_peer() {
    for side in Side::BOTH {
        let pair = depot().config(IDLE).start();
        let (node, peer) = (pair.node(side), pair.node(side.other()));
        let [record, on_b] = diverge_by_turns(&pair, 0..10, 5..15);
        resolve(&pair.a, "a", &[]).ok();
        pair.wait_for("connected");
        wait_for_rest(peer);
        rot(peer, &record, 3);
        rot(peer, &on_b, 12);
        fs::remove_dir_all(data_dir(node)).unwrap();
        node.run("attach", &[]).ok();
        record.assert_on(peer);
        on_b.assert_in(&mut open_copy(peer, &copy_of(peer, "b")), "the copy");
    }
}

twinvol_rig::twins! {
    files_that_leave_a_second_time_are_read_again,
}
