//! The story that twinvol exists for, with a real file system and a real database.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use twinvol_rig::nbd::Uri;

use crate::support::*;

/// A server with the volume mounted, recording sales in SQLite.
struct Office {
    mount: Mount,
    // Declared last, so dropped last.
    _volume: FuseFile,
}

impl Office {
    fn open(uri: &Uri) -> Office {
        let volume = FuseFile::new(&[&uri.to_string()]);
        Office { mount: Mount::new(&volume.path()), _volume: volume }
    }

    /// One durable transaction for each ticket.
    fn sell(&self, tickets: Range<u32>) -> Range<u32> {
        let mut script = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; \
                          CREATE TABLE IF NOT EXISTS sales (ticket INTEGER PRIMARY KEY, fare BLOB);"
            .to_owned();
        script.extend(
            tickets.clone().map(|n| format!("INSERT INTO sales VALUES ({n}, randomblob(300));")),
        );
        tool("sqlite3", &["-bail", text(&self.mount.join("sales.db")), &script]);
        tickets
    }
}

/// What an auditor does: takes an image, checks the file system and the database, lists the sales.
fn audit(uri: &Uri, image: &Path) -> BTreeSet<u32> {
    tool("nbdcopy", &[&uri.to_string(), text(image)]);
    // The file system may have been in use when it was frozen, so its journal is replayed first.
    tool("e2fsck", &["-p", "-E", "journal_only", text(image)]);
    tool("e2fsck", &["-f", "-n", text(image)]);
    sales_in(&Mount::new(image).join("sales.db"))
}

fn sales_in(database: &Path) -> BTreeSet<u32> {
    let database = format!("file:{}", text(database));
    assert_eq!(tool("sqlite3", &[&database, "PRAGMA integrity_check"]), "ok\n");
    let tickets = tool("sqlite3", &[&database, "SELECT ticket FROM sales"]);
    tickets.lines().map(|ticket| ticket.parse().unwrap()).collect()
}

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
        let copy = copy_uri(&node.copies()[0]);
        assert_eq!(audit(&node.uri(), &image), in_volume);
        assert_eq!(audit(&copy, &image), in_copy);

        // The copy can also be mounted where it is, read-only.
        let mounted = Office::open(&copy);
        let database = mounted.mount.join("sales.db?immutable=1");
        assert_eq!(sales_in(&database), in_copy);
    }
}
