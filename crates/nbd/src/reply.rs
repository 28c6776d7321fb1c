//! Replies to requests.
//!
//! Once structured replies are agreed, reads and block status use them, even to fail. So does
//! an error that has a message, and a reply that was begun early. All else keeps the shorter simple reply. A read is one chunk,
//! unless it is made in pieces, which DF forbids.

use bytes::{BufMut, Bytes, BytesMut};

use crate::handshake::Session;
use crate::request::{Header, Piece};
use crate::wire::{self, chunk, command, command_flag, magic};
use crate::{Errno, Extent, Output};

/// Keeps one context's answer to 512 KiB. The client asks again for the rest.
const MAX_RUNS: usize = 1 << 16;
/// The protocol's limit for any string.
const MAX_MESSAGE_BYTES: usize = 4096;

pub(crate) fn done(output: &mut Output, request: &Header) {
    assert!(!returns_data(request), "command {} needs data in its reply", request.command);
    if output.has_begun(magic::STRUCTURED_REPLY) {
        start_chunk(output, request, chunk::FLAG_DONE, chunk::NONE, 0);
    } else {
        simple(output, request, 0);
    }
}

/// Any request can be answered in the form that this chooses.
pub(crate) fn begin_early(output: &mut Output, session: &Session) -> bool {
    let is_structured = session.structured_replies;
    output.begin_early(if is_structured { magic::STRUCTURED_REPLY } else { magic::SIMPLE_REPLY })
}

pub(crate) fn error(output: &mut Output, session: &Session, request: &Header, errno: Errno) {
    explained_error(output, session, request, errno, "");
}

pub(crate) fn explained_error(
    output: &mut Output,
    session: &Session,
    request: &Header,
    errno: Errno,
    message: &str,
) {
    let needs_chunk =
        returns_data(request) || !message.is_empty() || output.has_begun(magic::STRUCTURED_REPLY);
    if session.structured_replies && needs_chunk {
        let fits = |&length: &usize| message.is_char_boundary(length);
        let length = (0..=message.len().min(MAX_MESSAGE_BYTES)).rfind(fits).unwrap_or(0);
        let out = start_chunk(output, request, chunk::FLAG_DONE, chunk::ERROR, 6 + length);
        out.put_u32(errno as u32);
        out.put_u16(length.try_into().expect("it is within the limit"));
        out.put_slice(&message.as_bytes()[..length]);
    } else {
        simple(output, request, errno as u32);
    }
}

pub(crate) fn read(output: &mut Output, session: &Session, request: &Header, data: Vec<Bytes>) {
    assert_eq!(request.command, command::READ);
    // With any other length the client would take data for headers, or headers for data.
    let length = data.iter().map(Bytes::len).sum::<usize>();
    assert_eq!(length, request.length as usize, "a read returns exactly what was asked for");
    if session.structured_replies {
        start_chunk(output, request, chunk::FLAG_DONE, chunk::OFFSET_DATA, 8 + length)
            .put_u64(request.offset);
    } else {
        simple(output, request, 0);
    }
    output.push_data(data, length);
}

pub(crate) fn piece(
    output: &mut Output,
    request: &Header,
    piece: Piece,
    is_last: bool,
    data: Vec<Bytes>,
) {
    let length = data.iter().map(Bytes::len).sum::<usize>();
    assert_eq!(length, piece.length as usize, "a read returns exactly what was asked for");
    let flags = if is_last { chunk::FLAG_DONE } else { 0 };
    start_chunk(output, request, flags, chunk::OFFSET_DATA, 8 + length).put_u64(piece.offset);
    output.push_data(data, length);
}

pub(crate) fn block_status(
    output: &mut Output,
    session: &Session,
    request: &Header,
    extents: &[Extent],
    dirty_bitmaps: &[Vec<Extent>],
) {
    assert_eq!(request.command, command::BLOCK_STATUS);
    let max_runs = if request.flags & command_flag::REQ_ONE == 0 { MAX_RUNS } else { 1 };
    let mut dirty_bitmaps = dirty_bitmaps.iter();
    for selected @ (id, context) in &session.contexts {
        let extents = match context.since() {
            Some(_) => dirty_bitmaps.next().expect("each dirty bitmap has a list"),
            None => extents,
        };
        let runs = context.runs(extents, request.length, max_runs);
        assert!(!runs.is_empty(), "block status describes at least one byte");
        let flags = if session.contexts.last() == Some(selected) { chunk::FLAG_DONE } else { 0 };
        let out = start_chunk(output, request, flags, chunk::BLOCK_STATUS, 4 + 8 * runs.len());
        out.put_u32(*id);
        for (length, status) in runs {
            out.put_u32(length);
            out.put_u32(status);
        }
    }
}

fn returns_data(request: &Header) -> bool {
    matches!(request.command, command::READ | command::BLOCK_STATUS)
}

fn simple(output: &mut Output, request: &Header, errno: u32) {
    let out = output.begin_reply(magic::SIMPLE_REPLY);
    out.put_uint(errno.into(), 3);
    out.put_u64(request.cookie);
}

fn start_chunk<'a>(
    output: &'a mut Output,
    request: &Header,
    flags: u16,
    kind: u16,
    body_bytes: usize,
) -> &'a mut BytesMut {
    let out = output.begin_reply(magic::STRUCTURED_REPLY);
    out.put_uint(flags.into(), 1);
    out.put_u16(kind);
    out.put_u64(request.cookie);
    out.put_u32(wire::length_field(body_bytes));
    out
}
