//! Two ends on a simulated clock. As with TCP, a cut holds a connection's records, and its end loses them.

use fastrand::Rng;

use super::*;

const TICK: Duration = Duration::from_micros(500);

struct End {
    paths: Paths,
    written: Vec<u8>,
    pushed: usize,
    read: Vec<u8>,
    is_paused: bool,
}

/// By the end that sends.
#[derive(Default)]
struct Wire {
    records: [VecDeque<Bytes>; 2],
    is_cut: [bool; 2],
    is_open: [bool; 2],
}

struct World {
    now: Duration,
    ends: [End; 2],
    wires: Vec<Wire>,
}

impl World {
    fn new(count: usize, first: usize) -> World {
        let end = |()| {
            let paths = Paths::new(count, first);
            End { paths, written: Vec::new(), pushed: 0, read: Vec::new(), is_paused: false }
        };
        let wires = (0..count).map(|_| Wire::default()).collect();
        let mut world = World { now: Duration::ZERO, ends: [(); 2].map(end), wires };
        (0..count).for_each(|path| world.redial(path));
        world
    }

    fn redial(&mut self, path: usize) {
        self.wires[path] = Wire { is_open: [true; 2], ..Wire::default() };
        self.ends.iter_mut().for_each(|end| end.paths.open(path, TICK));
    }

    fn tick(&mut self) {
        self.now += TICK;
        for (side, end) in self.ends.iter_mut().enumerate().filter(|(_, end)| !end.is_paused) {
            for (path, wire) in self.wires.iter_mut().enumerate() {
                if wire.is_open[side] && !wire.is_cut[1 - side] {
                    for record in wire.records[1 - side].drain(..) {
                        end.read
                            .extend_from_slice(&end.paths.receive(self.now, path, record).unwrap());
                    }
                }
            }
            end.paths.review(self.now);
            if end.paths.wants_more() {
                end.paths.push(Bytes::copy_from_slice(&end.written[end.pushed..]));
                end.pushed = end.written.len();
            }
            let has_room = |wire: &Wire| wire.records[side].len() < 8;
            for (path, wire) in self.wires.iter_mut().enumerate() {
                while has_room(wire)
                    && let Some(record) = end.paths.next_record(self.now, path)
                {
                    wire.records[side].push_back(record.concat().into());
                }
            }
            assert!(end.paths.deadline(|path| has_room(&self.wires[path])) > self.now, "it spins");
        }
    }

    fn run(&mut self, length: Duration) {
        let until = self.now + length;
        while self.now < until {
            self.tick();
        }
    }

    /// One after another. Returns the longest.
    fn exchange_for(&mut self, length: Duration) -> Duration {
        let (until, mut longest) = (self.now + length, Duration::ZERO);
        while self.now < until {
            let began = self.now;
            for side in 0..2 {
                self.ends[side].written.push(1);
                while self.ends[1 - side].read.len() < self.ends[side].written.len() {
                    self.tick();
                    assert!(self.now < began + PROBATION, "it never arrived");
                }
            }
            longest = longest.max(self.now - began);
        }
        longest
    }

    fn in_use(&self) -> [usize; 2] {
        self.ends.each_ref().map(|end| end.paths.in_use())
    }
}

#[test]
fn no_byte_is_lost_doubled_or_reordered_through_any_order_of_cuts_resets_and_pauses() {
    for seed in 0..1000 {
        let mut rng = Rng::with_seed(seed);
        let count = rng.usize(2..=4);
        let (mut world, calm) = (World::new(count, rng.usize(..count)), rng.u32(1..6));
        for _ in 0..300 {
            let (side, path) = (rng.usize(..2), rng.usize(..count));
            match rng.u8(..16) {
                0 => world.wires[path].is_cut = [true; 2],
                1 => world.wires[path].is_cut[side] = true,
                2 | 3 => world.wires[path].is_cut = [false; 2],
                4 => {
                    world.wires[path].is_open[side] = false;
                    world.ends[side].paths.close(world.now, path);
                }
                5 => world.redial(path),
                6 => world.ends[side].is_paused = rng.u8(..4) == 0,
                7 if rng.u8(..8) == 0 => world.run(DOWN_AFTER * rng.u32(1..5)),
                _ => {
                    let most = 1 << rng.u32(..17);
                    let mut bytes = vec![0; rng.usize(1..=most)];
                    rng.fill(&mut bytes);
                    world.ends[side].written.extend(bytes);
                }
            }
            world.run(TICK * rng.u32(..1 << calm));
        }
        for path in 0..count {
            world.wires[path].is_cut = [false; 2];
            if world.wires[path].is_open != [true; 2] {
                world.redial(path);
            }
        }
        world.ends.iter_mut().for_each(|end| end.is_paused = false);
        world.run(PROBATION + 2 * PING_INTERVAL);
        let [a, b] = &world.ends;
        assert!(a.read == b.written && b.read == a.written, "seed {seed}");
        assert!(a.paths.kept.is_empty() && b.paths.kept.is_empty(), "seed {seed}");
        assert_eq!(world.in_use(), [0, 0], "seed {seed}");
    }
}

#[test]
fn a_cut_of_the_path_in_use_costs_little_and_traffic_returns_once_it_is_mended() {
    for is_cut in [[true, true], [true, false], [false, true]] {
        let mut world = World::new(2, 0);
        world.exchange_for(PROBATION);
        world.wires[0].is_cut = is_cut;
        assert!(world.exchange_for(PROBATION) <= Duration::from_millis(13));
        assert_eq!(world.in_use(), [1, 1]);
        assert!(world.ends.iter().all(|end| !end.paths.is_up(0) && end.paths.is_up(1)));

        world.wires[0].is_cut = [false; 2];
        world.exchange_for(PROBATION / 2);
        assert_eq!(world.in_use(), [1, 1], "it may be flapping");
        assert!(world.exchange_for(PROBATION) <= 3 * TICK);
        assert_eq!(world.in_use(), [0, 0]);
    }
}

#[test]
fn a_cut_of_an_idle_path_is_found_and_costs_nothing() {
    let mut world = World::new(2, 0);
    world.wires[1].is_cut = [true; 2];
    assert!(world.exchange_for(PROBATION) <= 3 * TICK);
    assert!(world.ends.iter().all(|end| end.paths.is_up(0) && !end.paths.is_up(1)));
}

#[test]
fn a_peer_that_stands_still_is_not_held_against_any_path() {
    let mut world = World::new(2, 0);
    world.exchange_for(PROBATION);
    world.run(STALL);
    world.ends[1].is_paused = true;
    world.ends[0].written.push(1);
    world.run(2 * DOWN_AFTER);
    assert!((0..2).all(|path| world.ends[0].paths.is_up(path)));
    world.ends[1].is_paused = false;
    world.run(STALL);
    assert_eq!(world.in_use(), [0, 0]);
}

#[test]
fn records_that_are_short_or_claim_what_was_never_sent_are_refused() {
    let record = |numbers: [u64; 3], rest: &[u8]| {
        [numbers.map(u64::to_be_bytes).as_flattened(), rest].concat()
    };
    let after_gap = record([1, 0, 0], &[AWAITS_ANSWER, 7]);
    let claims = [[0, 1, 0], [0, 0, 1]].map(|numbers| record(numbers, &[ANSWER]));
    let misshapen = [&[][..], &[2], &[ANSWER, 7]].map(|rest| record([0; 3], rest));
    for bad in [after_gap].into_iter().chain(claims).chain(misshapen) {
        let paths = &mut World::new(2, 0).ends[0].paths;
        assert_eq!(paths.receive(TICK, 0, bad.into()), Err(BadRecord));
    }
}

#[test]
fn a_peer_that_confirms_nothing_cannot_make_a_node_keep_bytes_without_end() {
    let paths = &mut World::new(2, 0).ends[0].paths;
    let piece = Bytes::from(vec![0; RECORD_BYTES]);
    while paths.wants_more() {
        paths.push(piece.clone());
        paths.next_record(TICK, 0).unwrap();
        assert!(paths.pushed_bytes <= MOST_KEPT_BYTES);
    }
}
