//! Restores every backup in passing, and compares each with what the depot read. It loads each object once.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;

use crate::catalogue::Catalogue;
use crate::format::{Digest, Record};
use crate::store::{Damaged, Store};
use crate::sweep::{Reading, Sweep};
use crate::{in_parallel, read};

#[derive(Debug, Default)]
pub struct Faults {
    /// Why each backup that cannot be restored cannot.
    pub volumes: BTreeMap<String, Damaged>,
    /// Of the others, why each whose audit log or settings cannot be restored cannot.
    pub files: BTreeMap<String, Damaged>,
}

pub fn check(store: &Store, catalogue: &Catalogue) -> Result<Faults> {
    let (mut faults, mut records) = (catalogue.faults(), BTreeMap::new());
    // The newest first, since its chain has most of the others.
    for Record { plan, .. } in catalogue.records().into_iter().rev() {
        if records.contains_key(&plan.name) {
            continue;
        }
        match catalogue.chain(&plan.name) {
            Ok(chain) => records.extend(chain.into_iter().map(|it| (&it.plan.name, it))),
            Err(damage) => drop(faults.insert(plan.name.clone(), damage)),
        }
    }
    let places: HashMap<_, _> = records.keys().copied().zip(0usize..).collect();
    let records = Vec::from_iter(records.into_values());
    let bases = Vec::from_iter(records.iter().map(|it| it.plan.base.as_ref().map(|it| places[it])));
    let chain = |top: usize| std::iter::successors(Some(top), |&it| bases[it]);

    let layers = store.layers(&records)?;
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

    // Of each backup: its digest, or the first damage in its chain. Each is worked out from its base's.
    let mut found: Vec<Option<Result<Digest, &Damaged>>> = vec![None; records.len()];
    for top in 0..records.len() {
        for place in
            Vec::from_iter(chain(top).take_while(|&it| found[it].is_none())).into_iter().rev()
        {
            let below = bases[place].and_then(|it| found[it]).unwrap_or(Ok(Digest(0)));
            let own = damage.get(&place).map_or(below, Err);
            found[place] = Some(own.map(|it| it.plus(gains[place])));
        }
    }
    let (mut files, mut sound) = (BTreeMap::new(), HashSet::new());
    for (record, found) in records.into_iter().zip(found.into_iter().flatten()) {
        let name = record.plan.name.clone();
        match found {
            _ if catalogue.pruned.contains(&name) => {}
            Err(damage) => drop(faults.insert(name, damage.clone())),
            Ok(digest) if digest != record.digest => drop(faults.insert(name, read::differs())),
            Ok(_) => {
                let new = Vec::from_iter(record.pieces().filter(|it| !sound.contains(it)));
                let loaded = in_parallel(&new, |key| store.load_piece(key).map(drop));
                match Damaged::catch(loaded)? {
                    Ok(_) => sound.extend(new),
                    Err(damage) => drop(files.insert(name, damage)),
                }
            }
        }
    }
    Ok(Faults { volumes: faults, files })
}
