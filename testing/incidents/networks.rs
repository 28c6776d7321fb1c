//! Networks and names that are not quite right.

use std::fs;
use std::net::TcpStream;

use twinvol_rig::{Link, Node, Process, Side, run, wait_until};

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
