//! What the nodes say to each other, encoded with `postcard`. Any change here needs a new protocol
//! version in the link's handshake.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use twinvol_store::BlockSet;

use crate::ledger::Listing;
use crate::ledger::history::Generation;
use crate::meeting::plan::{Decision, Marks};
use crate::meeting::verdict::{Flags, Standing, Verdict};
use crate::requests::{Change, Span};
use crate::seat::Seat;
use crate::{Asker, CommandId, CopyId, LinkLoss, Refusal, Resolution, Verification};

/// The first half of a BLAKE3 hash.
pub(crate) type Hash = [u8; 16];

pub(crate) fn hash(data: &[u8]) -> Hash {
    *blake3::hash(data).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// For the checks that a message must pass before it is acted on.
pub(crate) fn require(valid: bool) -> Result<(), LinkLoss> {
    if valid { Ok(()) } else { Err(LinkLoss::BadMessage) }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The heartbeat of a meeting: a count of the work done.
    Working(u64),
    /// The heartbeat of a session: how many blocks the sender still lacks.
    Lacking(u64),
    Meeting(MeetingMessage),
    Write(WriteMessage),
    Resync(ResyncMessage),
    Copies(CopiesMessage),
    Repair(RepairMessage),
    Verify(VerifyMessage),
    LimitResync(Option<u64>),
    Peek(PeekMessage),
}

/// In the order in which a meeting goes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum MeetingMessage {
    /// Sent once everything in it is durable, since the peer settles by it.
    Hello(Box<Standing>),
    /// The same again, once settled.
    Standing(Box<Standing>),
    Marks(Box<MarksUpdate>),
    MarksReceived,
    /// An operator's decision, from the second node to the first.
    Resolve(CommandId, Resolution, Option<Asker>),
    Decline(CommandId, Refusal),
    /// From the first node: save this plan.
    Prepare(Box<Proposal>),
    Abandon {
        overlaps: bool,
    },
    /// From the second node: the plan for this generation is saved.
    Prepared(u64),
    /// The sender now holds its writes, and has sent all of its marks.
    Final,
    /// The adoption is durable.
    Adopted(Adopted),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MarksUpdate {
    pub(crate) marks: Marks,
    pub(crate) flags: Flags,
    /// Only ever shown to people.
    pub(crate) last_lone_write_unix_seconds: Option<u64>,
    /// The sender wants to hear when it has all of our marks up to now.
    pub(crate) asks: u64,
    /// With this update, the receiver has all of the sender's marks as of that question.
    pub(crate) answers: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// It stands only if this is still the verdict once writes are held.
    pub(crate) verdict: Verdict,
    pub(crate) decision: Decision,
    pub(crate) generation: Generation,
    /// The name and place of the divergence copy, should there be one.
    pub(crate) copy_id: CopyId,
    pub(crate) copy_ordinal: u64,
    pub(crate) asked_by: Option<(Seat, CommandId)>,
    pub(crate) asker: Option<Asker>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Adopted {
    pub(crate) lacking_blocks: u64,
    pub(crate) by_hash: bool,
    pub(crate) resync_limit: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WriteMessage {
    /// From the second node: please number this.
    Forward { token: u64, span: Span },
    /// From the first node: the next write in the order. The change is left out where the second
    /// node forwarded whole blocks, and so has them already.
    Next { token: Option<u64>, change: Option<Change> },
    /// A forwarded write needs part of a block that neither node can read.
    Rejected { token: u64 },
    /// The sender's disk has every write up to this number.
    Durable(u64),
}

/// What a resync fills.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Target {
    Volume,
    Copy(CopyId),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ResyncMessage {
    Batch(Box<Batch>),
    /// Stands in for a batch, where the receiver probably has most of it.
    Hashes {
        batch: u64,
        hashes: Vec<(u32, Hash)>,
    },
    /// The blocks whose hashes differed.
    Want {
        batch: u64,
        blocks: BlockSet,
    },
    /// The batch is durable. `held_back`: saying so had to wait for the machine's budget.
    Received {
        batch: u64,
        held_back: bool,
    },
    /// A client is waiting for these.
    Hurry {
        target: Target,
        blocks: BlockSet,
    },
    /// Answered at once, to time the link.
    Ping,
    Pong,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub(crate) id: u64,
    pub(crate) target: Target,
    pub(crate) data: Vec<(u32, Bytes)>,
    pub(crate) zeros: BlockSet,
    /// The sender cannot read these either.
    pub(crate) unavailable: BlockSet,
    /// Those of them that it has. The read failed, and the next one may not.
    pub(crate) unread: BlockSet,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CopiesMessage {
    /// At the start of a meeting: the copies that the sender knows of.
    Listings(Vec<Listing>),
    Release(CopyId, Option<Asker>),
    /// The release is durable.
    Released(CopyId),
    /// Where does the copy differ from the volume, from this chunk on?
    Survey {
        copy: CopyId,
        from_chunk: u32,
    },
    /// `None`: the sender does not have the copy either.
    Surveyed {
        copy: CopyId,
        survey: Option<Survey>,
    },
    /// The sender lacks these blocks of the copy.
    Claim {
        copy: CopyId,
        blocks: BlockSet,
        last: bool,
    },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Survey {
    pub(crate) differing: BlockSet,
    pub(crate) own: BlockSet,
    pub(crate) next_chunk: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RepairMessage {
    /// Send any version of these blocks that has these checksums.
    Ask {
        token: u64,
        blocks: Vec<(u32, u32)>,
    },
    Found {
        token: u64,
        data: Vec<(u32, Bytes)>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeekMessage {
    Ask { id: CommandId, block: u32 },
    Seen { id: CommandId, data: Option<Bytes> },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum VerifyMessage {
    /// From the second node, whose operator asked.
    Start,
    /// Travels among the writes, so that both nodes read at the same point in their order.
    Check(Range<u32>),
    Checked {
        start: u32,
        hashes: Vec<(u32, Option<Hash>)>,
        repaired: u64,
    },
    Finished(Verification),
}

impl Message {
    /// Block data travels after the rest of a message, so that neither side has to copy it.
    fn for_each_payload(&mut self, mut visit: impl FnMut(&mut Bytes)) {
        match self {
            Message::Write(WriteMessage::Forward { span, .. }) => {
                span.body.data_mut().into_iter().for_each(visit)
            }
            Message::Write(WriteMessage::Next { change: Some(change), .. }) => {
                change.data_mut().for_each(visit)
            }
            Message::Resync(ResyncMessage::Batch(batch)) => {
                batch.data.iter_mut().for_each(|(_, data)| visit(data))
            }
            _ => {}
        }
    }

    /// The message without its payloads, the payloads' lengths, and the payloads.
    pub(crate) fn encode(mut self) -> Vec<Bytes> {
        let mut parts = Vec::with_capacity(2);
        parts.push(Bytes::new());
        self.for_each_payload(|data| parts.push(std::mem::take(data)));
        let mut head = postcard::to_extend(&self, Vec::with_capacity(32))
            .expect("writing to memory cannot fail");
        for part in &parts[1..] {
            head.put_u32_le(u32::try_from(part.len()).expect("a request's size is bounded"));
        }
        parts[0] = head.into();
        parts
    }

    pub(crate) fn decode(bytes: &Bytes) -> Result<Message, LinkLoss> {
        let (mut message, rest) =
            postcard::take_from_bytes::<Message>(bytes).map_err(|_| LinkLoss::BadMessage)?;
        let mut count = 0;
        message.for_each_payload(|_| count += 1);
        let (mut lengths, mut payloads) =
            rest.split_at_checked(count * size_of::<u32>()).ok_or(LinkLoss::BadMessage)?;
        let total: usize =
            lengths.as_chunks().0.iter().map(|length| u32::from_le_bytes(*length) as usize).sum();
        require(total == payloads.len())?;
        message.for_each_payload(|data| {
            let payload = payloads.split_off(..lengths.get_u32_le() as usize);
            *data = bytes.slice_ref(payload.expect("the lengths add up"));
        });
        Ok(message)
    }
}

macro_rules! into_message {
    ($($variant:ident($part:ty)),*) => {$(
        impl From<$part> for Message {
            fn from(part: $part) -> Message {
                Message::$variant(part)
            }
        }
    )*};
}

into_message!(
    Meeting(MeetingMessage),
    Write(WriteMessage),
    Resync(ResyncMessage),
    Copies(CopiesMessage),
    Repair(RepairMessage),
    Peek(PeekMessage),
    Verify(VerifyMessage)
);
