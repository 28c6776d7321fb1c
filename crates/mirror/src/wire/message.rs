//! The list of the families of messages, and so of all that this program knows.

use serde::{Deserialize, Serialize};
use strum::{EnumCount, EnumDiscriminants, IntoDiscriminant};

use super::decision::DecisionMessage;
use super::feed::{Ordered, OrderedDiscriminants};
use super::forms::tagged;
use super::greeting::{Kind, PROTOCOLS, Program, Vocabulary};
use crate::api::Formats;

/// The steps of a decision travel inside [`Ordered`], and are numbered in that family from here on.
const FIRST_DECISION: u8 = 32;
const _: () = assert!(Ordered::COUNT <= 32 && DecisionMessage::COUNT <= 32);

/// A message's number in its family.
macro_rules! number {
    (one, $body:ident) => {{
        let _ = $body;
        0
    }};
    (several, $body:ident) => {
        $body.discriminant() as u8
    };
    (ordered, $body:ident) => {
        match $body {
            Ordered::Decision(step) => FIRST_DECISION + number!(several, step),
            other => number!(several, other),
        }
    };
}

/// A bit for each of those numbers.
macro_rules! known {
    (one, $body:ty) => {
        1
    };
    (several, $body:ty) => {
        (1 << <$body>::COUNT) - 1
    };
    (ordered, $body:ty) => {
        known!(several, $body) & !(1 << OrderedDiscriminants::Decision as u8)
            | known!(several, DecisionMessage) << FIRST_DECISION
    };
}

macro_rules! families {
    ($($(#[$attribute:meta])* $family:ident($body:ty): $members:ident,)*) => {
        #[derive(Debug, Serialize, Deserialize, EnumDiscriminants)]
        #[strum_discriminants(name(Family), vis())]
        pub(crate) enum Message {
            Heartbeat,
            $($(#[$attribute])* $family($body),)*
        }

        $(impl From<$body> for Message {
            fn from(body: $body) -> Message {
                Message::$family(body)
            }
        })*

        impl Message {
            pub(crate) fn kind(&self) -> Kind {
                let number = match self {
                    Message::Heartbeat => 0,
                    $(Message::$family(body) => number!($members, body),)*
                };
                Kind { family: Family::from(self) as u8, number }
            }
        }

        fn vocabulary() -> Vocabulary {
            Vocabulary(vec![1, $(known!($members, $body)),*])
        }
    };
}

// A family is `one` message, or an enum of `several`. Both families and their messages are known by
// their place, so a new one goes last.
families! {
    #[serde(with = "tagged")] Hello(Box<super::greeting::Greeting>): one,
    #[serde(with = "tagged")] Standing(super::standing::Standing): one,
    #[serde(with = "tagged")] Pulse(super::liveness::Pulse): one,
    Ordered(Ordered): ordered,
    Feed(super::feed::FeedMessage): several,
    Client(super::client::ClientMessage): several,
    Resync(super::resync::ResyncMessage): several,
    #[serde(with = "tagged")] Copies(super::copies::CopiesMessage): several,
    Repair(super::resync::RepairMessage): several,
    #[serde(with = "tagged")] Verify(super::verify::VerifyMessage): several,
    #[serde(with = "tagged")] LimitResync(super::resync::ResyncLimit): one,
    #[serde(with = "tagged")] Decided(Box<super::decision::Decided>): one,
    #[serde(with = "tagged")] Hold(super::hold::HoldMessage): several,
    /// At the start of a session, and whenever there is news.
    #[serde(with = "tagged")] Losses(Box<super::twins::Losses>): one,
    #[serde(with = "tagged")] Lease(super::liveness::LeaseMessage): several,
    Probe(super::liveness::ProbeMessage): several,
    #[serde(with = "tagged")] Readable(super::verify::ReadableMessage): several,
    #[serde(with = "tagged")] Disowned(super::standing::Disowned): one,
    #[serde(with = "tagged")] Leaving(super::verify::LeavingMessage): several,
    #[serde(with = "tagged")] Recording(super::decision::RecordingMessage): several,
    #[serde(with = "tagged")] Service(super::service::ServiceNote): one,
    #[serde(with = "tagged")] Backup(super::backups::BackupMessage): several,
    Ping(super::liveness::Ping): one,
    #[serde(with = "tagged")] Snapshots(super::snapshots::SnapshotMessage): several,
    #[serde(with = "tagged")] Settled(Box<super::settlements::Settled>): one,
    #[serde(with = "tagged")] Growth(super::growth::GrowthMessage): several,
    Advance(super::advance::AdvanceMessage): several,
    #[serde(with = "tagged")] Generations(super::standing::Generations): one,
    #[serde(with = "tagged")] Surroundings(super::verify::SurroundingsMessage): several,
    #[serde(with = "tagged")] Bases(super::bases::BaseList): one,
    Early(super::early::EarlyMessage): several,
}

impl Program {
    pub(crate) fn takes_early_writes(&self) -> bool {
        let number = OrderedDiscriminants::EarlyWrite as u8;
        self.vocabulary.has(Kind { family: Family::Ordered as u8, number })
    }

    pub(crate) fn ours(release: &str) -> Program {
        Program {
            release: release.to_owned(),
            protocols: PROTOCOLS,
            vocabulary: vocabulary(),
            formats: Formats::OURS,
        }
    }
}
