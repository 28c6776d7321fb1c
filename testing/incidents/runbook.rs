//! Follows docs/runbook.md to the letter, from "diverged" to the missing sales.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::ops::{Range, RangeInclusive};
use std::process::{Child, Stdio};

use twinvol_rig::nbd::Uri;
use twinvol_rig::{Pair, run, tied_command};

use crate::support::*;

pub(crate) const RUNBOOK: &str = include_str!("../../docs/runbook.md");
const SIZE: u64 = 128 * MIB;

/// The commands under these numbered headings.
fn commands(steps: RangeInclusive<u32>) -> String {
    let sections = steps.map(|step| {
        let (_, rest) = RUNBOOK.split_once(&format!("\n### {step}. ")).expect("the step exists");
        rest.split("\n### ").next().unwrap()
    });
    let blocks = sections.flat_map(|section| section.split("```sh\n").skip(1));
    blocks.map(|block| block.split("```").next().unwrap()).collect()
}

/// The runbook's own settings, and then ours. So each that it uses must be one that it introduces.
fn settings(ours: &[(&str, &str)]) -> String {
    let theirs = RUNBOOK.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
    let names = theirs.lines().map(|line| line.split('=').next().unwrap());
    assert!(names.eq(ours.iter().map(|(name, _)| *name)), "{theirs}");
    let ours = String::from_iter(ours.iter().map(|(name, value)| format!("{name}='{value}'\n")));
    format!("set -u\n{theirs}{ours}")
}

/// A till that never closes its database, so that its sales stay in SQLite's log. It is left in the
/// middle of a large transaction, part of which has spilled into that log.
struct OpenTill(Child);

impl OpenTill {
    fn sell(office: &Office, tickets: Range<u32>) -> OpenTill {
        let mut sqlite = tied_command("sqlite3");
        sqlite.arg("-bail").arg(office.database()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut till = OpenTill(sqlite.spawn().unwrap());
        let unfinished = "PRAGMA cache_size = 1; BEGIN; \
            INSERT INTO sales SELECT value, randomblob(300) FROM generate_series(9000, 9500);";
        let script = format!("{}\n{unfinished}\nSELECT 'sold';\n", selling(tickets));
        till.0.stdin.as_mut().unwrap().write_all(script.as_bytes()).unwrap();
        let mut output = BufReader::new(till.0.stdout.as_mut().unwrap()).lines();
        assert!(output.any(|line| line.unwrap() == "sold"));
        tool("sync", &[text(&office.mount.join("sales.db-wal"))]);
        till
    }
}

impl Drop for OpenTill {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn hash(uri: &Uri) -> String {
    tool("bash", &["-o", "pipefail", "-c", &format!("nbdcopy '{uri}' - | sha256sum")])
}

/// Without this, the test would not show that the overlay is needed.
fn assert_needs_recovery(pair: &Pair, copy: &Uri, bytes: &Range<u64>, lost: u32) {
    let image = pair.scratch().join("unrecovered.img");
    copy_part(&FuseFile::new(&[&copy.to_string()]).path(), bytes, &image);
    assert_mentions(&tool("dumpe2fs", &["-h", text(&image)]), "needs_recovery");
    let without_the_log = sales_in(&Mount::new(&image).join("sales.db?immutable=1"));
    assert!(!without_the_log.contains(&lost));
}

fn from_diverged_to_the_missing_sales(table: Option<&str>, bytes: Range<u64>) {
    let pair = depot().cuttable().size_bytes(SIZE).start();
    table.inspect(|table| partition(&pair.a, table));
    let office_a = Office::found(&pair.a.uri(), &bytes);
    office_a.sell(0..100);

    // Both count on from the same ticket, so most of the missing sales have a namesake on `a`.
    pair.separate();
    let office_b = Office::open_part(&pair.b.uri(), &bytes);
    office_a.sell(100..160);
    let missing = 100..180;
    let till_b = OpenTill::sell(&office_b, missing.clone());
    pair.rejoin("diverged");

    let case = pair.scratch().join("case");
    let settings = settings(&[
        ("NODE", text(&pair.a.settings.dir)),
        ("WINNER", "a"),
        ("PARTITION", if table.is_some() { "2" } else { "" }),
        ("DATABASE", "sales.db"),
        ("LIVE", text(&office_a.mount.join(""))),
        ("CASE", text(&case)),
    ]);
    let follow = |steps| {
        let session = on_a_terminal(&format!("{settings}{}", commands(steps)), "y\n");
        println!("{}", session.screens.concat());
        for left_mounted in ["copy", "overlay"].into_iter().filter(|_| !session.succeeded) {
            run(tied_command("umount").arg("--lazy").arg(case.join(left_mounted)));
        }
        assert!(session.succeeded);
        session.screens
    };

    assert_mentions(&follow(1..=2)[0], "do not use --merge");
    drop((till_b, office_b));
    office_a.sell(160..170);
    let copy = copy_uri(&pair.a.copies()[0]);
    let before = hash(&copy);
    let (id, saved) = (copy_id(&pair.a.copies()[0]).to_owned(), pair.scratch().join("saved.img"));
    pair.a.run("export", &["--copy", &id, text(&saved)]).ok();
    assert_needs_recovery(&pair, &copy, &bytes, missing.start);

    assert_mentions(&follow(3..=6)[0], "recovering journal");
    let found = fs::read_to_string(case.join("missing-sales.txt")).unwrap();
    let tickets = found.lines().skip(1).map(|row| row.split(',').next().unwrap().parse().unwrap());
    assert_eq!(BTreeSet::<u32>::from_iter(tickets), BTreeSet::from_iter(missing));
    assert_eq!(fs::read_to_string(case.join("copy.sha256")).unwrap(), before);
    for node in pair.nodes() {
        assert_eq!(hash(&copy_uri(&node.copies()[0])), before);
    }
    tool("qemu-img", &["compare", text(&saved), &copy.to_string()]);
    assert_mentions(&fs::read_to_string(case.join("audit.txt")).unwrap(), &id);
    assert_eq!(sales_in(&office_a.database()), BTreeSet::from_iter(0..170));

    follow(7..=7);
    assert!(pair.b.copies().is_empty());
}

#[test]
fn an_auditor_finds_the_missing_sales_in_a_partition_without_changing_the_copy() {
    let table = "label: gpt\nstart=1MiB, size=7MiB, name=boot\nsize=100MiB, name=tickets";
    from_diverged_to_the_missing_sales(Some(table), 8 * MIB..108 * MIB);
}

#[test]
fn an_auditor_finds_the_missing_sales_on_a_volume_without_partitions() {
    from_diverged_to_the_missing_sales(None, 0..SIZE);
}

#[test]
fn every_state_has_a_section() {
    for state in ["Joining", "Connected", "Resyncing", "Separated", "Diverged", "Failed"] {
        assert!(RUNBOOK.contains(&format!("\n## {state}\n")), "{state}");
    }
}
