//! The link's framing. What arrives must not depend on where the bytes were cut, and whatever
//! arrives must survive being sent again.
#![no_main]

use twinvol_daemon::link::frame::{FrameError, Inbox, Outbox, Received};
use twinvol_fuzz as _; // The limit on the heap.
use twinvol_mirror::Lane;

fn receive(wire: &[u8], piece: usize) -> (Vec<Received>, Result<(), FrameError>) {
    let mut inbox = Inbox::default();
    let result = wire.chunks(piece).try_for_each(|piece| inbox.feed(piece));
    (std::iter::from_fn(|| inbox.pop()).collect(), result)
}

libfuzzer_sys::fuzz_target!(|input: (u8, u16, &[u8])| {
    // Repeating the input makes messages of many frames out of a short one.
    let (piece, times, wire) = input;
    let wire = wire.repeat(1 + usize::from(times).min((128 << 10) / wire.len().max(1)));
    let (mut received, result) = receive(&wire, usize::MAX);
    assert_eq!(receive(&wire, usize::from(piece) + 1), (receive(&wire, 4096).0, result));

    received.retain(|received| matches!(received, Received::Message(_)));
    let lane = [Lane::Control, Lane::Writes, Lane::Bulk][usize::from(piece % 3)];
    let (mut outbox, mut again) = (Outbox::default(), Vec::new());
    for received in &received {
        let Received::Message(bytes) = received else { continue };
        outbox.push(lane, vec![bytes.slice(..bytes.len() / 2), bytes.slice(bytes.len() / 2..)]);
    }
    while !outbox.is_empty() {
        let mut more = bytes::BytesMut::new();
        outbox.take(&mut more, 1000);
        outbox.take_bulk(&mut more);
        again.extend(more);
    }
    assert_eq!(receive(&again, usize::MAX), (received, Ok(())));
});
