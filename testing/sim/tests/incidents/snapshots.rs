//! Snapshots through cuts, decisions, new disks and full ones.

use twinvol_mirror::{
    Act, Answer, Command, CopyId, Export, Problem, Refusal, RequestError, SnapshotStep, State,
};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{CELLS, Layout, Pair, Setup};

use crate::{
    filled_pair, filled_with, heal_until_both_versions_are_whole, image, millis, trim, volume,
};

#[track_caller]
pub(crate) fn take(pair: &mut Pair, side: Side, name: &str) -> CopyId {
    match pair.command(side, Command::Snapshot(name.into())) {
        Ok(Answer::Taken(id)) => id,
        other => panic!("a snapshot is answered with {other:?}"),
    }
}

fn names(pair: &Pair, side: Side) -> Vec<String> {
    pair.snapshots(side).into_iter().map(|it| it.name).collect()
}

fn write_all(pair: &mut Pair, side: Side, blocks: impl IntoIterator<Item = u32>) {
    blocks.into_iter().for_each(|block| _ = pair.write(side, block));
}

fn dirty(pair: &mut Pair, side: Side, newer: CopyId, older: CopyId) -> Vec<usize> {
    let mut cells = Vec::new();
    while cells.len() < pair.layout().cells() {
        let rest = cells.len()..pair.layout().cells();
        let read = pair.start_snapshot_read(side, newer, vec![older], rest);
        cells.extend(pair.wait_for(read).unwrap());
    }
    (0..cells.len() / CELLS).filter(|block| cells[block * CELLS] == 1).collect()
}

fn blocks_sent(pair: &Pair, side: Side) -> u64 {
    pair.status(side).counters.copy_bytes_sent_total / 4096
}

fn logged(pair: &mut Pair, side: Side, wanted: SnapshotStep) -> Vec<String> {
    pair.run_for(millis(300));
    let names = pair.audit_log(side).iter().filter_map(|deed| match &deed.act {
        Act::Snapshot { step, snapshot, .. } if *step == wanted => Some(snapshot.clone()),
        _ => None,
    });
    names.collect()
}

#[test]
fn a_snapshot_amid_both_nodes_writes_is_one_instant_and_copies_nothing() {
    for (seed, side) in (0..8).zip(Side::BOTH.into_iter().cycle()) {
        let mut pair = filled_pair(seed);
        let begin = |pair: &mut Pair, it: u32| pair.begin_write(Side::BOTH[it as usize % 2], it);
        let mut writes = Vec::from_iter((0..8).map(|it| begin(&mut pair, it)));
        let command = pair.start_command(side, Command::Snapshot("mon".into()));
        for block in 8..32 {
            writes.push(begin(&mut pair, block));
            pair.run_for(millis(1) / 5);
            assert!(pair.both_are(State::Connected));
        }
        writes.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
        pair.run_for(millis(50));
        let Some(Ok(Answer::Taken(id))) = pair.take_answer(command) else { panic!("no snapshot") };
        pair.separate();
        assert_eq!(image(&mut pair, A, Export::Copy(id)), image(&mut pair, B, Export::Copy(id)));
        assert_eq!(blocks_sent(&pair, A) + blocks_sent(&pair, B), 0);
    }
}

#[test]
fn of_two_snapshots_that_a_level_pair_is_asked_for_under_one_name_one_is_refused() {
    let mut pair = filled_pair(1);
    let commands = Side::BOTH.map(|side| pair.start_command(side, Command::Snapshot("mon".into())));
    pair.run_for(millis(100));
    let refusals = commands.into_iter().filter_map(|it| pair.take_answer(it).unwrap().err());
    assert_eq!(Vec::from_iter(refusals), [Refusal::SnapshotNameTaken("mon".into())]);
    assert_eq!([names(&pair, A), names(&pair, B)], [["mon"]; 2]);
}

#[test]
fn snapshots_that_are_fetched_share_their_blocks_as_on_the_node_that_took_them() {
    for side in Side::BOTH {
        let mut pair = filled_pair(2);
        let mon = take(&mut pair, side, "mon");
        pair.split_writing(side, &[0, 1, 2], &[]);
        let tue = take(&mut pair, side, "tue");
        write_all(&mut pair, side, [2, 3, 4]);
        trim(&mut pair, side, 5);
        let wed = take(&mut pair, side, "wed");
        write_all(&mut pair, side, [0, 4, 6, 7]);
        pair.heal_until(State::Connected);
        // Tuesday's 0 and 2, and Wednesday's 4. The volume or Monday has all the others.
        assert_eq!(blocks_sent(&pair, side), 3);
        let thu = take(&mut pair, side, "thu");
        pair.empty_disk(side);
        pair.start(side);
        pair.heal_until(State::Connected);
        assert_eq!(blocks_sent(&pair, side.peer()), 11);
        for side in Side::BOTH {
            assert_eq!(dirty(&mut pair, side, tue, mon), [0, 1, 2]);
            assert_eq!(dirty(&mut pair, side, wed, tue), [2, 3, 4, 5]);
            assert_eq!(dirty(&mut pair, side, thu, wed), [0, 4, 6, 7]);
        }
        pair.settle();
    }
}

#[test]
fn both_sides_snapshots_cross_a_divergence_outlast_its_resolve_and_never_regain_a_shared_name() {
    let mut pair = filled_pair(3);
    pair.split_writing(A, &[1, 2], &[2, 3]);
    let taken = Side::BOTH.map(|side| (take(&mut pair, side, "mon"), volume(&mut pair, side)));
    Side::BOTH.into_iter().for_each(|side| write_all(&mut pair, side, [2, 4]));
    heal_until_both_versions_are_whole(&mut pair);
    assert!(Side::BOTH.iter().flat_map(|&side| pair.snapshots(side)).all(|it| it.complete));
    let copy = pair.resolve(B, false).unwrap().unwrap();
    pair.command(A, Command::Release(copy)).unwrap();
    for (side, (id, volume)) in
        Side::BOTH.into_iter().flat_map(|it| taken.each_ref().map(|t| (it, t)))
    {
        assert_eq!(image(&mut pair, side, Export::Copy(*id)), *volume);
    }
    pair.command(B, Command::Release(taken[A].0)).unwrap();
    assert_eq!([names(&pair, A), names(&pair, B)], [["mon~b"]; 2]);
    pair.settle();
}

#[test]
fn a_restored_disk_loses_the_snapshots_that_were_released_and_gets_the_newer_ones() {
    let mut pair = filled_pair(4);
    let old = take(&mut pair, A, "night");
    let backup = pair.back_up(B);
    pair.command(A, Command::Release(old)).unwrap();
    pair.write(A, 1);
    let (new, then) = (take(&mut pair, B, "night"), volume(&mut pair, A));
    pair.write(A, 1);
    pair.restore_by_copying(&backup);
    pair.start(B);
    pair.heal_until(State::Connected);
    pair.separate();
    assert_eq!([names(&pair, A), names(&pair, B)], [["night"]; 2]);
    assert_eq!(image(&mut pair, B, Export::Copy(new)), then);
}

#[test]
fn a_snapshot_that_has_half_arrived_is_read_through_the_peer_and_goes_with_that_disk() {
    let mut pair = filled_pair(5);
    pair.separate();
    let (id, then) = (take(&mut pair, A, "mon"), volume(&mut pair, A));
    write_all(&mut pair, A, 0..8);
    pair.limit_resync(Some(16 << 10));
    pair.heal_link();
    pair.until(|world| world.node(A).unwrap().status().counters.copy_bytes_sent_total > 0);
    pair.limit_resync(Some(0));
    assert_eq!(image(&mut pair, B, Export::Copy(id)), then);
    assert!(pair.both_are(State::Resyncing));
    pair.separate();
    assert_eq!(pair.try_read(B, Export::Copy(id), 7), Err(RequestError::Unavailable));
    pair.empty_disk(A);
    pair.heal_and_settle();
    assert_eq!(
        (names(&pair, B).len(), logged(&mut pair, B, SnapshotStep::Lose)),
        (0, vec!["mon".into()])
    );
}

#[test]
fn a_snapshot_is_whole_only_once_its_last_block_has_arrived() {
    let mut pair = filled_pair(5);
    pair.separate();
    let (id, then) = (take(&mut pair, A, "mon"), volume(&mut pair, A));
    pair.write(A, 3);
    pair.heal_link();
    pair.until(|world| world.node(B).unwrap().snapshots().iter().any(|it| it.complete));
    pair.separate();
    assert_eq!(image(&mut pair, B, Export::Copy(id)), then);
}

/// Of 300 blocks, a divergence copy keeps 100, and three snapshots a different 100 each.
fn with_a_copy_and_three_snapshots(
    reserve_blocks: Option<u32>,
    format: u32,
) -> (Pair, CopyId, [CopyId; 3]) {
    let mut setup = Setup { reserve_blocks, ..Setup::new(6, Layout::dense(300)) };
    setup.config.store.newest_format = format;
    let mut pair = filled_with(setup);
    pair.split_writing(A, &[0], &[1]);
    pair.heal_until(State::Diverged);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    write_all(&mut pair, A, 0..100);
    let snapshots = ["mon", "tue", "wed"].map(|name| {
        let id = take(&mut pair, A, name);
        write_all(&mut pair, A, 0..100);
        id
    });
    pair.run_for(millis(10_000));
    (pair, copy, snapshots)
}

#[test]
fn a_full_disk_gives_up_its_oldest_snapshot_before_a_sale_fails_and_never_a_copy() {
    let (mut pair, copy, [mon, ..]) = with_a_copy_and_three_snapshots(None, twinvol_store::FORMAT);
    let kept = [copy, mon].map(|it| image(&mut pair, A, Export::Copy(it)));
    pair.separate();
    pair.limit_disk(A, Some(0));
    let mut blocks = 100..300;
    while names(&pair, A).len() == 3 {
        pair.write(A, blocks.next().unwrap());
    }
    write_all(&mut pair, A, blocks.by_ref().take(10));
    assert_eq!(logged(&mut pair, A, SnapshotStep::GiveUp), ["mon"]);
    assert_eq!(pair.try_read(A, Export::Copy(mon), 0), Err(RequestError::NoSuchExport));
    pair.power_cycle(A);
    write_all(&mut pair, A, blocks);
    assert_eq!(image(&mut pair, A, Export::Copy(copy)), kept[0]);

    pair.heal_and_settle();
    assert_eq!(image(&mut pair, B, Export::Copy(mon)), kept[1]);
    let again = pair.command(A, Command::Snapshot("mon".into()));
    assert_eq!(again.unwrap_err(), Refusal::SnapshotNameTakenOnPeer("mon".into()));
    pair.check_no_leaks();
}

#[test]
fn a_resync_that_does_not_fit_costs_only_the_snapshots_whose_room_it_needs() {
    // In format 8, each spare cell that the map gives back frees twice the room.
    let sizes = [(7, 190), (8, 204), (8, 220)];
    for (reserve_blocks, (format, end)) in
        [None, Some(0)].into_iter().flat_map(|it| sizes.map(|size| (it, size)))
    {
        let (mut pair, ..) = with_a_copy_and_three_snapshots(reserve_blocks, format);
        pair.split_writing(A, &Vec::from_iter(100..end), &[]);
        pair.limit_disk(B, Some(0));
        pair.run_for(millis(1500));
        pair.heal_until(State::Connected);
        assert_eq!(names(&pair, B), ["tue", "wed"]);
    }
}

/// Q7. The snapshots share their blocks, so together they hold no more than one does.
#[test]
fn a_resync_that_cannot_fit_costs_no_snapshot() {
    let mut pair =
        filled_with(Setup { reserve_blocks: Some(0), ..Setup::new(6, Layout::dense(600)) });
    let all = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];
    all.iter().for_each(|name| _ = take(&mut pair, A, name));
    write_all(&mut pair, A, 0..100);
    pair.run_for(millis(10_000));
    pair.split_writing(A, &Vec::from_iter(100..600), &[]);
    pair.limit_disk(B, Some(0));
    pair.run_for(millis(1500));
    pair.heal_link();
    pair.run_for(millis(20_000));
    assert_ne!(pair.status(B).state, State::Connected, "the resync was not to fit");
    assert_eq!(names(&pair, B), all);
}

/// Q7. The same snapshots, and a restored disk that lacks a copy.
#[test]
fn a_copy_that_cannot_fit_costs_no_snapshot() {
    let mut pair =
        filled_with(Setup { reserve_blocks: Some(0), ..Setup::new(6, Layout::dense(600)) });
    let all = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];
    all.iter().for_each(|name| _ = take(&mut pair, A, name));
    write_all(&mut pair, A, 0..100);
    pair.run_for(millis(10_000));
    let backup = pair.back_up(B);
    pair.split_writing(A, &[0], &Vec::from_iter(100..600));
    heal_until_both_versions_are_whole(&mut pair);
    pair.resolve(A, false).unwrap();
    pair.heal_until(State::Connected);
    pair.separate();
    pair.restore_by_copying(&backup);
    pair.start(B);
    pair.limit_disk(B, Some(50));
    pair.run_for(millis(1500));
    pair.heal_link();
    pair.run_for(millis(20_000));
    assert!(crate::has_problem(&pair, B, Problem::DiskFull), "the copy was not to fit");
    assert_eq!(names(&pair, B), all);
}

/// Q7.
#[test]
fn a_full_disk_keeps_the_snapshots_whose_blocks_a_copy_has_too() {
    let mut pair = filled_with(Setup::new(6, Layout::dense(300)));
    let first = take(&mut pair, A, "mon");
    take(&mut pair, A, "tue");
    // The volume becomes a copy, with all the snapshots' blocks.
    pair.write(A, 0);
    crate::promote(&mut pair, A, first, false).unwrap();
    pair.heal_until(State::Diverged);
    pair.resolve(A, false).unwrap();
    pair.heal_until(State::Connected);
    write_all(&mut pair, A, 1..100);
    pair.run_for(millis(10_000));
    pair.separate();
    pair.limit_disk(A, Some(0));
    assert!((100..300).any(|block| pair.try_write(A, block).is_err()), "the disk was to fill");
    assert_eq!(names(&pair, A), ["mon", "tue"]);
}

/// Q7. The snapshot would make room for what the resync lacks at first, and the peer then sells on.
#[test]
fn a_resync_that_outgrows_the_room_costs_no_snapshot() {
    let mut pair =
        filled_with(Setup { reserve_blocks: Some(0), ..Setup::new(6, Layout::dense(1400)) });
    take(&mut pair, A, "mon");
    write_all(&mut pair, A, 0..400);
    pair.run_for(millis(10_000));
    pair.split_writing(A, &Vec::from_iter(400..700), &[]);
    pair.limit_disk(B, Some(0));
    pair.limit_resync(Some(64 << 10));
    pair.run_for(millis(1500));
    pair.heal_link();
    pair.run_until(millis(20_000), |world| world.snapshots(B).is_empty());
    pair.split_writing(A, &Vec::from_iter(700..1400), &[]);
    pair.limit_resync(None);
    pair.heal_link();
    pair.run_for(millis(20_000));
    assert_ne!(pair.status(B).state, State::Connected, "the resync was not to fit");
    assert_eq!(names(&pair, B), ["mon"], "the snapshot went in vain");
}

/// B's only snapshot holds 400 blocks of 1,400, and A has overwritten `blocks` in a cut.
fn behind_beside_a_snapshot(blocks: std::ops::Range<u32>, by_hash: bool, room: usize) -> Pair {
    let mut pair =
        filled_with(Setup { reserve_blocks: Some(0), ..Setup::new(6, Layout::dense(1400)) });
    take(&mut pair, A, "mon");
    write_all(&mut pair, A, 0..400);
    pair.run_for(millis(10_000));
    let backup = by_hash.then(|| pair.back_up(B));
    pair.write(A, 0);
    pair.split_writing(A, &Vec::from_iter(blocks), &[]);
    if let Some(backup) = backup {
        pair.restore_by_copying(&backup);
        pair.start(B);
    }
    pair.limit_disk(B, Some(room));
    pair.run_for(millis(1500));
    pair.heal_link();
    pair.run_for(millis(20_000));
    pair
}

/// Q7.
#[test]
fn a_resync_by_hash_that_cannot_fit_costs_no_snapshot() {
    let pair = behind_beside_a_snapshot(400..1400, true, 0);
    assert_ne!(pair.status(B).state, State::Connected, "the resync was not to fit");
    assert_eq!(names(&pair, B), ["mon"], "the snapshot went in vain");
}

/// Q7.
#[test]
fn a_resync_that_fits_whatever_the_peer_sells_takes_a_snapshots_room_if_it_needs_that() {
    for by_hash in [false, true] {
        for (blocks, left) in [(0..1400, 0), (400..700, 1)] {
            let pair = behind_beside_a_snapshot(blocks, by_hash, 1100);
            assert_eq!((pair.status(B).state, names(&pair, B).len()), (State::Connected, left));
        }
    }
}

/// Q7.
#[test]
fn a_resync_that_a_small_disk_keeps_its_snapshot_from_goes_on_once_that_is_released() {
    for by_hash in [false, true] {
        let mut pair = behind_beside_a_snapshot(400..750, by_hash, 0);
        assert!(crate::has_problem(&pair, B, Problem::DiskFull));
        let id = pair.snapshots(B)[0].id;
        pair.command(B, Command::Release(id)).unwrap();
        pair.heal_until(State::Connected);
    }
}

/// Q331. In a cut, A takes a snapshot of so many blocks, and overwrites them. B's older one holds 300.
#[test]
fn a_snapshot_that_is_fetched_costs_an_older_one_only_if_it_then_fits() {
    for (blocks, is_diverged, kept) in
        [(1000, false, "mon"), (1000, true, "mon"), (300, false, "tue")]
    {
        let setup = Setup { reserve_blocks: Some(20), ..Setup::new(6, Layout::dense(2400)) };
        let mut pair = Pair::level_with(setup);
        write_all(&mut pair, A, 0..300);
        take(&mut pair, A, "mon");
        write_all(&mut pair, A, 0..300);
        let on_b = Vec::from_iter(is_diverged.then_some(1399));
        pair.split_writing(A, &Vec::from_iter(300..300 + blocks), &on_b);
        take(&mut pair, A, "tue");
        write_all(&mut pair, A, 300..300 + blocks);
        pair.run_for(millis(10_000));
        pair.limit_disk(B, Some(blocks as usize + 60));
        pair.run_for(millis(1500));
        pair.heal_link();
        pair.run_for(millis(20_000));
        assert_eq!(names(&pair, B), [kept], "{blocks} blocks, diverged: {is_diverged}");
        assert!(!crate::has_problem(&pair, B, Problem::DiskFull));
    }
}

/// Q471. After a cut in which only the peer wrote, the same disk gets it.
#[test]
#[should_panic = "the level pair has the snapshot on one disk"]
fn a_snapshot_that_stopped_at_the_reserve_arrives_once_the_pair_is_level() {
    for on_b in [&[][..], &[399]] {
        let setup = Setup { reserve_blocks: Some(700), ..Setup::new(6, Layout::dense(400)) };
        let mut pair = Pair::level_with(setup);
        pair.split_writing(A, &Vec::from_iter(0..150), on_b);
        take(&mut pair, A, "mon");
        write_all(&mut pair, A, 0..150);
        pair.limit_disk(B, Some(900));
        pair.run_for(millis(1500));
        pair.heal_link();
        pair.run_for(millis(5000));
        if !on_b.is_empty() {
            pair.resolve(A, true).unwrap();
        }
        pair.run_for(millis(20_000));
        assert_eq!(pair.status(B).state, State::Connected);
        assert!(!crate::has_problem(&pair, B, Problem::DiskFull));
        let has_it = pair.snapshots(B).iter().any(|it| it.complete);
        assert!(has_it || !on_b.is_empty(), "it does not fit even in a resync");
        assert!(has_it, "the level pair has the snapshot on one disk");
    }
}

/// Q336. The disk could hold two volumes, but nothing more.
#[test]
fn a_resync_that_fits_only_without_a_margin_costs_no_snapshot() {
    let pair = behind_beside_a_snapshot(0..1400, false, 1050);
    assert_eq!(names(&pair, B), ["mon"]);
    assert!(crate::has_problem(&pair, B, Problem::DiskFull));
}

/// Q335. The replica's blocks used to count as the volume's, so it ceased to fit as it arrived.
#[test]
fn a_resync_of_a_thin_volume_ends_once_snapshots_have_gone_for_it() {
    for own in [&[][..], &[0]] {
        let mut pair = Pair::level_with(Setup {
            reserve_blocks: Some(8),
            ..Setup::new(6, Layout::dense(800))
        });
        write_all(&mut pair, A, 0..200);
        for day in ["mon", "tue", "wed", "thu", "fri"] {
            take(&mut pair, A, day);
            write_all(&mut pair, A, 0..200);
        }
        pair.run_for(millis(10_000));
        pair.split_writing(A, &Vec::from_iter(0..800), own);
        pair.limit_disk(B, Some(100));
        pair.run_for(millis(1500));
        pair.heal_link();
        pair.run_for(millis(20_000));
        assert!(names(&pair, B).len() < 5);
        assert_eq!(pair.status(B).missing_blocks, 0, "{:?} are left", names(&pair, B));
    }
}

/// Q207.
#[test]
fn a_snapshot_is_read_without_an_error_as_its_nodes_disk_fails_and_is_replaced() {
    for seed in 0..4 {
        let mut pair = crate::filled_pair(seed);
        let id = take(&mut pair, A, "mon");
        let read_for_a_while = |pair: &mut Pair| {
            for _ in 0..300 {
                let read = pair.start_snapshot_read(A, id, Vec::new(), 0..CELLS);
                pair.wait_for(read).unwrap();
            }
        };
        pair.break_disk(A);
        pair.begin_write(A, 1);
        pair.run_for(millis(1));
        read_for_a_while(&mut pair);
        assert!(pair.attach(A, true));
        read_for_a_while(&mut pair);
    }
}
