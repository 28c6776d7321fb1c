//! When the copies will have filled the disk. A copy pins each block that the volume overwrites.

use twinvol_host::units::{block_bytes, size, span};

use super::Report;

/// Less growth than this says nothing about its rate.
const LEAST_GROWTH_BYTES: u64 = 1 << 20;

/// A warning, from the first moment at which the copies can outgrow the room. One busy hour may take
/// them there, so it does not wait for the rate to say so.
pub(super) fn warning(report: &Report) -> Option<String> {
    let (status, room) = (&report.status, report.space?.room_bytes);
    // An overwritten block is pinned once, however many copies have it. The newest shares the most.
    let pinned = report.held_copies().map(|it| report.pinned_bytes(it)).max()?;
    let copy = report.held_copies().min_by_key(|it| report.pinned_bytes(it))?;
    let volume = status.used_bytes.saturating_sub(pinned).min(status.size_bytes);
    // What it has given up here, it will not pin.
    let to_come =
        volume.saturating_sub(report.pinned_bytes(copy) + block_bytes(copy.unreadable_blocks));
    if to_come <= room - room / 10 {
        return None;
    }
    let grown = report.pinned_bytes(copy).saturating_sub(block_bytes(copy.changed_blocks));
    let age = report.copy_ages_seconds.get(&copy.id).filter(|_| grown >= LEAST_GROWTH_BYTES);
    let when = age.map(|&age| {
        let seconds = u128::from(room) * u128::from(age.max(1)) / u128::from(grown);
        format!(", in about {} at the rate so far", span(seconds.try_into().unwrap_or(u64::MAX)))
    });
    Some(format!(
        "copy {} pins {}, and up to {} more as the volume is overwritten, but there is room for {}, so \
         mirroring may stop{}; recover its sales with `twinvol mount`, or save it with `twinvol export \
         --copy`, and then settle and release it",
        copy.id,
        size(report.pinned_bytes(copy)),
        size(to_come),
        size(room),
        when.unwrap_or_default()
    ))
}
