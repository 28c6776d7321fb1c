//! Mistakes get a clear error and lose nothing.

use std::fs;
use std::io::{Read, Write};

use twinvol_rig::nbd::{self, Client};
use twinvol_rig::{Node, PATIENCE, Pair, Settings, Side, run, tied_command};

use crate::support::*;

fn pair_with_sales() -> (Pair, Record) {
    let pair = depot().start();
    let last = pair.a.settings.size_bytes / BLOCK - 1;
    let record = Record::written(&pair.a, (0..100).chain([last]));
    (pair, record)
}

#[test]
fn out_of_range_requests_fail_and_the_connection_goes_on() {
    let (pair, record) = pair_with_sales();
    let script = "
h.set_strict_mode(0)
size = h.get_size()
def fails(errors, call, *arguments):
    try:
        call(*arguments)
    except nbd.Error as error:
        assert error.errno in errors, (call, arguments[1:], error)
    else:
        assert False, (call, arguments[1:])
for offset in [size - 4095, size, 2**63, 2**64 - 1]:
    fails(['EINVAL'], h.pread, 4096, offset)
    fails(['EINVAL'], h.trim, 4096, offset)
    fails(['EINVAL'], h.block_status, 4096, offset, lambda *_: 0)
    fails(['ENOSPC'], h.pwrite, b'x' * 4096, offset)
    fails(['ENOSPC'], h.zero, 4096, offset)
fails(['EINVAL', 'EOVERFLOW'], h.pread, 48 << 20, 0)
fails(['EINVAL'], h.pwrite, b'x', 0, 1 << 15)
";
    let script = format!("{script}assert h.pread(7, 0) == bytes({:?})", &record.content(0)[..7]);
    nbdsh(&pair.b.uri(), &["base:allocation"], &script);
    pair.assert_level(&record);
}

#[test]
fn malformed_requests_cost_only_their_own_connection() {
    let (pair, record) = pair_with_sales();
    let mut bystander = pair.a.client();
    let request = |magic: u32, kind: u16, length: u32| {
        let cookie_and_offset = [0; 16];
        [
            &magic.to_be_bytes()[..],
            &[0, 0],
            &kind.to_be_bytes(),
            &cookie_and_offset,
            &length.to_be_bytes(),
        ]
        .concat()
    };
    let send = |bytes: &[u8]| {
        let (sender, receiver) = pair.a.client().split();
        sender.stream().try_clone().unwrap().write_all(bytes).unwrap();
        receiver
    };
    const MAGIC: u32 = 0x2560_9513;
    const WRITE: u16 = 1;

    assert_eq!(send(&request(MAGIC, 99, 0)).receive().unwrap().result, Err(nbd::errno::EINVAL));
    for fatal in [request(0xdead_beef, WRITE, 0), request(MAGIC, WRITE, u32::MAX)] {
        let outcome = send(&fatal).receive();
        assert!(matches!(outcome, Err(nbd::Error::Connection(_))), "{outcome:?}");
    }
    // A write whose client goes away before the payload is complete.
    drop(send(&[request(MAGIC, WRITE, 8192), vec![b'x'; 6000]].concat()));

    let mut stranger = pair.a.dial(&pair.a.settings.nbd, PATIENCE).unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\nHost: depot\r\n\r\n").unwrap();
    let closed = stranger.read_to_end(&mut Vec::new());
    assert!(!closed.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock));

    let unknown = Client::connect(&pair.a.settings.nbd.export("payroll"), PATIENCE);
    assert!(matches!(unknown, Err(nbd::Error::Refused { .. })));

    record.assert_in(&mut bystander, "a");
    pair.assert_level(&record);
}

#[test]
fn an_unknown_configuration_key_is_named() {
    let pair = depot().init();
    pair.a.configure("auto_marge = true");
    assert_mentions(&pair.a.run("serve", &[]).refused(), "auto_marge");
}

#[test]
fn a_peer_with_the_wrong_key_gets_no_link_until_it_is_trusted() {
    let (pair, mut record) = pair_with_sales();
    pair.b.stop();
    pair.b.wipe();
    let new_key = pair.b.init();
    pair.b.trust(pair.key(Side::A));
    pair.b.start();
    assert_eq!(wait_for_problem(&pair.a, "not trusted")["linked"], false);
    assert_eq!(wait_for_problem(&pair.b, "does not trust")["state"], "joining");
    record.write(&pair.a, 50..150);

    pair.a.trust(&new_key);
    pair.assert_level(&record);
}

#[test]
fn a_peer_of_another_volume_or_size_is_refused() {
    let (pair, record) = pair_with_sales();
    pair.b.stop();
    let stranger =
        |name: &str| Settings { dir: pair.scratch().join(name), ..pair.b.settings.clone() };
    for (settings, complaint) in [
        (Settings { volume: "payroll".into(), ..stranger("other-volume") }, "volume"),
        (Settings { size_bytes: 64 * MIB, ..stranger("other-size") }, "size"),
    ] {
        let stranger = Node::new(settings);
        pair.a.trust(&stranger.init());
        stranger.trust(pair.key(Side::A));
        stranger.start();
        assert_eq!(wait_for_problem(&pair.a, complaint)["state"], "separated");
        assert_eq!(wait_for_problem(&stranger, complaint)["state"], "joining");
        assert_eq!(pair.a.count("resync_bytes_sent_total"), 0);
    }
    pair.a.trust(pair.key(Side::B));
    pair.b.start();
    pair.assert_level(&record);
}

#[test]
fn a_peer_from_another_depot_with_the_same_names_is_refused() {
    let (pair, record) = pair_with_sales();
    let (other, others_record) = pair_with_sales();
    for node in [&pair.b, &other.a, &other.b] {
        node.stop();
    }
    // A disk from the next depot ends up in the wrong server.
    copy_dir(&data_dir(&other.b), &data_dir(&pair.b));
    pair.b.start();
    for node in pair.nodes() {
        assert_eq!(wait_for_problem(node, "share no history")["state"], "separated");
    }
    record.assert_on(&pair.a);
    // Its files are copies, and no peer has vouched for them.
    let unread = others_record.try_read(&mut pair.b.client(), [0], "b");
    assert_eq!(unread.unwrap_err().errno(), Some(twinvol_rig::nbd::errno::EIO));
    pair.b.run("accept", &["--yes"]).ok();
    others_record.assert_on(&pair.b);
    record.assert_on(&pair.a);
}

#[test]
fn a_second_daemon_on_one_directory_is_refused_and_disturbs_nothing() {
    let (pair, record) = pair_with_sales();
    assert_mentions(&pair.a.run("serve", &[]).refused(), "already");
    pair.assert_level(&record);
    assert_eq!(pair.a.count("separations_total"), 0);
}

#[test]
fn init_over_existing_data_is_refused() {
    let (pair, record) = pair_with_sales();
    let other = twinvol_rig::Settings { size_bytes: 64 * MIB, ..pair.a.settings.clone() };
    let other = twinvol_rig::Node::new(other);
    other.try_init().refused();
    pair.a.stop();
    assert_mentions(&other.try_init().refused(), "already");

    // Even if the configuration has gone missing, the data is still someone's.
    let config = fs::read(pair.a.config_file()).unwrap();
    let path = pair.a.config_file();
    fs::remove_file(&path).unwrap();
    pair.a.try_init().refused();
    fs::write(path, config).unwrap();

    pair.a.start();
    pair.assert_level(&record);
    assert!(pair.resync_bytes() <= 101 * BLOCK);
}

#[test]
fn commands_that_make_no_sense_now_are_refused() {
    let (pair, record) = pair_with_sales();
    assert_mentions(&resolve(&pair.a, "a", &[]).refused(), "not diverged");
    assert_mentions(&pair.a.run("release", &["0badc0de", "--yes"]).refused(), "no such");
    assert_mentions(&pair.a.run("promote", &["0badc0de", "--yes"]).refused(), "no such");
    for command in ["accept", "empty"] {
        pair.a.run(command, &["--yes"]).refused();
    }
    assert!(!pair.a.run("trust", &["not a key"]).succeeded());

    let precious = pair.scratch().join("precious");
    fs::write(&precious, "minutes").unwrap();
    pair.a.run("export", &[text(&precious)]).refused();
    assert_eq!(fs::read(&precious).unwrap(), b"minutes");
    pair.assert_level(&record);

    pair.b.stop();
    pair.a.wait_for("separated");
    resolve(&pair.a, "a", &[]).refused();
    pair.a.run("verify", &[]).refused();
    assert_eq!(resolve(&pair.b, "b", &[]).code, Some(1));
}

#[test]
fn bad_usage_exits_with_2_and_prints_no_result() {
    for arguments in [&["frobnicate"][..], &["resolve", "dir"], &["init", "dir", "--size", "big"]] {
        let output = run(tied_command(BINARY).args(arguments));
        assert_eq!((output.code, output.stdout.as_str()), (Some(2), ""), "{output:?}");
    }
}
