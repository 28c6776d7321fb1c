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
