//! From messages to bytes and back.

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::advance::AdvanceMessage;
use super::basics::require;
use super::client::ClientMessage;
use super::feed::Ordered;
use super::message::Message;
use super::resync::ResyncMessage;
use crate::api::LinkLoss;

const SLAB_BYTES: usize = 4096;
const USUAL_HEAD_BYTES: usize = 256;

/// Messages' heads are carved from one allocation, since another thread may free them.
#[derive(Default)]
pub(crate) struct Heads {
    next: Vec<u8>,
    slab: BytesMut,
}

impl Heads {
    fn take_next(&mut self) -> Bytes {
        if self.next.len() > USUAL_HEAD_BYTES {
            return std::mem::take(&mut self.next).into();
        }
        if self.slab.capacity() < self.next.len() {
            self.slab.reserve(SLAB_BYTES);
        }
        self.slab.extend_from_slice(&self.next);
        self.next.clear();
        self.slab.split().freeze()
    }
}

impl Message {
    /// Block data travels after the rest of a message, so that neither side has to copy it.
    fn for_each_payload(&mut self, mut visit: impl FnMut(&mut Bytes)) {
        match self {
            Message::Client(ClientMessage::Write { span, .. }) => {
                span.body.data_mut().into_iter().for_each(visit)
            }
            Message::Client(ClientMessage::Data { parts, .. }) => parts.iter_mut().for_each(visit),
            Message::Ordered(
                Ordered::Write { change: Some(change), .. } | Ordered::EarlyWrite { change, .. },
            ) => change.data_mut().for_each(visit),
            Message::Resync(ResyncMessage::Batch(batch)) => {
                batch.data.iter_mut().for_each(|(_, data)| visit(data))
            }
            Message::Advance(AdvanceMessage::Blocks { data, .. }) => visit(data),
            _ => {}
        }
    }

    /// The message without its payloads, the payloads' lengths, and the payloads.
    pub(crate) fn encode(mut self, heads: &mut Heads) -> Vec<Bytes> {
        let mut parts = Vec::with_capacity(2);
        parts.push(Bytes::new());
        self.for_each_payload(|data| parts.push(std::mem::take(data)));
        let head = &mut heads.next;
        crate::notes::append(&self, head);
        for part in &parts[1..] {
            head.put_u32_le(u32::try_from(part.len()).expect("a request's size is bounded"));
        }
        parts[0] = heads.take_next();
        parts
    }

    pub(crate) fn decode(bytes: &Bytes) -> Result<Message, LinkLoss> {
        let (mut message, rest) =
            postcard::take_from_bytes::<Message>(bytes).map_err(|_| LinkLoss::BadMessage)?;
        if let Message::Client(message) = &message {
            require(message.is_sound())?;
        }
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
