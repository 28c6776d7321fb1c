//! Converting a store of an older format, and saying how far that has come.

use std::time::Instant;

use twinvol_host::disk::Files;
use twinvol_host::log;
use twinvol_mirror::{Config, Converted, OlderStore, OpenError};

/// `show` hears of each percent, and the log of each tenth.
pub(super) fn convert(
    older: OlderStore,
    files: &mut Files,
    config: &Config,
    show: impl Fn(u64),
) -> Result<Converted, OpenError> {
    log!("converting the store to the new format, which an older twinvol cannot open");
    show(0);
    let (began, mut shown) = (Instant::now(), 0);
    let converted = older.convert(files, config, |percent| {
        let before = std::mem::replace(&mut shown, percent);
        (percent > before).then(|| show(percent));
        if percent / 10 > before / 10 && percent < 100 {
            log!("converting the store: {percent}%");
        }
    })?;
    log!("the store is converted, after {:.1} s", began.elapsed().as_secs_f64());
    Ok(converted)
}
