//! `mount`, `diff --files` and `settle`, and what a copy costs while it waits for them.

use std::fs;
use std::path::Path;

use serde_json::Value;
use twinvol_rig::{Node, PATIENCE, Pair, Side, run, tied_command};

use crate::support::*;

/// The volume, mounted on that node.
pub(crate) struct Live {
    point: MountPoint,
    _volume: FuseFile,
}

impl Live {
    pub(crate) fn new(node: &Node, mkfs: Option<&str>) -> Live {
        let (volume, point) = (FuseFile::new(&[&node.uri().to_string()]), MountPoint::new());
        mkfs.inspect(|mkfs| {
            drop(tool("sh", &["-c", &format!("{mkfs} -q $0"), text(&volume.path())]))
        });
        let is_xfs = tool("blkid", &["-p", text(&volume.path())]).contains(r#""xfs""#);
        let options = if is_xfs && mkfs.is_none() { "loop,nouuid" } else { "loop" };
        tool("mount", &["-o", options, text(&volume.path()), text(&point.0)]);
        Live { point, _volume: volume }
    }

    /// What it does to names and inodes stays in the journal.
    pub(crate) fn run(&self, script: &str) {
        tool("bash", &["-ec", &format!("cd \"$0\"; {script}; sync -f ."), text(&self.point.0)]);
    }
}

fn changes(side: &Value) -> Vec<String> {
    let line = |it: &Value| {
        let both = if it["both"] == true { "*" } else { "" };
        format!("{both}{} {}", it["change"].as_str().unwrap(), it["path"].as_str().unwrap())
    };
    side["files"].as_array().unwrap().iter().map(line).collect()
}

fn each_sides_files_are_named_and_can_be_read(mkfs: &str) {
    let pair = depot().cuttable().size_bytes(320 * MIB).start();
    let a = Live::new(&pair.a, Some(mkfs));
    a.run("mkdir d; for f in same sales of-a of-b d/gone old mode saved; do echo base >$f; done; touch d/empty; sleep 0.02; touch last");
    pair.a.run("snapshot", &["mon"]).ok();
    pair.separate();
    let b = Live::new(&pair.b, None);
    // It all stays in the cache until a later second than that of the files' times.
    a.run("echo a >>sales; echo a 1<>d/gone; echo a >>of-a; mv old new; echo a >>new; ln of-a link; cp same t; mv t saved; chmod 600 mode; touch d/blank; sleep 1");
    b.run(r"echo b >>sales; echo b >>of-b; rm d/gone d/empty; echo b >$'\e[2J\n\xff'");
    assert_mentions(&pair.a.run("diff", &["--files"]).ok(), "/of-a");
    pair.rejoin("diverged");
    pair.wait_for_replicas();

    for node in pair.nodes() {
        let sides = &node.run("diff", &["--files", "--json"]).json()["sides"];
        assert_eq!(
            changes(&sides[0]),
            [
                "added /d/blank",
                "*written /d/gone",
                "added /link",
                "touched /mode",
                "renamed /new",
                "written /of-a",
                "*written /sales",
                "written /saved"
            ]
        );
        assert_eq!(
            changes(&sides[1]),
            [
                "added /\x1b[2J\n\u{fffd}",
                "removed /d/empty",
                "*removed /d/gone",
                "written /of-b",
                "*written /sales"
            ]
        );
        assert_eq!(sides[1]["files"][0]["path_hex"], "2f1b5b324a0aff");
    }
    assert_mentions(&pair.a.run("diff", &["--files"]).ok(), r"added    /\u{1b}[2j\n\xff");

    let case = MountPoint::new();
    let look_with = |node: &Node, name: &str, options: &[&str]| {
        node.run("mount", &[&[name, text(&case.0)], options].concat()).ok();
        assert_mentions(
            &node.run("mount", &[name, text(&case.0)]).refused(),
            "not an empty directory",
        );
        let sales = fs::read_to_string(case.0.join("sales")).unwrap();
        fs::write(case.0.join("sales"), "scribbled").unwrap();
        node.run("unmount", &[text(&case.0)]).ok();
        sales
    };
    let look = |node, name: &str| look_with(node, name, &[]);
    assert_eq!([look(&pair.a, "b"), look(&pair.b, "a")], ["base\nb\n", "base\na\n"]);
    assert_eq!(pair.nodes().map(|it| look_with(it, "a", &["--base"])), ["base\n"; 2]);
    resolve(&pair.a, "a", &["--disconnect-clients"]).ok();
    assert_eq!(pair.nodes().map(|it| look_with(it, "b", &["--base"])), ["base\n"; 2]);
    assert_mentions(&pair.a.run("mount", &["mon", text(&case.0), "--base"]).refused(), "no base");
    assert_eq!(look(&pair.b, "mon"), "base\n");
    assert_eq!(look(&pair.a, "b"), "base\nb\n");
    assert_eq!(look(&pair.b, copy_id(&copy_of(&pair.b, "b"))), "base\nb\n");
    assert_mentions(&pair.a.run("mount", &["c", text(&case.0)]).refused(), "is called \"c\"");
    assert_mentions(
        &run(tied_command(BINARY).arg("unmount").arg(&a.point.0)).refused(),
        "mounted nothing",
    );
}

#[test]
fn each_sides_files_in_ext4_are_named_and_can_be_read_beside_the_live_mount() {
    each_sides_files_are_named_and_can_be_read("mkfs.ext4 -O inline_data");
}

#[test]
fn each_sides_files_in_xfs_are_named_and_can_be_read_beside_the_live_mount() {
    each_sides_files_are_named_and_can_be_read("mkfs.xfs");
}

#[test]
fn a_removal_whose_name_neither_side_has_kept_is_named_from_the_base() {
    let pair = depot().cuttable().size_bytes(64 * MIB).start();
    let a = Live::new(&pair.a, Some("mkfs.ext4 -b 4096 -I 256"));
    a.run("for d in both emptied one quiet replaced; do mkdir $d; echo base >$d/f; done; sleep 0.02; touch quiet/last");
    pair.separate();
    let b = Live::new(&pair.b, None);
    a.run("rm both/f emptied/f one/f replaced/f");
    b.run("rm -r both/f emptied; echo b >replaced/t; mv replaced/t replaced/f");
    assert_mentions(&pair.a.run("diff", &["--files"]).ok(), "removed  /one/f");
    pair.rejoin("diverged");
    pair.wait_for_replicas();

    let sides = &pair.a.run("diff", &["--files", "--json"]).json()["sides"];
    assert_eq!(
        changes(&sides[0]),
        ["*removed /both/f", "*removed /emptied/f", "removed /one/f", "*removed /replaced/f"]
    );
    assert_eq!(
        changes(&sides[1]),
        ["*removed /both/f", "removed /emptied/", "*removed /emptied/f", "*written /replaced/f"]
    );
    assert!(!pair.b.run("diff", &["--files"]).ok().contains("cannot be named"));
}

#[test]
fn changes_just_before_the_cut_and_dates_of_any_age_are_laid_to_the_right_side() {
    let pair = depot().cuttable().size_bytes(64 * MIB).start();
    let a = Live::new(&pair.a, Some("mkfs.ext4 -b 4096 -I 256"));
    a.run("mkdir d; for f in d/f d/g dated log old; do echo base >$f; done; chmod 600 old");
    pair.separate();
    let b = Live::new(&pair.b, None);
    a.run("mv d e; echo a >>e/g; touch -d 2001-01-01 dated; mv log log.1; touch -d 2001-01-01 log");
    b.run("echo b >>log; touch -d 2001-01-01 log");
    pair.rejoin("diverged");
    pair.wait_for_replicas();

    let sides = &pair.b.run("diff", &["--files", "--json"]).json()["sides"];
    let of_a = ["touched /dated", "renamed /e/", "written /e/g", "*added /log", "*renamed /log.1"];
    assert_eq!(changes(&sides[0]), of_a);
    assert_eq!(changes(&sides[1]), ["*written /log"]);
}

#[test]
fn without_a_base_only_the_files_with_new_data_are_named_and_the_gap_is_too() {
    let pair = depot().cuttable().size_bytes(64 * MIB).start();
    let a = Live::new(&pair.a, Some("mkfs.ext4 -b 4096 -I 256"));
    a.run("for f in gone sales same; do echo base >$f; done");
    pair.separate();
    a.run("rm gone; echo a >>sales");
    drop(a);
    // The free space is now all reserve.
    pair.a.stop();
    pair.a.configure("reserve = '100%'");
    pair.a.start();
    pair.a.wait_until("it has given its base up", PATIENCE, |it| it["cut_id"].is_null());

    let sides = &pair.a.run("diff", &["--files", "--json"]).json()["sides"];
    assert_eq!(changes(&sides[0]), ["unnamed /", "written /sales"]);
    assert_mentions(&pair.a.run("diff", &["--files"]).ok(), "no base to compare with");
}

fn diverge(pair: &Pair) {
    pair.separate();
    Record::written(&pair.a, 1..2);
    Record::written(&pair.b, 1..2);
    pair.rejoin("diverged");
    pair.wait_for_replicas();
}

fn resolve_for_a(pair: &Pair) -> String {
    resolve(&pair.a, "a", &["--disconnect-clients"]).ok();
    pair.wait_for("connected");
    copy_id(&copy_of(&pair.a, "b")).to_owned()
}

#[test]
fn a_volume_without_a_file_system_has_no_files_to_name_or_mount() {
    let pair = depot().cuttable().start();
    diverge(&pair);
    let case = pair.scratch().join("case");
    assert_mentions(&pair.a.run("diff", &["--files"]).refused(), "holds no file system");
    assert_mentions(&pair.a.run("mount", &["b", text(&case)]).refused(), "holds no file system");
    assert!(!case.exists());
}

#[test]
fn a_copy_is_unsettled_and_outlasts_a_bulk_release_until_both_nodes_have_its_evidence() {
    const SHA256: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    diverge_by_turns(&pair, 1..2, 1..2);
    let (id, evidence) = (resolve_for_a(&pair), pair.scratch().join("missing.csv"));
    let condition = || fleet.json(&["status"]).1["pairs"][0]["condition"].clone();
    let release = || fleet.json(&["release", "york", "--yes"]).1[0]["outcome"].clone();
    let settle =
        |id: &str, evidence: &Path| pair.a.run("settle", &[id, "--evidence", text(evidence)]);
    assert_mentions(&settle(&id, &evidence).refused(), "cannot read the evidence");
    fs::write(&evidence, "abc").unwrap();
    assert_mentions(&settle("0badc0de", &evidence).refused(), "no such");
    assert_mentions(&settle(&id, Path::new("/dev/zero")).refused(), "it is a device");
    assert_mentions(&pair.a.run("snapshot", &[&id]).refused(), "there is a copy called");
    assert_eq!([condition(), release()], ["unsettled", "skipped"]);

    pair.b.stop();
    assert_mentions(&settle(&id, &evidence).ok(), SHA256);
    pair.a.kill();
    pair.start();
    for node in pair.nodes() {
        let is_logged = |it: &Value| it["copies"][0]["settled"]["evidence"]["sha256"] == SHA256;
        node.wait_until("the copy is settled", PATIENCE, is_logged);
        twinvol_rig::wait_until("it is logged once", || {
            node.run("audit", &[]).ok().matches(SHA256).count() == 1
        });
    }
    assert_eq!([condition(), release()], ["connected", "done"]);
}

#[test]
fn a_new_data_disk_logs_no_snapshot_or_settlement_again() {
    let pair = depot().cuttable().start();
    diverge(&pair);
    let (id, evidence) = (resolve_for_a(&pair), pair.scratch().join("missing.csv"));
    let decide = |name: &str| {
        fs::write(&evidence, name).unwrap();
        pair.b.run("settle", &[&id, "--evidence", text(&evidence)]).ok();
        pair.b.run("snapshot", &[name]).ok();
    };
    decide("mon");
    pair.b.stop();
    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    pair.b.start();
    pair.wait_for("connected");
    pair.b.wait_until("it has heard", PATIENCE, |it| it["copies"][0]["settled"].is_object());
    decide("tue");

    let log = pair.b.run("audit", &["--json"]).json();
    let events = log["entries"].as_array().unwrap().iter().map(|it| &it["event"]);
    let events = Vec::from_iter(events.filter(|&it| it == "settle" || it == "snapshot"));
    assert_eq!(events, ["settle", "snapshot", "settle", "snapshot"]);
}

#[test]
fn a_copy_that_can_fill_the_disk_is_warned_of_before_it_has_grown() {
    const BLOCKS: u64 = 64 * MIB / BLOCK;
    let disk = Mount::small(300 * MIB);
    let pair = depot().cuttable().size_bytes(BLOCKS * BLOCK).dir(Side::A, disk.join("a")).start();
    let warning = |node: &Node| {
        let status = node.status();
        let mut findings = status["findings"].as_array().unwrap().iter();
        findings.find(|it| it["id"] == "COPY_OUTGROWS_DISK").map(|it| it["message"].to_string())
    };
    Record::written(&pair.a, 0..BLOCKS);
    diverge(&pair);
    let id = resolve_for_a(&pair);
    assert_eq!(warning(&pair.a), None);
    assert_mentions(&pair.a.run("health", &[]).stdout, &format!("{id} pins"));

    // After a burst, more than is to be left can be inside the store's files.
    let mut surplus = 0;
    twinvol_rig::wait_until("the file system has the surplus", || {
        surplus = pair.a.status()["space"]["room_bytes"].as_u64().unwrap() - 60 * MIB;
        let found = rustix::fs::statvfs(disk.join("a")).unwrap();
        found.f_bavail * found.f_frsize > surplus
    });
    tool("fallocate", &["-l", &surplus.to_string(), text(&disk.join("other"))]);
    assert_mentions(&warning(&pair.a).unwrap(), "export --copy");
    Record::written(&pair.a, 0..8 * MIB / BLOCK);
    assert_mentions(&warning(&pair.a).unwrap(), "at the rate so far");
    let pinned = pair.a.status()["copy_pinned_bytes"][&id].as_u64().unwrap();
    assert!((8 * MIB..9 * MIB).contains(&pinned), "{pinned}");
    let listed = pair.a.run("copies", &[]);
    assert_mentions(&listed.stderr, "at the rate so far; recover its sales");
    assert_mentions(&listed.ok(), "pins 8");
    assert_eq!(pair.a.state(), "connected");
    pair.a.run("release", &[&id, "--yes"]).ok();
    assert_eq!(warning(&pair.a), None);
}

#[test]
fn a_copy_is_not_settled_with_what_was_read_in_another_version() {
    let pair = depot().cuttable().size_bytes(64 * MIB).start();
    let (a, case) = (Live::new(&pair.a, Some("mkfs.ext4")), MountPoint::new());
    let diverge = || {
        pair.separate();
        let b = Live::new(&pair.b, None);
        a.run("echo a >>sales");
        b.run("echo b >>sales");
        pair.rejoin("diverged");
        pair.wait_for_replicas();
        b
    };
    let look = |name: &str| {
        pair.a.run("mount", &[name, text(&case.0)]).ok();
        pair.a.run("unmount", &[text(&case.0)]).ok();
    };
    let b = diverge();
    look("b");
    b.run("echo later >>sales");
    resolve(&pair.a, "a", &["--disconnect-clients"]).ok();
    drop(b);
    pair.wait_for("connected");
    let copy = copy_of(&pair.a, "b");
    let settle = || pair.a.run("settle", &[copy_id(&copy), "--evidence", "/dev/null"]);
    assert_mentions(&settle().refused(), "had other writes");

    drop(diverge());
    assert_mentions(&pair.a.run("mount", &["b", text(&case.0)]).refused(), "could mean");
    look(copy_id(&copy));
    let with_old_list =
        |id: &str| pair.a.run("settle", &[id, "--evidence", text(&pair.a.config_file())]);
    assert_mentions(&with_old_list(copy_id(&copy)).refused(), "had other writes");
    settle().ok();

    // A side that has not written since it was mounted is the copy.
    look("b");
    resolve(&pair.a, "a", &["--disconnect-clients"]).ok();
    pair.wait_for("connected");
    let second = divergence_copies(&pair.a).pop().unwrap();
    pair.a.run("settle", &[copy_id(&second), "--evidence", "/dev/null"]).ok();

    // An older copy's settlement says nothing of a later side.
    let b = diverge();
    look("b");
    b.run("echo later >>sales");
    resolve(&pair.a, "a", &["--disconnect-clients"]).ok();
    drop(b);
    pair.wait_for("connected");
    settle().ok();
    let third = divergence_copies(&pair.a).pop().unwrap();
    assert_mentions(&with_old_list(copy_id(&third)).refused(), "had other writes");
}

#[test]
fn a_new_data_disk_logs_no_growth_or_copy_again() {
    let pair = depot().cuttable().size_bytes(64 * MIB).start();
    pair.a.run("grow", &["128MiB"]).ok();
    diverge(&pair);
    resolve_for_a(&pair);
    pair.b.stop();
    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    pair.b.start();
    pair.wait_for("connected");
    pair.a.run("grow", &["256MiB"]).ok();
    pair.b.wait_until("it has grown", PATIENCE, |it| it["size_bytes"] == 256 * MIB);

    let log = crate::audit::settled(&pair.b);
    let events = log["entries"].as_array().unwrap().iter().map(|it| &it["event"]);
    let events = Vec::from_iter(events.filter(|&it| it == "grow" || it == "copy"));
    assert_eq!(events, ["grow", "copy", "grow"]);
}

/// What `diff --files` says of `a`, which has run the second script in a cut: then, and once diverged.
fn changes_after(mkfs: &str, before: &str, in_the_cut: &str) -> [Vec<String>; 2] {
    let pair = depot().cuttable().size_bytes(320 * MIB).start();
    let of_a = || changes(&pair.a.run("diff", &["--files", "--json"]).json()["sides"][0]);
    let a = Live::new(&pair.a, Some(mkfs));
    a.run(&format!("{before}; sleep 0.02; echo base >of-b; sleep 1"));
    pair.separate();
    Live::new(&pair.b, None).run("echo b >>of-b");
    a.run(in_the_cut);
    let alone = of_a();
    pair.rejoin("diverged");
    pair.wait_for_replicas();
    [alone, of_a()]
}

#[test]
fn a_file_whose_contents_change_without_a_write_to_its_blocks_is_called_written() {
    let before =
        "for f in cloned mode punched source zeroed; do head -c 64k /dev/urandom >$f; done";
    let script = "cp --reflink source cloned; chmod 600 mode; fallocate -p -l 8k punched; \
                  fallocate -z -l 8k zeroed";
    for said in changes_after("mkfs.xfs", before, script) {
        assert_eq!(
            said,
            ["written /cloned", "touched /mode", "written /punched", "written /zeroed"]
        );
    }
}

#[test]
fn files_are_named_beside_an_encrypted_directory_and_a_very_deep_one() {
    // Not every kernel can encrypt.
    let before = "mkdir cards; key=$(head -c 64 /dev/urandom | xfs_io -c add_enckey . || true); \
        [ -z \"$key\" ] || xfs_io -c \"set_encpolicy ${key##* }\" cards; echo 1 >cards/one; \
        touch -d yesterday cards/one; \
        (d=$(printf %0200d 0); for _ in {1..25}; do mkdir $d; cd $d; done); echo base >sales";
    for said in changes_after("mkfs.ext4 -b 4096 -I 256 -O encrypt", before, "echo a >>sales") {
        assert_eq!(said, ["written /sales"]);
    }
}

#[test]
fn a_saved_plan_releases_the_copy_that_was_named_for_it() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    diverge_by_turns(&pair, 1..2, 1..2);
    let (id, plan) = (resolve_for_a(&pair), fleet.file("plan"));
    let steps = fleet.json(&["release", "york", "--copy", &id, "--dry-run"]).1;
    fs::write(&plan, steps.to_string()).unwrap();
    assert_eq!(fleet.json(&["release", "--plan", text(&plan), "--yes"]).1[0]["outcome"], "done");
}
