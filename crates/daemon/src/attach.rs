//! The slow half of `twinvol attach`, which runs on a thread of its own: opening whatever is now in
//! the data directory. The event loop then swaps it in.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use twinvol_mirror::{Asker, AttachError, Config, Opened};

use super::conversion::convert;
use super::gauge::Gauge;
use super::handle::{Call, Handle};
use super::opener::{NewDisk, Opener};
use super::place::DISPLACED;

pub(super) const NOT_NEEDED: &str = "this node's disk is still in service, so there is \
    nothing to replace; see `twinvol status`";

impl Handle {
    /// Returns whether the directory was empty, so that the node is now filled from its peer.
    pub fn attach(&self, asker: &Asker) -> Result<bool> {
        let (handle, asker) = (self.clone(), asker.clone());
        self.apart.spawn("attach", move || handle.attach_here(&asker)).wait()?
    }

    fn attach_here(&self, asker: &Asker) -> Result<bool> {
        let (directory, Opener { waker, lock, attempts, identity, config, reserve }) =
            (&self.directory, &*self.opener);
        let data = directory.data();
        log!("{asker} asks to attach {}", data.display());
        let attempts = || attempts.lock().expect("nothing panics with it");
        let attempt = Arc::new(data.metadata().ok().map(|found| (found.dev(), found.ino())));
        {
            let mut attempts = attempts();
            attempts.retain(|it| Arc::strong_count(it) > 1);
            ensure!(
                !attempts.contains(&attempt),
                "an earlier attach is still opening {}; wait, or check that disk",
                data.display()
            );
            attempts.push(attempt.clone());
        }
        let place = self.meter.lock().expect("nothing panics with it").place.clone();
        place.look();
        let may_attach = self.call(Call::MayAttach).wait()?;
        ensure!(may_attach, if place.is_displaced() { DISPLACED } else { NOT_NEEDED });

        directory.check_mount()?;
        let empty = !directory.has_store()?;
        if empty {
            directory.create_store(lock, identity)?;
        }
        // The files' locks keep this from the old disk while that still has writes under way.
        let mut files = directory.open_store(lock, true)?;
        let stranded = &self.call(Call::Stranded).wait()?;
        let config =
            Config { home: files.home(), home_since: files.home_since(), ..config.clone() };
        let failed = || format!("cannot open the store in {}", data.display());
        let mut converted = None;
        if let Some(older) = Opened::find_older(&mut files, stranded).with_context(failed)? {
            ensure!(older.identity() == identity, AttachError::OtherIdentity);
            converted = Some(convert(older, &mut files, &config, drop).with_context(failed)?);
        }
        let _the_start_has_removed_the_other = directory.forget_stop_of_data();
        let store = Opened::open_converted(&mut files, converted, &config, stranded)
            .with_context(failed)?;
        let gauge = Gauge::start(data, &files, reserve.clone(), self.waker.clone())?;
        let memo_shares_disk = directory.memo_shares_disk();
        let is_latest = attempts().last().is_some_and(|it| Arc::ptr_eq(it, &attempt));
        ensure!(is_latest, "a later attach has taken this one's place; see `twinvol status`");
        let meter = gauge.meter.clone();
        let engine = twinvol_host::disk::engine(files, waker.clone())?;
        let disk = Box::new(NewDisk { store, engine, gauge, home: config.home, memo_shares_disk });
        self.call(|answer| Call::Attach(disk, answer)).wait()??;
        *self.meter.lock().expect("nothing panics with it") = meter;
        directory.note_mount();
        // This waits for a commit. Until then, the audit entries that the old store left are only in memory.
        self.call(Call::MayAttach).wait()?;
        Ok(empty)
    }
}
