//! The disk as the event loop has it: let go of when it fails, and replaced by `twinvol attach`.

use std::io;
use std::sync::Arc;

use mio::{Registry, Waker};
use twinvol_store::disk::{DiskError, Op, OpId, Outcome};

use super::token;
use crate::disk::{self, DiskEngine, Engine, Files};

pub(super) struct Drive {
    choice: DiskEngine,
    waker: Arc<Waker>,
    /// `None` once a failed disk has finished all that it was given.
    engine: Option<Box<dyn Engine>>,
    outstanding: usize,
    has_failed: bool,
    /// Asked for since the failure.
    refused: Vec<OpId>,
}

impl Drive {
    pub(super) fn new(
        choice: DiskEngine,
        files: Files,
        registry: &Registry,
        waker: Arc<Waker>,
    ) -> io::Result<Drive> {
        let engine = Some(disk::engine(choice, files, registry, token::DISK, waker.clone())?);
        Ok(Drive { choice, waker, engine, outstanding: 0, has_failed: false, refused: Vec::new() })
    }

    /// To take this one's place. It delivers none of this one's outcomes.
    pub(super) fn successor(&self, files: Files, registry: &Registry) -> io::Result<Drive> {
        // All of a thread's rings share the kernel's workers, which a hung disk may hold for good.
        let choice = if self.outstanding > 0 { DiskEngine::Threads } else { self.choice };
        Drive::new(choice, files, registry, self.waker.clone())
    }

    /// From now on every operation fails, and the files are closed as soon as they are idle, so
    /// that the disk can be unmounted.
    pub(super) fn give_up(&mut self) {
        self.has_failed = true;
    }

    pub(super) fn queue(&mut self, id: OpId, op: Op) {
        match &mut self.engine {
            Some(engine) if !self.has_failed => {
                self.outstanding += 1;
                engine.queue(id, op);
            }
            _ => self.refused.push(id),
        }
    }

    /// See [`Engine::submit`].
    pub(super) fn submit(&mut self) -> bool {
        self.engine.as_mut().is_some_and(|engine| engine.submit()) || !self.refused.is_empty()
    }

    pub(super) fn reap(&mut self, mut finished: impl FnMut(OpId, Outcome)) {
        if let Some(engine) = &mut self.engine {
            engine.reap(&mut |id, outcome| {
                self.outstanding -= 1;
                finished(id, outcome);
            });
        }
        for id in self.refused.drain(..) {
            finished(id, Err(DiskError::Io("the disk has failed".into())));
        }
        if self.has_failed && self.outstanding == 0 {
            self.close();
        }
    }

    pub(super) fn shrink(&mut self) {
        self.engine.iter_mut().for_each(|engine| engine.shrink());
    }

    /// On another thread, since closing a file may wait for its disk.
    pub(super) fn close(&mut self) {
        if let Some(engine) = self.engine.take() {
            let thread = std::thread::Builder::new().name("disk".into());
            let _closed_here_if_refused = thread.spawn(move || drop(engine));
        }
    }
}
