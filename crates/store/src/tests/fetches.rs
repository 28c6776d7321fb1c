//! What a resync leaves to the clients: the disk's queue, and the last slots.

use super::rig::{Rig, data};
use crate::disk::{File, Op};
use crate::{BLOCK_BYTES, Mark, Room, Tuning, Way};

#[test]
fn a_gentle_read_has_few_blocks_at_the_disk_and_finds_them_all() {
    let mut rig = Rig::new(1 << 12, Tuning::tiny());
    (0..10).for_each(|lot| rig.write((20 * lot..20 * lot + 20).map(|it| (it, it + 1))));
    rig.sweep_all();
    let volume = rig.store.contents().volume();
    let far_apart = Vec::from_iter((0..200).step_by(10));
    let entries = rig.look_up(|map| map.slots_among(volume, &far_apart.iter().copied().collect()));
    rig.store.read_gently(entries, 3);
    let mut most = 0;
    let found = loop {
        rig.poll();
        let bytes = rig.outstanding.iter().map(|it| match it.1 {
            Op::Read { file: File::Blocks, bytes, .. } => bytes,
            _ => 0,
        });
        most = most.max(bytes.sum::<usize>() / BLOCK_BYTES);
        rig.complete(rig.outstanding.len() - 1);
        if let Some((_, found)) = rig.store.finished_reads().pop() {
            break found;
        }
    };
    assert_eq!(most, 3);
    let expected = far_apart.iter().map(|&it| (it, Some(data(it + 1))));
    assert!(found.into_iter().map(|it| (it.number, it.data)).eq(expected));
}

#[test]
fn a_fetch_leaves_the_last_slots_to_the_clients_until_the_file_has_grown() {
    let mut tuning = Tuning { growth_blocks: 64, ..Tuning::tiny() };
    tuning.paging.min_log_blocks = 1024;
    let mut rig = Rig::new(1 << 12, tuning);
    let volume = rig.store.contents().volume();
    let is_growth = |op: &Op| matches!(op, Op::Reserve { file: File::Blocks, .. });
    let mut fetched = 0;
    for _ in 0..1000 {
        if rig.store.room(2) == Room::Yes && rig.store.way_to_fetch(volume, fetched, 2) == Way::Log
        {
            (0..2).for_each(|it| _ = rig.store.write(volume, fetched + it, data(1), Mark::Alone));
            fetched += 2;
        }
        rig.store.ticket();
        rig.poll();
        while let Some(index) = rig.outstanding.iter().position(|it| !is_growth(&it.1)) {
            rig.complete(index);
        }
    }
    assert!(fetched > 0 && rig.outstanding.len() == 1);
    assert_eq!(rig.store.room(16), Room::Yes);
    rig.wait_for(|store| (store.way_to_fetch(volume, fetched, 2) == Way::Log).then_some(()));
}
