//! Head office audits every depot with a read-only key.

use std::fs;

use serde_json::{Value, json};
use twinvol_drill::disk::Health;
use twinvol_rig::{Builder, Node, Pair, Side, run, tied_command, wait_until};

use crate::audit::{append_entry, entries, settled, sudo};
use crate::rollbacks::crash_in_mid_write;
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
        self.enlist_as(name, depot())
    }

    fn enlist_as(&self, name: &str, builder: Builder) -> Pair {
        let pair = self.fleet.enlist(name, builder);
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

    /// For a pair that can be cut.
    #[track_caller]
    fn audit_beside(&self, node: &Node) -> Value {
        let archive = self.fleet.file("archive");
        let words = ["audit", "--all", "--json", "--timeout", "30s", "--archive", text(&archive)];
        let output = self.fleet.run_beside(node, &words);
        let audit = serde_json::from_str(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        assert_eq!(output.succeeded(), open(&audit).is_empty(), "{audit}");
        audit
    }
}

#[track_caller]
fn wait_for_both_logs(pair: &Pair, event: &str) {
    wait_until(&format!("both logs have `{event}`"), || {
        pair.nodes().iter().all(|node| !entries(node, event).is_empty())
    });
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
    wait_for_both_logs(&leeds, "accept_loss");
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
    wait_for_both_logs(&york, "accept_loss");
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
    wait_for_both_logs(&york, "accept_possible_loss");
    assert!(has("york possible_loss closed") && !has("york possible_loss open"));
}

/// Q4 and Q61.
#[test]
fn a_copy_that_may_hold_a_sale_is_open_until_it_is_released_by_name_and_is_never_forgotten() {
    let office = Office::new();
    let config = "patience = '0s'\nlink_timeout = '3s'";
    let york = office.enlist_as("york", depot().cuttable().config(config));
    crash_in_mid_write(&york, &mut Record::written(&york.a, 0..100), 7);
    let [copy] = &york.a.copies()[..] else { panic!("there is one copy") };
    assert!(copy["in_flight"] == true && copy["may_hold_sales"] == true, "{copy}");
    assert!(!york.a.run("copies", &[]).ok().contains("unsettled"));
    office.fleet.run_beside(&york.a, &["release", "--all", "--in-flight", "--yes"]).ok();
    assert_eq!(cases(&office.audit_beside(&york.a)), ["york copy open"]);

    sudo(&york.b, "bob", "release", &[copy_id(copy)]);
    wait_for_both_logs(&york, "release");
    for _with_the_archive_and_without in 0..2 {
        let audit = office.audit_beside(&york.a);
        assert_eq!(cases(&audit), ["york copy closed"]);
        assert_mentions(audit["cases"][0]["settled_by"].as_str().unwrap(), "bob");
        fs::remove_dir_all(office.fleet.file("archive")).unwrap();
    }
}

/// Q62.
#[test]
fn no_entry_that_is_added_to_one_log_closes_a_case() {
    let asker = json!({ "name": "kim", "node": "a", "proof": "key", "claim": null });
    let evidence = json!({ "name": "case.json", "sha256": "0", "bytes": 1 });
    let forgeries = [
        json!({ "event": "settle", "asker": asker, "evidence": evidence }),
        json!({ "event": "promote", "asker": asker, "force": false }),
        json!({ "event": "doubt_copy", "copy_blocks": 1 }),
    ];
    for mut forgery in forgeries {
        let office = Office::new();
        let york = office.enlist("york");
        let copy = split_and_resolve(&york);
        let field = if forgery["event"] == "promote" { "promoted" } else { "copy" };
        forgery[field] = copy.as_str().into();
        // After a crash, the node itself cannot tell where its log ended.
        settled(&york.a);
        york.a.kill();
        append_entry(&york.a, &forgery);
        york.a.start();
        york.wait_for("connected");
        sudo(&york.b, "bob", "release", &[&copy]);
        wait_for_both_logs(&york, "release");
        let audit = office.audit(&["--all"]);
        assert!(cases(&audit).contains(&"york divergence unexplained".into()), "{audit:#}");
    }
}

/// Q60.
#[test]
fn a_sale_that_neither_disk_can_read_is_in_both_logs_once_and_stays_a_case() {
    let office = Office::new();
    let york = office.enlist_as("york", depot().config("scrub_per_second = '0'"));
    let mut record = Record::written(&york.a, 0..10);
    york.nodes().iter().for_each(|node| rot(node, &record, 5));
    assert!(york.a.client().read(5 * 4096, 4096).is_err());
    wait_for_both_logs(&york, "lost");
    assert!(open(&office.audit(&["--all"])).contains(&"york unreadable open".into()));
    york.a.stop();
    york.a.start();
    york.wait_for("connected");
    assert!(york.a.client().read(5 * 4096, 4096).is_err());
    assert_eq!(york.nodes().map(|node| entries(node, "lost").len()), [1, 1]);

    record.write(&york.a, [5]);
    assert_eq!(open(&office.audit(&["--all"])), ["york unreadable unexplained"]);
    office.audit(&["--all", "--accept", "ticket 7", "--yes"]);
    assert_eq!(open(&office.audit(&["--all"])), [""; 0]);

    // As many holes as before are news all the same.
    york.nodes().iter().for_each(|node| rot(node, &record, 6));
    assert!(york.b.client().read(6 * 4096, 4096).is_err());
    wait_until("both log it", || york.nodes().map(|it| entries(it, "lost").len()) == [2, 2]);
}

/// Q60.
#[test]
fn a_copy_with_an_unreadable_sale_is_a_case_although_it_was_settled() {
    let office = Office::new();
    let york = office.enlist_as("york", depot().config("scrub_per_second = '0'"));
    york.a.stop();
    let on_b = Record::written(&york.b, 0..10);
    rot(&york.b, &on_b, 5);
    york.b.stop();
    york.a.start();
    Record::written(&york.a, 20..30);
    york.b.start();
    york.wait_for("diverged");
    resolve(&york.a, "a", &[]).ok();
    york.wait_for("connected");
    let copy = copy_id(&york.a.copies()[0]).to_owned();
    york.a.run("settle", &[&copy, "--evidence", "/dev/null"]).ok();
    sudo(&york.a, "alice", "release", &[&copy]);
    wait_for_both_logs(&york, "lost");
    assert_eq!(open(&office.audit(&["--all"])), ["york unreadable unexplained"]);
}

#[test]
fn the_archive_remembers_an_open_case_that_no_log_has() {
    let office = Office::new();
    let york = office.enlist_as("york", depot().config("scrub_per_second = '0'"));
    let record = Record::written(&york.a, 0..10);
    // After a meeting, `a` knows that `b` has the block. So it has no reason to log the hole.
    york.b.stop();
    york.a.wait_for("separated");
    york.b.start();
    york.wait_for("connected");
    york.b.stop();
    york.a.wait_for("separated");
    rot(&york.a, &record, 5);
    assert!(york.a.client().read(5 * 4096, 4096).is_err());
    assert!(open(&office.audit(&["--all"])).contains(&"york unreadable open".into()));
    york.b.start();
    york.assert_level(&record);
    wait_until("the hole is mended", || york.a.status()["lost_blocks"] == 0);
    assert_eq!(cases(&office.audit(&["--all"])), ["york unreadable unexplained"]);
    assert!(york.nodes().iter().all(|node| entries(node, "lost").is_empty()));
}

/// Q240.
#[test]
fn sales_on_a_dead_disk_are_an_open_case_until_the_disk_is_back() {
    let office = Office::new();
    let york = Servers::start(depot().config("peer_search = '0s'"));
    york.nodes().iter().for_each(|node| node.stop());
    office.fleet.enlist_stopped("york", &york);
    york.separate();
    let sales = Record::written(&york.a, 0..10);
    york.fail_disk(Side::A);
    york.link().heal();
    assert_critical(&york.b, "WRITES_OUT_OF_REACH");
    assert_eq!(open(&office.audit_beside(&york.b)), ["york possible_loss open"]);

    york.a.stop();
    york.mend_disk(Side::A);
    york.a.start();
    york.assert_level(&sales);
    assert_healthy(&york);
    assert_eq!(open(&office.audit_beside(&york.b)), [""; 0]);
}

/// Q241.
#[test]
fn an_unreadable_block_of_a_copy_in_flight_is_an_alarm_and_outlasts_the_release() {
    let office = Office::new();
    let config = "patience = '0s'\nlink_timeout = '3s'\nscrub_per_second = '0'";
    let york = office.enlist_as("york", depot().cuttable().config(config));
    let sale = crash_in_mid_write(&york, &mut Record::written(&york.a, 0..100), 7).landed();
    for node in york.nodes() {
        wait_until("it has the copy", || node.copies().iter().any(|it| it["complete"] == true));
        wait_for_rest(node);
        rot(node, &sale, 7);
    }
    let [copy] = &york.a.copies()[..] else { panic!("there is one copy") };
    assert!(copy["in_flight"] == true && copy["may_hold_sales"] == true, "{copy}");
    assert!(open_copy(&york.a, copy).read(7 * 4096, 4096).is_err());
    for node in york.nodes() {
        assert_critical(node, "BLOCKS_LOST");
        assert_eq!(node.copies()[0]["unreadable_blocks"], 1);
    }
    wait_for_both_logs(&york, "lost");

    sudo(&york.b, "bob", "release", &[copy_id(copy)]);
    wait_for_both_logs(&york, "release");
    wait_until("the copy is gone", || york.nodes().iter().all(|node| node.copies().is_empty()));
    assert_eq!(open(&office.audit_beside(&york.a)), ["york unreadable unexplained"]);
}

/// Q242.
#[test]
fn a_lone_sale_that_goes_bad_is_logged_although_it_is_written_over_in_the_cut() {
    let office = Office::new();
    let york = office.enlist_as("york", depot().config("scrub_per_second = '0'"));
    york.b.stop();
    let mut record = Record::written(&york.a, 0..10);
    rot(&york.a, &record, 5);
    for _ in 0..2 {
        assert!(york.a.client().read(5 * 4096, 4096).is_err());
    }
    record.write(&york.a, [5]);
    york.b.start();
    york.assert_level(&record);
    assert_eq!(open(&office.audit(&["--all"])), ["york unreadable unexplained"]);
    assert_eq!(entries(&york.a, "lost").len(), 1);
}

/// Q63.
#[test]
fn a_loss_that_is_accepted_in_a_cut_and_found_at_its_end_is_in_both_logs() {
    let office = Office::new();
    let york = office.enlist("york");
    york.limit_resync(PAUSE);
    york.b.stop();
    Record::written(&york.a, 0..100);
    york.b.start();
    york.wait_for("resyncing");
    york.a.stop();
    york.b.wait_for("separated");
    sudo(&york.b, "alice", "accept", &[]);
    york.a.start();
    york.limit_resync(RESUME);
    york.wait_for("connected");
    wait_for_both_logs(&york, "found");
    for event in ["loss", "accept_loss", "found"] {
        assert_eq!(york.nodes().map(|node| entries(node, event).len()), [1, 1], "{event}");
    }
    let audit = office.audit(&["--all"]);
    assert!(open(&audit).is_empty() && cases(&audit).contains(&"york loss closed".into()));
}

/// K55. Head office has never seen this depot, so it has no pin.
#[test]
fn root_cannot_take_entries_back_by_putting_back_the_store_too() {
    let office = Office::new();
    let york = office.enlist("york");
    let (node, earlier) = (&york.a, york.scratch().join("earlier"));
    node.stop();
    copy_dir(&node.settings.dir, &earlier);
    let kept = fs::read_to_string(earlier.join("audit.log")).unwrap();
    let mut pin = String::new();
    // The peer hears of a head only with a pulse, which a stop may overtake.
    wait_until("b has noted a later head", || {
        node.start();
        york.wait_for("connected");
        node.run("set", &[&format!("reserve={}MiB", fastrand::u8(1..))]).ok();
        node.stop();
        york.b.wait_for("separated");
        settled(&york.b);
        let cut = entries(&york.b, "cut").pop().unwrap_or_default();
        pin = cut["peer_head"].as_str().unwrap_or_default().into();
        !kept.contains(&pin)
    });
    node.run("audit", &["--pin", &pin]).ok();

    copy_dir(&earlier, &node.settings.dir);
    assert_eq!(node.run("audit", &["--pin", &pin]).code, Some(1));
    node.start();
    let audit = office.audit(&["--all"]);
    assert!(open(&audit).contains(&"york log unexplained".into()), "{audit:#}");
    assert_mentions(&audit.to_string(), &pin[..32]);
}

/// Q63.
#[test]
fn a_dead_disk_is_not_logged_as_having_come_back() {
    let pair = Servers::start(depot());
    pair.limit_resync(PAUSE);
    pair.separate();
    Record::written(&pair.a, 0..100);
    pair.rejoin("resyncing");
    pair.separate();
    pair.fail_disk(Side::A);
    sudo(&pair.b, "alice", "accept", &[]);
    pair.link().heal();
    wait_for_both_logs(&pair, "accept_loss");
    assert!(pair.nodes().iter().all(|node| entries(node, "found").is_empty()));
}

fn servers_of(office: &Office) -> Servers {
    let york = Servers::start(depot().config("peer_search = '0s'"));
    york.nodes().iter().for_each(|node| node.stop());
    office.fleet.enlist_stopped("york", &york);
    york
}

/// Q373.
#[test]
fn sales_on_a_disk_that_dies_in_a_cut_are_an_open_case_while_the_cut_lasts() {
    let office = Office::new();
    let york = servers_of(&office);
    york.b.stop();
    york.a.wait_for("separated");
    Record::written(&york.a, 0..10);
    york.fail_disk(Side::A);
    let is_open =
        || open(&office.audit_beside(&york.a)).contains(&"york possible_loss open".into());
    assert!(is_open());
    york.fit_new_disk(Side::A);
    york.a.run("attach", &[]).ok();
    assert_critical(&york.a, "OLD_DISK");
    assert!(is_open());
}

/// Q373.
#[test]
fn a_diverged_pair_whose_disk_dies_is_still_an_open_case() {
    let office = Office::new();
    let york = servers_of(&office);
    york.separate();
    Record::written(&york.a, 0..10);
    Record::written(&york.b, 5..20);
    york.rejoin("diverged");
    wait_until("each has the other's version", || {
        let is_whole = |it: Value| it["missing_blocks"] == 0 && it["unmirrored_blocks"] == 0;
        york.nodes().iter().all(|node| is_whole(node.status()))
    });
    york.fail_disk(Side::A);
    york.b.wait_for("separated");
    assert_critical(&york.b, "REPLICA_HELD");
    assert_eq!(open(&office.audit_beside(&york.b)), ["york possible_loss open"]);
}

/// Q373.
#[test]
fn two_empty_disks_are_an_open_case() {
    let office = Office::new();
    let york = office.enlist("york");
    Record::written(&york.a, 0..10);
    york.nodes().iter().for_each(|node| node.stop());
    york.nodes().iter().for_each(|node| fs::remove_dir_all(data_dir(node)).unwrap());
    york.start();
    york.nodes().iter().for_each(|node| assert_critical(node, "OLD_DISK"));
    assert!(open(&office.audit(&["--all"])).contains(&"york possible_loss open".into()));
}

/// Q374.
#[test]
fn a_lone_sale_that_the_peer_has_only_heard_of_is_logged_when_it_goes_bad() {
    let office = Office::new();
    let york = office.enlist_as("york", depot().config("scrub_per_second = '0'"));
    york.limit_resync(PAUSE);
    york.b.stop();
    let mut record = Record::written(&york.a, 0..100);
    york.b.start();
    york.wait_for("resyncing");
    // Once b has confirmed a later write, it has the marks.
    record.write(&york.a, [200]);
    wait_until("b has heard of the sales", || york.b.status()["missing_blocks"] != 0);
    record.write(&york.a, [201]);
    york.b.stop();
    york.a.wait_for("separated");
    rot(&york.a, &record, 95);
    assert!(york.a.client().read(95 * 4096, 4096).is_err());
    record.write(&york.a, [95]);
    york.b.start();
    york.limit_resync(RESUME);
    york.assert_level(&record);
    assert_eq!(open(&office.audit(&["--all"])), ["york unreadable unexplained"]);
}

/// Q375.
#[test]
fn a_copy_whose_evidence_is_incomplete_is_released_only_by_name() {
    let office = Office::new();
    let york = office.enlist_as("york", depot().config("scrub_per_second = '0'"));
    york.b.stop();
    Record::written(&york.a, 20..30);
    york.a.stop();
    york.b.start();
    let on_b = Record::written(&york.b, 0..10);
    rot(&york.b, &on_b, 5);
    york.a.start();
    york.wait_for("diverged");
    resolve(&york.a, "a", &[]).ok();
    york.wait_for("connected");
    assert!(open_copy(&york.b, &york.b.copies()[0]).read(5 * 4096, 4096).is_err());
    wait_until("b knows of the hole", || york.b.copies()[0]["unreadable_blocks"] == 1);
    let copy = copy_id(&york.b.copies()[0]).to_owned();
    york.b.run("settle", &[&copy, "--evidence", "/dev/null"]).ok();
    wait_for_both_logs(&york, "settle");
    let (_, steps) = office.fleet.json(&["release", "--all", "--older-than", "0s", "--yes"]);
    assert_mentions(&steps.to_string(), "may lack sales");
    assert_eq!(york.nodes().map(|node| node.copies().len()), [1, 1]);
    office.fleet.json(&["release", "york", "--copy", &copy, "--yes"]);
    wait_for_both_logs(&york, "release");
}

/// A pair with a copy of b's sales, and those.
fn york_with_a_copy(office: &Office) -> (Pair, Record) {
    let york = office.enlist_as("york", depot().config("scrub_per_second = '0'"));
    york.b.stop();
    Record::written(&york.a, 20..30);
    york.a.stop();
    york.b.start();
    let on_b = Record::written(&york.b, 0..10);
    york.a.start();
    york.wait_for("diverged");
    resolve(&york.a, "a", &[]).ok();
    york.wait_for("connected");
    for node in york.nodes() {
        wait_until("it has the copy", || node.copies().iter().any(|it| it["complete"] == true));
    }
    (york, on_b)
}

/// For the `count`th time.
fn settle_the_copy(york: &Pair, count: usize) {
    york.b.run("settle", &[copy_id(&york.b.copies()[0]), "--evidence", "/dev/null"]).ok();
    let counts = || york.nodes().map(|it| entries(it, "settle").len());
    wait_until("both log it", || counts() == [count; 2]);
}

fn settle_again_with_a_hole(york: &Pair, on_b: &Record) {
    let copy = york.b.copies().remove(0);
    for node in york.nodes() {
        wait_for_rest(node);
        rot(node, on_b, 5);
    }
    assert!(open_copy(&york.b, &copy).read(5 * 4096, 4096).is_err());
    wait_until("b knows of the hole", || york.b.copies()[0]["unreadable_blocks"] == 1);
    settle_the_copy(york, 2);
}

/// Q393.
#[test]
fn a_saved_plan_does_not_release_a_copy_whose_evidence_has_since_proved_incomplete() {
    let office = Office::new();
    let (york, on_b) = york_with_a_copy(&office);
    let (copy, plan) = (york.b.copies().remove(0), office.fleet.file("plan"));
    let release = |which: &[&str], meanwhile: &dyn Fn()| {
        let steps = office.fleet.json(&[&["release", "york", "--dry-run"], which].concat()).1;
        assert_eq!(steps[0]["outcome"], "planned");
        fs::write(&plan, steps.to_string()).unwrap();
        meanwhile();
        office.fleet.json(&["release", "--plan", plan.to_str().unwrap(), "--yes"]).1
    };
    settle_the_copy(&york, 1);
    let steps = release(&[], &|| settle_again_with_a_hole(&york, &on_b));
    assert_eq!(steps[0]["outcome"], "skipped");
    assert_eq!(release(&["--copy", copy_id(&copy)], &|| ())[0]["outcome"], "done");
}

/// Q413.
#[test]
fn a_copy_whose_evidence_proves_incomplete_at_the_prompt_is_not_released() {
    let office = Office::new();
    let (york, on_b) = york_with_a_copy(&office);
    settle_the_copy(&york, 1);
    let meanwhile = || settle_again_with_a_hole(&york, &on_b);
    let said = crate::fleet::asked(&office.fleet, &["release", "york"], meanwhile, "yes");
    assert_eq!(york.nodes().map(|it| it.copies().len()), [1, 1], "{said}");
    assert_mentions(&said, "failed");
}

/// Q394.
#[test]
fn two_dead_disks_are_an_open_case_although_the_link_is_up() {
    let office = Office::new();
    let york = servers_of(&office);
    Record::written(&york.a, 0..10);
    let mut client = york.a.client();
    [Side::A, Side::B].iter().for_each(|&it| york.data_disk(it).set_health(Health::Failing));
    let _ = Record::default().try_write(&mut client, [20]);
    wait_until("both disks are out, and the link is up", || {
        let _ = Record::default().try_write(&mut client, [20]);
        york.nodes()
            .map(|it| it.status())
            .iter()
            .all(|it| it["state"] == "failed" && it["linked"] == true)
    });
    assert!(open(&office.audit_beside(&york.a)).contains(&"york possible_loss open".into()));
}

/// Q395.
#[test]
fn a_mirrored_sale_that_goes_bad_is_logged_if_it_is_written_over_before_the_peer_is_asked() {
    let office = Office::new();
    let york = office.enlist_as("york", depot().config("scrub_per_second = '0'"));
    let mut record = Record::written(&york.a, 0..10);
    // After a meeting, `a` knows that `b` has had the block.
    york.b.stop();
    york.a.wait_for("separated");
    york.b.start();
    york.wait_for("connected");
    york.b.stop();
    york.a.wait_for("separated");
    fs::remove_dir_all(data_dir(&york.b)).unwrap();
    rot(&york.a, &record, 5);
    assert!(york.a.client().read(5 * 4096, 4096).is_err());
    record.write(&york.a, [5]);
    york.b.start();
    york.assert_level(&record);
    assert_eq!(open(&office.audit(&["--all"])), ["york unreadable unexplained"]);
}

/// Q414.
#[test]
fn each_sale_that_both_disks_have_lost_is_counted_although_it_is_written_over_at_once() {
    let york = depot().config("scrub_per_second = '0'\npatience = '30s'").start();
    let record = Record::written(&york.a, 0..10);
    for node in york.nodes() {
        wait_for_rest(node);
        [1, 3, 5].into_iter().for_each(|block| rot(node, &record, block));
    }
    let mut tool = york.a.client();
    assert!([1, 3, 5].into_iter().all(|block| tool.read(block * 4096, 4096).is_err()));
    tool.write(0, &[0; 10 * 4096]).unwrap();
    let counts = |node| entries(node, "lost").iter().any(|it| it["blocks"].as_u64() >= Some(3));
    wait_until("the log counts all three", || york.nodes().into_iter().any(counts));
}
