//! A second kind of load, beside the area. Each sale is one block that is written once, so it
//! needs no order: whoever was told that it is sold must find it again.

use std::cell::Cell;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::Result;
use twinvol_load::Tag;
use twinvol_rig::RaiseOnDrop;
use twinvol_rig::nbd::{self, Client};

use crate::depot::Depot;
use crate::promise::Promise;
use crate::record::{NODES, Node, Time};
use crate::recorder::Recorder;
use crate::stage::{Stage, Stuck};

const BLOCK_BYTES: u32 = 4096;
/// In one call of [`Booth::during`], sales slow to a trickle after this many, so that a fast
/// machine does not fill the disk.
const STOCK: u32 = 16_384;
const SELLERS_PER_NODE: usize = 3;
const BURST: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Sale {
    serial: u32,
    node: Node,
    sent: Time,
    acknowledged: Time,
}

pub(crate) struct Booth<'a> {
    stage: &'a Stage<'a>,
    counter: Counter<'a>,
    /// See [`Self::rollback_hides`].
    hidden: Cell<Option<(Time, Time)>>,
}

/// What the sellers' threads share.
struct Counter<'a> {
    depot: &'a Depot,
    recorder: &'a Recorder,
    tag: Tag,
    next: AtomicU32,
    selling: [AtomicBool; 2],
    sales: Mutex<Vec<Sale>>,
    /// Replies with an error, and connections that were refused or closed.
    failures: AtomicU32,
}

impl Counter<'_> {
    fn sales(&self) -> MutexGuard<'_, Vec<Sale>> {
        self.sales.lock().expect("selling does not panic")
    }

    fn offset(&self, serial: u32) -> u64 {
        self.depot.area.spare().start + u64::from(serial) * u64::from(BLOCK_BYTES)
    }

    fn data(&self, serial: u32) -> Vec<u8> {
        self.depot.area.content.make(self.tag, self.offset(serial), BLOCK_BYTES as usize)
    }

    /// Until it is `closed`, or the connection ends.
    fn sell(&self, node: Node, opened_at: u32, closed: &AtomicBool) -> nbd::Result<()> {
        let mut client = Client::connect(&self.depot.node(node).uri(), Duration::from_secs(5))?;
        let (sender, receiver) = client.halves();
        while self.selling[node].load(Relaxed) && !closed.load(Relaxed) {
            let first = self.next.fetch_add(BURST, Relaxed);
            // At full speed at first, and then ever more slowly.
            let halves_sold = (first - opened_at) / (STOCK / 2);
            sleep(Duration::from_millis([0, 10, 200][halves_sold.min(2) as usize]));
            let sent = self.recorder.now();
            for serial in first..first + BURST {
                let (offset, data) = (self.offset(serial), &self.data(serial));
                sender.send(serial.into(), nbd::Request::Write { offset, data, fua: false })?;
            }
            for _ in 0..BURST {
                let reply = receiver.receive()?;
                let serial = u32::try_from(reply.cookie).expect("the client checks cookies");
                let sale = Sale { serial, node, sent, acknowledged: self.recorder.now() };
                self.failures.fetch_add(reply.result.is_err().into(), Relaxed);
                self.sales().extend(reply.result.is_ok().then_some(sale));
            }
        }
        Ok(())
    }
}

impl<'a> Booth<'a> {
    pub(crate) fn new(stage: &'a Stage<'a>) -> Self {
        let &Stage { depot, recorder, .. } = stage;
        let tag = Tag(stage.rng.borrow_mut().u32(1..1 << 31));
        let (next, selling, sales, failures) = Default::default();
        let counter = Counter { depot, recorder, tag, next, selling, sales, failures };
        Booth { stage, counter, hidden: Cell::new(None) }
    }

    pub(crate) fn sold(&self) -> usize {
        self.counter.sales().len()
    }

    pub(crate) fn failures(&self) -> u32 {
        self.counter.failures.load(Relaxed)
    }

    /// A rollback in place leaves the same bytes as a crash. So the sales that were acknowledged in
    /// this period, the last moment before the power failed, may be in a copy of writes in flight.
    pub(crate) fn rollback_hides(&self, period: Range<Time>) {
        self.hidden.set(Some((period.start, period.end)));
    }

    pub(crate) fn sell_on(&self, node: Node, on: bool) {
        self.counter.selling[node].store(on, Relaxed);
    }

    /// Keeps sellers ready during `work`. None sells until told to.
    pub(crate) fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let (counter, closed) = (&self.counter, &AtomicBool::new(false));
        let opened_at = counter.next.load(Relaxed);
        NODES.into_iter().for_each(|node| self.sell_on(node, false));
        thread::scope(|scope| {
            let _stop = RaiseOnDrop(closed);
            for node in NODES.repeat(SELLERS_PER_NODE) {
                scope.spawn(move || {
                    while !closed.load(Relaxed) {
                        if counter.selling[node].load(Relaxed)
                            && let Err(error) = counter.sell(node, opened_at, closed)
                            && !matches!(error, nbd::Error::TimedOut)
                        {
                            counter.failures.fetch_add(1, Relaxed);
                        }
                        sleep(Duration::from_millis(2));
                    }
                });
            }
            work()
        })
    }

    /// The first bytes of every sector of every sale.
    pub(crate) fn mark(&self) -> [u8; 4] {
        self.counter.tag.0.to_le_bytes()
    }

    /// Sells at least `count`, and waits for the last replies.
    pub(crate) fn sell(&self, node: Node, count: usize) -> Result<()> {
        let (goal, what) = (self.sold() + count, format!("node {node} to make {count} sales"));
        self.during(|| {
            self.sell_on(node, true);
            self.stage.insist(Promise::StaysWritable, &what, || (self.sold() >= goal).then_some(()))
        })
    }

    pub(crate) fn sell_one(&self, node: Node, client: &mut Client) -> nbd::Result<()> {
        let counter = &self.counter;
        let serial = counter.next.fetch_add(1, Relaxed);
        let sent = counter.recorder.now();
        client.write(counter.offset(serial), &counter.data(serial))?;
        counter.sales().push(Sale { serial, node, sent, acknowledged: counter.recorder.now() });
        Ok(())
    }

    pub(crate) fn await_sale(&self, node: Node) -> Result<()> {
        let since = self.counter.recorder.now();
        self.stage.insist(Promise::StaysWritable, &format!("node {node} to sell"), || {
            let sales = self.counter.sales();
            let mut recent = sales.iter().rev().take_while(|sale| sale.acknowledged > since);
            recent.any(|sale| sale.node == node && sale.sent > since).then_some(())
        })
    }

    /// Stops looking for the sales that were under way on `node` at some time in `period`.
    pub(crate) fn take(&self, node: Node, period: Range<Time>) -> Vec<Sale> {
        let within = |sale: &mut Sale| {
            sale.node == node && period.start <= sale.acknowledged && sale.sent < period.end
        };
        self.counter.sales().extract_if(.., within).collect()
    }

    /// How many of these sales the volume lacks.
    pub(crate) fn missing(&self, node: Node, sales: &[Sale]) -> Result<u64> {
        let found = self.in_volume(node)?;
        Ok(sales.iter().filter(|sale| !found[sale.serial as usize]).count() as u64)
    }

    pub(crate) fn put_back(&self, sales: Vec<Sale>) {
        self.counter.sales().extend(sales);
    }

    /// Every sale must be in the volume or a divergence copy on `node`. Copies of writes in flight
    /// raise no alarm, so nobody would look there. They count only after [`Self::rollback_hides`].
    pub(crate) fn find_all(&self, node: Node, promise: Promise) -> Result<()> {
        let mut lost = self.counter.sales().clone();
        let sold = lost.len();
        self.strike_off(&mut lost, &self.in_volume(node)?, "the volume");
        for id in self.stage.copy_ids(node)?.iter().rev() {
            if !lost.is_empty() {
                self.strike_off(&mut lost, &self.in_copy(node, id)?, "copies");
            }
        }
        if let Some((from, until)) = self.hidden.get()
            && !lost.is_empty()
            && lost.iter().all(|sale| (from..until).contains(&sale.acknowledged))
        {
            for keeper in NODES {
                for id in self.stage.in_flight_copy_ids(keeper)? {
                    let found = self.in_copy(keeper, &id)?;
                    self.strike_off(&mut lost, &found, "copies of writes in flight");
                }
            }
        }
        self.stage.recorder.inspect(promise, lost.is_empty(), || {
            format!("node {node} lacks {} of {sold} sales, first {:?}", lost.len(), lost[0])
        });
        Ok(())
    }

    fn strike_off(&self, lost: &mut Vec<Sale>, found: &[bool], place: &str) {
        let found = lost.extract_if(.., |sale| found[sale.serial as usize]).count();
        self.stage.reached.borrow_mut().reach(format!("sales found in {place}"), found as u64);
    }

    /// For each sale that was ever offered, whether it is there.
    pub(crate) fn in_volume(&self, node: Node) -> Result<Vec<bool>> {
        const CHUNK: u32 = 256;
        let (counter, mut client) = (&self.counter, self.stage.client(node)?);
        let (booth, mut found) = (counter.next.load(Relaxed), Vec::new());
        for first in (0..booth).step_by(CHUNK as usize) {
            let data =
                client.read(counter.offset(first), CHUNK * BLOCK_BYTES).map_err(|error| {
                    Stuck(
                        Promise::NoUnexplainedErrors,
                        format!("node {node}, sale {first}: {error}"),
                    )
                })?;
            let blocks = (first..booth).zip(data.chunks(BLOCK_BYTES as usize));
            found.extend(blocks.map(|(serial, block)| block == counter.data(serial)));
        }
        Ok(found)
    }

    pub(crate) fn in_copy(&self, node: Node, id: &str) -> Result<Vec<bool>> {
        let (counter, scratch) = (&self.counter, tempfile::tempdir()?);
        let path = scratch.path().join(id);
        let arguments = ["--copy", id, "--zero-unreadable", &path.to_string_lossy()];
        let output = counter.depot.node(node).run("export", &arguments);
        if !output.succeeded() {
            return Err(Stuck(Promise::CopyKeepsLoser, format!("{output:?}")).into());
        }
        self.in_image(&path)
    }

    /// How many sales are not among those `found`.
    pub(crate) fn lacking(&self, found: &[bool]) -> usize {
        self.counter.sales().iter().filter(|sale| !found[sale.serial as usize]).count()
    }

    pub(crate) fn in_image(&self, path: &Path) -> Result<Vec<bool>> {
        let counter = &self.counter;
        let (image, mut block) = (File::open(path)?, [0; BLOCK_BYTES as usize]);
        let found = (0..counter.next.load(Relaxed)).map(|serial| {
            image.read_exact_at(&mut block, counter.offset(serial))?;
            Ok(block[..] == counter.data(serial))
        });
        found.collect()
    }
}
