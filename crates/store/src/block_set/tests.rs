use std::collections::BTreeSet;

use super::*;

fn random(rng: &mut fastrand::Rng) -> (BlockSet, BTreeSet<u32>) {
    let (mut set, mut model) = (BlockSet::new(), BTreeSet::new());
    for _ in 0..rng.usize(..12) {
        let start = rng.u32(1..3) * CHUNK_BLOCKS - rng.u32(..200);
        let range = start..start + rng.choice([1, 1, 5, 150, 6000]).unwrap();
        if rng.u8(..4) == 0 {
            set.remove_range(range.clone());
            model.retain(|block| !range.contains(block));
        } else {
            set.insert_range(range.clone());
            model.extend(range);
        }
    }
    (set, model)
}

fn assert_same(set: &BlockSet, model: &BTreeSet<u32>) {
    assert_eq!(set.len(), model.len() as u64);
    assert!(set.iter().eq(model.iter().copied()));
    assert!(set.ranges().flatten().eq(model.iter().copied()));
    let gaps = set.ranges().step_by(97).flat_map(|run| [run.start, run.end]);
    for from in gaps.chain([0, CHUNK_BLOCKS - 1, CHUNK_BLOCKS, u32::MAX]) {
        assert_eq!(set.first_from(from), model.range(from..).next().copied());
    }
    let bytes = postcard::to_stdvec(set).unwrap();
    assert!(postcard::from_bytes::<BlockSet>(&bytes).unwrap().iter().eq(set.iter()));
}

#[test]
fn a_long_run_is_saved_in_a_few_bytes_however_it_was_made() {
    let set: BlockSet = (20_000..115_000).collect();
    assert!(postcard::to_stdvec(&set).unwrap().len() < 100);
}

#[test]
fn agrees_with_a_plain_set_across_chunk_edges() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let ((a, model_a), (b, model_b)) = (random(&mut rng), random(&mut rng));
        assert_same(&a.clone().union(&b), &(&model_a | &model_b));
        assert_same(&a.clone().without(&b), &(&model_a - &model_b));
        assert_same(&a.intersection(&b), &(&model_a & &model_b));
        assert_same(&a.intersection(&(0..4 * CHUNK_BLOCKS).into()), &model_a);
        let probe = CHUNK_BLOCKS - rng.u32(..200)..CHUNK_BLOCKS + rng.u32(..2);
        assert_same(&a.within(probe.clone()), &model_a.range(probe.clone()).copied().collect());
        assert_eq!(a.count(probe.clone()), model_a.range(probe.clone()).count() as u64);
        assert_eq!(a.intersects(probe.clone()), model_a.range(probe).next().is_some());
    }
}

/// Lies across the edge of a chunk, and those of several of Roaring's containers.
const BUSY: Range<u32> = CHUNK_BLOCKS - 140_000..CHUNK_BLOCKS + 20_000;

fn scattered(rng: &mut fastrand::Rng, blocks: usize) -> Vec<u32> {
    (0..blocks).map(|_| rng.u32(BUSY)).collect()
}

#[test]
fn long_lists_are_intersected_and_subtracted_as_plain_sets_are() {
    let mut rng = fastrand::Rng::with_seed(7);
    let [a, b] = [6000, 4000].map(|it| BTreeSet::from_iter(scattered(&mut rng, it)));
    let set = |model: &BTreeSet<u32>| BlockSet::from_iter(model.iter().copied());
    for (a, b) in [(&a, &b), (&b, &a), (&a, &a)] {
        assert_same(&set(a).intersection(&set(b)), &(a & b));
        assert_same(&set(a).without(&set(b)), &(a - b));
    }
}

/// Half of them begin just before an edge.
fn some_range(rng: &mut fastrand::Rng, lengths: &[u32]) -> Range<u32> {
    let near_edge = CHUNK_BLOCKS - rng.u32(..3) * 65_536 - rng.u32(..20);
    let start = if rng.bool() { near_edge } else { rng.u32(BUSY) };
    start..start + rng.choice(lengths).unwrap()
}

type Modelled = (BlockSet, BTreeSet<u32>);

fn change_at_random(rng: &mut fastrand::Rng, [(a, of_a), (b, of_b)]: [&mut Modelled; 2]) {
    match rng.u8(..20) {
        0 => (*a, *of_a) = (b.clone(), of_b.clone()),
        1 => (*a, *of_a) = (std::mem::take(a).union(b), &*of_a | of_b),
        2 => (*a, *of_a) = (std::mem::take(a).without(b), &*of_a - of_b),
        3 => (*a, *of_a) = (a.intersection(b), &*of_a & of_b),
        4 => {
            let first = a.take_first(rng.u32(1..300));
            assert_eq!(first.is_empty(), of_a.is_empty());
            first.iter().for_each(|block| assert_eq!(of_a.pop_first(), Some(block)));
        }
        5..9 => {
            let count = rng.choice([10, 10, 8000, 20_000]).unwrap();
            let blocks = scattered(rng, count);
            let set = BlockSet::from_iter(blocks.clone());
            if rng.u8(..3) == 0 {
                a.subtract(&set);
                blocks.iter().for_each(|block| _ = of_a.remove(block));
            } else {
                a.union_with(&set);
                of_a.extend(blocks);
            }
        }
        kind => {
            let (lengths, most): (&[u32], _) =
                if kind < 11 { (&[0, 17, 300, 9000], 3) } else { (&[1, 1, 1, 4, 16], 400) };
            let models = &mut [of_a, of_b][..rng.usize(1..=2)];
            for _ in 0..rng.usize(1..most) {
                let (range, inserts) = (some_range(rng, lengths), rng.bool());
                let edit = if inserts { BlockSet::insert_range } else { BlockSet::remove_range };
                match models.len() {
                    1 => edit(a, range.clone()),
                    _ => BlockSet::edit_both([a, b], range.clone(), edit),
                }
                for model in &mut *models {
                    for block in range.clone() {
                        _ = if inserts { model.insert(block) } else { model.remove(&block) };
                    }
                }
            }
        }
    }
}

#[test]
fn large_sets_that_share_memory_agree_with_plain_sets() {
    let (mut rng, mut patched) = (fastrand::Rng::with_seed(2), 0);
    let mut sets: [Modelled; 3] = Default::default();
    for _ in 0..800 {
        rng.shuffle(&mut sets);
        change_at_random(&mut rng, sets.get_disjoint_mut([0, 1]).unwrap());
        let [(a, of_a), (b, of_b), _] = &mut sets;
        assert_eq!(a == b, of_a == of_b);
        a.share_equal_chunks(b, b);
        patched += usize::from(a.chunks.values().any(|chunk| chunk.is_patched()));
        for (set, model) in &sets {
            assert_same(set, model);
            assert_eq!((set.first(), set.last()), (model.first().copied(), model.last().copied()));
            assert!(set.ranges().is_sorted_by(|a, b| a.end < b.start));
            let probe = some_range(&mut rng, &[1, 25, 3000]);
            let (inside, outside) = probe.clone().partition(|block| model.contains(block));
            assert_same(&set.within(probe.clone()), &inside);
            assert_same(&BlockSet::from(probe.clone()).without(set), &outside);
            assert_eq!(set.count(probe.clone()), inside.len() as u64);
            assert!(probe.filter(|&block| set.contains(block)).eq(inside));
        }
    }
    assert!(patched > 250, "only {patched} steps met a patch");
}

impl BlockSet {
    /// About what these sets take together.
    pub(crate) fn bytes_of<'a>(sets: impl IntoIterator<Item = &'a BlockSet>) -> usize {
        let chunks = sets.into_iter().flat_map(|set| set.chunks.values());
        BTreeMap::from_iter(chunks.flat_map(|chunk| chunk.parts())).values().sum()
    }
}

#[test]
fn a_clone_takes_little_memory_while_few_of_its_blocks_differ() {
    for step in [3, 60] {
        let blocks = |first| (first..2 * CHUNK_BLOCKS).step_by(step);
        let set = BlockSet::from_iter(blocks(0));
        let (mut clone, alone) = (set.clone(), BlockSet::bytes_of([&set]));
        for (count, block) in blocks(0).rev().enumerate() {
            assert!(clone.remove(block));
            if count == 0 {
                assert_eq!(clone.last(), blocks(0).nth_back(1));
            }
            clone.insert(block + 1);
            if count == 1000 {
                assert!(BlockSet::bytes_of([&set, &clone]) < alone + alone / 10);
                assert_eq!(clone.last(), set.last().map(|last| last + 1));
                assert_ne!(clone, set);
            }
        }
        assert!(BlockSet::bytes_of([&clone]) < alone + alone / 10, "the patch is never settled");
        assert_ne!(clone, set);
        assert_same(&set, &blocks(0).collect());
        assert_same(&clone, &blocks(0).map(|block| block + 1).collect());
    }
}

#[test]
fn an_intersection_shares_the_chunks_that_it_takes_whole() {
    let [few, many] = [60, 30].map(|step| BlockSet::from_iter(BUSY.step_by(step)));
    assert_eq!(BlockSet::bytes_of([&few, &many.intersection(&few)]), BlockSet::bytes_of([&few]));
}

#[test]
fn the_solid_parts_of_a_set_are_the_middles_of_its_long_runs() {
    let mut set = BlockSet::from_iter((0..3 * CHUNK_BLOCKS).step_by(3));
    set.insert_range(1000..2 * CHUNK_BLOCKS + 600);
    set.remove(2000);
    let solid = Vec::from_iter(set.solid_parts().ranges());
    assert_eq!(solid, [1024..1536, 2048..2 * CHUNK_BLOCKS + 512]);
    let mut sparse = BlockSet::from_iter((0..CHUNK_BLOCKS).step_by(61));
    sparse.insert_range(5120..5632);
    (70_000..71_000).for_each(|block| sparse.insert(block));
    assert_eq!(Vec::from_iter(sparse.solid_parts().ranges()), [5120..5632, 70_144..70_656]);
}
