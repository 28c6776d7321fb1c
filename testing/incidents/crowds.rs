//! Clients that are many, slow or far away.

use std::io::{Read, Write};
use std::thread;
use std::time::Duration;

use twinvol_rig::nbd::{Request, Stream};
use twinvol_rig::{PATIENCE, wait_until};

use crate::support::*;

/// What docs/sizing.md allows a small volume.
const ALLOWED_BYTES: u64 = 128 * MIB;

/// Q90. The backups ask for twelve times 64 MiB, and take none of it until the holder has written.
#[test]
fn backups_that_take_their_time_hold_up_no_sale_and_are_not_closed() {
    let pair = depot().config("access = 'exclusive'").start();
    let script = format!(
        "
import os, time
data = os.urandom(32 << 20)
h.pwrite(data, 0)
backups = [nbd.NBD() for _ in range(12)]
for it in backups: it.connect_uri('{}')
def ask(backup, length):
    buffer = nbd.Buffer(length)
    return backup, backup.aio_pread(buffer, 1), buffer
reads = [ask(it, (32 << 20) - short) for it in backups for short in (1, 5000)]
h.pwrite(data, 32 << 20)
assert h.pread(32 << 20, 32 << 20) == data
# It is the length of the fault: more than a client may sit on what another needs.
time.sleep(4)
for backup, cookie, buffer in reads:
    while not backup.aio_command_completed(cookie): backup.poll(-1)
    assert buffer.to_bytearray() == data[1:1 + buffer.size()]",
        pair.a.read_only_uri()
    );
    nbdsh(&pair.a.uri(), &[], &script);
    assert!(!pair.a.log().contains("it has stalled"));
}

/// Q97.
#[test]
fn large_writes_and_a_crowd_that_takes_no_replies_stay_within_the_stated_memory() {
    let (pair, data) = (depot().start(), vec![7; 4 << 20]);
    pair.a.client().write(0, &data[..256 << 10]).unwrap();
    let mut crowd = Vec::from_iter((0..800).map(|_| pair.a.reader()));
    for reader in &mut crowd {
        let read = Request::Read { offset: 0, length: 250 << 10 };
        (0..4).for_each(|cookie| reader.halves().0.queue(cookie, read).unwrap());
        reader.halves().0.push().unwrap();
    }
    wait_until("the crowd has used up its share", || pair.a.log().contains("it has stalled"));
    let (mut writers, data) = (Vec::from_iter((0..48).map(|_| pair.a.client())), &data);
    thread::scope(|scope| {
        for writer in &mut writers {
            // One that a busy machine holds up may be closed.
            scope.spawn(move || drop(writer.write(0, data)));
        }
    });
    let peak_bytes = pair.a.usage().peak_rss_bytes;
    println!("it took {} MiB", peak_bytes / MIB);
    assert!(peak_bytes <= ALLOWED_BYTES);
}

/// Q69. `nbdinfo --list` asks about each export in turn, so this takes a round trip for each.
#[test]
fn a_handshake_may_take_long_while_the_client_goes_on_asking() {
    let pair = depot().start();
    let Stream::Unix(mut socket) = pair.a.dial(&pair.a.settings.nbd, PATIENCE).unwrap() else {
        panic!("it is a Unix socket")
    };
    socket.read_exact(&mut [0; 18]).unwrap();
    socket.write_all(&[0, 0, 0, 3]).unwrap();
    for _ in 0..26 {
        // The option is STRUCTURED_REPLY.
        let asked = socket.write_all(b"IHAVEOPT\0\0\0\x08\0\0\0\0");
        asked.and_then(|()| socket.read_exact(&mut [0; 20])).expect("it stays connected");
        // It is the length of the fault: together, more than a client may be silent.
        thread::sleep(Duration::from_millis(500));
    }
}
