//! Takes the sets of one node of a 4 TiB volume through a divergence. See `run`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use twinvol_store::{BlockSet, CHUNK_BLOCKS, Contents, Mark, Record, Set, SetOp, VersionId};

const VOLUME: VersionId = VersionId(0);
const REPLICA: VersionId = VersionId(1);
const SAVED: [Set; 5] = [
    Set::Unsent,
    Set::Unknown(REPLICA),
    Set::Missing(REPLICA),
    Set::Changed(REPLICA),
    Set::Changed(VOLUME),
];

static HELD: AtomicUsize = AtomicUsize::new(0);

struct Counting;

// SAFETY: it passes every call on.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.fetch_add(layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, at: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(at, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// Callgrind starts a new count here.
#[inline(never)]
#[unsafe(no_mangle)]
fn end_of_stage(what: &str, steps: usize, chunks: usize) {
    println!("{what}\t{}\t{steps}", (HELD.load(Relaxed) * 1024 / chunks) >> 20);
}

/// The set in slices, as it arrives from the peer or from a dump.
fn carried(set: &BlockSet) -> impl Iterator<Item = BlockSet> + use<> {
    let mut left = set.clone();
    std::iter::from_fn(move || (!left.is_empty()).then(|| left.take_front(1)))
        .map(|slice| postcard::from_bytes(&postcard::to_stdvec(&slice).unwrap()).unwrap())
}

fn add(node: &mut Contents, set: Set, blocks: BlockSet) {
    node.apply(&Record::Edit { set, op: SetOp::Union, blocks });
}

fn main() {
    let number = |n| std::env::args().nth(n).unwrap().parse::<usize>().unwrap();
    let (millions, chunks) = (number(1), number(2));
    let (a_side, a_minute) = (millions * 1_000_000 * chunks / 1024, 900_000 * chunks / 1024);
    let stage = |what, steps| end_of_stage(what, steps, chunks);
    let scattered = |seed, count| {
        let mut rng = fastrand::Rng::with_seed(seed);
        (0..count).map(move |_| rng.u32(..chunks as u32 * CHUNK_BLOCKS))
    };

    let mut node = Contents::default();
    node.finish_recovery();
    scattered(1, a_side).for_each(|it| node.mark(VOLUME, it..it + 1, Mark::Alone));
    stage("apart (a write)", a_side);

    let theirs: BlockSet = scattered(2, a_side).collect();
    stage("-", 1);
    node.apply(&Record::Branch(VOLUME));
    for set in [Set::Missing(REPLICA), Set::Unknown(REPLICA)] {
        node.apply(&Record::Combine { set, op: SetOp::Assign, with: Set::Changed(VOLUME) });
    }
    let hear = |node: &mut Contents, blocks: BlockSet| {
        SAVED[1..4].iter().for_each(|&set| add(node, set, blocks.clone()));
    };
    carried(&theirs).for_each(|blocks| hear(&mut node, blocks));
    drop(theirs);
    stage("marks heard (a chunk)", chunks);
    hear(&mut node, scattered(3, a_minute / 60).collect());
    stage("a second's more (a chunk)", chunks);

    let [mut claimed, mut urgent, mut others, mut own] = [const { BlockSet::new() }; 4];
    for blocks in carried(node.set(Set::Missing(REPLICA))) {
        let first = blocks.intersection(node.set(Set::Changed(VOLUME)));
        claimed.union_with(&blocks);
        urgent.union_with(&first);
        others.union_with(&blocks.without(&first));
    }
    stage("claimed (a chunk)", chunks);

    let write_on = |node: &mut Contents, own: &mut BlockSet, seed, count| {
        for (ours, theirs) in scattered(seed, count).zip(scattered(seed + 1, count)) {
            node.mark(VOLUME, ours..ours + 1, Mark::Changed);
            node.mark(REPLICA, theirs..theirs + 1, Mark::Changed);
            own.insert(ours);
            own.insert(theirs);
        }
    };
    write_on(&mut node, &mut own, 4, a_minute);
    stage("a minute of writes (a write)", 2 * a_minute);

    let fetch = |node: &mut Contents, own: &mut BlockSet, seed, count| {
        for block in scattered(seed, count) {
            node.mark(REPLICA, block..block + 1, Mark::Fetched);
            own.insert(block);
        }
    };
    fetch(&mut node, &mut own, 2, a_side);
    stage("half fetched (a block)", a_side);
    write_on(&mut node, &mut own, 6, 10 * a_minute);
    stage("ten minutes more (a write)", 20 * a_minute);
    let unknown = node.set(Set::Unknown(REPLICA));
    black_box(scattered(8, a_minute).filter(|&it| unknown.contains(it)).count());
    stage("looked up (a block)", a_minute);
    black_box(node.set(Set::Changed(VOLUME)).clone().union(&own));
    stage("a switch's union (a chunk)", chunks);
    black_box(node.set(Set::Changed(VOLUME)).intersection(node.set(Set::Changed(REPLICA))));
    stage("the overlap (a chunk)", chunks);

    let mut started = Contents::default();
    started.apply(&Record::Branch(VOLUME));
    for set in SAVED {
        carried(node.set(set)).for_each(|blocks| add(&mut started, set, blocks));
    }
    started.finish_recovery();
    own = carried(&own).fold(BlockSet::new(), |all, slice| all.union(&slice));
    drop((node, claimed, urgent, others));
    stage("dumped and restarted (a chunk)", chunks);
    write_on(&mut started, &mut own, 9, a_minute);
    fetch(&mut started, &mut own, 1, a_minute);
    stage("a minute after that (a write)", 3 * a_minute);
}
