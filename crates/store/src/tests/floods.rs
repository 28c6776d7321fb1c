//! Large sets on their way in.

use std::time::Duration;

use super::rig::Rig;
use crate::{BlockSet, CHUNK_BLOCKS, Record, Set, SetOp, Tuning};

#[test]
fn no_dump_is_made_until_a_large_set_has_come_in() {
    let mut rig = Rig::new(CHUNK_BLOCKS, Tuning::default());
    let slice = BlockSet::from_iter((0..CHUNK_BLOCKS).step_by(9));
    let mut dumps_after = |slices| {
        for _ in 0..slices {
            assert!(rig.has_room(0));
            rig.store.log(Record::Edit {
                set: Set::Staged,
                op: SetOp::Union,
                blocks: slice.clone(),
            });
            rig.commit();
            rig.pass(Duration::from_millis(5));
        }
        rig.store.totals().dumps
    };
    let dumps = dumps_after(40);
    assert_eq!(dumps_after(60), dumps);
    rig.pass(Duration::from_secs(1));
    rig.write([(0, 1)]);
    rig.pass(Duration::from_secs(1));
    assert_eq!(rig.store.totals().dumps, dumps + 1);
}

#[test]
fn the_commits_of_a_long_dump_follow_it_in_short_frames() {
    let blocks = 32 * CHUNK_BLOCKS;
    let (dump_pause, min_journal_bytes) = (Duration::from_millis(100), 2 << 20);
    let tuning = Tuning { dump_pause, min_journal_bytes, ..Tuning::default() };
    let mut rig = Rig::new(blocks, tuning);
    let add = |rig: &mut Rig, set, blocks| {
        assert!(rig.has_room(0));
        rig.store.log(Record::Edit { set, op: SetOp::Union, blocks });
        rig.commit();
        rig.pass(Duration::from_millis(5));
    };
    for first in (0..blocks / 2).step_by(CHUNK_BLOCKS as usize) {
        let bits = vec![0x55; CHUNK_BLOCKS as usize / 8];
        add(&mut rig, Set::Unsent, BlockSet::from_bits(first, &bits));
    }
    rig.disk.longest_write_blocks = 0;
    let (dumps, mut staged) = (rig.store.totals().dumps, BlockSet::new());
    while rig.store.totals().dumps == dumps {
        let slice = BlockSet::from_iter((staged.last().unwrap_or(0)..).step_by(16).take(6000));
        staged.union_with(&slice);
        add(&mut rig, Set::Staged, slice);
    }
    assert!(staged.bytes() > 1 << 20);
    let longest = rig.disk.longest_write_blocks * crate::BLOCK_BYTES;
    assert!(longest < 3 * rig.tuning.dump_frame_bytes, "{longest} bytes of {}", staged.bytes());
    rig.restart();
    assert_eq!(rig.store.contents().set(Set::Staged), &staged);
}
