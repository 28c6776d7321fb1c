//! The story that twinvol exists for, with a real file system and a real database.

use std::collections::BTreeSet;

use crate::support::*;

#[test]
fn every_ticket_sold_on_either_side_of_a_cut_is_in_the_volume_or_the_copy() {
    let pair = depot().cuttable().start();
    Mount::format(&FuseFile::new(&[&pair.a.uri().to_string()]).path());
    let office_a = Office::open(&pair.a.uri());
    let before = office_a.sell(0..200);

    // A digger finds the fibre. The first office just goes on; the second takes over its half of
    // the station from a file system that was never unmounted.
    pair.link().cut();
    let during_on_a = office_a.sell(1000..1200);
    pair.b.wait_until("no link", twinvol_rig::PATIENCE, |status| status["linked"] == false);
    let office_b = Office::open(&pair.b.uri());
    let during_on_b = office_b.sell(2000..2200);

    pair.rejoin("diverged");
    let held_on_a = office_a.sell(1200..1250);
    let held_on_b = office_b.sell(2200..2250);

    assert_mentions(&resolve(&pair.a, "a", &[]).refused(), "client");
    drop(office_b);
    pair.b.wait_until("no clients", twinvol_rig::PATIENCE, |status| status["clients"] == 0);
    resolve(&pair.a, "a", &[]).ok();
    let after = office_a.sell(3000..3100);
    drop(office_a);
    pair.wait_for("connected");
    pair.a.run("verify", &[]).ok();

    let in_volume =
        BTreeSet::from_iter([before.clone(), during_on_a, held_on_a, after].into_iter().flatten());
    let in_copy = BTreeSet::from_iter([before, during_on_b, held_on_b].into_iter().flatten());
    let image = pair.scratch().join("audit.img");
    for node in pair.nodes() {
        let copy = copy_uri(&divergence_copies(node)[0]);
        assert_eq!(sales_on(&node.read_only_uri(), &image), in_volume);
        assert_eq!(sales_on(&copy, &image), in_copy);

        // The copy can also be mounted where it is, read-only.
        let mounted = Office::open(&copy);
        let database = mounted.mount.join("sales.db?immutable=1");
        assert_eq!(sales_in(&database), in_copy);
    }
}
