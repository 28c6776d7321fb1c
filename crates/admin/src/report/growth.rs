//! When the disk will be full. A copy pins each block that the volume overwrites, and so does the other
//! node's version in a divergence. Nothing is taken from either to make room.
//!
//! These go by the report alone, and that of release 0.3.0 will do.

use twinvol_host::directory::settings::Reserve;
use twinvol_host::units::{block_bytes, size, span};
use twinvol_mirror::State;

use super::Report;

/// Less growth than this says nothing about its rate.
const LEAST_GROWTH_BYTES: u64 = 1 << 20;

/// Something that takes more room as the volume is overwritten.
struct Growth {
    /// What it is, as the start of a sentence.
    subject: String,
    advice: &'static str,
    bytes_to_come: u64,
    /// By how many bytes it has grown, and in how many seconds.
    so_far: Option<(u64, u64)>,
}

/// A warning, from the first moment at which a copy or a divergence can outgrow the room. One busy hour
/// may take it there, so this does not wait for the rate to say so.
pub fn warning(report: &Report) -> Option<String> {
    let room = report.space?.room_bytes;
    let all = Vec::from_iter(of_divergence(report).into_iter().chain(of_copies(report)));
    let to_come = all.iter().map(|it| it.bytes_to_come).fold(0, u64::saturating_add);
    let Growth { subject, advice, so_far, .. } =
        all.first().filter(|_| to_come > room - room / 10)?;
    let present = report.filling_bytes_per_hour.map(|bytes| ((bytes, 3600), "present rate"));
    let mut rates = present.into_iter().chain(so_far.map(|it| (it, "rate so far")));
    let when = rates.find(|((bytes, _), _)| *bytes >= LEAST_GROWTH_BYTES).map(
        |((bytes, seconds), rate)| {
            let left = u128::from(room) * u128::from(seconds.max(1)) / u128::from(bytes);
            format!(", in about {} at the {rate}", span(left.try_into().unwrap_or(u64::MAX)))
        },
    );
    Some(format!(
        "{subject} up to {} more as the volume is overwritten, but there is room for {}, so mirroring and \
         sales may stop{}; {advice}",
        size(to_come),
        size(room),
        when.unwrap_or_default()
    ))
}

fn of_copies(report: &Report) -> Option<Growth> {
    // An overwritten block is pinned once, however many copies have it. The newest shares the most.
    let most_pinned = report.held_copies().map(|it| report.pinned_bytes(it)).max()?;
    let copy = report.held_copies().min_by_key(|it| report.pinned_bytes(it))?;
    let (status, pinned) = (&report.status, report.pinned_bytes(copy));
    let volume = status.used_bytes.saturating_sub(most_pinned).min(status.size_bytes);
    let grown = pinned.saturating_sub(block_bytes(copy.changed_blocks));
    Some(Growth {
        subject: format!("copy {} pins {}, and", copy.id, size(pinned)),
        advice: "recover its sales with `twinvol mount`, or save it with `twinvol export --copy`, and \
                 then settle and release it",
        // It pins nothing where it has a hole.
        bytes_to_come: volume.saturating_sub(pinned + block_bytes(copy.unreadable_blocks)),
        so_far: report.copy_ages_seconds.get(&copy.id).map(|&age| (grown, age)),
    })
}

/// The two versions may come to share nothing, and either may be written up to the volume's size.
fn of_divergence(report: &Report) -> Option<Growth> {
    let status = &report.status;
    let advice = match (status.state, report.replica()) {
        (State::Diverged, _) => {
            "run `twinvol resolve` and deal with its copy, or make room on this disk"
        }
        (_, Some(_)) => "bring the other node back, or make room on this disk",
        _ => return None,
    };
    let pinned = report.copy_pinned_bytes.values().copied().max().unwrap_or(0);
    let (used, changed) =
        (status.used_bytes.saturating_sub(pinned), block_bytes(status.changed_blocks));
    let shared = used.saturating_sub(changed).saturating_add(block_bytes(status.missing_blocks));
    Some(Growth {
        subject: "this disk keeps both nodes' versions, which take".into(),
        advice,
        bytes_to_come: shared.min(status.size_bytes.saturating_mul(2).saturating_sub(used)),
        // After a promotion, its changed blocks say nothing of how fast it was written.
        so_far: None,
    })
}

/// A warning, if a disk of this size can fill up under one copy, or in one divergence.
pub fn small_disk(volume_bytes: u64, disk_bytes: u64, reserve: Reserve) -> Option<String> {
    let both = volume_bytes.saturating_mul(2);
    let store = both.saturating_add(both / 100 * 3).saturating_add(1 << 30);
    // A share of the disk grows with the disk.
    let advised = match reserve {
        Reserve::Size(reserve) => store.saturating_add(reserve.0),
        Reserve::Percent(share) => (store / u64::from(100 - share.min(99))).saturating_mul(100),
    };
    let (disk, volume, advice) = (size(disk_bytes), size(volume_bytes), size(advised));
    if disk_bytes < volume_bytes {
        return Some(format!(
            "the disk has {disk}, which is smaller than the volume's {volume}, so writes fail once it \
             is full; allow {advice}"
        ));
    }
    (disk_bytes < advised).then(|| {
        format!(
            "the disk has {disk}, which is too small for the volume's {volume} and one copy of it, so \
             writes can fail while a copy is held or the pair is diverged; allow {advice}, or release \
             each copy soon"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_small_below_twice_the_volume_with_the_stores_share_and_the_reserve() {
        const GIB: u64 = 1 << 30;
        let warning = |disk| small_disk(4096 * GIB, disk * GIB, Reserve::default());
        assert!(warning(4000).unwrap().contains("smaller than the volume"));
        assert!(warning(8600).unwrap().contains("too small for the volume"));
        assert_eq!(warning(8620), None);
    }
}
