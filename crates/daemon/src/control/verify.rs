//! Verifies the volume in parts. A full one takes hours, and a short cut then costs only one part.

use std::time::{Duration, Instant};

use anyhow::Result;
use twinvol_mirror::{Answer, Asker, Command, Refusal, Verification};
use twinvol_store::offset_of;

use crate::Handle;

/// A part grows while it takes less than this, so that holes go by quickly, and shrinks otherwise.
const PART_TIME: Duration = Duration::from_millis(200);
const PART_BLOCKS: std::ops::RangeInclusive<u32> = 1 << 10..=1 << 24;
/// How long the pair may take to get level again.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(100);

pub(super) fn whole_volume(handle: &Handle, asker: &Asker) -> Result<Verification> {
    // This logs the command, and refuses at once if the pair is not level.
    if let Err(error) = handle.order(Command::Verify(0..0), asker)
        && error.downcast_ref() != Some(&Refusal::Interrupted)
    {
        return Err(error);
    }
    let size_bytes = handle.report()?.status.size_bytes;
    let (least, most) = PART_BLOCKS.into_inner();
    let (mut found, mut start, mut length) = (Verification::default(), 0u32, least);
    let mut progress = Instant::now();
    while offset_of(start) < size_bytes {
        let end = start.saturating_add(length);
        match handle.command(Command::Verify(start..end)) {
            Ok(Answer::Verified(part)) => {
                found.include(part);
                let next = if progress.elapsed() < PART_TIME { length * 2 } else { length / 2 };
                (start, length, progress) = (end, next.clamp(least, most), Instant::now());
            }
            Ok(other) => unreachable!("{other:?} was not asked for"),
            Err(error) if is_apart(&error) && progress.elapsed() < PATIENCE => {
                length = least;
                std::thread::sleep(RETRY);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(found)
}

fn is_apart(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Refusal::Interrupted | Refusal::NoLink | Refusal::NotLevel))
}
