//! Removes backups at head office. Those that stay keep their names, so a depot needs to know nothing.
//!
//! 1. It writes the ledger, which stops any earlier prune, and takes each edition's number that one has
//!    written data for. No late request of theirs can then name anything that this one deletes.
//! 2. It chooses, and checks all that stay. Their records get to name what those that go have followed.
//! 3. The ledger calls those *leaving*, and the target is listed again. A depot writes its plan and then
//!    reads the ledger, so one of the two sees the other. If a new plan needs one of them, start again.
//! 4. The ledger calls them *removed*. They count no more, though they may still be bases.
//! 5. It deletes the garbage, merges one backup with its removed bases, and repeats that.

mod choice;
mod garbage;
mod imports;
mod logs;
mod merge;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use twinvol_host::units::unix_time;

use self::choice::Choice;
use self::garbage::Named;
use crate::catalogue::Catalogue;
use crate::check::check;
use crate::format::{KEPT_DATA, KEPT_RECORDS, LOCK, PRUNED, Record, mark_key, owner, record_key};
use crate::in_parallel;
use crate::ledger::{Ledger, Replaced};
use crate::retention::Keep;
use crate::store::{Damaged, Object, Store, random_word};
use crate::survey::Survey;

const TRIES: usize = 5;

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

/// The backups that would go. It writes nothing, and so has only this machine's clock.
pub fn choose(store: &Store, wish: &Wish) -> Result<BTreeSet<String>> {
    Ok(choice::choose(store, &Survey::take(store)?, wish, unix_time().as_secs())?.gone)
}

pub fn prune(store: &Store, wish: &Wish) -> Result<Pruned> {
    if wish.breaks_lock {
        store.delete(LOCK)?;
    }
    let mine = format!("{:?} {}\n", unix_time(), random_word());
    ensure!(
        store.claim(LOCK, mine.as_bytes())?,
        "another prune is running there; if it was killed, pass --unlock"
    );
    let pruned = store.create(LOCK, mine.as_bytes()).and_then(|has_overwritten| {
        ensure!(
            !has_overwritten,
            "nothing was pruned, since this store ignores `If-None-Match: *`, and so cannot keep two \
             prunes apart; use one that honours it"
        );
        let pruned = (0..TRIES).find_map(|_| try_prune(store, wish).transpose());
        pruned.context("the depot keeps beginning backups on those that are to go; try again later")?
    });
    // A later prune may have broken this lock, and have its own.
    let unlocked = Damaged::catch(store.get(LOCK, mine.len() as u64)).and_then(|found| {
        if found.is_ok_and(|it| it == mine.as_bytes()) { store.delete(LOCK) } else { Ok(()) }
    });
    pruned.and_then(|it| unlocked.map(|()| it))
}

struct Prune<'a> {
    store: &'a Store,
    /// As this prune has read it, with its own changes.
    catalogue: Catalogue,
    /// Those that it has listed or written, and not deleted.
    objects: Vec<Object>,
}

/// `None` if the target has changed under it, before anything was removed.
fn try_prune(store: &Store, wish: &Wish) -> Result<Option<Pruned>> {
    let mut fence = Ledger::clone(&*Ledger::reload(&Default::default(), store)?);
    fence.check_readable().context("nothing was pruned")?;
    if !fence.commit(store)? {
        return Ok(None);
    }
    let mut objects = [KEPT_DATA, KEPT_RECORDS, PRUNED].map(|it| store.list(it)).into_iter();
    let mut objects = objects.try_fold(Vec::new(), |all, it| it.map(|it| [all, it].concat()))?;
    let mut survey = Survey::take(store)?;
    ensure!(survey.catalogue.ledger.number == fence.number, Replaced);
    let Choice { gone, given_up, ledger } =
        choice::choose(store, &survey, wish, fence.unix_seconds)?;
    objects.append(&mut survey.objects);
    let mut prune = Prune { store, catalogue: survey.catalogue, objects };
    prune.change_ledger(|it| *it = ledger)?;
    if !prune.take_open_editions()? {
        return Ok(None);
    }
    let mut deleted_bytes = 0;
    if prune.has_work(&gone, &given_up)? {
        prune.check_the_rest(&gone)?;
        if !prune.bypass(&gone)? || !prune.remove(&gone, &given_up)? {
            return Ok(None);
        }
        deleted_bytes = prune.compact()?;
        prune.change_ledger(|it| it.editions.clear())?;
    }
    Ok(Some(Pruned { removed: gone, kept: prune.catalogue.records().len(), deleted_bytes }))
}

impl Prune<'_> {
    fn change_ledger(&mut self, change: impl FnOnce(&mut Ledger)) -> Result<()> {
        let mut ledger = Ledger::clone(&self.catalogue.ledger);
        change(&mut ledger);
        ledger.editions.extend(self.catalogue.editions());
        ensure!(ledger.commit(self.store)?, Replaced);
        self.catalogue.ledger = ledger.into();
        Ok(())
    }

    /// As that backup's next edition. False if an earlier prune's has landed there.
    fn write_edition(&mut self, record: Record) -> Result<bool> {
        let backup = self.catalogue.all.get_mut(&record.plan.name).expect("it has been read");
        let key = record_key(&record.plan.name, backup.edition + 1);
        if !self.store.save_json(&key, &record)? {
            return Ok(false);
        }
        // Otherwise that number may have been used, and be free again.
        self.catalogue.ledger.check_latest(self.store)?;
        (backup.record, backup.edition) = (record.into(), backup.edition + 1);
        self.objects.push(Object { key, bytes: 0, unix_seconds: 0 });
        Ok(true)
    }

    /// A prune that has merged a layer may have a record for it on the way.
    fn take_open_editions(&mut self) -> Result<bool> {
        let purposes = self.objects.iter().filter_map(|it| garbage::purpose(&it.key));
        let open = BTreeSet::from_iter(purposes).into_iter().filter_map(|(name, edition)| {
            self.catalogue
                .all
                .get(name)
                .filter(|it| it.edition + 1 == edition && self.catalogue.chain(name).is_ok())
        });
        for record in Vec::from_iter(open.map(|it| Record::clone(&it.record))) {
            if !self.write_edition(record)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Otherwise it need not read the backups. It deletes the claims, which no reader needs.
    fn has_work(&self, gone: &BTreeSet<String>, given_up: &BTreeSet<String>) -> Result<bool> {
        let Prune { store, catalogue, objects } = self;
        let is_chain_broken = catalogue.all.values().any(|it| {
            it.record.plan.base.as_ref().is_some_and(|it| !catalogue.all.contains_key(it))
        });
        let has_news =
            !gone.is_empty() || !given_up.is_empty() || !catalogue.ledger.leaving.is_empty();
        if has_news || is_chain_broken || self.next_merge().is_some() {
            return Ok(true);
        }
        let Ok(named) = Damaged::catch(Named::by(store, catalogue))? else { return Ok(true) };
        let garbage = objects.iter().filter(|it| garbage::is_garbage(catalogue, &named, &it.key));
        let garbage = Vec::from_iter(garbage.map(|it| &it.key));
        if garbage.iter().any(|it| owner(it).is_none_or(|(_, is_claim)| !is_claim)) {
            return Ok(true);
        }
        in_parallel(&garbage, |it| store.delete(it)).map(|_| false)
    }

    fn without(&self, gone: &BTreeSet<String>) -> Catalogue {
        let mut rest = self.catalogue.clone();
        rest.pruned.retain(|it| self.catalogue.is_removed(it));
        rest.pruned.extend(gone.iter().cloned());
        rest
    }

    fn check_the_rest(&self, gone: &BTreeSet<String>) -> Result<()> {
        let rest = self.without(gone);
        let mut faults = check(self.store, &rest)?;
        if let Some((name, damage)) = faults.volumes.pop_first() {
            bail!(
                "nothing was pruned, since {name} is to stay, and {damage}; see `twinvol backup check`, and \
                 pass --drop for each backup that is beyond repair"
            );
        }
        // No other has the end of the audit log.
        let newest = rest.heads().pop().and_then(|it| faults.files.get_key_value(&it.plan.name));
        if let Some((name, damage)) = newest {
            bail!(
                "nothing was pruned, since the audit log or the settings of {name} are not whole: {damage}; \
                 put it back, or run `twinvol backup run --full` at the depot"
            );
        }
        Ok(())
    }

    /// Gives each that stays a form whose relations hold with or without those that are `gone`.
    fn bypass(&mut self, gone: &BTreeSet<String>) -> Result<bool> {
        let rest = self.without(gone);
        for record in rest.records() {
            let plan = &record.plan;
            let passed = |from| rest.reach(from, |it| rest.pruned.contains(it));
            let staying = |names: BTreeSet<&String>, own: &[String]| {
                let is_needed = |it: &&String| {
                    rest.get(it).is_some() || (gone.contains(*it) && own.contains(it))
                };
                Vec::from_iter(names.into_iter().filter(is_needed).cloned())
            };
            let followed = passed(Vec::from_iter(&plan.follows));
            let removed = followed.iter().filter(|it| rest.pruned.contains(**it));
            let removed = removed.filter_map(|it| rest.all.get(*it));
            let aside = removed.flat_map(|it| &it.record.plan.sets_aside).chain(&plan.sets_aside);
            let sets_aside = staying(passed(aside.collect()), &plan.sets_aside);
            let follows = staying(followed, &plan.follows);
            let adds = |new: &[String], old: &[String]| new.iter().any(|it| !old.contains(it));
            if adds(&follows, &plan.follows) || adds(&sets_aside, &plan.sets_aside) {
                let mut new = record.clone();
                (new.plan.follows, new.plan.sets_aside) = (follows, sets_aside);
                if !self.write_edition(new)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// False if a depot has begun a backup on one of them.
    fn remove(&mut self, gone: &BTreeSet<String>, given_up: &BTreeSet<String>) -> Result<bool> {
        let (store, earlier) = (self.store, self.catalogue.ledger.leaving.clone());
        self.change_ledger(|it| it.leaving.clone_from(gone))?;
        let marks = Vec::from_iter(gone.iter().map(|it| mark_key(it)));
        // A mark says all by being there.
        let _were_new = in_parallel(&marks, |it| store.create(it, b"\n"))?;
        if !self.still_holds(&self.catalogue.reload(store)?, gone, given_up) {
            self.change_ledger(|it| it.leaving = &earlier & gone)?;
            let new_marks = Vec::from_iter(gone.difference(&earlier).map(|it| mark_key(it)));
            return in_parallel(&new_marks, |it| store.delete(it)).map(|_| false);
        }
        self.change_ledger(|ledger| {
            ledger.leaving.clear();
            for name in gone.union(given_up) {
                ledger.seen.remove(name);
                ledger.sides.remove(name);
                ledger.given_up.remove(name);
                ledger.removed.insert(name.clone());
            }
        })?;
        self.objects.extend(marks.into_iter().map(|key| Object { key, bytes: 0, unix_seconds: 0 }));
        self.catalogue = self.without(gone);
        Ok(true)
    }

    /// Nothing that has arrived by `now` needs what goes, and all that stays is as it was checked.
    fn still_holds(
        &self,
        now: &Catalogue,
        gone: &BTreeSet<String>,
        given_up: &BTreeSet<String>,
    ) -> bool {
        let before = &self.catalogue;
        let plans = now.records().into_iter().map(|it| &it.plan).chain(now.unfinished());
        let mut needed =
            plans.filter(|it| !before.all.contains_key(&it.name)).flat_map(|it| it.needs());
        let is_as_checked =
            |it: &Record| now.get(&it.plan.name).is_some_and(|now| now.layer == it.layer);
        !needed.any(|it| gone.contains(it) && before.all.contains_key(it))
            && now.given_up.is_subset(&before.names)
            && given_up.iter().all(|it| now.get(it).is_none())
            && now.faults().is_empty()
            && self.without(gone).records().into_iter().all(is_as_checked)
    }

    /// Returns how much it has deleted.
    fn compact(&mut self) -> Result<u64> {
        let mut deleted_bytes = 0;
        loop {
            self.forget_unused_bases();
            deleted_bytes += garbage::delete(self.store, &self.catalogue, &mut self.objects)?;
            let Some(chain) = self.next_merge() else { return Ok(deleted_bytes) };
            let name = chain[0].plan.name.clone();
            self.merge(&chain).with_context(|| {
                format!("the old backups are removed, but {name} is not merged with them yet; prune again")
            })?;
        }
    }

    fn forget_unused_bases(&mut self) {
        let catalogue = &mut self.catalogue;
        let mut used = BTreeSet::new();
        let mut next = Vec::from_iter(catalogue.backups().map(|it| &it.record.plan.name));
        while let Some(name) = next.pop() {
            if used.insert(name.clone()) {
                next.extend(catalogue.all.get(name).and_then(|it| it.record.plan.base.as_ref()));
            }
        }
        catalogue.all.retain(|name, _| used.contains(name));
    }

    /// The oldest record that lies on removed ones, and those. A removed one on which several lie is
    /// not merged into them, since each would then have a copy of its blocks.
    fn next_merge(&self) -> Option<Vec<Record>> {
        let (all, mut users) = (&self.catalogue.all, BTreeMap::<&String, usize>::new());
        for base in all.values().filter_map(|it| it.record.plan.base.as_ref()) {
            *users.entry(base).or_default() += 1;
        }
        let is_merged =
            |name: &String| self.catalogue.is_removed(name) && users.get(name) == Some(&1);
        let below = |record: &&Record| {
            Some(&*all.get(record.plan.base.as_ref().filter(|it| is_merged(it))?)?.record)
        };
        let tops = all.values().map(|it| &*it.record).filter(|it| !is_merged(&it.plan.name));
        let top = tops.filter(|it| below(it).is_some()).min_by_key(|it| it.plan.number())?;
        // Their files are not needed, and a year of them is large.
        let bare = |it: &Record| Record {
            files: Vec::new(),
            plan: it.plan.clone(),
            layer: it.layer.clone(),
            ..*it
        };
        let bases = std::iter::successors(below(&top), below).map(bare);
        Some([top.clone()].into_iter().chain(bases).collect())
    }

    fn merge(&mut self, chain: &[Record]) -> Result<()> {
        let (store, mut record) = (self.store, chain[0].clone());
        let name = chain[0].plan.name.as_str();
        record.plan.base.clone_from(&chain[chain.len() - 1].plan.base);
        let folder = garbage::new_folder(name, self.catalogue.all[name].edition + 1);
        let mut write = || {
            let layers = in_parallel(chain, |it| store.layer(it))?;
            record.layer = merge::merge(store, &folder, layers, record.plan.base.is_some())?;
            store.layer(&record)?;
            // A later prune either stops this one here, or sees the folder and takes the edition's number.
            self.catalogue.ledger.check_latest(store)
        };
        if let Err(error) = write() {
            let _or_else_the_next_prune_does =
                store.list(&folder).and_then(|all| in_parallel(&all, |it| store.delete(&it.key)));
            return Err(error);
        }
        if !self.write_edition(record)? {
            // This try's folder is garbage once the edition that took its number has been read.
            self.objects.extend(store.list(&folder)?);
            let backup = self.catalogue.all.get_mut(name).expect("it has been read");
            let (theirs, _): (Record, _) =
                store.load_json(&record_key(name, backup.edition + 1))?;
            self.catalogue.ledger.check_latest(store)?;
            // An earlier prune's, whose merged layers have all been fenced off. So only relations differ.
            let ours = &backup.record;
            ensure!((&theirs.layer, &theirs.plan.base) == (&ours.layer, &ours.plan.base), Replaced);
            backup.edition += 1;
        }
        Ok(())
    }
}
