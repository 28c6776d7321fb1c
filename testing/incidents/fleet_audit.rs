//! Head office audits every depot with a read-only key.

use std::fs;

use serde_json::Value;
use twinvol_rig::{Pair, Side, run, tied_command, wait_until};

use crate::audit::{settled, sudo};
use crate::support::*;

struct Office {
    fleet: Fleet,
    key_file: String,
    key: String,
}

impl Office {
    fn new() -> Office {
        let fleet = Fleet::new();
        let (key_file, key) = fleet.keygen("auditor.key");
        Office { fleet, key_file, key }
    }

    fn enlist(&self, name: &str) -> Pair {
        let pair = self.fleet.enlist(name, depot());
        for dir in pair.nodes().map(|node| text(&node.settings.dir)) {
            let add = ["operator", "add", dir, "auditor", &self.key, "--read-only"];
            run(tied_command(BINARY).args(add)).ok();
        }
        pair
    }

    #[track_caller]
    fn audit(&self, arguments: &[&str]) -> Value {
        let archive = self.fleet.file("archive");
        let usual = ["audit", "--archive", text(&archive), "--key", &self.key_file];
        let (code, audit) = self.fleet.json(&[&usual, arguments].concat());
        assert_eq!(code, i32::from(!open(&audit).is_empty()), "{audit}");
        audit
    }
}

fn cases(audit: &Value) -> Vec<String> {
    let name = |it: &Value| format!("{} {} {}", it["pair"], it["kind"], it["standing"]);
    audit["cases"].as_array().unwrap().iter().map(|it| name(it).replace('"', "")).collect()
}

fn open(audit: &Value) -> Vec<String> {
    let mut open = Vec::from_iter(cases(audit).into_iter().filter(|it| !it.ends_with("closed")));
    open.dedup();
    open
}

fn split_and_resolve(pair: &Pair) -> String {
    diverge_by_turns(pair, 0..10, 5..20);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    copy_id(&pair.a.copies()[0]).to_owned()
}

#[test]
fn a_cut_log_an_unsettled_copy_and_a_restored_server_are_named_until_each_is_dealt_with() {
    let office = Office::new();
    let [bath, hull, leeds, york] = ["bath", "hull", "leeds", "york"].map(|it| office.enlist(it));
    let evidence = bath.scratch().join("<img src=x onerror=alert(1)>");
    fs::write(&evidence, "sales").unwrap();
    let copy = split_and_resolve(&bath);
    bath.a.run("settle", &[&copy, "--evidence", text(&evidence)]).ok();
    sudo(&bath.b, "bob", "release", &[&copy]);
    Record::written(&leeds.a, 0..10);
    let backup = back_up(&leeds);
    hull.nodes().iter().for_each(|node| drop(settled(node)));
    let first = office.audit(&["--all"]);
    assert_eq!(cases(&first), ["bath divergence closed"]);
    assert_mentions(first["cases"][0]["settled_by"].as_str().unwrap(), "root (uid 0");
    assert_eq!(first["logs"].as_array().unwrap().len(), 8);
    assert!(cases(&office.audit(&["--all", "--since", "2999-01-01"])).is_empty());

    let log = hull.a.settings.dir.join("audit.log");
    let whole = fs::read_to_string(&log).unwrap();
    fs::write(&log, String::from_iter(whole.split_inclusive('\n').take(2))).unwrap();
    leeds.a.stop();
    Record::written(&leeds.b, 10..20);
    restore(&leeds.b, &backup);
    leeds.a.start();
    leeds.wait_for("connected");
    let copy = split_and_resolve(&york);
    for _ in 0..2 {
        let mut named = open(&office.audit(&["--all", "--since", "2999-01-01"]));
        named.sort();
        let expected = [
            "hull log unexplained",
            "leeds log unexplained",
            "leeds loss open",
            "york divergence open",
        ];
        assert_eq!(named, expected);
    }
    let kept = office.fleet.file("archive/hull/a/1");
    assert_eq!(fs::read_to_string(kept.join("audit.log")).unwrap(), whole);
    run(tied_command(BINARY).arg("audit").arg(kept)).ok();

    let page = office.fleet.file("audit.html");
    office.audit(&["--all", "--html", text(&page)]);
    let mut browser = Browser::start();
    browser.open_file(&page);
    browser.wait_for("#cases", "the evidence is <img src=x onerror=alert(1)>");
    browser.wait_for("#cases", "nobody has run twinvol settle");
    browser.screenshot("audit");

    let accepted = office.audit(&["--all", "--accept", "ticket 7", "--yes"]);
    assert_eq!(open(&accepted), ["leeds loss open", "york divergence open"]);
    sudo(&leeds.a, "carol", "accept", &[]);
    york.b.run("settle", &[&copy, "--evidence", "/dev/null"]).ok();
    assert_healthy(&leeds);
    wait_until("both list it as settled", || !york.a.copies()[0]["settled"].is_null());
    let last = office.audit(&["--all"]);
    assert_eq!(open(&last), [""; 0]);
    ["carol", "ticket 7"].iter().for_each(|it| assert_mentions(&last.to_string(), it));
}

#[test]
fn a_depot_is_missing_if_a_node_is_down_or_its_lines_have_left_the_inventory() {
    let office = Office::new();
    let york = office.enlist("york");
    let inventory = fs::read(office.fleet.file("inventory")).unwrap();
    let _hull = office.enlist("hull");
    diverge_by_turns(&york, 0..10, 5..20);
    assert_eq!(cases(&office.audit(&["--all"])), ["york divergence open"]);

    resolve(&york.a, "a", &[]).ok();
    york.wait_for("connected");
    office.audit(&["york"]);
    york.nodes().iter().for_each(|node| node.stop());
    fs::write(office.fleet.file("inventory"), inventory).unwrap();
    let expected = ["hull missing unexplained", "york missing open", "york divergence open"];
    assert_eq!(open(&office.audit(&["--all"])), expected);
    assert_eq!(open(&office.audit(&["york"])), expected[1..]);
}

#[test]
fn a_loss_is_open_until_it_is_accepted() {
    let office = Office::new();
    let york = office.enlist("york");
    Record::written(&york.a, 0..10);
    york.b.stop();
    Record::written(&york.a, 10..20);
    york.a.stop();
    fs::remove_dir_all(data_dir(york.node(Side::A))).unwrap();
    york.start();
    york.nodes().iter().for_each(|node| assert_critical(node, "WRITES_LOST"));
    assert_eq!(cases(&office.audit(&["--all"])), ["york loss open"]);
    sudo(&york.b, "alice", "accept", &[]);
    assert_healthy(&york);
    let audit = office.audit(&["--all"]);
    assert_eq!(cases(&audit), ["york loss closed"]);
    assert_mentions(audit["cases"][0]["settled_by"].as_str().unwrap(), "alice");
}

#[test]
fn a_copy_that_was_released_unsettled_is_not_closed() {
    let office = Office::new();
    let york = office.enlist("york");
    sudo(&york.b, "bob", "release", &[&split_and_resolve(&york)]);
    assert_eq!(cases(&office.audit(&["--all"])), ["york divergence unexplained"]);
}

#[test]
fn a_second_loss_of_one_memo_has_steps_of_its_own() {
    let office = Office::new();
    let york = office.enlist("york");
    Record::written(&york.a, 0..10);
    for _ in 0..2 {
        york.nodes().iter().for_each(|node| node.stop());
        fs::write(york.a.settings.dir.join("memo"), [0xff; 1 << 16]).unwrap();
        york.a.start();
        assert_critical(&york.a, "MEMO_LOST");
        sudo(&york.a, "alice", "accept", &[]);
        york.b.start();
        york.wait_for("connected");
    }
    let audit = office.audit(&["--all"]);
    let mut all = audit["cases"].as_array().unwrap().iter();
    let case = all.find(|it| it["kind"] == "memo_lost").unwrap();
    assert_eq!((case["steps"].as_array().unwrap().len(), &case["standing"]), (4, &"closed".into()));
}

#[test]
fn a_decision_that_root_has_taken_out_of_one_log_is_missed_there() {
    let office = Office::new();
    let york = office.enlist("york");
    split_and_resolve(&york);
    york.b.stop();
    fs::remove_file(york.b.settings.dir.join("audit.log")).unwrap();
    york.b.start();
    york.wait_for("connected");
    let audit = office.audit(&["--all"]);
    assert_mentions(&audit.to_string(), "b: only its peer's log has the resolve");
}

#[test]
fn a_new_server_is_a_possible_loss_until_that_is_accepted() {
    let office = Office::new();
    let mut york = office.enlist("york");
    Record::written(&york.a, 0..10);
    office.audit(&["--all"]);
    york.a.kill();
    york.b.wait_for("separated");
    york.replace_disk(Side::A);
    york.a.start();
    assert_critical(&york.b, "WRITES_MAY_BE_LOST");
    let has = |case: &str| cases(&office.audit(&["--all"])).iter().any(|it| it == case);
    assert!(has("york possible_loss open") && !has("york possible_loss closed"));
    sudo(&york.b, "alice", "accept", &[]);
    assert_healthy(&york);
    assert!(has("york possible_loss closed") && !has("york possible_loss open"));
}
