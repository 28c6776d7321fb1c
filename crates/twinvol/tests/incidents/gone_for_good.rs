//! The other room burns down in the middle of a resync, and the survivor has to do without it.

use std::collections::BTreeSet;

use twinvol_rig::nbd::errno;
use twinvol_rig::{Side, run, tied_command};

use crate::support::*;

#[test]
fn revert_gives_back_a_whole_file_system_and_then_a_new_peer_can_join() {
    let mut pair =
        depot().cuttable().size_bytes(128 * MIB).config("missing_wait = '300ms'").start();
    let office = Office::found(&pair.a.uri(), &(0..127 * MIB));
    let in_the_image = office.sell(0..100);
    pair.separate();
    office.sell(100..400);
    drop(office);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    pair.advance_resync(&pair.b);
    // A client's write, outside the file system, ties `b` to the new data.
    let tie = Record::written(&pair.b, [127 * MIB / BLOCK]);

    pair.replace_disk(Side::A);
    wait_for_problem(&pair.b, "twinvol revert");
    let image = pair.scratch().join("audit.img");
    assert!(!run(tied_command("nbdcopy").arg(pair.b.uri().to_string()).arg(&image)).succeeded());
    // The new node is not filled from a volume with holes.
    pair.a.start();
    wait_for_problem(&pair.a, "twinvol revert");
    assert_eq!(pair.a.state(), "joining");

    let revert = format!("twinvol revert {}", text(&pair.b.settings.dir));
    let declined = on_a_terminal(&revert, "\n");
    assert_mentions(&declined.screens[0], "never arrived");
    assert!(!declined.succeeded && pair.b.count("missing_blocks") > 0);
    assert!(on_a_terminal(&revert, "yes\n").succeeded);
    pair.b.run("resync", RESUME).ok();
    assert_eq!(sales_on(&pair.b.uri(), &image), BTreeSet::from_iter(in_the_image.clone()));

    let since = Office::open(&pair.b.uri()).sell(1000..1050);
    pair.wait_for("connected");
    pair.a.run("verify", &[]).ok();
    pair.b.kill();
    assert_eq!(sales_on(&pair.a.uri(), &image), BTreeSet::from_iter(in_the_image.chain(since)));

    // What was set aside has reached the new node too, holes and all.
    let copy = pair.a.copies().remove(0);
    tie.assert_in(&mut open_copy(&pair.a, &copy), "what was set aside");
    assert!(!wait_for_problem(&pair.a, "lacks them too").to_string().contains("try the other"));
    let salvage = ["--copy", copy_id(&copy), text(&image), "--overwrite"];
    assert_mentions(&pair.a.run("export", &salvage).refused(), "--zero-unreadable");
    pair.a.run("export", &[&salvage[..], &["--zero-unreadable"]].concat()).ok();
}

#[test]
fn revert_accepts_an_old_disk_that_never_began_to_catch_up() {
    let mut pair = depot().cuttable().start();
    let mut old = Record::written(&pair.a, 0..100);
    let backup = back_up(&pair);

    // `a` is itself incomplete, so it shows the restored `b` to be old, and cannot help it.
    pair.separate();
    Record::written(&pair.b, 0..100);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    restore(&pair.b, &backup);
    wait_for_problem(&pair.b, "mirroring is refused");
    pair.replace_disk(Side::A);
    wait_for_problem(&pair.b, "this disk is an old one");
    assert_eq!(pair.b.client().read(0, 4096).unwrap_err().errno(), Some(errno::EIO));

    pair.b.run("revert", &["--yes"]).ok();
    old.write(&pair.b, 50..150);
    pair.b.run("resync", RESUME).ok();
    pair.a.start();
    pair.assert_level(&old);
    assert_mentions(&pair.b.run("revert", &["--yes"]).refused(), "no last whole image");
}
