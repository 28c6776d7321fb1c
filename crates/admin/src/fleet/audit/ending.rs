//! Whether the logs have ended a matter.
//!
//! Root on a node can add anything to that node's log, with any time. So each log that knows of the matter
//! must end it by itself, and only the order of its entries counts.

use std::collections::BTreeMap;

use twinvol_mirror::Asker;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effect {
    Begins,
    /// The copy has only writes in flight. It is no matter by itself, and its release ends one.
    IsInFlight,
    /// Only the promoting node logs it, so it counts only for a copy that was never released.
    Promotes,
    /// A copy is gone, whether or not anybody has dealt with its sales.
    Destroys,
    Ends,
}

/// What one log says of the matter.
#[derive(Default)]
struct Account<'a> {
    begun: usize,
    ended: usize,
    /// It has begun since it last ended.
    is_open: bool,
    is_in_flight: bool,
    is_destroyed: bool,
    by: Vec<&'a Asker>,
}

/// `None` if it has not ended, and otherwise who ended it. Each log's `entries` are in that log's order.
pub(super) fn ending<'a>(
    is_copy: bool,
    entries: &[(&str, Effect, Option<&'a Asker>)],
) -> Option<Option<&'a Asker>> {
    let any = |effect| entries.iter().any(|it| it.1 == effect);
    if any(Effect::Promotes) && !any(Effect::Destroys) {
        return Some(entries.iter().rev().find_map(|it| it.2));
    }
    let mut accounts = BTreeMap::<_, Account>::new();
    for &(node, effect, by) in entries {
        let account = accounts.entry(node).or_default();
        let ends = match effect {
            Effect::Ends => !account.is_destroyed,
            // A node may hear of a copy only with its release.
            Effect::Destroys if account.begun == 0 && any(Effect::IsInFlight) => true,
            Effect::Destroys => account.is_in_flight && !account.is_destroyed,
            Effect::Begins | Effect::IsInFlight | Effect::Promotes => false,
        };
        if ends {
            account.by.extend(by.filter(|_| is_copy || account.is_open || account.ended == 0));
            (account.ended, account.is_open) = (account.ended + 1, false);
        }
        match effect {
            Effect::Begins => {
                (account.begun, account.is_open) = (account.begun + 1, true);
                account.is_destroyed = false;
            }
            Effect::IsInFlight => account.is_in_flight = true,
            Effect::Destroys => account.is_destroyed = true,
            Effect::Promotes | Effect::Ends => {}
        }
    }
    let all = || accounts.values();
    // Several entries announce one copy, but each loss has its own.
    let has_ended = match is_copy {
        true => all().all(|it| it.ended > 0),
        false => {
            let needed = all().map(|it| it.begun).fold(1, usize::max);
            all().all(|it| !it.is_open) && all().any(|it| it.ended >= needed)
        }
    };
    let named = || all().flat_map(|it| it.by.iter().copied());
    let is_agreed = |by: &&Asker| all().all(|it| it.by.is_empty() || it.by.contains(by));
    has_ended.then(|| named().rfind(is_agreed).or(named().next()))
}
