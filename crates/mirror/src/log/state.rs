//! The open batch. Whatever is changed between two calls of [`Log::poll`] is one commit: a crash leaves all
//! of it or none.

use std::cell::OnceCell;
use std::time::Duration;

use bytes::Bytes;
use twinvol_history::{GenerationId, History, WriteNumber};
use twinvol_memo::{Digest, Key};
use twinvol_store::disk::{Disk, Op, OpId, Outcome};
use twinvol_store::{OpenError, Record, Recovered, Store, Ticket};

use super::doubt_index::DoubtIndex;
use super::early::Early;
use super::naming::{Namer, Naming};
use super::progress::{Progress, Step};
use super::receipts::{Receipt, Receipts};
use super::trails::{Trail, Trails};
use crate::api::Config;
use crate::durability::Saving;
use crate::notes::{self, EARLY, KEY, PROGRESS, RECEIPTS};

/// With this many bytes of steps after it, the progress is saved whole again.
const MAX_STEP_BYTES: usize = 16 << 10;

pub(crate) struct Log {
    pub(super) store: Store,
    progress: Progress,
    /// No step changes the writes in doubt.
    doubt_index: OnceCell<DoubtIndex>,
    /// Steps that the store has yet to be given, unless the whole progress is due.
    steps: Option<Vec<u8>>,
    step_bytes: usize,
    trails: Trails,
    receipts: Receipts,
    early: Early,
    pub(super) saving: Saving,
    pub(super) naming: Naming,
    /// For the commits that the memo carries.
    pub(super) key: Option<Key>,
    pub(super) settings: Settings,
    pub(super) now: Duration,
}

/// Its part of the [`Config`].
#[derive(Clone, Copy)]
pub(super) struct Settings {
    pub(super) carried_bytes_per_day: u64,
    pub(super) disk_timeout: Duration,
}

impl From<&Config> for Settings {
    fn from(&Config { carried_bytes_per_day, disk_timeout, .. }: &Config) -> Settings {
        Settings { carried_bytes_per_day, disk_timeout }
    }
}

impl Log {
    /// Nothing is written to a store whose notes are damaged.
    pub(crate) fn start(
        recovered: Recovered,
        disk: &mut dyn Disk,
        progress: Progress,
        config: &Config,
    ) -> Result<Log, OpenError> {
        let contents = &recovered.contents;
        let receipts = Receipts::from_bytes(contents.note(RECEIPTS)).ok_or(notes::DAMAGED)?;
        let early = Early::from_bytes(contents.note(EARLY)).ok_or(notes::DAMAGED)?;
        let trails = Trails::load(contents, &progress.tip, config.pins_in_list)?;
        let key = Key::new(contents.note(KEY));
        Ok(Log {
            store: recovered.start(disk, config.store.clone())?,
            progress,
            doubt_index: OnceCell::new(),
            steps: Some(Vec::new()),
            step_bytes: 0,
            trails,
            receipts,
            early,
            saving: Saving::default(),
            naming: Naming::default(),
            key,
            settings: config.into(),
            now: Duration::ZERO,
        })
    }

    /// Carries on from a disk that has failed under a running node. The driver goes on counting its saves.
    pub(crate) fn succeed(&mut self, old: &mut Log) {
        self.saving = std::mem::take(&mut old.saving).for_next_disk();
        (self.settings, self.now) = (old.settings, old.now);
    }

    pub(crate) fn retune(&mut self, new: &Config) {
        self.settings = new.into();
    }

    pub(crate) fn set_clock(&mut self, now: Duration) {
        self.saving.saves.pass_time(now.saturating_sub(self.now));
        self.now = now;
    }

    pub(crate) fn store(&self) -> &Store {
        &self.store
    }

    /// What is changed through this joins the open batch.
    pub(crate) fn store_mut(&mut self) -> &mut Store {
        &mut self.store
    }

    pub(crate) fn append(&mut self, record: Record) {
        self.store.log(record);
    }

    /// The commit that makes all changes so far durable.
    pub(crate) fn ticket(&self) -> Ticket {
        self.store.ticket()
    }

    /// The same, but there is one even if nothing has changed.
    pub(crate) fn demand_commit(&mut self) -> Ticket {
        self.store.demand_commit();
        self.ticket()
    }

    pub(crate) fn progress(&self) -> &Progress {
        &self.progress
    }

    /// [`Self::save_progress`] must follow in the same turn.
    pub(crate) fn progress_mut(&mut self) -> &mut Progress {
        self.doubt_index.take();
        &mut self.progress
    }

    pub(crate) fn doubt_index(&self) -> &DoubtIndex {
        self.doubt_index.get_or_init(|| DoubtIndex::of(&self.progress.doubt))
    }

    /// After any change to the progress that is not a step.
    pub(crate) fn save_progress(&mut self, history: &History) {
        self.progress.shorten(history);
        self.steps = None;
        self.store.demand_commit();
    }

    pub(crate) fn step(&mut self, step: &Step) {
        self.progress.step(step).expect("a step that is made fits");
        if let Some(steps) = &mut self.steps {
            notes::append(step, steps);
        }
    }

    pub(crate) fn trails(&self) -> &Trails {
        &self.trails
    }

    pub(crate) fn trails_mut(&mut self) -> &mut Trails {
        &mut self.trails
    }

    /// A change with that hash has just been numbered as `write`.
    pub(crate) fn extend_trail(&mut self, write: WriteNumber, is_lone: bool, hash: u32) {
        self.trails.extend(&mut self.store, &self.progress.tip, write, is_lone, hash);
    }

    pub(crate) fn insert_trail(&mut self, trail: Trail) {
        self.trails.insert(&mut self.store, &self.progress.tip, trail);
    }

    /// See [`Trails::take_back`].
    pub(crate) fn take_trail_back(&mut self, trail: Trail) {
        self.trails.take_back(&mut self.store, &self.progress.tip, trail);
    }

    /// That write has been taken back, with all later ones of its generation.
    pub(crate) fn cut_trail_before(&mut self, write: WriteNumber) {
        match self.trails.get(write.generation).and_then(|it| it.before(write.count)) {
            Some(trail) => self.insert_trail(trail),
            None => self.remove_trail(write.generation),
        }
    }

    pub(crate) fn remove_trail(&mut self, generation: GenerationId) {
        self.trails.remove(&mut self.store, generation);
    }

    /// See [`Trails::pin_before_fetching`].
    pub(crate) fn pin_before_fetching(&mut self, write: WriteNumber, digest: Digest) {
        self.trails.pin_before_fetching(self.store.contents(), write, digest);
    }

    /// See [`Trails::unpin`].
    pub(crate) fn unpin(&mut self, generation: GenerationId) {
        self.trails.unpin(&mut self.store, generation);
    }

    pub(crate) fn early(&self) -> &Early {
        &self.early
    }

    pub(crate) fn early_mut(&mut self) -> &mut Early {
        &mut self.early
    }

    pub(crate) fn receipts(&self) -> impl Iterator<Item = Receipt> {
        self.receipts.all()
    }

    /// For the peer's write with that `number`. It needs none any more for those before `oldest`.
    pub(crate) fn keep_receipt(&mut self, receipt: Receipt, number: u64, oldest: u64) {
        self.receipts.keep(receipt, number, oldest);
    }

    /// A session begins. Its first write will show that the peer has read these.
    pub(crate) fn expire_receipts(&mut self) {
        self.receipts.expire();
    }

    /// Ends the changes that belong together, and returns the operations for the disk.
    pub(crate) fn poll(&mut self, history: &History) -> impl Iterator<Item = (OpId, Op)> + use<'_> {
        self.trails.flush(&mut self.store, history);
        self.receipts.flush(&mut self.store);
        self.early.flush(&mut self.store);
        // Whatever must be durable has made the batch urgent. A confirmation that is lost only
        // leaves more in doubt.
        match &mut self.steps {
            Some(steps) if steps.is_empty() => {}
            Some(steps) if self.step_bytes < MAX_STEP_BYTES => {
                self.step_bytes += steps.len();
                let bytes = Bytes::copy_from_slice(steps);
                self.store.log_lazily(Record::Append { key: PROGRESS, bytes });
                steps.clear();
            }
            Some(_) | None => {
                (self.steps, self.step_bytes) = (Some(Vec::new()), 0);
                let bytes = notes::encode(&self.progress);
                self.store.log_lazily(Record::Note { key: PROGRESS, bytes });
            }
        }
        self.store.poll(self.now)
    }

    pub(crate) fn complete(&mut self, id: OpId, outcome: Outcome) {
        self.store.complete(self.now, id, outcome);
    }

    /// Everything is durable and vouched for.
    pub(crate) fn is_at_rest(&self) -> bool {
        self.store.is_at_rest()
            && self.durability().memo_is_at_rest()
            && self.steps.as_ref().is_some_and(Vec::is_empty)
    }
}

impl Log {
    /// Who must now name a commit that [`Self::is_durable`] has been asked about.
    fn due_namer(&self) -> Option<Namer> {
        let by = match (self.committed_note(), self.pending_note()) {
            _ if self.memo_is_slow() => Namer::Superblocks,
            (Some(_), _) => Namer::Memo,
            // The first save follows that note by itself.
            (None, Some(_)) => return None,
            (None, None) => Namer::Superblocks,
        };
        self.naming.is_due(&self.store, by).then_some(by)
    }

    pub(super) fn have_commits_named(&mut self) {
        match self.due_namer() {
            Some(Namer::Memo) => _ = self.ask_for_save(),
            Some(Namer::Superblocks) => self.store.settle(),
            None => {}
        }
    }

    /// Somebody has asked since the last turn.
    pub(crate) fn has_commits_to_name(&self) -> bool {
        self.due_namer().is_some()
    }
}
