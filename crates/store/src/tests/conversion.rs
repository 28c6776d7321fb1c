//! Converting the stores in `fixtures/`. Each `.txt` there says what the program that wrote one had in it.

use bytes::Bytes;
use fastrand::Rng;

use super::disk::Chaos;
use super::formats::{FIXTURES, unpack};
use super::rig::{Rig, data};
use crate::disk::File;
use crate::{BLOCK_BYTES, Mark, OpenError, Record, Recovered, Scratch, Tuning, older};

const SAMPLES: [(&str, &str); 4] = [
    ("format-4", "formats-4-to-6"),
    ("format-5", "formats-4-to-6"),
    ("format-6", "formats-4-to-6"),
    ("aged-6", "aged-6"),
];

/// What a start does with a store of any format.
pub(super) fn open(
    disk: &mut Chaos,
    durable: Option<u64>,
    carried: &[Bytes],
) -> Result<Recovered, OpenError> {
    if !older::is_on(disk)? {
        let mut found = crate::recover_through(disk, durable)?;
        return found.put_back(carried).map(|()| found);
    }
    let mut found = older::recover_through(disk, durable)?;
    found.put_back(disk, carried)?;
    crate::convert(disk, found, &Tuning::tiny(), &mut drop)
}

fn describe(Recovered { contents, .. }: &Recovered, disk: &mut dyn crate::disk::Disk) -> String {
    let mut text = format!("volume: {:?}\n{:?}\n", contents.volume(), contents.notes);
    for (set, blocks) in contents.sets.all() {
        text += &format!("{set:?}: {:?}\n", Vec::from_iter(blocks.ranges()));
    }
    for version in contents.versions() {
        text += &format!("{version:?}");
        text.extend(contents.is_shrunk(version).then_some(" shrunk"));
        text.extend(contents.is_excerpt(version).then_some(" excerpt"));
        text += ":";
        let entries = contents.load_now(disk, 0..u32::MAX).entries(version);
        for block in crate::read_now(disk, entries).0 {
            let value = block.data.map(|it| u16::from_le_bytes([it[0], it[1]]).to_string());
            text += &format!(" {}={}", block.number, value.as_deref().unwrap_or("lost"));
        }
        text += "\n";
    }
    text
}

fn expected(name: &str) -> String {
    std::fs::read_to_string(format!("{FIXTURES}/{name}.txt")).unwrap()
}

#[track_caller]
fn assert_holds(disk: &mut Chaos, name: &str) {
    assert_eq!(describe(&open(disk, None, &[]).unwrap(), disk), expected(name));
}

#[test]
fn stores_of_formats_4_to_6_convert_whole_and_can_be_overwritten() {
    for (name, contents) in SAMPLES {
        let mut disk = unpack(name);
        let old = older::recover_through(&mut disk, None).unwrap();
        let mut used_bytes = 0;
        old.contents.visit_slots(0..1 << 31, |_| used_bytes += BLOCK_BYTES as u64);
        assert_holds(&mut disk, contents);
        assert!(matches!(older::recover_through(&mut disk, None), Err(OpenError::Version(7))));
        let mut rig = Rig::open(disk, Tuning::tiny());
        assert_eq!(
            (rig.store.durable_commit(), rig.store.used_bytes()),
            (old.end.hash, used_bytes)
        );

        // It must take only slots that are free.
        let scratch = rig.store.branch(rig.store.contents().volume());
        for block in 0..300 {
            assert!(rig.has_room(1));
            rig.store.write(scratch, block, data(9999), Mark::Fetched);
        }
        rig.sweep_all();
        rig.store.log(Record::Drop(scratch));
        rig.sweep_all();
        assert_eq!(rig.store.used_bytes(), used_bytes);
        assert_holds(&mut rig.disk, contents);
    }
}

#[test]
fn stores_of_formats_4_to_6_are_read_whole_on_a_disk_that_takes_no_write() {
    for (name, contents) in SAMPLES {
        let (mut disk, mut scratch) = (Chaos { life: Some(0), ..unpack(name) }, Scratch::default());
        let disk = &mut scratch.over(&mut disk);
        let old = older::recover_through(disk, None).unwrap();
        assert_eq!(describe(&crate::convert_to_read(disk, old).unwrap(), disk), expected(contents));
    }
}

/// Returns how many steps there are.
fn lose_power_at_every_step(
    before: &Chaos,
    carried: &[Bytes],
    check: impl Fn(&mut Chaos),
) -> usize {
    let mut rng = Rng::with_seed(2);
    let mut attempt = |disk: &mut Chaos, steps| {
        disk.life = Some(steps);
        let started = open(disk, None, carried).and_then(|it| it.start(disk, Tuning::tiny()));
        disk.life = None;
        disk.lose_power(&mut rng);
        check(&mut disk.clone());
        started.is_ok()
    };
    let ends = |steps| {
        let outcomes = [0, steps / 2, steps, steps + 1].map(|next_time| {
            let mut disk = before.clone();
            [steps, next_time].map(|steps| attempt(&mut disk, steps))[0]
        });
        outcomes[0]
    };
    (0..1000).position(ends).unwrap()
}

#[test]
fn a_conversion_survives_two_power_losses_at_every_step() {
    let steps =
        lose_power_at_every_step(&unpack("aged-6"), &[], |disk| assert_holds(disk, "aged-6"));
    assert!(steps > 40);
}

#[test]
fn a_conversion_spares_the_only_good_superblock() {
    for block in 0..2 {
        let mut disk = unpack("format-6");
        disk.unreadable.insert(crate::entry::Address { file: File::Blocks, block });
        lose_power_at_every_step(&disk, &[], |disk| {
            // Until the damaged one has been replaced, the other must still be the old one.
            assert!(disk.unreadable.is_empty() || older::is_on(disk).unwrap());
            assert_holds(disk, "formats-4-to-6");
        });
    }
}

#[test]
fn commits_that_a_memo_of_format_6_carries_are_put_back_through_a_power_loss_at_every_step() {
    // The five that followed the disk's three. They put 4 to 8 in the blocks 2, 1, 3, 2 and 4.
    let carried = std::fs::read(format!("{FIXTURES}/carried-6.bin")).unwrap();
    let carried: Vec<Bytes> = postcard::from_bytes(&carried).unwrap();
    let mut whole = older::recover_through(&mut unpack("three-commits-6"), None).unwrap();
    whole.put_back(&mut unpack("three-commits-6"), &carried).unwrap();
    let find = |disk: &mut Chaos, carried: &[Bytes]| {
        let found = open(disk, Some(whole.end.hash), carried).unwrap();
        (found.put_back, describe(&found, disk).lines().last().unwrap().to_owned())
    };
    let (before, all) = (unpack("three-commits-6"), "VersionId(0): 0=1 1=5 2=7 3=6 4=8");
    assert_eq!(find(&mut before.clone(), &carried), (5, all.into()));
    assert_eq!(find(&mut before.clone(), &carried[1..]), (0, "VersionId(0): 0=1 1=2 2=3".into()));
    lose_power_at_every_step(&before, &carried, |disk| {
        assert!(!find(&mut disk.clone(), &[]).1.contains("lost"));
        assert_eq!(find(disk, &carried).1, all);
    });
}

#[test]
fn a_conversion_without_room_says_how_much_it_needs_and_leaves_the_old_store() {
    let (before, mut refusals) = (unpack("aged-6"), 0);
    let current =
        older::recover_through(&mut before.clone(), None).unwrap().superblock.checkpoint.file();
    for spare in (0..400).step_by(8) {
        let mut disk = Chaos { capacity: Some(before.allocated() + spare), ..before.clone() };
        if let Err(error) = open(&mut disk, None, &[]) {
            let OpenError::NoRoomToConvert(bytes) = error else { panic!("{error}") };
            assert_eq!(disk.allocated(), before.allocated());
            assert!(
                [File::Blocks, current]
                    .iter()
                    .all(|&it| disk.image(it).blocks == before.image(it).blocks)
            );
            disk.capacity = Some(before.allocated() + bytes / BLOCK_BYTES as u64);
            refusals += 1;
        }
        assert_holds(&mut disk, "aged-6");
    }
    assert!((2..50).contains(&refusals));
}

#[test]
fn an_older_backup_that_is_copied_over_a_converted_store_takes_nothing_from_its_log() {
    let (backup, mut disk) = (unpack("aged-6"), unpack("aged-6"));
    open(&mut disk, None, &[]).unwrap();
    let mut rig = Rig::open(disk, Tuning::tiny());
    for value in 1000..1040 {
        rig.write([(value % 7, value)]);
        let mut disk = rig.disk.clone();
        for file in File::RESIDENT {
            disk.files[file as usize] = backup.files[file as usize].clone();
        }
        assert_holds(&mut Chaos { cannot_punch: value % 2 == 0, ..disk }, "aged-6");
    }
}
