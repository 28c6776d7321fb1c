//! A cut in the middle of a resync leaves the target's volume as it was: old, whole and writable.

use twinvol_rig::Pair;

use crate::support::*;

const BLOCKS: u64 = 3000;
/// Written before the split, and never by `a` after it.
const SPARE: u64 = BLOCKS;

struct HalfWay {
    pair: Pair,
    /// What `b` itself acknowledged before the split.
    old: Record,
    new: Record,
}

/// `a` rewrote everything alone, and `b` has received part of it.
fn half_way() -> HalfWay {
    let pair = depot().cuttable().start();
    let old = Record::written(&pair.b, 0..=SPARE);
    pair.separate();
    let mut new = old.clone();
    new.write(&pair.a, 0..BLOCKS);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    pair.advance_resync(&pair.b);
    HalfWay { pair, old, new }
}

#[test]
fn a_target_that_nobody_used_serves_its_old_volume_and_says_that_it_is_behind() {
    let HalfWay { pair, old, new } = half_way();
    pair.separate();
    for _ in 0..2 {
        assert_eq!(pair.b.status()["freshness"], "behind");
        old.assert_on(&pair.b);
        pair.b.kill();
        pair.b.start();
    }

    pair.limit_resync(RESUME);
    pair.link().heal();
    pair.assert_level(&new);
    assert_eq!(pair.b.status()["freshness"], "current");
    assert!(divergence_copies(&pair.b).is_empty());
}

#[test]
fn one_read_on_the_target_before_the_cut_leaves_every_block_readable() {
    let HalfWay { pair, old, new } = half_way();
    let mut reader = pair.b.client();
    new.try_read(&mut reader, [1500], "the target").unwrap();
    pair.separate();

    old.without(&[1500]).assert_on(&pair.b);
    let data = pair.b.client().read(1500 * BLOCK, 4096).unwrap();
    assert!(data == old.content(1500) || data == new.content(1500));
    // This connection may be closed, but must not see the block go back, which would panic.
    let _ = new.try_read(&mut reader, [1500], "the first connection");

    pair.limit_resync(RESUME);
    pair.link().heal();
    pair.assert_level(&new);
    assert!(divergence_copies(&pair.b).is_empty());
}

#[test]
fn a_target_reads_its_own_writes_after_the_cut_and_they_make_no_divergence() {
    let HalfWay { pair, mut old, mut new } = half_way();
    let own = Record::written(&pair.b, (0..=SPARE).step_by(100));
    old.add(own.clone());
    new.add(own);
    pair.separate();
    for _ in 0..2 {
        old.assert_on(&pair.b);
        new.assert_on(&pair.a);
        pair.b.kill();
        pair.b.start();
    }

    new.write(&pair.a, 50..150);
    pair.limit_resync(RESUME);
    pair.link().heal();
    pair.assert_level(&new);
    assert!(divergence_copies(&pair.b).is_empty());
}

#[test]
fn an_export_on_the_target_is_refused_until_the_resync_is_over() {
    let HalfWay { pair, new, .. } = half_way();
    let image = pair.scratch().join("target.img");
    assert_mentions(&pair.b.run("export", &[text(&image)]).refused(), "become connected");
    assert!(!image.exists());

    pair.limit_resync(RESUME);
    pair.assert_level(&new);
    pair.b.run("export", &[text(&image)]).ok();
}

#[test]
fn writing_on_the_old_volume_is_a_divergence_and_an_operator_decides() {
    let HalfWay { pair, old: mut on_b, new } = half_way();
    pair.separate();
    on_b.write(&pair.b, [SPARE]);
    // A part of a block needs the rest of it.
    pair.b.client().write((SPARE - 1) * BLOCK, &on_b.content(SPARE - 1)[..100]).unwrap();
    on_b.assert_on(&pair.b);

    // `a` has not written since the cut, yet `b` must not become the source.
    pair.limit_resync(RESUME);
    pair.rejoin("diverged");
    new.assert_on(&pair.a);
    on_b.assert_on(&pair.b);

    // Even the wrong choice loses nothing: all that `a` wrote before the resync counts as its own.
    resolve(&pair.a, "b", &[]).ok();
    pair.assert_level(&on_b);
    for node in pair.nodes() {
        let copy = node.copies().pop().unwrap();
        assert_eq!((&copy["node"], &copy["changed_blocks"]), (&"a".into(), &BLOCKS.into()));
        new.assert_in(&mut open_copy(node, &copy), "a's copy");
    }
}

#[test]
fn when_the_source_is_gone_the_partial_replica_has_what_was_acknowledged_on_both_disks() {
    let HalfWay { pair, mut old, new } = half_way();
    let mirrored = Record::written(&pair.a, 4000..4100);
    pair.a.kill();
    pair.b.wait_for("separated");
    old.assert_on(&pair.b);
    old.write(&pair.b, 0..10);
    pair.b.kill();
    pair.b.start();
    old.assert_on(&pair.b);

    let replica = copy_of(&pair.b, "a");
    assert_eq!(replica["partial"], true);
    mirrored.assert_in(&mut open_copy(&pair.b, &replica), "the replica");
    let promote = [copy_id(&replica), "--yes"];
    assert_mentions(&pair.b.run("promote", &promote).refused(), "--force");
    old.assert_on(&pair.b);

    pair.b.run("promote", &[&promote[..], &["--force"]].concat()).ok();
    mirrored.assert_on(&pair.b);
    let mut client = pair.b.client();
    let arrived = (10..BLOCKS).filter(|&block| {
        let data = client.read(block * BLOCK, 4096).unwrap();
        assert!(data == old.content(block) || data == new.content(block), "block {block}");
        data == new.content(block)
    });
    assert!(arrived.count() as u64 >= BLOCKS / 4);
    old.assert_in(&mut open_copy(&pair.b, &copy_of(&pair.b, "b")), "what the volume was");
}

#[test]
fn a_target_can_win_although_the_source_has_overwritten_what_it_never_received() {
    let HalfWay { pair, old: mut on_b, mut new } = half_way();
    let through_the_peer = Record::written(&pair.b, [SPARE]);
    on_b.add(through_the_peer.clone());
    new.add(through_the_peer);
    pair.separate();
    new.write(&pair.a, 0..BLOCKS);
    on_b.write(&pair.b, [SPARE]);
    pair.limit_resync(RESUME);
    pair.rejoin("diverged");

    resolve(&pair.a, "b", &[]).ok();
    pair.assert_level(&on_b);
    for node in pair.nodes() {
        new.assert_in(&mut open_copy(node, &copy_of(node, "a")), "a's copy");
    }
}
