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

fn open_volume(socket: &mut (impl Read + Write)) {
    socket.read_exact(&mut [0; 18]).unwrap();
    socket.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\0").unwrap();
    socket.read_exact(&mut [0; 10]).unwrap();
}

/// Opens the volume, and sends all of a write at offset 0 but its last byte.
fn begin_write(socket: &mut (impl Read + Write), data: &[u8]) {
    open_volume(socket);
    socket.write_all(&header(1, data.len())).unwrap();
    socket.write_all(&data[..data.len() - 1]).unwrap();
}

fn header(command: u8, length: usize) -> Vec<u8> {
    let length = u32::try_from(length).unwrap().to_be_bytes();
    [&[0x25, 0x60, 0x95, 0x13, 0, 0, 0, command][..], &[0; 16], &length].concat()
}

/// Q320. More writes come between its first byte and its last than a node remembers as a rule.
#[test]
fn a_write_that_took_long_to_arrive_is_carried_out_after_a_clean_disconnect() {
    let pair = depot().start();
    for (byte, node) in (1..).zip(pair.nodes()) {
        let Stream::Unix(mut socket) = node.dial(&node.settings.nbd, PATIENCE).unwrap() else {
            panic!("it is a Unix socket")
        };
        let data = vec![byte; 8 << 20];
        begin_write(&mut socket, &data);
        let script = "
for at in range(6000): h.aio_pwrite(bytes(4096), (16 << 20) + at * 4096)
while h.aio_in_flight(): h.poll(-1)";
        nbdsh(&node.uri(), &[], script);
        socket.write_all(&[vec![byte], header(2, 0)].concat()).unwrap();
        drop(socket);
        wait_until("the write is there", || node.reader().read(0, 8 << 20).unwrap() == data);
    }
}

/// Q323. More writes come between its last reply and its write than a node remembers as a rule.
#[test]
fn an_idle_tcp_clients_last_write_is_carried_out_after_a_clean_disconnect() {
    let pair = depot().nbd_over_tcp().config("patience = '0s'\nlink_timeout = '5m'").start();
    for (byte, node) in (1..).zip(pair.nodes()) {
        node.client().write(0, &[9; 4096]).unwrap();
        let Stream::Tcp(mut socket) = node.dial(&node.settings.nbd, PATIENCE).unwrap() else {
            panic!("it is a TCP socket")
        };
        open_volume(&mut socket);
        let script = "
for at in range(12000): h.aio_pwrite(bytes(4096), (16 << 20) + at % 4096 * 4096)
while h.aio_in_flight(): h.poll(-1)";
        nbdsh(&node.uri(), &[], script);
        let data = vec![byte; 4096];
        socket.write_all(&[&header(1, 4096)[..], &data, &header(2, 0)].concat()).unwrap();
        drop(socket);
        wait_until("the write is there", || node.reader().read(0, 4096).unwrap() == data);
    }
}

/// Q322. To the node, this is a write over a link that is narrow, or cut for a while.
#[test]
fn an_upload_that_takes_its_time_holds_up_no_other_and_is_not_closed() {
    let (pair, data) = (depot().nbd_over_tcp().start(), vec![7; 32 << 20]);
    let Stream::Tcp(mut socket) = pair.a.dial(&pair.a.settings.nbd, PATIENCE).unwrap() else {
        panic!("it is a TCP socket")
    };
    begin_write(&mut socket, &data);
    let mut other = pair.a.client();
    other.set_timeout(PATIENCE).unwrap();
    other.write(32 * MIB, &data).unwrap();
    let mut reply = [1; 16];
    let ended = socket.write_all(&data[..1]).and_then(|()| socket.read_exact(&mut reply));
    ended.expect("it stays connected");
    assert_eq!(reply[4..8], [0; 4], "its write has no error");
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

/// The rest of Q97. A node holds each write whole until its last byte has come.
#[test]
#[should_panic(expected = "it takes more than the stated memory")]
fn a_few_slow_uploads_stay_within_the_stated_memory() {
    let (pair, data) = (depot().nbd_over_tcp().start(), vec![7; 32 << 20]);
    let mut uploads = Vec::new();
    for _ in 0..8 {
        let Stream::Tcp(mut socket) = pair.a.dial(&pair.a.settings.nbd, PATIENCE).unwrap() else {
            panic!("it is a TCP socket")
        };
        begin_write(&mut socket, &data);
        uploads.push(socket);
        let peak_bytes = pair.a.usage().peak_rss_bytes;
        assert!(peak_bytes <= ALLOWED_BYTES, "it takes more than the stated memory");
    }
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
