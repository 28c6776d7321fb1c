//! `status`, `health` and `events`, in each state that a pair can be in.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use serde_json::Value;
use twinvol_rig::{Node, PATIENCE, Pair, Process, Side, run, tied_command, wait_until};

use crate::support::*;

/// Waits for exactly these findings, and checks that `status` and `health` tell of them.
#[track_caller]
fn assert_health(node: &Node, headline: &str, ids: &[&str]) -> String {
    let status = node.wait_until(&format!("{ids:?}"), PATIENCE, |status| {
        let found =
            status["findings"].as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap());
        found.eq(ids.iter().copied())
    });
    assert_eq!(status["health"], headline.to_lowercase());
    let (text, check) = (node.run("status", &[]).ok(), node.run("health", &[]));
    assert!(text.trim_start().starts_with(&format!("health: {headline}")), "{text}");
    assert!(text.lines().all(|line| line.len() <= 80 || line.contains("clients:")), "{text}");
    assert!(ids.iter().all(|id| text.contains(id) && check.stdout.contains(id)), "{text}{check:?}");
    let code = ["OK", "WARN", "ERR"].iter().position(|it| *it == headline).unwrap();
    assert_eq!((check.code, check.stdout.lines().count()), (code.try_into().ok(), 1), "{check:?}");
    println!("{text}{}", check.stdout);
    text
}

/// A small volume, so that the machine's own disk never counts as low on space.
fn small_depot() -> twinvol_rig::Builder {
    depot().size_bytes(64 * MIB)
}

#[test]
fn status_and_health_tell_each_state_and_what_to_do() {
    let pair = small_depot().cuttable().init();
    let down = pair.a.run("health", &[]);
    assert_eq!(down.code, Some(2));
    assert_mentions(&down.stdout, "twinvol serve");
    for unknown in [&["health"][..], &["health", "/no/such/node"]] {
        assert_eq!(run(tied_command(BINARY).args(unknown)).code, Some(3));
    }
    pair.a.start();
    assert_mentions(&assert_health(&pair.a, "ERR", &["JOINING"]), "start the other node");
    pair.b.start();
    assert!(!assert_health(&pair.a, "OK", &[]).contains("action"));

    pair.separate();
    Record::written(&pair.a, 0..3000);
    assert_mentions(&assert_health(&pair.a, "WARN", &["SEPARATED"]), "3000 blocks");
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    assert_mentions(&assert_health(&pair.b, "WARN", &["RESYNC_PAUSED"]), "--resume");
    pair.limit_resync(&["--limit", "256KiB"]);
    assert_health(&pair.b, "WARN", &["RESYNCING"]);
    let watch = Follower::start(&pair, &pair.b, "status", &["--watch"]);
    wait_until("a bar, a rate and the time left", || {
        ["[#", "iB/s, ", " to go"].iter().all(|part| watch.output().contains(part))
    });

    pair.separate();
    let behind = assert_health(
        &pair.b,
        "ERR",
        &["WRITES_OUT_OF_REACH", "SERVING_OLD_IMAGE", "REPLICA_HELD"],
    );
    assert_mentions(&behind, "only part of");
    Record::written(&pair.b, 0..1);
    pair.limit_resync(RESUME);
    pair.rejoin("diverged");
    assert_mentions(&assert_health(&pair.b, "ERR", &["DIVERGED"]), "twinvol diff");
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    assert_mentions(&assert_health(&pair.b, "WARN", &["COPIES_HELD"]), "1 held");

    pair.a.run("untrust", &[pair.key(Side::B)]).ok();
    assert_health(&pair.a, "ERR", &["LINK_REFUSED", "SEPARATED", "COPIES_HELD"]);
    pair.b.stop();
    wait_until("the watch outlives the daemon", || watch.output().contains("is not running"));
}

#[test]
fn a_disk_that_fills_up_or_fails_is_told_of() {
    wait_for_turn();
    let disk = FaultyDisk::new();
    let pair = small_depot().dir(Side::A, disk.join("a")).start();
    assert_health(&pair.a, "OK", &[]);
    let spare = pair.a.status()["space"]["room_bytes"].as_u64().unwrap() - 80 * MIB;
    tool("fallocate", &["--length", &spare.to_string(), text(&disk.join("ballast"))]);
    assert_health(&pair.a, "WARN", &["SPACE_LOW"]);

    disk.fail();
    // The other node may be the one to take it.
    let _ = Record::default().try_write(&mut pair.a.client(), 0..10);
    assert_eq!(pair.a.wait_for("failed")["findings"][0]["id"], "DISK_FAILED");
    let check = pair.a.run("health", &[]);
    assert_eq!(check.code, Some(2));
    assert_mentions(&check.stdout, "repair or replace");
}

/// A command that goes on printing.
struct Follower {
    process: Process,
    output: PathBuf,
}

impl Follower {
    fn start(pair: &Pair, node: &Node, subcommand: &str, options: &[&str]) -> Follower {
        let (output, mut command) = (pair.scratch().join(subcommand), node.twinvol(subcommand));
        command.args(options).stdout(File::create(&output).unwrap());
        Follower { process: Process::spawn(command), output }
    }

    fn output(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }
}

/// Each line as its event's name, followed by its state, id or copy if it has one.
fn outline(lines: &str) -> Vec<String> {
    let outline = |line: &str| {
        let event: Value = serde_json::from_str(line).unwrap();
        humantime::parse_rfc3339(event["time"].as_str().unwrap()).unwrap();
        let words =
            ["event", "state", "id", "copy"].into_iter().filter_map(|key| event[key].as_str());
        words.collect::<Vec<_>>().join(" ")
    };
    lines.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(outline).collect()
}

#[test]
fn events_give_the_state_an_end_marker_and_then_each_change() {
    let pair = small_depot().cuttable().start();
    let mut events = Follower::start(&pair, &pair.b, "events", &[]);
    wait_until("the end marker", || events.output().contains("end_of_state"));
    assert_eq!(outline(&events.output())[..2], ["state connected", "end_of_state"]);
    pair.separate();
    Record::written(&pair.a, 0..10);
    Record::written(&pair.b, 0..10);
    pair.limit_resync(PAUSE);
    pair.rejoin("diverged");
    wait_until("the fetch is told of", || outline(&events.output()).contains(&"resync".into()));
    pair.limit_resync(RESUME);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    let id = copy_id(&pair.b.copies()[0]).to_owned();
    assert_eq!(
        outline(&pair.b.run("events", &["--now"]).ok()),
        ["state connected", "problem COPIES_HELD", &format!("copy {id}"), "end_of_state"]
    );
    pair.a.run("release", &[&id, "--yes"]).ok();

    let story = [
        "end_of_state",
        "cut",
        "state separated",
        "problem SEPARATED",
        "lone_generation",
        "verdict",
        "state diverged",
        "problem_cleared SEPARATED",
        "problem DIVERGED",
        "resync",
        &format!("switch {id}"),
        &format!("resolve {id}"),
        "state connected",
        &format!("release {id}"),
    ];
    wait_until("the release", || outline(&events.output()).contains(&format!("release {id}")));
    let mut told = outline(&events.output()).into_iter();
    assert!(story.iter().all(|step| told.any(|line| line == *step)), "{}", events.output());
    pair.b.stop();
    assert_eq!(events.process.wait(PATIENCE).unwrap().code(), Some(1));
}

#[test]
fn readers_that_stop_reading_hold_up_nothing_and_are_told_what_they_lost() {
    let pair = small_depot().start();
    let subscribe = || {
        let mut socket = UnixStream::connect(pair.a.settings.dir.join("control")).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.write_all(b"{\"events\":{\"only_now\":false}}\n").unwrap();
        let mut lines = BufReader::new(socket).lines().map(Result::unwrap);
        assert_mentions(&lines.next().unwrap(), "connected");
        lines
    };
    let mut stopped: Vec<_> = (0..16).map(|_| subscribe()).collect();
    assert_mentions(&pair.a.run("events", &[]).refused(), "stop one of them");

    // Each restart is some ten lines. A socket takes under 300, and the queue 256.
    let mut record = Record::default();
    let load = Load::start(&pair.a, &record, 0..1000);
    for _ in 0..80 {
        pair.b.stop();
        pair.b.start();
        pair.a.wait_for("connected");
    }
    load.assert_advancing();
    load.finish(&mut record);
    pair.assert_level(&record);
    let last = stopped.pop().unwrap().last().unwrap();
    assert_mentions(&last, "not read in time");
}

/// U8.
#[test]
fn a_settled_copy_asks_for_nothing() {
    let pair = small_depot().start();
    diverge_by_turns(&pair, 0..1, 0..1);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    assert_health(&pair.a, "WARN", &["COPIES_HELD"]);
    let evidence = pair.scratch().join("evidence");
    fs::write(&evidence, "one sale, entered again").unwrap();
    pair.a.run("settle", &[copy_id(&pair.a.copies()[0]), "--evidence", text(&evidence)]).ok();
    for node in pair.nodes() {
        assert_mentions(&assert_health(node, "OK", &[]), "1 held");
    }
}

/// K32. Each room has a tunnel to the other, whose packets are held back for 6 ms.
#[test]
fn health_warns_of_a_long_round_trip() {
    const TUNNEL: &str = "
import fcntl, os, queue, socket, struct, sys, threading, time
own, far, near_end, far_end = sys.argv[1:]
tun = os.open('/dev/net/tun', os.O_RDWR)
fcntl.ioctl(tun, 0x400454ca, struct.pack('16sH22x', b'far', 0x1001))
wire, held = socket.socket(type=socket.SOCK_DGRAM), queue.Queue()
wire.bind((near_end, 7))
os.system(f'ip address add {own} peer {far} dev far; ip link set far up')
def hear():
    while True: packet = wire.recv(1 << 16); held.put((time.monotonic() + 0.006, packet))
def deliver():
    while True: due, packet = held.get(); time.sleep(max(0, due - time.monotonic())); os.write(tun, packet)
for work in hear, deliver: threading.Thread(target=work).start()
while True: wire.sendto(os.read(tun, 1 << 16), (far_end, 7))";
    let pair = small_depot().cuttable().config("link_timeout = '5s'").start();
    assert_health(&pair.a, "OK", &[]);
    let (hosts, ends) = (["203.0.113.1", "203.0.113.2"], twinvol_rig::Link::HOSTS);
    let _tunnels = Side::BOTH.map(|side| {
        let (node, own, far) = (pair.node(side), side.index(), side.other().index());
        node.stop();
        node.configure(&format!("listen = '0.0.0.0:7788'\npeer = '{}:7788'", hosts[far]));
        let mut tunnel = node.command("/usr/bin/python3");
        tunnel.args(["-c", TUNNEL, hosts[own], hosts[far], ends[own], ends[far]]);
        Process::spawn(tunnel)
    });
    pair.start();
    for node in pair.nodes() {
        assert_mentions(&assert_health(node, "WARN", &["LONG_ROUND_TRIP"]), "round trip is");
    }
}
