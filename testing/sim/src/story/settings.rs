//! The parts of a [`Setup`] that schedules vary, as a story spells them.

use std::fmt::Debug;
use std::time::Duration;

use twinvol_mirror::Access;

use super::words;
use crate::{Layout, Setup};

/// Reads what `Debug` writes.
trait Setting: Debug + Sized {
    fn read(text: &str) -> Option<Self>;
}

macro_rules! plain_settings {
    ($($type:ty),*) => {$(
        impl Setting for $type {
            fn read(text: &str) -> Option<Self> {
                text.parse().ok()
            }
        }
    )*};
}

plain_settings!(bool, u32, u64, usize);

impl Setting for Duration {
    fn read(text: &str) -> Option<Duration> {
        words::duration(text)
    }
}

impl<T: Setting> Setting for Option<T> {
    fn read(text: &str) -> Option<Self> {
        match text.strip_prefix("Some(") {
            Some(rest) => T::read(rest.strip_suffix(')')?).map(Some),
            None => (text == "None").then_some(None),
        }
    }
}

impl Setting for Access {
    fn read(text: &str) -> Option<Access> {
        let all = [Access::Auto, Access::Exclusive, Access::Shared];
        all.into_iter().find(|it| format!("{it:?}") == text)
    }
}

impl<T: Setting, const N: usize> Setting for [T; N] {
    fn read(text: &str) -> Option<Self> {
        let items = text.strip_prefix('[')?.strip_suffix(']')?.split(", ");
        items.map(T::read).collect::<Option<Vec<T>>>()?.try_into().ok()
    }
}

macro_rules! settings {
    ($($($field:ident).+,)*) => {
        fn describe_all(setup: &Setup) -> Vec<String> {
            vec![$(format!("{} {:?}", [$(stringify!($field)),+].join("."), setup.$($field).+)),*]
        }

        /// `None` if the setting cannot be understood.
        pub(super) fn apply(setup: &mut Setup, setting: &str) -> Option<()> {
            match setting.split_once(' ')? {
                $((name, value) if name.split('.').eq([$(stringify!($field)),+]) => {
                    setup.$($field).+ = Setting::read(value)?;
                })*
                _ => return None,
            }
            Some(())
        }
    };
}

settings! {
    first_blocks,
    disk_latency,
    link_latency,
    link_time_per_block,
    lost_percent,
    burst,
    socket_delay,
    programs,
    has_rivals,
    known_by_address,
memo_goes_too,
reserve_blocks,
    config.access,
    config.patience,
    config.peer_patience,
    config.hold_grace,
    config.last_disk_timeout,
    config.auto_merge,
    config.lead_after_writes,
    config.lead_after,
    config.resync_batch_blocks,
    config.scrub_bytes_per_second,

    config.history_generations,
    config.slice_blocks,
    config.store.newest_format,
    config.store.overlap_blocks,
    config.store.growth_blocks,
    config.store.paging.min_log_blocks,
    config.store.paging.unjournaled_blocks,
    config.store.dump_frame_bytes,
    config.store.paging.least_deposits,
    config.store.paging.deposits_per_page,
    config.store.paging.deposits_wait,
    config.store.paging.cached_pages,
    config.store.paging.page_bytes,
    config.store.paging.bucket_changes,
    config.store.paging.visit_moves,
    config.store.paging.homecomings,
    config.store.paging.breaks_borne,
    config.store.paging.count_breaks_every,
    config.carried_bytes_per_day,
}

/// Those that are not the defaults.
pub(super) fn describe(setup: &Setup) -> Vec<String> {
    let defaults = describe_all(&Setup::new(setup.seed, setup.layout.clone()));
    describe_all(setup).into_iter().filter(|it| !defaults.contains(it)).collect()
}

pub(super) fn describe_layout(layout: &Layout) -> String {
    let is_it = |name: &&str| self::layout(name).is_some_and(|it| it.blocks == layout.blocks);
    ["wide", "4TiB"].into_iter().find(is_it).map_or(layout.volume_blocks.to_string(), Into::into)
}

pub(super) fn layout(name: &str) -> Option<Layout> {
    match name {
        "wide" => Some(Layout::wide()),
        "4TiB" => Some(Layout::four_tebibytes()),
        blocks => blocks.parse().ok().map(Layout::dense),
    }
}
