//! Metadata contexts: the maps that a client can ask for with block status.

use crate::Export;

/// A run of bytes in one state. A list of them starts at the request's offset and has no gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u64,
    /// Takes no space and reads as zeros (`base:allocation`).
    pub hole: bool,
    /// Written while separated (`x-twinvol:changed`), or in the list of a dirty bitmap, dirty.
    pub changed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Context {
    Allocation,
    Changed,
    /// What has changed since this snapshot.
    DirtyBitmap(String),
}

impl Context {
    /// Each with its ID on the wire.
    pub(crate) fn all_of(export: &Export) -> impl Iterator<Item = (u32, Context)> {
        let bitmaps = export.dirty_bitmaps.iter().cloned().map(Context::DirtyBitmap);
        (1..).zip([Context::Allocation, Context::Changed].into_iter().chain(bitmaps))
    }

    pub(crate) fn name(&self) -> String {
        match self {
            Context::Allocation => "base:allocation".into(),
            Context::Changed => "x-twinvol:changed".into(),
            Context::DirtyBitmap(since) => format!("qemu:dirty-bitmap:{since}"),
        }
    }

    pub(crate) fn since(&self) -> Option<&str> {
        if let Context::DirtyBitmap(since) = self { Some(since) } else { None }
    }

    fn status(&self, extent: &Extent) -> u32 {
        const HOLE_AND_ZERO: u32 = 0b11;
        match self {
            Context::Allocation if extent.hole => HOLE_AND_ZERO,
            Context::Allocation => 0,
            Context::Changed | Context::DirtyBitmap(_) => u32::from(extent.changed),
        }
    }

    /// This context's view of the first `length` bytes of `extents`, as at most `max_runs` pairs
    /// of length and status. Neighbours that differ only in another context are joined.
    pub(crate) fn runs(&self, extents: &[Extent], length: u32, max_runs: usize) -> Vec<(u32, u32)> {
        let mut runs: Vec<(u32, u32)> = Vec::new();
        let mut left = length;
        for extent in extents {
            let taken = u32::try_from(extent.length).unwrap_or(u32::MAX).min(left);
            if taken == 0 {
                continue;
            }
            let (status, full) = (self.status(extent), runs.len() == max_runs);
            match runs.last_mut() {
                Some((run_length, run_status)) if *run_status == status => *run_length += taken,
                _ if full => break,
                _ => runs.push((taken, status)),
            }
            left -= taken;
        }
        runs
    }
}
