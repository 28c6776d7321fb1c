//! A copy or a restore of `data/` stops part of the way through a file. Its history is current all
//! the same, so nothing but the data shows that it is no mirror.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use twinvol_rig::{PATIENCE, Pair};

use crate::support::*;

/// A level pair with `b` stopped, and the path of its `blocks`, which has all the data.
fn stopped_with(blocks: u64) -> (Pair, Record, PathBuf) {
    let pair = depot().config("scrub_per_second = '0'").start();
    let record = Record::written(&pair.a, 0..blocks);
    sweep(&pair.b);
    pair.b.stop();
    let path = data_dir(&pair.b).join("blocks");
    (pair, record, path)
}

fn copy_into_place(pair: &Pair) {
    let original = pair.scratch().join("original");
    fs::rename(data_dir(&pair.b), &original).unwrap();
    copy_dir(&original, &data_dir(&pair.b));
    fs::remove_dir_all(original).unwrap();
}

/// As soon as `b` calls itself a whole mirror, it has to be one.
#[track_caller]
fn assert_whole_once_it_says_so(pair: &Pair, record: &Record) {
    pair.b.wait_until("it is whole", PATIENCE, |status| {
        status["state"] == "connected" && status["health"] != "err" && status["lost_blocks"] == 0
    });
    pair.a.kill();
    record.assert_on(&pair.b);
}

fn cut_short(path: &Path, bytes: u64, keeps_its_length: bool) {
    let file = File::options().write(true).open(path).unwrap();
    let length = file.metadata().unwrap().len();
    file.set_len(bytes).unwrap();
    file.set_len(if keeps_its_length { length } else { bytes }).unwrap();
}

#[track_caller]
fn assert_refused_untouched(pair: &Pair, reason: &str) {
    let read = |name| fs::read(data_dir(&pair.b).join(name)).unwrap();
    let before = Vec::from_iter(store_files().map(read));
    pair.b.try_start().expect_err("it passed for a mirror");
    assert_mentions(&pair.b.log_tail(1), reason);
    assert!(store_files().map(read).eq(before), "a file was changed");
}

fn assert_refilled(pair: &Pair, record: &Record) {
    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    pair.b.start();
    assert_whole_once_it_says_so(pair, record);
}

#[test]
fn a_file_that_lacks_much_of_its_data_is_refused_whatever_its_length() {
    let (pair, record, path) = stopped_with(8192);
    let whole = fs::read(&path).unwrap();
    for (keeps_its_length, is_copy) in [(true, false), (false, true), (true, true)] {
        fs::write(&path, &whole).unwrap();
        if is_copy {
            copy_into_place(&pair);
        }
        cut_short(&path, 8 * MIB, keeps_its_length);
        assert_refused_untouched(&pair, "did not finish");
    }
    assert_refilled(&pair, &record);
}

#[test]
fn a_copy_that_stopped_within_the_log_is_refused() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..500);
    wait_for_rest(&pair.b);
    pair.b.stop();
    copy_into_place(&pair);
    cut_short(&data_dir(&pair.b).join("log-twin"), 0, false);
    for keeps_its_length in [true, false] {
        cut_short(&data_dir(&pair.b).join("log"), MIB, keeps_its_length);
        assert_refused_untouched(&pair, "log is damaged");
    }
    assert_refilled(&pair, &record);
}

/// As when `dd` of the whole device, onto one that has been used, stops half way.
#[test]
fn a_stopped_copy_with_other_data_in_place_of_its_log_is_refused() {
    let (pair, _, path) = stopped_with(8192);
    let file = File::options().write(true).open(&path).unwrap();
    file.write_all_at(&vec![0xdd; 24 << 20], 12 * MIB).unwrap();
    drop(file);
    pair.b.try_start().expect_err("it passed for a mirror");
    assert_mentions(&pair.b.log_tail(1), "did not finish");
}

#[test]
fn a_copy_that_lacks_a_few_blocks_gets_them_from_the_peer_unasked() {
    let (pair, mut record, _) = stopped_with(1000);
    pair.b.start();
    pair.wait_for("connected");
    record.write(&pair.a, 1400..1600);
    pair.b.stop();
    copy_into_place(&pair);
    let lacking = [3, 700, 701, 1500].map(|block| record.content(block));
    for path in store_files().map(|name| data_dir(&pair.b).join(name)) {
        let file = File::options().write(true).open(&path).unwrap();
        // Not zeros, but whatever the disk had there before.
        pages(&path, |page| lacking.iter().any(|it| it == page))
            .into_iter()
            .for_each(|offset| file.write_all_at(&[0xdd; 4096], offset).unwrap());
    }
    pair.b.start();
    assert_critical(&pair.a, "WRITES_MAY_BE_LOST");
    pair.a.run("accept", &["--yes"]).ok();
    assert_whole_once_it_says_so(&pair, &record);
    assert_eq!(pair.b.count("repaired_blocks_total"), 4);
}
