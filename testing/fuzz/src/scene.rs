//! Pairs of disks with a past. They are made by the real nodes, so they follow the format.

use std::sync::LazyLock;

use twinvol_mirror::State;

use crate::pair::new_disk;
use crate::{Action, MemoryDisk, Pair, Settings};

#[derive(arbitrary::Arbitrary, Clone, Copy, Debug)]
pub enum Scene {
    New,
    Level,
    OneWrote,
    BothWrote,
    /// The replica is partial, and the node that is behind has written through its peer.
    HalfResynced,
    /// Each node has a whole replica of the other.
    Diverged,
    /// The loser has switched, and the winner has not heard.
    HalfResolved,
    WithCopy,
    EmptiedDisk,
    OldDisk,
    /// Each node has mirrored writes that the other lacks.
    InFlight,
    WithDoubtCopy,
    /// One node has written as a guest, so it is outdated.
    WasGuest,
}

impl Scene {
    pub fn disks(self) -> [MemoryDisk; 2] {
        static SCENES: LazyLock<[[MemoryDisk; 2]; 13]> = LazyLock::new(play);
        SCENES[self as usize].clone()
    }
}

fn write(pair: &mut Pair, on: bool, blocks: impl Iterator<Item = u8>) {
    for block in blocks {
        pair.act(Action::Write { on, block, blocks: 1, aligned: true });
        pair.act(Action::Wait { milliseconds: 30 });
        pair.act(Action::Settle);
    }
}

fn wait_out_the_lease(pair: &mut Pair) {
    (0..4).for_each(|_| pair.act(Action::Wait { milliseconds: 250 }));
}

fn expect(pair: &Pair, state: State) -> [MemoryDisk; 2] {
    assert_eq!(pair.nodes.each_ref().map(|node| node.state()), [state; 2]);
    pair.disks.clone()
}

fn play() -> [[MemoryDisk; 2]; 13] {
    let new = [new_disk(0, 1), new_disk(1, 2)];
    let mut pair =
        Pair::open(new.clone(), 1, Settings { waits: true, ..Settings::default() }).unwrap();
    pair.run_briefly();
    write(&mut pair, false, (0..30).chain(0..30).step_by(2));
    let level = expect(&pair, State::Connected);

    pair.act(Action::Cut);
    wait_out_the_lease(&mut pair);
    write(&mut pair, false, (4..24).step_by(3));
    pair.act(Action::Zero { on: false, block: 26, length: 9000 });
    let one_wrote = expect(&pair, State::Separated);
    pair.act(Action::PauseResync(true));
    pair.run_briefly();
    write(&mut pair, false, (0..12).step_by(4));
    write(&mut pair, true, (1..12).step_by(4));
    let half_resynced = expect(&pair, State::Resyncing);

    pair.restart(0);
    pair.restart(1);
    wait_out_the_lease(&mut pair);
    write(&mut pair, true, (0..30).step_by(2));
    let both_wrote = expect(&pair, State::Separated);
    pair.run_briefly();
    let diverged = expect(&pair, State::Diverged);

    pair.act(Action::Resolve { on: false, winner: false, merge: false });
    while pair.nodes[1].copies().is_empty() {
        assert!(pair.deliver());
        pair.run_nodes();
    }
    let half_resolved = pair.disks.clone();
    pair.run_briefly();
    write(&mut pair, true, (0..30).step_by(3));
    let with_copy = expect(&pair, State::Connected);
    let emptied = [new_disk(0, 3), with_copy[1].clone()];
    let old = [with_copy[0].clone(), level[1].clone()];

    for on in [false, true] {
        pair.act(Action::Write { on, block: 3, blocks: 2, aligned: true });
    }
    let in_flight = expect(&pair, State::Connected);
    pair.restart(0);
    wait_out_the_lease(&mut pair);
    write(&mut pair, true, 8..9);
    pair.run_briefly();
    assert_eq!(pair.nodes[0].doubt_copies().len(), 1);
    let with_doubt_copy = expect(&pair, State::Connected);

    pair.act(Action::BreakDisk { on: true, full: false });
    write(&mut pair, true, 0..1);
    pair.run_briefly();
    write(&mut pair, true, (0..12).step_by(4));
    assert!(pair.nodes[1].status().serving_through_peer);
    pair.act(Action::Attach { on: true, empty: false });
    let was_guest = pair.disks.clone();
    [
        new,
        level,
        one_wrote,
        both_wrote,
        half_resynced,
        diverged,
        half_resolved,
        with_copy,
        emptied,
        old,
        in_flight,
        with_doubt_copy,
        was_guest,
    ]
}
