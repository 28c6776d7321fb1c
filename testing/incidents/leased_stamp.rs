//! A busy node leaves the memo's stamp open. No restore may hide behind that, and no crash pass for one.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use twinvol_drill::disk::Health;
use twinvol_rig::Side::B;
use twinvol_rig::{Builder, Node, Pair, wait_until};

use crate::old_disks::{A_WHILE, write_over};
use crate::support::*;

fn quick() -> Builder {
    depot().config("peer_search = '100ms'")
}

/// The name of its word, while the stamp is open.
pub(crate) fn lease(node: &Node) -> Option<String> {
    let stamp = fs::read_to_string(node.settings.dir.join("memo-stamp")).ok()?;
    Some(format!("twinvol-stamp-{}", stamp.split_once(" open")?.1.trim()))
}

fn word(name: &str) -> Option<PathBuf> {
    ["/run/twinvol", "/dev/shm"].iter().map(|it| Path::new(it).join(name)).find(|it| it.exists())
}

/// Sells until the stamp is open, and leaves the node paused. Returns the word.
fn pause_in_a_burst(node: &Node, record: &mut Record) -> PathBuf {
    wait_until("the stamp is open", || {
        node.resume();
        (0..10).for_each(|block| record.write(node, [block]));
        node.pause() && lease(node).is_some()
    });
    word(&lease(node).unwrap()).unwrap()
}

/// As a write does that is torn, or that fails, or that lands late.
fn give_the_memo_a_new_time(node: &Node) {
    let memo = node.settings.dir.join("memo");
    fs::write(&memo, fs::read(&memo).unwrap()).unwrap();
}

#[track_caller]
fn assert_b_sells_alone_and_nothing_is_lost(pair: &Pair, mut record: Record) {
    pair.b.start();
    record.write(&pair.b, 5..15);
    pair.a.start();
    pair.assert_level(&record);
    for list in ["losses", "possible_losses"] {
        assert_eq!(pair.a.status()[list].to_string(), "[]");
    }
}

#[test]
fn a_burst_of_sales_syncs_the_stamp_only_at_its_ends_and_leaves_no_word_behind() {
    let (pair, mut record) = (quick().start(), Record::default());
    let tracer = Tracer::attach(&pair.b, &pair.b.settings.dir.join("memo-stamp"), "fdatasync");
    let (mut client, began) = (pair.b.client(), Instant::now());
    (0..300).for_each(|block| record.try_write(&mut client, [block]).unwrap());
    wait_until("the burst is over", || lease(&pair.b).is_none() && tracer.count("fdatasync(") > 0);
    // A busy machine makes lulls, each of which costs three.
    let most = 3 * (1 + began.elapsed().as_millis() / 250);
    let syncs = tracer.count("fdatasync(") as u128;
    assert!(syncs <= most, "{syncs} syncs, of at most {most}");
    drop(tracer);

    for ends in [|_: &Node| (), Node::stop] {
        let word = pause_in_a_burst(&pair.b, &mut record);
        pair.b.resume();
        ends(&pair.b);
        wait_until("the stamp is closed", || lease(&pair.b).is_none() && !word.exists());
    }
}

#[test]
fn a_backup_of_the_same_burst_is_reported_whatever_has_become_of_the_word() {
    let fates: [fn(&Path, &[u8]); 3] = [
        |_, _| (),
        |word, _| fs::remove_file(word).unwrap(),
        |word, old| fs::write(word, old).unwrap(),
    ];
    // Without the word, a stall and a power loss could have left the same files.
    let findings = ["WRITES_LOST", "WRITES_MAY_BE_LOST", "WRITES_LOST"];
    for (fate, finding) in fates.into_iter().zip(findings) {
        let pair = quick().start();
        let (backup, mut record) = (pair.scratch().join("backup"), Record::written(&pair.b, 0..10));
        let (dir, mut last) = (&pair.b.settings.dir, None);
        pair.a.stop();
        pause_in_a_burst(&pair.b, &mut record);
        copy_dir(dir, &backup);
        // Copying the data takes too long for one burst, but copying the memo does not.
        wait_until("a burst outlasts a backup of the memo", || {
            let word = pause_in_a_burst(&pair.b, &mut record);
            fs::copy(dir.join("memo"), backup.join("memo")).unwrap();
            last = Some((word.clone(), fs::read(&word).unwrap()));
            pause_in_a_burst(&pair.b, &mut record) == word
        });
        pair.b.kill();
        write_over(&backup, dir);
        last.iter().for_each(|(word, old)| fate(word, old));
        pair.b.start();
        assert_critical(&pair.b, "OLD_DISK");
        pair.a.start();
        pair.nodes().iter().for_each(|node| assert_critical(node, finding));
        assert_mentions(&pair.b.log(), "may be a backup");
    }
}

#[test]
fn a_write_of_the_memo_that_lands_late_after_a_kill_in_a_burst_is_no_restore() {
    let pair = quick().start();
    let mut record = Record::written(&pair.b, 0..10);
    pair.a.stop();
    let word = pause_in_a_burst(&pair.b, &mut record);
    pair.b.kill();
    std::thread::sleep(A_WHILE);
    give_the_memo_a_new_time(&pair.b);
    assert_b_sells_alone_and_nothing_is_lost(&pair, record);
    assert!(!word.exists());
}

fn written_at(node: &Node) -> std::time::SystemTime {
    node.settings.dir.join("memo").metadata().unwrap().modified().unwrap()
}

#[test]
fn a_memos_disk_that_stalls_or_fails_in_a_burst_before_a_power_loss_is_no_restore() {
    for health in [Health::Hung, Health::Failing] {
        let pair = Servers::start(quick());
        let mut record = Record::written(&pair.b, 0..10);
        pair.a.stop();
        let mut client = pair.b.client();
        let word = pause_in_a_burst(&pair.b, &mut record);
        let (before, began) = (written_at(&pair.b), Instant::now());
        pair.system_disk(B).set_health(health);
        pair.b.resume();
        // It is the length of the fault.
        while began.elapsed() < A_WHILE + Duration::from_millis(500) {
            record.try_write(&mut client, [20]).unwrap();
        }
        let is_late = written_at(&pair.b) > before + A_WHILE;
        pair.lose_power(&[B], || _ = fs::remove_file(word));
        // Its journal might have reached the disk.
        is_late.then(|| give_the_memo_a_new_time(&pair.b));
        assert_b_sells_alone_and_nothing_is_lost(&pair, record);
    }
}

#[test]
fn a_sale_during_such_a_stall_outlasts_a_kill_and_is_missed_if_the_data_goes_back() {
    let pair = Servers::start(quick());
    let mut record = Record::written(&pair.b, 0..10);
    pair.a.stop();
    let mut client = pair.b.client();
    pause_in_a_burst(&pair.b, &mut record);
    pair.system_disk(B).set_health(Health::HangsAfterFlushes(0));
    pair.b.resume();
    record.try_write(&mut client, [20]).unwrap();
    record.try_write(&mut client, [21]).unwrap();
    let before = pair.data_disk(B).backup();
    client.write(MIB, &vec![1; 1 << 20]).unwrap();
    pair.b.begin_kill();
    pair.system_disk(B).set_health(Health::Working);
    pair.b.kill();
    pair.data_disk(B).restore(before).unwrap();
    pair.b.start();
    assert_critical(&pair.b, "OLD_DISK");
}

#[test]
fn a_save_that_a_power_loss_tears_in_a_burst_is_no_restore() {
    let pair = quick().start();
    let mut record = Record::written(&pair.b, 0..10);
    pair.a.stop();
    wait_until("a save is torn as soon after the last as a node would write it", || {
        let began = Instant::now();
        let word = pause_in_a_burst(&pair.b, &mut record);
        give_the_memo_a_new_time(&pair.b);
        began.elapsed() < Duration::from_millis(700) && fs::remove_file(word).is_ok()
    });
    pair.b.kill();
    std::thread::sleep(A_WHILE);
    assert_b_sells_alone_and_nothing_is_lost(&pair, record);
}

/// A backup of that burst could have left the same files, so the alarm is raised.
#[test]
fn a_write_that_lands_late_just_as_the_power_fails_is_reported_only_as_a_possible_loss() {
    let pair = quick().start();
    let mut record = Record::written(&pair.b, 0..10);
    pair.a.stop();
    let word = pause_in_a_burst(&pair.b, &mut record);
    pair.b.kill();
    std::thread::sleep(A_WHILE);
    give_the_memo_a_new_time(&pair.b);
    fs::remove_file(word).unwrap();
    for _ in 0..2 {
        pair.b.kill();
        pair.b.start();
        assert_critical(&pair.b, "OLD_DISK");
    }
    pair.a.start();
    pair.assert_level(&record);
    pair.nodes().iter().for_each(|node| assert_critical(node, "WRITES_MAY_BE_LOST"));
    assert_eq!(pair.a.status()["losses"].to_string(), "[]");
}

#[test]
fn a_power_loss_in_a_burst_is_no_restore() {
    let pair = Servers::start(quick());
    let mut record = Record::written(&pair.b, 0..10);
    pair.a.stop();
    let word = pause_in_a_burst(&pair.b, &mut record);
    pair.lose_power(&[B], || fs::remove_file(word).unwrap());
    std::thread::sleep(A_WHILE);
    assert_b_sells_alone_and_nothing_is_lost(&pair, record);
}

#[test]
fn a_stamp_or_word_that_is_deleted_under_a_busy_node_is_made_anew() {
    let (pair, mut record) = (quick().start(), Record::default());
    for is_word in [false, true] {
        let old = pause_in_a_burst(&pair.b, &mut record);
        fs::remove_file(if is_word { old } else { pair.b.settings.dir.join("memo-stamp") })
            .unwrap();
        pair.b.resume();
        let load = Load::start(&pair.b, &record, 100..200);
        wait_until("both are back", || lease(&pair.b).is_some_and(|name| word(&name).is_some()));
        load.finish(&mut record);
    }
}
