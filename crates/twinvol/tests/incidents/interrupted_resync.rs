//! A cut in the middle of a resync: the target never serves a mix of old and new.

use twinvol_rig::Pair;
use twinvol_rig::nbd::errno;

use crate::support::*;

const BLOCKS: u64 = 3000;
/// Written before the split, and never by `a` after it.
const SPARE: u64 = BLOCKS;

struct HalfWay {
    pair: Pair,
    /// What `b` held before the resync: its last whole image.
    old: Record,
    new: Record,
}

/// `a` rewrote everything alone, and `b` has received part of it.
fn half_way() -> HalfWay {
    let pair = depot().cuttable().config("missing_wait = '300ms'").start();
    let old = Record::written(&pair.a, 0..=SPARE);
    pair.separate();
    let mut new = old.clone();
    new.write(&pair.a, 0..BLOCKS);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    pair.advance_resync(&pair.b);
    HalfWay { pair, old, new }
}

#[test]
fn an_unused_target_serves_its_last_whole_image_and_reading_it_changes_nothing() {
    let HalfWay { pair, old, new } = half_way();
    pair.separate();
    assert_eq!(pair.b.status()["serving_whole_image"], true);
    old.assert_on(&pair.b);
    pair.b.kill();
    pair.b.start();
    old.assert_on(&pair.b);

    pair.limit_resync(RESUME);
    pair.link().heal();
    pair.assert_level(&new);
    assert_eq!(pair.b.status()["has_whole_image"], false);
    assert!(pair.b.copies().is_empty());
}

#[test]
fn an_export_on_the_target_is_refused_until_the_resync_is_over() {
    let HalfWay { pair, new, .. } = half_way();
    let image = pair.scratch().join("target.img");
    assert_mentions(&pair.b.run("export", &[text(&image)]).refused(), "says connected");
    assert!(!image.exists());

    pair.limit_resync(RESUME);
    pair.assert_level(&new);
    pair.b.run("export", &[text(&image)]).ok();
}

#[test]
fn writing_on_the_last_whole_image_forks_and_an_operator_decides() {
    let HalfWay { pair, old: mut forked, new } = half_way();
    pair.separate();
    forked.write(&pair.b, [SPARE]);
    forked.assert_on(&pair.b);

    // `a` has not written since the cut, yet `b` must not become the source.
    pair.limit_resync(RESUME);
    pair.rejoin("diverged");
    new.assert_on(&pair.a);
    forked.assert_on(&pair.b);

    // Even the wrong choice loses nothing: all that `a` wrote before the resync counts as its own.
    resolve(&pair.a, "b", &[]).ok();
    pair.assert_level(&forked);
    for node in pair.nodes() {
        let copy = node.copies().pop().unwrap();
        assert_eq!((&copy["node"], &copy["changed_blocks"]), (&"a".into(), &BLOCKS.into()));
        new.assert_in(&mut open_copy(node, &copy), "a's copy");
    }
}

#[test]
fn a_used_target_stays_on_the_new_data_and_gives_eio_for_what_it_lacks() {
    let HalfWay { pair, mut new, .. } = half_way();
    new.write(&pair.b, [SPARE]);
    pair.separate();
    assert_eq!(pair.b.status()["serving_whole_image"], false);

    // Each block is either new or an error; `try_read` panics on an old one.
    let mut client = pair.b.client();
    let samples = (0..BLOCKS).step_by(300).chain([BLOCKS - 1]);
    let outcomes = samples.map(|block| (block, new.try_read(&mut client, [block], "the target")));
    let (held, lacked): (Vec<_>, Vec<_>) = outcomes.partition(|(_, outcome)| outcome.is_ok());
    assert!(!held.is_empty() && !lacked.is_empty(), "held {held:?}, lacked {lacked:?}");
    for (_, outcome) in &lacked {
        assert_eq!(outcome.as_ref().unwrap_err().errno(), Some(errno::EIO));
    }

    // A whole block can be written without its old content; a part of one cannot.
    let block = lacked[0].0;
    assert_eq!(client.write(block * BLOCK, b"part").unwrap_err().errno(), Some(errno::EIO));
    new.write(&pair.b, [block]);
    new.try_read(&mut client, [block, SPARE], "the target").unwrap();

    pair.limit_resync(RESUME);
    pair.link().heal();
    pair.assert_level(&new);
}

#[test]
fn when_the_source_is_gone_for_good_revert_goes_back_and_keeps_what_is_set_aside() {
    let HalfWay { pair, mut old, mut new } = half_way();
    new.write(&pair.b, [SPARE]);
    assert_mentions(&pair.b.run("revert", &["--yes"]).refused(), "reachable");

    pair.a.kill();
    pair.b.wait_for("separated");
    pair.b.run("revert", &["--yes"]).ok();
    old.assert_on(&pair.b);
    old.write(&pair.b, 0..10);

    pair.b.kill();
    pair.b.start();
    old.assert_on(&pair.b);
    let mut set_aside = open_copy(&pair.b, &pair.b.copies()[0]);
    new.try_read(&mut set_aside, [SPARE], "what was set aside").unwrap();
}

#[test]
fn a_winner_that_cannot_be_made_whole_needs_force() {
    let HalfWay { pair, mut new, .. } = half_way();
    let mut on_b = new.clone();
    on_b.write(&pair.b, [SPARE]);
    pair.separate();
    // `a` overwrites blocks that `b` never received, so that version of them is gone.
    new.write(&pair.a, 0..BLOCKS);
    on_b.write(&pair.b, [SPARE]);
    pair.limit_resync(RESUME);
    pair.rejoin("diverged");

    assert_mentions(&resolve(&pair.a, "b", &[]).refused(), "--force");
    resolve(&pair.a, "b", &["--force"]).ok();
    pair.assert_level(&on_b.part(SPARE..SPARE + 1));
    let mut client = pair.b.client();
    for block in 0..BLOCKS {
        let data = client.read(block * BLOCK, 4096).unwrap();
        assert!(data == on_b.content(block) || data == new.content(block), "block {block}");
    }
    new.part(0..BLOCKS).assert_in(&mut open_copy(&pair.b, &pair.b.copies()[0]), "a's copy");
}
