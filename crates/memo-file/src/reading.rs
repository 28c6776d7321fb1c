//! A file that the disk cannot read in one piece. A failed read says nothing of what a page holds.

use twinvol_store::reread;

use crate::slots::{Found, PAGE_BYTES, SLOT_BYTES, claims};

/// More are no bad sectors, but a disk that is failing.
const MOST_UNREADABLE: usize = 16;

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
        let newest = Found::in_file(&self.bytes).newest().map(|it| it.sequence);
        self.unreadable.iter().any(|&at| {
            let within = at % SLOT_BYTES;
            let is_part = |(sequence, length)| Some(sequence) > newest && within < length;
            within == 0 || claims(&self.bytes[at - within..]).is_some_and(is_part)
        })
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
        for bad in 0..FILE_BYTES / PAGE_BYTES {
            let reading = read(|page| page == bad).unwrap();
            let found = Found::in_file(&reading.bytes).newest().unwrap().sequence;
            assert_eq!(found, if [32, 33].contains(&bad) { 3 } else { 4 });
            assert_eq!(reading.may_hide_a_later_save(), [0, 16, 32, 33, 48].contains(&bad));
        }
    }

    #[test]
    fn errors_that_pass_cost_nothing_and_a_disk_that_reads_nothing_is_an_error() {
        let mut reads = 0..;
        assert_eq!(read(|_| reads.next() < Some(300)).unwrap().unreadable, [0; 0]);
        assert!(read(|_| true).is_err());
    }
}
