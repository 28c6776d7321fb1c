//! A second kind of load, beside the area. Each ticket is one block that is written once, so it
//! needs no order: whoever was told that it is sold must find it again.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use twinvol_rig::RaiseOnDrop;
use twinvol_rig::nbd::{self, Client};

use crate::content::{SECTORS_PER_BLOCK, Value};
use crate::depot::Depot;
use crate::promise::Promise;
use crate::record::{NODES, Node, Time};
use crate::recorder::Recorder;
use crate::stage::{Stage, Stuck};

const BLOCK_BYTES: u32 = 4096;
/// For each call of [`Tickets::during`], so that a fast machine does not fill the disk.
const STOCK: u32 = 16_384;
const SELLERS_PER_NODE: usize = 3;
const BURST: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct Sale {
    ticket: u32,
    node: Node,
    acknowledged: Time,
}

pub(crate) struct Tickets<'a> {
    stage: &'a Stage<'a>,
    counter: Counter<'a>,
}

/// What the sellers' threads share.
struct Counter<'a> {
    depot: &'a Depot,
    recorder: &'a Recorder,
    stamp: Value,
    next: AtomicU32,
    selling: [AtomicBool; 2],
    sales: Mutex<Vec<Sale>>,
}

impl Counter<'_> {
    fn sales(&self) -> MutexGuard<'_, Vec<Sale>> {
        self.sales.lock().expect("selling does not panic")
    }

    fn offset(&self, ticket: u32) -> u64 {
        self.depot.area.spare().start + u64::from(ticket) * u64::from(BLOCK_BYTES)
    }

    fn data(&self, ticket: u32) -> Vec<u8> {
        self.depot.area.content.make(self.stamp, ticket * SECTORS_PER_BLOCK, SECTORS_PER_BLOCK)
    }

    /// Until it is `closed`, or the connection ends.
    fn sell(&self, node: Node, last: u32, closed: &AtomicBool) -> nbd::Result<()> {
        let mut client = Client::connect(&self.depot.node(node).uri(), Duration::from_secs(5))?;
        let (sender, receiver) = client.halves();
        while self.selling[node].load(Relaxed) && !closed.load(Relaxed) {
            let take = |next: u32| (next + BURST <= last).then_some(next + BURST);
            let Ok(first) = self.next.fetch_update(Relaxed, Relaxed, take) else { break };
            if last - first < STOCK / 2 {
                // Make the rest last.
                sleep(Duration::from_millis(10));
            }
            for ticket in first..first + BURST {
                let (offset, data) = (self.offset(ticket), &self.data(ticket));
                sender.send(ticket.into(), nbd::Request::Write { offset, data, fua: false })?;
            }
            for _ in 0..BURST {
                let reply = receiver.receive()?;
                let ticket = u32::try_from(reply.cookie).expect("the client checks cookies");
                let sale = Sale { ticket, node, acknowledged: self.recorder.now() };
                self.sales().extend(reply.result.is_ok().then_some(sale));
            }
        }
        Ok(())
    }
}

impl<'a> Tickets<'a> {
    pub(crate) fn new(stage: &'a Stage<'a>) -> Self {
        let &Stage { depot, recorder, .. } = stage;
        let stamp = Value(stage.rng.borrow_mut().u32(1..1 << 31));
        let (next, selling, sales) = Default::default();
        let counter = Counter { depot, recorder, stamp, next, selling, sales };
        Tickets { stage, counter }
    }

    pub(crate) fn sell_on(&self, node: Node, on: bool) {
        self.counter.selling[node].store(on, Relaxed);
    }

    /// Keeps sellers ready during `work`. None sells until told to.
    pub(crate) fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let (counter, closed) = (&self.counter, &AtomicBool::new(false));
        let spare = counter.depot.area.spare();
        let room = u32::try_from((spare.end - spare.start) / u64::from(BLOCK_BYTES));
        let last = (counter.next.load(Relaxed) + STOCK).min(room.unwrap_or(u32::MAX));
        NODES.into_iter().for_each(|node| self.sell_on(node, false));
        thread::scope(|scope| {
            let _stop = RaiseOnDrop(closed);
            for node in NODES.repeat(SELLERS_PER_NODE) {
                scope.spawn(move || {
                    while !closed.load(Relaxed) {
                        if counter.selling[node].load(Relaxed) {
                            counter.sell(node, last, closed).ok();
                        }
                        sleep(Duration::from_millis(2));
                    }
                });
            }
            work()
        })
    }

    pub(crate) fn sell_one(&self, node: Node, client: &mut Client) -> nbd::Result<()> {
        let counter = &self.counter;
        let ticket = counter.next.fetch_add(1, Relaxed);
        client.write(counter.offset(ticket), &counter.data(ticket))?;
        counter.sales().push(Sale { ticket, node, acknowledged: counter.recorder.now() });
        Ok(())
    }

    pub(crate) fn await_sale(&self, node: Node, limit: Duration) {
        let since = self.counter.recorder.now();
        twinvol_rig::within(limit, || {
            let sales = self.counter.sales();
            sales.iter().rev().take_while(|sale| sale.acknowledged > since).any(|s| s.node == node)
        });
    }

    /// Excuses what `node` has sold since then.
    pub(crate) fn write_off(&self, node: Node, since: Time) {
        self.counter.sales().retain(|sale| sale.node != node || sale.acknowledged < since);
    }

    /// Every sale must be in the volume or a divergence copy on `node`, or else in a doubt copy on
    /// the node named for that.
    pub(crate) fn find_all(
        &self,
        node: Node,
        doubts_on: Option<Node>,
        promise: Promise,
    ) -> Result<()> {
        const CHUNK: u32 = 256;
        let (stage, counter) = (self.stage, &self.counter);
        let mut client = stage.client(node)?;
        let mut volume = Vec::new();
        for first in (0..counter.next.load(Relaxed)).step_by(CHUNK as usize) {
            let data = client.read(counter.offset(first), CHUNK * BLOCK_BYTES);
            volume.extend(data.map_err(|e| Stuck(promise, format!("ticket {first}: {e}")))?);
        }
        let blocks: Vec<&[u8]> = volume.chunks(BLOCK_BYTES as usize).collect();
        let mut lost = counter.sales().clone();
        let sold = lost.len();
        lost.retain(|sale| blocks[sale.ticket as usize] != counter.data(sale.ticket));
        self.found(sold - lost.len(), "the volume");
        self.search(node, "copies", &mut lost)?;
        doubts_on.map(|node| self.search(node, "doubt_copies", &mut lost)).transpose()?;
        stage.recorder.inspect(promise, lost.is_empty(), || {
            format!("node {node} lacks {} of {sold} sales, first {:?}", lost.len(), lost[0])
        });
        Ok(())
    }

    /// Takes out of `lost` what is in one of the copies that the node's status lists under `kind`.
    fn search(&self, node: Node, kind: &str, lost: &mut Vec<Sale>) -> Result<()> {
        let (node, scratch) = (self.counter.depot.node(node), tempfile::tempdir()?);
        let (status, before) = (node.status(), lost.len());
        for copy in status[kind].as_array().context("the status lists no copies")?.iter().rev() {
            if lost.is_empty() {
                break;
            }
            let id = copy["id"].as_str().context("a copy has no id")?;
            let path = scratch.path().join(id);
            node.run("export", &["--copy", id, "--zero-unreadable", &path.to_string_lossy()]).ok();
            let (image, mut block) = (File::open(path)?, [0; BLOCK_BYTES as usize]);
            lost.retain(|sale| {
                image.read_exact_at(&mut block, self.counter.offset(sale.ticket)).is_err()
                    || block[..] != self.counter.data(sale.ticket)
            });
        }
        self.found(before - lost.len(), &kind.replace('_', " "));
        Ok(())
    }

    fn found(&self, tickets: usize, place: &str) {
        self.stage.reached.borrow_mut().reach(format!("tickets found in {place}"), tickets as u64);
    }
}
