//! What a backup is read from.

use std::ops::Range;

use anyhow::Result;

pub(crate) enum Found<'a> {
    Data(&'a [u8]),
    Zeros,
    Unreadable,
}

pub(crate) trait Source: Sync {
    /// A snapshot or a copy, in order: all of its data, or where it differs from the snapshot `since`.
    fn read(
        &self,
        id: &str,
        since: Option<&str>,
        visit: &mut dyn FnMut(Range<u64>, Found) -> Result<()>,
    ) -> Result<()>;
}
