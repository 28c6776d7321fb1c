//! The audit log through decisions, kills, a disk that refuses it, and tampering.
//! The simulator's `audit.rs` cuts the power at every step of each decision.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use twinvol_rig::{Node, PATIENCE, Pair, Process, Side, run, wait_until};

use crate::support::*;

fn log_file(node: &Node) -> PathBuf {
    node.settings.dir.join("audit.log")
}

/// An intact log that has caught up with the store.
#[track_caller]
pub(crate) fn settled(node: &Node) -> Value {
    let mut audit = Value::Null;
    wait_until("the log has every deed", || {
        audit = node.run("audit", &["--json"]).json();
        audit["waiting"] == json!([])
    });
    assert_eq!((&audit["intact"], &audit["checked_against_store"]), (&json!(true), &json!(true)));
    audit
}

/// In the log, or waiting for it.
fn all(audit: &Value, event: &str) -> Vec<Value> {
    let lists = ["entries", "waiting"].into_iter().flat_map(|list| audit[list].as_array().unwrap());
    lists.filter(|entry| entry["event"] == event).cloned().collect()
}

#[track_caller]
pub(crate) fn assert_one(audit: &Value, event: &str, facts: Value) -> Value {
    let facts = facts.as_object().unwrap();
    let mut found = all(audit, event);
    found.retain(|entry| facts.iter().all(|(name, value)| entry[name] == *value));
    assert_eq!(found.len(), 1, "expected one {event} with {facts:?} in {audit:#}");
    found.remove(0)
}

pub(crate) fn entries(node: &Node, event: &str) -> Vec<Value> {
    all(&node.run("audit", &["--json"]).json(), event)
}

/// As root could, with the hash that the manual describes.
pub(crate) fn append_entry(node: &Node, facts: &Value) {
    let log = fs::read_to_string(log_file(node)).unwrap();
    let last: Value = serde_json::from_str(log.lines().last().unwrap()).unwrap();
    let mut entry = facts.clone();
    entry["number"] = (last["number"].as_u64().unwrap() + 1).into();
    ["volume", "node", "time"].iter().for_each(|&it| entry[it] = last[it].clone());
    let (entry, previous) = (entry.to_string(), last["hash"].as_str().unwrap());
    let body = entry.strip_suffix('}').unwrap();
    let hash = tool("sh", &["-c", "printf %s \"$0$1\" | sha256sum", previous, body]);
    fs::write(log_file(node), format!("{log}{body},\"hash\":\"{}\"}}\n", &hash[..64])).unwrap();
}

/// `a` writes 100 blocks and `b` 30, of which 10 overlap.
fn diverge(pair: &Pair) {
    pair.separate();
    Record::written(&pair.a, 0..100);
    Record::written(&pair.b, 90..120);
    pair.rejoin("diverged");
}

pub(crate) fn sudo(node: &Node, user: &str, subcommand: &str, options: &[&str]) {
    run(node.twinvol(subcommand).args(options).arg("--yes").env("SUDO_USER", user)).ok();
}

pub(crate) fn root_for(claim: &str, node: &str) -> Value {
    json!({ "name": "root", "proof": "uid 0 on the control socket", "claim": claim, "node": node })
}

#[test]
fn both_logs_tell_the_story_with_who_asked_on_which_node_and_how_many_blocks() {
    let pair = depot().cuttable().start();
    diverge(&pair);
    sudo(&pair.b, "alice", "resolve", &["--winner", "a"]);
    pair.wait_for("connected");
    let copy = copy_id(&pair.a.copies()[0]).to_owned();
    sudo(&pair.a, "bob\n\x1b[2J", "release", &[&copy]);

    // Only `b` switches: to its first volume, and then as the loser.
    for (node, own, other, switch) in [(&pair.a, 100, 30, ""), (&pair.b, 30, 100, "switch ")] {
        let audit = settled(node);
        let entries = audit["entries"].as_array().unwrap();
        let story: Vec<_> = entries.iter().map(|entry| entry["event"].as_str().unwrap()).collect();
        let decided = format!("cut lone_generation verdict copy {switch}resolve level release");
        assert_eq!(story.join(" "), format!("start verdict {switch}level {decided}"));
        let verdict =
            json!({ "outcome": "diverged", "changed_blocks": own, "peer_changed_blocks": other });
        assert_one(&audit, "verdict", verdict);
        let resolve = json!({
            "asker": root_for("alice", "b"), "winner": "a", "loser": "b",
            "copy": copy, "copy_blocks": 30,
        });
        assert_one(&audit, "resolve", resolve);
        let release =
            json!({ "asker": root_for("bob??[2J", "a"), "copy": copy, "copy_blocks": 30 });
        let time = assert_one(&audit, "release", release)["time"].take();
        let age = humantime::parse_rfc3339(time.as_str().unwrap()).unwrap().elapsed().unwrap();
        assert!(age < Duration::from_secs(600));
    }

    pair.b.stop();
    let text = pair.b.run("audit", &[]).ok();
    println!("{text}");
    assert_mentions(&text, r#"says it is "alice") on node b chose a"#);
    assert_mentions(&text, "stopped cleanly");
    // An auditor need not take our word for it: this is the script in the manual.
    let manual = include_str!("../../docs/audit-log.md");
    let script = manual.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
    let head =
        run(pair.b.command("sh").args(["-c", script]).current_dir(&pair.b.settings.dir)).ok();
    assert!(text.ends_with(&format!("Head: {head}")), "{head}");
}

#[test]
fn a_promotion_is_logged_with_who_asked() {
    let pair = depot().cuttable().start();
    diverge(&pair);
    pair.wait_for_replicas();
    pair.a.kill();
    pair.b.wait_for("separated");
    let replica = copy_id(&copy_of(&pair.b, "a")).to_owned();
    sudo(&pair.b, "carol", "promote", &[&replica]);
    pair.b.kill();
    let (audit, left) = (pair.b.run("audit", &["--json"]).json(), copy_of(&pair.b, "b"));
    let promote =
        json!({ "asker": root_for("carol", "b"), "promoted": replica, "copy": left["id"] });
    assert_one(&audit, "promote", promote);
    assert_one(&audit, "copy", json!({ "copy": left["id"], "writer": "b", "copy_blocks": 30 }));
}

/// What the log says is held must be what the store holds, and each copy must have its resolve.
#[track_caller]
fn assert_log_matches_store(node: &Node, audit: &Value, divergences: usize) {
    let ids = |event| all(audit, event).into_iter().map(|entry| entry["copy"].clone());
    let mut held: Vec<_> = ids("copy").collect();
    for gone in ids("release") {
        held.remove(held.iter().position(|copy| *copy == gone).expect("only a copy can go"));
    }
    // The store lists by age, so a copy whose release was cut short returns to its old place.
    held.sort_by_key(|copy| ids("copy").position(|first| first == *copy));
    // A node that stopped before it had the decision also lists its replica of the other.
    let (replicas, copies): (Vec<_>, Vec<_>) =
        node.copies().into_iter().partition(|copy| copy["replica"] == true);
    let of_the_peer = |replica: &Value| replica["node"] != node.settings.name;
    let undecided = all(audit, "resolve").len() < divergences;
    assert!(replicas.len() <= undecided.into() && replicas.iter().all(of_the_peer), "{replicas:?}");
    let copies = Vec::from_iter(copies.iter().map(|copy| copy["id"].clone()));
    assert_eq!(held, copies, "{audit:#}");
    for copy in ids("copy") {
        let resolve = assert_one(audit, "resolve", json!({ "copy": copy }));
        assert_eq!(resolve["asker"]["name"], "root");
    }
    assert!(all(audit, "release").iter().all(|release| release["asker"]["name"] == "root"));
}

#[test]
fn kills_in_the_middle_of_decisions_under_load_leave_the_log_and_the_store_in_step() {
    let pair = depot().config("peer_search = '50ms'").start();
    let (mut random, mut record) = (fastrand::Rng::with_seed(1), Record::default());
    let mut interrupt = |subcommand: &str, options: &[&str], divergences: usize| {
        let asked = pair.nodes()[random.usize(..2)];
        let load = Load::start(&pair.a, &record, 1000..2000);
        let (mut command, told) =
            (asked.twinvol(subcommand), asked.log().matches("asks to").count());
        command.args(options).arg("--yes").stdout(Stdio::null()).stderr(Stdio::null());
        let mut operator = Process::spawn(command);
        while asked.log().matches("asks to").count() == told && operator.exit_status().is_none() {}
        // From before the first commit to after the last.
        std::thread::sleep(Duration::from_micros(random.u64(..100) << random.u32(..9)));
        pair.nodes().iter().for_each(|node| node.begin_kill());
        pair.nodes().iter().for_each(|node| node.kill());
        load.finish_interrupted(&mut record);
        for node in pair.nodes() {
            assert_log_matches_store(node, &node.run("audit", &["--json"]).json(), divergences);
        }
        pair.start();
        pair.settle();
        // Now, because the next round's load would write over a loss.
        record.assert_on(&pair.a);
        if pair.b.state() == "connected" {
            record.assert_on(&pair.b);
        }
    };
    for divergences in 1..=6 {
        let [on_a, on_b] = diverge_by_turns(&pair, 0..10, 0..10);
        interrupt("resolve", &["--winner", "a"], divergences);
        if pair.a.state() == "diverged" {
            resolve(&pair.b, "a", &[]).ok();
        }
        pair.wait_for("connected");
        for node in pair.nodes() {
            on_a.assert_on(node);
            on_b.assert_in(&mut open_copy(node, node.copies().last().unwrap()), "the copy");
        }
        interrupt("release", &[copy_id(&pair.a.copies()[0])], divergences);
    }
    for node in pair.nodes() {
        assert_log_matches_store(node, &settled(node), 6);
    }
    pair.assert_level(&record);
}

#[test]
fn a_release_that_reaches_the_peer_only_after_a_crash_still_says_who_asked() {
    let pair =
        depot().config("peer_search = '50ms'\npatience = '0s'\nlink_timeout = '30s'").start();
    diverge_by_turns(&pair, 0..10, 0..10);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    assert!(pair.b.pause());
    let mut release = pair.a.twinvol("release");
    release.args([copy_id(&pair.a.copies()[0]), "--yes"]).env("SUDO_USER", "dave");
    release.stderr(Stdio::null());
    let _operator = Process::spawn(release);
    wait_until("a has released it", || !all(&settled(&pair.a), "release").is_empty());
    pair.nodes().iter().for_each(|node| node.kill());
    assert_eq!(pair.b.copies().len(), 1);

    pair.start();
    pair.wait_for("connected");
    assert_one(&settled(&pair.b), "release", json!({ "asker": root_for("dave", "a") }));
}

#[test]
fn a_release_that_the_asked_node_loses_with_its_power_says_who_asked_wherever_it_is_logged() {
    let pair = Servers::start(
        depot().config("peer_search = '50ms'\npatience = '0s'\nlink_timeout = '30s'"),
    );
    diverge_by_turns(&pair, 0..10, 0..10);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    let mut release = pair.a.twinvol("release");
    release.args([copy_id(&pair.a.copies()[0]), "--yes"]).stderr(Stdio::null());
    pair.data_disk(Side::A).set_health(twinvol_drill::disk::Health::Hung);
    let _operator = Process::spawn(release);
    wait_until("a has been asked", || pair.a.log().contains("asks to release"));
    // Time for b to follow, if it is told before a's disk has the release.
    twinvol_rig::within(Duration::from_secs(1), || pair.b.copies().is_empty());
    pair.lose_power(&[Side::A], || ());

    pair.a.start();
    pair.wait_for("connected");
    for node in pair.nodes() {
        assert_log_matches_store(node, &settled(node), 1);
    }
    assert_eq!(pair.a.copies().len(), pair.b.copies().len());
}

#[test]
fn a_full_disk_stops_neither_sales_nor_decisions_and_the_log_catches_up_after_a_kill() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    // The store gives its spare room back some seconds after a load. So the log's disk is another, which stays full.
    let logs_disk = Mount::in_memory(MIB);
    let pair = depot().cuttable().dir(Side::B, disk.join("b")).start();
    pair.b.stop();
    fs::copy(log_file(&pair.b), logs_disk.join("audit.log")).unwrap();
    fs::remove_file(log_file(&pair.b)).unwrap();
    std::os::unix::fs::symlink(logs_disk.join("audit.log"), log_file(&pair.b)).unwrap();
    pair.b.start();
    pair.wait_for("connected");
    // Trimmed blocks are room inside the store, which is all that sales then need.
    let mut record = Record::written(&pair.a, 0..5000);
    record.trim(&pair.a, 0..5000);
    disk.fill();
    logs_disk.fill_by_writing();
    // Until the log has filled the file system's last block, and needs another.
    wait_until("the log cannot be written", || {
        pair.a.stop();
        pair.a.start();
        pair.wait_for("connected");
        pair.b.status()["problems"].to_string().contains("audit.log: No space left")
    });
    diverge(&pair);
    sudo(&pair.a, "alice", "resolve", &["--winner", "a"]);
    pair.wait_for("connected");
    sudo(&pair.b, "bob", "release", &[copy_id(&pair.b.copies()[0])]);
    let record = Record::written(&pair.b, 200..700);
    pair.b.kill();
    assert!(!fs::read_to_string(log_file(&pair.b)).unwrap().contains("alice"));
    let assert_decisions = |audit: &Value| {
        assert_one(audit, "resolve", json!({ "asker": root_for("alice", "a") }));
        assert_one(audit, "release", json!({ "asker": root_for("bob", "b") }));
    };
    assert_decisions(&pair.b.run("audit", &["--json"]).json());

    pair.b.start();
    wait_for_problem(&pair.b, "audit.log");
    pair.assert_level(&record);
    disk.make_room();
    logs_disk.make_room();
    assert_decisions(&settled(&pair.b));
    wait_until("the warning ends", || pair.b.status()["problems"] == json!([]));
}

#[test]
fn decisions_that_wait_for_the_log_outlast_the_data_disk() {
    let pair = Servers::start(depot());
    // A directory cannot be written as a log.
    let (log, aside) = (log_file(&pair.a), pair.a.settings.dir.join("aside"));
    diverge(&pair);
    settled(&pair.a);
    fs::rename(&log, &aside).unwrap();
    fs::create_dir(&log).unwrap();
    sudo(&pair.a, "alice", "resolve", &["--winner", "a"]);
    pair.wait_for("connected");
    pair.fail_disk(Side::A);
    pair.fit_new_disk(Side::A);
    pair.a.run("attach", &[]).ok();
    pair.wait_for("connected");

    pair.a.kill();
    fs::remove_dir(&log).unwrap();
    fs::rename(&aside, &log).unwrap();
    pair.a.start();
    assert_one(&settled(&pair.a), "resolve", json!({ "asker": root_for("alice", "a") }));
}

#[test]
fn decisions_outlast_the_daemon_while_neither_the_log_nor_the_data_disk_can_be_written() {
    decide_with_nowhere_to_log(1);
}

#[test]
fn a_ninth_decision_outlasts_the_daemon_too() {
    decide_with_nowhere_to_log(8);
}

#[test]
fn decisions_beyond_the_memos_room_outlast_the_daemon_too() {
    decide_with_nowhere_to_log(240);
}

fn decide_with_nowhere_to_log(settings: u8) {
    let pair = Servers::start(depot().config("access = 'exclusive'"));
    let (log, aside) = (log_file(&pair.a), pair.a.settings.dir.join("aside"));
    settled(&pair.a);
    fs::rename(&log, &aside).unwrap();
    fs::create_dir(&log).unwrap();
    (1..=settings).for_each(|it| {
        let reserve = if it <= 8 { format!("reserve={it}%") } else { format!("reserve={it}MiB") };
        pair.a.run("set", &[&reserve]).ok();
    });
    pair.fail_disk(Side::A);
    let mut holder = pair.a.client();
    Record::default().try_write(&mut holder, 0..1).unwrap();
    sudo(&pair.a, "alice", "hold", &["--release"]);

    pair.a.kill();
    pair.fit_new_disk(Side::A);
    fs::remove_dir(&log).unwrap();
    fs::rename(&aside, &log).unwrap();
    pair.a.start();
    let audit = settled(&pair.a);
    assert_one(&audit, "evict", json!({ "asker": root_for("alice", "a") }));
    assert_one(&audit, "setting", json!({ "new": "1%" }));
}

/// K33.
#[test]
fn with_nowhere_to_log_each_decision_outlasts_the_daemon_or_is_refused() {
    let pair = Servers::start(depot().config("access = 'exclusive'"));
    let (log, aside) = (log_file(&pair.a), pair.a.settings.dir.join("aside"));
    settled(&pair.a);
    fs::rename(&log, &aside).unwrap();
    fs::create_dir(&log).unwrap();
    pair.fail_disk(Side::A);
    let is_obeyed = |verb: &str, words: &[&str]| {
        let run = pair.a.run(verb, words);
        let is_refused = run.stderr.contains("the audit log cannot be written, and too much");
        if !is_refused {
            run.ok();
        }
        !is_refused
    };
    let set = |mib: &usize| is_obeyed("set", &[&format!("reserve={mib}MiB")]);
    let settings = (1..200).take_while(set).count();
    let release = |_: &usize| {
        let mut holder = pair.a.client();
        Record::default().try_write(&mut holder, 0..1).unwrap();
        let is_released = is_obeyed("hold", &["--release", "--yes"]);
        is_released && is_obeyed("hold", &["--unfence", "--yes"])
    };
    let releases = (0..100).take_while(release).count();
    assert!(
        (30..199).contains(&settings) && (2..100).contains(&releases),
        "{settings}, {releases}"
    );

    pair.a.kill();
    pair.fit_new_disk(Side::A);
    fs::remove_dir(&log).unwrap();
    fs::rename(&aside, &log).unwrap();
    pair.a.start();
    let audit = settled(&pair.a);
    assert_eq!(all(&audit, "setting").len(), settings);
    assert!((releases..=releases + 1).contains(&all(&audit, "evict").len()));
}

const NO_ROOM: &str = "the audit log cannot be written, and too much";

/// Takes `a`'s log and data disk, and changes settings until the memo is full.
fn fill_the_memo(pair: &Servers) {
    settled(&pair.a);
    fs::rename(log_file(&pair.a), pair.a.settings.dir.join("aside")).unwrap();
    fs::create_dir(log_file(&pair.a)).unwrap();
    pair.fail_disk(Side::A);
    let set = |mib: &usize| pair.a.run("set", &[&format!("reserve={mib}MiB")]).succeeded();
    assert!((1..200).take_while(set).count() >= 30);
    assert_mentions(&pair.a.run("set", &["reserve=999MiB"]).refused(), NO_ROOM);
}

/// Only `a`'s memo outlasts it. Returns the log.
fn restart_with_the_memo_alone(pair: &Servers) -> Value {
    pair.a.kill();
    pair.fit_new_disk(Side::A);
    fs::remove_dir(log_file(&pair.a)).unwrap();
    fs::rename(pair.a.settings.dir.join("aside"), log_file(&pair.a)).unwrap();
    pair.a.start();
    settled(&pair.a)
}

#[test]
fn a_fleet_set_that_fails_leaves_the_file_as_it_was() {
    let (fleet, pair) = (Fleet::new(), Servers::start(depot()));
    let dir = text(&pair.a.settings.dir);
    pair.a.run("set", &[&format!("admin={}", twinvol_rig::unused_address())]).ok();
    tool(BINARY, &["operator", "add", dir, "kim", &fleet.key]);
    fleet.append(&fleet.run(&["line", dir, "--pair", "york"]).ok());
    fill_the_memo(&pair);
    let file = || fs::read_to_string(pair.a.settings.dir.join("twinvol.toml")).unwrap();
    let before = file();
    let words = ["set", "--all", "hold_grace=7s", "--yes", "--json", "--timeout", "30s"];
    let steps: Value = serde_json::from_str(&fleet.run_beside(&pair.a, &words).stdout).unwrap();
    assert!(steps.as_array().unwrap().iter().all(|it| it["outcome"] == "failed"), "{steps}");
    assert_mentions(&steps.to_string(), NO_ROOM);
    assert_eq!(file(), before);
}

/// K33. A revocation must not wait, so it is not refused. Only who asked for it is lost.
#[test]
fn a_change_of_keys_that_nothing_could_record_is_logged_at_the_next_start() {
    let pair = Servers::start(depot());
    let key = depot().init().b.run("key", &[]).ok();
    fill_the_memo(&pair);
    pair.a.run("trust", &[key.trim()]).ok();
    restart_with_the_memo_alone(&pair);
    wait_until("the change is logged", || {
        all(&settled(&pair.a), "setting").iter().any(|it| it["key"] == "trusted_keys")
    });
}

/// K33.
#[test]
fn with_nowhere_to_log_each_order_to_the_service_outlasts_the_daemon_or_is_refused() {
    let pair = Servers::start(depot().config("access = 'exclusive'"));
    let runner = crate::takeover::StandIn::on(&pair.a, 600);
    pair.a.wait_until("it serves", PATIENCE, |it| it["service"]["state"] == "serving");
    fill_the_memo(&pair);
    let order = |verb: &str| {
        run(pair.a.command(BINARY).args(["service", verb, text(&pair.a.settings.dir)]))
    };
    order("stop").ok();
    let release = |_: &u8| {
        let mut holder = pair.a.client();
        Record::default().try_write(&mut holder, 0..1).unwrap();
        ["--release", "--unfence"].iter().all(|it| pair.a.run("hold", &[it, "--yes"]).succeeded())
    };
    assert!((0..100).take_while(release).count() < 100);
    assert_mentions(&order("start").refused(), NO_ROOM);
    assert!(pair.a.status()["findings"].to_string().contains("SERVICE_STOPPED"));

    drop(runner);
    let mut asked = all(&restart_with_the_memo_alone(&pair), "service");
    asked.retain(|it| it["asker"].is_object());
    assert_eq!(Vec::from_iter(asked.iter().map(|it| &it["step"])), ["stop"]);
}

#[test]
fn a_setting_that_is_changed_while_the_data_disk_is_out_is_logged() {
    let pair = Servers::start(depot());
    pair.fail_disk(Side::A);
    pair.a.run("set", &["reserve=5%"]).ok();
    pair.fit_new_disk(Side::A);
    pair.a.run("attach", &[]).ok();
    assert_one(&settled(&pair.a), "setting", json!({ "key": "reserve" }));
}

/// How often the log of `b` has a release that waited in its memo while its data disk was restored.
fn releases_after_a_restore(tries_empty_disk: bool) -> usize {
    let pair = depot().cuttable().start();
    diverge(&pair);
    sudo(&pair.a, "alice", "resolve", &["--winner", "a"]);
    pair.wait_for("connected");
    wait_until("b has the copy", || pair.b.copies().len() == 1);
    settled(&pair.b);
    let backup = back_up(&pair);
    settled(&pair.b);
    let (log, aside) = (log_file(&pair.b), pair.b.settings.dir.join("aside"));
    pair.b.stop();
    fs::rename(&log, &aside).unwrap();
    fs::create_dir(&log).unwrap();
    pair.b.start();
    pair.wait_for("connected");
    sudo(&pair.a, "alice", "release", &[copy_id(&pair.a.copies()[0])]);
    wait_until("b has released it", || pair.b.copies().is_empty());
    pair.b.stop();
    if tries_empty_disk {
        fs::remove_dir_all(data_dir(&pair.b)).unwrap();
        pair.b.start();
        pair.wait_for("connected");
        pair.b.stop();
    }

    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    copy_dir(&backup.join("data"), &data_dir(&pair.b));
    fs::remove_dir(&log).unwrap();
    fs::rename(&aside, &log).unwrap();
    pair.b.start();
    pair.wait_for("connected");
    all(&settled(&pair.b), "release").len()
}

#[test]
fn a_release_that_waits_in_the_memo_outlasts_a_restore() {
    assert_eq!(releases_after_a_restore(false), 1);
}

/// N135: the empty disk sets the memo's count of entries back, so the backup seems to know better.
#[test]
fn a_release_in_the_memo_outlasts_a_restore_if_an_empty_disk_was_tried_first() {
    assert_eq!(releases_after_a_restore(true), 1);
}

#[test]
fn a_release_in_the_memo_outlasts_a_power_loss_as_soon_as_attach_has_answered() {
    wait_for_turn();
    let (old, new) = (FaultyDisk::new(), FaultyDisk::slow());
    let pair = crate::failed_disk::with_data_in(depot().cuttable(), Side::A, &old.join("data"));
    let (log, aside) = (log_file(&pair.a), pair.a.settings.dir.join("aside"));
    diverge(&pair);
    settled(&pair.a);
    fs::rename(&log, &aside).unwrap();
    fs::create_dir(&log).unwrap();
    sudo(&pair.a, "alice", "resolve", &["--winner", "a"]);
    pair.wait_for("connected");
    old.fail();
    Record::written(&pair.b, 0..10);
    pair.a.wait_for("failed");
    // So that the new disk has little else to write.
    pair.b.stop();
    fs::create_dir(new.join("data")).unwrap();
    fs::remove_file(data_dir(&pair.a)).unwrap();
    std::os::unix::fs::symlink(new.join("data"), data_dir(&pair.a)).unwrap();
    pair.a.run("attach", &[]).ok();
    new.fail();
    pair.a.kill();

    new.drop_cache();
    new.repair();
    fs::remove_dir(&log).unwrap();
    fs::rename(&aside, &log).unwrap();
    pair.a.start();
    assert_one(&settled(&pair.a), "resolve", json!({ "asker": root_for("alice", "a") }));
}

#[test]
fn tampering_is_found_and_a_torn_tail_is_not_mistaken_for_it() {
    let pair = depot().cuttable().start();
    diverge(&pair);
    sudo(&pair.a, "mallory", "resolve", &["--winner", "a"]);
    pair.wait_for("connected");
    let node = &pair.a;
    sudo(node, "mallory", "release", &[copy_id(&node.copies()[0])]);
    wait_until("the log is synced", || node.status()["audit"]["waiting"] == 0);
    let pin = settled(node)["head"].as_str().unwrap().to_owned();
    node.stop();
    let whole = fs::read_to_string(log_file(node)).unwrap();
    let fault = |log: &str, options: &[&str]| {
        fs::write(log_file(node), log).unwrap();
        let output = node.run("audit", options);
        assert_eq!(output.code, Some(1), "{output:?}");
        output.stdout
    };
    let lines = || whole.split_inclusive('\n');
    let is_innocent = |line: &&str| !line.contains("mallory");
    assert_mentions(&fault(&whole.replace("mallory", "alice"), &[]), "entry 8 does not follow");
    assert_mentions(
        &fault(&lines().filter(is_innocent).collect::<String>(), &[]),
        "does not follow",
    );
    let beginning: String = lines().take_while(is_innocent).collect();
    assert_mentions(&fault(&beginning, &[]), "cut short");

    fs::write(log_file(node), whole.clone() + r#"{"number":14,"vol"#).unwrap();
    assert_mentions(&node.run("audit", &[]).ok(), "unfinished write");
    node.start();
    assert_one(&settled(node), "torn", json!({ "bytes": 17 }));
    node.run("audit", &["--pin", &pin]).ok();

    // Removed under a running daemon, which goes on serving and puts the loss on record.
    fs::remove_file(log_file(node)).unwrap();
    pair.separate();
    wait_for_problem(node, "twinvol audit");
    Record::written(node, 0..10);
    node.stop();
    let fresh = fs::read_to_string(log_file(node)).unwrap();
    assert_mentions(&fault(&fresh, &[]), "entry 1 records that the log was found cut short");
    let head = fault(&fresh, &["--quiet"]).rsplit(' ').next().unwrap().trim().to_owned();
    node.run("audit", &["--pin", &head]).ok();

    // With the store gone too, only the auditor's pin can tell.
    fs::remove_dir_all(data_dir(node)).unwrap();
    assert_mentions(&fault(&beginning, &["--pin", &pin]), "no entry has the pinned hash");
    node.run("audit", &[]).ok();
}

#[test]
fn the_last_entry_cannot_be_cut_off_unseen_after_a_clean_stop() {
    let pair = depot().start();
    pair.a.stop();
    pair.a.run("audit", &["--quiet"]).ok();
    let log = fs::read_to_string(log_file(&pair.a)).unwrap();
    let (kept, last) = log.trim_end().rsplit_once('\n').unwrap();
    assert_mentions(last, "stop");
    fs::write(log_file(&pair.a), format!("{kept}\n")).unwrap();
    assert_eq!(pair.a.run("audit", &["--quiet"]).code, Some(1));
}

/// Q62.
#[test]
fn entries_cannot_be_added_unseen_after_a_clean_stop() {
    let pair = depot().start();
    // A stop on a busy disk may end before the log has its last entry, and then notes no length.
    wait_until("a stop has noted the log's length", || {
        pair.a.stop();
        let note = fs::read(pair.a.settings.dir.join("audit.end"));
        note.is_ok_and(|it| !it.is_empty()) || (pair.a.start(), false).1
    });
    pair.a.run("audit", &[]).ok();
    let counts = json!({ "event": "start", "changed_blocks": 0, "in_flight_blocks": 0, "missing_blocks": 0 });
    for facts in [counts, json!({ "event": "accept", "asker": null }), json!({ "event": "stop" })] {
        append_entry(&pair.a, &facts);
    }
    let faults = || pair.a.run("audit", &["--quiet"]).stdout;
    assert!(faults().contains("entries were added") && !faults().contains("does not follow"));
    pair.a.start();
    wait_until("the log records it", || faults().contains("records that the log was found"));
}

/// Q62.
#[test]
fn an_entry_that_is_added_under_a_running_daemon_is_found_with_its_next_one() {
    let pair = depot().start();
    pair.b.stop();
    pair.a.wait_for("separated");
    wait_until("the log is synced", || pair.a.status()["audit"]["waiting"] == 0);
    append_entry(&pair.a, &json!({ "event": "accept", "asker": null }));
    pair.a.run("set", &["reserve=5%"]).ok();
    wait_for_problem(&pair.a, "twinvol audit");
    assert_eq!(pair.a.run("audit", &["--quiet"]).code, Some(1));
}

/// Release 0.1.0 wrote these files. Its log could not be written while the other node resolved and released.
#[test]
fn decisions_that_an_earlier_release_left_waiting_reach_the_log_from_its_store_or_its_memo() {
    for gone in ["data", "memo"] {
        let pair = depot().size_bytes(1 << 20).start();
        pair.nodes().into_iter().for_each(Node::stop);
        let (dir, archive) = (&pair.b.settings.dir, pair.b.settings.dir.join("old.tar.gz"));
        fs::write(&archive, include_bytes!("fixtures/decisions-waiting-in-0.1.0.tar.gz")).unwrap();
        fs::remove_dir_all(data_dir(&pair.b)).unwrap();
        tool("tar", &["-xf", text(&archive), "-C", text(dir)]);
        tool("rm", &["-r", text(&dir.join(gone))]);
        pair.b.start();
        let audit = settled(&pair.b);
        let resolve = assert_one(&audit, "resolve", json!({ "winner": "a", "copy_blocks": 1 }));
        assert_one(&audit, "release", json!({ "copy": resolve["copy"], "writer": "b" }));
        assert_eq!(resolve.get("decision"), None, "that release's log would not have had it");
        assert_eq!(all(&audit, "memo_lost").len(), usize::from(gone == "memo"));
    }
}

twinvol_rig::twins! {
    a_release_that_reaches_the_peer_only_after_a_crash_still_says_who_asked,
    a_release_that_the_asked_node_loses_with_its_power_says_who_asked_wherever_it_is_logged,
}

/// Open: K33's rest. The memo has no room for so many.
#[test]
#[should_panic(expected = "entries have died with the disk")]
fn every_entry_that_waits_for_the_log_outlasts_the_data_disk() {
    let pair = Servers::start(depot());
    settled(&pair.a);
    fs::rename(log_file(&pair.a), pair.a.settings.dir.join("aside")).unwrap();
    fs::create_dir(log_file(&pair.a)).unwrap();
    let set = |mib: &usize| pair.a.run("set", &[&format!("reserve={mib}MiB")]).succeeded();
    let made = (1..=240).filter(set).count();
    pair.fail_disk(Side::A);
    let logged = all(&restart_with_the_memo_alone(&pair), "setting").len();
    assert!(logged >= made, "entries have died with the disk: {logged} of {made} are left");
}

/// Open: K55's rest. Root puts back all that the node had before the entry.
#[test]
#[should_panic(expected = "the entry is gone unnoticed")]
fn root_cannot_take_back_an_entry_that_the_peer_has_not_heard_of() {
    let pair = depot().start();
    let (node, earlier) = (&pair.a, pair.scratch().join("earlier"));
    pair.b.stop();
    node.stop();
    copy_dir(&node.settings.dir, &earlier);
    node.start();
    node.run("set", &["reserve=77MiB"]).ok();
    assert_one(&settled(node), "setting", json!({ "new": "77MiB" }));
    node.stop();
    roll_back_store(node, &earlier.join("data"));
    roll_back_memo(node, &earlier.join("memo"));
    for file in fs::read_dir(&earlier).unwrap().map(Result::unwrap) {
        if file.path().is_file() && !text(file.file_name().as_ref()).starts_with("memo") {
            fs::copy(file.path(), node.settings.dir.join(file.file_name())).unwrap();
        }
    }
    pair.start();
    pair.wait_for("connected");
    let shows_it = |node: &Node| {
        let audit = node.run("audit", &["--json"]);
        !audit.succeeded() || audit.stdout.contains("77MiB")
    };
    assert!(pair.nodes().into_iter().any(shows_it), "the entry is gone unnoticed");
}
