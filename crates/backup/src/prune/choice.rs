//! Which backups go. Each must be dropped by name, or have a successor and no rule that keeps it.

use std::collections::BTreeSet;

use anyhow::{Result, bail};

use super::{Wish, imports, logs};
use crate::catalogue::Catalogue;
use crate::format::{Plan, has_all, plan_key};
use crate::ledger::Ledger;
use crate::retention::HOLD_SECONDS;
use crate::store::{Damaged, Store};
use crate::survey::Survey;

/// Far more than a depot names.
const MOST_JOINED: usize = 64;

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
    // A record that is dropped may be the only one to show that what it follows was the last of its kind.
    ledger.sides.extend(imports::may_be_replaced(store, catalogue)?);
    ledger.sides.extend(last_of_former_pairs(catalogue).chain(joined_sides(catalogue)));
    ledger.seen.extend(rest.records().iter().map(|it| (it.plan.name.clone(), it.digest)));
    ledger.sides.extend(ended_sides(&rest, now));
    let since =
        |name: &String| (name.clone(), *catalogue.ledger.given_up.get(name).unwrap_or(&now));
    ledger.given_up = survey.doubtful.iter().map(since).collect();

    let mut kept = &wish.keep.choose(&rest, now) | &ledger.sides;
    if wish.keep.reaches_back() {
        kept.extend(logs::last_of_each(store, &rest)?);
    }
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
    for (name, since) in &ledger.given_up {
        let plan = Damaged::catch(store.load_json::<Plan>(&plan_key(name)))?.ok().map(|it| it.0);
        let is_held = now.saturating_sub(*since) < HOLD_SECONDS
            || plan.as_ref().is_some_and(|it| rest.may_lack_writes_of(it));
        let needs = Vec::from_iter(plan.iter().flat_map(Plan::needs).cloned());
        if is_held && !is_dropped(name) && !needs.iter().any(is_dropped) {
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

/// The backups from which a new pair was restored. That has the old pair's volume, and not its audit log.
fn last_of_former_pairs(catalogue: &Catalogue) -> impl Iterator<Item = String> {
    catalogue.backups().map(|it| &it.record.plan).flat_map(|new| {
        let follows = new.follows.iter().filter_map(|it| catalogue.get(it)).map(|it| &it.plan);
        let is_former = |old: &&Plan| old.lineage.zip(new.lineage).is_some_and(|it| it.0 != it.1);
        follows.filter(is_former).map(|it| it.name.clone())
    })
}

/// The last backup of each side of a divergence that no longer sells.
fn ended_sides(catalogue: &Catalogue, now: u64) -> BTreeSet<String> {
    let (ends, heads) = (catalogue.ends(), catalogue.heads());
    // A side that still sells moves its end with each backup.
    let goes_on = |name: &String| {
        let place = heads.iter().position(|it| it.plan.name == *name);
        place.is_some_and(|it| it + 1 == heads.len() || catalogue.all[name].is_recent(now))
    };
    ends.iter().map(|it| &it.plan.name).filter(|it| !goes_on(it)).cloned().collect()
}

/// The last backup of each side that a merge has joined.
fn joined_sides(catalogue: &Catalogue) -> BTreeSet<String> {
    // An edition also names forerunners, so it is asked only if no ledger has had the depot's own record.
    let joins = catalogue.backups().filter(|it| it.edition == 0 || !catalogue.ledger.is_complete);
    let joined = joins.flat_map(|join| {
        let follows = join.record.plan.follows.iter().filter_map(|it| catalogue.get(it));
        let follows = Vec::from_iter(follows.map(|it| &it.plan).take(MOST_JOINED));
        let is_side = |it: &&Plan| !follows.iter().any(|other| is_within(it, other));
        let sides = Vec::from_iter(follows.iter().copied().filter(is_side).map(|it| &it.name));
        if sides.len() > 1 { sides } else { Vec::new() }
    });
    joined.cloned().collect()
}

/// Their tips show that `other` has every write of `plan`, as after a cut in which one node wrote.
fn is_within(plan: &Plan, other: &Plan) -> bool {
    !plan.tip.is_empty()
        && has_all(&other.tip, &plan.tip)
        && (plan.tip != other.tip || plan.name < other.name)
}
