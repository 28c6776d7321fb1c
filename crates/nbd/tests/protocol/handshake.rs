use bytes::{Buf, BufMut, Bytes};
use twinvol_nbd::{Event, ProtocolError, TlsPolicy};

use crate::client::*;

const EXPORT_NAME: u32 = 1;
const ABORT: u32 = 2;
const LIST: u32 = 3;
const STARTTLS: u32 = 5;
const INFO: u32 = 6;
const LIST_CONTEXT: u32 = 9;

#[test]
fn info_describes_the_default_export_without_opening_it() {
    let mut client = Client::new();
    let replies = client.ask(INFO, &[string(""), vec![0, 2, 0, 1, 0, 2]].concat());
    let expected: [(u32, &[u8]); 5] = [
        (3, b"\0\0\0\0\x04\0\0\0\0\0\x09\x6d"),
        (3, b"\0\x03\0\0\0\x01\0\0\x10\0\x02\0\0\0"),
        (3, b"\0\x01sales"),
        (3, b"\0\x02about sales"),
        (ACK, b""),
    ];
    assert_eq!(replies, expected.map(|(kind, body)| (kind, Bytes::from(body))));
    assert_eq!(client.server.export(), None);
}

#[test]
fn list_names_every_export() {
    let replies = Client::new().ask(LIST, &[]);
    assert_eq!(replies[0], (2, Bytes::from("\0\0\0\x05salesabout sales")));
    assert_eq!(replies[1], (2, Bytes::from("\0\0\0\x04copyabout copy")));
    assert_eq!(replies[2].0, ACK);
}

#[test]
fn export_name_serves_old_clients_with_and_without_padding() {
    for (flags, padding) in [(1, 124), (3, 0)] {
        let mut client = Client::greeted(TlsPolicy::Off, flags);
        client.send_option(EXPORT_NAME, b"copy");
        assert!(matches!(client.poll(), Ok(Event::Opening(export)) if export.name == "copy"));
        let mut reply = client.received();
        assert_eq!((reply.get_u64(), reply.get_u16()), (SIZE, 0x10f));
        assert_eq!(reply, vec![0; padding]);
    }
    let mut client = Client::new();
    client.send_option(EXPORT_NAME, b"nope");
    assert_eq!(client.poll().unwrap_err(), ProtocolError::UnknownExport("nope".into()));
}

#[test]
fn an_opening_has_no_reply_until_it_is_decided_and_a_refusal_gives_the_reason() {
    let mut client = Client::new();
    client.send_option(GO, &go("sales"));
    client.send_option(GO, &go("copy"));
    for _ in 0..2 {
        let event = client.server.poll(&mut client.sent, &exports);
        assert!(matches!(event, Ok(Event::Opening(export)) if export.name == "sales"));
        assert!(client.received().is_empty());
    }
    client.server.refuse("node b holds it");
    assert_eq!(client.replies(GO), [(ERR | 2, Bytes::from("node b holds it"))]);
    assert_eq!(client.server.export(), None);

    client.poll().unwrap();
    assert_eq!(client.replies(GO).last().unwrap().0, ACK);
    assert_eq!(client.server.export().unwrap().name, "copy");
}

#[test]
fn an_old_client_that_is_refused_is_closed_with_its_requests_unread() {
    let mut client = Client::new();
    client.send_option(EXPORT_NAME, b"sales");
    client.send(0, 0, 1, 0, 4096);
    assert!(matches!(client.server.poll(&mut client.sent, &exports), Ok(Event::Opening(_))));
    client.server.refuse("node b holds it");
    assert!(matches!(client.poll(), Ok(Event::Closed)));
    assert!(client.received().is_empty());
}

#[test]
fn refused_options_leave_the_handshake_usable() {
    let mut client = Client::new();
    assert_eq!(client.outcome(999, b"whatever"), ERR | 1);
    assert_eq!(client.outcome(STARTTLS, &[]), ERR | 2);
    assert_eq!(client.outcome(LIST, b"x"), ERR | 3);
    assert_eq!(client.outcome(GO, &[0xff; 6]), ERR | 3);
    assert_eq!(client.outcome(GO, &go(&"x".repeat(4097))), ERR | 3);
    assert_eq!(client.outcome(SET_CONTEXT, &queries("", BOTH_CONTEXTS)), ERR | 3);
    assert_eq!(client.outcome(GO, &go("nope")), ERR | 6);
    assert_eq!(client.outcome(STRUCTURED_REPLY, &[]), ACK);
    assert_eq!(client.outcome(SET_CONTEXT, &[string(""), vec![0xff; 4]].concat()), ERR | 3);
    assert_eq!(client.outcome(ABORT, &[]), ACK);
    assert!(matches!(client.poll(), Ok(Event::Closed)));
}

#[test]
fn namespaces_list_contexts_but_select_none() {
    let mut client = Client::new();
    client.outcome(STRUCTURED_REPLY, &[]);
    let mut names = |option, asked: &[&str]| {
        let replies = client.ask(option, &queries("", asked));
        let contexts = replies.iter().filter(|(kind, _)| *kind == 4);
        contexts.map(|(_, body)| body.slice(4..)).collect::<Vec<_>>()
    };
    assert_eq!(names(LIST_CONTEXT, &[]), BOTH_CONTEXTS);
    assert_eq!(names(LIST_CONTEXT, &["base:", "qemu:", "x-twin"]), ["base:allocation"]);
    assert_eq!(names(SET_CONTEXT, &["base:", "x-twinvol:changed"]), ["x-twinvol:changed"]);
    assert!(names(SET_CONTEXT, &[]).is_empty());
}

#[test]
fn contexts_do_not_carry_over_to_another_export() {
    let mut client = Client::new();
    client.outcome(STRUCTURED_REPLY, &[]);
    client.outcome(SET_CONTEXT, &queries("sales", BOTH_CONTEXTS));
    client.outcome(GO, &go("copy"));
    client.send(7, 0, 1, 0, 4096);
    client.needs();
    assert_eq!(client.received(), chunk(1, true, 0x8001, &[0, 0, 0, 22, 0, 0]));
}

#[test]
fn required_tls_reveals_nothing_before_it_starts() {
    let mut client = Client::greeted(TlsPolicy::Required, 3);
    for option in [LIST, INFO, GO, STRUCTURED_REPLY, LIST_CONTEXT, SET_CONTEXT, 999] {
        let kinds: Vec<_> = client.ask(option, &go("")).iter().map(|reply| reply.0).collect();
        assert_eq!(kinds, [ERR | 5]);
    }
    client.send_option(STARTTLS, &[]);
    assert!(matches!(client.poll(), Ok(Event::StartTls)));
    assert_eq!(client.received()[12..16], ACK.to_be_bytes());
    assert_eq!(client.outcome(STARTTLS, &[]), ERR | 3);
    assert_eq!(client.outcome(GO, &go("")), ACK);
}

#[test]
fn required_tls_cannot_be_sidestepped() {
    let mut old_style = Client::greeted(TlsPolicy::Required, 3);
    old_style.send_option(EXPORT_NAME, b"");
    assert_eq!(old_style.poll().unwrap_err(), ProtocolError::TlsRequired);

    let mut injected = Client::greeted(TlsPolicy::Required, 3);
    injected.send_option(STARTTLS, &[]);
    injected.send_option(GO, &go(""));
    assert_eq!(injected.poll().unwrap_err(), ProtocolError::PlaintextAfterStartTls);
    assert!(matches!(injected.poll(), Ok(Event::Closed)));
}

#[test]
fn a_handshake_is_bounded() {
    for flags in [0, 2, 7, 0x1_0001] {
        let error = Client::greeted(TlsPolicy::Off, flags).poll().unwrap_err();
        assert_eq!(error, ProtocolError::ClientFlags(flags));
    }
    let mut huge = Client::new();
    huge.sent.put_slice(b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff");
    assert!(matches!(huge.poll(), Err(ProtocolError::OptionTooLong { .. })));

    let mut endless = Client::new();
    (0..5000).for_each(|_| endless.send_option(LIST, &[]));
    assert_eq!(endless.poll().unwrap_err(), ProtocolError::TooManyOptions);
}
