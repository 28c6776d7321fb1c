//! One client on a real socket: the dates of its requests, and the ways in which it can end.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;

use bytes::BufMut;
use mio::Poll;
use twinvol_host::disk::Files;
use twinvol_host::system::clock::Moment;
use twinvol_mirror::{Config, Identity};
use twinvol_store::Tuning;

use super::*;
use crate::waiter::Waiter;

const READ: u16 = 0;
const WRITE: u16 = 1;
const DISC: u16 = 2;

struct Scene {
    node: Node,
    client: Client,
    quota: Quota,
    poll: Poll,
    waiter: Waiter,
    origin: Moment,
}

fn request(command: u16, payload: &[u8]) -> Vec<u8> {
    let mut bytes = vec![0x25, 0x60, 0x95, 0x13, 0, 0];
    bytes.put_u16(command);
    bytes.put_bytes(0, 16);
    bytes.put_u32(payload.len().try_into().unwrap());
    bytes.put_slice(payload);
    bytes
}

fn header(command: u16, length: usize) -> Vec<u8> {
    [&request(command, &[])[..24], &u32::try_from(length).unwrap().to_be_bytes()].concat()
}

/// With more of its payload than the first read takes, so that the client asks for room.
fn start_of_write(length: usize) -> Vec<u8> {
    [header(WRITE, length), vec![7; 64 << 10]].concat()
}

impl Scene {
    /// Returns the client's end too, with the volume open.
    fn new() -> (Scene, UnixStream) {
        Scene::with(1, 1 << 20, Quota::default())
    }

    /// For [`Self::draw`], with a volume that takes the largest write.
    fn sharing(serial: ClientId, quota: &mut Quota) -> (Scene, UnixStream) {
        let (mut scene, socket) = Scene::with(serial, 64 << 20, std::mem::take(quota));
        std::mem::swap(quota, &mut scene.quota);
        // A test that gets stuck then fails.
        socket.set_nonblocking(true).unwrap();
        (scene, socket)
    }

    fn with(serial: ClientId, size_bytes: u64, quota: Quota) -> (Scene, UnixStream) {
        let directory = tempfile::tempdir().unwrap();
        let mut files = Files::create(directory.path()).unwrap();
        let identity = Identity { volume: "v".into(), node: "a".into(), size_bytes };
        Node::create(&mut files, &identity, &Tuning::default(), 1).unwrap();
        let node = Node::open(&mut files, Config::default(), None, Box::new(|| fastrand::u64(..)))
            .unwrap();
        let ((ours, mut theirs), poll) = (UnixStream::pair().unwrap(), Poll::new().unwrap());
        let stream = Stream::new(ours.into(), poll.registry(), Token(0)).unwrap();
        let client = Client::new(serial, stream, false, None, Duration::ZERO);
        let origin = Moment::now();
        let waiter = Waiter::new(origin, Some(Duration::ZERO));
        let mut scene = Scene { node, client, quota, poll, waiter, origin };
        theirs.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\0").unwrap();
        scene.turn();
        assert!(scene.client.is_unnamed());
        let who = twinvol_mirror::Client {
            key: "k".into(),
            is_process: false,
            is_local: true,
            name: "k".into(),
            program: None,
        };
        scene.client.set_name(who);
        scene.client.open();
        scene.turn();
        (scene, theirs)
    }

    fn look(&mut self) {
        self.waiter.wait(&mut self.poll, Duration::from_millis(2)).unwrap();
        let (events, quiet) = self.waiter.events();
        events.for_each(|event| self.client.note_readiness(event, quiet));
    }

    /// Returns the dates of the requests that it read.
    fn turn(&mut self) -> Vec<Duration> {
        self.take(Turn::Full)
    }

    fn take(&mut self, turn: Turn) -> Vec<Duration> {
        self.look();
        let (now, mut dates) = (self.origin.elapsed(), Vec::new());
        let note = |parsed: Parsed| dates.push(parsed.sent_after);
        self.client.receive(now, turn, &self.node, &mut self.quota, &mut [0; 1024], note).unwrap();
        dates
    }

    /// Reads what has come, as far as that quota allows. The node is done with each request at once.
    fn draw(&mut self, quota: &mut Quota) -> Vec<Parsed> {
        self.look();
        let (Scene { client, node, .. }, mut parsed) = (self, Vec::new());
        for _ in 0..4 {
            let (scratch, pass_on) = (&mut vec![0; 64 << 10], |it| parsed.push(it));
            client.receive(Duration::ZERO, Turn::Full, node, quota, scratch, pass_on).unwrap();
            client.submitted = Load::NONE;
        }
        client.send(Duration::ZERO, quota).unwrap();
        parsed
    }

    fn tidy(&mut self, second: u64, quota: &mut Quota) {
        self.client.choose_pool(Duration::from_secs(second), quota);
        self.client.tidy(Duration::from_secs(second), quota);
    }

    fn has_gone(&mut self) -> bool {
        self.client.has_gone(&mut self.quota, &mut [0; 1024]).unwrap()
    }
}

#[test]
fn a_request_is_dated_before_its_first_byte_and_after_the_last_idle_turn() {
    let ((mut scene, mut socket), write) = (Scene::new(), request(WRITE, b"sale"));
    let before_idle_turn = scene.origin.elapsed();
    scene.turn();
    let first_began = scene.origin.elapsed();
    socket.write_all(&write[..28]).unwrap();
    assert_eq!([scene.turn(), scene.turn()], [[], []]);
    let second_began = scene.origin.elapsed();
    socket.write_all(&[&write[28..], &write].concat()).unwrap();
    let [first, second] = scene.turn()[..] else { panic!("both are whole") };
    assert!((before_idle_turn..=first_began).contains(&first));
    assert!((first_began..=second_began).contains(&second));
}

#[test]
fn a_brief_turn_changes_no_requests_date() {
    for ends in [false, true] {
        let (mut scene, mut socket) = Scene::new();
        let before_idle_turn = scene.origin.elapsed();
        scene.turn();
        let sent = scene.origin.elapsed();
        socket.write_all(&request(WRITE, b"sale")).unwrap();
        if ends {
            socket.write_all(&request(DISC, &[])).unwrap();
            socket.shutdown(Shutdown::Write).unwrap();
        }
        let mut dates = scene.take(Turn::Brief);
        assert_eq!((dates.len(), scene.has_gone()), (usize::from(ends), false));
        dates.extend([scene.take(Turn::Brief), scene.turn()].concat());
        assert!(matches!(dates[..], [date] if (before_idle_turn..=sent).contains(&date)));
    }
}

/// Q209. Only the look after a turn's reads shows that the client has come and gone.
#[test]
fn a_last_request_is_not_dated_by_the_one_before_it() {
    let (mut scene, mut socket) = Scene::new();
    let before_idle_turn = scene.origin.elapsed();
    scene.turn();
    let sent = scene.origin.elapsed();
    socket.write_all(&[request(WRITE, b"sale"), request(DISC, &[])].concat()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    scene.look();
    assert!(!scene.has_gone());
    assert!(matches!(scene.turn()[..], [date] if (before_idle_turn..=sent).contains(&date)));
}

#[test]
fn a_client_that_reads_wakes_the_node_only_if_its_socket_was_full() {
    let (mut scene, mut socket) = Scene::new();
    for (bytes, wakes) in [(16, false), (8 << 20, true), (16, false)] {
        let (stream, mut output) = (&mut scene.client.stream, &vec![0; bytes][..]);
        while stream.send(&mut output).unwrap() > 0 {}
        stream.await_room(scene.poll.registry(), Token(0)).unwrap();
        scene.look();
        socket.read_exact(&mut vec![0; bytes - output.len()]).unwrap();
        scene.look();
        assert_eq!(scene.waiter.events().0.count(), usize::from(wakes), "{bytes} bytes");
    }
}

/// Q90.
#[test]
fn a_reader_makes_progress_however_slowly_it_takes_its_replies() {
    let (mut scene, mut socket) = Scene::new();
    let mut read = request(0, &[]);
    read[24..].copy_from_slice(&(1_u32 << 20).to_be_bytes());
    socket.write_all(&read).unwrap();
    scene.look();
    let Scene { client, node, quota, .. } = &mut scene;
    let mut parsed = None;
    client
        .receive(Duration::ZERO, Turn::Full, node, quota, &mut [0; 64], |it| parsed = Some(it))
        .unwrap();
    client.submitted = Load::NONE;
    client.nbd.reply_read(parsed.unwrap().request.reply_to, vec![vec![7; 1 << 20].into()]);
    // Then the socket takes only a few KiB at a time.
    client.stream.socket().set_send_buffer_size(1).unwrap();
    for (second, takes) in (1..).zip([true, true, false, true]) {
        let now = Duration::from_secs(second);
        if takes && second > 1 {
            assert!(socket.read(&mut vec![0; 1 << 20]).unwrap() > 0);
        }
        scene.look();
        scene.client.send(now, &mut scene.quota).unwrap();
        scene.client.tidy(now, &mut scene.quota);
        assert_eq!(scene.client.progressed == now, takes, "at {now:?}");
    }
}

/// Q320.
#[test]
fn a_write_that_waits_for_the_quota_counts_as_held_back() {
    let (mut scene, mut socket) = Scene::new();
    socket.write_all(&request(WRITE, b"sale").repeat(1500)).unwrap();
    let sent = scene.origin.elapsed();
    while !scene.client.is_waiting() {
        scene.turn();
    }
    assert!(scene.client.unpassed_from().unwrap() <= sent);
}

/// Q321. It has written, so its replies lie in the writers' pool.
#[test]
fn replies_that_are_taken_slowly_keep_no_other_write_waiting() {
    let (mut scene, mut socket) = Scene::new();
    let mut read = request(0, &[]);
    read[24..].copy_from_slice(&(1_u32 << 20).to_be_bytes());
    socket.write_all(&[request(WRITE, b"sale"), read.repeat(30)].concat()).unwrap();
    scene.look();
    let Scene { client, node, quota, .. } = &mut scene;
    let mut parsed = Vec::new();
    client
        .receive(Duration::ZERO, Turn::Full, node, quota, &mut [0; 1024], |it| parsed.push(it))
        .unwrap();
    client.submitted = Load::NONE;
    for read in parsed.into_iter().skip(1) {
        client.nbd.reply_read(read.request.reply_to, vec![vec![7; 1 << 20].into()]);
    }
    let other = quota::Holding { pool: quota::Pool::Writers, load: Load::NONE };
    for (second, fits) in (1..).zip([false, true]) {
        let now = Duration::from_secs(second);
        scene.look();
        scene.client.send(now, &mut scene.quota).unwrap();
        assert!(socket.read(&mut vec![0; 1 << 20]).unwrap() > 0);
        scene.client.choose_pool(now, &mut scene.quota);
        scene.client.tidy(now, &mut scene.quota);
        assert_eq!(scene.quota.allows(2, other, Load::request(16 << 20)), fits);
    }
}

/// Q324.
#[test]
fn a_write_waits_for_the_full_pool_of_the_slow_only_if_its_client_has_sent_slowly() {
    const BYTES: usize = 4 << 20;
    for first in [READ, WRITE] {
        let quota = &mut Quota::default();
        let (mut scene, mut socket) = Scene::sharing(1, quota);
        socket.write_all(&[request(WRITE, b"sale"), header(first, BYTES)].concat()).unwrap();
        for read in scene.draw(quota).into_iter().skip(1) {
            scene.client.nbd.reply_read(read.request.reply_to, vec![vec![7; BYTES].into()]);
        }
        for (step, piece) in (1..).zip(vec![7; BYTES].chunks_mut(16 << 10)) {
            scene.draw(quota);
            let moved =
                if first == READ { socket.read_exact(piece) } else { socket.write_all(piece) };
            moved.unwrap();
            if step <= 32 && step % 16 == 0 {
                scene.tidy(step / 16, quota);
            }
        }
        scene.draw(quota);
        assert_eq!((scene.client.pool(), scene.client.holds_memory()), (quota::Pool::Slow, false));
        let backups = quota::Holding { pool: quota::Pool::Slow, load: Load::bytes(256 << 20) };
        quota.exchange(quota::Holding::default(), backups);
        socket.write_all(&start_of_write(BYTES)).unwrap();
        scene.draw(quota);
        assert_eq!(scene.client.is_waiting(), first == WRITE);
    }
}

/// Q324. One slow upload makes it wait for two tidies.
#[test]
#[should_panic(expected = "it waits for each upload in turn")]
fn a_write_waits_no_longer_for_several_slow_uploads_than_for_one() {
    let quota = &mut Quota::default();
    let mut uploads = Vec::from_iter((1..=4).map(|serial| Scene::sharing(serial, quota)));
    for (scene, socket) in &mut uploads {
        socket.write_all(&start_of_write(32 << 20)).unwrap();
        scene.draw(quota);
    }
    let (mut seller, mut socket) = Scene::sharing(5, quota);
    socket.write_all(&start_of_write(4 << 20)).unwrap();
    for second in 1..=3 {
        seller.draw(quota);
        for (scene, socket) in &mut uploads {
            socket.write_all(b"more").unwrap();
            scene.draw(quota);
            scene.tidy(second, quota);
        }
    }
    seller.draw(quota);
    assert!(!seller.client.is_waiting(), "it waits for each upload in turn");
}

#[test]
fn a_client_whose_input_ends_has_gone_unless_it_asked_to_disconnect() {
    let decoy = request(DISC, &[]);
    // The second is past the quota, so that the end of its input would not be read in its turn.
    for writes in [1, 1500] {
        for (asks, ending, has_gone) in [
            (true, Shutdown::Write, false),
            (true, Shutdown::Both, false),
            (false, Shutdown::Write, true),
            (false, Shutdown::Both, true),
        ] {
            let (mut scene, mut socket) = Scene::new();
            socket.write_all(&request(WRITE, &decoy).repeat(writes)).unwrap();
            let mut read = 0;
            while read < writes && !scene.client.is_waiting() {
                read += scene.turn().len();
            }
            assert_eq!((scene.has_gone(), read < writes), (false, writes > 1));
            socket.write_all(if asks { &decoy } else { &[] }).unwrap();
            socket.shutdown(ending).unwrap();
            scene.turn();
            assert_eq!(scene.has_gone(), has_gone, "{writes} {asks} {ending:?}");
            if !has_gone {
                scene.client.submitted = Load::NONE;
                assert_eq!((read + scene.turn().len(), scene.has_gone()), (writes, false));
            }
        }
    }
}

#[test]
fn a_client_leaves_cleanly_only_if_it_said_so_and_its_writes_were_answered() {
    // The last command may be read with the rest, or only once the socket is seen to be closed.
    for is_read_first in [true, false] {
        for (is_answered, asks) in [(true, true), (true, false), (false, true)] {
            let (mut scene, mut socket) = Scene::new();
            socket.write_all(&request(WRITE, b"sale")).unwrap();
            assert_eq!(scene.turn().len(), 1);
            scene.client.unanswered_writes -= u32::from(is_answered);
            socket.write_all(&if asks { request(DISC, &[]) } else { Vec::new() }).unwrap();
            drop(socket);
            if is_read_first {
                scene.turn();
            } else {
                scene.look();
            }
            assert_eq!(scene.has_gone(), is_answered);
            assert_eq!(scene.client.has_finished_cleanly(), is_answered && asks);
            scene.client.stop_reading();
            assert!(!scene.client.has_finished_cleanly());
        }
    }
}
