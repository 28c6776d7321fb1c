//! `twinvol recover` on real nodes, and `settle` with its folder. The crate's own tests have the comparison.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde_json::Value;
use twinvol_rig::{Node, Output, Pair, Side, run, tied_command, wait_until};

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
    assert!(changes.iter().all(|it| it["conflict"] == (it["change"] != "update")));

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

/// Each office gets a turn: `a` before the cut, and then `a` and `b` apart. `a` wins.
fn diverge(size: u64, [base, winner, loser]: [&dyn Fn(&Office); 3]) -> (Pair, Office) {
    let (pair, bytes) = (depot().cuttable().size_bytes(size).start(), 0..size);
    let office_a = Office::found(&pair.a.uri(), &bytes);
    let flush = || tool("sync", &["--file-system", text(&office_a.mount.join(""))]);
    base(&office_a);
    flush();
    pair.separate();
    winner(&office_a);
    flush();
    loser(&Office::open_part(&pair.b.uri(), &bytes));
    (pair, office_a)
}

/// Each change as its kind, its ticket, and the reason for its conflict.
fn brief(case: &Path) -> Vec<String> {
    let brief = |it: &Value| {
        let reason = it["reason"].as_str().unwrap_or_default();
        format!("{} {} {reason}", it["change"], it["key"]["ticket"]).replace('"', "").trim().into()
    };
    listed(case).iter().map(brief).collect()
}

const SALES: &str = "CREATE TABLE sales (ticket TEXT PRIMARY KEY);";

/// Q21. The till is killed at its first removal of a file, which would have been the commit, or at its second.
#[test]
fn a_commit_across_two_files_is_in_the_base_only_if_its_super_journal_is_gone() {
    for (removal, is_committed) in [(1, false), (2, true)] {
        let half_a_sale = |office: &Office| {
            fs::create_dir(office.mount.join("till")).unwrap();
            let audit = office.mount.join("till/audit.db");
            sql(office, SALES);
            tool("sqlite3", &[text(&audit), "CREATE TABLE events (ticket TEXT PRIMARY KEY)"]);
            let sale = format!(
                "ATTACH '{}' AS other; BEGIN; INSERT INTO events VALUES ('half'); INSERT INTO sales VALUES ('half'); COMMIT;",
                text(&office.database())
            );
            let kill = format!("inject=?unlink,unlinkat:error=EIO:signal=KILL:when={removal}");
            run(tied_command("strace").args([
                "-o/dev/null",
                "-e",
                &kill,
                "sqlite3",
                text(&audit),
                &sale,
            ]));
            assert!(office.mount.join("sales.db-journal").exists());
        };
        // Its SQLite finds the super-journal at the path that it names, as it would on its own server.
        let standby = |office: &Office| sql(office, "INSERT INTO sales VALUES ('b')");
        let (pair, office_a) = diverge(
            SIZE,
            [&half_a_sale, &|it| fs::write(it.mount.join("note"), "a").unwrap(), &standby],
        );
        pair.rejoin("diverged");
        let (id, case) = (resolve(&pair), pair.scratch().join("case"));
        sql(&office_a, "INSERT INTO sales VALUES ('a')");
        tool("sqlite3", &[text(&office_a.mount.join("till/audit.db")), "SELECT * FROM events"]);
        recover(&pair.a, &id, &case, &[]).ok();
        assert_eq!(brief(&case), ["insert b"]);

        let base = MountPoint(pair.scratch().join("base"));
        pair.a.run("mount", &[&id, text(&base.0), "--base"]).ok();
        let found = tool("sqlite3", &[text(&base.0.join("sales.db")), "SELECT * FROM sales"]);
        assert_eq!(found.contains("half"), is_committed);
        pair.a.run("unmount", &[text(&base.0)]).ok();
    }
}

fn postgres(office: &Office, program: &str, arguments: &[&str], input: &str) -> Output {
    let version = fs::read_dir("/usr/lib/postgresql").unwrap().next().unwrap().unwrap().path();
    let script =
        r#"printf '%s\n' "$0" | setpriv --reuid=postgres --regid=postgres --clear-groups "$@""#;
    let mut command = tied_command("sh");
    command.args(["-c", script, input]).arg(version.join("bin").join(program)).args(arguments);
    run(command.env("PGDATA", office.mount.join("pg")).env("LC_ALL", "C").current_dir("/"))
}

/// Q22. PostgreSQL takes a failed read for the end of its log.
#[test]
fn a_bad_block_in_the_losers_log_is_an_error_and_not_a_shorter_list() {
    let single =
        |office: &Office, sql: &str| postgres(office, "postgres", &["--single", "postgres"], sql);
    let found = |office: &Office| {
        fs::set_permissions(office.mount.join(""), fs::Permissions::from_mode(0o777)).unwrap();
        postgres(office, "initdb", &["--no-sync", "--wal-segsize=1"], "").ok();
        single(office, "CREATE TABLE sales (ticket int PRIMARY KEY, note text)").ok();
    };
    let sell_and_crash = |office: &Office| {
        let sale =
            |it| format!("INSERT INTO sales VALUES ({it}, 'SALE-' || {it} || repeat('x', 900))\n");
        let sales = String::from_iter((100..200).map(sale));
        assert!(
            !single(office, &(sales + "COPY (SELECT) TO PROGRAM 'kill -KILL $PPID'")).succeeded()
        );
    };
    let note = |office: &Office| fs::write(office.mount.join("note"), "a").unwrap();
    let (pair, _office_a) = diverge(128 * MIB, [&found, &note, &sell_and_crash]);
    pair.b.stop();
    for file in ["log", "blocks"].map(|it| data_dir(&pair.b).join(it)) {
        let has_the_sale = |page: &[u8]| String::from_utf8_lossy(page).contains("SALE-150x");
        pages(&file, has_the_sale).into_iter().for_each(|at| flip_bit(&file, at + 2000));
    }
    pair.b.start();
    pair.rejoin("diverged");

    let case = pair.scratch().join("case");
    let refusal = pair.b.run("recover", &["b", "--postgres=pg", "--out", text(&case)]).refused();
    assert_mentions(&refusal, "cannot read the loser: a read or a write of this version failed");
    assert!(!case.exists());

    let side = MountPoint(pair.scratch().join("side"));
    pair.b.run("mount", &["b", text(&side.0)]).ok();
    let mut logs = fs::read_dir(side.0.join("pg/pg_wal")).unwrap().map(|it| it.unwrap().path());
    assert!(logs.any(|it| it.is_file() && fs::read(it).is_err()));
    drop(logs);
    assert_mentions(&pair.b.run("unmount", &[text(&side.0)]).refused(), "may be incomplete");
    assert!(!side.0.join("pg").exists());
}

/// Q23.
#[test]
fn a_file_that_was_rotated_or_replaced_loses_no_row_to_the_sql() {
    let rename = "mv sales.db old.db";
    let anew = format!("sqlite3 sales.db \"{SALES} INSERT INTO sales VALUES ('late')\"");
    let empty = "sqlite3 sales.db \"DELETE FROM sales WHERE ticket = 'old'\"";
    let held = ["insert early", "delete old maybe_moved"];
    let histories: [(&str, &str, &str, &[&str]); 5] = [
        (&format!("{rename}; {anew}"), "", "on that too", &["insert late replaced"]),
        (
            &format!("{rename}; {anew}; gzip old.db"),
            "",
            "replaced",
            &["insert late replaced", "delete old replaced"],
        ),
        (&format!("cp sales.db old.db; {empty}"), "", "made the database old.db", &held),
        ("cp backup sales.db", "", "fewer commits", &["delete old replaced"]),
        ("", &format!("{rename}; {anew}"), "as old.db", &["insert early replaced"]),
    ];
    for (at, (losers, winners, gap, changes)) in histories.into_iter().enumerate() {
        let shell = |office: &Office, script: &str| {
            tool(
                "sh",
                &["-ec", &format!("cd \"$0\"; date >note; {script}"), text(&office.mount.join(""))],
            );
        };
        let base = |office: &Office| {
            sql(office, SALES);
            shell(office, "cp sales.db backup");
            sql(office, "INSERT INTO sales VALUES ('old')");
        };
        let loser = |office: &Office| {
            sql(office, "INSERT INTO sales VALUES ('early')");
            shell(office, losers);
        };
        let (pair, _office_a) = diverge(SIZE, [&base, &|it| shell(it, winners), &loser]);
        pair.rejoin("diverged");
        let case = pair.scratch().join("case");
        let output = recover(&pair.a, "b", &case, &[]);
        assert_eq!(output.code, Some(1), "{output:?}");
        assert_mentions(&output.stdout, gap);
        assert_eq!(brief(&case), changes);
        if at == 0 {
            let case = pair.scratch().join("of-the-old");
            pair.a.run("recover", &["b", "--sqlite=old.db", "--out", text(&case)]);
            assert_eq!(brief(&case), ["insert early replaced"]);
        }
    }
}

/// Q27. The base has the same id before `resolve` and after it, and on both nodes.
#[test]
fn sales_that_an_early_list_put_back_are_not_put_back_again() {
    let sell = |ticket: &'static str| {
        move |it: &Office| sql(it, &format!("INSERT INTO sales VALUES ('{ticket}')"))
    };
    let (pair, office_a) = diverge(SIZE, [&|it| sql(it, SALES), &sell("a"), &sell("first")]);
    pair.rejoin("diverged");
    let [early, late] = ["early", "late"].map(|it| pair.scratch().join(it));
    let apply = |case: &Path| {
        tool(
            "sqlite3",
            &[text(&office_a.database()), &format!(".read '{}/changes.sql'", text(case))],
        )
    };
    recover(&pair.b, "b", &early, &[]).ok();
    apply(&early);
    sql(&office_a, "DELETE FROM sales");
    sell("second")(&Office::open_part(&pair.b.uri(), &(0..SIZE)));
    assert_mentions(&recover(&pair.a, &resolve(&pair), &late, &[]).ok(), "has put back 1 of them");
    apply(&late);
    assert_eq!(tool("sqlite3", &[text(&office_a.database()), "SELECT * FROM sales"]), "second\n");
}

/// Q20. The backup has a sale that was voided before the cut.
#[test]
fn an_import_on_either_side_gets_no_sql_that_revives_a_voided_sale() {
    for importer in Side::BOTH {
        let (pair, bytes) = (depot().cuttable().size_bytes(SIZE).start(), 0..SIZE);
        let (image, case) = (pair.scratch().join("backup.img"), pair.scratch().join("case"));
        sql(
            &Office::found(&pair.a.uri(), &bytes),
            &format!("{SALES} INSERT INTO sales VALUES ('void')"),
        );
        pair.a.run("export", &[text(&image)]).ok();
        sql(&Office::open_part(&pair.a.uri(), &bytes), "DELETE FROM sales");
        pair.separate();
        pair.node(importer).run("import", &[text(&image), "--yes"]).ok();
        for (node, ticket) in [(&pair.a, "a"), (&pair.b, "b")] {
            sql(
                &Office::open_part(&node.uri(), &bytes),
                &format!("INSERT INTO sales VALUES ('{ticket}')"),
            );
        }
        pair.rejoin("diverged");
        pair.a.run("resolve", &["--winner", "a", "--disconnect-clients", "--yes"]).ok();
        pair.wait_for("connected");
        for copy in divergence_copies(&pair.a) {
            let refusal = recover(&pair.a, copy_id(&copy), &case, &[]).refused();
            ["a restore", "--without-base"].iter().for_each(|it| assert_mentions(&refusal, it));
        }
    }
}

#[test]
fn settle_says_and_logs_that_its_evidence_has_gaps_or_its_copy_unreadable_blocks() {
    let loser = |office: &Office| {
        sql(office, "CREATE TABLE made (id PRIMARY KEY)");
        fs::write(office.mount.join("scan"), [b'#'; 4096]).unwrap();
    };
    let (pair, office_a) = diverge(
        SIZE,
        [&|it| sql(it, SALES), &|it| sql(it, "INSERT INTO sales VALUES ('a')"), &loser],
    );
    pair.rejoin("diverged");
    let (id, case) = (resolve(&pair), pair.scratch().join("case"));
    assert_eq!(recover(&pair.a, &id, &case, &[]).code, Some(1));
    let settle = |evidence: &Path, flaw: &str| {
        assert_mentions(&pair.b.run("settle", &[&id, "--evidence", text(evidence)]).stderr, flaw);
        assert_mentions(&pair.b.run("audit", &[]).ok(), &format!("incomplete, {flaw}: "));
    };
    settle(&case, "1 gap(s)");

    drop(office_a);
    pair.nodes().iter().for_each(|it| it.stop());
    for file in ["log", "blocks"].map(|it| data_dir(&pair.b).join(it)) {
        pages(&file, |it| it == [b'#'; 4096]).into_iter().for_each(|at| flip_bit(&file, at + 2000));
    }
    pair.b.start();
    pair.b.run("export", &[text(&pair.scratch().join("image")), "--copy", &id]).refused();
    wait_until("the damage is known", || divergence_copies(&pair.b)[0]["unreadable_blocks"] == 1);
    settle(&case.join("changes.json"), "1 unreadable block(s)");
}
