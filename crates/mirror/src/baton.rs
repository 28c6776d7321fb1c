//! The *baton*: the right to give backups while the two nodes are apart. At most one has it.
//!
//! A node has it only once its peer has answered an ask for it. Whoever is asked gives it up first, and
//! with it any ask of its own that is on its way. So two asks that cross leave it with neither, and so
//! does a cut before the answer. No clock comes into that. A node that starts does not have it.

use std::time::Duration;

use crate::api::Lane;
use crate::out::Out;
use crate::wire::BackupMessage;

/// Two nodes that write in turn would otherwise pass it at each write.
const ASKS_PER_SPELL: u8 = 2;
const SPELL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Baton {
    is_here: bool,
    last_number: u64,
    /// The ask for it that is still good.
    claim: Option<u64>,
    /// When this spell ends, and the claims in it.
    spell: (Duration, u8),
    /// The ask on its way that only checks the session, and when it was sent.
    check: Option<(u64, Duration)>,
    /// The peer was still in this session after that time.
    checked: Option<Duration>,
}

impl Baton {
    pub(crate) fn is_here(&self) -> bool {
        self.is_here
    }

    /// In each turn of a session in which the volume is in use here.
    pub(crate) fn claim(&mut self, out: &mut Out) {
        if self.is_here || self.claim.is_some() {
            return;
        }
        if out.now >= self.spell.0 {
            self.spell = (out.now + SPELL, 0);
        }
        if self.spell.1 < ASKS_PER_SPELL {
            self.spell.1 += 1;
            self.claim = Some(self.ask(out, true));
        }
    }

    /// Whether the peer is known not to have gone on alone by that time. If not, it is asked.
    pub(crate) fn check(&mut self, out: &mut Out, time: Duration) -> bool {
        let is_known = self.checked >= Some(time);
        if !is_known && self.check.is_none() {
            self.check = Some((self.ask(out, false), out.now));
        }
        is_known
    }

    fn ask(&mut self, out: &mut Out, for_baton: bool) -> u64 {
        self.last_number += 1;
        out.send(Lane::Control, BackupMessage::Ask { number: self.last_number, for_baton });
        self.last_number
    }

    pub(crate) fn receive(&mut self, out: &mut Out, message: BackupMessage) {
        match message {
            BackupMessage::Ask { number, for_baton } => {
                if for_baton {
                    (self.is_here, self.claim) = (false, None);
                }
                out.send(Lane::Control, BackupMessage::Answer(number));
            }
            BackupMessage::Answer(number) => {
                self.is_here |= self.claim.take_if(|it| *it == number).is_some();
                if let Some((_, sent)) = self.check.take_if(|it| it.0 == number) {
                    self.checked = Some(sent);
                }
            }
        }
    }

    pub(crate) fn link_lost(&mut self) {
        (self.claim, self.check, self.checked) = (None, None, None);
    }
}
