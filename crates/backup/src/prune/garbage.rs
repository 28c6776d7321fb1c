//! Deletes what can never be needed again, so that a request which lands late does no harm.

use std::collections::HashSet;

use anyhow::Result;

use crate::catalogue::Catalogue;
use crate::format::{BEGUN, KEPT_DATA, KEPT_RECORDS, PRUNED, SENT_RECORDS, owner, subject};
use crate::in_parallel;
use crate::store::{Object, SENT_DATA, Store, random_word};

/// A folder for one try at that edition's layer. No other try writes there.
pub(super) fn new_folder(name: &str, edition: u64) -> String {
    format!("{KEPT_DATA}/{name}.{edition:06}.{}", random_word())
}

/// The backup and the edition that an object in such a folder was written for.
pub(super) fn purpose(key: &str) -> Option<(&str, u64)> {
    let folder = key.strip_prefix(KEPT_DATA)?.strip_prefix('/')?.split_once('/')?.0;
    let [name, edition, _] = Vec::from_iter(folder.split('.'))[..] else { return None };
    Some((name, edition.parse().ok()?))
}

/// The keys that the records name.
pub(super) struct Named(HashSet<String>);

impl Named {
    pub(super) fn by(store: &Store, catalogue: &Catalogue) -> Result<Named> {
        let records = Vec::from_iter(catalogue.all.values().map(|it| &*it.record));
        let layers = store.layers(&records)?.into_iter().collect::<Result<Vec<_>, _>>()?;
        let counted = catalogue.records().into_iter().flat_map(|it| it.pieces());
        let keys = layers.iter().flat_map(|it| it.keys()).chain(records.iter().map(|it| &it.layer));
        Ok(Named(keys.chain(counted).cloned().collect()))
    }
}

/// It takes a fact: that its backup is removed, or has a record which does without it.
pub(super) fn is_garbage(catalogue: &Catalogue, named: &Named, key: &str) -> bool {
    let edition_of = |name| catalogue.all.get(name).map(|it| it.edition);
    let is_over = |name| catalogue.is_removed(name) && edition_of(name).is_none();
    if named.0.contains(key) {
        false
    } else if let Some((name, _)) = owner(key) {
        catalogue.is_removed(name) || edition_of(name).is_some()
    } else if let Some((name, edition)) = purpose(key) {
        // Until that number is taken, the edition may still land.
        is_over(name) || edition_of(name) >= Some(edition)
    } else if let Some((name, edition)) = subject(key) {
        match key {
            _ if is_over(name) => true,
            _ if key.starts_with(PRUNED) => !catalogue.pruned.contains(name),
            // The plan and the depot's own record show that a later edition has gone missing.
            _ => edition > 0 && edition_of(name) > Some(edition),
        }
    } else {
        key.rsplit_once('/').is_some_and(|it| it.0 == KEPT_DATA)
    }
}

/// Takes the garbage out of `objects`, and returns its size.
pub(super) fn delete(
    store: &Store,
    catalogue: &Catalogue,
    objects: &mut Vec<Object>,
) -> Result<u64> {
    let (named, mut bytes) = (Named::by(store, catalogue)?, 0);
    // In this order, a kill leaves no record without its data or its mark.
    for folder in [BEGUN, SENT_RECORDS, KEPT_RECORDS, SENT_DATA, KEPT_DATA, PRUNED] {
        let goes =
            |it: &mut Object| it.key.starts_with(folder) && is_garbage(catalogue, &named, &it.key);
        let garbage = Vec::from_iter(objects.extract_if(.., goes));
        in_parallel(&garbage, |it| store.delete(&it.key))?;
        bytes += garbage.iter().map(|it| it.bytes).sum::<u64>();
    }
    Ok(bytes)
}
