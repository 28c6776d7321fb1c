//! Removes backups at head office. Those that stay keep their names, so a depot needs to know nothing.
//!
//! 1. Each that stays and has lost its base gets a merged layer. All that stay are then checked.
//! 2. Their new records are written. Up to here nothing has been taken away.
//! 3. Each that is to go is marked, and the target is listed again. A depot writes its plan and then
//!    lists the marks, so one of the two sees the other. If a new plan needs a marked backup, start again.
//! 4. The marked records are deleted, then the objects that nothing names, and then the marks.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Result, bail, ensure};

use crate::catalogue::{Catalogue, subject};
use crate::format::{
    BEGUN, CLAIMS, JSON, KEPT_DATA, KEPT_RECORDS, LOCK, Layer, PRUNED, Pack, Record, SENT_RECORDS,
};
use crate::packer::write_layer;
use crate::retention::Keep;
use crate::store::{Object, SENT_DATA, Store};
use crate::sweep::{Reading, Sweep};
use crate::{check, in_parallel};

const TRIES: usize = 5;
/// A smaller pack is merged with its neighbours even if it has not changed.
const LEAST_REUSED_BYTES: u64 = if cfg!(test) { 1 } else { 256 << 10 };

pub struct Wish {
    pub keep: Keep,
    /// These go whatever they hold.
    pub drop: Vec<String>,
    pub breaks_lock: bool,
}

pub struct Pruned {
    pub removed: BTreeSet<String>,
    pub kept: usize,
    pub deleted_bytes: u64,
}

/// The backups that would go.
pub fn choose(catalogue: &Catalogue, wish: &Wish) -> Result<BTreeSet<String>> {
    let known =
        BTreeSet::from_iter(catalogue.all.keys().chain(catalogue.unreadable.keys()).cloned());
    if let Some(name) = wish.drop.iter().find(|it| !known.contains(*it)) {
        bail!("there is no backup called {name:?}; `twinvol backup list` lists them");
    }
    if let Some((name, damage)) = catalogue.unreadable.iter().find(|it| !wish.drop.contains(it.0)) {
        bail!("nothing was pruned, since {damage}; put it back, or pass --drop {name}");
    }
    let mut rest = catalogue.clone();
    rest.pruned.extend(wish.drop.iter().cloned());
    let mut kept = wish.keep.choose(&rest);
    for plan in catalogue.unfinished() {
        if let Some(name) = plan.needs().find(|it| wish.drop.contains(it)) {
            bail!(
                "the depot is sending {}, which needs {name}; try again once that is whole",
                plan.name
            );
        }
        kept.extend(plan.needs().cloned());
    }
    Ok(&known - &kept)
}

pub fn prune(store: &Store, wish: &Wish) -> Result<Pruned> {
    if wish.breaks_lock {
        store.delete(LOCK)?;
    }
    let mine = format!("{:?} {}\n", twinvol_host::units::unix_time(), std::process::id());
    ensure!(
        store.create(LOCK, mine.as_bytes())? || store.get(LOCK)? == mine.as_bytes(),
        "another prune is running there; if it was killed, pass --unlock"
    );
    let pruned = (0..TRIES).find_map(|_| try_prune(store, wish).transpose());
    let unlocked = store.delete(LOCK);
    let Some(pruned) = pruned.transpose()? else {
        bail!("the depot keeps beginning backups on those that are to go; try again later");
    };
    unlocked.map(|()| pruned)
}

fn try_prune(store: &Store, wish: &Wish) -> Result<Option<Pruned>> {
    let before = Catalogue::load(store)?;
    let gone = choose(&before, wish)?;
    let mut after = before.clone();
    after.pruned.clone_from(&gone);
    after.unreadable.clear();
    let mut changed = Vec::new();
    for (name, backup) in after.all.iter_mut().filter(|it| !gone.contains(it.0)) {
        if backup.record.plan.needs().any(|it| gone.contains(it)) {
            let new = without(store, &before, &gone, &backup.record)?;
            if new.layer != backup.record.layer || new.plan.needs().ne(backup.record.plan.needs()) {
                (backup.record, backup.edition) = (new, backup.edition + 1);
                changed.push(name.clone());
            }
        }
    }
    if (!gone.is_empty() || after.all.keys().any(|it| after.chain(it).is_err()))
        && let Some((name, damage)) = check::check(store, &after)?.pop_first()
    {
        bail!(
            "nothing was pruned, since {name} is to stay, and {damage}; see `twinvol backup check`, and \
             pass --drop for each backup that is beyond repair"
        );
    }
    for name in changed {
        let backup = &after.all[&name];
        let key = format!("{KEPT_RECORDS}/{name}.{:06}{JSON}", backup.edition);
        store.save_json(&key, &backup.record)?;
    }

    let mark = |name: &String| format!("{PRUNED}/{name}");
    before.pruned.difference(&gone).try_for_each(|it| store.delete(&mark(it)))?;
    let marks = Vec::from_iter(gone.iter().map(mark));
    in_parallel(&marks, |it| store.create(it, b"\n"))?;
    // Before the catalogue, which then has the plan or the record of each.
    let objects =
        [BEGUN, SENT_RECORDS, KEPT_RECORDS, SENT_DATA, KEPT_DATA].map(|it| store.list(it));
    let objects = objects.into_iter().collect::<Result<Vec<_>>>()?;
    let now = Catalogue::load(store)?;
    let plans = now.records().into_iter().map(|it| &it.plan).chain(now.unfinished());
    let plans = plans.filter(|it| !before.all.contains_key(&it.name));
    if plans.flat_map(|it| it.needs()).any(|it| gone.contains(it)) || !now.unreadable.is_empty() {
        let new_marks = Vec::from_iter(gone.difference(&before.pruned).map(mark));
        return in_parallel(&new_marks, |it| store.delete(it)).map(|_| None);
    }
    let deleted_bytes = delete_unneeded(store, &now, objects)?;
    in_parallel(&marks, |it| store.delete(it))?;
    Ok(Some(Pruned { removed: gone, kept: now.records().len(), deleted_bytes }))
}

/// The same backup, in a form that holds with or without those that are `gone`.
fn without(
    store: &Store,
    catalogue: &Catalogue,
    gone: &BTreeSet<String>,
    record: &Record,
) -> Result<Record> {
    let (plan, mut new) = (&record.plan, record.clone());
    let passed = |from| catalogue.reach(from, |it| gone.contains(it));
    let staying = |names: BTreeSet<&String>, own: &[String]| {
        let is_needed = |it: &&String| !gone.contains(*it) || own.contains(it);
        let names = names.into_iter().filter(|it| catalogue.all.contains_key(*it));
        Vec::from_iter(names.filter(is_needed).cloned())
    };
    let followed = passed(Vec::from_iter(&plan.follows));
    let removed = followed.iter().filter(|it| gone.contains(**it));
    let removed = removed.filter_map(|it| catalogue.all.get(*it));
    let aside = removed.flat_map(|it| &it.record.plan.sets_aside).chain(&plan.sets_aside);
    new.plan.sets_aside = staying(passed(aside.collect()), &plan.sets_aside);
    new.plan.follows = staying(followed, &plan.follows);

    if plan.base.as_ref().is_some_and(|it| gone.contains(it)) {
        let mut merge_chain = || {
            let chain = catalogue.chain(&plan.name)?;
            let count = 1 + chain[1..].iter().take_while(|it| gone.contains(&it.plan.name)).count();
            new.plan.base = chain.get(count).map(|it| it.plan.name.clone());
            let layers = in_parallel(&chain[..count], |it| store.layer(it))?;
            store.save(KEPT_DATA, &serde_json::to_vec(&merge(store, layers, count < chain.len())?)?)
        };
        let name = &plan.name;
        new.layer = merge_chain().map_err(|it: anyhow::Error| {
            it.context(format!(
                "nothing was pruned, since {name} is to stay, and cannot be rewritten"
            ))
        })?;
    }
    Ok(new)
}

/// The first is on top. Packs of the last that no other touches are used as they are.
fn merge(store: &Store, mut layers: Vec<Layer>, has_base: bool) -> Result<Layer> {
    let bottom = layers.pop().expect("there are two or more").packs;
    let mut touched = HashSet::new();
    let mut upper = Sweep::new(store, layers.clone(), Reading::Sums);
    while let Some(stretch) = upper.next_stretch()? {
        let first = bottom.partition_point(|it| it.blocks.end <= stretch.start);
        let met = bottom[first..].iter().take_while(|it| it.blocks.start < stretch.end);
        touched.extend(met.map(|it| it.blocks.start));
    }
    let is_reused =
        |it: &Pack| it.bytes >= LEAST_REUSED_BYTES && !touched.contains(&it.blocks.start);
    let (reused, packs): (Vec<_>, _) = bottom.into_iter().partition(is_reused);
    layers.push(Layer { packs });

    let mut sweep = Sweep::new(store, layers, Reading::Data);
    let mut gaps = reused.iter().peekable();
    let (mut layer, _) = write_layer(store, KEPT_DATA, has_base, |packer| {
        while let Some(stretch) = sweep.next_stretch()? {
            while gaps.next_if(|it| it.blocks.start < stretch.start).is_some() {
                packer.end_pack()?;
            }
            match sweep.top(&stretch)? {
                Some(data) => packer.put(stretch.start, &data)?,
                None => packer.zero(stretch)?,
            }
        }
        Ok(())
    })?;
    layer.packs.extend(reused);
    layer.packs.sort_by_key(|it| it.blocks.start);
    Ok(layer)
}

/// Folder by folder, so that a kill leaves no record without its data.
fn delete_unneeded(store: &Store, catalogue: &Catalogue, folders: Vec<Vec<Object>>) -> Result<u64> {
    let records = catalogue.records();
    let keys = in_parallel(&records, |record| {
        let packs = store.layer(record)?.packs.into_iter().flat_map(|it| [it.data, it.sums]);
        let pieces = record.files.iter().flat_map(|it| it.pieces.clone());
        Ok(Vec::from_iter(packs.chain(pieces).chain([record.layer.clone()])))
    })?;
    let named = HashSet::<String>::from_iter(keys.into_iter().flatten());
    let open = BTreeMap::from_iter(catalogue.unfinished().map(|it| (it.folder(), &it.name)));
    let is_needed = |key: &str| {
        let folder = key.rsplit_once('/').map_or("", |it| it.0);
        if folder.starts_with(SENT_DATA) || folder == KEPT_DATA {
            return named.contains(key) || open.contains_key(folder.trim_end_matches(CLAIMS));
        }
        let Some((name, edition)) = subject(key) else { return true };
        match folder {
            // It shows a record that has gone missing, which the depot can then send again.
            BEGUN => catalogue.begun.contains_key(name) || catalogue.get(name).is_some(),
            _ if catalogue.pruned.contains(name) => false,
            _ => edition == 0 || catalogue.all.get(name).is_none_or(|it| it.edition == edition),
        }
    };
    let mut deleted_bytes = 0;
    for mut objects in folders {
        objects.retain(|it| !is_needed(&it.key));
        in_parallel(&objects, |it| store.delete(&it.key))?;
        deleted_bytes += objects.iter().map(|it| it.bytes).sum::<u64>();
    }
    Ok(deleted_bytes)
}
