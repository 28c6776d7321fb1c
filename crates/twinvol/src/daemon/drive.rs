//! The disk as the event loop has it: let go of when it fails, and replaced by `twinvol attach`.

use std::io;
use std::sync::Arc;

use mio::{Registry, Waker};
use twinvol_store::disk::{DiskError, Op, OpId, Outcome};

use super::token;
use crate::disk::{self, Apart, DiskEngine, Engine, Files};
use crate::system::closer;

pub(super) struct Drive {
    choice: DiskEngine,
    /// `None` if the system does not allow it.
    apart: Option<Apart>,
    /// An earlier disk may still hold one of this process's threads.
    is_beside_hung_disk: bool,
    waker: Arc<Waker>,
    /// `None` once a failed disk has finished all that it was given.
    engine: Option<Box<dyn Engine>>,
    outstanding: usize,
    /// Why every operation fails.
    failure: Option<&'static str>,
    /// Asked for since the failure.
    refused: Vec<OpId>,
}

impl Drive {
    pub(super) fn new(
        choice: DiskEngine,
        apart: Option<Apart>,
        files: Files,
        registry: &Registry,
        waker: Arc<Waker>,
    ) -> io::Result<Drive> {
        Ok(Drive {
            engine: Some(disk::engine(choice, files, registry, token::DISK, waker.clone())?),
            choice,
            apart,
            is_beside_hung_disk: false,
            waker,
            outstanding: 0,
            failure: None,
            refused: Vec::new(),
        })
    }

    /// To take this one's place. It delivers none of this one's outcomes. `another_hangs`: an attach
    /// is stuck on a third.
    pub(super) fn successor(
        &self,
        files: Files,
        another_hangs: bool,
        registry: &Registry,
    ) -> io::Result<Drive> {
        let (choice, apart, waker) = (self.choice, self.apart.clone(), self.waker.clone());
        if self.outstanding == 0 && !self.is_beside_hung_disk && !another_hangs {
            return Drive::new(choice, apart, files, registry, waker);
        }
        closer::prepare_to_end_beside_hung_disk();
        let engine = disk::engine_beside_hung_disk(
            apart.as_ref(),
            files,
            registry,
            token::DISK,
            waker.clone(),
        )?;
        Ok(Drive {
            engine: Some(engine),
            choice,
            apart,
            is_beside_hung_disk: true,
            waker,
            outstanding: 0,
            failure: None,
            refused: Vec::new(),
        })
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
            self.close();
        }
    }

    pub(super) fn shrink(&mut self) {
        self.engine.iter_mut().for_each(|engine| engine.shrink());
    }

    pub(super) fn close(&mut self) {
        self.engine.take().into_iter().for_each(disk::close);
    }
}
