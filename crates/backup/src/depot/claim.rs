//! Which node sends a backup, and how long the other waits for it.
//!
//! The node that planned a backup sends it, until a *claim* says otherwise. Claims are numbered, and each
//! can be created only once. A node claims a backup of which nothing has arrived for too long. A sender that
//! works, but has brought no object to its end for a while, claims its own again, and doubles that time.
//! So a thin link costs a few small objects, and a sender that has been replaced finds that out.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::format::{CLAIMS, JSON, Plan, VERSION};
use crate::store::{Damaged, Store};

/// A sender renews this long after its claim's time. The other node waits for longer than that.
const RENEWAL: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(500);
/// Enough for the packs under way at 1 KiB/s, the lowest `limit`.
const MOST_SECONDS: u64 = 24 * 3600;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claim {
    format: u32,
    pub(crate) node: String,
    /// Its objects may be so far apart.
    seconds: u64,
    #[serde(skip)]
    pub(crate) number: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("the other node has taken this backup over")]
pub(crate) struct TakenOver;

fn folder(plan: &Plan) -> String {
    format!("{}{CLAIMS}", plan.folder())
}

fn key(plan: &Plan, number: u64) -> String {
    format!("{}/{number}{JSON}", folder(plan))
}

impl Claim {
    pub(crate) fn latest(store: &Store, plan: &Plan) -> Result<Claim> {
        let number = |key: &str| key.rsplit_once('/')?.1.strip_suffix(JSON)?.parse::<u32>().ok();
        let last = store.list(&folder(plan))?.iter().filter_map(|it| number(&it.key)).max();
        let first = Claim { format: VERSION, node: plan.node.clone(), seconds: 0, number: 0 };
        let Some(number) = last.map(u64::from) else { return Ok(first) };
        let found = Damaged::catch(store.load_json(&key(plan, number)))?;
        Ok(Claim { number, ..found.map_or(first, |it| it.0) })
    }

    pub(crate) fn time(&self) -> Duration {
        Duration::from_secs(self.seconds.min(MOST_SECONDS))
    }

    /// `None` if the other node was first.
    pub(crate) fn pass_to(&self, store: &Store, plan: &Plan, node: &str) -> Result<Option<Claim>> {
        let next = Claim { node: node.into(), number: self.number + 1, ..self.clone() };
        // Whichever claim has got that number, it is read back.
        let _is_this_one = store.save_json(&key(plan, next.number), &next)?;
        Ok(Some(Claim::latest(store, plan)?).filter(|it| it.node == node))
    }

    /// Keeps the claim for as long as `send` goes on reading or sending.
    pub(crate) fn keep_during<T>(
        self,
        store: &Store,
        plan: &Plan,
        send: impl FnOnce(&Activity) -> Result<T>,
    ) -> Result<T> {
        let (activity, (alive, until_done)) = (Activity::default(), mpsc::channel::<()>());
        std::thread::scope(|scope| {
            let is_over = move || until_done.recv_timeout(TICK) != Err(RecvTimeoutError::Timeout);
            scope.spawn(|| self.renew(store, plan, &activity, is_over));
            let _until_the_end = alive;
            send(&activity)
        })
    }

    fn renew(
        mut self,
        store: &Store,
        plan: &Plan,
        activity: &Activity,
        is_over: impl Fn() -> bool,
    ) {
        let work = || (store.sent_bytes(), activity.reads.load(Ordering::Relaxed));
        // As of the last object that the other node can see.
        let sign = || (Instant::now(), store.created_objects(), work());
        let mut last = sign();
        while !is_over() {
            let (at, objects, worked) = last;
            if at.elapsed() > self.time() + RENEWAL && work() != worked {
                let seconds = (2 * self.time()).max(2 * RENEWAL).as_secs();
                match (Claim { seconds, ..self.clone() }).pass_to(store, plan, &self.node) {
                    Ok(Some(renewed)) => (self, last) = (renewed, sign()),
                    Ok(None) => return activity.is_taken_over.store(true, Ordering::Relaxed),
                    // The packs meet the same fault, and report it.
                    Err(_) => {}
                }
            } else if store.created_objects() != objects {
                last = sign();
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Activity {
    reads: AtomicU64,
    is_taken_over: AtomicBool,
}

impl Activity {
    /// A sender that resumes may read for hours before it has anything to send.
    pub(crate) fn has_read(&self) -> Result<(), TakenOver> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        if self.is_taken_over.load(Ordering::Relaxed) { Err(TakenOver) } else { Ok(()) }
    }
}
