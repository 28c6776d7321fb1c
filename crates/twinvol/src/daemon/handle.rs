//! How other threads reach the node.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::{Result, anyhow, ensure};
use mio::Waker;
use twinvol_mirror::{Answer, Asker, Command, Refusal, Reply, Request, RequestError};

use super::notices;
use crate::control::Report;
use crate::link::Credentials;

pub(super) enum Call {
    Report(Sender<Report>),
    Command(Command, Sender<Result<Answer, Refusal>>),
    Request(Request, Sender<Result<Reply, RequestError>>),
    SetCredentials(Credentials, Sender<()>),
}

/// Each caller waits for its answers, and callers are few, so the queue needs no bound.
#[derive(Clone)]
pub struct Handle {
    pub(super) calls: Sender<Call>,
    pub(super) waker: Arc<Waker>,
}

/// An answer that is on its way.
#[must_use]
pub struct Pending<T>(Receiver<T>);

impl<T> Pending<T> {
    pub fn wait(self) -> Result<T> {
        self.0.recv().map_err(|_| anyhow!("the daemon has stopped; start it and try again"))
    }
}

impl Handle {
    pub fn report(&self) -> Result<Report> {
        self.call(Call::Report).wait()
    }

    /// What an operator has asked for.
    pub fn order(&self, command: Command, asker: &Asker) -> Result<Answer> {
        log!("{asker} asks to {}", notices::wish(&command));
        Ok(self.call(|answer| Call::Command(command, answer)).wait()??)
    }

    /// For looking. A decision needs an asker, and so [`Self::order`].
    pub fn command(&self, command: Command) -> Result<Answer> {
        ensure!(!command.is_decision(), "a decision came without its asker; report this bug");
        Ok(self.call(|answer| Call::Command(command, answer)).wait()??)
    }

    pub fn request(&self, request: Request) -> Pending<Result<Reply, RequestError>> {
        self.call(|answer| Call::Request(request, answer))
    }

    pub fn set_credentials(&self, credentials: Credentials) -> Result<()> {
        self.call(|answer| Call::SetCredentials(credentials, answer)).wait()
    }

    fn call<T>(&self, call: impl FnOnce(Sender<T>) -> Call) -> Pending<T> {
        let (answer, pending) = mpsc::channel();
        // If the loop has ended the call is dropped, and `wait` says so.
        let _ = self.calls.send(call(answer));
        let _ = self.waker.wake();
        Pending(pending)
    }
}
