//! Stock NBD clients, over both kinds of socket.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, thread};

use serde_json::{Value, json};
use twinvol_rig::nbd::{Error, Request};
use twinvol_rig::{PATIENCE, Pair, within};

use crate::support::*;

fn uris(pair: &Pair) -> [String; 2] {
    pair.nodes().map(|node| node.uri().to_string())
}

#[test]
fn fio_verifies_on_one_node_what_it_wrote_on_the_other() {
    let pair = depot().nbd_over_tcp().start();
    let fio = |uri: &str, phase: &str| {
        let job = "--name=sales --ioengine=nbd --rw=randwrite --bsrange=512-64k --iodepth=32 \
                   --numjobs=4 --size=16m --offset_increment=16m --verify=crc32c \
                   --verify_fatal=1 --verify_state_save=0";
        let uri = format!("--uri={uri}");
        tool("fio", &job.split(' ').chain([uri.as_str(), phase]).collect::<Vec<_>>())
    };
    let [a, b] = uris(&pair);
    fio(&a, "--do_verify=1");
    assert_mentions(&fio(&b, "--verify_only"), "read: ");
    pair.a.run("verify", &[]).ok();
}

#[test]
fn qemu_io_writes_at_any_offset_with_fua_flush_trim_and_zeroes() {
    let pair = depot().start();
    let qemu_io = |uri: &str, commands: &[&str]| {
        let commands = commands.iter().flat_map(|command| ["-c", command]);
        let arguments: Vec<_> =
            ["-f", "raw", "-d", "unmap", uri].into_iter().chain(commands).collect();
        let output = tool("qemu-io", &arguments);
        assert!(!output.contains("failed"), "{output}");
    };
    let [a, b] = uris(&pair);
    qemu_io(
        &a,
        &[
            "write -P 1 0 1M",
            "write -f -P 2 4095 3",
            "write -z 10000 9000",
            "discard 64k 64k",
            "write -P 3 32M 32M",
            "flush",
        ],
    );
    qemu_io(
        &b,
        &[
            "read -P 1 0 4095",
            "read -P 2 4095 3",
            "read -P 1 4098 5902",
            "read -P 0 10000 9000",
            "read -P 1 19000 46536",
            "read -P 0 64k 64k",
            "read -P 1 128k 896k",
            "read -P 0 1M 1M",
            "read -P 3 32M 32M",
        ],
    );
}

#[test]
fn qemu_img_and_nbdcopy_move_whole_images_in_and_out() {
    let pair = depot().size_bytes(64 * MIB).nbd_over_tcp().start();
    let [a, b] = uris(&pair);
    let (source, fetched) = (pair.scratch().join("in.img"), pair.scratch().join("out.img"));
    let make_source = |seed| {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut image = vec![0; 64 << 20];
        for _ in 0..30 {
            let start = random.usize(..63 << 20);
            let length = random.usize(..1 << 20);
            random.fill(&mut image[start..][..length]);
        }
        fs::write(&source, image).unwrap();
    };

    make_source(1);
    tool("qemu-img", &["convert", "-n", "-f", "raw", "-O", "raw", text(&source), &a]);
    tool("nbdcopy", &[&b, text(&fetched)]);
    tool("cmp", &[text(&source), text(&fetched)]);

    make_source(2);
    tool("nbdcopy", &["--connections=4", "--flush", text(&source), &b]);
    tool("qemu-img", &["compare", "-f", "raw", "-F", "raw", text(&source), &a]);
}

#[test]
fn nbdinfo_sees_the_volume_its_abilities_and_its_holes() {
    let pair = depot().size_bytes(4 * TIB).start();
    Record::written(&pair.a, [3, 4, 1 << 29]);
    let nbdinfo = |option: &str, uri: &str| -> Value {
        serde_json::from_str(&tool("nbdinfo", &["--json", option, uri])).unwrap()
    };
    let by_name = pair.b.settings.nbd.export("depot").to_string();

    let info = nbdinfo("--no-content", &by_name);
    assert_eq!((&info["protocol"], &info["structured"]), (&json!("newstyle-fixed"), &json!(true)));
    let export = &info["exports"][0];
    assert_eq!((&export["export-size"], &export["is_read_only"]), (&json!(4 * TIB), &json!(false)));
    for ability in ["can_flush", "can_fua", "can_trim", "can_zero", "can_multi_conn"] {
        assert_eq!(export[ability], true, "{ability}");
    }
    assert_mentions(&nbdinfo("--list", &uris(&pair)[1]).to_string(), "\"depot\"");

    let map = nbdinfo("--map", &by_name);
    let data = map.as_array().unwrap().iter().filter(|extent| extent["type"] == 0);
    let data: Vec<_> = data.map(|extent| json!([extent["offset"], extent["length"]])).collect();
    assert_eq!(data, [json!([3 * BLOCK, 2 * BLOCK]), json!([2 * TIB, BLOCK])]);
}

#[test]
fn block_status_follows_writes_and_trims() {
    let pair = depot().start();
    let script = "
def extents(flags=0):
    found = []
    h.block_status(1 << 20, 0, lambda context, offset, entries, error: found.extend(entries), flags)
    return found
hole = nbd.STATE_HOLE | nbd.STATE_ZERO
assert extents() == [1 << 20, hole], extents()
h.pwrite(b'x' * 12288, 4096)
h.trim(4096, 8192)
assert extents()[:8] == [4096, hole, 4096, 0, 4096, hole, 4096, 0], extents()
assert extents(nbd.CMD_FLAG_REQ_ONE) == [4096, hole], extents(nbd.CMD_FLAG_REQ_ONE)
";
    nbdsh(&pair.a.uri(), &["base:allocation"], script);
}

#[test]
fn prometheus_and_a_browser_see_the_state() {
    let pair = depot().http().start();
    let get = |path| http_get(&pair.a, path);
    assert_mentions(&get("/metrics"), r#"state="connected"} 1"#);
    assert_mentions(&get("/metrics"), "twinvol_changed_bytes{");
    assert_mentions(&get("/metrics"), "# eof");
    assert_mentions(&get("/"), "<title>depot: connected");
}

/// QEMU sends again what is unanswered when its connection closes. An error goes to its guest.
#[test]
fn a_clean_stop_leaves_the_requests_that_wait_unanswered() {
    let pair = depot().config("peer_search = '1h'").start();
    pair.nodes().iter().for_each(|node| node.stop());
    pair.a.start();
    let mut client = pair.a.client();
    let (sender, receiver) = client.halves();
    sender.send(1, Request::Write { offset: 0, data: &[7; 4096], fua: false }).unwrap();
    sender.send(2, Request::Read { offset: BLOCK, length: 4096 }).unwrap();
    // This needs no peer, and its reply shows that the others have been read.
    sender.send(3, Request::Flush).unwrap();
    assert_eq!(receiver.receive().unwrap().cookie, 3);

    pair.a.stop();
    let next = receiver.receive();
    assert!(matches!(next, Err(Error::Connection(_))), "{next:?}");
}

#[test]
fn busy_readers_do_not_starve_a_large_write() {
    const READ: Request<'_> = Request::Read { offset: 0, length: 256 << 10 };
    const READERS: usize = 6;
    let pair = depot().start();
    let (mut writer, data) = (pair.a.client(), vec![b'x'; 16 << 20]);
    writer.set_timeout(PATIENCE).unwrap();
    let (replies, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    // Each asks for as much as one client may hold, and so they all do for more than all may.
    let read = || -> Result<(), Error> {
        let (mut sender, mut receiver) = pair.a.client().split();
        (0..256).try_for_each(|cookie| sender.queue(cookie, READ))?;
        sender.push()?;
        while !is_over.load(Relaxed) {
            sender.send(receiver.receive()?.cookie, READ)?;
            replies.fetch_add(1, Relaxed);
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    };
    thread::scope(|scope| {
        for _ in 0..READERS {
            // One that a busy machine holds up may be closed.
            scope.spawn(|| drop(read()));
        }
        within(PATIENCE, || replies.load(Relaxed) > 20 * READERS);
        let outcome = writer.write(0, &data);
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
}

/// Beside short writes, reads and long writes wait for their turn. A disconnect must not overtake them.
#[test]
fn requests_that_wait_beside_short_writes_are_all_carried_out_before_a_disconnect() {
    let pair = depot().start();
    let script = "
def data(at): return bytes([at + 1]) * (1 << 20)
h.pwrite(data(99)[:4096], 99 << 20)
reads, cookies = [nbd.Buffer(4096) for _ in range(512)], []
for at in range(16):
    cookies += [h.aio_pwrite(data(at)[:4096], (20 + at) << 20), h.aio_pwrite(data(at), at << 20)]
    cookies += [h.aio_pread(it, 99 << 20) for it in reads[at::16]]
h.shutdown()
assert all(map(h.aio_command_completed, cookies))
assert all(it.to_bytearray() == data(99)[:4096] for it in reads)";
    nbdsh(&pair.a.uri(), &[], script);
    let mut reader = pair.b.reader();
    for at in 0..16 {
        let (offset, byte) = (u64::from(at) * MIB, at + 1);
        assert!(reader.read(offset, 1 << 20).unwrap().iter().all(|it| *it == byte));
        assert_eq!(reader.read(offset + 20 * MIB, 4096).unwrap(), [byte; 4096]);
    }
}

#[test]
fn a_pause_of_the_daemon_does_not_make_a_client_pass_for_stalled() {
    let pair = depot().start();
    let stream = pair.a.dial(&pair.a.settings.nbd, PATIENCE).unwrap();
    // It has been accepted, since a later one has.
    pair.a.reader().read(0, 4096).unwrap();
    assert!(pair.a.pause());
    // It is the length of the fault: more than a handshake may take.
    thread::sleep(Duration::from_secs(11));
    pair.a.resume();
    pair.wait_for("connected");
    twinvol_rig::nbd::Client::over(stream, "").unwrap().write(0, b"sale").unwrap();
}
