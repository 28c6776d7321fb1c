//! What a node keeps in its store besides blocks and marks. Each part is a *note*, and so changes in
//! the same commit as the blocks do. The parts are small, or many, so that no commit is large.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinvol_history::GenerationId;
use twinvol_memo::Memo;
use twinvol_store::{Contents, NoteKey, OpenError, Record, Store};

use crate::api::{Asker, CopyId, Identity, Settlement};

pub(super) const LEDGER: NoteKey = NoteKey(0, 0);
pub(super) const PROGRESS: NoteKey = NoteKey(0, 1);
pub(super) const AUDIT: NoteKey = NoteKey(0, 2);
pub(super) const MEMO: NoteKey = NoteKey(0, 3);
pub(super) const RECEIPTS: NoteKey = NoteKey(0, 4);
/// The latest whole copies that this disk knows to have been released, each with its writes.
pub(super) const RELEASED: NoteKey = NoteKey(0, 13);
/// The ids of the writes that go with [`Ledger::made_again`].
pub(super) const TAKEN_BACK: NoteKey = NoteKey(0, 5);
/// The lists of pins, for the memo and for the peer.
pub(super) const MEMOS_PINS: [NoteKey; 2] = [NoteKey(0, 6), NoteKey(0, 7)];
pub(super) const PEERS_PINS: [NoteKey; 2] = [NoteKey(0, 8), NoteKey(0, 9)];
/// The resolves and releases that the peer's audit log is not known to have.
pub(super) const OWED: NoteKey = NoteKey(0, 14);
/// Not empty if the node had a link when a trail last changed.
pub(super) const LINKED: NoteKey = NoteKey(0, 10);
/// What the peer knows of its clients, kept for the day on which its machine is new.
pub(super) const PEERS_HOLD: NoteKey = NoteKey(0, 12);
pub(super) const PARTING: NoteKey = NoteKey(0, 16);
/// The holes that discards have spared since the last meeting.
pub(super) const SPARED: NoteKey = NoteKey(0, 19);
/// See `for_peer.rs`.
pub(super) const FOR_PEER: NoteKey = NoteKey(0, 45);
/// The last import: its image's identity if that was in use, and the volume that it made.
pub(super) const IMPORT: NoteKey = NoteKey(0, 40);
/// The volume that the last unmarked import made, as the peer has told it.
pub(super) const PEERS_IMPORT: NoteKey = NoteKey(0, 371);
/// For the commits that the memo carries. It never leaves this disk.
pub(super) const KEY: NoteKey = NoteKey(0, 21);
pub(super) const RELEASED_SNAPSHOTS: NoteKey = NoteKey(0, 30);
/// The names that the latest snapshots to go were given.
pub(super) const SNAPSHOT_NAMES: NoteKey = NoteKey(0, 31);
/// Names a replica whose changed blocks include all of the peer's writes that it has ever fetched.
pub(super) const WHOLLY_MAPPED: NoteKey = NoteKey(0, 36);
pub(super) const SIZES: NoteKey = NoteKey(0, 50);
/// See `last_commits.rs`.
pub(super) const VOUCHER: NoteKey = NoteKey(0, 77);
/// See [`OwnSaves`](crate::durability::OwnSaves).
pub(super) const OWN_SAVES: NoteKey = NoteKey(0, 76);
/// Not empty from when the memo is late until it has caught up.
pub(super) const OUTAGE: NoteKey = NoteKey(0, 75);
/// The same of the peer's memo, by its last pulse. It outlasts the peer's data disk.
pub(super) const PEERS_OUTAGE: NoteKey = NoteKey(0, 73);
/// See `blackout.rs`.
pub(super) const BLACKOUT: NoteKey = NoteKey(0, 74);
pub(super) const SPARES: NoteKey = NoteKey(0, 78);
/// See `remade.rs`.
pub(super) const REMADE: NoteKey = NoteKey(0, 83);
/// See [`Holder`](super::under_holes::Holder).
pub(super) const HOLDER: NoteKey = NoteKey(0, 137);
/// See [`under_last_commits`](super::under_holes::under_last_commits).
pub(super) const OLDER_BLOCKS: NoteKey = NoteKey(0, 138);
/// See `bases.rs`.
pub(super) const CUT: NoteKey = NoteKey(0, 150);
pub(super) const BASES: NoteKey = NoteKey(0, 151);
pub(super) const COVERS: NoteKey = NoteKey(0, 152);
/// See `log/early.rs`.
pub(super) const EARLY: NoteKey = NoteKey(0, 171);
/// See `leases.rs`.
pub(super) const LEASE: NoteKey = NoteKey(0, 190);
/// See `unreadable.rs`.
pub(super) const LOGGED_HOLES: NoteKey = NoteKey(0, 207);
pub(super) const GENERATIONS: u8 = 1;
pub(super) const COPIES: u8 = 2;
pub(super) const RELEASES: u8 = 3;
pub(super) const SNAPSHOTS: u8 = 8;
pub(super) const SETTLEMENTS: u8 = 20;
/// For an entry of [`COPIES`] that is a former replica: the copy that has all of its writes.
pub(super) const PART_OF: u8 = 23;
pub(super) const TRAILS: u8 = 4;
pub(super) const MEMOS_HIGHEST_PINS: u8 = 5;
pub(super) const PEERS_HIGHEST_PINS: u8 = 6;
/// For a generation of this node's whose trail has come from the peer: how far this disk numbered it.
pub(super) const NUMBERED: u8 = 7;

pub(super) const DAMAGED: OpenError = OpenError::Damaged("ledger");

/// Who the node is, and what it knows of itself. It seldom changes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub(crate) identity: Identity,
    /// Random, so that a copied directory is recognised whatever it has been renamed to.
    pub(crate) disk_id: u64,
    /// Random, and shared by every disk that has held this volume. `None` on a new one.
    pub(crate) lineage: Option<u64>,
    pub(crate) peer: Option<String>,
    /// The volume has yet to be filled.
    pub(crate) empty: bool,

    /// [`Config::home`](crate::Config::home) when the volume was last known to be current.
    pub(crate) home: Option<u64>,
    /// An operator has accepted copied files, and the peer has yet to hear that they are copies.
    pub(crate) was_restored: bool,

    pub(crate) last_own_write_unix_seconds: Option<u64>,
    /// A time at which this volume had every write that either node had acknowledged.
    pub(crate) level_unix_seconds: Option<u64>,
    /// The last generation of forwarded writes that this node saw cut off, and then went on alone from.
    /// It has answered none of them that it lacks, but by making it again.
    pub(crate) made_again: Option<GenerationId>,
    /// Only releases up to 0.3.0 use it. It keeps its place in the note.
    pub(super) peers_disk_is_out: bool,
    /// Drawn anew whenever an operator accepts an old disk, which is then another side of a divergence.
    pub(crate) adoption: u32,
    /// On the winner, the last. On the loser, one that the winner may not have heard the end of.
    pub(super) decision: Option<Resolved>,
}

/// An operator's `resolve`, which belongs in both audit logs, once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Resolved {
    pub(crate) id: u32,
    pub(crate) we_won: bool,
    pub(crate) asker: Option<Asker>,
    pub(crate) merge: bool,
    pub(crate) force: bool,
    /// With the number of its own blocks.
    pub(crate) copy: Option<(CopyId, u64)>,
}

impl Ledger {
    /// Whether files with this [`Config::home`](crate::Config::home) are copies of those that were last current.
    pub(super) fn is_copy_in(&self, home: Option<u64>) -> bool {
        self.home.zip(home).is_some_and(|(then, now)| then != now)
    }

    /// Release 0.2.0 recorded no home without birth times. Files that have had theirs only `since` after
    /// the store's last `note` are copies, so the ledger's was some other.
    pub(super) fn missing_home(
        &self,
        home: Option<u64>,
        since: Option<u64>,
        note: &Memo,
    ) -> Option<u64> {
        let home = home.filter(|_| self.home.is_none() && !self.empty)?;
        Some(if note.is_from_before(since?) { !home } else { home })
    }
}

pub(super) fn generation_key(id: GenerationId) -> NoteKey {
    NoteKey(GENERATIONS, id.random)
}

pub(super) fn copy_key(kind: u8, id: CopyId) -> NoteKey {
    NoteKey(kind, id.0.into())
}

/// One that cannot be read counts as none, which keeps the copy.
pub(super) fn settlement_of(contents: &Contents, id: CopyId) -> Option<Settlement> {
    minicbor::decode(contents.note(copy_key(SETTLEMENTS, id))).ok()
}

pub(super) fn encode(value: &impl Serialize) -> bytes::Bytes {
    postcard::to_stdvec(value).expect("writing to memory cannot fail").into()
}

pub(super) fn append(value: &impl Serialize, to: &mut Vec<u8>) {
    *to = postcard::to_extend(value, std::mem::take(to)).expect("writing to memory cannot fail");
}

pub(super) fn save(store: &mut Store, key: NoteKey, value: &impl Serialize) {
    store.log(Record::Note { key, bytes: encode(value) });
}

pub(super) fn remove(store: &mut Store, key: NoteKey) {
    store.log(Record::Note { key, bytes: bytes::Bytes::new() });
}

pub(super) fn load<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, OpenError> {
    postcard::from_bytes(bytes).map_err(|_| DAMAGED)
}

pub(super) fn load_or_default<T: DeserializeOwned + Default>(
    contents: &Contents,
    key: NoteKey,
) -> Result<T, OpenError> {
    match contents.note(key) {
        [] => Ok(T::default()),
        bytes => load(bytes),
    }
}

pub(super) fn load_all<T: DeserializeOwned>(
    contents: &Contents,
    kind: u8,
) -> Result<Vec<T>, OpenError> {
    contents.notes(kind).map(load).collect()
}
