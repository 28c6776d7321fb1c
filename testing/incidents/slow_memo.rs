//! A memo's disk that is much slower than the data's holds up every sale.

use std::fs;
use std::time::Duration;

use twinvol_drill::disk::Disk;
use twinvol_rig::{Node, Settings, wait_until};

use crate::support::*;

#[test]
fn init_and_health_say_that_the_memos_disk_is_slow_and_what_to_do() {
    wait_for_turn();
    let fast = tempfile::tempdir_in("/dev/shm").unwrap();
    let [dir, slow, data] = ["a", "slow", "data"].map(|name| fast.path().join(name));
    let disk = Disk::new(&slow).unwrap();
    disk.set_flush_time(Duration::from_millis(10));
    let pair = depot().config("peer_search = '100ms'").dir(twinvol_rig::Side::A, dir).start();
    let advice = "\"the memo is slow\"";
    assert!(crate::runbook::RUNBOOK.contains("# The memo is slow\n"));

    let new = Node::new(Settings { dir: slow.join("new"), ..pair.a.settings.clone() });
    [&new.settings.dir, &data].iter().for_each(|it| fs::create_dir(it).unwrap());
    std::os::unix::fs::symlink(data, data_dir(&new)).unwrap();
    assert_mentions(&new.try_init().stderr, advice);

    pair.b.stop();
    pair.a.move_memo_to(&slow.join("memo"));
    let mut record = Record::default();
    let load = Load::start(&pair.a, &record, 0..100);
    let mut flush = Duration::from_millis(10);
    // On a busy machine even the data's syncs in memory can take that long.
    wait_until("a warning", || {
        flush += Duration::from_micros(20);
        disk.set_flush_time(flush);
        pair.a.status()["findings"].to_string().contains("MEMO_SLOW")
    });
    assert_mentions(&pair.a.status()["findings"].to_string(), "move the memo to a faster disk");
    load.finish(&mut record);
}
