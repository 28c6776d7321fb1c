//! The backups at a target, and how they are related. No clock has a say in that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use twinvol_host::units::date;

use crate::format::{
    BEGUN, KEPT_RECORDS, Kind, PRUNED, Plan, Record, SENT_RECORDS, has_all, number_of, owner,
    plan_key, record_key, subject,
};
use crate::in_parallel;
use crate::ledger::Ledger;
use crate::store::{Damaged, Object, Store};

/// Of all plans and records, in memory.
const MOST_BYTES: u64 = if cfg!(test) { 8 << 20 } else { 1 << 30 };
/// So many records are read between two looks at that.
const BATCH: usize = 32;
/// Of those that one record names, so many are reported.
const MOST_MISSING: usize = 16;

#[derive(Clone)]
pub struct Backup {
    pub record: Arc<Record>,
    /// 0 until `prune` has written one.
    pub(crate) edition: u64,
    /// When the target got it, by its own clock.
    pub(crate) arrived_unix_seconds: u64,
    bytes: u64,
}

#[derive(Clone, Default)]
pub struct Catalogue {
    /// With those that are being pruned, and those that have been and are still another's base.
    pub(crate) all: BTreeMap<String, Backup>,
    /// Those that no longer count as backups.
    pub(crate) pruned: BTreeSet<String>,
    /// Those whose record cannot be read.
    pub(crate) unreadable: BTreeMap<String, Damaged>,
    /// Begun, and neither whole nor given up.
    pub(crate) begun: BTreeMap<String, Plan>,
    /// Begun, and given up by a later backup.
    pub(crate) given_up: BTreeSet<String>,
    pub(crate) ledger: Arc<Ledger>,
    /// All that are there, in any form, and the highest of their numbers.
    pub(crate) names: BTreeSet<String>,
    pub(crate) last_number: u64,
    /// The highest number of one that is whole.
    pub last_whole_number: u64,
    bytes: u64,
}

/// The highest edition of each record, and when its first arrived.
fn editions(records: &[Object]) -> BTreeMap<&str, (u64, u64)> {
    let mut found = BTreeMap::<&str, (u64, u64)>::new();
    for Object { key, unix_seconds, .. } in records {
        let Some((name, edition)) = subject(key) else { continue };
        let known = found.entry(name).or_insert((edition, *unix_seconds));
        *known = (known.0.max(edition), known.1.min(*unix_seconds));
    }
    found
}

fn names(all: &[Object]) -> BTreeSet<String> {
    all.iter().filter_map(|it| Some(subject(&it.key)?.0.to_owned())).collect()
}

impl Backup {
    fn load(store: &Store, name: &str, (edition, arrived): (u64, u64)) -> Result<Backup> {
        let key = record_key(name, edition);
        let (record, bytes): (Record, _) = store.load_json(&key)?;
        let is_sound =
            record.plan.is_sound(name) && (edition > 0 || owner(&record.layer).is_some());
        ensure!(is_sound, Damaged::contents(&key));
        Ok(Backup { record: record.into(), edition, arrived_unix_seconds: arrived, bytes })
    }
}

impl Catalogue {
    pub fn load(store: &Store) -> Result<Catalogue> {
        Catalogue::default().reload(store)
    }

    /// Reads only the records that are new.
    pub(crate) fn reload(&self, store: &Store) -> Result<Catalogue> {
        self.once_steady(|it| it.reload_once(store))
    }

    /// Only that backup and its bases, each from its key. Nothing that a depot adds can get in their way.
    pub fn load_chain(store: &Store, name: &str) -> Result<Catalogue> {
        Catalogue::default().once_steady(|known| {
            let mut found = known.with_ledger_only(store)?;
            let kept = store.list(KEPT_RECORDS)?;
            let (kept, mut next) = (editions(&kept), number_of(name).map(|_| name.to_owned()));
            while let Some(name) = next.take().filter(|it| !found.all.contains_key(it)) {
                found.add(
                    store,
                    known,
                    &[(&name, kept.get(&*name).copied().unwrap_or_default())],
                )?;
                next = found.all.get(&name).and_then(|it| it.record.plan.base.clone());
            }
            let absent = Damaged::missing(&record_key(name, 0)).0;
            if !found.ledger.seen.contains_key(name) {
                found.unreadable.retain(|_, damage| damage.0 != absent);
            }
            let sent = store.list(SENT_RECORDS).unwrap_or_default();
            found.note_whole(names(&sent).iter().map(String::as_str).chain([name]));
            Ok(found)
        })
    }

    /// A prune may run meanwhile, so a fault counts only if it stays.
    fn once_steady(&self, load: impl Fn(&Catalogue) -> Result<Catalogue>) -> Result<Catalogue> {
        let (mut found, mut earlier_faults) = (load(self)?, Vec::new());
        loop {
            let bases = found.all.values().filter_map(|it| it.record.plan.base.clone());
            let lost_bases = bases.filter(|it| !found.all.contains_key(it));
            let damage = found.unreadable.values().map(|it| it.0.clone());
            let faults = Vec::from_iter(lost_bases.chain(damage).chain(found.faults().into_keys()));
            if faults.is_empty() || faults == earlier_faults {
                return Ok(found);
            }
            (found, earlier_faults) = (load(&found)?, faults);
        }
    }

    fn with_ledger_only(&self, store: &Store) -> Result<Catalogue> {
        let ledger = Ledger::reload(&self.ledger, store)?;
        // A mark may land late, so it counts only where no ledger says more.
        let pruned =
            if ledger.is_complete { ledger.leaving.clone() } else { names(&store.list(PRUNED)?) };
        Ok(Catalogue { pruned, ledger, ..Default::default() })
    }

    /// The order of the listings matters: what is written later is listed later, and the ledger comes before
    /// the records that it lets go.
    fn reload_once(&self, store: &Store) -> Result<Catalogue> {
        let begun = names(&store.list(BEGUN)?);
        let mut found = self.with_ledger_only(store)?;
        let records = [store.list(SENT_RECORDS)?, store.list(KEPT_RECORDS)?].concat();
        let (ledger, editions) = (found.ledger.clone(), editions(&records));
        found.names = &(&begun | &found.pruned) | &names(&records);
        found.names.retain(|it| !ledger.removed.contains(it));
        let numbers = found.names.iter().chain(ledger.seen.keys()).filter_map(|it| number_of(it));
        found.last_number = numbers.max().unwrap_or(0);
        found.note_whole(editions.keys().copied());

        let wanted = editions.iter().filter(|it| !ledger.removed.contains(*it.0));
        let mut wanted = Vec::from_iter(wanted.map(|(&name, &edition)| (name, edition)));
        // The record of a removed backup is read only as a base, so one that lands late revives nothing.
        while !wanted.is_empty() {
            found.add(store, self, &wanted)?;
            let bases =
                wanted.iter().filter_map(|it| found.all.get(it.0)?.record.plan.base.as_ref());
            let bases =
                bases.filter(|it| ledger.removed.contains(*it) && !found.all.contains_key(*it));
            let bases = BTreeMap::from_iter(bases.filter_map(|it| editions.get_key_value(&**it)));
            wanted = bases.into_iter().map(|(&name, &edition)| (name, edition)).collect();
        }

        let plans = found.all.values().map(|it| &it.record.plan);
        let ended = plans.flat_map(|it| &it.gives_up).chain(ledger.given_up.keys());
        let open =
            begun.into_iter().filter(|it| !editions.contains_key(&**it) && !found.is_pruned(it));
        let mut open = BTreeSet::from_iter(open);
        found.given_up = ended.filter_map(|it| open.take(it)).collect();
        for name in open {
            if let Ok((plan, bytes)) = Damaged::catch(store.load_json::<Plan>(&plan_key(&name)))? {
                found.count(bytes)?;
                found.begun.extend(plan.is_sound(&name).then_some((name, plan)));
            }
        }
        Ok(found)
    }

    /// Reads those of these records that are not `known`.
    fn add(&mut self, store: &Store, known: &Catalogue, all: &[(&str, (u64, u64))]) -> Result<()> {
        let mut new = Vec::new();
        for &(name, listed) in all {
            match known.all.get(name).filter(|it| (it.edition, it.arrived_unix_seconds) == listed) {
                Some(backup) => self.insert(name, Ok(backup.clone()))?,
                None => new.push((name, listed)),
            }
        }
        for batch in new.chunks(BATCH) {
            let loaded = in_parallel(batch, |it| Damaged::catch(Backup::load(store, it.0, it.1)))?;
            batch.iter().zip(loaded).try_for_each(|(it, backup)| self.insert(it.0, backup))?;
        }
        Ok(())
    }

    fn insert(&mut self, name: &str, backup: Result<Backup, Damaged>) -> Result<()> {
        if self.is_removed(name) {
            self.pruned.insert(name.into());
        }
        let is_other =
            |it: &Backup| self.ledger.seen.get(name).is_some_and(|seen| *seen != it.record.digest);
        let least_edition = self.ledger.editions.get(name).copied().unwrap_or(0);
        let damage = match backup {
            Ok(backup) if backup.edition < least_edition => {
                Damaged::missing(&record_key(name, least_edition))
            }
            Ok(backup) if is_other(&backup) => {
                let key = record_key(name, backup.edition);
                Damaged(format!("the object {key} has been overwritten"))
            }
            Ok(backup) => {
                self.count(backup.bytes)?;
                self.all.insert(name.into(), backup);
                return Ok(());
            }
            Err(damage) => damage,
        };
        self.unreadable.insert(name.into(), damage);
        Ok(())
    }

    fn count(&mut self, bytes: u64) -> Result<()> {
        self.bytes += bytes;
        ensure!(
            self.bytes <= MOST_BYTES,
            "the target has too many records to read; delete those in {SENT_RECORDS} and {BEGUN} that the \
             depot did not send. `twinvol restore --backup NAME` needs none of them"
        );
        Ok(())
    }

    fn note_whole<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        let numbers = names.filter(|it| !self.is_removed(it)).filter_map(number_of);
        self.last_whole_number = numbers.max().unwrap_or(0);
    }

    /// The backups whose records cannot be read, or are known to have been there and have gone.
    pub fn faults(&self) -> BTreeMap<String, Damaged> {
        let is_lost = |it: &&String| !self.all.contains_key(*it) && !self.is_removed(it);
        // A prune that kept no ledger left the name of what it removed, but not its plan.
        let was_there = |it: &&String| self.ledger.is_complete || self.names.contains(*it);
        let named = self.backups().flat_map(|it| {
            it.record.plan.needs().filter(is_lost).filter(was_there).take(MOST_MISSING)
        });
        let missing = self.ledger.seen.keys().filter(is_lost).chain(named);
        let missing = missing.map(|it| (it.clone(), Damaged::missing(&record_key(it, 0))));
        let all = missing.chain(self.unreadable.clone());
        all.filter(|it| !self.pruned.contains(&it.0)).collect()
    }

    pub(crate) fn is_removed(&self, name: &str) -> bool {
        self.ledger.removed.contains(name)
    }

    /// Of the records that a prune has rewritten.
    pub(crate) fn editions(&self) -> impl Iterator<Item = (String, u64)> {
        self.all.iter().filter(|it| it.1.edition > 0).map(|(name, it)| (name.clone(), it.edition))
    }

    pub(crate) fn is_pruned(&self, name: &str) -> bool {
        self.pruned.contains(name) || self.is_removed(name)
    }

    pub(crate) fn has_heard_of(&self, name: &str) -> bool {
        self.names.contains(name) || self.is_removed(name)
    }

    /// Those that count.
    pub(crate) fn backups(&self) -> impl Iterator<Item = &Backup> {
        self.all.iter().filter(|it| !self.pruned.contains(it.0)).map(|it| it.1)
    }

    pub fn get(&self, name: &str) -> Option<&Record> {
        self.all.get(name).filter(|_| !self.pruned.contains(name)).map(|it| &*it.record)
    }

    /// Of the volume and of copies. Each comes after all whose writes it has.
    pub fn records(&self) -> Vec<&Record> {
        let mut all = Vec::from_iter(self.all.keys().filter_map(|it| self.get(it)));
        all.sort_by_key(|it| (it.plan.number(), it.plan.kind == Kind::Copy));
        all
    }

    pub fn of_kind(&self, kind: Kind) -> Vec<&Record> {
        self.records().into_iter().filter(|it| it.plan.kind == kind).collect()
    }

    pub fn unfinished(&self) -> impl Iterator<Item = &Plan> {
        self.begun.values()
    }

    /// The backups of the volume that may have writes which no other has.
    pub fn ends(&self) -> Vec<&Record> {
        let all = self.of_kind(Kind::Volume);
        let followed = self.reach(all.iter().flat_map(|it| &it.plan.follows), |_| true);
        all.into_iter().filter(|it| !followed.contains(&it.plan.name)).collect()
    }

    /// The ends that no operator has decided against. There is one, unless the pair has diverged.
    pub fn heads(&self) -> Vec<&Record> {
        let aside = self.all.values().flat_map(|it| &it.record.plan.sets_aside);
        let aside = self.reach(aside, |_| true);
        self.ends().into_iter().filter(|it| !aside.contains(&it.plan.name)).collect()
    }

    /// These, and what they follow, for as long as the walk `goes_on`.
    pub(crate) fn reach<'a>(
        &'a self,
        from: impl IntoIterator<Item = &'a String>,
        goes_on: impl Fn(&str) -> bool,
    ) -> BTreeSet<&'a String> {
        let (mut seen, mut next) = (BTreeSet::new(), Vec::from_iter(from));
        while let Some(name) = next.pop() {
            if seen.insert(name) && goes_on(name) {
                next.extend(self.all.get(name).into_iter().flat_map(|it| &it.record.plan.follows));
            }
        }
        seen
    }

    /// That backup, its base, and so on.
    pub(crate) fn chain(&self, name: &str) -> Result<Vec<&Record>, Damaged> {
        let (mut chain, mut next) = (Vec::new(), Some(name));
        while let Some(name) = next {
            let missing = || Damaged::missing(&record_key(name, 0));
            let found = self.all.get(name).filter(|_| chain.len() < self.all.len());
            let found =
                found.ok_or_else(|| self.unreadable.get(name).cloned().unwrap_or_else(missing))?;
            next = found.record.plan.base.as_deref();
            chain.push(&*found.record);
        }
        Ok(chain)
    }

    /// No whole backup is shown to have the sales of this plan. None has those of a copy.
    pub(crate) fn may_lack_writes_of(&self, plan: &Plan) -> bool {
        let mut tips = self.backups().filter_map(|it| it.record.plan.earlier_tip.as_ref());
        plan.kind == Kind::Copy || !(plan.tip.is_empty() || tips.any(|it| has_all(it, &plan.tip)))
    }

    /// That plan is of a copy that has been sent under a later name.
    pub(crate) fn has_later_copy(&self, plan: &Plan) -> bool {
        let is_later =
            |it: &&Record| it.plan.source == plan.source && it.plan.number() > plan.number();
        plan.kind == Kind::Copy && self.of_kind(Kind::Copy).iter().any(is_later)
    }

    /// Without a name, the one that is known to be the newest.
    pub fn choose(&self, name: Option<&str>) -> Result<&Record> {
        let faults = self.faults();
        if let Some(name) = name {
            faults.get(name).cloned().map_or(Ok(()), Err)?;
            return self.get(name).with_context(|| {
                format!("there is no backup called {name:?}; `twinvol backup list` lists them")
            });
        }
        let heads = self.heads();
        let newest = heads.iter().map(|it| it.plan.number()).max();
        if let Some((_, damage)) = faults.iter().find(|it| number_of(it.0) >= newest) {
            bail!("{damage}, and may be the newest backup; choose one with --backup");
        }
        let describe = |Record { plan, .. }: &&Record| {
            format!(
                "{} (node {}, {})",
                plan.name,
                plan.node.escape_debug(),
                date(plan.created_unix_seconds)
            )
        };
        match heads[..] {
            [] => bail!("there is no whole backup there"),
            [head] => Ok(head),
            _ => bail!(
                "each of these backups may have writes that the others lack, so choose one with --backup: {}",
                Vec::from_iter(heads.iter().map(describe)).join(", ")
            ),
        }
    }
}
