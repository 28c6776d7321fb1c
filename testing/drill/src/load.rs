//! The clients: on each node, writers and readers that reconnect for as long as it takes.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::Duration;

use fastrand::Rng;
use twinvol_load::SECTORS_PER_BLOCK;
use twinvol_rig::RaiseOnDrop;
use twinvol_rig::nbd::{self, Client};

use crate::area::EXTENT_SECTORS;
use crate::record::{NODES, Node, Outcome};
use crate::recorder::{Kind, Order, Recorder};

const WRITERS_PER_NODE: usize = 3;
const HOT_BLOCKS: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Spread {
    Uniform,
    /// Half of the writes fight over a few blocks.
    Hot,
    /// Each block in turn, so that no later write soon hides a lost one.
    Sweep,
    /// Each node keeps to its own half, so that a merge finds no overlap.
    Halves,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape {
    pub(crate) spread: Spread,
    /// Partial blocks, several blocks and zeroing, as well as whole single blocks.
    pub(crate) mixed: bool,
    /// The most requests that one client has in flight.
    pub(crate) depth: usize,
    /// Between a client's bursts.
    pub(crate) rest: Duration,
    /// Before the first fault, so that a heavy load has reached its rate.
    pub(crate) warm_up: Duration,
}

impl Shape {
    pub(crate) fn random(rng: &mut Rng) -> Shape {
        Shape {
            spread: [Spread::Uniform, Spread::Hot, Spread::Sweep, Spread::Halves][rng.usize(..4)],
            mixed: rng.u8(..3) > 0,
            depth: [1, 4, 12][rng.usize(..3)],
            rest: Duration::from_millis([0, 0, 2][rng.usize(..3)]),
            warm_up: Duration::ZERO,
        }
    }
}

pub(crate) struct Load {
    pub(crate) shape: Shape,
    writing: [AtomicBool; 2],
    reading: [AtomicBool; 2],
    stopped: AtomicBool,
    /// Readers look here half of the time: a fresh acknowledgement is the hardest to honour.
    last_written: AtomicU32,
    sweep: AtomicU32,
}

impl Load {
    /// Nobody reads or writes until told to.
    pub(crate) fn new(shape: Shape) -> Load {
        Load {
            shape,
            writing: Default::default(),
            reading: Default::default(),
            stopped: AtomicBool::new(false),
            last_written: AtomicU32::new(0),
            sweep: AtomicU32::new(0),
        }
    }

    pub(crate) fn write_on(&self, node: Node, on: bool) {
        self.writing[node].store(on, Relaxed);
    }

    pub(crate) fn read_on(&self, node: Node, on: bool) {
        self.reading[node].store(on, Relaxed);
    }

    /// Runs the clients during `work`, and then waits for their last replies.
    pub(crate) fn during<T>(
        &self,
        recorder: &Recorder,
        connect: &(impl Fn(Node) -> nbd::Result<Client> + Sync),
        mut rng: Rng,
        work: impl FnOnce() -> T,
    ) -> T {
        self.sweep.store(rng.u32(..1 << 20), Relaxed);
        thread::scope(|scope| {
            for node in NODES {
                for client in 0..=WRITERS_PER_NODE {
                    let (writes, rng) = (client < WRITERS_PER_NODE, rng.fork());
                    scope.spawn(move || self.client(node, writes, recorder, connect, rng));
                }
            }
            let _stop = RaiseOnDrop(&self.stopped);
            work()
        })
    }

    fn client(
        &self,
        node: Node,
        writes: bool,
        recorder: &Recorder,
        connect: &impl Fn(Node) -> nbd::Result<Client>,
        mut rng: Rng,
    ) {
        let wanted = if writes { &self.writing[node] } else { &self.reading[node] };
        let blocks = recorder.area.sectors() / SECTORS_PER_BLOCK;
        let mut connection = None;
        while !self.stopped.load(Relaxed) {
            if connection.is_none() && wanted.load(Relaxed) {
                connection = recorder.open(node, || connect(node)).ok();
            }
            let Some(session) = connection.as_mut().filter(|_| wanted.load(Relaxed)) else {
                sleep(Duration::from_millis(5));
                continue;
            };
            let orders: Vec<Order> = (0..rng.usize(1..=self.shape.depth))
                .map(|_| self.order(node, writes, blocks, &mut rng))
                .collect();
            let mut rest = self.shape.rest.max(Duration::from_micros(if writes { 0 } else { 300 }));
            for request in recorder.burst(session, &orders) {
                match request.outcome {
                    Outcome::Acknowledged if writes => {
                        self.last_written.store(request.sector / SECTORS_PER_BLOCK, Relaxed);
                    }
                    Outcome::Acknowledged => {}
                    Outcome::Refused(_) => rest = Duration::from_millis(5),
                    Outcome::Lost | Outcome::Abandoned | Outcome::TimedOut => connection = None,
                }
            }
            sleep(rest);
        }
    }

    fn order(&self, node: Node, writes: bool, blocks: u32, rng: &mut Rng) -> Order {
        let (within, sectors) = match if self.shape.mixed { rng.u8(..10) } else { 9 } {
            0 | 1 => (rng.u32(..SECTORS_PER_BLOCK), rng.u32(1..=12)),
            2 => (0, SECTORS_PER_BLOCK * rng.u32(2..=8)),
            _ => (0, SECTORS_PER_BLOCK),
        };
        let block = match self.shape.spread {
            _ if !writes && rng.bool() => self.last_written.load(Relaxed),
            _ if !writes => rng.u32(..blocks),
            Spread::Hot if rng.bool() => rng.u32(..HOT_BLOCKS),
            Spread::Hot | Spread::Uniform => rng.u32(..blocks),
            Spread::Sweep => {
                self.sweep.fetch_add((within + sectors).div_ceil(SECTORS_PER_BLOCK), Relaxed)
                    % blocks
            }
            Spread::Halves => rng.u32(..blocks / 2) + if node == 0 { 0 } else { blocks / 2 },
        };
        let kind = match if self.shape.mixed { rng.u8(..40) } else { 2 } {
            _ if !writes => Kind::Read,
            0 => Kind::Trim,
            1 => Kind::Zero,
            _ => Kind::Write,
        };
        let sector = block * SECTORS_PER_BLOCK + within;
        Order { kind, sector, sectors: sectors.min(EXTENT_SECTORS - sector % EXTENT_SECTORS) }
    }
}
