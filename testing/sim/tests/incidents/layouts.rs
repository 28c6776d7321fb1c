//! A layout that no memo has noted, as when an earlier release did not know it, is found in the store.

use std::time::Duration;

use twinvol_mirror::{Access, Export, Offline};
use twinvol_sim::Side::A;
use twinvol_store::disk::Disk;
use twinvol_store::{BLOCK_BYTES, Mark, Tuning};

use crate::bare::{Depot, MemoryDisk};
use crate::millis;

const HEADER: &[u8] = b"LUKS\xba\xbe\0\x02";

/// No node sees this write.
fn format_in_the_store(disk: &mut MemoryDisk) {
    let mut store = twinvol_store::recover(disk).unwrap().start(disk, Tuning::tiny()).unwrap();
    let (volume, mut now) = (store.contents().volume(), Duration::ZERO);
    // The second commit shows that the first is not torn.
    for (block, start) in [(0, HEADER), (2, &b"later"[..])] {
        let mut data = start.to_vec();
        data.resize(BLOCK_BYTES, 0);
        store.write(volume, block, data.into(), Mark::Alone);
        store.demand_commit();
        for _ in 0..1000 {
            now += millis(5);
            for (id, op) in Vec::from_iter(store.poll(now)) {
                store.complete(now, id, disk.run(op));
            }
        }
    }
}

fn assert_starts_as_exclusive(is_damaged: bool) {
    let mut disks = Depot::after_a_sale(A);
    format_in_the_store(&mut disks[A]);
    if is_damaged {
        disks[A].damage_each(HEADER);
    }
    let (disk, mut unreadable) = (&mut disks[A].clone(), 0);
    let mut count = |_, data: Option<&[u8]>| {
        unreadable += usize::from(data.is_none());
        Ok(())
    };
    Offline::open(disk).unwrap().read_all(disk, Export::Volume, &mut count).unwrap();
    assert_eq!(unreadable, usize::from(is_damaged));

    let access = Depot::start(disks, 2).nodes[A].status().access;
    assert_eq!(access, Access::Exclusive, "the layout is overlooked");
}

#[test]
fn a_layout_that_no_memo_has_noted_is_found_in_the_store() {
    assert_starts_as_exclusive(false);
}

/// Q6's rest.
#[test]
#[should_panic(expected = "the layout is overlooked")]
fn an_unreadable_first_block_hides_no_layout() {
    assert_starts_as_exclusive(true);
}
