//! A volume of 4 TiB with little data, where one page of the map spans most of the blocks.

use super::rig::Rig;
use crate::{Mark, Record, Tuning, lookups};

#[test]
fn a_walk_after_a_long_trim_goes_by_entries() {
    let mut rig = Rig::new(1 << 30, Tuning::default());
    rig.write([(0, 1), (1 << 20, 2), (1 << 24, 3)]);
    rig.sweep_all();
    let volume = rig.store.contents().volume();
    rig.store.log(Record::Zero {
        version: volume,
        blocks: (1..1 << 24).into(),
        mark: Mark::Common,
    });
    rig.commit();
    rig.restart();
    let before = lookups();
    let slice = rig.look_up(|map| map.slice(volume, 1, 1000));
    assert_eq!(Vec::from_iter(slice.entries.iter().map(|it| it.0)), [1 << 24]);
    assert!(lookups() - before < 100, "{} lookups", lookups() - before);
}
