//! What a start does before the node serves. It waits for each operation, so none may grow with the volume.

use twinvol_mirror::State;
use twinvol_sim::Side::{A, B};
use twinvol_sim::{Layout, Pair, Setup};
use twinvol_store::disk::File;

use crate::millis;

#[test]
fn a_start_leaves_the_space_of_a_half_made_twin_for_later() {
    let mut setup = Setup::new(1, Layout::dense(32));
    setup.config.store.newest_format = 8;
    let mut pair = Pair::unmet(setup);
    let twin = |pair: &twinvol_sim::World| pair.file_blocks(B)[File::MapTwin as usize];
    pair.heal_link();
    pair.until(|world| twin(world) > 0);
    assert_eq!(pair.status(B).store_format, 7);
    pair.cut_link();
    pair.kill_with_all_in_flight(B);
    let before = twin(&pair);

    pair.start(B);
    assert_eq!(twin(&pair), before, "the start has waited to give it back");
    pair.run_for(millis(1000));
    assert_eq!(twin(&pair), 0);
    pair.heal_until(State::Connected);
    pair.until(|world| world.node(B).unwrap().status().store_format == 8);
    pair.write(A, 1);
    pair.settle();
}
