//! The requests that have been sent, and have not ended.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use twinvol_rig::nbd::{self, Receiver, Reply, Request, Sender};

use crate::{Content, Exchange, Job, Kind, Outcome, now};

thread_local! {
    /// Kept, because the page faults of a new one would cost more than a large write does.
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

struct Sent<Note> {
    job: Job,
    note: Note,
    at: Duration,
}

impl<Note> Sent<Note> {
    fn end(self, ended: Duration, outcome: Outcome) -> Exchange<Note> {
        let Sent { job, note, at: sent } = self;
        Exchange { job, note, sent, ended, outcome, sectors: Vec::new() }
    }
}

/// One thread may send while another receives.
pub struct Flight<Note> {
    content: Content,
    /// By cookie: the job's offset, or the next number that is free.
    sent: Mutex<HashMap<u64, Sent<Note>>>,
}

impl<Note> Flight<Note> {
    pub fn new(content: Content) -> Self {
        Flight { content, sent: Mutex::default() }
    }

    fn sent(&self) -> MutexGuard<'_, HashMap<u64, Sent<Note>>> {
        self.sent.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn is_empty(&self) -> bool {
        self.sent().is_empty()
    }

    pub(crate) fn len(&self) -> usize {
        self.sent().len()
    }

    /// For a sender that never has two jobs at one offset. NBD does not order overlapping
    /// requests, so a [`Ledger`](crate::Ledger) could not tell which of two writes should stay.
    pub fn is_free(&self, offset: u64) -> bool {
        !self.sent().contains_key(&offset)
    }

    /// The job counts as sent even if this fails. Follow it with [`Sender::push`].
    pub fn queue(&self, to: &mut Sender, job: Job, note: Note) -> nbd::Result<()> {
        let Job { kind, offset, bytes: length } = job;
        BUFFER.with_borrow_mut(|data| {
            let request = match kind {
                Kind::Read | Kind::UncheckedRead => Request::Read { offset, length },
                Kind::Trim => Request::Trim { offset, length },
                Kind::WriteZeroes => Request::WriteZeroes { offset, length },
                Kind::Write(tag) => {
                    data.resize(length as usize, 0);
                    self.content.fill(tag, offset, data);
                    Request::Write { offset, data, fua: false }
                }
            };
            let mut sent = self.sent();
            let cookie = (offset..).find(|it| !sent.contains_key(it)).expect("few are in flight");
            sent.insert(cookie, Sent { job, note, at: now() });
            drop(sent);
            to.queue(cookie, request)
        })
    }

    pub fn receive(&self, from: &mut Receiver) -> nbd::Result<Exchange<Note>> {
        self.take(from.receive()?)
    }

    pub(crate) fn take(&self, reply: Reply) -> nbd::Result<Exchange<Note>> {
        let (ended, sent) = (now(), self.sent().remove(&reply.cookie));
        let sent = sent.ok_or(nbd::Error::Protocol("a reply to nothing"))?;
        Ok(match reply.result {
            Ok(data) if sent.job.kind == Kind::Read => Exchange {
                sectors: self.content.identify(sent.job.offset, &data),
                ..sent.end(ended, Outcome::Acknowledged)
            },
            Ok(_) => sent.end(ended, Outcome::Acknowledged),
            Err(errno) => sent.end(ended, Outcome::Refused(errno)),
        })
    }

    /// Ends all that have had no reply. They may or may not take effect.
    pub fn give_up(&self, outcome: Outcome) -> Vec<Exchange<Note>> {
        let ended = now();
        self.sent().drain().map(|(_, sent)| sent.end(ended, outcome)).collect()
    }
}
