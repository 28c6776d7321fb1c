//! Which backups go. Each must be dropped by name, or have a successor and no rule that keeps it.

use std::collections::BTreeSet;

use anyhow::{Result, bail};

use super::{Wish, imports};
use crate::catalogue::Catalogue;
use crate::format::{Plan, plan_key};
use crate::ledger::Ledger;
use crate::retention::HOLD_SECONDS;
use crate::store::{Damaged, Store};
use crate::survey::Survey;

pub(super) struct Choice {
    /// Backups, and whatever else is dropped by name.
    pub(super) gone: BTreeSet<String>,
    /// Plans that can never be finished.
    pub(super) given_up: BTreeSet<String>,
    /// With what has been seen now, and nothing removed yet.
    pub(super) ledger: Ledger,
}

/// `now` is by the target's clock.
pub(super) fn choose(store: &Store, survey: &Survey, wish: &Wish, now: u64) -> Result<Choice> {
    let catalogue = &survey.catalogue;
    let (faults, is_dropped) = (catalogue.faults(), |name: &String| wish.drop.contains(name));
    let is_known = |it: &&String| {
        catalogue.has_heard_of(it)
            || faults.contains_key(*it)
            || survey.unexplained.contains_key(*it)
    };
    if let Some(name) = wish.drop.iter().find(|it| !is_known(it)) {
        bail!("there is no backup called {name:?}; `twinvol backup list` lists them");
    }
    survey.check_reliable().map_err(|it| it.context("nothing was pruned"))?;
    let mut rest = catalogue.clone();
    rest.pruned.extend(wish.drop.iter().cloned());
    let unexplained = survey.unexplained.clone().into_iter().filter(|it| !is_dropped(&it.0));
    if let Some((name, damage)) = rest.faults().into_iter().chain(unexplained).next() {
        bail!("nothing was pruned, since {damage}; put it back, or pass --drop {name}");
    }

    let mut ledger = Ledger::clone(&catalogue.ledger);
    if !ledger.is_complete {
        let named = catalogue.all.values().flat_map(|it| it.record.plan.needs());
        let former = named.filter(|it| !is_known(it)).chain(&survey.formerly_pruned);
        ledger.removed.extend(former.cloned());
        (ledger.leaving, ledger.is_complete) = (catalogue.pruned.clone(), true);
    }
    ledger.sides.extend(imports::may_be_replaced(store, &rest)?);
    ledger.seen.extend(rest.records().iter().map(|it| (it.plan.name.clone(), it.digest)));
    ledger.sides.extend(sides(&rest, now));
    let since =
        |name: &String| (name.clone(), *catalogue.ledger.given_up.get(name).unwrap_or(&now));
    ledger.given_up = survey.doubtful.iter().map(since).collect();

    let mut kept = &wish.keep.choose(&rest, now) | &ledger.sides;
    for plan in catalogue.unfinished().filter(|it| !is_dropped(&it.name)) {
        if let Some(name) = plan.needs().find(|it| is_dropped(it) && !catalogue.is_removed(it)) {
            bail!(
                "the depot is sending {}, which needs {name}; try again once that is whole, or drop it too",
                plan.name
            );
        }
        kept.extend(plan.needs().cloned());
    }
    let mut given_up = catalogue.given_up.clone();
    for (name, _) in ledger.given_up.iter().filter(|it| now.saturating_sub(*it.1) < HOLD_SECONDS) {
        let plan = Damaged::catch(store.load_json::<Plan>(&plan_key(name)))?;
        let needs = plan.map(|it| Vec::from_iter(it.0.needs().cloned())).unwrap_or_default();
        if !needs.iter().any(is_dropped) {
            given_up.remove(name);
            kept.extend(needs);
        }
    }
    // Whatever is not an end leads up to one, since a record can follow only lower numbers.
    let mut gone = BTreeSet::from_iter(catalogue.all.keys().filter(|it| !kept.contains(*it)));
    gone.extend(catalogue.pruned.iter().filter(|it| !catalogue.all.contains_key(*it)));
    gone.extend(&wish.drop);
    let gone = gone.into_iter().filter(|it| !catalogue.is_removed(it)).cloned().collect();
    Ok(Choice { gone, given_up, ledger })
}

/// The backups that were each the last of a side of a divergence.
fn sides(catalogue: &Catalogue, now: u64) -> BTreeSet<String> {
    let (ends, heads) = (catalogue.ends(), catalogue.heads());
    // A side that still sells moves its end with each backup.
    let goes_on = |name: &String| {
        let place = heads.iter().position(|it| it.plan.name == *name);
        place.is_some_and(|it| it + 1 == heads.len() || catalogue.all[name].is_recent(now))
    };
    let ended = ends.iter().map(|it| &it.plan.name).filter(|it| !goes_on(it));
    // Only a depot's own record says which sides it has joined; an edition also names their forerunners.
    let joins = catalogue.backups().filter(|it| it.edition == 0).map(|it| &it.record.plan.follows);
    let joined = joins.filter(|it| it.len() > 1).flatten();
    ended.chain(joined).filter(|it| catalogue.get(it).is_some()).cloned().collect()
}
