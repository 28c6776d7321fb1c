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
