//! A data disk is not mounted, and the bare directory is there in its place.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use twinvol_rig::Side::B;
use twinvol_rig::{Node, Pair, run};

use crate::failed_disk::with_data_in;
use crate::support::*;

#[track_caller]
fn assert_refused_and_bare(node: &Node, refusal: &str) {
    assert_mentions(refusal, "nothing is mounted there");
    assert_eq!(fs::read_dir(data_dir(node)).map_or(0, Iterator::count), 0);
}

#[test]
fn a_node_does_not_start_into_the_bare_directory() {
    let pair = Servers::start(depot());
    let record = Record::written(&pair.a, 0..100);
    pair.b.stop();
    pair.data_disk(B).unmount().unwrap();
    assert!(pair.b.try_start().is_err());
    assert_refused_and_bare(&pair.b, &pair.b.log_tail(3));
    // Nor into a bind of one, as from a disk that belongs elsewhere and is missing there.
    let bare = data_dir(&pair.b);
    tool("mount", &["--bind", text(&bare), text(&bare)]);
    let has_started = pair.b.try_start().is_ok();
    pair.b.kill();
    tool("umount", &[text(&bare)]);
    assert!(!has_started);

    pair.mend_disk(B);
    pair.b.start();
    pair.assert_level(&record);
}

#[test]
fn attach_refuses_the_bare_directory_and_takes_a_new_disk() {
    let pair = Servers::start(depot());
    let record = Record::written(&pair.a, 0..100);
    pair.fail_disk(B);
    pair.data_disk(B).unmount().unwrap();
    // So that root would give a fresh directory away.
    std::os::unix::fs::chown(&pair.b.settings.dir, Some(NOBODY), None).unwrap();
    assert_refused_and_bare(&pair.b, &pair.b.run("attach", &[]).refused());
    assert_eq!(data_dir(&pair.b).metadata().unwrap().uid(), 0);
    record.assert_on(&pair.b);

    pair.fit_new_disk(B);
    pair.b.run("attach", &[]).ok();
    pair.assert_level(&record);
}

#[test]
fn a_node_does_not_follow_a_link_under_a_missing_mount() {
    let scratch = tempfile::tempdir().unwrap();
    let place = scratch.path().join("disk");
    let disk = twinvol_drill::disk::Disk::new(&place).unwrap();
    let pair = with_data_in(depot(), B, &place.join("depot"));
    pair.b.stop();
    disk.unmount().unwrap();
    for has_directory in [false, true] {
        if has_directory {
            fs::create_dir(place.join("depot")).unwrap();
        }
        assert!(pair.b.try_start().is_err());
        assert_refused_and_bare(&pair.b, &pair.b.log_tail(3));
    }
}

/// It still lacks the node's directory.
pub(crate) fn serve_b_with_fstab(pair: &Pair, line: &str) -> Command {
    let fstab = pair.scratch().join("fstab");
    fs::write(&fstab, line).unwrap();
    let script = r#"mount --bind "$0" /etc/fstab && exec timeout 20 "$@""#;
    let mut serve = pair.b.command("unshare");
    serve.args(["--mount", "sh", "-c", script, text(&fstab), BINARY, "serve"]);
    serve
}

#[test]
fn a_disk_that_was_never_mounted_is_missed_if_it_is_in_fstab() {
    let pair = depot().init();
    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    let line = format!("LABEL=depot {} ext4 nofail 0 2\n", text(&data_dir(&pair.b)));
    let refusal = run(serve_b_with_fstab(&pair, &line).arg(&pair.b.settings.dir)).refused();
    assert_refused_and_bare(&pair.b, &refusal);
}

/// The node has no note of its mount, as if it had never had one, and sells in a cut.
#[test]
fn the_runbook_leads_back_from_the_bare_directory_without_the_loss_of_a_sale() {
    let runbook = include_str!("../../docs/runbook.md");
    let steps = runbook.split("### A node has run without its mount").nth(1).unwrap();
    let order = ["Wait until both nodes say `connected`", "move what is in", "Mount", "Only then"];
    assert!(order.map(|step| steps.find(step).expect(step)).is_sorted());

    let pair = Servers::start(depot());
    let mut record = Record::written(&pair.a, 0..100);
    pair.b.stop();
    pair.data_disk(B).unmount().unwrap();
    fs::remove_file(pair.b.settings.dir.join("data-mount")).unwrap();
    pair.b.start();
    pair.wait_for("connected");
    pair.separate();
    record.write(&pair.b, 200..210);

    pair.rejoin("connected");
    pair.b.stop();
    fs::rename(data_dir(&pair.b), pair.b.settings.dir.join("aside")).unwrap();
    fs::create_dir(data_dir(&pair.b)).unwrap();
    pair.mend_disk(B);
    pair.b.start();
    pair.assert_level(&record);
    assert_healthy(&pair);
}
