//! What a thief, a fault of the store or a late request can do to a prune.

use twinvol_history::{GenerationId, WriteNumber};

use super::*;
use crate::format::{Record, compress, receipt_key, record_key};

/// It answers for the store, where it has another answer than that.
struct Meddling<F>(Memory, F);

enum Request<'a> {
    List(&'a mut Vec<Object>),
    /// It lands unless this gives an answer.
    Create(&'a str, &'a [u8]),
}

impl<F: Fn(Request) -> Option<Result<bool>> + Send + Sync> Backend for Meddling<F> {
    fn list(&self, folder: &str) -> Result<Vec<Object>> {
        let mut all = self.0.list(folder)?;
        self.1(Request::List(&mut all));
        Ok(all)
    }

    fn get(&self, key: &str, most_bytes: u64) -> Result<Option<Vec<u8>>> {
        self.0.get(key, most_bytes)
    }

    fn create(&self, key: &str, mut body: Body) -> Result<bool> {
        let mut bytes = Vec::new();
        std::io::Read::read_to_end(&mut body, &mut bytes)?;
        self.1(Request::Create(key, &bytes)).unwrap_or_else(|| {
            let mut all = self.0.objects.lock().unwrap();
            Ok(!all.contains_key(key) && all.insert(key.into(), bytes).is_none())
        })
    }

    fn delete(&self, key: &str) -> Result<()> {
        self.0.delete(key)
    }
}

impl World {
    fn meddled(
        &self,
        with: impl Fn(Request) -> Option<Result<bool>> + Send + Sync + 'static,
    ) -> Store {
        let (mut store, objects) = (self.store(), self.objects.clone());
        store.backend = Box::new(Meddling(Memory { objects, hook: Box::new(|| Ok(())) }, with));
        store
    }

    /// Each backup has arrived on the day that this gives for its number, and a prune runs `today`.
    fn dated(&self, today: u64, day: impl Fn(u64) -> u64 + Send + Sync + 'static) -> Store {
        self.meddled(move |request| {
            let Request::List(all) = request else { return None };
            for Object { key, unix_seconds, .. } in all {
                let number = key.strip_prefix("sent/backups/").map(|it| it[..6].parse().unwrap());
                *unix_seconds = number.map_or(today, &day) * DAY;
            }
            None
        })
    }

    fn put(&self, key: &str, contents: &[u8]) {
        self.objects.lock().unwrap().insert(key.into(), compress(contents).unwrap());
    }

    /// The backup that `restore` chooses.
    fn newest(&self) -> Result<String> {
        let survey = Survey::take(&self.store())?;
        survey.check_no_head_is_lost(&self.store())?;
        Ok(survey.catalogue.choose(None)?.plan.name.clone())
    }

    fn take(&self, key: &str) -> Vec<u8> {
        self.objects.lock().unwrap().remove(key).unwrap()
    }

    /// A record that restores as the first backup does, and claims to follow these.
    fn forge(&mut self, name: &str, follows: &[&str]) {
        let mut record = Record::clone(self.catalogue().records()[0]);
        self.images.insert(name.into(), self.images[&record.plan.name].clone());
        record.plan.follows = follows.iter().map(|&it| it.into()).collect();
        record.plan.name = name.into();
        self.put(&record_key(name, 0), &serde_json::to_vec(&record).unwrap());
    }

    #[track_caller]
    fn assert_prune_refuses(&self, store: &Store, cause: &str) {
        let sent = || Vec::from_iter(self.keys().into_iter().filter(|it| !it.contains("ledger")));
        let before = sent();
        let refusal = format!("{:#}", prune(store, &keep("1")).err().expect("it has pruned"));
        assert!(refusal.contains(cause), "{refusal}");
        assert_eq!(sent(), before);
    }

    /// 2 and 3 both follow 1, and 4 follows 3 and sets 2 aside.
    fn resolved() -> World {
        let (mut world, mut rng) = (World::line([1, 2]), Rng::with_seed(4));
        let winner = world.back_up(Some("000001-x"), 2, &mut rng);
        let plan =
            Plan { sets_aside: vec!["000002-x".into()], ..world.plan(Some(&winner), 3, &mut rng) };
        assert!(world.begin(&plan));
        world.finish(&plan, true);
        world
    }
}

/// Q40.
#[test]
fn a_record_at_another_key_counts_for_nothing() {
    let world = World::line([1, 2]);
    let mut record = Record::clone(world.catalogue().get("000002-x").unwrap());
    record.layer = world.store().save("sent/data/000009-x.claims", br#"{"packs":[]}"#).unwrap();
    record.digest = world.catalogue().get("000001-x").unwrap().digest;
    world.put("sent/backups/x/000002-x.json.zst", &serde_json::to_vec(&record).unwrap());
    assert_eq!(Survey::take(&world.store()).unwrap().strays().count(), 1);
    prune(&world.store(), &keep("100")).unwrap();
    world.assert_whole();
    assert_eq!(world.names().len(), 2);
}

/// Q40.
#[test]
fn records_that_are_hidden_from_listings_stop_a_prune_and_still_restore_by_name() {
    let world = World::line([1, 2, 3]);
    let store = world.meddled(|request| {
        let Request::List(all) = request else { return None };
        all.retain(|it| !it.key.starts_with("sent/b"));
        None
    });
    world.assert_prune_refuses(&store, "its record is missing");
    let chain = Catalogue::load_chain(&store, "000003-x").unwrap();
    read::image(&store, &chain, chain.choose(Some("000003-x")).unwrap(), |_, _| Ok(())).unwrap();
    world.put("sent/data", b"");
    world.assert_prune_refuses(&world.store(), "may hide the folder");
}

/// Q40.
#[test]
fn a_record_that_follows_itself_ends_no_backup() {
    let mut world = World::line([1, 2]);
    world.forge("000003-x", &["000002-x", "000003-x"]);
    world.assert_prune_refuses(&world.store(), "--drop 000003-x");
    prune(&world.store(), &Wish { drop: vec!["000003-x".into()], ..keep("1") }).unwrap();
    assert_eq!(world.names(), ["000002-x"]);
    world.assert_whole();
}

/// Q40.
#[test]
fn a_backup_stays_for_three_days_after_a_record_has_claimed_to_follow_it() {
    let mut world = World::line([1, 1, 1]);
    world.forge("000004-x", &["000003-x"]);
    let day = |number| if number < 4 { 1 } else { 10 };
    let mut twice = world.fork();
    twice.forge("000005-x", &["000004-x"]);
    prune(&twice.dated(12, day), &Wish { drop: vec!["000004-x".into()], ..keep("7d") }).unwrap();
    assert_eq!(twice.names(), ["000001-x", "000003-x", "000005-x"]);

    let on = |today| world.dated(today, day);
    prune(&on(12), &keep("7d,12m")).unwrap();
    assert_eq!(world.names(), ["000001-x", "000003-x", "000004-x"]);
    prune(&on(13), &keep("7d,12m")).unwrap();
    assert_eq!(world.names(), ["000001-x", "000004-x"]);
}

/// Q40.
#[test]
fn the_last_of_each_side_stays_whatever_a_later_record_claims() {
    let mut world = World::resolved();
    prune(&world.store(), &keep("100")).unwrap();
    world.forge("000005-x", &["000002-x"]);
    world.back_up(Some("000003-x"), 4, &mut Rng::with_seed(1));
    world.forge("000007-x", &["000004-x", "000006-x"]);
    for _ in 0..2 {
        prune(&world.store(), &keep("1")).unwrap();
        assert_eq!(world.names(), ["000002-x", "000004-x", "000005-x", "000006-x", "000007-x"]);
    }
    world.assert_whole();
}

/// Q40.
#[test]
fn a_record_that_was_overwritten_stops_a_prune() {
    let mut world = World::line([1, 2]);
    prune(&world.store(), &keep("100")).unwrap();
    world.forge("000002-x", &["000001-x"]);
    world.assert_prune_refuses(&world.store(), "overwritten");
}

/// Q41.
#[test]
fn no_write_of_a_killed_prune_spoils_the_next_whenever_it_lands() {
    let start = World::line([1, 1, 2, 2]);
    for (first, second, killed_at) in ["1,1d", "1"].into_iter().flat_map(|first| {
        ["1", "2", "100"]
            .into_iter()
            .flat_map(move |second| (0..3).map(move |it| (first, second, it)))
    }) {
        let (killed, held) = (start.fork(), Arc::new(Mutex::new(Vec::new())));
        let (holder, records) = (held.clone(), AtomicUsize::new(0));
        let dying = killed.meddled(move |request| match request {
            Request::Create(key, bytes)
                if key.starts_with("kept/backups")
                    && records.fetch_add(1, Ordering::Relaxed) == killed_at =>
            {
                holder.lock().unwrap().push((key.to_owned(), bytes.to_vec()));
                Some(Err(anyhow::anyhow!("killed")))
            }
            _ => None,
        });
        let _it_may_write_fewer = prune(&dying, &keep(first));
        let Some((key, bytes)) = held.lock().unwrap().pop() else { continue };
        for moment in (0..).step_by(3) {
            let (world, requests) = (killed.fork(), Arc::new(AtomicUsize::new(0)));
            let (objects, key, bytes) = (world.objects.clone(), key.clone(), bytes.clone());
            let land =
                move || _ = objects.lock().unwrap().entry(key.clone()).or_insert(bytes.clone());
            let (counted, lands) = (requests.clone(), land.clone());
            let store = world.store_with(move || {
                (counted.fetch_add(1, Ordering::Relaxed) == moment).then(&lands);
                Ok(())
            });
            prune(&store, &keep(second)).unwrap();
            land();
            world.assert_whole();
            assert_eq!(world.catalogue().choose(None).unwrap().plan.name, "000004-x");
            if requests.load(Ordering::Relaxed) < moment {
                break;
            }
        }
    }
}

/// Q41.
#[test]
fn a_store_that_overwrites_is_not_pruned() {
    let world = World::line([1, 2]);
    let objects = world.objects.clone();
    let store = world.meddled(move |request| {
        let Request::Create(key, bytes) = request else { return None };
        objects.lock().unwrap().insert(key.into(), bytes.into());
        Some(Ok(true))
    });
    world.assert_prune_refuses(&store, "If-None-Match");
}

/// Q41.
#[test]
fn a_sender_does_not_take_another_object_for_its_record() {
    let mut world = World::line([1]);
    let plan = world.plan(Some("000001-x"), 2, &mut Rng::with_seed(1));
    assert!(world.begin(&plan));
    let objects = world.objects.clone();
    let store = world.meddled(move |request| match request {
        Request::Create(key, _) if key.starts_with("sent/backups") => {
            objects.lock().unwrap().insert(key.into(), b"junk".into());
            None
        }
        _ => None,
    });
    let sent =
        send::finish(&store, &world.catalogue(), &plan, (&world, true), &[], &Activity::default());
    assert!(sent.unwrap_err().to_string().contains("is damaged"));
}

/// Q42.
#[test]
fn a_missing_record_is_found_and_its_data_stays_until_it_is_back() {
    // A later record names the one, and only a prune has seen the other.
    for (name, was_seen) in [("000002-x", false), ("000004-x", true)] {
        for loses_plan in [false, true] {
            let world = World::resolved();
            was_seen.then(|| prune(&world.store(), &keep("100")).unwrap());
            let (key, plan) = (record_key(name, 0), crate::format::plan_key(name));
            let record = world.take(&key);
            loses_plan.then(|| world.take(&plan));
            assert_eq!(Vec::from_iter(world.faults().keys()), [name]);
            world.assert_prune_refuses(&world.store(), &format!("--drop {name}"));
            let dropped = world.fork();
            prune(&dropped.store(), &Wish { drop: vec![name.into()], ..keep("1") }).unwrap();
            dropped.assert_whole();
            world.objects.lock().unwrap().insert(key, record);
            world.assert_whole();
        }
    }
}

/// Q42.
#[test]
fn a_plan_that_is_given_up_with_all_of_its_data_stays_for_three_days() {
    let (mut world, mut rng) = (World::line([1, 2, 3]), Rng::with_seed(1));
    let key = record_key("000003-x", 0);
    let record = world.take(&key);
    world.take(&receipt_key("000003-x"));
    let plan =
        Plan { gives_up: vec!["000003-x".into()], ..world.plan(Some("000002-x"), 4, &mut rng) };
    assert!(world.begin(&plan));
    world.finish(&plan, true);
    world.back_up(Some("000004-x"), 5, &mut rng);
    [10, 12]
        .into_iter()
        .for_each(|today| _ = prune(&world.dated(today, |it| it), &keep("1")).unwrap());
    let back = world.fork();
    back.objects.lock().unwrap().insert(key, record);
    assert_eq!(back.restore("000003-x").unwrap(), world.images["000003-x"]);
    prune(&world.dated(13, |it| it), &keep("1")).unwrap();
    assert!(!world.keys().iter().any(|it| it.contains("000003-x")));
}

/// Q42.
#[test]
fn objects_that_land_after_their_backup_was_pruned_revive_nothing() {
    let world = World::line([1, 2, 3]);
    let late = world.objects.lock().unwrap().clone();
    prune(&world.store(), &keep("1")).unwrap();
    let pruned = world.contents();
    world.objects.lock().unwrap().extend(late);
    assert_eq!(world.names(), ["000003-x"]);
    world.assert_whole();
    prune(&world.store(), &keep("1")).unwrap();
    assert_eq!(world.contents(), pruned);
}

/// Q42.
#[test]
fn a_missing_edition_is_named_and_its_place_is_left_free() {
    for base in [Some("000002-x"), None] {
        let mut world = World::line([1, 2]);
        let plan = world.plan(base, 2, &mut Rng::with_seed(1));
        let plan = Plan { follows: vec!["000002-x".into()], ..plan };
        assert!(world.begin(&plan));
        world.finish(&plan, true);
        prune(&world.store(), &keep("1,1y")).unwrap();
        let key = world.keys().into_iter().find(|it| it.starts_with("kept/backups")).unwrap();
        world.take(&key);
        assert!(world.faults()["000003-x"].0.contains(&key));
        world.assert_prune_refuses(&world.store(), &key);
    }
}

/// Q40.
#[test]
fn joined_backups_stay_without_the_ledger_too_unless_one_has_the_others_writes() {
    for (generation, kept) in [(1, 1), (2, 3)] {
        let (mut world, mut rng) = (World::line([1]), Rng::with_seed(1));
        for (random, count) in [(1, 1), (generation, 2)] {
            let tip = vec![WriteNumber { generation: GenerationId { depth: 1, random }, count }];
            let plan = Plan { tip, ..world.plan(Some("000001-x"), 2, &mut rng) };
            assert!(world.begin(&plan));
            world.finish(&plan, true);
        }
        world.forge("000004-x", &["000002-x", "000003-x"]);
        world.back_up(Some("000004-x"), 3, &mut rng);
        for _ in 0..2 {
            prune(&world.store(), &keep("1")).unwrap();
            assert_eq!(world.names().len(), kept);
            world.objects.lock().unwrap().retain(|key, _| !key.contains("ledger"));
        }
    }
}

/// Q42.
#[test]
fn a_copy_that_is_given_up_with_all_of_its_data_stays() {
    let (mut world, mut rng) = (World::line([1]), Rng::with_seed(1));
    let copy = Plan { kind: Kind::Copy, ..world.plan(None, 1, &mut rng) };
    let plan =
        Plan { gives_up: vec![copy.name.clone()], ..world.plan(Some("000001-x"), 2, &mut rng) };
    for plan in [&copy, &plan] {
        assert!(world.begin(plan));
        world.finish(plan, true);
    }
    let key = record_key(&copy.name, 0);
    let record = world.take(&key);
    world.take(&receipt_key(&copy.name));
    [10, 100]
        .into_iter()
        .for_each(|today| _ = prune(&world.dated(today, |it| it), &keep("1")).unwrap());
    world.objects.lock().unwrap().insert(key, record);
    assert_eq!(world.restore(&copy.name).unwrap(), world.images[&copy.name]);
}

/// Q44.
#[test]
fn backups_that_were_copied_in_any_order_keep_the_first_of_their_day() {
    let world = World::line([1, 1, 1]);
    prune(&world.dated(100, |number| if number == 2 { 40 } else { 50 + number }), &keep("1d"))
        .unwrap();
    assert_eq!(world.names()[0], "000001-x");
}

/// Q44.
#[test]
fn a_clock_that_has_fallen_back_costs_none_of_the_last_days() {
    let world = World::line([901, 902, 903, 4, 5, 6]);
    prune(&world.dated(1000, |number| 900 + number), &keep("3d")).unwrap();
    assert!(world.names().ends_with(&["000004-x", "000005-x", "000006-x"].map(String::from)));
}

/// Q45.
#[test]
fn each_kind_of_object_has_a_limit() {
    let start = World::line([1]);
    let real = Record::clone(start.catalogue().records()[0]);
    let bomb = |bytes| start.store().save("sent/data/000002-x", &vec![b' '; bytes]).unwrap();
    let pack = bomb(17 << 20);
    let layer =
        serde_json::json!({"packs": [{"blocks": 0..1, "data": pack, "sums": pack, "bytes": 1}]});
    let layer = start.store().save("sent/data/000002-x", layer.to_string().as_bytes()).unwrap();
    let file = crate::format::File { name: "audit.log".into(), pieces: vec![bomb(129 << 10)] };
    for mut record in [
        Record {
            plan: Plan { notes: vec!["x".repeat(1 << 20)], ..real.plan.clone() },
            ..real.clone()
        },
        Record { layer: bomb(1 << 20), ..real.clone() },
        Record { layer, ..real.clone() },
        Record { files: vec![file], ..real.clone() },
    ] {
        let world = start.fork();
        record.plan.name = "000002-x".into();
        world.put(&record_key("000002-x", 0), &serde_json::to_vec(&record).unwrap());
        assert!(world.faults()["000002-x"].0.contains("larger than any"), "{:?}", world.faults());
        assert_eq!(world.restore("000001-x").unwrap(), world.images["000001-x"]);
    }

    let (many, mut drop) = (start.fork(), Vec::new());
    let pack = serde_json::json!({"blocks": 0..0, "data": "", "sums": "", "bytes": 0});
    let layer = serde_json::json!({"packs": vec![pack; 100]}).to_string();
    let layer = many.store().save("sent/data/000002-x", layer.as_bytes()).unwrap();
    for name in (2..40).map(|it| format!("{it:06}-x")) {
        let plan = Plan { name: name.clone(), ..real.plan.clone() };
        let record = Record { plan, layer: layer.clone(), ..real.clone() };
        many.put(&record_key(&name, 0), &serde_json::to_vec(&record).unwrap());
        drop.push(name);
    }
    let refusal = check(&many.store(), &many.catalogue()).unwrap_err();
    assert!(refusal.to_string().contains("far more objects"), "{refusal}");
    prune(&many.store(), &Wish { drop, ..keep("1") }).unwrap();
    many.assert_whole();

    for number in 2..600 {
        let plan = Plan {
            name: format!("{number:06}-x"),
            notes: vec!["x".repeat(16 << 10)],
            ..real.plan.clone()
        };
        start.put(
            &record_key(&plan.name, 0),
            &serde_json::to_vec(&Record { plan: plan.clone(), ..real.clone() }).unwrap(),
        );
    }
    assert!(
        Catalogue::load(&start.store()).err().unwrap().to_string().contains("too many records")
    );
    assert_eq!(Catalogue::load_chain(&start.store(), "000001-x").unwrap().all.len(), 1);
}

/// Q45.
#[test]
fn no_link_in_a_folder_is_followed() {
    let scratch = tempfile::tempdir().unwrap();
    let [york, leeds] = ["york", "leeds"].map(|it| scratch.path().join(it));
    let target = Target::Folder(york.clone());
    Store::prepare(&target).unwrap();
    let store = Store::open(&target, &Access::default()).unwrap();
    [york.join("kept"), leeds.clone()].iter().for_each(|it| std::fs::create_dir(it).unwrap());
    std::fs::write(leeds.join("merged.zst"), "sales").unwrap();
    std::os::unix::fs::symlink(&leeds, york.join("kept/data")).unwrap();
    std::os::unix::fs::symlink(leeds.join("merged.zst"), york.join("sent/link")).unwrap();
    assert!(prune(&store, &keep("1")).is_err());
    assert!(
        store.delete("kept/data/merged.zst").is_err()
            && store.create("kept/data/new", b"").is_err()
    );
    assert!(store.get("kept/data/merged.zst", 9).is_err() && store.get("sent/link", 9).is_err());
    assert_eq!(std::fs::read_dir(leeds).unwrap().count(), 1);
}

/// Each backup rewrites every block, and some lie on `000001-x` and not on the one before.
fn busy(bases: &[usize]) -> World {
    let (mut world, mut rng) = (World::default(), Rng::with_seed(1));
    for (day, base) in (2..).map(|it| it / 2).zip(bases) {
        let plan = world.plan(
            Some(format!("{base:06}-x")).filter(|_| *base > 0).as_deref(),
            day,
            &mut rng,
        );
        let image = world.images.get_mut(&plan.name).unwrap();
        image.extend((0..if *base > 0 { BLOCKS / 8 } else { BLOCKS }).map(|at| (at, rng.u8(1..))));
        assert!(world.begin(&plan));
        world.finish(&plan, true);
    }
    world
}

/// Of the blocks in all packs.
fn stored_blocks(objects: &Objects) -> usize {
    let size = |it: &Vec<u8>| zstd::decode_all(&it[..]).map_or(0, |it| it.len() / BLOCK);
    objects.lock().unwrap().iter().filter(|it| it.0.contains("/data/")).map(|it| size(it.1)).sum()
}

/// Q49.
#[test]
fn a_prune_needs_room_for_one_full_backup_and_leaves_nothing_if_it_has_less() {
    let line = Vec::from_iter(0..24);
    for (world, rules) in [(busy(&line), "1,12d"), (busy(&[0, 1, 1, 1, 1]), "1")] {
        let before = stored_blocks(&world.objects);
        for room in [0, usize::try_from(BLOCKS).unwrap()] {
            let objects = world.objects.clone();
            let store = world.meddled(move |request| match request {
                Request::Create(key, _)
                    if key.contains("/data/") && stored_blocks(&objects) > before + room =>
                {
                    Some(Err(anyhow::anyhow!("the store is full")))
                }
                _ => None,
            });
            assert!(prune(&store, &keep(rules)).is_ok() || room == 0);
            assert!(stored_blocks(&world.objects) <= before);
            world.assert_whole();
        }
        assert!(!world.catalogue().ledger.removed.is_empty());
    }
}

/// Q231.
#[test]
fn a_backup_stays_if_an_earlier_builds_edition_follows_it_across_an_import() {
    let world = World::line([1, 2, 3]);
    let log = world.store().save("sent/data/000002-x", br#"{"event":"import"}"#).unwrap();
    for (name, edition) in [("000001-x", 0), ("000002-x", 1)] {
        let mut record = Record::clone(world.catalogue().get(name).unwrap());
        let generation = GenerationId { depth: edition, random: 1 };
        (record.plan.tip, record.plan.lineage) = (vec![WriteNumber { generation, count: 1 }], None);
        record.files[0].pieces = vec![log.clone()];
        world.put(&record_key(name, edition), &serde_json::to_vec(&record).unwrap());
    }
    prune(&world.store(), &keep("1")).unwrap();
    assert_eq!(world.names(), ["000001-x", "000003-x"]);
}

/// Q234.
#[test]
fn a_missing_record_that_nothing_names_and_no_prune_has_seen_fails_a_check() {
    let (mut world, mut rng) = (World::line([1, 2]), Rng::with_seed(1));
    let key = record_key("000002-x", 0);
    let record = world.take(&key);
    assert!(world.faults().contains_key("000002-x"), "check passes");
    let plan =
        Plan { gives_up: vec!["000002-x".into()], ..world.plan(Some("000001-x"), 3, &mut rng) };
    assert!(world.begin(&plan));
    world.finish(&plan, true);
    for today in [10, 100] {
        let refusal = prune(&world.dated(today, |it| it), &keep("1")).err().unwrap();
        assert!(refusal.to_string().contains("--drop 000002-x"), "{refusal}");
        assert!(world.faults().contains_key("000002-x"));
    }
    let back = world.fork();
    back.objects.lock().unwrap().insert(key, record);
    back.assert_whole();
    prune(&world.store(), &Wish { drop: vec!["000002-x".into()], ..keep("1") }).unwrap();
    world.assert_whole();
    assert!(!world.keys().iter().any(|it| it.contains("000002-x")));
}

/// Q49, which is open for such a store: the lock and the ledger come before any deletion.
#[test]
#[should_panic(expected = "the store is full")]
fn a_store_that_takes_no_write_at_all_can_be_pruned() {
    let world = World::line([1]);
    let full = world.meddled(|it| {
        matches!(it, Request::Create(..)).then(|| Err(anyhow::anyhow!("the store is full")))
    });
    prune(&full, &keep("1")).unwrap();
}

/// Q49.
#[test]
fn a_restore_goes_on_through_a_prune_at_any_request() {
    let start = World::line([1, 2, 3, 4]);
    for moment in 0..30 {
        let (world, requests) = (start.fork(), AtomicUsize::new(0));
        let office = world.store();
        let store = world.store_with(move || {
            (requests.fetch_add(1, Ordering::Relaxed) == moment)
                .then(|| prune(&office, &keep("1")).unwrap());
            Ok(())
        });
        let (chain, mut image) = (Catalogue::load_chain(&store, "000004-x").unwrap(), Image::new());
        read::image(&store, &chain, chain.choose(Some("000004-x")).unwrap(), |offset, data| {
            let blocks = (offset / BLOCK as u64..).zip(data.chunks(BLOCK));
            blocks.for_each(|(at, block)| assert_eq!(image.insert(at, block[0]), None));
            Ok(())
        })
        .unwrap();
        assert_eq!(image, world.images["000004-x"], "at {moment}");
    }
}

/// Q234, which is open for the first hour: a sender that is about to write its record leaves the same.
#[test]
#[should_panic(expected = "check passes")]
fn a_missing_record_without_a_receipt_fails_a_check_at_once() {
    let world = World::line([1, 2]);
    world.take(&record_key("000002-x", 0));
    world.take(&receipt_key("000002-x"));
    assert!(!world.faults().is_empty(), "check passes");
}

/// Q376. Until then its sender may be about to write the record.
#[test]
fn a_missing_record_without_a_receipt_fails_a_check_after_an_hour() {
    for kind in [Kind::Volume, Kind::Copy] {
        let (mut world, mut rng) = (World::line([1]), Rng::with_seed(1));
        let lost = Plan { kind, follows: Vec::new(), ..world.plan(Some("000001-x"), 2, &mut rng) };
        assert!(world.begin(&lost));
        world.finish(&lost, true);
        world.take(&record_key(&lost.name, 0));
        world.take(&receipt_key(&lost.name));
        let unsent = world.plan(Some("000001-x"), 3, &mut rng);
        assert!(world.begin(&unsent));
        let survey = Survey::take(&world.store()).unwrap();
        let after = |seconds| survey.overdue(&world.store(), 1010 * DAY + seconds).unwrap();
        assert!(after(3599).is_empty());
        assert_eq!(Vec::from_iter(after(3600).into_keys()), [lost.name]);
    }
}

/// Q376.
#[test]
fn a_plan_that_is_given_up_with_all_of_its_data_stays_until_a_backup_has_its_writes() {
    let tip =
        |random| vec![WriteNumber { generation: GenerationId { depth: 1, random }, count: 1 }];
    for is_covered in [false, true] {
        let (mut world, mut rng) = (World::line([1]), Rng::with_seed(1));
        let lost = Plan { tip: tip(1), ..world.plan(Some("000001-x"), 2, &mut rng) };
        let later = Plan {
            earlier_tip: Some(tip(is_covered.into())),
            gives_up: vec![lost.name.clone()],
            ..world.plan(Some("000001-x"), 3, &mut rng)
        };
        for plan in [&lost, &later] {
            assert!(world.begin(plan));
            world.finish(plan, true);
        }
        let key = record_key(&lost.name, 0);
        let record = world.take(&key);
        world.take(&receipt_key(&lost.name));
        for today in [10, 100] {
            prune(&world.dated(today, |it| it), &keep("1")).unwrap();
        }
        world.objects.lock().unwrap().insert(key, record);
        let image = (!is_covered).then(|| world.images[&lost.name].clone());
        assert_eq!(world.restore(&lost.name).ok(), image);
    }
}

fn assert_a_forged_record_removes_no_backup(rules: &str) {
    let mut world = World::line([1, 1]);
    world.forge("000003-x", &["000002-x"]);
    prune(&world.dated(1, |_| 1), &keep(rules)).unwrap();
    assert!(world.names().contains(&"000002-x".into()), "the real backup has gone");
}

/// Q410.
#[test]
fn a_forged_record_removes_no_backup_at_once_under_short_rules() {
    ["2d", "2h", "1,48h"].into_iter().for_each(assert_a_forged_record_removes_no_backup);
}

/// Q410, which is open for rules that keep no past: only time tells a thief's record from the depot's.
#[test]
#[should_panic(expected = "the real backup has gone")]
fn a_forged_record_removes_no_backup_under_a_bare_number() {
    assert_a_forged_record_removes_no_backup("1");
}

/// Q377, which is open: a ledger that is begun afresh has the lowest number.
#[test]
#[should_panic(expected = "the old ledger counts")]
fn a_ledger_that_is_put_back_does_not_outrank_a_newer_one() {
    let world = World::line([1, 2]);
    (0..5).for_each(|_| _ = prune(&world.store(), &keep("100")).unwrap());
    let key = world.keys().into_iter().find(|it| it.contains("ledger")).unwrap();
    let old = world.take(&key);
    prune(&world.store(), &keep("1")).unwrap();
    world.objects.lock().unwrap().insert(key, old);
    assert!(world.faults().is_empty(), "the old ledger counts");
}

/// Q370. The nodes take turns, one is replaced, and the other is put back from an image.
#[test]
fn the_last_backup_with_each_audit_log_stays() {
    for start in [0, crate::objects::PIECE_BYTES - 2, 2 * crate::objects::PIECE_BYTES] {
        let (mut world, mut rng, mut last) = (World::default(), Rng::with_seed(1), None);
        for log in ["a1", "a12", "a123", "b1", "b12", "b123", "c1", "b1x", "c12", "b1xy"] {
            let plan = world.plan(last.as_deref(), 1, &mut rng);
            assert!(world.begin(&plan));
            let files = [("audit.log".into(), (" ".repeat(start) + log).into_bytes())];
            let (store, activity) = (world.store(), Activity::default());
            send::finish(&store, &world.catalogue(), &plan, (&world, true), &files, &activity)
                .unwrap();
            last = Some(plan.name);
        }
        for _ in 0..2 {
            prune(&world.store(), &keep("7d")).unwrap();
            assert_eq!(world.names(), [1, 3, 6, 9, 10].map(|it| format!("{it:06}-x")));
            assert!(world.faults().is_empty());
        }
    }
}

/// Q372.
#[test]
fn no_backup_is_chosen_beside_a_lost_one_that_may_have_writes_of_its_own() {
    let mut apart = World::line([1, 2]);
    apart.back_up(Some("000001-x"), 2, &mut Rng::with_seed(1));
    for is_missing in [false, true] {
        let cases = [
            (World::line([1, 2]), None),
            (apart.fork(), None),
            (World::resolved(), Some("000004-x")),
        ];
        for (world, chosen) in cases {
            let key = record_key("000002-x", 0);
            world.take(&key);
            (!is_missing).then(|| world.put(&key, b"junk"));
            assert_eq!(world.newest().ok().as_deref(), chosen);
        }
    }
}

/// Q390. Server a is lost, and a piece of its log is missing during a prune.
#[test]
fn the_last_backup_with_an_audit_log_stays_although_a_piece_is_missing() {
    for (start, missing) in [(0, 0), (1, 0), (1, 1)] {
        let (mut world, mut rng, mut last) = (World::default(), Rng::with_seed(1), None);
        for log in ["x", "a1", "a12", "a123", "b1"] {
            let plan = world.plan(last.as_deref(), 1, &mut rng);
            assert!(world.begin(&plan));
            let text = log[..1].repeat(start * crate::objects::PIECE_BYTES) + log;
            let files = [("audit.log".into(), text.into_bytes())];
            let (store, activity) = (world.store(), Activity::default());
            send::finish(&store, &world.catalogue(), &plan, (&world, true), &files, &activity)
                .unwrap();
            last = Some(plan.name);
        }
        let key = world.catalogue().get("000004-x").unwrap().audit_log()[missing].clone();
        let piece = world.take(&key);
        prune(&world.store(), &keep("7d")).unwrap();
        assert!(!world.names().contains(&"000002-x".into()));
        world.objects.lock().unwrap().insert(key, piece);
        prune(&world.store(), &keep("7d")).unwrap();
        assert_eq!(world.names(), [1, 4, 5].map(|it| format!("{it:06}-x")));
        assert!(world.faults().is_empty());
    }
}

/// Q391.
#[test]
fn an_earlier_builds_backup_stays_if_a_new_pair_was_restored_from_it() {
    for (event, stays) in [("import", true), ("start", false)] {
        let world = World::line([1, 2]);
        let log = format!(r#"{{"event":"{event}"}}"#);
        let log = world.store().save("sent/data/000002-x", log.as_bytes()).unwrap();
        for (name, lineage) in [("000001-x", None), ("000002-x", Some(2))] {
            let mut record = Record::clone(world.catalogue().get(name).unwrap());
            let generation = GenerationId { depth: 1, random: lineage.unwrap_or(1) };
            record.plan.tip = vec![WriteNumber { generation, count: 1 }];
            (record.plan.lineage, record.files[0].pieces) = (lineage, vec![log.clone()]);
            world.put(&record_key(name, 0), &serde_json::to_vec(&record).unwrap());
        }
        prune(&world.store(), &keep("1")).unwrap();
        assert_eq!(world.names().contains(&"000001-x".into()), stays);
    }
}

/// Whether a prune keeps the first of two backups, if the second has a new generation and this audit log.
fn keeps_the_backup_before(log: &[&str]) -> bool {
    let world = World::line([1, 2]);
    let log = world.store().save("sent/data/000002-x", log.join("\n").as_bytes()).unwrap();
    for (name, random) in [("000001-x", 1), ("000002-x", 2)] {
        let mut record = Record::clone(world.catalogue().get(name).unwrap());
        let generation = GenerationId { depth: random, random };
        record.plan.tip = vec![WriteNumber { generation, count: 1 }];
        record.files[0].pieces = vec![log.clone()];
        world.put(&record_key(name, 0), &serde_json::to_vec(&record).unwrap());
    }
    prune(&world.store(), &keep("1")).unwrap();
    world.names().contains(&"000001-x".into())
}

const SWITCH: &str = r#"{"event":"switch","by":"resync","generation":"52127d50263ec2f9"}"#;

/// Q411. The first log is as 829a8b69 writes it when its peer imports, and the copy is released.
#[test]
fn a_backup_stays_if_an_earlier_builds_import_lies_between_two_of_this_release() {
    let [copy, release, resolve, import] = ["copy", "release", "resolve", "import"]
        .map(|it| format!(r#"{{"event":"{it}","copy":"bdc4895f"}}"#));
    assert!(keeps_the_backup_before(&[&copy, SWITCH, &release]));
    assert!(!keeps_the_backup_before(&[SWITCH, &copy, &release]));
    assert!(!keeps_the_backup_before(&[&resolve, &copy, SWITCH, &release]));
    assert!(!keeps_the_backup_before(&[&copy, &SWITCH.replace("3ec2f9", "ffffff")]));
    let restored = r#"{"event":"snapshot","step":"take","snapshot":"offsite.from.000001-x.1"}"#;
    assert!(keeps_the_backup_before(&[&import, &copy, &release]));
    assert!(!keeps_the_backup_before(&[&import, &copy, restored]));
}

/// Q411, which is open if the copy went before the other node had listed it: its log then shows a plain resync.
#[test]
#[should_panic(expected = "the last backup before the import has gone")]
fn a_backup_stays_if_an_earlier_builds_import_has_left_no_copy() {
    assert!(keeps_the_backup_before(&[SWITCH]), "the last backup before the import has gone");
}

/// Q412. The third backup is a new pair's first, an earlier build's after an import, or a merge of two sides.
#[test]
fn dropping_a_backup_lets_none_go_that_it_has_kept() {
    for case in ["restore", "import", "merge"] {
        let (mut world, mut rng) = (World::line([1]), Rng::with_seed(1));
        let tip =
            |random| vec![WriteNumber { generation: GenerationId { depth: 1, random }, count: 1 }];
        let last = Plan { tip: tip(1), ..world.plan(Some("000001-x"), 2, &mut rng) };
        let mut dropped = Plan { tip: tip(2), ..world.plan(Some("000002-x"), 3, &mut rng) };
        match case {
            "restore" => dropped.lineage = Some(2),
            "import" => dropped.lineage = None,
            _ => dropped.follows.push("000001-x".into()),
        }
        let follows = vec![dropped.name.clone()];
        let full = Plan { follows, ..world.plan(None, 4, &mut rng) };
        for plan in [&last, &dropped, &full] {
            assert!(world.begin(plan));
            let files = [("audit.log".into(), format!(r#"{{"event":"{case}"}}"#).into_bytes())];
            let (store, activity) = (world.store(), Activity::default());
            send::finish(&store, &world.catalogue(), plan, (&world, false), &files, &activity)
                .unwrap();
        }
        prune(&world.store(), &Wish { drop: vec![dropped.name], ..keep("1") }).unwrap();
        assert!(world.names().contains(&last.name), "after a {case}");
    }
}

/// The second backup's record is damaged. The third is a full one, in that generation or in another.
fn full_backup_after_a_damaged_record(generation: u64) -> World {
    let tip =
        |random| vec![WriteNumber { generation: GenerationId { depth: 1, random }, count: 1 }];
    let (mut world, mut rng) = (World::line([1]), Rng::with_seed(1));
    let lost = Plan { tip: tip(1), ..world.plan(Some("000001-x"), 2, &mut rng) };
    let full = Plan {
        earlier_tip: Some(tip(generation)),
        follows: lost.follows.clone(),
        ..world.plan(None, 3, &mut rng)
    };
    for plan in [&lost, &full] {
        assert!(world.begin(plan));
        world.finish(plan, true);
    }
    world.put(&record_key(&lost.name, 0), b"junk");
    world
}

/// Q392.
#[test]
fn a_backup_is_chosen_if_it_has_the_writes_of_one_whose_record_is_damaged() {
    assert_eq!(full_backup_after_a_damaged_record(1).newest().unwrap(), "000003-x");
    assert!(full_backup_after_a_damaged_record(2).newest().is_err());
}

/// Q396.
#[test]
fn a_restore_does_not_pass_over_a_missing_record_without_a_receipt() {
    let mut world = World::line([1, 2]);
    let unsent = world.plan(Some("000001-x"), 3, &mut Rng::with_seed(1));
    assert!(world.begin(&unsent));
    assert_eq!(world.newest().unwrap(), "000002-x");
    world.take(&record_key("000002-x", 0));
    world.take(&receipt_key("000002-x"));
    let refusal = world.newest().expect_err("an older backup is chosen").to_string();
    assert!(refusal.contains("000002-x"), "{refusal}");
}
