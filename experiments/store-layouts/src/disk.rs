//! The I/O that all layouts share: direct, through io_uring, with neighbouring pages merged.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use bytemuck::{Pod, Zeroable};
use io_uring::{IoUring, opcode, squeue, types::Fd};

pub const PAGE_BYTES: u64 = 4096;
const MAX_MERGED_PAGES: usize = 256;

#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C, align(4096))]
pub struct Page(pub [u64; 512]);

impl Page {
    pub const ZERO: Page = Page([0; 512]);
}

pub fn checksum<T: Pod>(items: &[T]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytemuck::cast_slice(items))
}

pub struct Ring {
    ring: IoUring,
    /// The most requests in flight.
    pub depth: usize,
}

impl Ring {
    pub fn new() -> io::Result<Ring> {
        Ok(Ring { ring: IoUring::new(256)?, depth: 256 })
    }

    /// Each item is a file, a page number in it, and that page's contents.
    pub fn write<'a>(
        &mut self,
        pages: impl IntoIterator<Item = (&'a File, u64, &'a Page)>,
    ) -> io::Result<()> {
        let pages =
            pages.into_iter().map(|(file, at, page)| (file, at, (&raw const *page).cast_mut()));
        self.transfer(pages, |fd, offset, vectors| {
            opcode::Writev::new(fd, vectors.as_ptr(), vectors.len() as u32).offset(offset).build()
        })
    }

    pub fn read<'a>(
        &mut self,
        pages: impl IntoIterator<Item = (&'a File, u64, &'a mut Page)>,
    ) -> io::Result<()> {
        let pages = pages.into_iter().map(|(file, at, page)| (file, at, &raw mut *page));
        self.transfer(pages, |fd, offset, vectors| {
            opcode::Readv::new(fd, vectors.as_ptr(), vectors.len() as u32).offset(offset).build()
        })
    }

    /// Allocates single pages, in parallel if they are in several files.
    pub fn allocate(&mut self, pages: &[(&File, u64)]) -> io::Result<()> {
        if pages.iter().all(|(file, _)| std::ptr::eq(*file, pages[0].0)) {
            return pages.iter().try_for_each(|&(file, at)| fallocate(file, at, 1));
        }
        self.run(pages.iter().map(|(file, at)| {
            opcode::Fallocate::new(Fd(file.as_raw_fd()), PAGE_BYTES).offset(at * PAGE_BYTES).build()
        }))
    }

    /// Syncs the files in parallel.
    pub fn sync(&mut self, files: &[&File]) -> io::Result<()> {
        if let [file] = files {
            return file.sync_data();
        }
        let flags = io_uring::types::FsyncFlags::DATASYNC;
        self.run(
            files.iter().map(|file| opcode::Fsync::new(Fd(file.as_raw_fd())).flags(flags).build()),
        )
    }

    fn transfer<'a>(
        &mut self,
        pages: impl Iterator<Item = (&'a File, u64, *mut Page)>,
        request: impl Fn(Fd, u64, &[libc::iovec]) -> squeue::Entry,
    ) -> io::Result<()> {
        let mut runs: Vec<(RawFd, u64, Vec<libc::iovec>)> = Vec::new();
        for (file, at, page) in pages {
            let vector = libc::iovec { iov_base: page.cast(), iov_len: size_of::<Page>() };
            match runs.last_mut() {
                Some((fd, first, run))
                    if (*fd, *first + run.len() as u64) == (file.as_raw_fd(), at)
                        && run.len() < MAX_MERGED_PAGES =>
                {
                    run.push(vector)
                }
                _ => runs.push((file.as_raw_fd(), at, vec![vector])),
            }
        }
        self.run(runs.iter().map(|(fd, first, run)| {
            request(Fd(*fd), first * PAGE_BYTES, run).user_data(run.len() as u64 * PAGE_BYTES)
        }))
    }

    /// Each request's user data is the result that it must have.
    fn run(&mut self, mut requests: impl Iterator<Item = squeue::Entry>) -> io::Result<()> {
        let (mut in_flight, mut outcome) = (0, Ok(()));
        loop {
            for request in requests.by_ref().take(self.depth - in_flight) {
                // SAFETY: the callers borrow the buffers for the whole of this function, which
                // returns only once nothing is in flight (a panic aborts).
                unsafe { self.ring.submission().push(&request) }.expect("depth fits the ring");
                in_flight += 1;
            }
            if in_flight == 0 {
                return outcome;
            }
            if let Err(error) = self.ring.submit_and_wait(1) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "{error}");
            }
            for done in self.ring.completion() {
                in_flight -= 1;
                if done.result() < 0 {
                    outcome = Err(io::Error::from_raw_os_error(-done.result()));
                } else if done.result() as u64 != done.user_data() {
                    outcome = Err(io::Error::other("short transfer"));
                }
            }
        }
    }
}

/// A new file gets `pages` of written zeros, which sync faster than space that is only allocated.
pub fn open_direct(path: &Path, pages: u64) -> io::Result<File> {
    let mut options = File::options();
    let file =
        options.read(true).write(true).create(true).custom_flags(libc::O_DIRECT).open(path)?;
    if pages > 0 && file.metadata()?.len() == 0 {
        let zero = Page::ZERO;
        Ring::new()?.write((0..pages).map(|at| (&file, at, &zero)))?;
        file.sync_all()?;
    }
    Ok(file)
}

/// Grows `file` to `pages`.
pub fn allocate(file: &File, pages: u64) -> io::Result<()> {
    let present = file.metadata()?.len() / PAGE_BYTES;
    fallocate(file, present, pages - present)
}

fn fallocate(file: &File, first_page: u64, pages: u64) -> io::Result<()> {
    let (offset, length) = ((first_page * PAGE_BYTES) as i64, (pages * PAGE_BYTES) as i64);
    // SAFETY: no memory is involved.
    match unsafe { libc::posix_fallocate(file.as_raw_fd(), offset, length) } {
        0 => Ok(()),
        errno => Err(io::Error::from_raw_os_error(errno)),
    }
}

/// Replaces a checkpoint atomically, and evicts it from the cache so that a restart reads the disk.
pub fn save(
    path: &Path,
    contents: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>,
) -> io::Result<()> {
    let draft = path.with_extension("new");
    let file = File::create(&draft)?;
    let mut writer = BufWriter::with_capacity(1 << 20, &file);
    contents(&mut writer)?;
    writer.into_inner()?.sync_all()?;
    // SAFETY: no memory is involved.
    unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    fs::rename(draft, path)?;
    File::open(path.parent().expect("inside the volume's directory"))?.sync_all()
}

pub fn load(path: &Path) -> io::Result<Option<BufReader<File>>> {
    path.exists().then(|| Ok(BufReader::with_capacity(1 << 20, File::open(path)?))).transpose()
}

pub fn read_u64(reader: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    reader.read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}
