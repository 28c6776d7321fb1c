//! Damaged conversations, delivered in random pieces.

use bytes::{BufMut, BytesMut};
use twinvol_nbd::{Command, Event, Extent, MAX_PAYLOAD_BYTES};

use crate::client::*;

fn conversation() -> BytesMut {
    let mut client = Client::new();
    client.send_option(STRUCTURED_REPLY, &[]);
    client.send_option(SET_CONTEXT, &queries("", BOTH_CONTEXTS));
    client.send_option(GO, &go(""));
    for command in [0, 4, 6, 7, 1] {
        client.send(command, 0, 1, SIZE - 9, 8);
    }
    client.sent.put_slice(b"one sale");
    client.sent
}

/// Serves `bytes`, checking all that the crate promises its caller, and returns the output.
fn serve(mut bytes: &[u8], mut piece_length: impl FnMut() -> usize) -> bytes::Bytes {
    let mut client = Client::new();
    client.sent.clear();
    let check = |offset: u64, length: u64| assert!(length > 0 && offset + length <= SIZE);
    loop {
        let request = match client.poll() {
            Ok(Event::Request(request)) => request,
            Ok(Event::Opening(_)) => continue,
            Ok(Event::NeedInput(needed)) if !bytes.is_empty() => {
                assert!((1..=MAX_PAYLOAD_BYTES as usize).contains(&needed));
                client.sent.put_slice(bytes.split_off(..piece_length().min(bytes.len())).unwrap());
                continue;
            }
            _ => return client.received(),
        };
        match request.command {
            Command::Read { offset, length } => {
                check(offset, length.into());
                client.server.reply_read(request.reply_to, vec![vec![0; length as usize].into()]);
            }
            Command::Write { offset, data } => {
                check(offset, data.len() as u64);
                client.server.reply_done(request.reply_to);
            }
            Command::Trim { offset, length }
            | Command::WriteZeroes { offset, length }
            | Command::Allocate { offset, length } => {
                check(offset, length.into());
                client.server.reply_done(request.reply_to);
            }
            Command::BlockStatus { offset, length } => {
                check(offset, length.into());
                let extent = Extent { length: SIZE, hole: true, changed: false };
                client.server.reply_block_status(request.reply_to, &[extent]);
            }
            Command::Flush => client.server.reply_done(request.reply_to),
        }
    }
}

#[test]
fn damage_never_panics_and_replies_do_not_depend_on_packet_boundaries() {
    let intact = conversation();
    assert!(serve(&intact, || 1).ends_with(&simple_reply(1, 0)));
    for seed in 0..20_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut bytes = intact.to_vec();
        for _ in 0..rng.usize(1..4) {
            bytes[rng.usize(..intact.len())] = [0, 1, 0xff, rng.u8(..)][rng.usize(..4)];
        }
        assert_eq!(serve(&bytes, || rng.usize(1..40)), serve(&bytes, || usize::MAX), "seed {seed}");
    }
}
