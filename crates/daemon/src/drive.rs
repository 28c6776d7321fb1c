//! The disk as the event loop has it: let go of when it fails, and replaced by `twinvol attach`.

use twinvol_host::disk::Engine;
use twinvol_store::disk::{DiskError, Op, OpId, Outcome};

pub(super) struct Drive {
    /// `None` once a failed disk has finished all that it was given.
    engine: Option<Box<dyn Engine>>,
    outstanding: usize,
    /// Why every operation fails.
    failure: Option<&'static str>,
    /// Asked for since the failure.
    refused: Vec<OpId>,
}

impl Drive {
    pub(super) fn new(engine: Box<dyn Engine>) -> Drive {
        Drive { engine: Some(engine), outstanding: 0, failure: None, refused: Vec::new() }
    }

    /// From now on every operation fails, and the files are closed as soon as they are idle, so
    /// that the disk can be unmounted.
    pub(super) fn give_up(&mut self, why: &'static str) {
        self.failure.get_or_insert(why);
    }

    pub(super) fn is_given_up(&self) -> bool {
        self.failure.is_some()
    }

    pub(super) fn queue(&mut self, id: OpId, op: Op) {
        match &mut self.engine {
            Some(engine) if self.failure.is_none() => {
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
        let Some(why) = self.failure else { return };
        for id in self.refused.drain(..) {
            finished(id, Err(DiskError::Io(why.into())));
        }
        if self.outstanding == 0 {
            self.engine = None;
        }
    }

    pub(super) fn shrink(&mut self) {
        self.engine.iter_mut().for_each(|engine| engine.shrink());
    }
}
