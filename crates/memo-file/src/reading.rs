//! A file that the disk cannot read in one piece. A failed read says nothing of what a page holds.

use twinvol_store::reread;

use crate::slots::{Found, GAP_BYTES, PAGE_BYTES, SLOT_BYTES, SLOTS_BYTES, TWINS_AT, claims};

/// More are no bad sectors, but a disk that is failing.
const MOST_UNREADABLE: usize = GAP_BYTES / PAGE_BYTES + 1;

#[derive(Default)]
pub struct Reading {
    /// With zeros for the pages that could not be read.
    pub bytes: Vec<u8>,
    /// Where each of those begins.
    pub unreadable: Vec<usize>,
}

impl Reading {
    /// `read` fills a page from that offset. The error is that of a disk that is failing.
    pub fn by_pages<E>(
        length: usize,
        mut read: impl FnMut(&mut [u8], u64) -> Result<(), E>,
    ) -> Result<Reading, E> {
        let mut bytes = vec![0; length];
        let mut unreadable = Vec::from_iter((0..length).step_by(PAGE_BYTES));
        let read_the_rest = || {
            let mut error = None;
            unreadable.retain(|&at| {
                let page = &mut bytes[at..length.min(at + PAGE_BYTES)];
                let Err(cause) = read(page, at as u64) else { return false };
                page.fill(0);
                error = Some(cause);
                true
            });
            error
        };
        let error = reread(read_the_rest, Option::is_none);
        let is_failing =
            unreadable.len() > MOST_UNREADABLE || unreadable.len() * PAGE_BYTES >= length;
        error.filter(|_| is_failing).map_or(Ok(Reading { bytes, unreadable }), Err)
    }

    /// Whether an unreadable page may belong to a newer memo than any whole one.
    pub fn may_hide_a_later_save(&self) -> bool {
        !self.hiding_slots().is_empty()
    }

    /// The same, even if every save has gone to a slot and its twin.
    pub fn may_hide_both_twins(&self) -> bool {
        let slots = self.hiding_slots();
        slots.iter().any(|at| slots.contains(&(at + TWINS_AT)))
    }

    /// Where each such slot or twin begins.
    fn hiding_slots(&self) -> Vec<usize> {
        let newest = Found::in_file(&self.bytes).newest().map(|it| it.sequence);
        let hides = |&&at: &&usize| {
            let within = at % SLOT_BYTES;
            let is_part = |(sequence, length)| Some(sequence) > newest && within < length;
            !(SLOTS_BYTES..TWINS_AT).contains(&at)
                && (within == 0 || claims(&self.bytes[at - within..]).is_some_and(is_part))
        };
        self.unreadable.iter().filter(hides).map(|at| at - at % SLOT_BYTES).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::slots::{FILE_BYTES, encode};

    /// Each slot has a memo of two pages, and the third has the newest.
    fn read(mut fails: impl FnMut(usize) -> bool) -> Result<Reading, ()> {
        let mut file = vec![0; FILE_BYTES];
        for (slot, sequence) in file.chunks_mut(SLOT_BYTES).zip([2, 3, 4, 1]) {
            let bytes = encode(sequence, &[7; PAGE_BYTES]).unwrap();
            slot[..bytes.len()].copy_from_slice(&bytes);
        }
        Reading::by_pages(FILE_BYTES, |page, at| {
            let at = usize::try_from(at).unwrap();
            page.copy_from_slice(&file[at..at + PAGE_BYTES]);
            if fails(at / PAGE_BYTES) { Err(()) } else { Ok(()) }
        })
    }

    #[test]
    fn no_bad_sector_passes_an_older_memo_off_as_the_last() {
        for bad in 0..SLOTS_BYTES / PAGE_BYTES {
            let reading = read(|page| page == bad).unwrap();
            let found = Found::in_file(&reading.bytes).newest().unwrap().sequence;
            assert_eq!(found, if [32, 33].contains(&bad) { 3 } else { 4 });
            assert_eq!(reading.may_hide_a_later_save(), [0, 16, 32, 33, 48].contains(&bad));
        }
    }

    #[test]
    fn no_bad_stretch_of_a_mebibyte_costs_a_save_that_has_a_twin() {
        let mut file = read(|_| false).unwrap().bytes;
        file.copy_within(..SLOTS_BYTES, TWINS_AT);
        let read = |is_bad: &dyn Fn(usize) -> bool| {
            Reading::by_pages(FILE_BYTES, |page, at| {
                let at = usize::try_from(at).unwrap();
                page.copy_from_slice(&file[at..at + PAGE_BYTES]);
                if is_bad(at) { Err(()) } else { Ok(()) }
            })
        };
        for first in (0..FILE_BYTES).step_by(PAGE_BYTES) {
            let reading = read(&|at| (first..=first + GAP_BYTES).contains(&at)).unwrap();
            let found = Found::in_file(&reading.bytes);
            assert_eq!((found.newest().unwrap().sequence, found.slot()), (4, crate::Slot(2)));
            assert!(!reading.may_hide_both_twins());
        }
        assert!(read(&|at| at % TWINS_AT == 2 * SLOT_BYTES).unwrap().may_hide_both_twins());
    }

    #[test]
    fn errors_that_pass_cost_nothing_and_a_disk_that_reads_nothing_is_an_error() {
        let mut reads = 0..;
        assert_eq!(read(|_| reads.next() < Some(300)).unwrap().unreadable, [0; 0]);
        assert!(read(|_| true).is_err());
    }
}
