//! A real node whose authenticated peer lies: the messages of a second real node are edited, lost,
//! doubled, replayed and made up, in every phase.
#![no_main]

use twinvol_fuzz::{Action, Pair, Scene, Settings, Trap};

const MAX_ACTIONS: usize = 24;

libfuzzer_sys::fuzz_target!(|input: (Scene, Settings, bool, Trap, Vec<Action>)| {
    let (scene, settings, meet_first, trap, actions) = input;
    let mut pair = Pair::open(scene.disks(), 2, settings).unwrap();
    pair.act(Action::Connect);
    if meet_first {
        pair.act(Action::Settle);
    }
    pair.act(Action::Trap(trap));
    actions.into_iter().take(MAX_ACTIONS).for_each(|action| pair.act(action));
    pair.run_briefly();
    (0..2).for_each(|side| pair.restart(side));
});
