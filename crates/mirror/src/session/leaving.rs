//! Which node may give up a disk that works, as when its files have been deleted.
//!
//! Each node of a level pair has all the data, so either could, but not both. No delay keeps two such
//! decisions apart. So the leader makes them, and gives leave to one node in a session.

use crate::api::Lane;
use crate::out::Out;
use crate::wire::{LeavingMessage, Message};

/// See [`Node::ask_to_give_up_disk`](crate::Node::ask_to_give_up_disk).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leave {
    Granted,
    /// Both disks are being read, or the peer has yet to answer.
    Pending,
    Refused,
}

/// What this node would be told, once either node has asked.
#[derive(Default)]
pub(crate) struct Leaving(Option<Leave>);

impl Leaving {
    pub(super) fn is_asked(&self) -> bool {
        self.0.is_some()
    }

    pub(super) fn is_refused(&self) -> bool {
        self.0 == Some(Leave::Refused)
    }

    pub(super) fn ask(&mut self, out: &mut Out, leads: bool) -> Leave {
        *self.0.get_or_insert_with(|| {
            if leads {
                return Leave::Granted;
            }
            out.send(Lane::Control, Message::Leaving(LeavingMessage::Ask));
            Leave::Pending
        })
    }

    pub(super) fn receive(&mut self, out: &mut Out, message: LeavingMessage) {
        match (message, self.0) {
            (LeavingMessage::Ask, ours) => {
                let is_granted = ours.is_none();
                self.0.get_or_insert(Leave::Refused);
                out.send(Lane::Control, Message::Leaving(LeavingMessage::Answer { is_granted }));
            }
            (LeavingMessage::Answer { is_granted }, Some(Leave::Pending)) => {
                self.0 = Some(if is_granted { Leave::Granted } else { Leave::Refused });
            }
            (LeavingMessage::Answer { .. }, _) => {}
        }
    }
}
