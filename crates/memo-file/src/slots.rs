//! Each memo goes into another slot of the file, so that a torn write leaves the ones before.
//!
//! ```text
//! file: four slots | 1 MiB of zeros | their twins
//! slot: SHA-256 of the rest (32 bytes) | sequence (8) | length (4) | the memo     big-endian
//! ```
//!
//! The memo is that of the whole slot with the highest sequence. The driver writes each page to the slot
//! and to its *twin*, so one stretch of damage never costs a save. Release 0.3.0 writes only the slots, and
//! reads the twins as more of them.

use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use bytes::{Buf, BufMut, Bytes};

/// Room for the largest memo, even with the fences of two. No page, on any machine, has part of two slots.
pub(crate) const SLOT_BYTES: usize = 64 << 10;
/// The last that is durable, the one that is being synced, the last that was written, and the next.
pub(crate) const SLOTS: usize = 4;
pub const SLOTS_BYTES: usize = SLOTS * SLOT_BYTES;
/// The longest stretch of damage that must cost nothing.
pub(crate) const GAP_BYTES: usize = 1 << 20;
pub const TWINS_AT: usize = SLOTS_BYTES + GAP_BYTES;
pub const FILE_BYTES: usize = TWINS_AT + SLOTS_BYTES;
const _: () = assert!(TWINS_AT.is_multiple_of(SLOTS_BYTES), "a twin has the number of its slot");
pub const PAGE_BYTES: usize = twinvol_store::BLOCK_BYTES;
const FIELD_BYTES: usize = size_of::<u64>() + size_of::<u32>();

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(pub(crate) usize);

impl Slot {
    pub(crate) fn offset(self) -> usize {
        self.0 * SLOT_BYTES
    }
}

/// Each with its offset in the file.
pub type Pages = Vec<(u64, Bytes)>;

#[derive(Debug, thiserror::Error)]
#[error("a memo of {0} bytes is too long")]
pub struct TooLong(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Newest<'a> {
    pub sequence: u64,
    slot: Slot,
    pub memo: &'a [u8],
}

/// What a start finds in the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found<'a> {
    Nothing,
    Damaged,
    Memo(Newest<'a>),
}

impl<'a> Found<'a> {
    pub fn in_file(contents: &'a [u8]) -> Found<'a> {
        match whole_slots(contents).max() {
            Some(newest) => Found::Memo(newest),
            None if contents.iter().any(|&byte| byte != 0) => Found::Damaged,
            None => Found::Nothing,
        }
    }

    pub fn newest(self) -> Option<Newest<'a>> {
        if let Found::Memo(newest) = self { Some(newest) } else { None }
    }

    /// The one that the first write must spare.
    pub fn slot(self) -> Slot {
        self.newest().map_or(Slot::default(), |newest| newest.slot)
    }

    /// Those of that slot. After a failed sync the cache may show them, though the disk never got them.
    pub fn pages(self) -> Pages {
        let Found::Memo(Newest { sequence, slot, memo }) = self else { return Pages::new() };
        let bytes = encode(sequence, memo).expect("it came from a slot");
        let pages = bytes.chunks(PAGE_BYTES).map(|page| bytes.slice_ref(page));
        (slot.offset() as u64..).step_by(PAGE_BYTES).zip(pages).collect()
    }

    /// As [`Node::open`](twinvol_mirror::Node::open) takes it.
    pub fn memo(self) -> Option<&'a [u8]> {
        match self {
            Found::Nothing => None,
            Found::Damaged => Some(&[]),
            Found::Memo(newest) => Some(newest.memo),
        }
    }
}

pub(crate) fn whole_slots(contents: &[u8]) -> impl Iterator<Item = Newest<'_>> {
    let slots = (0..SLOTS).map(Slot).cycle().zip(contents.chunks(SLOT_BYTES));
    slots.filter_map(|(slot, bytes)| parse(slot, bytes))
}

/// The sequence that a slot says it has, and how many bytes in all.
pub(crate) fn claims(slot: &[u8]) -> Option<(u64, usize)> {
    let mut fields = slot.get(SHA256_OUTPUT_LEN..)?;
    let (sequence, length) = (fields.try_get_u64().ok()?, fields.try_get_u32().ok()?);
    Some((sequence, SHA256_OUTPUT_LEN + FIELD_BYTES + length as usize))
}

/// `None` if the slot is unused or torn.
fn parse(slot: Slot, bytes: &[u8]) -> Option<Newest<'_>> {
    let (sequence, length) = claims(bytes)?;
    let (hash, body) = bytes.get(..length)?.split_at(SHA256_OUTPUT_LEN);
    let memo = &body[FIELD_BYTES..];
    (digest(&SHA256, body).as_ref() == hash).then_some(Newest { sequence, slot, memo })
}

pub(crate) fn encode(sequence: u64, memo: &[u8]) -> Result<Bytes, TooLong> {
    let fits = SHA256_OUTPUT_LEN + FIELD_BYTES + memo.len() <= SLOT_BYTES;
    let length = u32::try_from(memo.len()).ok().filter(|_| fits).ok_or(TooLong(memo.len()))?;
    let mut body = Vec::with_capacity(FIELD_BYTES + memo.len());
    body.put_u64(sequence);
    body.put_u32(length);
    body.put_slice(memo);
    Ok([digest(&SHA256, &body).as_ref(), &body].concat().into())
}
