//! `twinvol recover` on real nodes, and `settle` with its folder. The crate's own tests have the comparison.

use std::fs;
use std::path::Path;

use serde_json::Value;
use twinvol_rig::{Node, Output, Pair, run, tied_command};

use crate::support::*;

const SIZE: u64 = 32 * MIB;

fn sql(office: &Office, sql: &str) {
    tool("sqlite3", &["-bail", text(&office.database()), "PRAGMA synchronous = EXTRA", sql]);
}

fn recover(node: &Node, version: &str, case: &Path, flags: &[&str]) -> Output {
    node.run("recover", &[&[version, "--sqlite", "sales.db", "--out", text(case)], flags].concat())
}

fn listed(case: &Path) -> Vec<Value> {
    serde_json::from_slice(&fs::read(case.join("changes.json")).unwrap()).unwrap()
}

fn resolve(pair: &Pair) -> String {
    pair.a.run("resolve", &["--winner", "a", "--disconnect-clients", "--yes"]).ok();
    pair.wait_for("connected");
    copy_id(divergence_copies(&pair.a).last().unwrap()).to_owned()
}

/// U13: two versions alone gave 225 rows, with the winner's 20 refunds and without the void.
#[test]
fn the_list_has_the_losers_206_changes_and_settles_only_its_own_copy() {
    let (pair, bytes) = (depot().cuttable().size_bytes(SIZE).start(), 0..SIZE);
    let office_a = Office::found(&pair.a.uri(), &bytes);
    let sell = |till: &str, count: u32| {
        format!("INSERT INTO sales (till) SELECT '{till}' FROM generate_series(1, {count});")
    };
    let table =
        "DROP TABLE IF EXISTS sales; CREATE TABLE sales (id INTEGER PRIMARY KEY, till, refunded);";
    sql(&office_a, &(table.to_owned() + &sell("before", 1000)));
    tool("sync", &["--file-system", text(&office_a.database())]);
    pair.separate();
    let office_b = Office::open_part(&pair.b.uri(), &bytes);
    sql(&office_a, &(sell("north", 300) + "UPDATE sales SET refunded = 1 WHERE id <= 20"));
    sql(
        &office_b,
        &(sell("south", 200) + "UPDATE sales SET refunded = 1 WHERE id BETWEEN 101 AND 105"),
    );
    pair.rejoin("diverged");

    // Before the resolve, each node can show what either side would lose.
    let case = |name: &str| pair.scratch().join(name);
    for (node, loser, name, count) in [(&pair.b, "a", "of-a", 320), (&pair.b, "b", "early", 205)] {
        recover(node, loser, &case(name), &[]).ok();
        assert_eq!(listed(&case(name)).len(), count);
    }
    sql(&office_b, "DELETE FROM sales WHERE id = 500");
    drop(office_b);
    let id = resolve(&pair);
    assert_mentions(&recover(&pair.a, &id, &case("whole"), &[]).ok(), "206 change(s)");
    let changes = listed(&case("whole"));
    let count = |kind: &str| changes.iter().filter(|it| it["change"] == kind).count();
    assert_eq!(["insert", "update", "delete"].map(count), [200, 5, 1]);
    assert!(changes.iter().all(|it| it["conflict"] == (it["change"] == "insert")));

    assert_mentions(&recover(&pair.a, &id, &case("whole"), &[]).refused(), "not an empty folder");
    let inexact = recover(&pair.a, &id, &case("inexact"), &["--without-base"]);
    assert!(inexact.code == Some(1) && inexact.stdout.starts_with("INCOMPLETE"), "{inexact:?}");
    assert_eq!(listed(&case("inexact")).len(), 225);

    let settle =
        |id: &str, name: &str| pair.b.run("settle", &[id, "--evidence", text(&case(name))]);
    fs::create_dir(case("empty")).unwrap();
    assert_mentions(&settle(&id, "empty").refused(), "is empty");
    for name in ["of-a", "early"] {
        assert_mentions(&settle(&id, name).refused(), "with other writes");
    }
    assert!(divergence_copies(&pair.b)[0]["settled"].is_null());
    settle(&id, "whole").ok();

    pair.separate();
    let office_b = Office::open_part(&pair.b.uri(), &bytes);
    [&office_a, &office_b].iter().for_each(|it| sql(it, &sell("later", 1)));
    drop(office_b);
    pair.rejoin("diverged");
    assert_mentions(&settle(&resolve(&pair), "whole").refused(), &id);
}

#[test]
fn head_office_settles_a_copy_with_its_own_case_alone() {
    let fleet = Fleet::new();
    let (pair, bytes) = (fleet.enlist("york", depot().cuttable().size_bytes(SIZE)), 0..SIZE);
    Office::found(&pair.a.uri(), &bytes).sell(0..3);
    pair.separate();
    Office::open_part(&pair.a.uri(), &bytes).sell(3..5);
    Office::open_part(&pair.b.uri(), &bytes).sell(5..8);
    pair.rejoin("diverged");
    let [of_a, of_b] = ["a", "b"].map(|loser| {
        let case = pair.scratch().join(format!("of-{loser}"));
        recover(&pair.a, loser, &case, &[]).ok();
        case
    });
    let id = resolve(&pair);
    let settle = |evidence: &Path| {
        let words = ["settle", "york", &id, "--evidence", text(evidence), "--timeout", "30s"];
        fleet.run_beside(&pair.a, &words)
    };
    assert_mentions(&settle(&of_a).refused(), "with other writes");
    settle(&of_b.join("changes.json")).ok();
    settle(&of_b).ok();
    assert_eq!(divergence_copies(&pair.a)[0]["settled"]["asker"]["name"], "kim");
}

#[test]
fn a_missing_program_or_base_is_an_error_that_leaves_nothing_behind() {
    let (pair, bytes) = (depot().cuttable().size_bytes(SIZE).start(), 0..SIZE);
    Office::found(&pair.a.uri(), &bytes).sell(0..3);
    let (image, case) = (pair.scratch().join("backup.img"), pair.scratch().join("case"));
    pair.a.run("export", &[text(&image)]).ok();
    Office::open_part(&pair.a.uri(), &bytes).sell(3..5);
    pair.a.run("import", &[text(&image), "--yes"]).ok();
    pair.wait_for("connected");
    let copies = divergence_copies(&pair.a);
    let id = copy_id(&copies[0]);
    assert_mentions(&recover(&pair.a, id, &case, &[]).refused(), "no base");

    let [programs, temporary] = ["bin", "tmp"].map(|it| pair.scratch().join(it));
    let link = r#"mkdir "$0" "$1"; for it in setpriv nbdkit nbdfuse fusermount3 blkid mount umount sh rm; do
        ln -s "$(PATH=$PATH:/usr/sbin:/sbin command -v $it)" "$0"; done"#;
    tool("sh", &["-c", link, text(&programs), text(&temporary)]);
    let mut command = tied_command(BINARY);
    command.args([
        "recover",
        text(&pair.a.settings.dir),
        id,
        "--sqlite=sales.db",
        "--without-base",
    ]);
    command.arg("--out").arg(&case).env("PATH", &programs).env("TMPDIR", &temporary);
    assert_mentions(&run(&mut command).refused(), "there is no sqlite3; install it");
    assert!(!case.exists() && fs::read_dir(&temporary).unwrap().next().is_none());

    assert_eq!(recover(&pair.a, id, &case, &["--without-base"]).code, Some(1));
    assert_eq!(Vec::from_iter(listed(&case).iter().map(|it| it["key"]["ticket"].clone())), [3, 4]);
}
