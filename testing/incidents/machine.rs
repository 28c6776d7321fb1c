//! Several pairs on one machine, sharing one budget for their resyncs.

use std::os::unix::fs::{MetadataExt, chown};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use twinvol_rig::{Builder, PATIENCE, Pair};

use crate::support::*;

const PAIRS: usize = 4;
const BLOCKS: u64 = 4096;
const CAP_BYTES_PER_SECOND: u64 = 32 * MIB;

/// A directory on a tmpfs, and pairs whose budget is in it.
fn machine() -> (TempDir, Builder) {
    let run = TempDir::with_prefix_in("twinvol-run-", "/dev/shm").unwrap();
    let budget = format!("machine_budget = '{}/budget'", text(run.path()));
    (run, depot().config(&budget))
}

/// Leaves each pair with a resync to `b`, paused.
fn fall_behind(pairs: &[Pair]) -> Vec<Record> {
    pairs.iter().for_each(|pair| pair.link().cut());
    let write = |pair: &Pair| {
        pair.wait_for("separated");
        let record = Record::written(&pair.a, 0..BLOCKS);
        pair.limit_resync(PAUSE);
        pair.rejoin("resyncing");
        record
    };
    pairs.iter().map(write).collect()
}

#[test]
fn resyncs_keep_to_one_cap_together_and_no_frozen_or_dead_node_holds_up_the_rest() {
    let (_run, builder) = machine();
    let cap = format!("machine_resync_per_second = '{CAP_BYTES_PER_SECOND}'");
    let pairs = [(); PAIRS].map(|()| builder.clone().config(&cap).cuttable().start());

    fall_behind(&pairs);
    let start = Instant::now();
    pairs.iter().for_each(|pair| pair.limit_resync(RESUME));
    pairs.iter().for_each(|pair| pair.wait_for("connected"));
    // Each block is read by one node and written by another. Nodes pay after they have moved a
    // batch, so the last ones are not waited for. A cap for each pair would take a quarter of this.
    let implied = Duration::from_secs(2 * PAIRS as u64 * BLOCKS * BLOCK / CAP_BYTES_PER_SECOND);
    assert!(start.elapsed() >= implied * 3 / 4, "{:?} of {implied:?}", start.elapsed());

    let records = fall_behind(&pairs);
    let [others @ .., killed, frozen] = &pairs;
    pairs.iter().for_each(|pair| pair.limit_resync(RESUME));
    frozen.b.wait_until("a first batch", PATIENCE, |status| status["missing_blocks"] != BLOCKS);
    assert!(frozen.a.pause());
    killed.b.wait_until("a first batch", PATIENCE, |status| status["missing_blocks"] != BLOCKS);
    killed.a.kill();
    others.iter().for_each(|pair| pair.wait_for("connected"));
    for pair in [frozen, killed] {
        assert!(pair.b.count("missing_blocks") > 0, "the fault came after the resync");
    }

    frozen.a.resume();
    killed.a.start();
    for (pair, record) in pairs.iter().zip(&records) {
        pair.assert_level(record);
    }
}

#[test]
fn a_node_that_root_runs_leaves_the_budget_to_the_user_whose_directory_holds_it() {
    let (run, builder) = machine();
    chown(run.path(), Some(NOBODY), Some(NOBODY)).unwrap();
    let pair = builder.init();
    pair.a.start();
    let budget = run.path().join("budget").metadata().unwrap();
    assert_eq!((budget.uid(), budget.mode() & 0o600), (NOBODY, 0o600));
}

#[test]
fn a_file_that_is_no_budget_is_never_written_over() {
    let (run, builder) = machine();
    let pair = builder.dir(twinvol_rig::Side::A, run.path().join("a")).start();
    let (notes, words) = (run.path().join("notes"), "x".repeat(112));
    std::fs::write(&notes, &words).unwrap();
    for other in [text(&notes), "key", "key.next", "data/budget"] {
        let refusal = pair.a.run("set", &[&format!("machine_budget={other}")]).refused();
        assert_mentions(&refusal, "something else");
    }
    pair.a.run("set", &["machine_budget=absent/budget"]).refused();
    pair.a.stop();
    pair.a.configure(&format!("machine_budget = '{}'", text(&notes)));
    pair.a.start();
    pair.assert_level(&Record::written(&pair.a, 0..100));
    assert_eq!(std::fs::read_to_string(&notes).unwrap(), words);
    crate::settings::set(&pair.a, &[&format!("machine_budget={}/budget", text(run.path()))]);
}
