//! Two senders and two prunes take turns at random, request by request. Each prune breaks the other's lock.
//! Any write may be lost, land late or land twice, and any of them may be killed.

use std::sync::{Condvar, MutexGuard};
use std::thread::JoinHandle;

use anyhow::bail;

use super::*;

/// With its bytes, or `None` for a deletion.
type Write = (String, Option<Vec<u8>>);

#[derive(Default)]
struct Actor {
    requests_left: usize,
    is_waiting: bool,
    is_killed: bool,
    has_ended: bool,
}

struct State {
    rng: Rng,
    actors: Vec<Actor>,
    late: Vec<Write>,
    /// Each backup that was planned: its image, and the one whose writes it has.
    planned: BTreeMap<String, (Image, Option<String>)>,
    /// Those that a sender has called whole.
    sent: BTreeSet<String>,
}

struct Office {
    objects: Objects,
    state: Mutex<State>,
    changed: Condvar,
}

struct Line(Arc<Office>, usize);

impl Office {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn land(&self, (key, bytes): Write) -> bool {
        let mut all = self.objects.lock().unwrap();
        match bytes {
            Some(bytes) => !all.contains_key(&key) && all.insert(key, bytes).is_none(),
            None => all.remove(&key).is_some(),
        }
    }

    fn world(&self) -> World {
        let state = self.state();
        let images = state.planned.iter().map(|(name, it)| (name.clone(), it.0.clone())).collect();
        World { objects: self.objects.clone(), images }.fork()
    }

    /// Every listed backup passes `check`, and each that was sent is listed or has a successor that is.
    fn assert_sound(&self) {
        let sent = self.state().sent.clone();
        let world = self.world();
        assert_eq!(format!("{:?}", world.faults()), "{}");
        let state = self.state();
        let line = |it| std::iter::successors(Some(it), |it: &String| state.planned[it].1.clone());
        let saved = BTreeSet::from_iter(world.names().into_iter().flat_map(line));
        assert!(sent.is_subset(&saved), "{sent:?} were sent, and {saved:?} are saved");
        for end in world.catalogue().ends() {
            let has_it = |it: String| line(it).skip(1).any(|it| it == end.plan.name);
            assert!(!world.names().into_iter().any(has_it), "{} is no side", end.plan.name);
        }
    }
}

impl Line {
    /// A turn may end before one such request in `odds`.
    fn await_turn(&self, odds: u8) -> Result<MutexGuard<'_, State>> {
        let mut state = self.0.state();
        let counts = state.rng.u8(..odds) == 0;
        loop {
            let actor = &mut state.actors[self.1];
            ensure!(!actor.is_killed, "killed");
            if actor.requests_left > 0 || !(counts || actor.is_waiting) {
                actor.requests_left -= usize::from(counts);
                return Ok(state);
            }
            actor.is_waiting = true;
            self.0.changed.notify_all();
            state = self.0.changed.wait(state).unwrap();
        }
    }

    fn plain(&self) -> Memory {
        Memory { objects: self.0.objects.clone(), hook: Box::new(|| Ok(())) }
    }

    fn write(&self, write: Write) -> Result<bool> {
        // Records and the ledger decide most.
        let decides = write.1.is_some() && write.0.ends_with(".json.zst");
        let mut state = self.await_turn(if decides { 1 } else { 6 })?;
        let odds = if write.0.starts_with("kept/backups/") && decides {
            10
        } else if decides {
            40
        } else {
            200
        };
        match state.rng.u8(..odds) {
            0 => bail!("lost"),
            1 => {
                state.late.push(write);
                state.actors[self.1].is_killed = true;
                bail!("killed with a request on its way")
            }
            // It is tried again, since the first try hangs, or its answer is lost.
            2 | 3 => state.late.push(write.clone()),
            4 => _ = self.0.land(write.clone()),
            _ => {}
        }
        Ok(self.0.land(write))
    }
}

impl Backend for Line {
    fn list(&self, folder: &str) -> Result<Vec<Object>> {
        self.await_turn(12).and_then(|_turn| self.plain().list(folder))
    }

    fn get(&self, key: &str, most_bytes: u64) -> Result<Option<Vec<u8>>> {
        self.await_turn(50).and_then(|_turn| self.plain().get(key, most_bytes))
    }

    fn create(&self, key: &str, mut body: Body) -> Result<bool> {
        let mut bytes = Vec::new();
        std::io::Read::read_to_end(&mut body, &mut bytes)?;
        self.write((key.into(), Some(bytes)))
    }

    fn delete(&self, key: &str) -> Result<()> {
        self.write((key.into(), None)).map(drop)
    }
}

/// It finishes a backup that has been begun, or begins one and gives the others up.
fn send_one(office: &Office, store: &Store, mut rng: Rng) -> Result<()> {
    let mut catalogue = Catalogue::load(store)?;
    let open = Vec::from_iter(catalogue.unfinished().cloned());
    let plan = match rng.choice(&open).filter(|_| rng.bool()) {
        Some(plan) => plan.clone(),
        None => {
            let records = catalogue.records();
            // As the other side of a divergence does, on one that a prune is likely to remove.
            let base = records.iter().rev().take(rng.choice([1, 1, 2, 3]).unwrap()).next_back();
            let (base, mut world) = (base.map(|it| it.plan.name.clone()), office.world());
            let number = catalogue.last_number + 1;
            let plan = world.plan(base.as_deref(), number / 3, &mut rng);
            let name = format!("{number:06}-{:08x}", rng.u32(..));
            office.state().planned.insert(name.clone(), (world.images[&plan.name].clone(), base));
            let gives_up = open.iter().filter(|_| rng.bool()).map(|it| it.name.clone()).collect();
            let plan = Plan { source: name.clone(), name, gives_up, ..plan };
            send::begin(store, &plan)?;
            catalogue = catalogue.reload(store)?;
            plan
        }
    };
    if send::is_viable(&catalogue, &plan) {
        let files = [("audit.log".into(), b"entries".into())];
        let source = (&office.world(), rng.bool());
        send::finish(store, &catalogue, &plan, source, &files, &Activity::default())?;
        office.state().sent.insert(plan.name);
    }
    Ok(())
}

fn start(office: &Arc<Office>, prunes: bool, mut rng: Rng) -> (usize, JoinHandle<()>) {
    struct Ending(Arc<Office>, usize);
    impl Drop for Ending {
        fn drop(&mut self) {
            self.0.state().actors[self.1].has_ended = true;
            self.0.changed.notify_all();
        }
    }
    let (office, mut state) = (office.clone(), office.state());
    state.actors.push(Actor::default());
    let id = state.actors.len() - 1;
    let thread = std::thread::spawn(move || {
        let (_ending, mut store) = (Ending(office.clone(), id), World::default().store());
        IS_SERIAL.set(true);
        store.backend = Box::new(Line(office.clone(), id));
        // Any of them may fail. What counts is what is at the target.
        let _outcome = match prunes {
            true => {
                prune(&store, &keep(rng.choice(["1", "1", "2", "100", "1,2d"]).unwrap())).map(drop)
            }
            false => send_one(&office, &store, rng),
        };
    });
    (id, thread)
}

/// Returns how many backups were sent, and how many removed.
fn run(seed: u64) -> (usize, usize) {
    IS_SERIAL.set(true);
    let mut rng = Rng::with_seed(seed);
    let (actors, late, planned, sent) = Default::default();
    let state = State { rng: rng.fork(), actors, late, planned, sent }.into();
    let office = Arc::new(Office { objects: Objects::default(), state, changed: Condvar::new() });
    let mut running: [Option<(usize, JoinHandle<()>)>; 4] = Default::default();
    let mut keys = Vec::new();
    for _ in 0..60 {
        let slot = rng.choice([0, 0, 0, 0, 1, 1, 2, 2, 2, 2, 2, 3]).unwrap();
        let id = running[slot].get_or_insert_with(|| start(&office, slot >= 2, rng.fork())).0;
        let mut state = office.state();
        let most = rng.choice(if slot >= 2 { [3, 6, 12, 40] } else { [3, 6, 40, 40] }).unwrap();
        (state.actors[id].requests_left, state.actors[id].is_waiting) = (rng.usize(1..most), false);
        state.actors[id].is_killed |= rng.u8(..25) == 0;
        office.changed.notify_all();
        let goes_on = |it: &mut State| {
            let Actor { is_waiting, is_killed, has_ended, .. } = it.actors[id];
            !has_ended && (!is_waiting || is_killed)
        };
        let mut state = office.changed.wait_while(state, goes_on).unwrap();
        state.late.extract_if(.., |_| rng.u8(..6) == 0).for_each(|it| _ = office.land(it));
        let has_ended = state.actors[id].has_ended;
        drop(state);
        if has_ended {
            running[slot].take().unwrap().1.join().unwrap();
        }
        if std::mem::replace(&mut keys, office.world().keys()) != keys {
            office.assert_sound();
        }
    }
    office.state().actors.iter_mut().for_each(|it| it.is_killed = true);
    office.changed.notify_all();
    running.into_iter().flatten().for_each(|it| it.1.join().unwrap());
    let store = World { objects: office.objects.clone(), ..World::default() }.store();
    for _ in 0..2 {
        prune(&store, &keep("2")).unwrap();
        office.state().late.drain(..).for_each(|it| _ = office.land(it));
        office.assert_sound();
        office.world().assert_whole();
    }
    let sent = office.state().sent.len();
    (sent, office.world().catalogue().ledger.removed.len())
}

#[test]
fn senders_and_prunes_with_late_doubled_and_lost_requests_spoil_no_backup() {
    let seeds: u64 = std::env::var("TWINVOL_BACKUP_SEEDS").map_or(40, |it| it.parse().unwrap());
    let (mut sent, mut removed) = (0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let counts = run(seed);
        (sent, removed) = (sent + counts.0, removed + counts.1);
    }
    println!("{sent} backups were sent, and {removed} removed");
    assert!(sent > 0 && removed > 0);
}
