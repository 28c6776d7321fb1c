//! All that a backup asks of the running node.

use std::ops::Range;

use anyhow::{Result, ensure};
use twinvol_admin::control::client::{self, Connection, unexpected};
use twinvol_admin::control::{Lineage, Query, Response, Since};
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_admin::report::{self, Report};
use twinvol_history::{GenerationId, WriteNumber};
use twinvol_host::directory::Directory;
use twinvol_mirror::{CopyId, is_snapshot_name};

use super::source::{Found, Source};
use crate::catalogue::Catalogue;
use crate::format::{BLOCK, number_of};

/// A backup's snapshot is called this and its number. Both nodes know the name, so only one gets it.
const TAKEN: &str = "offsite.";
/// With a backup's name, a number and a write: the volume was restored from that backup, when that number
/// was the highest, and then had that write.
pub(crate) const RESTORED: &str = "offsite.from.";

pub(super) fn snapshot_name(number: u64) -> String {
    format!("{TAKEN}{number:06}")
}

fn plain_name(snapshot: &SnapshotReport) -> &str {
    snapshot.name.split('~').next().unwrap_or_default()
}

/// `None` if it is no backup's.
pub(super) fn number(snapshot: &SnapshotReport) -> Option<u64> {
    let number = plain_name(snapshot).strip_prefix(TAKEN)?.parse().ok();
    number.filter(|&it| snapshot_name(it) == plain_name(snapshot))
}

pub(super) struct Restored<'a> {
    pub(super) backup: &'a str,
    pub(super) highest: u64,
    /// The volume has that backup's data for as long as it has this write's. Earlier builds left it out.
    pub(super) write: Option<WriteNumber>,
}

pub(super) fn restored_from(snapshot: &SnapshotReport) -> Option<Restored<'_>> {
    let mut parts = plain_name(snapshot).strip_prefix(RESTORED)?.split('.');
    let backup = parts.next().filter(|it| number_of(it).is_some())?;
    let highest = parts.next()?.parse().ok()?;
    let mut next = || u64::from_str_radix(parts.next()?, 16).ok();
    let mut write = || {
        Some(WriteNumber {
            generation: GenerationId { depth: next()?, random: next()? },
            count: next()?,
        })
    };
    Some(Restored { backup, highest, write: write() })
}

pub(super) fn report(directory: &Directory) -> Result<Report> {
    let report = Connection::require(directory)?.report()?;
    let is_old = ["0.1.", "0.2.", "0.3."].iter().any(|it| report.version.starts_with(it));
    ensure!(!is_old, "this node still runs twinvol {}; restart it first", report.version);
    Ok(report)
}

pub(super) fn lineage(directory: &Directory, tip: &[WriteNumber]) -> Result<Lineage> {
    match client::ask(directory, &Query::Lineage(tip.into()))? {
        Response::Lineage(lineage) => Ok(lineage),
        _ => Err(unexpected()),
    }
}

pub(super) fn take(directory: &Directory, name: String) -> Result<SnapshotReport> {
    match client::ask(directory, &Query::Snapshot(name))? {
        Response::Snapshot(snapshot) => Ok(*snapshot),
        _ => Err(unexpected()),
    }
}

/// The other node may have done so just now.
pub(super) fn release(directory: &Directory, snapshot: &SnapshotReport) -> Result<()> {
    let Err(error) = client::ask(directory, &Query::Release(snapshot.copy_id()?)) else {
        return Ok(());
    };
    if report(directory)?.snapshots.iter().any(|it| it.id == snapshot.id) {
        Err(error)
    } else {
        Ok(())
    }
}

/// Records on both nodes that the volume has come from this backup, so that the next one follows it.
pub fn note_restore(directory: &Directory, catalogue: &Catalogue, backup: &str) -> Result<()> {
    let highest = catalogue.last_whole_number;
    let write = lineage(directory, &[])?.tip.into_iter().max_by_key(|it| it.generation);
    let snapshots = report(directory)?.snapshots;
    let mut earlier = snapshots.iter().filter(|it| restored_from(it).is_some());
    earlier.try_for_each(|it| release(directory, it))?;
    let bare = format!("{RESTORED}{backup}.{highest}");
    let name = write.map(|WriteNumber { generation: GenerationId { depth, random }, count }| {
        format!("{bare}.{depth:x}.{random:x}.{count:x}")
    });
    take(directory, name.filter(|it| is_snapshot_name(it)).unwrap_or(bare)).map(drop)
}

impl Source for Directory {
    fn read(
        &self,
        id: &str,
        since: Option<&str>,
        visit: &mut dyn FnMut(Range<u64>, Found) -> Result<()>,
    ) -> Result<()> {
        let since = since.map(str::parse::<CopyId>).transpose()?;
        let since = since.map(|snapshot| Since { snapshot, announces: false });
        let (mut daemon, mut data) = (Connection::require(self)?, Vec::new());
        let mut response = daemon.ask(&Query::ExportGently { copy: id.parse()?, since })?;
        let blocks =
            |it: report::Range| it.offset / BLOCK as u64..(it.offset + it.length) / BLOCK as u64;
        loop {
            match response {
                Response::Data(range) => {
                    data.resize(usize::try_from(range.length)?, 0);
                    daemon.read_data(&mut data)?;
                    visit(blocks(range), Found::Data(&data))?;
                }
                Response::Zeros(range) => visit(blocks(range), Found::Zeros)?,
                Response::Unreadable(range) => visit(blocks(range), Found::Unreadable)?,
                Response::Done => return Ok(()),
                _ => return Err(unexpected()),
            }
            response = daemon.next_response()?;
        }
    }
}
