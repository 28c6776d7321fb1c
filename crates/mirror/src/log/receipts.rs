//! *Receipts*: which of the peer's clients' latest writes this node has applied, and under which write number.
//!
//! Each is in the commit that holds its write, and goes into the next hello. So the peer learns what
//! became of the writes that a cut left unanswered, even if this node has restarted since.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use twinvol_history::WriteNumber;
use twinvol_store::{Record, Store};

use crate::notes::{self, RECEIPTS};

/// Twice as many as the daemon admits requests.
pub(crate) const MAX_RECEIPTS: usize = 1 << 14;
/// The note grows until it has so many more than twice those that are needed.
const SLACK: usize = 256;
const USUAL_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub(crate) id: u64,
    pub(crate) write_number: WriteNumber,
}

#[derive(Default)]
pub(crate) struct Receipts {
    /// Oldest first, each with its write's [`Label::number`], or 0 if it is of an earlier session.
    needed: VecDeque<(u64, Receipt)>,
    /// How many of the last the note lacks, and how many it has in all.
    unsaved: usize,
    saved: usize,
}

impl Receipts {
    pub(crate) fn from_bytes(mut bytes: &[u8]) -> Option<Receipts> {
        let mut receipts = Receipts::default();
        while !bytes.is_empty() {
            let receipt;
            (receipt, bytes) = postcard::take_from_bytes(bytes).ok()?;
            receipts.push(0, receipt);
            receipts.saved += 1;
        }
        Some(receipts)
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = Receipt> {
        self.needed.iter().map(|&(_, receipt)| receipt)
    }

    pub(super) fn keep(&mut self, receipt: Receipt, number: u64, oldest: u64) {
        while self.needed.pop_front_if(|(number, _)| *number < oldest).is_some() {}
        self.push(number, receipt);
        self.unsaved += 1;
    }

    pub(super) fn expire(&mut self) {
        self.needed.iter_mut().for_each(|(number, _)| *number = 0);
    }

    fn push(&mut self, number: u64, receipt: Receipt) {
        if self.needed.len() == MAX_RECEIPTS {
            self.needed.pop_front();
        }
        self.needed.push_back((number, receipt));
    }

    pub(super) fn flush(&mut self, store: &mut Store) {
        let unsaved = std::mem::take(&mut self.unsaved).min(self.needed.len());
        if unsaved == 0 {
            return;
        }
        let encode = |from: usize| {
            let mut bytes = Vec::with_capacity((self.needed.len() - from) * USUAL_BYTES);
            self.needed.range(from..).for_each(|(_, receipt)| notes::append(receipt, &mut bytes));
            bytes.into()
        };
        self.saved += unsaved;
        store.log_lazily(if self.saved > 2 * self.needed.len() + SLACK {
            self.saved = self.needed.len();
            Record::Note { key: RECEIPTS, bytes: encode(0) }
        } else {
            Record::Append { key: RECEIPTS, bytes: encode(self.needed.len() - unsaved) }
        });
    }
}
