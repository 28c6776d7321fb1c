//! ARP frames, by which a node asks for the service's address.
//!
//! Without their link, two nodes have no other way to hear each other. So a question also carries a
//! [`Message`], in its target hardware address, which a question does not use. The message is repeated in
//! the frame's padding, which some networks drop, since 0.3.0's runner has it only there.

use std::net::Ipv4Addr;
use std::time::Duration;

/// The type of frame, and then that it maps IPv4 addresses to Ethernet's.
pub(crate) const ARP: [u8; 8] = [8, 6, 0, 1, 8, 0, 6, 4];
const REQUEST: [u8; 2] = [0, 1];
const FRAME_BYTES: usize = 42;

/// Its lowest bit is set, so no card's address begins so. A kind and a big-endian `u32` follow.
const MARK: u8 = b'w';
const SELLING: u8 = b'S';
const STARTING: u8 = b's';
const HOLDING: u8 = b'H';
const RESERVING: u8 = b'R';
/// It is followed by the milliseconds, as a big-endian `u64`, and by 1 if that seller is still starting.
const PADDED_STANDING: [u8; 8] = *b"twinvol1";
const PADDED_RESERVATION: [u8; 8] = *b"twinvolR";

pub(crate) type Card = [u8; 6];

/// What a seller says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Standing {
    pub(crate) seniority: Duration,
    pub(crate) is_starting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Message {
    Sells(Standing),
    /// It is between two runs, and will start again.
    Reserves,
    /// It has the address, and no daemon to tell it its standing.
    Holds,
}

impl Message {
    pub(crate) fn of_seller(standing: Option<Standing>) -> Option<Message> {
        Some(standing.map_or(Message::Holds, Message::Sells))
    }
}

/// Asks everybody who has `target`.
pub(crate) fn question(
    card: Card,
    sender: Ipv4Addr,
    target: Ipv4Addr,
    message: Option<Message>,
) -> Vec<u8> {
    let (field, padding) = match message {
        None => (vec![0; 6], Vec::new()),
        Some(Message::Holds) => (vec![MARK, HOLDING, 0, 0, 0, 0], Vec::new()),
        Some(Message::Reserves) => (vec![MARK, RESERVING, 0, 0, 0, 0], PADDED_RESERVATION.into()),
        Some(Message::Sells(Standing { seniority, is_starting })) => {
            // Too low a count never stops the wrong seller.
            let count = u32::try_from(seniority.as_millis()).unwrap_or(u32::MAX);
            let kind = if is_starting { STARTING } else { SELLING };
            let padded = u64::from(count).to_be_bytes();
            (
                [&[MARK, kind][..], &count.to_be_bytes()].concat(),
                [&PADDED_STANDING[..], &padded, &[is_starting.into()]].concat(),
            )
        }
    };
    let (everybody, sender, target) = ([255; 6], sender.octets(), target.octets());
    [&everybody[..], &card, &ARP, &REQUEST, &card, &sender, &field, &target, &padding].concat()
}

pub(crate) struct Frame {
    pub(crate) card: Card,
    pub(crate) is_reply: bool,
    pub(crate) sender: Ipv4Addr,
    pub(crate) target: Ipv4Addr,
    pub(crate) message: Option<Message>,
}

impl Frame {
    pub(crate) fn parse(bytes: &[u8]) -> Option<Frame> {
        let (frame, padding) = bytes.split_at_checked(FRAME_BYTES)?;
        let ip = |at: usize| frame[at..].first_chunk::<4>().copied().map(Ipv4Addr::from);
        let sells = |millis, is_starting| {
            Message::Sells(Standing { seniority: Duration::from_millis(millis), is_starting })
        };
        let is_reply = frame[20..22] != REQUEST;
        let message = match frame[32..38] {
            _ if is_reply => None,
            [MARK, HOLDING, 0, 0, 0, 0] => Some(Message::Holds),
            [MARK, RESERVING, 0, 0, 0, 0] => Some(Message::Reserves),
            [MARK, kind @ (SELLING | STARTING), a, b, c, d] => {
                Some(sells(u32::from_be_bytes([a, b, c, d]).into(), kind == STARTING))
            }
            _ if padding.starts_with(&PADDED_RESERVATION) => Some(Message::Reserves),
            _ => padding
                .strip_prefix(&PADDED_STANDING)
                .and_then(<[u8]>::split_first_chunk)
                .map(|(millis, rest)| sells(u64::from_be_bytes(*millis), rest.starts_with(&[1]))),
        };
        let card = *frame[22..].first_chunk()?;
        (frame[12..20] == ARP).then_some(Frame {
            card,
            is_reply,
            sender: ip(28)?,
            target: ip(38)?,
            message,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 10);

    fn asking(message: Option<Message>) -> Vec<u8> {
        question([2; 6], Ipv4Addr::UNSPECIFIED, TARGET, message)
    }

    fn sells(count: u64, is_starting: bool) -> Option<Message> {
        Some(Message::Sells(Standing { seniority: Duration::from_millis(count), is_starting }))
    }

    #[test]
    fn a_message_is_heard_where_the_padding_is_dropped() {
        for message in [sells(61_500, true), sells(0, false), Some(Message::Reserves), None] {
            let frame = Frame::parse(&asking(message)[..FRAME_BYTES]).unwrap();
            assert_eq!((frame.target, frame.message), (TARGET, message));
        }
        let most = Frame::parse(&asking(sells(1 << 40, false))).unwrap().message;
        assert_eq!(most, sells(u32::MAX.into(), false));
    }

    #[test]
    fn the_padding_is_what_the_last_release_sends_and_reads() {
        let standing = &b"twinvol1\0\0\0\0\0\0\xf0\x3c\x01"[..];
        for (padding, message) in
            [(standing, sells(61_500, true)), (b"twinvolR", Some(Message::Reserves))]
        {
            assert_eq!(&asking(message)[FRAME_BYTES..], padding);
            assert_eq!(Frame::parse(&[&asking(None), padding].concat()).unwrap().message, message);
        }
    }

    #[test]
    fn other_padding_and_a_short_frame_tell_nothing() {
        for padding in [&[0; 18][..], b"twinvol1\0\0\0\0\0\0\xf0"] {
            assert_eq!(Frame::parse(&[&asking(None), padding].concat()).unwrap().message, None);
        }
        assert!(Frame::parse(&asking(sells(1, false))[..FRAME_BYTES - 1]).is_none());
    }
}
