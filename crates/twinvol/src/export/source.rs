//! Who gives the image: the daemon, or the store's files by themselves.

use anyhow::Result;
use twinvol_admin::control::client::{Connection, Lost, Silent};
use twinvol_admin::report::Report;
use twinvol_host::directory::memo::MemoFile;
use twinvol_host::directory::{Directory, Lock};
use twinvol_host::disk::Files;
use twinvol_mirror::Offline;

/// Each takes ten seconds, and a large store's start may take minutes to be refused.
const TRIES_OF_A_RESCUE: u32 = 60;

/// `None` if no daemon runs. One whose start is refused listens while it tries, and then goes away.
pub(super) fn ask_daemon(directory: &Directory, is_rescue: bool) -> Result<Option<Report>> {
    let mut tries = if is_rescue { 1..TRIES_OF_A_RESCUE } else { 0..0 };
    loop {
        match Connection::open(directory)?.map(Connection::report).transpose() {
            Err(error) if error.is::<Lost>() => return Ok(None),
            Err(error) if error.is::<Silent>() && tries.next().is_some() => {
                eprintln!("Waiting: {error}.")
            }
            outcome => return outcome,
        }
    }
}

pub(super) struct Stopped {
    pub(super) files: Files,
    pub(super) memo: Option<Vec<u8>>,
    pub(super) lock: Option<Lock>,
}

impl Stopped {
    /// An export gives way to a daemon that is starting. But a rescue does not if the start would be refused,
    /// since the unit tries that again and again. It then holds only the store's files, so that the node can
    /// start with an empty data directory meanwhile.
    pub(super) fn open(directory: &Directory, is_rescue: bool) -> Result<Stopped> {
        let lock =
            if is_rescue { directory.lock()? } else { directory.lock_to_read(crate::give_way)? };
        let mut files = directory.open_store(&lock, false)?;
        directory.check_if_overwritten(&mut files, false);
        let memo = MemoFile::peek(directory.memo());
        if is_rescue {
            if Offline::check_start(&mut files, memo.as_deref()).is_err() {
                return Ok(Stopped { files, memo, lock: None });
            }
            lock.give_way_to_daemon(crate::give_way)?;
        }
        Ok(Stopped { files, memo, lock: Some(lock) })
    }
}
