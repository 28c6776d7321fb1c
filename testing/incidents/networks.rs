//! Networks and names that are not quite right.

use std::fs;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use twinvol_rig::nbd::Address;
use twinvol_rig::{Link, Node, Process, RaiseOnDrop, Side, Twin, run, wait_until};

use crate::support::*;

fn findings(node: &Node) -> String {
    node.status()["findings"].to_string()
}

#[test]
fn a_pair_mirrors_over_a_link_that_drops_large_packets_and_names_the_mtu() {
    // The handshake's own packets pass the first limit.
    for limits in [[1492, 1500], [1500, 1492], [1000, 1000]] {
        let pair = depot().cuttable().start();
        pair.link().drop_packets_over(limits);
        let mut record = Record::written(&pair.a, 0..100);
        pair.wait_for("connected");
        record.write(&pair.b, 50..150);
        pair.assert_level(&record);
        for node in pair.nodes() {
            assert_mentions(&node.run("status", &[]).ok(), "mtu");
        }
        pair.link().heal();
        pair.b.stop();
        pair.b.start();
        pair.assert_level(&record);
        assert!(!findings(&pair.a).contains("SMALL_PACKETS"));
    }
}

#[test]
fn a_peer_that_was_paused_does_not_pass_for_a_link_that_drops_large_packets() {
    let pair = depot().cuttable().start();
    assert!(pair.b.pause());
    wait_until("a dial has stalled", || pair.a.status()["dial_error"].is_string());
    pair.b.resume();
    pair.wait_for("connected");
    assert!(!findings(&pair.a).contains("SMALL_PACKETS"));
}

#[test]
fn a_node_warns_when_its_own_name_means_loopback_and_follows_the_name() {
    let pair = depot().cuttable().init();
    let hosts = pair.scratch().join("hosts");
    fs::write(&hosts, "127.0.1.1 a.example\n").unwrap();
    // Only `b` dials the right port.
    pair.a.configure(&format!("listen = 'a.example:7788'\npeer = '{}:9'", Link::HOSTS[1]));
    pair.b.configure(&format!("peer = '{}:7788'", Link::HOSTS[0]));
    let mut serve = pair.a.command("unshare");
    serve.args(["-m", "sh", "-c", r#"mount --bind "$0" /etc/hosts && exec "$1" serve "$2""#]);
    serve.arg(&hosts).arg(BINARY).arg(&pair.a.settings.dir);
    let _a = Process::spawn(serve);
    pair.b.start();
    wait_until("it warns", || pair.a.run("health", &[]).stdout.contains("NOT_LISTENING"));
    assert_mentions(&findings(&pair.a), "127.0.1.1");

    fs::write(&hosts, format!("{} a.example\n", Link::HOSTS[0])).unwrap();
    pair.b.wait_for("connected");
    wait_until("the warning has gone", || !findings(&pair.a).contains("NOT_LISTENING"));
    assert!(pair.link().namespace(Side::A).enter(|| TcpStream::connect("127.0.1.1:7788")).is_err());
}

#[test]
fn a_link_local_address_may_name_its_interface() {
    let pair = depot().cuttable().init();
    for (node, own, other) in [(&pair.a, 1, 2), (&pair.b, 2, 1)] {
        let address = format!("fe80::{own}/64");
        run(node.command("ip").args(["address", "add", &address, "dev", "fibre", "nodad"])).ok();
        node.configure(&format!(
            "listen = '[fe80::{own}%fibre]:7788'\npeer = '[fe80::{other}%fibre]:7788'"
        ));
    }
    pair.start();
    pair.assert_level(&Record::written(&pair.a, 0..10));
}

/// T72.
#[test]
fn a_large_read_through_the_peer_is_answered_over_a_narrow_link() {
    Twin::Shipped.run(|| {
        let pair = depot().cuttable().size_bytes(128 * MIB).start();
        pair.a.run("resync", PAUSE).ok();
        let mut till = pair.a.client();
        till.write(0, &vec![b'o'; 32 << 20]).unwrap();
        pair.b.stop();
        tool("find", &[text(&data_dir(&pair.b)), "-type", "f", "-delete"]);
        pair.a.wait_for("separated");
        let newer = vec![b'n'; 32 << 20];
        till.write(0, &newer).unwrap();
        pair.b.start();
        pair.wait_for("resyncing");
        pair.link().queue("rate 20mbit burst 128k latency 20ms");

        let is_done = AtomicBool::new(false);
        thread::scope(|scope| {
            let _done = RaiseOnDrop(&is_done);
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    till.write(64 * MIB, &[b's'; 4096]).unwrap();
                    thread::sleep(Duration::from_millis(10));
                }
            });
            // By then `a` is the only writer, and impatient.
            thread::sleep(Duration::from_secs(3));
            assert!(pair.b.reader().read(0, 32 << 20).unwrap() == newer, "it has read old data");
        });
    });
}

/// A firewall resets the idle connection of a backup server, towards that server only.
#[test]
fn a_backup_that_reconnects_beside_its_half_open_connection_gets_no_later_moment() {
    let pair = depot().cuttable().size_bytes(16 * MIB).init();
    let address = format!("{}:10809", Link::HOSTS[0]);
    pair.a.configure(&format!("nbd = '{address}'\nnbd_insecure = true"));
    pair.start();
    pair.wait_for("connected");
    pair.b.client().write(0, &[1; 8192]).unwrap();
    let mut reader = Qemu::reading_from(&pair.b, &Address::Tcp(address), "depot@now");
    assert!(reader.dump(0).contains("01 01"));

    let sockets = run(pair.b.command("ss").args(["-Htn", "dport = :10809"])).ok();
    let (_, port) = sockets.split_whitespace().nth(3).unwrap().split_once(':').unwrap();
    let firewall = format!(
        "add table inet firewall; \
         add chain inet firewall leaving {{ type filter hook output priority 0; }}; \
         add rule inet firewall leaving tcp sport {port} tcp flags & rst == 0 reject with tcp reset"
    );
    run(pair.b.command("nft").arg(firewall)).ok();
    pair.b.client().write(0, &[2; 8192]).unwrap();
    let second = reader.dump(1);
    assert!(second.contains("failed") || second.contains("01 01"), "{second}");
}
