//! An import, with a crash or a power loss after every turn of it, and of the resync that follows.

use std::collections::BTreeSet;

use twinvol_mirror::{Command, DraftStep, Event, Export, Image, Reply, Request};
use twinvol_sim::Side::{self, A, B};
use twinvol_store::BLOCK_BYTES;

use crate::bare::{Depot, SALE};
use crate::millis;

/// A byte for each block.
const OLD: [u8; 8] = [0, SALE, 0, 0, 0, 0, 0, 0];
const NEW: [u8; 8] = [7, 0, 0, 8, 8, 0, 0, 0];

fn read(depot: &mut Depot, side: Side, export: Export) -> Vec<u8> {
    match depot.ask(side, Request::Read { export, offset: 0, length: 8 << 12 }) {
        Reply::Data(parts) => parts.concat().into_iter().step_by(BLOCK_BYTES).collect(),
        other => panic!("{other:?}"),
    }
}

/// The disks after each turn.
fn import(importer: Side, is_level: bool) -> Vec<[crate::bare::MemoryDisk; 2]> {
    let mut depot = Depot::start(Depot::after_a_sale(importer), 2);
    let link_up = |depot: &mut Depot| {
        depot.link += 1;
        depot.nodes.iter_mut().for_each(|it| it.handle(depot.now, Event::LinkDown(depot.link - 1)));
        depot.nodes.iter_mut().for_each(|it| it.handle(depot.now, Event::LinkUp(depot.link)));
    };
    if is_level {
        link_up(&mut depot);
        depot.run(&mut |_, message| Some(message));
    }
    let write = |first, byte, blocks| {
        DraftStep::Write(vec![(first, vec![byte; blocks * BLOCK_BYTES].into())])
    };
    let image = Image { source: "image".into(), bytes: 0, identity: None, in_use: false };
    let steps =
        [write(0, 7, 1), DraftStep::Zero((1..2).into()), write(3, 8, 2), DraftStep::Finish(image)];
    let mut commands =
        [Command::BeginImport].into_iter().chain(steps.map(|it| Command::Draft(1, it)));
    let turn = |turn: u64| {
        if let Some(command) = turn.is_multiple_of(4).then(|| commands.next()).flatten() {
            depot.nodes[importer].handle(depot.now, Event::Command { id: turn, command });
        } else if turn == 25 {
            link_up(&mut depot);
        }
        depot.now += millis(5);
        for side in Side::BOTH {
            depot.turn(side, depot.now, &mut |_, message| Some(message));
        }
        depot.disks.clone()
    };
    (0..70).map(turn).collect()
}

#[test]
fn a_crash_or_a_power_loss_at_any_turn_of_an_import_leaves_the_old_volume_or_the_new_with_a_copy() {
    for (importer, is_level, loses_power) in [(A, true, true), (B, true, false), (B, false, true)] {
        let mut outcomes = BTreeSet::new();
        for mut disks in import(importer, is_level) {
            disks.iter_mut().filter(|_| loses_power).for_each(|it| it.lose_power());
            let mut depot = Depot::start(disks, 3);
            let volume = read(&mut depot, importer, Export::Volume);
            outcomes
                .insert((volume == NEW, read(&mut depot, importer.peer(), Export::Volume) == NEW));
            depot.meet(&mut |_, message| Some(message));
            for side in Side::BOTH {
                assert_eq!(
                    read(&mut depot, side, Export::Volume),
                    if volume == NEW { NEW } else { OLD }
                );
                let copies = depot.nodes[side].copies().into_iter();
                let copies =
                    Vec::from_iter(copies.map(|it| read(&mut depot, side, Export::Copy(it.id))));
                assert_eq!(copies, Vec::from_iter((volume != OLD).then_some(OLD)));
            }
        }
        assert_eq!(Vec::from_iter(outcomes), [(false, false), (true, false), (true, true)]);
    }
}

/// T135.
#[test]
fn an_import_gets_the_room_of_a_snapshot_that_was_released_in_a_cut() {
    let order = |depot: &mut Depot, command| {
        depot.nodes[A].handle(depot.now, Event::Command { id: 9, command });
        depot.run(&mut |_, message| Some(message));
    };
    let fill = |depot: &mut Depot, byte| (0..8).for_each(|block| depot.write(A, block, byte));
    let mut depot = Depot::start(Depot::after_a_sale(A), 2);
    depot.meet(&mut |_, message| Some(message));
    fill(&mut depot, 1);
    order(&mut depot, Command::Snapshot("old".into()));
    fill(&mut depot, 2);
    let mut depot = Depot::start(depot.disks, 3);
    let old = depot.nodes[A].snapshots()[0].id;
    order(&mut depot, Command::Release(old));
    let reserve_bytes = depot.nodes[A].spare_bytes() + (1 << 20);
    depot.nodes[A].handle(depot.now, Event::Space { available_bytes: 1 << 20, reserve_bytes });
    let image = Image { source: "image".into(), bytes: 0, identity: None, in_use: false };
    order(&mut depot, Command::BeginImport);
    let write = DraftStep::Write(vec![(0, vec![7; 4 * BLOCK_BYTES].into())]);
    order(&mut depot, Command::Draft(1, write));
    order(&mut depot, Command::Draft(1, DraftStep::Finish(image)));
    assert_eq!(read(&mut depot, A, Export::Volume), [7, 7, 7, 7, 2, 2, 2, 2]);
}
