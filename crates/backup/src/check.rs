//! Restores every backup in passing, and compares each with what the depot read. It loads each object once.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;

use crate::catalogue::Catalogue;
use crate::format::{Digest, Record};
use crate::store::{Damaged, Store};
use crate::sweep::{Reading, Sweep};
use crate::{in_parallel, read};

/// Why each backup that cannot be restored cannot.
pub fn check(store: &Store, catalogue: &Catalogue) -> Result<BTreeMap<String, Damaged>> {
    let (mut faults, mut records) = (catalogue.unreadable.clone(), BTreeMap::new());
    for Record { plan, .. } in catalogue.records() {
        match catalogue.chain(&plan.name) {
            Ok(chain) => records.extend(chain.into_iter().map(|it| (&it.plan.name, it))),
            Err(damage) => drop(faults.insert(plan.name.clone(), damage)),
        }
    }
    let places: HashMap<_, _> = records.keys().copied().zip(0usize..).collect();
    let records = Vec::from_iter(records.into_values());
    let bases = Vec::from_iter(records.iter().map(|it| it.plan.base.as_ref().map(|it| places[it])));
    let chain = |top: usize| std::iter::successors(Some(top), |&it| bases[it]);

    let layers = in_parallel(&records, |it| Damaged::catch(store.layer(it)))?;
    let lost =
        layers.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref().err()?.clone())));
    let mut damage = HashMap::<_, _>::from_iter(lost);
    let layers = layers.into_iter().map(Result::unwrap_or_default).collect();
    let mut sweep = Sweep::new(store, layers, Reading::Check);
    // What each layer adds to its base's digest.
    let mut gains = vec![Digest(0); records.len()];
    while let Some(stretch) = sweep.next_stretch()? {
        let total = |layer| {
            anyhow::Ok(sweep.of(layer, &stretch)?.map_or(Digest(0), |it| Digest::of_sums(&it)))
        };
        for &layer in &sweep.covering {
            let hidden = chain(layer).skip(1).find(|it| sweep.covering.contains(it));
            let hidden = hidden.map(total).transpose()?.unwrap_or_default();
            gains[layer] = gains[layer].plus(total(layer)?).minus(hidden);
        }
    }
    damage.extend(sweep.damage);

    fn pieces(record: &Record) -> impl Iterator<Item = &String> {
        record.files.iter().flat_map(|it| &it.pieces)
    }
    let keys = Vec::from_iter(BTreeSet::from_iter(records.iter().flat_map(|it| pieces(it))));
    let loaded = in_parallel(&keys, |key| Damaged::catch(store.load(key).map(drop)))?;
    let loaded = HashMap::<_, _>::from_iter(keys.into_iter().zip(loaded));
    for (place, record) in records.iter().enumerate() {
        let digest = chain(place).map(|it| gains[it]).fold(Digest(0), Digest::plus);
        let fault = (chain(place).find_map(|it| damage.get(&it).cloned()))
            .or_else(|| pieces(record).find_map(|it| loaded[it].clone().err()))
            .or_else(|| (digest != record.digest).then(read::differs));
        faults.extend(fault.map(|it| (record.plan.name.clone(), it)));
    }
    faults.retain(|name, _| !catalogue.pruned.contains(name));
    Ok(faults)
}
