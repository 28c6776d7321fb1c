//! Sending, pruning and reading against a model of the volume, with a kill or a rival at each request.

mod interleaving;
mod untrusted;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::catalogue::Catalogue;
use crate::check::{Faults, check};
use crate::depot::claim::{Activity, Claim};
use crate::depot::send;
use crate::depot::source::{Found, Source};
use crate::format::{BLOCK, Kind, Plan, VERSION};
use crate::prune::{Wish, prune};
use crate::read;
use crate::store::{Access, Backend, Body, Damaged, Object, Store, Target};
use crate::survey::Survey;

const BLOCKS: u64 = 96;
const DAY: u64 = 24 * 3600;

thread_local! {
    /// This thread does the jobs of `in_parallel` itself, in order.
    pub(crate) static IS_SERIAL: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Each block that is not zeros is all one byte.
type Image = BTreeMap<u64, u8>;
type Objects = Arc<Mutex<BTreeMap<String, Vec<u8>>>>;

struct Memory {
    objects: Objects,
    /// Comes before each request, and may fail it.
    hook: Box<dyn Fn() -> Result<()> + Send + Sync>,
}

/// A record arrives when it is made, but by day 1000. Prunes run on day 1010.
fn arrival(key: &str, stored: &[u8]) -> u64 {
    if !key.starts_with("sent/backups") {
        return 1010 * DAY;
    }
    let plan = serde_json::from_slice::<Plan>(&zstd::decode_all(stored).unwrap_or_default());
    plan.map_or(0, |it| it.created_unix_seconds).min(1000 * DAY)
}

impl Backend for Memory {
    fn list(&self, folder: &str) -> Result<Vec<Object>> {
        (self.hook)()?;
        let all = self.objects.lock().unwrap();
        let inside = all.iter().filter(|it| it.0.starts_with(&format!("{folder}/")));
        let object = |(key, bytes): (&String, &Vec<u8>)| Object {
            key: key.clone(),
            bytes: bytes.len() as u64,
            unix_seconds: arrival(key, bytes),
        };
        Ok(inside.map(object).collect())
    }

    fn get(&self, key: &str, _: u64) -> Result<Option<Vec<u8>>> {
        (self.hook)()?;
        Ok(self.objects.lock().unwrap().get(key).cloned())
    }

    fn create(&self, key: &str, mut body: Body) -> Result<bool> {
        (self.hook)()?;
        let (mut all, mut bytes) = (self.objects.lock().unwrap(), Vec::new());
        std::io::Read::read_to_end(&mut body, &mut bytes)?;
        Ok(!all.contains_key(key) && all.insert(key.into(), bytes).is_none())
    }

    fn delete(&self, key: &str) -> Result<()> {
        (self.hook)()?;
        self.objects.lock().unwrap().remove(key);
        Ok(())
    }
}

#[derive(Default)]
struct World {
    objects: Objects,
    /// By the name of its backup.
    images: BTreeMap<String, Image>,
}

impl Source for World {
    fn read(
        &self,
        id: &str,
        since: Option<&str>,
        visit: &mut dyn FnMut(Range<u64>, Found) -> Result<()>,
    ) -> Result<()> {
        let (image, old) = (&self.images[id], since.map(|it| &self.images[it]));
        // A node also lists blocks that were written again as they were.
        let is_listed =
            |at: &u64| image.get(at) != old.and_then(|it| it.get(at)) || at.is_multiple_of(5);
        for at in (0..BLOCKS).filter(is_listed) {
            match image.get(&at) {
                Some(&byte) => visit(at..at + 1, Found::Data(&[byte; BLOCK]))?,
                None => visit(at..at + 1, Found::Zeros)?,
            }
        }
        Ok(())
    }
}

fn keep(rules: &str) -> Wish {
    Wish { keep: rules.parse().unwrap(), drop: Vec::new(), breaks_lock: true }
}

impl World {
    fn store_with(&self, hook: impl Fn() -> Result<()> + Send + Sync + 'static) -> Store {
        let mut store = Store::open(&Target::Folder("/".into()), &Access::default()).unwrap();
        store.backend = Box::new(Memory { objects: self.objects.clone(), hook: Box::new(hook) });
        store
    }

    fn store(&self) -> Store {
        self.store_with(|| Ok(()))
    }

    fn catalogue(&self) -> Catalogue {
        Catalogue::load(&self.store()).unwrap()
    }

    fn names(&self) -> Vec<String> {
        self.catalogue().records().iter().map(|it| it.plan.name.clone()).collect()
    }

    fn fork(&self) -> World {
        World {
            objects: Arc::new(self.objects.lock().unwrap().clone().into()),
            images: self.images.clone(),
        }
    }

    /// Of the base's image, with some writes and trims.
    fn plan(&mut self, base: Option<&str>, day: u64, rng: &mut Rng) -> Plan {
        let mut image = base.map(|it| self.images[it].clone()).unwrap_or_default();
        for _ in 0..rng.u8(1..4) {
            let (start, is_trim) = (rng.u64(..BLOCKS), base.is_some() && rng.u8(..3) == 0);
            for at in start..BLOCKS.min(start + rng.u64(1..20)) {
                _ = if is_trim { image.remove(&at) } else { image.insert(at, rng.u8(1..)) };
            }
        }
        let name = format!("{:06}-x", self.images.len() + 1);
        self.images.insert(name.clone(), image);
        Plan {
            format: VERSION,
            source: name.clone(),
            name,
            kind: Kind::Volume,
            volume: "depot".into(),
            node: "a".into(),
            created_unix_seconds: day * DAY,
            size_bytes: BLOCKS * BLOCK as u64,
            base: base.map(String::from),
            tip: Vec::new(),
            earlier_tip: None,
            lineage: Some(1),
            follows: base.map(String::from).into_iter().collect(),
            sets_aside: Vec::new(),
            gives_up: Vec::new(),
            notes: Vec::new(),
        }
    }

    /// False if a prune was first.
    fn begin(&self, plan: &Plan) -> bool {
        send::begin(&self.store(), plan).unwrap();
        send::is_viable(&self.catalogue(), plan)
    }

    fn finish(&self, plan: &Plan, has_base: bool) {
        let files = [("audit.log".into(), b"entries".into())];
        let (source, activity) = ((self, has_base), Activity::default());
        send::finish(&self.store(), &self.catalogue(), plan, source, &files, &activity).unwrap();
    }

    fn back_up(&mut self, base: Option<&str>, day: u64, rng: &mut Rng) -> String {
        let plan = self.plan(base, day, rng);
        assert!(self.begin(&plan));
        self.finish(&plan, rng.bool());
        plan.name
    }

    /// One backup on each of these days.
    fn line(days: impl IntoIterator<Item = u64>) -> World {
        let (mut world, mut rng, mut last) = (World::default(), Rng::with_seed(1), None);
        for day in days {
            last = Some(world.back_up(last.as_deref(), day, &mut rng));
        }
        world
    }

    fn restore(&self, name: &str) -> Result<Image> {
        let (catalogue, mut image) = (Catalogue::load(&self.store())?, Image::new());
        let record = catalogue.choose(Some(name))?;
        read::image(&self.store(), &catalogue, record, |offset, data| {
            for (at, block) in (offset / BLOCK as u64..).zip(data.chunks(BLOCK)) {
                assert_eq!(block, [block[0]; BLOCK]);
                image.insert(at, block[0]);
            }
            Ok(())
        })?;
        let log = std::io::read_to_string(read::file(&self.store(), &record.files[0])?)?;
        assert_eq!(log, "entries");
        Ok(image)
    }

    fn faults(&self) -> BTreeMap<String, Damaged> {
        let survey = Survey::take(&self.store()).unwrap();
        let Faults { volumes, files } = check(&self.store(), &survey.catalogue).unwrap();
        survey.unexplained.into_iter().chain(volumes).chain(files).collect()
    }

    /// Each record's relations, and the hash of each other object. Prunes pick their folders at random, and
    /// number the ledger and the editions by their tries.
    fn contents(&self) -> Vec<String> {
        let (catalogue, keys) = (self.catalogue(), self.keys());
        let plans = catalogue.all.values().map(|it| format!("{:?}", it.record.plan));
        let plain = |key: &String| match key.split('/').collect::<Vec<_>>()[..] {
            ["kept", "ledger", _] => "a ledger".into(),
            ["kept", "backups", file] => file[..8].into(),
            ["kept", "data", _, _] => match self.store().load(key, 1 << 20).unwrap() {
                layer if layer.starts_with(b"{") => "a layer".into(),
                pack => crate::format::key_of("kept", &pack),
            },
            _ => key.clone(),
        };
        let mut all = Vec::from_iter(plans.chain(keys.iter().map(plain)));
        all.sort();
        all
    }

    fn keys(&self) -> Vec<String> {
        self.objects.lock().unwrap().keys().cloned().collect()
    }

    #[track_caller]
    fn assert_whole(&self) {
        assert_eq!(format!("{:?}", self.faults()), "{}");
        for name in self.names() {
            assert_eq!(self.restore(&name).unwrap(), self.images[&name], "{name}");
        }
    }
}

#[test]
fn backups_that_branch_and_are_pruned_at_random_restore_exactly_and_every_end_stays() {
    for mut rng in (0..20).map(Rng::with_seed) {
        let (mut world, mut ends) = (World::default(), BTreeSet::new());
        for day in 0..25 {
            let names = world.names();
            let base = if rng.u8(..6) == 0 { rng.choice(&names) } else { names.last() };
            base.map(|it| ends.remove(it));
            ends.insert(world.back_up(base.map(|it| &**it), day / 2, &mut rng));
            if rng.u8(..4) == 0 {
                prune(&world.store(), &keep(rng.choice(["1", "2d", "3,1w"]).unwrap())).unwrap();
                world.assert_whole();
            }
            let catalogue = world.catalogue();
            assert_eq!(ends, catalogue.heads().iter().map(|it| it.plan.name.clone()).collect());
            assert_eq!(catalogue.choose(None).is_ok(), ends.len() == 1);
        }
        world.assert_whole();
    }
}

#[test]
fn a_prune_that_is_killed_at_any_request_spoils_nothing_and_the_next_finishes_it() {
    let start = World::line([1, 1, 2, 2, 3, 3]);
    let unharmed = start.fork();
    prune(&unharmed.store(), &keep("2d")).unwrap();
    assert_eq!(unharmed.names(), ["000003-x", "000005-x", "000006-x"]);
    for last in 0.. {
        let (world, requests) = (start.fork(), AtomicUsize::new(0));
        let dying = world.store_with(move || {
            ensure!(requests.fetch_add(1, Ordering::Relaxed) < last, "killed");
            Ok(())
        });
        let has_ended = prune(&dying, &keep("2d")).is_ok();
        world.assert_whole();
        assert_eq!(world.catalogue().choose(None).unwrap().plan.name, "000006-x");
        prune(&world.store(), &keep("2d")).unwrap();
        assert_eq!(world.contents(), unharmed.contents(), "at {last}");
        world.assert_whole();
        if has_ended {
            return;
        }
    }
}

/// As the other side of a divergence does, on a backup that is about to go.
#[test]
fn a_depot_that_begins_at_any_request_of_a_prune_is_either_refused_or_whole() {
    let (start, mut outcomes) = (World::line([1, 2, 3]), BTreeSet::new());
    for (base, finishes_at_once) in [("000002-x", true), ("000002-x", false), ("000003-x", false)] {
        for moment in 0.. {
            let mut world = start.fork();
            let plan = Arc::new(world.plan(Some(base), 4, &mut Rng::with_seed(2)));
            let (world, was_viable) = (Arc::new(world), Arc::new(Mutex::new(None)));
            let (depot, its_plan, outcome) = (world.clone(), plan.clone(), was_viable.clone());
            let requests = AtomicUsize::new(0);
            let store = world.store_with(move || {
                if requests.fetch_add(1, Ordering::Relaxed) == moment {
                    let is_viable = *outcome.lock().unwrap().insert(depot.begin(&its_plan));
                    (is_viable && finishes_at_once).then(|| depot.finish(&its_plan, true));
                }
                Ok(())
            });
            prune(&store, &keep("1")).unwrap();
            let Some(was_viable) = *was_viable.lock().unwrap() else { break };
            (was_viable && !finishes_at_once).then(|| world.finish(&plan, true));
            assert_eq!(world.names().contains(&plan.name), was_viable);
            world.assert_whole();
            outcomes.insert((base, was_viable));
        }
    }
    assert_eq!(outcomes, [("000002-x", false), ("000002-x", true), ("000003-x", true)].into());
}

/// It would otherwise take the chain for broken, and send everything again.
#[test]
fn a_depot_that_reads_the_records_across_a_prune_sees_no_damage() {
    let start = World::line([1, 2, 3, 4]);
    prune(&start.store(), &keep("3")).unwrap();
    for moment in 0..8 {
        let (world, requests) = (start.fork(), AtomicUsize::new(0));
        let office = world.store();
        let store = world.store_with(move || {
            if requests.fetch_add(1, Ordering::Relaxed) == moment {
                prune(&office, &keep("1"))?;
            }
            Ok(())
        });
        let catalogue = Catalogue::load(&store).unwrap();
        assert!(
            catalogue.unreadable.is_empty() && catalogue.chain("000004-x").is_ok(),
            "at {moment}"
        );
    }
}

#[test]
fn each_damaged_or_missing_object_is_found_and_none_restores_wrongly_or_lets_a_prune_go_on() {
    let start = World::line([1, 2, 3]);
    let keys = Vec::from_iter(start.objects.lock().unwrap().keys().cloned());
    let is_needed = |it: &&String| !it.contains("begun") && !it.contains(".claims/");
    for (key, is_missing) in keys.iter().filter(is_needed).flat_map(|it| [(it, true), (it, false)])
    {
        let world = start.fork();
        let mut bytes = world.objects.lock().unwrap().remove(key).unwrap();
        if !is_missing {
            *bytes.iter_mut().nth_back(6).unwrap() ^= 4;
            world.objects.lock().unwrap().insert(key.clone(), bytes);
        }
        let (catalogue, faults) = (world.catalogue(), world.faults());
        assert!(faults.values().any(|it| it.0.contains(key)), "{key}: {faults:?}");
        for (name, image) in &world.images {
            match world.restore(name) {
                Ok(restored) => assert_eq!(restored, *image),
                Err(_) => assert!(faults.contains_key(name) || catalogue.get(name).is_none()),
            }
        }
        let before = world.names();
        match prune(&world.store(), &keep("1")) {
            Ok(_) => world.assert_whole(),
            Err(_) => assert_eq!(world.names(), before),
        }
    }
}

#[test]
fn a_layer_on_the_wrong_base_is_found_though_every_object_is_sound() {
    let mut world = World::line([1, 2]);
    let mut plan = world.plan(Some("000002-x"), 3, &mut Rng::with_seed(3));
    assert!(world.begin(&plan));
    world.finish(&plan, true);
    let mut record = world.catalogue().get(&plan.name).unwrap().clone();
    plan.base = Some("000001-x".into());
    record.plan = plan;
    world.store().save_json("kept/backups/000003-x.000001.json.zst", &record).unwrap();
    assert_eq!(Vec::from_iter(world.faults().keys()), ["000003-x"]);
    assert!(world.restore("000003-x").is_err());
}

#[test]
fn backups_with_dates_in_the_future_push_out_no_earlier_day() {
    let world = World::line([998, 999, 1000, 2000, 3000, 4000, 5000]);
    prune(&world.store(), &keep("3d")).unwrap();
    assert_eq!(world.names(), ["000001-x", "000002-x", "000003-x", "000007-x"]);
}

#[test]
fn a_side_that_was_set_aside_stays_so_when_the_backup_that_said_it_is_pruned() {
    let (mut world, mut rng) = (World::line([1, 2]), Rng::with_seed(4));
    let winner = world.back_up(Some("000001-x"), 2, &mut rng);
    let plan =
        Plan { sets_aside: vec!["000002-x".into()], ..world.plan(Some(&winner), 3, &mut rng) };
    assert!(world.begin(&plan));
    world.finish(&plan, true);
    let last = world.back_up(Some(&plan.name), 4, &mut rng);
    prune(&world.store(), &keep("1")).unwrap();
    assert_eq!(world.names(), ["000002-x", &last]);
    assert_eq!(world.catalogue().choose(None).unwrap().plan.name, last);
    prune(&world.store(), &Wish { drop: vec!["000002-x".into()], ..keep("1") }).unwrap();
    assert_eq!(world.names(), [last]);
    world.assert_whole();
}

#[test]
fn a_record_of_a_later_format_is_neither_misread_nor_pruned_around() {
    let world = World::line([1, 2]);
    let later = serde_json::json!({"format": VERSION + 1});
    world.store().save_json("sent/backups/000003-x.json.zst", &later).unwrap();
    assert!(world.catalogue().choose(None).unwrap_err().to_string().contains("later release"));
    assert!(prune(&world.store(), &keep("1")).is_err());
    assert_eq!(world.names().len(), 2);
}

#[test]
fn bad_targets_and_rules_are_refused() {
    for bad in
        ["", "s3://", "s3:///x", "s3://b/../c", "s3://b/a b", "file://here", "/path", "https://x/y"]
    {
        assert!(bad.parse::<Target>().is_err(), "{bad}");
    }
    for good in ["s3://b", "s3://b/north/york", "file:///mnt/a disk"] {
        assert_eq!(format!("{good}/").parse::<Target>().unwrap().to_string(), good);
    }
    for bad in ["", "0d", "d", "7x", "7d,", "-1", "7 d"] {
        assert!(bad.parse::<crate::retention::Keep>().is_err(), "{bad}");
    }
}

/// U550.
#[test]
fn a_layer_is_the_same_with_or_without_its_bases_snapshot() {
    for mut rng in (0..50).map(Rng::with_seed) {
        let mut world = World::line(0..3);
        let plan = world.plan(world.names().last().map(String::as_str), 3, &mut rng);
        assert!(world.begin(&plan));
        let [with, without] = [true, false].map(|has_base| {
            let world = world.fork();
            world.finish(&plan, has_base);
            world.assert_whole();
            world.objects.lock().unwrap().clone()
        });
        assert!(with == without);
    }
}

/// Q201. A new disk between the two readings shares other blocks between the snapshots.
#[test]
fn a_backup_is_right_though_its_two_readings_of_changes_name_different_blocks() {
    /// Its reading of that snapshot names all of its data.
    struct Unshared<'a>(&'a World, &'a str);
    impl Source for Unshared<'_> {
        fn read(
            &self,
            id: &str,
            since: Option<&str>,
            visit: &mut dyn FnMut(Range<u64>, Found) -> Result<()>,
        ) -> Result<()> {
            self.0.read(id, since.filter(|_| id != self.1), visit)
        }
    }
    for unshared in ["000003-x", "000004-x"] {
        let mut world = World::line(0..3);
        let plan = world.plan(Some("000003-x"), 3, &mut Rng::with_seed(1));
        let (old, mut image) = (&world.images["000003-x"], world.images["000003-x"].clone());
        image.insert(*old.keys().next().unwrap(), 7);
        world.images.insert(plan.name.clone(), image);
        assert!(world.begin(&plan));
        let (source, files) =
            (Unshared(&world, unshared), [("audit.log".into(), b"entries".into())]);
        let activity = Activity::default();
        send::finish(&world.store(), &world.catalogue(), &plan, (&source, true), &files, &activity)
            .unwrap();
        world.assert_whole();
    }
}

#[test]
fn one_node_gets_each_claim_and_a_prune_keeps_them_until_the_backup_is_whole() {
    let (mut world, mut rng) = (World::line([0]), Rng::with_seed(1));
    let (plan, store) = (world.plan(None, 1, &mut rng), world.store());
    assert!(world.begin(&plan));
    let first = Claim::latest(&store, &plan).unwrap();
    let second = first.pass_to(&store, &plan, "b").unwrap().unwrap();
    assert_eq!((&*first.node, first.pass_to(&store, &plan, "a").unwrap()), ("a", None));
    prune(&store, &keep("1")).unwrap();
    assert_eq!(Claim::latest(&store, &plan).unwrap(), second);
    world.finish(&plan, false);
    prune(&store, &keep("1")).unwrap();
    assert_eq!(Claim::latest(&store, &plan).unwrap(), first);
}
