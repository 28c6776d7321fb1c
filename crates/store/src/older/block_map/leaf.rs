//! The entries of 4096 neighbouring blocks: a sorted list while they are few, and then a table.
//!
//! A leaf has the same bytes in memory as in a dump, so loading it is a plain copy.

use std::iter::Flatten;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::mpsc;

use super::{Entry, Slot};

/// An `Option<Entry>`, the same in memory and in a dump.
pub(super) type Packed = [u8; 8];

/// A block's place in its leaf, then its entry.
pub(super) type Keyed = [u8; 10];

pub(super) fn pack(entry: Option<Entry>) -> Packed {
    entry.map_or(0, |e| u64::from(e.slot.index()) | u64::from(e.checksum) << 32).to_le_bytes()
}

pub(super) fn unpack([a, b, c, d, checksum @ ..]: Packed) -> Option<Entry> {
    let slot = Slot(NonZeroU32::new(u32::from_le_bytes([a, b, c, d]))?);
    Some(Entry { slot, checksum: u32::from_le_bytes(checksum) })
}

pub(super) fn keyed(key: usize, entry: Option<Entry>) -> Keyed {
    let mut keyed = [0; 10];
    keyed[..2].copy_from_slice(&key.to_le_bytes()[..2]);
    keyed[2..].copy_from_slice(&pack(entry));
    keyed
}

pub(super) fn key_of(keyed: &Keyed) -> usize {
    usize::from(u16::from_le_bytes([keyed[0], keyed[1]]))
}

pub(super) fn entry_of([_, _, packed @ ..]: Keyed) -> Option<Entry> {
    unpack(packed)
}

pub(super) const LEAF_BLOCKS: u32 = 4096;

const DENSE_BYTES: usize = LEAF_BLOCKS as usize * size_of::<Packed>();

/// Beyond this a sparse leaf would be larger than a dense one.
pub(super) const MAX_SPARSE: usize = DENSE_BYTES / size_of::<Keyed>();

fn new_table() -> Box<[Packed]> {
    vec![pack(None); LEAF_BLOCKS as usize].into()
}

/// Memory for dense leaves, which other threads have touched already. Under a hypervisor, the
/// page faults take three times as long as all the rest of loading a map, but they run in parallel.
pub(crate) struct Tables(Flatten<mpsc::IntoIter<Vec<Box<[Packed]>>>>);

impl Tables {
    /// The threads end when this is dropped. Without any, tables are made on demand.
    pub(crate) fn made_by(threads: u64) -> Tables {
        let (sender, receiver) = mpsc::sync_channel(4);
        for sender in (0..threads).map(|_| sender.clone()) {
            // Not zeros, which the allocator could supply without touching anything.
            let touched = || vec![vec![[u8::MAX; 8]; LEAF_BLOCKS as usize].into(); 128];
            let supply = move || while sender.send(touched()).is_ok() {};
            let _ = std::thread::Builder::new().spawn(supply);
        }
        Tables(receiver.into_iter().flatten())
    }

    fn copy_of(&mut self, entries: &[Packed]) -> Box<[Packed]> {
        let mut table = self.0.next().unwrap_or_else(new_table);
        table.copy_from_slice(entries);
        table
    }
}

#[derive(Clone)]
pub(super) enum Leaf {
    /// Most leaves of a large volume with little in it. It needs no memory of its own.
    One(Keyed),
    /// Sorted by key.
    Sparse(Vec<Keyed>),
    Dense(Box<[Packed]>),
}

impl Leaf {
    pub(super) const EMPTY: Leaf = Leaf::Sparse(Vec::new());

    pub(super) fn dense(list: &[Keyed]) -> Leaf {
        let mut table = new_table();
        list.iter().for_each(|keyed| table[key_of(keyed)] = pack(entry_of(*keyed)));
        Leaf::Dense(table)
    }

    pub(super) fn is_empty(&self) -> bool {
        matches!(self, Leaf::Sparse(list) if list.is_empty())
    }

    pub(super) fn get(&self, key: usize) -> Option<Entry> {
        match self {
            Leaf::One(only) => entry_of(*only).filter(|_| key_of(only) == key),
            Leaf::Sparse(list) => entry_of(list[list.binary_search_by_key(&key, key_of).ok()?]),
            Leaf::Dense(table) => unpack(table[key]),
        }
    }

    pub(super) fn set(&mut self, key: usize, entry: Option<Entry>) -> Option<Entry> {
        let list = match self {
            Leaf::Dense(table) => return unpack(std::mem::replace(&mut table[key], pack(entry))),
            Leaf::One(only) if key_of(only) == key => {
                let old = entry_of(*only);
                *self = entry.map_or(Leaf::EMPTY, |_| Leaf::One(keyed(key, entry)));
                return old;
            }
            Leaf::One(only) => {
                *self = Leaf::Sparse(vec![*only]);
                return self.set(key, entry);
            }
            Leaf::Sparse(list) => list,
        };
        let keyed = keyed(key, entry);
        match (list.binary_search_by_key(&key, key_of), entry) {
            (Ok(at), Some(_)) => entry_of(std::mem::replace(&mut list[at], keyed)),
            (Ok(at), None) => {
                let old = list.remove(at);
                if list.is_empty() {
                    *self = Leaf::EMPTY;
                }
                entry_of(old)
            }
            (Err(_), None) => None,
            (Err(_), Some(_)) if list.is_empty() => {
                *self = Leaf::One(keyed);
                None
            }
            (Err(at), Some(_)) if list.len() < MAX_SPARSE => {
                if list.len() == list.capacity() {
                    // Doubling would waste a third of the map. The allocator rounds sizes up
                    // anyway, so most of these steps move nothing.
                    list.reserve_exact(2);
                }
                list.insert(at, keyed);
                None
            }
            (Err(_), Some(_)) => {
                *self = Leaf::dense(list);
                self.set(key, entry)
            }
        }
    }

    pub(super) fn visit(&self, keys: Range<usize>, mut visit: impl FnMut(usize, Entry)) {
        match self {
            Leaf::One(only) => {
                let entry = entry_of(*only).filter(|_| keys.contains(&key_of(only)));
                entry.into_iter().for_each(|entry| visit(key_of(only), entry));
            }
            Leaf::Sparse(list) => {
                let from = list.partition_point(|keyed| key_of(keyed) < keys.start);
                for keyed in list[from..].iter().take_while(|keyed| key_of(keyed) < keys.end) {
                    entry_of(*keyed).into_iter().for_each(|entry| visit(key_of(keyed), entry));
                }
            }
            Leaf::Dense(table) => {
                for (packed, key) in table[keys.clone()].iter().zip(keys) {
                    unpack(*packed).into_iter().for_each(|entry| visit(key, entry));
                }
            }
        }
    }

    /// The two forms are told apart by their length.
    pub(super) fn from_bytes(bytes: &[u8], tables: &mut Tables) -> Option<Leaf> {
        if bytes.len() == DENSE_BYTES {
            return Some(Leaf::Dense(tables.copy_of(bytes.as_chunks().0)));
        }
        let (list, rest): (&[Keyed], _) = bytes.as_chunks();
        let valid = rest.is_empty()
            && list.is_sorted_by(|a, b| key_of(a) < key_of(b))
            && list.last().is_none_or(|last| key_of(last) < LEAF_BLOCKS as usize);
        valid
            .then(|| if let [only] = list { Leaf::One(*only) } else { Leaf::Sparse(list.to_vec()) })
    }
}
