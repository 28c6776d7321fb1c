//! The backups at a target, and how they are related. No clock has a say in that.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use twinvol_host::units::date;

use crate::format::{
    BEGUN, JSON, KEPT_RECORDS, Kind, PRUNED, Plan, Record, SENT_RECORDS, number_of,
};
use crate::in_parallel;
use crate::store::{Damaged, Object, Store};

#[derive(Clone)]
pub struct Backup {
    pub record: Record,
    /// 0 until `prune` has written one.
    pub(crate) edition: u64,
    /// When the target got it, by its own clock.
    pub(crate) arrived_unix_seconds: u64,
}

#[derive(Clone, Default)]
pub struct Catalogue {
    /// With those that are being pruned, which may still be another's base.
    pub(crate) all: BTreeMap<String, Backup>,
    pub(crate) pruned: BTreeSet<String>,
    /// Those whose record cannot be read.
    pub unreadable: BTreeMap<String, Damaged>,
    /// Begun, and neither whole nor given up.
    pub(crate) begun: BTreeMap<String, Plan>,
    /// All that are there, in any form, and the highest of their numbers.
    names: BTreeSet<String>,
    pub(crate) last_number: u64,
}

/// The backup that a plan, a record or a mark is of, and its edition.
pub(crate) fn subject(key: &str) -> Option<(&str, u64)> {
    let file = key.rsplit_once('/')?.1;
    let file = if key.starts_with(PRUNED) { file } else { file.strip_suffix(JSON)? };
    let (name, edition) = file.split_once('.').unwrap_or((file, "0"));
    let edition = edition.parse().ok().filter(|&it| (it > 0) == key.starts_with(KEPT_RECORDS))?;
    number_of(name).map(|_| (name, edition))
}

impl Catalogue {
    pub fn load(store: &Store) -> Result<Catalogue> {
        Catalogue::default().reload(store)
    }

    /// Reads only the records that are new. A prune may run meanwhile, so a fault counts only if it stays.
    pub(crate) fn reload(&self, store: &Store) -> Result<Catalogue> {
        let (mut found, mut earlier_faults) = (self.reload_once(store)?, Vec::new());
        loop {
            let plans = found.records().into_iter().map(|it| &it.plan);
            let lost_bases =
                plans.filter_map(|it| it.base.clone()).filter(|it| !found.all.contains_key(it));
            let faults =
                Vec::from_iter(lost_bases.chain(found.unreadable.values().map(|it| it.0.clone())));
            if faults.is_empty() || faults == earlier_faults {
                return Ok(found);
            }
            (found, earlier_faults) = (found.reload_once(store)?, faults);
        }
    }

    /// The order of the listings matters: what is written later is listed later, and the marks come before
    /// the records, which are deleted first.
    fn reload_once(&self, store: &Store) -> Result<Catalogue> {
        let (begun, pruned) = (store.list(BEGUN)?, store.list(PRUNED)?);
        let records = [store.list(SENT_RECORDS)?, store.list(KEPT_RECORDS)?].concat();
        let names = |all: &[Object]| -> BTreeSet<String> {
            all.iter().filter_map(|it| Some(subject(&it.key)?.0.to_owned())).collect()
        };
        let mut found = Catalogue { pruned: names(&pruned), ..Default::default() };
        found.names = [&begun, &pruned, &records].into_iter().flat_map(|it| names(it)).collect();
        found.last_number = found.names.iter().filter_map(|it| number_of(it)).max().unwrap_or(0);

        let mut newest = HashMap::<&str, (u64, &str, u64)>::new();
        for Object { key, unix_seconds, .. } in &records {
            let Some((name, edition)) = subject(key) else { continue };
            let known = newest.entry(name).or_insert((edition, key, *unix_seconds));
            (known.0, known.1) = (known.0, known.1).max((edition, key));
            known.2 = known.2.min(*unix_seconds);
        }
        let newest = Vec::from_iter(newest);
        let loaded = in_parallel(&newest, |&(name, (edition, key, arrived_unix_seconds))| {
            let is_same = |it: &&Backup| {
                (it.edition, it.arrived_unix_seconds) == (edition, arrived_unix_seconds)
            };
            if let Some(known) = self.all.get(name).filter(is_same) {
                return Ok(Ok(known.clone()));
            }
            Damaged::catch(store.load_json(key).and_then(|record: Record| {
                let is_earlier =
                    |it: &String| number_of(it).is_some_and(|it| it <= record.plan.number());
                let is_sound = record.plan.name == name && record.plan.needs().all(is_earlier);
                ensure!(is_sound, Damaged::contents(key));
                Ok(Backup { record, edition, arrived_unix_seconds })
            }))
        })?;
        for ((name, _), backup) in newest.into_iter().zip(loaded) {
            match backup {
                Ok(backup) => drop(found.all.insert(name.into(), backup)),
                Err(_) if found.pruned.contains(name) => {}
                Err(damage) => drop(found.unreadable.insert(name.into(), damage)),
            }
        }

        let mut ended = &names(&records) | &found.pruned;
        ended.extend(found.all.values().flat_map(|it| it.record.plan.gives_up.clone()));
        for name in names(&begun).difference(&ended) {
            let plan = Damaged::catch(store.load_json::<Plan>(&format!("{BEGUN}/{name}{JSON}")))?;
            found
                .begun
                .extend(plan.ok().filter(|it| it.name == *name).map(|it| (name.clone(), it)));
        }
        Ok(found)
    }

    pub(crate) fn has_heard_of(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    pub fn get(&self, name: &str) -> Option<&Record> {
        self.all.get(name).filter(|_| !self.pruned.contains(name)).map(|it| &it.record)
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
            let missing = || Damaged(format!("the object {SENT_RECORDS}/{name}{JSON} is missing"));
            let found = self.all.get(name).filter(|_| chain.len() < self.all.len());
            let found =
                found.ok_or_else(|| self.unreadable.get(name).cloned().unwrap_or_else(missing))?;
            next = found.record.plan.base.as_deref();
            chain.push(&found.record);
        }
        Ok(chain)
    }

    /// Without a name, the one that is known to be the newest.
    pub fn choose(&self, name: Option<&str>) -> Result<&Record> {
        if let Some(name) = name {
            self.unreadable.get(name).cloned().map_or(Ok(()), Err)?;
            return self.get(name).with_context(|| {
                format!("there is no backup called {name:?}; `twinvol backup list` lists them")
            });
        }
        let heads = self.heads();
        let newest = heads.iter().map(|it| it.plan.number()).max();
        if let Some((_, damage)) = self.unreadable.iter().find(|it| number_of(it.0) >= newest) {
            bail!("{damage}, and may be the newest backup; choose one with --backup");
        }
        let describe = |Record { plan, .. }: &&Record| {
            format!("{} (node {}, {})", plan.name, plan.node, date(plan.created_unix_seconds))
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
