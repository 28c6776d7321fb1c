//! Every way to tear or to change a short log. Real processes are in `tests/incidents/audit.rs`.

use std::fs;

use tempfile::TempDir;
use twinvol_mirror::{Deed, Identity, LinkLoss, Rule};

use super::writer::{Job, Log, Progress};
use super::*;

struct Scene {
    _directory: TempDir,
    log: Log,
    /// The store's view: two entries synced, and three deeds that it has not heard of since.
    witness: Witness,
    whole: Vec<u8>,
}

fn deed(number: u64) -> Deed {
    Deed { unix_millis: 1000, act: Act::Level { moved_blocks: number } }
}

fn scene() -> Scene {
    let directory = TempDir::new().unwrap();
    let identity = Identity { volume: "v".into(), node: "a".into(), size_bytes: 4096 };
    let mut log = Log::new(directory.path().join("log"), identity, Anchor::default());
    log.write(&[deed(1), deed(2)], true).unwrap();
    // Two are alike, and both must be logged.
    let witness = Witness { anchor: log.anchor, deeds: vec![deed(3), deed(3), deed(4)] };
    log.write(&witness.deeds, false).unwrap();
    let whole = fs::read(&log.path).unwrap();
    Scene { _directory: directory, log, witness, whole }
}

impl Scene {
    fn audit(&self, contents: &[u8], pin: Option<Hash>) -> Audit {
        fs::write(&self.log.path, contents).unwrap();
        Audit::of(&self.log.path, Some(self.witness.clone()), pin).unwrap()
    }

    fn restart(&mut self) -> Audit {
        self.log.anchor = self.witness.anchor;
        self.log.write(&self.witness.deeds, true).unwrap();
        let witness = Witness { anchor: self.log.anchor, deeds: Vec::new() };
        Audit::of(&self.log.path, Some(witness), None).unwrap()
    }

    fn synced(&self) -> usize {
        self.witness.anchor.bytes.try_into().unwrap()
    }
}

fn moved(audit: &Audit) -> Vec<u64> {
    let facts = audit.entries.iter().map(|entry| &entry.event.facts);
    facts.filter_map(|facts| facts.get("moved_blocks")?.as_u64()).collect()
}

#[test]
fn a_tail_torn_anywhere_is_no_fault_and_each_deed_ends_up_there_once() {
    let mut scene = scene();
    for at in (scene.synced()..=scene.whole.len()).step_by(7) {
        let mut holed = scene.whole.clone();
        holed[at..].iter_mut().take(50).for_each(|byte| *byte = 0);
        for torn in [scene.whole[..at].to_vec(), holed] {
            let before = scene.audit(&torn, None);
            assert!(before.intact, "{before:?}");
            assert_eq!(before.entries.len() + before.waiting.len(), 5);
            let after = scene.restart();
            assert!(after.intact && after.torn_bytes == 0, "{after:?}");
            assert_eq!(moved(&after), [1, 2, 3, 3, 4]);
            let notes = after.entries.iter().filter(|entry| entry.event.name == "torn").count();
            assert_eq!(notes, usize::from(before.torn_bytes > 0));
        }
    }
}

#[test]
fn any_byte_changed_is_a_fault() {
    let scene = scene();
    // Without its last newline the last line is, to all appearances, torn.
    for at in 0..scene.whole.len() - 1 {
        let mut changed = scene.whole.clone();
        changed[at] ^= 1;
        assert!(!scene.audit(&changed, None).intact, "byte {at}");
        changed[at] = 0;
        assert!(at >= scene.synced() || !scene.audit(&changed, None).intact, "zero at {at}");
    }
}

#[test]
fn a_log_cut_short_of_the_anchor_is_a_fault_that_a_restart_records() {
    let mut scene = scene();
    for length in (0..scene.synced()).step_by(11) {
        let short = scene.whole[..length].to_vec();
        assert!(!scene.audit(&short, None).intact);
        let after = scene.restart();
        assert!(after.faults.last().unwrap().contains("should have had 2 entries"), "{after:?}");
        assert!(moved(&after).ends_with(&[3, 3, 4]));
        assert!(fs::read(&scene.log.path).unwrap().starts_with(&short), "evidence is kept");
    }
}

#[test]
fn a_pin_shows_a_log_that_was_rewritten_along_with_the_store() {
    let mut scene = scene();
    let pin = hex::FromHex::from_hex(scene.audit(&scene.whole, None).head).ok();
    assert_eq!(scene.audit(&scene.whole, pin).pinned_entry, Some(5));

    fs::remove_file(&scene.log.path).unwrap();
    scene.witness = Witness { anchor: Anchor::default(), deeds: (0..9).map(deed).collect() };
    assert!(scene.restart().intact);
    assert!(!Audit::of(&scene.log.path, None, pin).unwrap().intact);
}

#[test]
fn after_an_attach_the_old_stores_deeds_and_the_new_ones_are_each_there_once() {
    // The same files, which know of 3, 3 and 4 but not that they were logged; or empty ones.
    for is_same_store in [true, false] {
        let Scene { _directory, mut log, witness, .. } = scene();
        log.write(&witness.deeds, true).unwrap();
        let Witness { anchor, mut deeds } =
            if is_same_store { witness } else { Witness::default() };
        deeds.push(Deed { unix_millis: 2000, act: Act::Attach { empty: !is_same_store } });
        let (path, (sender, progress)) = (log.path.clone(), std::sync::mpsc::channel());
        let apart = twinvol_host::system::apart::Apart::new().unwrap();
        let jobs = writer::start(&apart, log, move |made| sender.send(made).unwrap());
        for job in [Job::Append(vec![deed(5)]), Job::Rewind(anchor), Job::Append(deeds.clone())] {
            jobs.send(job);
        }
        let mut after = progress.iter().skip_while(|made| !matches!(made, Progress::Rewound));
        let Some(Progress::Synced(synced)) = after.nth(1) else { panic!("it was not synced") };
        assert_eq!(synced.deeds, deeds.len());
        let witness = Witness { anchor: synced.anchor, deeds: Vec::new() };
        let audit = Audit::of(&path, Some(witness), None).unwrap();
        assert!(audit.intact, "{audit:?}");
        assert_eq!((moved(&audit), audit.entries.len()), (vec![1, 2, 3, 3, 4, 5], 7));
    }
}

#[test]
fn a_log_from_the_first_design_verifies_and_is_printed_with_all_its_facts() {
    let scene = scene();
    fs::write(&scene.log.path, include_str!("written-by-3511fa8.log")).unwrap();
    let audit = Audit::of(&scene.log.path, None, None).unwrap();
    assert!(audit.intact && audit.head.starts_with("939639a4cc8ab4c5"), "{audit:?}");
    let line = |number: usize| words::line(&audit.entries[number - 1].event);
    for (number, parts) in [
        (10, ["on node a chose a; copy e7021e7e keeps b's version of 1 block", r#""force":true"#]),
        (18, ["shared_generation", r#""receive_blocks":2048"#]),
        (21, ["revert", "uid 0 on the control socket"]),
    ] {
        assert!(parts.iter().all(|part| line(number).contains(part)), "{}", line(number));
    }
}

/// A waiting deed is stored by position, so an upgrade must find each where it was.
#[test]
fn the_stored_numbers_of_acts_rules_and_causes_stay() {
    let last_act = Act::Break { expected_entries: 0, expected_head: String::new() };
    assert_eq!(postcard::to_stdvec(&last_act).unwrap(), [20, 0, 0]);
    assert_eq!((Rule::NoSharedHistory as u8, LinkLoss::Stopping as u8), (11, 9));
}

#[test]
fn an_act_that_names_the_other_node_reads_back() {
    let (asker, node) = (None, "b".to_owned());
    let acts = [
        Act::Evict { asker: asker.clone(), node: node.clone(), clients: vec!["qemu".into()] },
        Act::Loss { node: node.clone(), blocks: Some(7), since_unix_seconds: Some(8) },
        Act::AcceptLoss { asker, node, blocks: Some(7), since_unix_seconds: Some(8) },
    ];
    let mut scene = scene();
    scene.log.write(&acts.clone().map(|act| Deed { unix_millis: 1000, act }), false).unwrap();
    let audit = Audit::of(&scene.log.path, None, None).unwrap();
    assert_eq!(audit.faults, [""; 0]);
    let last = audit.entries.last_chunk::<3>().unwrap();
    assert_eq!(last.each_ref().map(|entry| entry.event.act().unwrap()), acts);
}

fn release(copy: &str, heard: bool, unix_millis: u64) -> Deed {
    let (copy, writer) = (copy.into(), "a".into());
    Deed { unix_millis, act: Act::Release { asker: None, copy, writer, copy_blocks: 1, heard } }
}

fn releases(log: &Log) -> usize {
    let entries = Audit::of(&log.path, None, None).unwrap().entries;
    entries.iter().filter(|it| it.event.name == "release").count()
}

#[test]
fn a_decision_is_logged_once_whenever_it_is_told_again() {
    let Scene { log, .. } = &mut scene();
    log.write(&[release("1", false, 1000)], true).unwrap();
    let deeds = vec![release("1", true, 2000), release("2", true, 2000), release("2", true, 2001)];
    let witness = Witness { anchor: log.anchor, deeds: deeds.clone() };
    assert_eq!(Audit::of(&log.path, Some(witness), None).unwrap().waiting.len(), 1);
    log.write(&deeds, true).unwrap();
    log.write(&[release("2", true, 3000)], true).unwrap();
    // A new data disk knows of no entry.
    log.anchor = Anchor::default();
    log.write(&[release("2", true, 4000)], true).unwrap();
    assert_eq!(releases(log), 2);
}

#[test]
fn a_copy_that_has_come_back_has_an_entry_for_its_second_release() {
    let Scene { log, .. } = &mut scene();
    log.write(&[release("1", false, 1000)], true).unwrap();
    log.write(&[release("1", false, 2000), release("1", true, 2001)], true).unwrap();
    assert_eq!(releases(log), 2);
    let act = Act::Copy { copy: "1".into(), writer: "a".into(), copy_blocks: 1 };
    log.write(&[Deed { unix_millis: 3000, act }], true).unwrap();
    log.write(&[release("1", true, 4000)], true).unwrap();
    assert_eq!(releases(log), 3);
}

#[test]
fn a_log_that_was_removed_under_the_daemon_takes_a_decision_that_the_old_one_had() {
    let Scene { log, .. } = &mut scene();
    log.write(&[release("1", false, 1000)], true).unwrap();
    log.write(&[release("1", true, 2000)], true).unwrap();
    fs::remove_file(&log.path).unwrap();
    log.write(&Vec::from_iter((0..20).map(deed)), true).unwrap();
    log.write(&[release("1", true, 3000)], true).unwrap();
    assert_eq!(releases(log), 1);
}

#[test]
fn a_setting_that_was_logged_whole_verifies_however_long_it_is() {
    let mut scene = scene();
    let new = Some("x".repeat(100_000));
    let act = Act::Setting { asker: None, key: "operators".into(), old: None, new };
    scene.witness.deeds.push(Deed { unix_millis: 1000, act });
    let audit = scene.restart();
    assert_eq!((audit.faults, audit.entries.len()), (Vec::new(), 6));
}
