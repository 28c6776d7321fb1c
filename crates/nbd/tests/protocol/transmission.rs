use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes};
use twinvol_nbd::{Command, Errno, Event, Extent, MAX_PAYLOAD_BYTES, ProtocolError};

use crate::client::*;

const READ: u16 = 0;
const WRITE: u16 = 1;
const DISC: u16 = 2;
const FLUSH: u16 = 3;
const TRIM: u16 = 4;
const ZERO: u16 = 6;
const STATUS: u16 = 7;

#[test]
fn pipelined_requests_are_answered_in_any_order_and_after_a_disconnect() {
    let mut client = Client::simple("");
    client.send(WRITE, 1, 1, SIZE - 4, 4);
    client.sent.put_slice(b"sale");
    client.send(READ, 1, 2, 5, 3);
    client.send(FLUSH, 1, 3, 0, 0);
    client.send(TRIM, 1, 4, 1, u32::MAX);
    client.send(ZERO, 0b10001, 5, 2, u32::MAX);
    client.send(DISC, 0, 6, 0, 0);
    let [write, read, flush, trim, zero] = [(); 5].map(|()| client.request());
    assert_eq!(write.command, Command::Write { offset: SIZE - 4, data: "sale".into() });
    assert_eq!(read.command, Command::Read { offset: 5, length: 3 });
    assert_eq!(flush.command, Command::Flush);
    assert_eq!(trim.command, Command::Trim { offset: 1, length: u32::MAX });
    assert_eq!(zero.command, Command::WriteZeroes { offset: 2, length: u32::MAX });
    assert!(matches!(client.poll(), Ok(Event::Closed)));
    assert_eq!(client.server.unanswered(), 5);

    client.server.reply_error(zero.reply_to, Errno::Io);
    client.server.reply_read(read.reply_to, vec!["a".into(), Bytes::new(), "bc".into()]);
    client.server.reply_done(write.reply_to);
    let expected = [simple_reply(5, 5), simple_reply(2, 0), b"abc".into(), simple_reply(1, 0)];
    assert_eq!(client.received(), expected.concat());
    assert_eq!(client.server.unanswered(), 2);
}

#[test]
fn a_long_read_comes_in_aligned_pieces_and_the_last_answer_ends_its_reply() {
    let data = |done, offset: u64, text: &str| {
        chunk(1, done, 1, &[&offset.to_be_bytes(), text.as_bytes()].concat())
    };
    for fails in [false, true] {
        let mut client = Client::structured(&[]);
        client.server.read_in_pieces(Some(4));
        client.send(READ, 0, 1, 3, 7);
        let [first, second, third] = [(); 3].map(|()| client.request());
        let read = |offset, length| Command::Read { offset, length };
        assert_eq!(
            [first.command, second.command, third.command],
            [read(3, 1), read(4, 4), read(8, 2)]
        );

        client.server.reply_read(third.reply_to, vec!["fg".into()]);
        match fails {
            true => client.server.reply_error(first.reply_to, Errno::Io),
            false => client.server.reply_read(first.reply_to, vec!["a".into()]),
        }
        client.server.reply_read(second.reply_to, vec!["bcde".into()]);
        let rest = match fails {
            true => chunk(1, true, 0x8001, &[0, 0, 0, 5, 0, 0]),
            false => [data(false, 3, "a"), data(true, 4, "bcde")].concat(),
        };
        assert_eq!(client.received(), [data(false, 8, "fg"), rest].concat());
        assert_eq!((client.server.unanswered(), client.needs()), (0, 28));
    }
}

#[test]
fn a_read_stays_whole_for_a_client_that_takes_no_chunks() {
    for (mut client, flags) in [(Client::simple(""), 0), (Client::structured(&[]), 4)] {
        client.server.read_in_pieces(Some(4));
        client.send(READ, flags, 1, 3, 7);
        assert_eq!(client.request().command, Command::Read { offset: 3, length: 7 });
    }
}

#[test]
fn payloads_are_not_copied_and_headers_share_a_piece() {
    let mut client = Client::simple("");
    client.send(WRITE, 0, 1, 0, 4096);
    client.sent.put_bytes(7, 96);
    assert_eq!(client.needs(), 4000);
    client.sent.put_bytes(7, 4000);
    let arrived_at = client.sent.as_ptr();
    let write = client.request();
    let Command::Write { data, .. } = write.command else { panic!("not a write") };
    client.server.reply_done(write.reply_to);
    client.send(READ, 0, 2, 0, 4096);
    let read = client.request();
    client.server.reply_read(read.reply_to, vec![data]);

    let output = client.server.output();
    output.advance(5);
    let mut slices = [IoSlice::new(&[]); 4];
    assert_eq!(output.chunks_vectored(&mut slices), 2);
    assert_eq!((slices[0].len(), slices[1].as_ptr()), (2 * 16 - 5, arrived_at));
    assert_eq!(std::iter::from_fn(|| output.pop()).count(), 2);
    assert!(output.is_empty());
}

#[test]
fn invalid_requests_are_refused_and_the_next_one_is_served() {
    for (export, command, flags, offset, length, errno) in [
        ("sales", READ, 0, SIZE - 1, 2, 22),
        ("sales", READ, 0, u64::MAX, 2, 22),
        ("sales", READ, 0, 0, 0, 22),
        ("sales", READ, 0, 0, MAX_PAYLOAD_BYTES + 1, 22),
        ("sales", READ, 4, 0, 1, 22), // DF needs structured replies.
        ("sales", WRITE, 0, SIZE - 1, 2, 28),
        ("sales", WRITE, 0, u64::MAX, 2, 28),
        ("sales", WRITE, 0, 0, 0, 22),
        ("sales", WRITE, 2, 0, 1, 22),
        ("sales", ZERO, 0, SIZE, 1, 28),
        ("sales", TRIM, 0, SIZE, 1, 22),
        ("sales", FLUSH, 0, 0, 1, 22),
        ("sales", STATUS, 0, 0, 1, 22),
        ("sales", 99, 0, 0, 1, 22),
        ("copy", WRITE, 0, 0, 9, 1),
        ("copy", TRIM, 0, 0, 9, 1),
        ("copy", ZERO, 0, 0, 9, 1),
    ] {
        let mut client = Client::simple(export);
        client.send(command, flags, 1, offset, length);
        client.sent.put_bytes(0, if command == WRITE { length as usize } else { 0 });
        client.send(FLUSH, 0, 2, 0, 0);
        assert_eq!(client.request().command, Command::Flush);
        assert_eq!(client.received(), simple_reply(1, errno), "{command} at {offset}+{length}");
    }
}

#[test]
fn an_oversize_write_is_skipped_without_being_buffered() {
    let mut client = Client::simple("");
    client.send(WRITE, 0, 1, 0, MAX_PAYLOAD_BYTES + 1);
    let mut sent = 0;
    while let (needed, false) = (client.needs(), client.server.has_output()) {
        assert!(client.sent.is_empty() && needed <= 64 << 10);
        client.sent.put_bytes(0, needed);
        sent += needed;
    }
    assert_eq!(sent, MAX_PAYLOAD_BYTES as usize + 1);
    assert_eq!(client.received(), simple_reply(1, 22));

    client.send(WRITE, 0, 2, 0, u32::MAX);
    assert_eq!(client.poll().unwrap_err(), ProtocolError::WriteTooLong(u32::MAX));
}

#[test]
fn structured_reads_are_one_chunk_even_when_they_fail() {
    let mut client = Client::structured(&[]);
    client.send(READ, 4, 1, 9, 2);
    client.send(READ, 0, 2, 9, 2);
    let (good, bad) = (client.request(), client.request());
    client.server.reply_read(good.reply_to, vec!["ok".into()]);
    assert_eq!(client.received(), chunk(1, true, 1, b"\0\0\0\0\0\0\0\x09ok"));
    client.server.reply_error(bad.reply_to, Errno::Io);
    assert_eq!(client.received(), chunk(2, true, 0x8001, &[0, 0, 0, 5, 0, 0]));
}

#[test]
fn a_refused_write_gets_its_message_only_in_a_structured_reply() {
    let long = format!("x{}", "é".repeat(3000));
    for (mut client, message, expected) in [
        (Client::simple("sales"), "held", simple_reply(1, 1)),
        (Client::structured(&[]), "held", chunk(1, true, 0x8001, b"\0\0\0\x01\0\x04held")),
        (
            Client::structured(&[]),
            &long,
            chunk(1, true, 0x8001, &[b"\0\0\0\x01\x0f\xff", &long.as_bytes()[..4095]].concat()),
        ),
    ] {
        client.send(WRITE, 0, 1, 0, 1);
        client.sent.extend_from_slice(b"!");
        let write = client.request();
        client.server.reply_explained_error(write.reply_to, Errno::NotPermitted, message);
        assert_eq!(client.received(), expected);
    }
}

#[test]
fn block_status_gives_each_context_its_own_runs() {
    let extents = [(10, false, true), (0, true, true), (20, false, false), (SIZE, true, false)]
        .map(|(length, hole, changed)| Extent { length, hole, changed });
    let status = |done, words: &[u32]| {
        chunk(1, done, 5, &words.iter().flat_map(|word| word.to_be_bytes()).collect::<Vec<_>>())
    };
    let mut client = Client::structured(BOTH_CONTEXTS);
    let mut ask = |flags| {
        client.send(STATUS, flags, 1, 0, 100);
        let request = client.request();
        client.server.reply_block_status(request.reply_to, &extents);
        client.received()
    };
    let all = [status(false, &[1, 30, 0, 70, 3]), status(true, &[2, 10, 1, 90, 0])];
    assert_eq!(ask(0), all.concat());
    let only_one = [status(false, &[1, 30, 0]), status(true, &[2, 10, 1])];
    assert_eq!(ask(8), only_one.concat());
}

#[test]
fn a_disconnect_is_seen_ahead_of_time_but_never_inside_a_payload() {
    let mut client = Client::simple("");
    client.send(WRITE, 0, 1, 0, 56);
    client.send(DISC, 0, 2, 0, 0);
    assert!(!client.server.leads_to_disconnect(&client.sent));
    assert_eq!(client.needs(), 28);
    assert!(!client.server.is_between_requests());
    client.send(DISC, 0, 3, 0, 0);
    assert!(!client.server.leads_to_disconnect(&client.sent));
    client.send(READ, 0, 4, 0, 1);
    client.send(DISC, 0, 5, 0, 0);
    assert!(client.server.leads_to_disconnect(&client.sent));
    assert!(!client.server.leads_to_disconnect(&client.sent[..client.sent.len() - 1]));
}

#[test]
fn a_reply_that_was_begun_early_is_whole_whatever_it_answers() {
    let error = chunk(2, true, 0x8001, &[0, 0, 0, 5, 0, 0]);
    for (mut client, expected) in [
        (Client::simple(""), [simple_reply(1, 0), simple_reply(2, 5), simple_reply(3, 0)]),
        (Client::structured(&[]), [chunk(1, true, 0, &[]), error, simple_reply(3, 0)]),
    ] {
        assert!(!client.server.begin_reply_early(), "no reply is due");
        (1..=3).for_each(|cookie| client.send(TRIM, 0, cookie, 0, 4096));
        let [first, second, third] = [(); 3].map(|()| client.request().reply_to);
        assert!(client.server.begin_reply_early());
        assert_eq!(client.received(), expected[0][..1]);
        client.server.reply_done(first);
        let outcomes = [(); 6].map(|()| client.server.begin_reply_early());
        assert_eq!(outcomes, [true, true, true, true, true, false]);
        client.server.reply_error(second, Errno::Io);
        client.server.reply_done(third);
        assert_eq!(client.received(), expected.concat()[1..]);
    }
}
