//! All that is under `sent/`, beside the catalogue: whatever no plan, record or prune accounts for.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Result, bail};

use crate::catalogue::Catalogue;
use crate::format::{
    BEGUN, Kind, Plan, SENT_RECORDS, is_name_of_copy, number_of, owner, plan_key, receipt_key,
    record_key, subject,
};
use crate::in_parallel;
use crate::objects::starts_with;
use crate::store::{Damaged, Object, SENT, SENT_DATA, Store};

/// Far longer than a depot takes from a backup's last data to its record.
const RECORD_SECONDS: u64 = 3600;

pub struct Survey {
    pub catalogue: Catalogue,
    /// Listed before the catalogue, which therefore has the plan or the record of each.
    pub(crate) objects: Vec<Object>,
    /// Backups without a record that have a receipt, or data and no plan. Any other may be their base.
    pub unexplained: BTreeMap<String, Damaged>,
    /// Backups that were pruned before there was a ledger, and of which others still use objects.
    pub(crate) formerly_pruned: BTreeSet<String>,
    /// Plans that were given up, and have a layer. Each may be a whole backup whose record is late or lost.
    pub doubtful: BTreeSet<String>,
}

impl Survey {
    pub fn take(store: &Store) -> Result<Survey> {
        let objects = store.list(SENT)?;
        let catalogue = Catalogue::load(store)?;
        let mut folders = BTreeMap::<&str, Vec<&Object>>::new();
        for object in &objects {
            if let Some((name, false)) = owner(&object.key).filter(|_| !is_draft(&object.key)) {
                folders.entry(name).or_default().push(object);
            }
        }
        let lacks_record = |name: &str| {
            let is_whole =
                catalogue.all.contains_key(name) || catalogue.unreadable.contains_key(name);
            !is_whole && !catalogue.is_pruned(name)
        };
        folders.retain(|&name, _| {
            let is_planned =
                catalogue.begun.contains_key(name) || catalogue.given_up.contains(name);
            !is_planned && lacks_record(name)
        });
        let mut formerly_pruned = BTreeSet::new();
        if !catalogue.ledger.is_complete && !folders.is_empty() {
            let used = used_folders(store, &catalogue)?;
            // Marks are left by such a prune that was killed as it deleted.
            let was_pruned = |name: &str| used.contains(name) || !catalogue.pruned.is_empty();
            for (&name, objects) in folders.iter().filter(|it| was_pruned(it.0)) {
                if !has_layer(store, objects)? {
                    formerly_pruned.insert(name.to_owned());
                }
            }
        }
        let unexplained = folders.into_keys().filter(|it| !formerly_pruned.contains(*it));
        let describe =
            |it| Damaged(format!("{SENT_DATA}/{it} has data, but its record is missing"));
        let receipts = objects.iter().filter_map(|it| {
            owner(&it.key).map(|it| it.0).filter(|name| receipt_key(name) == it.key)
        });
        let lost = receipts.filter(|it| lacks_record(it));
        let lost = lost.map(|it| (it.to_owned(), Damaged::missing(&record_key(it, 0))));
        let unexplained = lost.chain(unexplained.map(|it| (it.to_owned(), describe(it)))).collect();

        let mut doubtful = BTreeSet::new();
        for name in &catalogue.given_up {
            // A sender writes the layer, sees that its plan still counts, and only then writes the record.
            let objects = store.list(&format!("{SENT_DATA}/{name}"))?;
            doubtful.extend(has_layer(store, &Vec::from_iter(&objects))?.then(|| name.clone()));
        }
        Ok(Survey { catalogue, objects, unexplained, formerly_pruned, doubtful })
    }

    /// For choosing the newest backup. Whatever its number, one whose record is lost may have writes of its own,
    /// unless a readable record follows it, sets it aside, or has all the writes that its plan names.
    /// Without a receipt, all of its data must count as a sign that it had a record.
    pub fn check_no_head_is_lost(&self, store: &Store) -> Result<()> {
        let plans = self.catalogue.all.values().map(|it| &it.record.plan);
        let named = plans.flat_map(|it| it.follows.iter().chain(&it.sets_aside));
        let named = BTreeSet::from_iter(named.map(String::as_str));
        let is_open = |name: &str| !named.contains(name) && !is_name_of_copy(name);
        for (name, damage) in self.catalogue.faults().iter().chain(&self.unexplained) {
            if is_open(name) && self.may_have_own_writes(store, name)? {
                bail!(
                    "{damage}, and that backup may have writes that the others lack; choose one with --backup"
                );
            }
        }
        if let Some((name, _)) = self.unrecorded(store)?.iter().find(|it| is_open(it.0)) {
            bail!(
                "backup {name} may have writes that the others lack, and has all of its data, but no record; \
                 wait until the depot has finished it, put the record back, or choose one with --backup"
            );
        }
        Ok(())
    }

    /// Backups whose record is overdue by `now`. A depot sends that straight after the data.
    pub fn overdue(&self, store: &Store, now: u64) -> Result<BTreeMap<String, Damaged>> {
        let late = self.unrecorded(store)?.into_iter();
        let late = late.filter(|it| now.saturating_sub(it.1) >= RECORD_SECONDS);
        let describe = |name| {
            Damaged(format!(
                "all of its data is there, but {} is missing; if it was never whole, prune with --drop {name}",
                record_key(name, 0)
            ))
        };
        Ok(late.map(|(name, _)| (name.to_owned(), describe(name))).collect())
    }

    /// Backups that may have writes of their own, and have all of their data but no record, with the time of
    /// their last object. Each has either lost its record, or its sender has stopped just before that.
    fn unrecorded(&self, store: &Store) -> Result<Vec<(&str, u64)>> {
        let mut found = Vec::new();
        for name in self.catalogue.begun.keys().chain(&self.doubtful) {
            let is_its = |it: &&Object| owner(&it.key) == Some((name, false));
            let objects = Vec::from_iter(self.objects.iter().filter(is_its));
            if self.may_have_own_writes(store, name)? && has_layer(store, &objects)? {
                let last = objects.iter().map(|it| it.unix_seconds).max();
                found.extend(last.map(|it| (name.as_str(), it)));
            }
        }
        Ok(found)
    }

    /// As far as its plan shows. A copy has none once it has been sent under a later name.
    fn may_have_own_writes(&self, store: &Store, name: &str) -> Result<bool> {
        let plan = Damaged::catch(store.load_json::<Plan>(&plan_key(name)))?.ok().map(|it| it.0);
        Ok(plan.filter(|it| it.is_sound(name)).is_none_or(|it| match it.kind {
            Kind::Volume => it.tip.is_empty() || self.catalogue.may_lack_writes_of(&it),
            Kind::Copy => !self.catalogue.has_later_copy(&it),
        }))
    }

    /// The keys at which no depot writes. They count for nothing, and no prune deletes them.
    pub fn strays(&self) -> impl Iterator<Item = &str> {
        let keys = self.objects.iter().map(|it| it.key.as_str());
        keys.filter(|it| subject(it).is_none() && owner(it).is_none() && !is_draft(it))
    }

    /// Fails unless the ledger and the listings can be relied on.
    pub fn check_reliable(&self) -> Result<()> {
        let is_folder = |key: &&str| {
            let is_backups = |(above, name)| above == SENT_DATA && number_of(name).is_some();
            [BEGUN, SENT_RECORDS, SENT_DATA].contains(key)
                || key.rsplit_once('/').is_some_and(is_backups)
        };
        if let Some(key) = self.strays().find(is_folder) {
            bail!(
                "the object {key} may hide the folder of that name; no depot sends it, so delete it"
            );
        }
        self.catalogue.ledger.check_readable()
    }
}

/// What a write to a folder leaves if it is killed.
fn is_draft(key: &str) -> bool {
    key.contains("/.draft-")
}

/// The backups in whose folders some record has objects.
fn used_folders(store: &Store, catalogue: &Catalogue) -> Result<HashSet<String>> {
    let records = Vec::from_iter(catalogue.all.values().map(|it| &it.record));
    let used = in_parallel(&records, |record| {
        let layer = Damaged::catch(store.layer(record))?.unwrap_or_default();
        let keys = layer.keys().chain(record.pieces());
        Ok(BTreeSet::from_iter(keys.filter_map(|it| Some(owner(it)?.0.to_owned()))))
    })?;
    Ok(used.into_iter().flatten().collect())
}

/// Whether one of a folder's objects is a layer, or may have been.
fn has_layer(store: &Store, objects: &[&Object]) -> Result<bool> {
    // A layer names each pack and its sums in far less than this.
    let most_bytes = 1024 + 256 * objects.len() as u64;
    let small = objects.iter().filter(|it| it.bytes <= most_bytes && !is_draft(&it.key));
    let found = in_parallel(&Vec::from_iter(small), |it| {
        let stored = Damaged::catch(store.find(&it.key, most_bytes))?;
        Ok(stored.map_or(true, |it| {
            it.is_some_and(|it| starts_with(&it, br#"{"packs":"#) != Some(false))
        }))
    })?;
    Ok(found.contains(&true))
}
