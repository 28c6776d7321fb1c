//! A pair with two paths: the fibre, and the depot's LAN.

use twinvol_rig::{Link, PATIENCE, Pair, Side, run};

use crate::settings::set;
use crate::support::*;

/// It never leaves a link, however busy the machine is. So writes go on only if another path takes them.
fn patient_pair() -> Pair {
    depot().two_paths().http().config("patience = '0s'\nlink_timeout = '5m'").start()
}

/// Until each node has these paths up, and uses the first of them.
#[track_caller]
fn wait_for_paths(pair: &Pair, up: [bool; 2]) {
    for node in pair.nodes() {
        node.wait_until(&format!("paths {up:?}"), PATIENCE, |status| {
            let paths = &status["paths"];
            (0..2).all(|at| paths[at]["up"] == up[at])
                && paths[usize::from(!up[0])]["in_use"] == true
        });
    }
}

/// The pair is level over each path alone, and loses no write.
fn sell_through_a_cut_of_either_path(pair: Pair) -> Pair {
    let mut record = Record::default();
    let load = Load::start(&pair.b, &record, 0..500);
    let one_way = |link: &Link| link.cut_from(Side::A);
    let cuts: [(fn(&Link), _); 3] =
        [(Link::cut, [false, true]), (Link::cut_lan, [true, false]), (one_way, [false, true])];
    for (cut, up) in cuts {
        wait_for_paths(&pair, [true, true]);
        cut(pair.link());
        wait_for_paths(&pair, up);
        load.assert_advancing();
        pair.wait_for("connected");
        pair.link().heal();
    }
    wait_for_paths(&pair, [true, true]);
    load.finish(&mut record);
    pair.assert_level(&record);
    pair
}

#[test]
fn set_gives_a_running_pair_its_second_path() {
    let pair = depot().cuttable().config("patience = '0s'\nlink_timeout = '5m'").start();
    pair.link().add_lan();
    let [at_a, at_b] =
        [0, 1].map(|at| format!("['{}:7788', '{}:7788']", Link::HOSTS[at], Link::LAN_HOSTS[at]));
    let mut record = Record::default();
    let load = Load::start(&pair.a, &record, 0..100);
    set(&pair.a, &[&format!("listen={at_a}"), &format!("peer={at_b}")]);
    set(&pair.b, &[&format!("listen={at_b}"), &format!("peer={at_a}")]);
    wait_for_paths(&pair, [true, true]);
    pair.link().cut();
    wait_for_paths(&pair, [false, true]);
    load.assert_advancing();
    load.finish(&mut record);
    pair.assert_level(&record);
}

#[test]
fn a_pair_with_two_paths_mirrors_on_through_a_cut_of_either_and_returns_to_the_first() {
    let pair = sell_through_a_cut_of_either_path(patient_pair());
    assert_eq!(pair.nodes().map(|node| node.count("separations_total")), [0, 0]);
}

/// On a starved machine it may leave before the other path has taken over, so the benchmark counts its splits.
#[test]
fn an_impatient_writer_with_two_paths_loses_nothing_through_a_cut_of_either() {
    sell_through_a_cut_of_either_path(
        depot().two_paths().config("peer_patience = '250ms'").start(),
    );
}

#[test]
fn a_pair_that_starts_without_its_first_path_says_so_until_that_is_mended() {
    let pair = depot().two_paths().http().init();
    pair.link().cut();
    pair.start();
    pair.wait_for("connected");
    for (node, far) in [(&pair.a, Link::HOSTS[1]), (&pair.b, Link::HOSTS[0])] {
        let status = wait_for_problem(node, &format!("the path to {far}:7788 is down"));
        assert_mentions(&status["findings"].to_string(), "path_down");
        assert_mentions(&node.run("status", &[]).ok(), &format!("{far}:7788, down"));
        assert_mentions(&http_get(node, "/metrics"), r#"path="1"} 0"#);
    }
    pair.link().heal();
    wait_for_paths(&pair, [true, true]);
    for node in pair.nodes() {
        node.wait_until("no warning", PATIENCE, |it| {
            !it["findings"].to_string().contains("PATH_DOWN")
        });
    }
}

#[test]
fn nodes_that_list_their_paths_in_different_orders_still_use_both() {
    let pair = patient_pair();
    pair.b.stop();
    let (fibre, lan) = (Link::HOSTS[0], Link::LAN_HOSTS[0]);
    pair.b.configure(&format!("listen = '0.0.0.0:7788'\npeer = ['{lan}:7788', '{fibre}:7788']"));
    pair.b.start();
    let wait_for = |up: [bool; 2]| {
        for (node, up) in [(&pair.a, up), (&pair.b, [up[1], up[0]])] {
            node.wait_until("its paths", PATIENCE, |it| {
                (0..2).all(|at| it["paths"][at]["up"] == up[at])
            });
        }
    };
    wait_for([true, true]);
    pair.link().cut();
    wait_for([false, true]);
    pair.assert_level(&Record::written(&pair.a, 0..100));
}

#[test]
fn a_pair_that_loses_both_paths_separates_and_meets_again_by_either() {
    let pair = depot().two_paths().start();
    let mut record = Record::written(&pair.a, 0..100);
    for leave_cut in [Link::cut, Link::cut_lan] {
        pair.link().cut_with_lan();
        pair.wait_for("separated");
        record.write(&pair.a, 50..150);
        leave_cut(pair.link());
        pair.assert_level(&record);
    }
}

#[test]
fn init_takes_several_paths_and_refuses_lists_that_cannot_work() {
    let pair = depot().init();
    let init = |addresses: &str| {
        pair.a.wipe();
        let mut command = pair.a.twinvol("init");
        command.args("--volume depot --node a --size 1GiB --nbd 127.0.0.1:9".split(' '));
        run(command.args(addresses.split(' ')))
    };
    let five = (1..=5).map(|port| format!(" --peer b:{port}")).collect::<String>();
    for (addresses, reason) in [
        ("--listen a:1 --peer b:1 --peer b:1", "b:1 is given twice"),
        ("--listen a:1 --listen b:2 --peer b:1 --peer b:2", "listen and peer are both b:2"),
        ("--listen 127.0.0.1:1 --listen 0.0.0.0:1 --peer b:1", "listens on every address already"),
        ("--listen a:1 --peer b:1,c:1", "is not host:port"),
        (&format!("--listen a:1{five}"), "between 1 and 4 addresses"),
    ] {
        assert_mentions(&init(addresses).stderr, reason);
        assert!(!pair.a.settings.dir.join("twinvol.toml").exists());
        init("--listen a:1 --peer b:1 --peer c:1").ok();
    }
    let written = std::fs::read_to_string(pair.a.config_file()).unwrap();
    assert_mentions(&written, "listen = \"a:1\"\npeer = [\"b:1\", \"c:1\"]");
    for (value, reason) in
        [("[]", "between 1 and 4"), ("7788", "or a list like"), ("'b:1, c:1'", "list several")]
    {
        pair.a.configure(&format!("peer = {value}"));
        assert_mentions(&pair.a.run("trust", &[pair.key(Side::B)]).refused(), reason);
    }
}

twinvol_rig::twins! {
    nodes_that_list_their_paths_in_different_orders_still_use_both,
}
