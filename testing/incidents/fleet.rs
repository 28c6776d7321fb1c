//! One operator, many pairs: who may do what, and that only what was shown is done.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use serde_json::Value;
use socket2::{Domain, Socket, Type};
use twinvol_rig::{
    Node, Output, PATIENCE, Pair, Process, Side, run, tied_command, unused_address, wait_until,
};

use crate::support::*;

fn operator(node: &Node, verb: &str, arguments: &[&str]) -> Output {
    run(tied_command(BINARY).args(["operator", verb]).arg(&node.settings.dir).args(arguments))
}

/// Like "hull done, york failed", in the order of the pairs' names.
fn outcomes(steps: &Value) -> String {
    let name = |step: &Value| format!("{} {}", step["pair"], step["outcome"]).replace('"', "");
    let mut all = Vec::from_iter(steps.as_array().unwrap().iter().map(name));
    all.sort();
    all.join(", ")
}

fn add_copy(pair: &Pair) {
    diverge_by_turns(pair, 0..10, 5..20);
    settle(pair);
}

fn settle(pair: &Pair) {
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    settle_copies(pair);
}

/// Or a bulk release would skip them.
fn settle_copies(pair: &Pair) {
    for copy in pair.a.copies().iter().filter(|copy| copy["settled"].is_null()) {
        pair.a.run("settle", &[copy_id(copy), "--evidence", "/dev/null"]).ok();
    }
}

/// Runs `twinvol fleet` on a terminal, does something while it asks, and then gives `answer`.
/// Returns what it showed after that.
pub(crate) fn asked(
    fleet: &Fleet,
    arguments: &[&str],
    meanwhile: impl Fn(),
    answer: &str,
) -> String {
    let [inventory, key] = ["inventory", "operator.key"].map(|name| fleet.file(name));
    let (arguments, inventory, key) = (arguments.join(" "), text(&inventory), text(&key));
    let script = format!("twinvol fleet {arguments} -i {inventory} --key {key} --timeout 30s");
    let mut session = on_a_terminal_after(&script, meanwhile, &format!("{answer}\n"));
    assert_eq!(session.screens.len(), 2, "it asks once: {session:?}");
    session.screens.remove(1)
}

#[test]
fn without_an_operators_key_nothing_can_be_changed() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    add_copy(&pair);
    diverge_by_turns(&pair, 0..10, 5..20);
    let assert_refused = |key_file: &str, reason: &str| {
        for action in [&["resolve", "--winner", "a"][..], &["release"]] {
            let (code, steps) =
                fleet.json(&[action, &["--all", "--yes", "--key", key_file]].concat());
            assert_eq!((code, outcomes(&steps).as_str()), (1, "york failed"));
            assert_mentions(&steps.to_string(), reason);
        }
        for node in pair.nodes() {
            assert_eq!((node.state().as_str(), node.copies().len()), ("diverged", 1));
        }
    };
    let (file, key) = fleet.keygen("sam.key");
    let on_both = |verb, arguments: &[&str]| {
        pair.nodes().iter().for_each(|node| drop(operator(node, verb, arguments).ok()));
    };

    assert_refused(&file, &format!("twinvol operator add dir name {key}"));
    // Whoever has broken into b has its key, which a trusts for the link.
    assert_refused(text(&pair.b.settings.dir.join("key")), "does not know your key");
    assert_mentions(&operator(&pair.a, "add", &["b", pair.key(Side::B)]).refused(), "both");
    assert_mentions(&pair.a.run("trust", &[&fleet.key]).refused(), "both");

    on_both("add", &["sam", &key, "--read-only"]);
    assert_eq!(fleet.json(&["status", "--key", &file]).0, 0);
    assert_refused(&file, "read-only");

    on_both("revoke", &["kim"]);
    assert_refused(text(&fleet.file("operator.key")), "does not know your key");

    on_both("revoke", &["sam"]);
    on_both("add", &["sam", &key]);
    let (code, steps) = fleet.json(&["resolve", "york", "--winner", "a", "--yes", "--key", &file]);
    assert_eq!((code, outcomes(&steps).as_str()), (0, "york done"));
    pair.wait_for("connected");
    settle_copies(&pair);
    let (code, steps) = fleet.json(&["release", "york", "--yes", "--key", &file]);
    assert_eq!((code, outcomes(&steps).as_str()), (0, "york done, york done"));
    // Both nodes' audit logs have the resolution and the two releases under sam's name and key.
    for node in pair.nodes() {
        twinvol_rig::wait_until("the audit log says who asked", || {
            let audit = node.run("audit", &[]).ok();
            audit.matches(&format!("sam (key {key} from 127.")).count() == 3
        });
    }
}

#[test]
fn the_endangered_come_first_and_each_bad_node_fails_alone() {
    let fleet = Fleet::new();
    let [_bath, derby, hull, leeds, york] =
        ["bath", "derby", "hull", "leeds", "york"].map(|name| fleet.enlist(name, depot()));
    diverge_without_replicas(&york, 0..10, 5..20);
    hull.b.kill();
    Record::written(&hull.a, 0..3);
    assert!(leeds.b.pause());
    Record::written(&leeds.a, 0..256);
    derby.b.stop();
    fs::remove_file(derby.b.settings.dir.join("key")).unwrap();
    derby.b.run("rotate-key", &[]).ok();
    let new_key = derby.b.run("rotate-key", &["--finish", "--force"]).ok();
    derby.a.trust(new_key.trim());
    derby.b.start();
    derby.wait_for("connected");

    // Once a listener's queue is full, the kernel drops new connections without a word.
    let hole: SocketAddr = unused_address().parse().unwrap();
    let listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    listener.bind(&hole.into()).and_then(|()| listener.listen(0)).unwrap();
    let _filler = TcpStream::connect(hole).unwrap();
    let key = |digit: &str| format!("ed25519:{}", digit.repeat(64));
    fleet.append(&format!("ayr {hole} {}\nayr nowhere.invalid:1 {}", key("1"), key("2")));
    fleet.append(&format!("ely {} {}\nely oops", derby.a.settings.listen, key("3")));

    let output = fleet.run(&["status", "--json", "--timeout", "4s"]);
    assert_eq!(output.code, Some(1));
    let status: Value = serde_json::from_str(&output.stdout).unwrap();
    let expected: [(_, _, u64, &[_]); 7] = [
        // What each side wrote. Both nodes have the older data in their base.
        ("york", "diverged", 10 + 15, &[]),
        ("ayr", "unreachable", 0, &["no connection in time", "cannot be looked up"]),
        ("ely", "unreachable", 0, &["not twinvol's admin api", "line 14: this is not pair"]),
        ("leeds", "separated", 256, &["frozen"]),
        ("hull", "separated", 3, &["refused; start twinvol"]),
        ("derby", "attention", 0, &[new_key.trim()]),
        ("bath", "connected", 0, &[]),
    ];
    let pairs = status["pairs"].as_array().unwrap();
    assert_eq!((pairs.len(), &status["health"]), (expected.len(), &"err".into()));
    for (found, (pair, condition, blocks, reasons)) in pairs.iter().zip(expected) {
        assert!(found["pair"] == pair && found["condition"] == condition, "{pair}: {found}");
        assert_eq!(found["unmirrored_bytes"], blocks * BLOCK, "{pair}");
        let nodes = found["nodes"].as_array().unwrap();
        assert_eq!(nodes.iter().filter(|node| node["status"].is_null()).count(), reasons.len());
        reasons.iter().for_each(|reason| assert_mentions(&found["problems"].to_string(), reason));
    }

    let table = fleet.run(&["status", "y*", "bath", "--timeout", "30s"]).ok();
    let last_rows = Vec::from_iter(table.lines().rev().take(2).map(str::split_whitespace));
    let without_age = |mut words: Vec<&str>| {
        assert!(humantime::parse_duration(words.remove(7)).is_ok());
        words.join(" ")
    };
    assert_eq!(
        Vec::from_iter(last_rows.into_iter().map(Vec::from_iter).map(without_age)),
        [
            "bath connected 0 B 0 shared unset - a connected, b connected",
            "york diverged 100 KiB 0 shared unset - a diverged, b diverged"
        ]
    );
}

#[test]
fn many_pairs_are_resolved_and_released_with_a_result_for_each() {
    let fleet = Fleet::new();
    let [_bath, hull, leeds, york] =
        ["bath", "hull", "leeds", "york"].map(|name| fleet.enlist(name, depot()));
    let [on_hull, _, on_york] =
        [&hull, &leeds, &york].map(|pair| diverge_by_turns(pair, 0..10, 5..20));
    let _till = leeds.a.client();
    // Two nodes of different pairs, under one name: neither may be touched.
    let (one, other) = (fleet.enlist("mixed", depot()), fleet.enlist("mixed", depot()));
    diverge_by_turns(&one, 0..1, 0..1);
    let inventory = fs::read_to_string(fleet.file("inventory")).unwrap();
    let kept = inventory
        .lines()
        .filter(|line| !line.contains(one.key(Side::B)) && !line.contains(other.key(Side::A)));
    fs::write(fleet.file("inventory"), Vec::from_iter(kept).join("\n")).unwrap();

    let resolve_all = ["resolve", "--all", "--winner", "b"];
    let (code, steps) = fleet.json(&[&resolve_all[..], &["--dry-run", "--yes"]].concat());
    let planned = "bath unchanged, hull planned, leeds failed, mixed failed, york planned";
    assert_eq!((code, outcomes(&steps).as_str()), (1, planned));
    assert_mentions(&steps.to_string(), "--disconnect-clients");
    assert_mentions(
        &fleet.run(&[&resolve_all[..], &["--timeout", "30s"]].concat()).refused(),
        "--yes",
    );
    assert_mentions(&asked(&fleet, &resolve_all, || (), "n"), "nothing was changed");
    assert_eq!(fleet.run(&["resolve", "--winner", "b", "--yes"]).code, Some(2));
    let (_, steps) = fleet.json(&["resolve", "york", "--winner", "*", "--yes"]);
    assert_eq!(outcomes(&steps), "york failed");
    assert!([&hull, &york].iter().all(|pair| pair.a.state() == "diverged"));

    let (_, steps) = fleet.json(&[&resolve_all[..], &["--yes"]].concat());
    assert_eq!(outcomes(&steps), planned.replace("planned", "done"));
    for (pair, [on_a, on_b]) in [(&hull, on_hull), (&york, on_york)] {
        pair.assert_level(&on_b);
        on_a.assert_in(&mut open_copy(&pair.b, &pair.b.copies()[0]), "the copy");
    }
    assert!([&leeds, &one].iter().all(|pair| pair.a.state() == "diverged"));

    add_copy(&york);
    add_copy(&york);
    let release = |more: &[&str]| outcomes(&fleet.json(&[&["release", "--yes"], more].concat()).1);
    assert_eq!(release(&["york", "--older-than", "1h"]), "york unchanged");
    let copies = york.a.copies();
    assert_eq!(release(&["york", "--copy", copy_id(&copies[1])]), "york done");
    assert_eq!(york.a.copies(), [copies[0].clone(), copies[2].clone()]);
    let (code, steps) = fleet.json(&["release", "york", "--yes", "--copy", copy_id(&copies[1])]);
    assert_eq!((code, outcomes(&steps).as_str()), (1, "- failed, york unchanged"));
    assert_mentions(&steps.to_string(), copy_id(&copies[1]));
    assert_eq!(release(&["y*", "--older-than", "0s"]), "york done, york done");
    assert_eq!([&york.a, &york.b, &hull.a].map(|node| node.copies().len()), [0, 0, 1]);
    for node in york.nodes() {
        let audit = node.run("audit", &[]).ok();
        let by_key = |act| audit.lines().any(|it| it.contains(act) && it.contains("(key ed25519:"));
        assert!(by_key(" resolve ") && by_key(" release "), "{audit}");
    }
}

#[test]
fn a_pair_with_a_node_out_of_sight_is_not_said_to_need_nothing() {
    let fleet = Fleet::new();
    let york = fleet.enlist("york", depot());
    diverge_by_turns(&york, 0..10, 5..20);
    york.b.kill();
    york.a.wait_for("separated");
    for command in [&["resolve", "--winner", "a"][..], &["release"]] {
        let (code, steps) = fleet.json(&[command, &["--all", "--yes"]].concat());
        assert_eq!((code, outcomes(&steps).as_str()), (1, "york failed"));
        assert_mentions(&steps.to_string(), "only one node could be asked");
    }
}

#[test]
fn a_pair_with_a_replica_or_a_copy_whose_age_only_one_node_gives_needs_attention() {
    let fleet = Fleet::new();
    let [hull, york] = ["hull", "york"].map(|name| fleet.enlist(name, depot()));
    diverge_by_turns(&york, 0..10, 5..20);
    york.wait_for_replicas();
    york.b.run("untrust", &[york.key(Side::A)]).ok();
    york.b.stop();
    fs::remove_dir_all(data_dir(&york.b)).unwrap();
    york.b.start();
    york.a.wait_for("separated");
    let (code, steps) = fleet.json(&["resolve", "york", "--winner", "a", "--yes"]);
    assert_eq!((code, outcomes(&steps).as_str()), (1, "york failed"));

    add_copy(&hull);
    let inventory = fs::read_to_string(fleet.file("inventory")).unwrap();
    let kept = inventory.lines().filter(|line| !line.contains(hull.key(Side::B)));
    fs::write(fleet.file("inventory"), Vec::from_iter(kept).join("\n")).unwrap();
    let (code, steps) = fleet.json(&["release", "hull", "--older-than", "0s", "--yes"]);
    assert_eq!((code, outcomes(&steps).as_str()), (1, "hull failed"));
}

#[test]
fn what_appears_after_the_plan_was_shown_is_left_alone() {
    let fleet = Fleet::new();
    let [hull, york] = ["hull", "york"].map(|name| fleet.enlist(name, depot()));
    let diverge = |pair| diverge_by_turns(pair, 0..10, 5..20);
    let diverge_anew = |pair| {
        settle(pair);
        diverge(pair);
    };
    diverge(&hull);
    diverge(&york);

    // While the question is on the screen, hull goes on selling, and york is another story.
    let meanwhile = || {
        Record::written(&hull.a, 30..40);
        diverge_anew(&york);
    };
    let screen = asked(&fleet, &["resolve", "--all", "--winner", "a"], meanwhile, "y");
    assert_mentions(&screen, "no longer the divergence that was shown");
    assert_mentions(&screen, "1 failed, 1 done");
    hull.wait_for("connected");
    assert_eq!(york.a.state(), "diverged");

    // The same between a dry run and the real one.
    let plan = text(&fleet.file("plan.json")).to_owned();
    let save = |action: &[&str]| {
        let (_, steps) = fleet.json(&[action, &["--all", "--dry-run"]].concat());
        fs::write(&plan, steps.to_string()).unwrap();
    };
    let follow =
        |action: &[&str]| outcomes(&fleet.json(&[action, &["--plan", &plan, "--yes"]].concat()).1);
    save(&["resolve", "--winner", "a"]);
    assert_eq!(follow(&["resolve", "--winner", "b"]), "hull unchanged, york skipped");
    diverge(&hull);
    diverge_anew(&york);
    assert_eq!(follow(&["resolve", "--winner", "a"]), "hull skipped, york skipped");
    [&hull, &york].into_iter().for_each(settle_copies);
    save(&["release"]);
    settle(&hull);
    assert_eq!(follow(&["release"]), "hull done, hull skipped, york done, york done");

    fs::write(&plan, fs::read_to_string(&plan).unwrap().replace("york", "ayr")).unwrap();
    assert_eq!(follow(&["release"]), "ayr failed, ayr failed, hull skipped");

    let shown = hull.a.copies();
    asked(&fleet, &["release", "hull"], || add_copy(&hull), "y");
    let left = hull.a.copies();
    assert!(shown.len() == 1 && left.len() == 1 && left != shown, "{shown:?} {left:?}");
}

#[test]
fn strangers_at_the_admin_port_keep_out_neither_operators_nor_clients() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    let address = fleet.address("york");
    let held =
        |kind| fs::read_dir(format!("/proc/{}/{kind}", pair.a.pid().unwrap())).unwrap().count();
    let descriptors = held("fd");

    // Some say nothing, some begin a long handshake and never end it, and some speak in the clear.
    let openings: [&[u8]; 3] = [b"", b"\x16\x03\x01\x40\x00\x01\x00\xff\x00", b"\"accept\"\n"];
    let mut strangers = Vec::from_iter(openings.iter().cycle().take(300).map(|opening| {
        let mut stream = TcpStream::connect(&address).unwrap();
        stream.write_all(opening).unwrap();
        stream
    }));
    assert_eq!(fleet.json(&["status"]).0, 0);
    assert!(held("fd") < descriptors + 80 && held("task") < 30);
    pair.assert_level(&Record::written(&pair.a, 0..100));

    for stream in &mut strangers {
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut reply = Vec::new();
        let ending = stream.read_to_end(&mut reply).map_err(|error| error.kind());
        assert_ne!(ending, Err(std::io::ErrorKind::WouldBlock), "a stranger was never sent away");
        assert!(reply.len() <= 7, "a stranger is told no more than a TLS alert: {reply:?}");
    }
}

#[test]
fn the_fleet_sees_a_divergence_coming_that_neither_node_can() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    let condition = || fleet.json(&["status"]).1["pairs"][0]["condition"].take();
    pair.b.run("untrust", &[pair.key(Side::A)]).ok();
    twinvol_rig::wait_until("a refused key is noticed", || condition() == "blocked");
    pair.nodes().iter().for_each(|node| drop(Record::written(node, 0..1)));
    assert_eq!(condition(), "diverging");
    let (_, steps) = fleet.json(&["resolve", "--all", "--winner", "a", "--yes"]);
    assert_mentions(&steps.to_string(), "restore the link");
}

#[test]
fn a_key_pasted_into_the_wrong_line_costs_that_line_only() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    let [a, b] = Side::BOTH.map(|side| pair.key(side));
    let inventory = fleet.file("pasted");
    let lines = pair.nodes().map(|node| {
        let dir = text(&node.settings.dir);
        tool(BINARY, &["fleet", "line", dir]).replace(a, b)
    });
    fs::write(&inventory, lines.concat()).unwrap();
    let (code, status) = fleet.json(&["status", "--inventory", text(inventory.as_ref())]);
    let nodes = &status["pairs"][0]["nodes"];
    assert_mentions(&nodes[0]["error"].to_string(), a);
    assert_eq!((code, &nodes[1]["status"]["node"]), (1, &Value::from("b")));
}

#[test]
fn a_stall_on_the_operators_machine_is_not_blamed_on_the_nodes() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    pair.pause();
    let mut command = fleet.command(BINARY);
    let screen = fleet.file("screen");
    command.args(["fleet", "status", "--timeout", "3s"]).stdout(File::create(&screen).unwrap());
    let mut status = Process::spawn(command);
    let threads = format!("/proc/{}/task", status.id());
    twinvol_rig::wait_until("it is asking both", || fs::read_dir(&threads).unwrap().count() >= 3);
    assert!(status.pause());
    pair.nodes().iter().for_each(|node| node.resume());
    // No guess: this is its timeout, and some more.
    std::thread::sleep(Duration::from_millis(3500));
    status.resume();
    let succeeded = status.wait(PATIENCE).is_some_and(|exit| exit.success());
    assert!(succeeded, "{}", fs::read_to_string(screen).unwrap());
}

/// A replica that becomes a copy has the date on which it was begun, as if a clock were slow.
#[test]
fn a_new_copy_with_an_old_date_is_not_released_for_its_age() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    diverge_by_turns(&pair, 0..10, 5..20);
    pair.wait_for_replicas();
    pair.b.stop();
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let date = copy_of(&pair.a, "b")["created_unix_seconds"].as_u64().unwrap();
    twinvol_rig::wait_until("the date is old", || now() >= date + 8);

    let before_the_copy = now();
    std::fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    pair.b.start();
    pair.wait_for("connected");
    settle_copies(&pair);
    let release = |more: &[&str]| {
        outcomes(&fleet.json(&[&["release", "york", "--older-than", "8s"], more].concat()).1)
    };
    let outcome = release(&["--dry-run"]);
    assert!(outcome == "york unchanged" || now() >= before_the_copy + 8, "{outcome}");

    twinvol_rig::wait_until("it is old enough", || release(&["--dry-run"]) == "york planned");
    pair.b.stop();
    pair.a.wait_for("separated");
    // It would fail for want of the link too, if the copy had been chosen.
    let (_, steps) = fleet.json(&["release", "york", "--older-than", "8s", "--dry-run"]);
    assert_eq!(outcomes(&steps), "york failed");
    assert!(steps[0]["action"].is_null(), "one clock is not enough: {steps}");
    pair.b.start();
    pair.wait_for("connected");
    assert_eq!(release(&["--yes"]), "york done");
}

#[test]
fn a_revocation_is_not_undone_by_another_command_at_the_same_moment() {
    let (fleet, pair) = (Fleet::new(), depot().init());
    let dir = text(&pair.a.settings.dir);
    let operator =
        |words: &[&str]| tool(BINARY, &[&["operator", words[0], dir], &words[1..]].concat());
    let (_, other_key) = fleet.keygen("other");
    for _ in 0..20 {
        operator(&["add", "gone", &fleet.key]);
        std::thread::scope(|scope| {
            scope.spawn(|| operator(&["revoke", "gone"]));
            operator(&["add", "new", &other_key]);
        });
        let list = operator(&["list"]);
        assert!(list.starts_with("new") && !list.contains("gone"), "{list}");
        operator(&["revoke", "new"]);
    }
}

fn pair_with_a_loss(fleet: &Fleet) -> Pair {
    let pair = fleet.enlist("york", depot());
    Record::written(&pair.a, 0..10);
    pair.b.stop();
    Record::written(&pair.a, 0..10);
    pair.a.stop();
    fs::remove_dir_all(data_dir(&pair.a)).unwrap();
    pair.start();
    pair.wait_for("connected");
    pair.nodes().iter().for_each(|node| assert_critical(node, "WRITES_LOST"));
    pair
}

#[test]
fn an_open_loss_ranks_above_a_divergence_which_can_still_be_resolved() {
    let fleet = Fleet::new();
    let pair = pair_with_a_loss(&fleet);
    diverge_by_turns(&pair, 0..10, 5..20);

    let ask = |arguments: &[&str]| fleet.json(arguments).1;
    assert_eq!(ask(&["status"])["pairs"][0]["condition"], "loss");
    assert_eq!(outcomes(&ask(&["resolve", "--winner", "a", "--all", "--yes"])), "york done");
}

/// `resolve` must not take the higher rank to mean that there is nothing to do.
#[test]
fn an_open_loss_ranks_above_a_divergence_that_is_still_to_come() {
    let fleet = Fleet::new();
    let pair = pair_with_a_loss(&fleet);
    for node in pair.nodes() {
        node.stop();
        node.configure("peer = '127.0.0.1:1'");
    }
    pair.start();
    pair.nodes().iter().for_each(|node| drop(Record::written(node, 0..10)));

    assert_eq!(fleet.json(&["status"]).1["pairs"][0]["condition"], "loss");
    let (code, steps) = fleet.json(&["resolve", "--winner", "a", "--all", "--yes"]);
    assert_eq!((code, outcomes(&steps).as_str()), (1, "york failed"));
}

/// N176: only the fleet can know that, and the condition no longer says it.
#[test]
fn a_pair_with_a_loss_is_still_said_to_be_diverging() {
    let fleet = Fleet::new();
    let pair = pair_with_a_loss(&fleet);
    for node in pair.nodes() {
        node.stop();
        node.configure("peer = '127.0.0.1:1'");
    }
    pair.start();
    let problems = || fleet.json(&["status"]).1["pairs"][0]["problems"].to_string();
    Record::written(&pair.a, 0..10);
    assert!(!problems().contains("diverging"));
    Record::written(&pair.b, 0..10);
    assert_mentions(&problems(), "diverging");
}

#[test]
fn a_promotion_in_a_cut_counts_as_that_sides_write() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    Record::written(&pair.a, 0..10);
    pair.a.run("snapshot", &["mon"]).ok();
    Record::written(&pair.a, 10..20);
    for node in pair.nodes() {
        node.stop();
        node.configure("peer = '127.0.0.1:1'");
    }
    pair.start();
    let condition = || fleet.json(&["status"]).1["pairs"][0]["condition"].clone();
    pair.b.run("promote", &["mon", "--yes"]).ok();
    assert_eq!(condition(), "diverging");
    Record::written(&pair.a, 20..30);
    assert_eq!(condition(), "diverging");
    assert_eq!(fleet.json(&["resolve", "--all", "--winner", "b", "--yes"]).0, 1);
}

#[test]
fn a_setting_for_a_pair_that_has_one_node_in_the_inventory_is_not_called_done() {
    let fleet = Fleet::new();
    let _pair = fleet.enlist("york", depot());
    let inventory = fs::read_to_string(fleet.file("inventory")).unwrap();
    fs::write(fleet.file("inventory"), inventory.lines().next().unwrap()).unwrap();
    let (code, steps) = fleet.json(&["set", "--all", "reserve=5%", "--yes"]);
    assert_eq!((code, outcomes(&steps)), (1, "york done, york failed".into()));
}

/// U8.
#[test]
fn what_only_a_silent_node_may_have_is_not_called_nothing() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    let row = || {
        fleet.run(&["status", "--timeout", "30s"]).stdout.split("\nyork").nth(1).unwrap().to_owned()
    };
    assert_mentions(&row(), "connected  0 b ");
    pair.b.stop();
    Record::written(&pair.a, 0..3);
    assert_mentions(&row(), "separated  12 kib+ ");
    pair.a.kill();
    pair.b.start();
    wait_for_problem(&pair.b, "was down");
    assert_mentions(&row(), "blocked    ? ");
    assert_eq!(fleet.json(&["status"]).1["pairs"][0]["all_seen"], false);
    let headline = fleet.run(&["status", "--timeout", "30s"]).stdout;
    assert_mentions(headline.lines().nth(1).unwrap(), "was_down");
}

/// U8.
#[test]
fn a_retired_key_stays_refused_however_its_line_is_edited() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    let keys = fleet.file("inventory.keys");
    let (old, new) = (pair.key(Side::A), fleet.keygen("new").1);
    for edited in [
        format!("{old} {new} # after the burglary"),
        format!("# york\r\n  {old}\t{new} \r\n"),
        format!("\u{feff}{old} {new}"),
        format!("{old}{new}"),
        format!("{old} -> {new}"),
    ] {
        fs::write(&keys, &edited).unwrap();
        let (code, status) = fleet.json(&["status"]);
        assert!(code == 1 && status["pairs"][0]["nodes"][0]["status"].is_null(), "{edited}");
    }
    fs::write(&keys, format!("{} {new}", &old[..30])).unwrap();
    let (code, status) = fleet.json(&["status"]);
    assert_eq!(code, 1);
    assert_mentions(&status.to_string(), "inventory.keys is not");

    fs::write(&keys, "# no line ends this").unwrap();
    let rotated = pair.a.run("rotate-key", &[]).ok();
    pair.b.run("trust", &[rotated.trim()]).ok();
    pair.a.run("rotate-key", &["--finish"]).ok();
    fleet.json(&["status"]);
    assert_mentions(&fs::read_to_string(&keys).unwrap(), &format!("\n{old} {rotated}"));
}

/// U32.
#[test]
fn retired_keys_stay_refused_in_joined_lines_and_in_a_file_that_windows_has_saved() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    let keys = fleet.file("inventory.keys");
    let (a, b, new) = (pair.key(Side::A), pair.key(Side::B), fleet.keygen("new").1);
    fs::write(&keys, format!("{a} {new} {b} {new}")).unwrap();
    let nodes = &fleet.json(&["status"]).1["pairs"][0]["nodes"];
    assert!(nodes[0]["status"].is_null() && nodes[1]["status"].is_null(), "{nodes}");

    fs::remove_file(&keys).unwrap();
    let rotated = pair.a.run("rotate-key", &[]).ok();
    pair.b.run("trust", &[rotated.trim()]).ok();
    pair.a.run("rotate-key", &["--finish"]).ok();
    for to_bytes in [u16::to_le_bytes, u16::to_be_bytes] {
        let encode = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(to_bytes));
        fs::write(&keys, encode("\u{feff}# keys")).unwrap();
        assert_eq!([0, 0], [0; 2].map(|_| fleet.json(&["status"]).0));
        assert!(fs::read(&keys).unwrap() == encode(&format!("\u{feff}# keys\n{a} {rotated}")));
    }
}

/// Q64.
#[test]
fn a_resolve_that_waits_is_withdrawn_with_its_operators_right() {
    for winner in ["a", "b"] {
        let fleet = Fleet::new();
        let pair = fleet.enlist("york", depot());
        diverge_without_replicas(&pair, 0..4000, 4000..8000);
        // A `resolve` is refused while the resync is paused, so it only crawls.
        pair.limit_resync(&["--limit", "64KiB"]);
        std::thread::scope(|scope| {
            let words = ["resolve", "--all", "--winner", winner, "--yes"];
            let (fleet, words) = (&fleet, words);
            let waiting = scope.spawn(move || fleet.json(&words));
            wait_until("it is asked", || {
                pair.nodes().iter().any(|it| it.log().contains("asks to res"))
            });
            pair.nodes().iter().for_each(|node| drop(operator(node, "revoke", &["kim"]).ok()));
            pair.limit_resync(&["--limit", "1GiB"]);
            let (_, steps) = waiting.join().unwrap();
            assert_eq!(outcomes(&steps), "york failed");
            assert_mentions(&steps.to_string(), "revoked");
        });
        pair.wait_for_replicas();
        assert_eq!(pair.nodes().map(Node::state), ["diverged"; 2]);
    }
}

/// Q66.
#[test]
fn a_setting_from_afar_leaves_roots_edits_for_the_next_start() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    pair.a.configure("access = 'shared'");
    let (_, steps) = fleet.json(&["set", "--all", "scrub_per_second=4MiB", "--yes"]);
    assert_eq!(outcomes(&steps), "york done, york done");
    let changes = || {
        let name =
            |it: &Value| format!("{} by {}", it["key"], it["asker"]["name"]).replace('"', "");
        Vec::from_iter(crate::audit::entries(&pair.a, "setting").iter().map(name))
    };
    assert_eq!(changes().last().unwrap(), "scrub_per_second by kim");
    assert!(
        !changes().concat().contains("access") && pair.a.status()["access_setting"] != "shared"
    );
    pair.a.stop();
    pair.a.start();
    wait_until("the edit is logged", || changes().last().unwrap() == "access by null");
}

/// Q67.
#[test]
fn a_release_is_done_only_if_both_nodes_have_done_it() {
    let fleet = Fleet::new();
    let pair =
        fleet.enlist("york", depot().cuttable().config("patience = '0s'\nlink_timeout = '3s'"));
    let mut level = Record::written(&pair.a, 0..100);
    (7..9).for_each(|it| drop(crate::rollbacks::crash_in_mid_write(&pair, &mut level, it)));
    let release = |copy: &Value| {
        let words = ["release", "york", "--copy", copy_id(copy), "--yes", "--json"];
        outcomes(&serde_json::from_str(&fleet.run_beside(&pair.a, &words).stdout).unwrap())
    };
    // Both nodes answer, but have no link.
    let key = pair.b.run("key", &[]).ok();
    pair.a.run("untrust", &[key.trim()]).ok();
    pair.wait_for("separated");
    assert_eq!(release(&pair.a.copies()[0]), "york done");
    assert_eq!(pair.nodes().map(|node| node.copies().len()), [1, 1]);
    pair.b.stop();
    assert_eq!(release(&pair.a.copies()[0]), "york unknown");
}

/// Q67.
#[test]
fn a_replica_that_is_named_for_release_is_not_called_unchanged() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    diverge_by_turns(&pair, 0..10, 5..20);
    pair.wait_for_replicas();
    pair.b.stop();
    pair.a.wait_for("separated");
    let replica = copy_id(&copy_of(&pair.a, "b")).to_owned();
    let (_, steps) = fleet.json(&["release", "york", "--copy", &replica, "--yes"]);
    assert_eq!(outcomes(&steps), "york failed");
    assert_mentions(&steps.to_string(), "is a replica");
}
