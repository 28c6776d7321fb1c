//! What a slow boot disk costs.

use std::time::Duration;

use anyhow::Result;
use twinvol_drill::disk::Disk;
use twinvol_rig::Side;

use crate::load::{Endpoint, Spec, check};
use crate::report::{P50, P99, Sheet};
use crate::setup::{Subject, VOLUME_BYTES, bytes_of};

const FLUSHES_MILLIS: [u64; 2] = [2, 8];

pub(super) fn run(rate: u32, each: Duration, subject: &Subject, sheet: &mut Sheet) -> Result<()> {
    let mounts = tempfile::tempdir()?;
    let place = |side: Side| mounts.path().join(side.name());
    // Before the pair, which must end first.
    let disks = [Disk::new(&place(Side::A))?, Disk::new(&place(Side::B))?];
    let depot = subject.depot(VOLUME_BYTES, bytes_of(2 * u64::from(rate) * each.as_secs()))?;
    for side in Side::BOTH {
        depot.pair.node(side).move_memo_to(&place(side).join("memo"));
        depot.pair.wait_for("connected");
    }
    let [writer, reader] = depot.pair.nodes().map(Endpoint::volume_of);
    for millis in FLUSHES_MILLIS {
        disks.iter().for_each(|disk| disk.set_flush_time(Duration::from_millis(millis)));
        for (name, spec) in [("one", Spec::in_flight(1, 1)), ("even", Spec::per_second(rate))] {
            let row = format!("{millis} ms, {name}");
            let record = spec.remembered().run_for(&writer, each)?;
            sheet.put(&row, P50, record.overall().p50);
            sheet.put(&row, P99, record.overall().p99);
            check(&row, &reader, record.contents())?;
        }
    }
    Ok(())
}
