//! Two servers, each with a file system on its own partition, sell through a bad day on the fibre.
//! The volume has opted in to merging by itself, so nobody is called out.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use serde_json::Value;
use twinvol_rig::{Node, PATIENCE, Pair, RaiseOnDrop, Side, wait_until};

use crate::support::*;

const FLAPS: usize = 40;
const TABLE: &str = "label: gpt\nstart=1MiB, size=127MiB, name=a\nsize=127MiB, name=b";
const PARTITIONS: [Range<u64>; 2] = [MIB..128 * MIB, 128 * MIB..255 * MIB];

/// How the link comes back, and when it is next cut.
#[derive(Clone, Copy)]
enum Return {
    UntilLevel,
    /// The merge is adopted, and none of its blocks has moved.
    UntilAdopted,
    UntilPartlyCopied,
    /// For a few milliseconds, which end somewhere in the meeting or just after it.
    ForAMoment,
}

struct Till {
    office: Office,
    /// Tickets below this number are confirmed as sold.
    sold: AtomicU32,
    /// Held for each customer, or to keep them away.
    counter: Mutex<()>,
    has_failed: AtomicBool,
}

impl Till {
    /// Any error, in any state of the link, fails the test.
    fn run(&self, closing: &AtomicBool) {
        let _ended = RaiseOnDrop(&self.has_failed);
        while !closing.load(SeqCst) {
            let customer = self.counter.lock().unwrap();
            let sold = self.sold.load(SeqCst);
            self.sold.store(self.office.sell(sold..sold + 5).end, SeqCst);
            // Past the page cache, which would hide a block that the node cannot read.
            let database = format!("if={}", text(&self.office.database()));
            tool("dd", &[&database, "iflag=direct", "bs=1M", "of=/dev/null", "status=none"]);
            drop(customer);
            thread::sleep(Duration::from_millis(10));
        }
    }

    fn wait_for_a_whole_customer(&self) {
        let enough = self.sold.load(SeqCst) + 10;
        wait_until("the till sells", || {
            assert!(!self.has_failed.load(SeqCst), "a till has failed");
            self.sold.load(SeqCst) >= enough
        });
    }

    fn rest(&self) -> MutexGuard<'_, ()> {
        let resting = self.counter.lock().unwrap();
        tool("sync", &["--file-system", text(&self.office.database())]);
        resting
    }
}

fn count(status: &Value, field: &str) -> u64 {
    status[field].as_u64().unwrap()
}

/// Waits for a state, and fails at once if the pair needs an operator instead.
fn reach(node: &Node, what: &str, reached: impl Fn(&Value) -> bool) -> Value {
    node.wait_until(what, PATIENCE, |status| {
        assert_ne!(status["state"], "diverged", "{}", node.run("diff", &[]).stdout);
        reached(status)
    })
}

fn bring_back(pair: &Pair, how: Return, rng: &mut fastrand::Rng) {
    let both_reach = |state| pair.nodes().map(|node| reach(node, state, |s| s["state"] == state));
    match how {
        Return::UntilLevel => {
            pair.limit_resync(RESUME);
            pair.link().heal();
            both_reach("connected");
        }
        Return::UntilAdopted => {
            pair.limit_resync(PAUSE);
            pair.link().heal();
            both_reach("resyncing");
        }
        Return::UntilPartlyCopied => {
            bring_back(pair, Return::UntilAdopted, rng);
            let before = pair.nodes().map(|node| node.count("resync_bytes_received_total"));
            pair.limit_resync(&["--limit", "64KiB"]);
            for (node, before) in pair.nodes().into_iter().zip(before) {
                reach(node, "a batch", |status| {
                    count(status, "resync_bytes_received_total") > before
                        || count(status, "missing_blocks") == 0
                });
            }
        }
        Return::ForAMoment => {
            pair.limit_resync(RESUME);
            pair.link().heal();
            reach(&pair.a, "a link", |status| status["linked"] == true);
            thread::sleep(Duration::from_millis(rng.u64(..10)));
        }
    }
}

/// Returns how many cuts left both nodes in the middle of a merge.
fn flap(pair: &Pair, tills: &[Till; 2]) -> usize {
    use Return::*;
    let (mut rng, mut in_mid_merge) = (fastrand::Rng::with_seed(40), 0);
    let returns = [UntilAdopted, UntilPartlyCopied, UntilLevel, ForAMoment, UntilLevel];
    for (flap, how) in returns.into_iter().cycle().take(FLAPS).enumerate() {
        // Now and then one office has no customer, so the verdict is that only the other wrote.
        let quiet = [Some(Side::B), None, Some(Side::A), None][flap / returns.len() % 4];
        let quiet = quiet.filter(|_| matches!(how, UntilAdopted));
        let resting = quiet.map(|side| tills[side.index()].rest());
        match flap % 3 {
            0 => pair.link().cut_from(Side::BOTH[flap % 2]),
            _ => pair.link().cut(),
        }
        let apart = pair.nodes().map(|node| reach(node, "no link", |s| s["linked"] == false));
        in_mid_merge += usize::from(apart.iter().all(|status| count(status, "missing_blocks") > 0));
        for side in Side::BOTH.into_iter().filter(|&side| Some(side) != quiet) {
            tills[side.index()].wait_for_a_whole_customer();
        }
        bring_back(pair, how, &mut rng);
        if resting.is_some() {
            // Its next customer comes only once the link is gone again.
            pair.separate();
        }
    }
    in_mid_merge
}

#[test]
fn both_sell_through_forty_flaps_and_end_level_with_every_sale_and_no_operator() {
    let pair = depot().cuttable().size_bytes(256 * MIB).config("auto_merge = true").start();
    partition(&pair.a, TABLE);
    let tills = Side::BOTH.map(|side| {
        let office = Office::found(&pair.node(side).uri(), &PARTITIONS[side.index()]);
        let sold = office.sell(0..5).end.into();
        Till { office, sold, counter: Mutex::new(()), has_failed: false.into() }
    });

    let closing = AtomicBool::new(false);
    let in_mid_merge = thread::scope(|scope| {
        let _close = RaiseOnDrop(&closing);
        for till in &tills {
            scope.spawn(|| till.run(&closing));
        }
        let in_mid_merge = flap(&pair, &tills);
        bring_back(&pair, Return::UntilLevel, &mut fastrand::Rng::with_seed(0));
        in_mid_merge
    });
    let sold = tills.map(|till| till.sold.into_inner());
    println!("sold {sold:?}; {in_mid_merge} of {FLAPS} cuts fell in the middle of a merge");
    assert!(in_mid_merge >= FLAPS / 5);

    pair.wait_for("connected");
    pair.a.run("verify", &[]).ok();
    let image = pair.scratch().join("partition.img");
    for node in pair.nodes() {
        assert_eq!(
            divergence_copies(node),
            [] as [Value; 0],
            "somebody would have to release these"
        );
        let volume = FuseFile::new(&[&node.uri().to_string()]);
        for (partition, sold) in PARTITIONS.iter().zip(sold) {
            copy_part(&volume.path(), partition, &image);
            // Both were unmounted, so there is no journal to replay, and no error on record.
            assert_mentions(&tool("dumpe2fs", &["-h", text(&image)]), " clean\n");
            tool("e2fsck", &["-f", "-n", text(&image)]);
            assert_eq!(
                sales_in(&Mount::new(&image).join("sales.db")),
                BTreeSet::from_iter(0..sold)
            );
        }
    }
}
