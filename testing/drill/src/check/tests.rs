//! Hand-made records: each bad one differs from a good one in a single observation.

use twinvol_load::Tag;

use super::*;
use crate::promise::Promise::{self, *};
use crate::record::*;

const A: Node = 0;
const B: Node = 1;
const BLOCKS: u32 = 1024;
/// What every block holds at the opening.
const OLD: u32 = 1000;

/// Builds a round in which each step begins after the last one ended.
#[derive(Clone)]
struct Story {
    round: Round,
    now: Time,
    generation: u64,
    connection: Connection,
}

fn image(blocks: &[(u32, u32)]) -> Image {
    let mut image = vec![Tag(OLD); BLOCKS as usize * 8];
    for &(block, tag) in blocks {
        image[block as usize * 8..][..8].fill(Tag(tag));
    }
    image
}

fn story() -> Story {
    let opening = Opening { image: image(&[]), ..Opening::default() };
    let round = Round { opening, ..Round::default() };
    let story = Story { round, now: 100, generation: 0, connection: Connection::default() };
    story.says(A, State::Connected).says(B, State::Connected)
}

impl Story {
    fn tick(&mut self) -> (Time, Time) {
        self.now += 10;
        (self.now, self.now + 5)
    }

    fn request(mut self, node: Node, block: u32, action: Action, outcome: Outcome) -> Self {
        let (start, end) = self.tick();
        let connection =
            Connection { id: self.connection.id * 2 + u32::from(node == B), ..self.connection };
        let request = Request {
            node,
            connection,
            sector: block * 8,
            is_trim: false,
            sectors: 8,
            start,
            end,
            action,
            outcome,
        };
        self.round.requests.push(request);
        self
    }

    fn write(self, node: Node, block: u32, tag: u32) -> Self {
        self.request(node, block, Action::Write(Tag(tag)), Outcome::Acknowledged)
    }

    fn trim(self, node: Node, block: u32) -> Self {
        let mut story = self.write(node, block, Tag::ZEROS.0);
        story.round.requests.last_mut().unwrap().is_trim = true;
        story
    }

    fn read(self, node: Node, block: u32, tag: u32) -> Self {
        self.request(node, block, Action::Read(vec![Tag(tag); 8]), Outcome::Acknowledged)
    }

    fn reconnect(mut self) -> Self {
        self.connection = Connection { id: self.connection.id + 1, opened: self.tick().0 };
        self
    }

    /// The request with this index ends only now.
    fn answer(mut self, request: usize) -> Self {
        self.round.requests[request].end = self.tick().1;
        self
    }

    fn says_through_peer(self, node: Node, state: State) -> Self {
        self.says_with(node, state, |sample| (sample.linked, sample.through_peer) = (true, true))
    }

    fn then(mut self, what: What) -> Self {
        let (start, end) = self.tick();
        self.round.events.push(Event { start, end, what });
        self.generation += 1;
        self
    }

    fn says(self, node: Node, state: State) -> Self {
        self.says_with(node, state, |_| ())
    }

    fn says_with(mut self, node: Node, state: State, edit: impl FnOnce(&mut Sample)) -> Self {
        let (start, end) = self.tick();
        let mut sample = Sample {
            node,
            start,
            end,
            state,
            history_digest: Some(self.generation),
            history_len: 1,
            changed_blocks: 100,
            ..Sample::default()
        };
        edit(&mut sample);
        self.round.samples.push(sample);
        self
    }

    fn ends(mut self, ending: Ending) -> Self {
        self.round.ending = ending;
        self
    }

    fn level(self, blocks: &[(u32, u32)]) -> Self {
        self.ends(Ending::Level { images: [image(blocks), image(blocks)], new_copies: vec![] })
    }

    #[track_caller]
    fn breaks(self, promises: &[Promise]) {
        let tally = check(&self.round);
        assert_eq!(tally.broken(), promises, "{tally}");
    }

    #[track_caller]
    fn keeps(self, promise: Promise) {
        assert!(check(&self.round).tested(promise) > 0, "{promise} was not tested");
        self.breaks(&[]);
    }
}

fn both_wrote() -> Story {
    story().then(What::Cut).write(A, 1, 1).write(B, 1, 2).write(A, 2, 3).write(B, 3, 4)
}

#[test]
fn a_mirrored_write_must_be_on_the_peer_at_once() {
    let written = story().write(A, 1, 1);
    written.clone().read(B, 1, 1).says(A, State::Connected).keeps(OnBothNodes);
    written.clone().read(B, 1, OLD).says(A, State::Connected).breaks(&[OnBothNodes]);
    // If the history moved, the write may have been acknowledged alone and copied later.
    let moved = |sample: &mut Sample| sample.history_digest = Some(9);
    written.read(B, 1, OLD).says_with(A, State::Connected, moved).breaks(&[]);
}

#[test]
fn a_reply_before_the_peers_sync_shows_after_a_power_loss() {
    let cut = story().write(A, 1, 1).says(A, State::Connected).then(What::Cut);
    let rebooted = cut.then(What::PowerLoss(B)).then(What::Start(B));
    rebooted.clone().read(B, 1, 1).keeps(OnBothDisks);
    rebooted.read(B, 1, OLD).breaks(&[OnBothDisks]);
}

#[test]
fn a_node_reads_its_own_latest_write() {
    let written = story().then(What::Cut).write(A, 1, 1).write(A, 1, 2);
    written.clone().read(A, 1, 2).read(B, 1, OLD).keeps(ReadsOwnWrites);
    written.clone().read(A, 1, 1).breaks(&[ReadsOwnWrites]);
    written.clone().write(A, 1, 0).read(A, 1, 2).breaks(&[ReadsOwnWrites]);
    written.clone().write(A, 1, 0).write(A, 1, 3).read(A, 1, 0).breaks(&[ReadsOwnWrites]);
    let rebooted = written.then(What::PowerLoss(A)).then(What::Start(A));
    rebooted.read(A, 1, 1).breaks(&[OwnWritesDurable]);
}

#[test]
fn garbage_and_data_from_elsewhere_or_the_future_are_caught() {
    story().read(A, 1, Tag::GARBAGE.0).breaks(&[OnlyWrittenData]);
    story().read(A, 1, 0).breaks(&[OnlyWrittenData]);
    story().write(A, 2, 1).read(A, 1, 1).breaks(&[OnlyWrittenData]);
    story().read(A, 1, 1).write(A, 1, 1).breaks(&[OnlyWrittenData]);
}

#[test]
fn a_write_in_flight_may_land_or_not_but_never_over_a_later_one() {
    let mut lost = story().request(A, 1, Action::Write(Tag(1)), Outcome::Lost).then(What::Kill(A));
    lost.round.requests[0].end = lost.now + 1;
    lost.clone().level(&[(1, 1)]).breaks(&[]);
    lost.clone().level(&[]).breaks(&[]);
    lost.says(B, State::Separated).write(B, 1, 2).level(&[(1, 1)]).breaks(&[NothingLost]);
}

#[test]
fn a_cut_target_serves_the_old_image_or_the_new_but_no_mix() {
    let cut =
        story().then(What::Cut).write(A, 1, 1).write(A, 2, 2).then(What::Heal).then(What::Cut);
    cut.clone().read(B, 2, OLD).read(B, 1, OLD).breaks(&[]);
    cut.clone().read(B, 2, 2).read(B, 1, 1).keeps(NeverAMix);
    cut.read(B, 2, 2).reconnect().read(B, 1, OLD).breaks(&[NeverAMix]);

    // What came over the link binds only the connection that saw it.
    let linked = story().then(What::Cut).write(A, 1, 1).write(A, 2, 2).then(What::Heal);
    let cut = linked.read(B, 2, 2).then(What::Cut);
    cut.clone().reconnect().read(B, 1, OLD).breaks(&[]);
    cut.read(B, 1, OLD).breaks(&[NeverAMix]);
}

#[test]
fn a_returning_node_may_be_stale_only_without_its_peer() {
    let away = story().then(What::Kill(B)).write(A, 1, 1);
    let back = |story: Story, tag| story.then(What::Start(B)).read(B, 1, tag).level(&[(1, 1)]);
    back(away.clone(), 1).keeps(CatchesUpFirst);
    back(away.clone(), OLD).breaks(&[CatchesUpFirst]);
    back(away.then(What::Cut), OLD).breaks(&[]);
}

#[test]
fn a_node_that_wakes_catches_up_too() {
    let woken = story().then(What::Pause(B)).write(A, 1, 1).then(What::Resume(B));
    woken.clone().read(B, 1, 1).level(&[(1, 1)]).keeps(CatchesUpFirst);
    woken.read(B, 1, OLD).level(&[(1, 1)]).breaks(&[CatchesUpFirst]);
}

#[test]
fn a_torn_block_is_caught() {
    let unanswered =
        story().then(What::Kill(A)).request(A, 1, Action::Write(Tag(1)), Outcome::Lost);
    let torn = Action::Read([[Tag(1); 4], [Tag(OLD); 4]].concat());
    unanswered.clone().read(B, 1, 1).keeps(AtomicBlocks);
    unanswered.request(B, 1, torn, Outcome::Acknowledged).breaks(&[AtomicBlocks]);
}

#[test]
fn what_a_connected_node_served_survives_the_peers_power_loss() {
    let mut served = story().write(A, 1, 1).read(A, 1, 1).says(A, State::Connected);
    served.round.requests[0].end = 10_000;
    let rebooted = served.then(What::Cut).then(What::PowerLoss(B)).then(What::Start(B));
    rebooted.clone().read(B, 1, 1).keeps(NoDirtyReads);
    rebooted.read(B, 1, OLD).breaks(&[NoDirtyReads]);

    // A node that was separated in between need not have begun a generation.
    let apart = story().request(B, 1, WRITE, Outcome::Lost).then(What::PowerLoss(B)).answer(0);
    let rebooted = apart.read(A, 1, 1).then(What::PowerLoss(B)).then(What::Start(B));
    let again = |sample: &mut Sample| (sample.history_digest, sample.separations) = (Some(0), 1);
    rebooted.read(B, 1, OLD).says_with(A, State::Connected, again).breaks(&[]);
}

#[test]
fn an_old_disk_is_not_served_once_the_peer_can_be_found() {
    let mut old = story();
    old.round.opening.outdated[B] = Some(image(&[(1, 900)]));
    old.round.opening.disk_replaced = true;
    let away = old.then(What::Kill(B));
    away.clone().then(What::Cut).then(What::Start(B)).read(B, 1, 900).level(&[]).breaks(&[]);
    away.clone().then(What::Start(B)).read(B, 1, 900).level(&[]).breaks(&[CatchesUpFirst]);
    let met = away.clone().then(What::Start(B)).says(B, State::Resyncing).then(What::Cut);
    met.read(B, 1, 900).level(&[]).breaks(&[CatchesUpFirst]);
    away.then(What::Start(B)).level(&[(1, 900)]).breaks(&[NothingLost]);
}

#[test]
fn a_resync_in_the_wrong_direction_or_with_a_lost_mark_is_caught() {
    let healed = story().then(What::Cut).write(A, 1, 1).then(What::Heal);
    healed.clone().level(&[(1, 1)]).keeps(NothingLost);
    healed.clone().level(&[]).breaks(&[NothingLost]);
    let images = [image(&[(1, 1)]), image(&[])];
    healed.ends(Ending::Level { images, new_copies: vec![] }).breaks(&[LevelIsIdentical]);
}

#[test]
fn a_full_copy_for_one_block_is_caught() {
    let healed = story().then(What::Cut).write(A, 1, 1).then(What::Heal).level(&[(1, 1)]);
    let sent =
        |bytes| healed.clone().says_with(A, State::Connected, |s| s.resync_bytes_sent = bytes);
    sent(4096).keeps(CopiesOnlyChanges);
    sent(u64::from(BLOCKS) * 4096).breaks(&[CopiesOnlyChanges]);
}

#[test]
fn divergence_is_required_exactly_when_both_wrote() {
    let diverged = Ending::Diverged { images: [image(&[]), image(&[])] };
    both_wrote().ends(diverged.clone()).keeps(BothWroteDiverges);
    both_wrote().level(&[(1, 2), (2, 3), (3, 4)]).breaks(&[BothWroteDiverges]);
    both_wrote().then(What::Heal).read(A, 3, 4).breaks(&[DivergedKeptApart]);
    story().then(What::Cut).write(A, 1, 1).ends(diverged.clone()).breaks(&[NoFalseDivergence]);
    let rebooted = story().then(What::Kill(B)).write(A, 1, 1).then(What::Start(B)).write(B, 2, 2);
    rebooted.ends(diverged).breaks(&[NoFalseDivergence]);
}

#[test]
fn the_losers_writes_must_be_in_a_copy() {
    let resolved =
        both_wrote().then(What::Heal).then(What::Resolve { loser: Some(B), disconnects: false });
    let ending = |volume: &[(u32, u32)], copy: &[(u32, u32)]| Ending::Level {
        images: [image(volume), image(volume)],
        new_copies: vec![image(copy)],
    };
    let (winners, losers) = ([(1, 1), (2, 3)], [(1, 2), (3, 4)]);
    resolved.clone().ends(ending(&winners, &losers)).keeps(CopyKeepsLoser);
    resolved.clone().ends(ending(&winners, &losers[..1])).breaks(&[CopyKeepsLoser]);
    resolved.ends(ending(&losers, &losers)).breaks(&[NothingLost]);
}

#[test]
fn a_losers_write_is_not_mirrored_because_the_history_ends_as_it_began() {
    let mut old = story();
    old.round.opening.outdated[B] = Some(image(&[]));
    let apart = old.then(What::Cut).write(B, 1, 1).read(A, 1, OLD).then(What::Heal);
    let resolved = apart.then(What::Resolve { loser: Some(B), disconnects: false });
    let level = resolved.says_with(B, State::Connected, |s| s.history_digest = Some(0));
    let keeps = |copy: &[(u32, u32)]| {
        let (images, new_copies) = ([image(&[]), image(&[])], vec![image(copy)]);
        level.clone().ends(Ending::Level { images, new_copies })
    };
    keeps(&[(1, 1)]).keeps(CopyKeepsLoser);
    keeps(&[]).breaks(&[CopyKeepsLoser]);
}

#[test]
fn a_copy_that_changed_is_caught() {
    for (read_on, promise) in [(B, CopyKeepsLoser), (A, CopyOnWinner)] {
        let mut story = story();
        let (expected, found) = (image(&[(1, 2)]), image(&[]));
        let copy = CopyReading { id: "1".into(), read_on, holds_writes_of: B, expected, found };
        story.round.copies.push(copy);
        story.breaks(&[promise]);
    }
}

#[test]
fn a_merge_keeps_both_sides_and_the_winner_where_they_overlap() {
    let images = [image(&[(1, 1), (2, 3)]), image(&[(1, 2), (3, 4)])];
    let diverged = both_wrote().ends(Ending::Diverged { images: images.clone() }).round;
    let right = |merge, blocks: &[(u32, u32)]| {
        aftermath(&diverged, A, merge, true).unwrap().wrong_in(&image(blocks)).is_none()
    };
    assert!(right(true, &[(1, 1), (2, 3), (3, 4)]));
    assert!(!right(true, &[(1, 2), (2, 3), (3, 4)]));
    assert!(!right(true, &[(1, 1), (2, 3)]));
    assert!(right(false, &[(1, 1), (2, 3)]));
    assert!(!right(false, &[(1, 1), (2, 3), (3, 4)]));
    let aftermath = aftermath(&diverged, A, true, false).unwrap();
    assert!(aftermath.copy_owed);
    assert_eq!(aftermath.written, [[8, 16], [8, 24]]);
}

#[test]
fn a_trim_counts_as_a_write_unless_it_may_have_found_a_hole() {
    const HOLE: (u32, u32) = (1, Tag::ZEROS.0);
    let [over_data, over_a_hole] = [story(), story().trim(A, 1).says(A, State::Connected)]
        .map(|story| story.then(What::Cut).write(B, 1, 1).trim(A, 1));
    over_data.clone().level(&[HOLE]).breaks(&[BothWroteDiverges]);
    over_a_hole.clone().level(&[HOLE]).breaks(&[]);

    let shown = |story: &Story| {
        let images = [image(&[HOLE, (2, 2)]), image(&[(1, 1)])];
        let diverged = story.clone().write(A, 2, 2).ends(Ending::Diverged { images }).round;
        aftermath(&diverged, A, true, false).unwrap().written[A].clone()
    };
    assert_eq!((shown(&over_data), shown(&over_a_hole)), (vec![8, 16], vec![16]));

    for (loser, broken) in [(A, CopyKeepsLoser), (B, NothingLost)] {
        let merged = |story: &Story| {
            let resolve = What::Resolve { loser: Some(loser), disconnects: false };
            story.clone().write(A, 2, 2).then(What::Heal).then(resolve).level(&[(1, 1), (2, 2)])
        };
        merged(&over_data).breaks(&[broken]);
        merged(&over_a_hole).breaks(&[]);
    }
}

#[test]
fn a_lying_status_is_caught() {
    let alone = story().then(What::Cut).write(A, 1, 1);
    alone.clone().says(A, State::Separated).keeps(HonestStatus);
    alone.clone().says(A, State::Connected).breaks(&[HonestStatus]);
    alone
        .clone()
        .says_with(A, State::Separated, |s| s.unmirrored_blocks = Some(0))
        .breaks(&[MarksCover]);
    alone.says_with(A, State::Separated, |s| s.changed_blocks = 0).breaks(&[MarksCover]);
    let restarted = story().then(What::Cut).then(What::Kill(A)).then(What::Start(A));
    restarted
        .clone()
        .says_with(A, State::Separated, |s| s.freshness = Freshness::Current)
        .breaks(&[KnowsSeparated]);
    restarted.says(A, State::Connected).breaks(&[KnowsSeparated]);
    story().says_with(A, State::Connected, |s| s.history_len = 5000).breaks(&[HistoryBounded]);
}

fn fails(story: Story, node: Node, action: Action) -> Story {
    story.request(node, 1, action, Outcome::Refused(5))
}

const READ: Action = Action::Read(Vec::new());
const WRITE: Action = Action::Write(Tag(1));

#[test]
fn a_cut_resync_excuses_no_error() {
    let cut_resync = story().then(What::Cut).then(What::Heal).then(What::Cut);
    let mut waited = fails(cut_resync.clone(), B, READ);
    waited.round.requests[0].end += 10_000_000;
    waited.breaks(&[NoUnexplainedErrors]);
    fails(cut_resync, B, WRITE).breaks(&[NoUnexplainedErrors]);
}

#[test]
fn only_a_death_or_the_operator_ends_a_connection() {
    let restarted = story().then(What::Kill(B)).then(What::Start(B));
    restarted.clone().request(B, 1, READ, Outcome::Lost).breaks(&[]);
    restarted.reconnect().request(B, 1, READ, Outcome::Lost).breaks(&[NoUnexplainedErrors]);
    for (disconnects, broken) in [(true, &[][..]), (false, &[NoUnexplainedErrors])] {
        fails(story().then(What::Resolve { loser: Some(B), disconnects }), B, WRITE).breaks(broken);
    }
}

#[test]
fn a_dead_disk_excuses_an_error_only_without_the_peer() {
    let dead = story().then(What::DiskFault(B));
    dead.clone().write(B, 1, 1).keeps(DeadDiskCostsNothing);
    fails(dead.clone(), B, WRITE).breaks(&[DeadDiskCostsNothing]);
    dead.clone().request(B, 1, READ, Outcome::Lost).breaks(&[DeadDiskCostsNothing]);
    let cut = dead.then(What::Cut);
    fails(cut.clone(), B, WRITE).breaks(&[]);
    fails(cut.clone(), A, WRITE).breaks(&[NoUnexplainedErrors]);
    let healed = cut.then(What::Heal).says_through_peer(B, State::Failed);
    fails(healed, B, WRITE).breaks(&[DeadDiskCostsNothing]);
}

#[test]
fn a_dead_disk_that_has_the_memo_too_excuses_refused_writes_and_nothing_else() {
    let dead = story().then(What::OnlyDisk(B)).then(What::DiskFault(B));
    fails(dead.clone(), B, WRITE).breaks(&[]);
    fails(dead.clone(), B, READ).breaks(&[DeadDiskCostsNothing]);
    fails(dead.clone(), A, WRITE).breaks(&[NoUnexplainedErrors]);
    dead.clone().request(B, 1, WRITE, Outcome::Refused(28)).breaks(&[DeadDiskCostsNothing]);
    dead.request(B, 1, WRITE, Outcome::TimedOut).breaks(&[DeadDiskCostsNothing]);

    let mut hung = story().then(What::OnlyDisk(B)).then(What::DiskHang(B));
    fails(hung.clone(), B, WRITE).breaks(&[DeadDiskCostsNothing]);
    hung.now += 5_000_000;
    fails(hung, B, WRITE).breaks(&[]);
}

#[test]
fn an_abandoned_write_never_replaces_a_later_one() {
    let paused = story().then(What::Pause(A)).request(A, 1, WRITE, Outcome::Abandoned);
    paused.clone().then(What::Resume(A)).read(B, 1, 1).breaks(&[]);
    let woken = paused.write(B, 1, 2).then(What::Resume(A));
    woken.clone().read(B, 1, 2).keeps(NoLateWrites);
    woken.read(B, 1, 1).breaks(&[ReadsOwnWrites, NoLateWrites]);
}

#[test]
fn a_write_that_sat_through_a_stall_fails_rather_than_land_late() {
    for (stall, wake) in [(What::Pause(A), What::Resume(A)), (What::DiskHang(A), What::DiskBack(A))]
    {
        let waits = |outcome, rival_block| {
            let mut story = story().then(stall).request(A, 1, WRITE, outcome);
            story.now += 1_000_000;
            story.write(B, rival_block, 2).then(wake).answer(0)
        };
        waits(Outcome::Refused(5), 1).read(B, 1, 2).keeps(NoLateWrites);
        waits(Outcome::Acknowledged, 1).read(B, 1, 1).breaks(&[NoLateWrites]);
        waits(Outcome::Acknowledged, 2).read(B, 1, 1).breaks(&[]);
        assert_eq!(check(&waits(Outcome::Refused(5), 2).round).broken().len(), 1);
    }
}

#[test]
fn writes_that_cross_on_the_link_take_either_order_beside_a_hung_disk_but_not_a_pause() {
    let cross = |stall, wake| {
        let story = story().then(stall).request(A, 1, WRITE, Outcome::Acknowledged);
        let mut story = story.write(B, 1, 2);
        story.now += 1_000_000;
        story.then(wake).answer(0).read(B, 1, 1)
    };
    cross(What::DiskHang(A), What::DiskBack(A)).breaks(&[]);
    cross(What::Pause(A), What::Resume(A)).breaks(&[NoLateWrites]);
}

#[test]
fn a_write_that_crossed_another_does_not_land_once_that_has_been_read() {
    let story = story().then(What::DiskHang(A)).request(A, 1, WRITE, Outcome::Acknowledged);
    let mut story = story.write(B, 1, 2);
    story.now += 1_000_000;
    story.read(B, 1, 2).then(What::DiskBack(A)).answer(0).read(B, 1, 1).breaks(&[NoLateWrites]);
}

#[test]
fn a_connection_that_has_read_a_write_in_flight_may_be_closed_at_the_meeting() {
    let cut = story().request(B, 1, WRITE, Outcome::Lost).then(What::Kill(B)).answer(0);
    let closed = |story: Story| story.request(A, 2, READ, Outcome::Lost);
    closed(cut.clone().read(A, 1, 1).then(What::Start(B))).breaks(&[]);
    // Each of these is closed for nothing.
    let another_block = cut.clone().read(A, 2, OLD).then(What::Start(B));
    let mut long_ago = cut.clone().read(A, 1, 1).then(What::Start(B));
    long_ago.now += 2_000_000;
    let long_ago = long_ago.says(A, State::Connected).read(A, 2, OLD);
    let never_met = cut.read(A, 1, 1);
    let never_in_flight = story().write(B, 1, 1).then(What::Cut).read(A, 1, 1).then(What::Heal);
    let made_again =
        story().write(B, 1, 1).then(What::Cut).answer(0).read(A, 1, 1).then(What::Heal);
    for story in [another_block, long_ago, never_met, never_in_flight, made_again] {
        closed(story).breaks(&[NoUnexplainedErrors]);
    }
}

#[test]
fn a_connection_is_closed_rather_than_see_a_block_go_back() {
    let linked = story().then(What::Cut).write(A, 1, 1).then(What::Heal);
    let cut = linked.clone().read(B, 1, 1).then(What::Cut);
    cut.clone().read(B, 1, 1).keeps(NeverGoesBack);
    cut.clone().read(B, 1, OLD).breaks(&[NeverGoesBack]);
    cut.clone().request(B, 1, READ, Outcome::Lost).reconnect().read(B, 1, OLD).breaks(&[]);
    // Each of these is closed for nothing.
    let never_read = linked.clone().then(What::Cut);
    let never_cut = linked.read(B, 1, 1);
    let never_behind = story().read(B, 1, OLD).then(What::Cut);
    for story in [never_read, never_cut, never_behind] {
        story.request(B, 1, READ, Outcome::Lost).breaks(&[NoUnexplainedErrors]);
    }
}

#[test]
fn only_a_write_that_nobody_was_told_of_may_vanish() {
    let over = |story: Story, tag| {
        let apart = story.then(What::Cut).request(B, 1, WRITE, Outcome::Abandoned);
        let seen = apart.says(B, State::Separated).read(B, 1, 1).then(What::Heal);
        seen.read(B, 1, tag)
    };
    let vanished = over(story().read(B, 1, OLD), OLD);
    vanished.clone().keeps(NeverGoesBack);
    vanished.read(B, 1, 1).breaks(&[NeverGoesBack]);
    // It takes no acknowledged write with it.
    let acknowledged = story().write(A, 1, 7).read(B, 1, 7);
    over(acknowledged.clone(), 7).keeps(NeverGoesBack);
    over(acknowledged, OLD).breaks(&[NeverGoesBack]);
    // The node cannot tell it from a sale that a rollback has hidden, so it may close the connection.
    over(story(), 1).request(B, 1, READ, Outcome::Lost).breaks(&[]);
}

#[test]
fn an_opening_is_refused_only_with_a_reason_and_without_a_disk_or_a_peer() {
    let denied = |mut story: Story, reason: Option<&str>| {
        let (start, end) = story.tick();
        story.round.denials.push(Denial { node: B, start, end, reason: reason.map(Into::into) });
        story
    };
    let dead = story().then(What::DiskFault(B));
    denied(dead.clone().then(What::Cut), Some("no data")).keeps(NoUnexplainedErrors);
    denied(dead.clone().then(What::Cut), None).breaks(&[NoUnexplainedErrors]);
    denied(dead, Some("no data")).breaks(&[NoUnexplainedErrors]);
    denied(story().then(What::Cut), Some("no data")).breaks(&[NoUnexplainedErrors]);
}

#[test]
fn a_write_that_is_applied_twice_goes_back() {
    let racing = story().write(A, 1, 1).write(A, 1, 2).read(A, 1, 1).read(A, 1, 2);
    racing.clone().read(A, 1, 2).answer(0).answer(1).keeps(NeverGoesBack);
    racing.read(A, 1, 1).answer(0).answer(1).breaks(&[NeverGoesBack]);
}

#[test]
fn a_node_that_is_behind_reads_nothing_old_while_linked() {
    let behind = story().then(What::Cut).write(A, 1, 1).then(What::Heal);
    let reads = |tag| {
        let story = behind.clone().says_through_peer(B, State::Resyncing).read(B, 1, tag);
        story.says_through_peer(B, State::Resyncing)
    };
    reads(1).keeps(ReadsThroughPeer);
    reads(OLD).breaks(&[ReadsThroughPeer]);

    // Until the meeting is over, a link does not say where the newest data is.
    let says = |story: Story, state| {
        story.says_with(B, state, |s| (s.linked, s.freshness) = (true, Freshness::Behind))
    };
    let after = |state| says(says(behind.clone(), state).read(B, 1, OLD), State::Resyncing);
    after(State::Separated).breaks(&[]);
    after(State::Resyncing).breaks(&[ReadsThroughPeer]);

    let meeting = behind.says_through_peer(B, State::Separated);
    let ends = |story: Story| story.says_through_peer(B, State::Resyncing);
    ends(meeting.clone().read(B, 1, OLD)).breaks(&[ReadsThroughPeer]);
    ends(meeting.then(What::Cut).read(B, 1, OLD).then(What::Heal)).breaks(&[]);
}

#[test]
fn a_replica_has_every_write_made_with_the_link_up() {
    let linked = both_wrote().then(What::Heal).says(A, State::Diverged);
    let since = linked.now + 6;
    let lost = linked.write(A, 5, 5).then(What::PowerLoss(A));
    let holds = |whole, blocks: &[(u32, u32)]| {
        let (mut story, linked) = (lost.clone(), since..lost.now);
        story.round.replicas.push(ReplicaReading { of: A, linked, whole, found: image(blocks) });
        story
    };
    holds(false, &[(5, 5)]).keeps(ReplicaHasWrites);
    holds(false, &[]).breaks(&[ReplicaHasWrites]);
    holds(true, &[(5, 5)]).breaks(&[ReplicaHasWrites]);
    holds(true, &[(1, 1), (2, 3), (5, 5)]).breaks(&[]);
}
