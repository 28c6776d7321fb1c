//! An NBD client that says anything. Every request that comes out must be valid, and the replies
//! must not depend on where the bytes were cut.
#![no_main]

use bytes::{Bytes, BytesMut};
use twinvol_fuzz as _; // The limit on the heap.
use twinvol_nbd::{
    Command, Connection, Errno, Event, Export, Extent, MAX_PAYLOAD_BYTES, Request, TlsPolicy,
};

const SIZE: u64 = 4 << 40;
/// Longer reads are failed, which keeps the runs fast.
static DATA: [u8; 4096] = [7; 4096];

/// Random bytes would take long to find their way through the handshake.
fn opening(depth: u8) -> Vec<u8> {
    let option = |code: u32, body: &[u8]| {
        [b"IHAVEOPT", &code.to_be_bytes()[..], &(body.len() as u32).to_be_bytes(), body].concat()
    };
    let (flags, structured, go) = (vec![0, 0, 0, 3], option(8, &[]), option(7, &[0; 6]));
    let contexts = b"\0\0\0\0\0\0\0\x02\0\0\0\x0fbase:allocation\0\0\0\x11x-twinvol:changed";
    match depth % 7 {
        0 => Vec::new(),
        1 => [flags, b"IHAVEOPT\0\0\0".to_vec()].concat(),
        2 => [flags, structured, b"IHAVEOPT\0\0\0".to_vec()].concat(),
        3 => [flags, go].concat(),
        4 => [flags, option(1, b"copy")].concat(),
        5 => [flags, option(7, b"\0\0\0\x04held\0\0")].concat(),
        _ => [flags, structured, option(10, contexts), go].concat(),
    }
}

fn answer(connection: &mut Connection, Request { reply_to, command }: Request) {
    let check = |offset: u64, length: u32| {
        assert!(length > 0 && offset.checked_add(length.into()).is_some_and(|end| end <= SIZE));
    };
    let is_writable = !connection.export().unwrap().read_only;
    match command {
        Command::Read { offset, length } => {
            check(offset, length);
            assert!(length <= MAX_PAYLOAD_BYTES);
            match DATA.get(..length as usize) {
                Some(data) => connection.reply_read(reply_to, vec![Bytes::from_static(data)]),
                None => connection.reply_error(reply_to, Errno::Invalid),
            }
        }
        Command::Write { offset, data } => {
            check(offset, data.len() as u32);
            assert!(is_writable);
            connection.reply_done(reply_to);
        }
        Command::Trim { offset, length }
        | Command::WriteZeroes { offset, length }
        | Command::Allocate { offset, length } => {
            check(offset, length);
            assert!(is_writable);
            connection.reply_done(reply_to);
        }
        Command::BlockStatus { offset, length } => {
            check(offset, length);
            let extents = [(512, false, true), (4096, true, true), (SIZE, true, false)]
                .map(|(length, hole, changed)| Extent { length, hole, changed });
            connection.reply_block_status(reply_to, &extents);
        }
        Command::Flush => connection.reply_done(reply_to),
    }
}

fn serve(tls: TlsPolicy, mut bytes: &[u8], piece: usize) -> Vec<u8> {
    let exports = [("v", false), ("copy", true), ("held", false)].map(|(name, read_only)| Export {
        name: name.into(),
        description: name.into(),
        size_bytes: SIZE,
        read_only,
        multi_conn: true,
        dirty_bitmaps: Vec::new(),
    });
    let (mut connection, mut input) = (Connection::new(tls), BytesMut::new());
    let mut is_private = tls == TlsPolicy::Off;
    loop {
        match connection.poll(&mut input, &exports[..]) {
            Ok(Event::Request(request)) => answer(&mut connection, request),
            Ok(Event::Opening(export)) => {
                assert!(is_private, "an export opened before TLS");
                if export.name == "held" {
                    connection.refuse("it is held")
                } else {
                    connection.open()
                }
            }
            Ok(Event::StartTls) => {
                assert!(input.is_empty(), "plain text would pass for TLS");
                is_private = true;
            }
            Ok(Event::NeedInput(needed)) if !bytes.is_empty() => {
                assert!((1..=MAX_PAYLOAD_BYTES as usize).contains(&needed));
                input.extend_from_slice(bytes.split_off(..piece.min(bytes.len())).unwrap());
            }
            Ok(Event::NeedInput(_) | Event::Closed) | Err(_) => break,
        }
    }
    std::iter::from_fn(|| connection.output().pop()).collect::<Vec<_>>().concat()
}

libfuzzer_sys::fuzz_target!(|input: (u8, u8, &[u8])| {
    let (depth, piece, bytes) = input;
    let (bytes, piece) = ([&opening(depth), bytes].concat(), usize::from(piece) + 1);
    assert_eq!(serve(TlsPolicy::Off, &bytes, piece), serve(TlsPolicy::Off, &bytes, usize::MAX));
    serve(TlsPolicy::Required, &bytes, piece);
});
