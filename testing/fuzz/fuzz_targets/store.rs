//! A store of any format by itself, with its superblocks, log, checkpoint or pages damaged or forged.
//! If it opens, it is read while stopped, converted if it is older, and then written to, swept and given its twins.
#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use twinvol_fuzz::{Damage, Edit, MemoryDisk};
use twinvol_store::disk::Disk;
use twinvol_store::{
    BLOCK_BYTES, Contents, Mark, OpenError, Record, Recovered, Room, Store, Tuning, older, read_now,
};

macro_rules! fixture {
    ($name:literal) => {
        &include_bytes!(concat!("../../../crates/store/fixtures/", $name, ".bin"))[..]
    };
}

static DISKS: LazyLock<[MemoryDisk; 5]> = LazyLock::new(|| {
    [
        fixture!("format-7"),
        fixture!("format-6"),
        fixture!("aged-6"),
        fixture!("three-commits-6"),
        fixture!("format-8"),
    ]
    .map(MemoryDisk::unpack)
});

#[derive(arbitrary::Arbitrary, Debug)]
enum Sample {
    Paged,
    Older(OlderSample),
    Twinned,
}

#[derive(arbitrary::Arbitrary, Debug)]
enum OlderSample {
    EveryRecord,
    Aged,
    /// It lacks commits that its memo carries, and one of those is edited.
    Behind(u8, Edit),
}

impl Sample {
    fn open(self) -> (MemoryDisk, Vec<Bytes>) {
        let mut carried: Vec<Vec<u8>> = Vec::new();
        let index = match self {
            Sample::Paged => 0,
            Sample::Twinned => 4,
            Sample::Older(OlderSample::EveryRecord) => 1,
            Sample::Older(OlderSample::Aged) => 2,
            Sample::Older(OlderSample::Behind(commit, edit)) => {
                carried = postcard::from_bytes(fixture!("carried-6")).unwrap();
                carried
                    .iter_mut()
                    .skip(usize::from(commit % 8))
                    .take(1)
                    .for_each(|it| edit.apply(it));
                3
            }
        };
        (DISKS[index].clone(), carried.into_iter().map(Bytes::from).collect())
    }
}

fn recover(disk: &mut dyn Disk, carried: &[Bytes], to_run: bool) -> Result<Recovered, OpenError> {
    if !older::is_on(disk)? {
        return twinvol_store::recover(disk);
    }
    let mut found = older::recover_through(disk, None)?;
    found.put_back(disk, carried)?;
    match to_run {
        true => twinvol_store::convert(disk, found, &Tuning::tiny(), &mut drop),
        false => twinvol_store::convert_to_read(disk, found),
    }
}

fn read_all(contents: &Contents, disk: &mut dyn Disk) {
    let view = contents.load_now(disk, 0..contents.bound_slice(0, None).unwrap_or(u32::MAX));
    for version in contents.versions() {
        read_now(disk, view.slots(version));
        contents.most_apart_from_volume(version);
    }
}

/// Lets time pass, with a disk that answers at once.
fn pass(store: &mut Store, disk: &mut dyn Disk, now: &mut Duration, time: Duration) {
    const MAX_TURNS: usize = 20_000;
    let until = *now + time;
    for _ in 0..MAX_TURNS {
        let ops = Vec::from_iter(store.poll(*now));
        if ops.is_empty() {
            *now = store.deadline().unwrap_or(until).clamp(*now, until);
        }
        ops.into_iter().for_each(|(id, op)| store.complete(*now, id, disk.run(op)));
        if *now == until || store.failure().is_some() {
            return;
        }
    }
    panic!("the store spins");
}

libfuzzer_sys::fuzz_target!(|input: (Sample, Damage, Vec<Damage>)| {
    let (sample, damage, more) = input;
    let (mut disk, carried) = sample.open();
    disk.suffer(damage, more);

    let mut stopped = disk.clone();
    let Ok(found) = recover(&mut stopped, &carried, false) else { return };
    read_all(&found.contents, &mut stopped);

    let (disk, now) = (&mut disk, &mut Duration::default());
    let Ok(found) = recover(disk, &carried, true) else { return };
    let blocks = found.volume_blocks().min(30);
    let Ok(mut store) = found.start(disk, Tuning::tiny()) else { return };
    store.allow_format(twinvol_store::FORMAT);
    let volume = store.contents().volume();
    for block in (0..blocks).step_by(4) {
        if store.room(1) == Room::Yes {
            store.write(volume, block, vec![9; BLOCK_BYTES].into(), Mark::Alone);
        }
        pass(&mut store, disk, now, Duration::from_millis(20));
    }
    let other = store.contents().versions().into_iter().find(|&it| it != volume);
    other.into_iter().for_each(|it| store.log(Record::Drop(it)));
    store.log(Record::Zero { version: volume, blocks: (0..blocks / 2).into(), mark: Mark::Alone });
    pass(&mut store, disk, now, Duration::from_secs(3));
    if let Ok(found) = twinvol_store::recover(disk) {
        read_all(&found.contents, disk);
    }
});
