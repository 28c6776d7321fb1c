//! The other room burns down in the middle of a resync, and the survivor has to do without it.

use std::collections::BTreeSet;

use twinvol_rig::nbd::errno;
use twinvol_rig::{PATIENCE, Side};

use crate::support::*;

#[test]
fn the_survivor_has_a_whole_file_system_and_a_new_peer_can_join() {
    // A node that is behind takes no writes to an exclusive volume.
    let mut pair = depot().cuttable().size_bytes(128 * MIB).config("access = 'shared'").start();
    let office = Office::found(&pair.a.uri(), &(0..127 * MIB));
    let before_the_cut = office.sell(0..100);
    pair.separate();
    office.sell(100..400);
    drop(office);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    pair.advance_resync(&pair.b);
    // Both are outside the file system, and were acknowledged on both disks.
    let through_b = Record::written(&pair.b, [127 * MIB / BLOCK]);
    let through_a = Record::written(&pair.a, [127 * MIB / BLOCK + 1]);

    pair.replace_disk(Side::A);
    assert_eq!(pair.b.wait_for("separated")["freshness"], "behind");
    let image = pair.scratch().join("audit.img");
    assert_eq!(sales_on(&pair.b.uri(), &image), BTreeSet::from_iter(before_the_cut.clone()));
    let since = Office::open(&pair.b.uri()).sell(1000..1050);

    pair.b.run("resync", RESUME).ok();
    pair.a.start();
    pair.assert_level(&through_b);
    pair.b.kill();
    assert_eq!(sales_on(&pair.a.uri(), &image), BTreeSet::from_iter(before_the_cut.chain(since)));

    // What had arrived of the lost disk has reached the new node too.
    let copy = copy_of(&pair.a, "a");
    assert_eq!(copy["partial"], true);
    through_a.assert_in(&mut open_copy(&pair.a, &copy), "the partial replica");
    let options = ["--copy", copy_id(&copy), text(&image), "--overwrite", "--zero-unreadable"];
    assert_mentions(&pair.a.run("export", &options[..4]).refused(), "--zero-unreadable");
    pair.a.run("export", &options).ok();
    through_a.assert_in_image(&image);
}

#[test]
fn an_old_disk_serves_nothing_alone_until_an_operator_accepts_it() {
    let mut pair = depot().cuttable().start();
    let mut old = Record::written(&pair.a, 0..100);
    let backup = back_up(&pair);
    let new = Record::written(&pair.a, 0..100);

    pair.separate();
    restore(&pair.b, &backup);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    assert_eq!(pair.b.status()["outdated"], true);
    new.assert_on(&pair.b);
    // That ends the possible loss of its restored server, and does not take the old disk.
    assert_critical(&pair.b, "WRITES_MAY_BE_LOST");
    pair.b.run("accept", &["--yes"]).ok();
    assert_eq!(pair.b.status()["outdated"], true);
    assert_mentions(&pair.b.run("accept", &["--yes"]).refused(), "reachable");

    pair.replace_disk(Side::A);
    for _ in 0..2 {
        wait_for_problem(&pair.b, "twinvol accept");
        assert_eq!(pair.b.client().read(0, 4096).unwrap_err().errno(), Some(errno::EIO));
        assert_eq!(pair.b.client().write(0, b"sale").unwrap_err().errno(), Some(errno::EIO));
        pair.b.kill();
        pair.b.start();
    }
    // Nor is a new node filled from it.
    pair.a.start();
    pair.a.wait_until("a verdict", PATIENCE, |status| status["rule"] == "no_current_source");
    assert_eq!(wait_for_problem(&pair.a, "twinvol accept")["state"], "joining");

    let accept = format!("twinvol accept {}", text(&pair.b.settings.dir));
    assert!(!on_a_terminal(&accept, "\n").succeeded);
    assert_eq!(pair.b.status()["outdated"], true);
    assert!(on_a_terminal(&accept, "yes\n").succeeded);
    old.assert_on(&pair.b);
    old.write(&pair.b, 50..150);
    pair.assert_level(&old);
    assert_mentions(&pair.b.run("audit", &[]).ok(), " accept ");
    assert_mentions(&pair.b.run("accept", &["--yes"]).refused(), "nothing to accept");
}
