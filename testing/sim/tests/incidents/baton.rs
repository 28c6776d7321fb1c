//! Whose backups go on in a cut.

use super::Side::{A, B};
use super::*;

fn gives_backup(pair: &mut Pair, side: Side) -> bool {
    matches!(pair.command(side, Command::Freeze), Ok(Answer::Frozen(_, None)))
}

#[test]
fn a_cut_amid_both_nodes_writes_leaves_backups_to_at_most_one() {
    let mut went_on = 0;
    for (leader, steps) in Side::BOTH.into_iter().flat_map(|it| (0..40).map(move |n| (it, n))) {
        let mut pair = Pair::level(steps);
        pair.write(leader, 0);
        pair.run_for(millis(200));
        let writes = [pair.begin_write(A, 1), pair.begin_write(B, 2)];
        let limit = pair.now() + millis(100);
        (0..steps).for_each(|_| _ = pair.step(limit));
        let last = pair.begin_write(leader, 3);
        pair.separate();
        writes.into_iter().chain([last]).for_each(|it| _ = pair.wait_for(it));
        Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 4));
        let gives = Side::BOTH.map(|side| gives_backup(&mut pair, side));
        assert_ne!(gives, [true, true], "after {steps} steps");
        went_on += u32::from(gives.contains(&true));
    }
    assert!(went_on > 0);
}

#[test]
fn the_only_writers_backups_go_on_from_its_first_answered_write_and_through_flaps() {
    for (seed, writer) in (0..8).zip(Side::BOTH.into_iter().cycle()) {
        for setup in [Setup::new(seed, Layout::dense(32)), exclusive(seed)] {
            let mut pair = Pair::level_with(setup);
            pair.write(writer.peer(), 0);
            pair.leave(writer.peer());
            pair.run_for(millis(200));
            pair.write(writer, 1);
            for _ in 0..3 {
                pair.separate();
                pair.write(writer, 2);
                assert!(gives_backup(&mut pair, writer) && !gives_backup(&mut pair, writer.peer()));
                pair.heal_until_dialled();
                pair.run_for(millis(seed));
            }
        }
    }
}

#[test]
fn a_node_that_has_yet_to_notice_a_cut_gives_no_backup() {
    for source in Side::BOTH {
        let mut level = filled_pair(1);
        level.cut_link();
        assert!(!gives_backup(&mut level, source));

        // It leads, and needs no lease.
        let mut resyncing = paused_resync(1, source);
        resyncing.write(source.peer(), 9);
        assert!(gives_backup(&mut resyncing, source));
        resyncing.cut_link();
        assert!(!gives_backup(&mut resyncing, source));
    }
}
