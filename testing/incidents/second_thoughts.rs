//! A `resolve` that is still waiting for the replicas can be withdrawn.

use std::process::Stdio;

use twinvol_rig::{Node, PATIENCE, Pair, Process, wait_until};

use crate::support::*;

/// Starts a `resolve` for `a` on this node, as from a terminal, and returns once the node has it.
fn waiting_resolve(on: &Node) -> Process {
    // A test that runs in the background would pass on its deafness to Ctrl-C.
    let mut command = on.command("env");
    command.args(["--default-signal=INT", BINARY, "resolve", text(&on.settings.dir)]);
    command.args(["--winner", "a", "--yes"]).stdout(Stdio::null()).stderr(Stdio::null());
    let asked = on.log().matches("asks to").count();
    let mut waiting = Process::spawn(command);
    wait_until("it has asked", || on.log().matches("asks to").count() > asked);
    assert_eq!(waiting.exit_status(), None);
    waiting
}

/// The `resolve` is asked of each node in turn, and `withdraw` gets that node and the command.
fn nothing_is_decided_after(withdraw: impl Fn(&Pair, &Node, &Process)) {
    let pair = Servers::start(depot().config("peer_search = '100ms'"));
    pair.separate();
    let (on_a, on_b) = (Record::written(&pair.a, 0..1000), Record::written(&pair.b, 500..1500));
    // A `resolve` is refused while the resync is paused, so it only crawls.
    pair.limit_resync(&["--limit", "256KiB"]);
    pair.rejoin("diverged");
    for node in pair.nodes() {
        let mut waiting = waiting_resolve(node);
        withdraw(&pair, node, &waiting);
        assert!(!waiting.wait(PATIENCE).expect("the resolve ends").success());
    }

    pair.limit_resync(&["--limit", "1GiB"]);
    wait_until("nothing is left to fetch", || {
        pair.nodes().iter().all(|node| node.count("missing_blocks") == 0)
    });
    wait_for_rest(&pair.b);
    assert_eq!(pair.nodes().map(Node::state), ["diverged"; 2]);
    on_b.assert_on(&pair.b);
    // So the opposite decision is still open.
    resolve(&pair.a, "b", &["--disconnect-clients"]).ok();
    pair.assert_level(&on_b);
    on_a.assert_in(&mut open_copy(&pair.b, &copy_of(&pair.b, "a")), "the copy");
    pair.a.run("resolve", &["--withdraw"]).refused();
}

#[test]
fn a_waiting_resolve_is_withdrawn_on_the_node_that_was_asked() {
    nothing_is_decided_after(|_, asked, _| drop(asked.run("resolve", &["--withdraw"]).ok()));
}

#[test]
fn a_waiting_resolve_is_withdrawn_on_the_other_node() {
    nothing_is_decided_after(|pair, asked, _| {
        let other = pair.nodes().into_iter().find(|node| !std::ptr::eq(*node, asked)).unwrap();
        other.run("resolve", &["--withdraw"]).ok();
    });
}

#[test]
fn a_waiting_resolve_is_withdrawn_by_ctrl_c() {
    nothing_is_decided_after(|_, asked, waiting| {
        tool("sh", &["-c", &format!("kill -INT {}", waiting.id())]);
        wait_until("the node has noticed", || asked.log().contains("withdr"));
    });
}

/// A package has been installed, and the daemon has not been restarted. That one knows
/// `resolve_exactly` from the admin API, and would carry it out although its caller has gone.
#[test]
fn resolve_asks_nothing_that_an_older_daemon_would_take_and_not_withdraw() {
    use std::io::{BufRead, BufReader, Write};

    let pair = depot().init();
    let daemon =
        std::os::unix::net::UnixListener::bind(pair.a.settings.dir.join("control")).unwrap();
    let plan = r#"{"plan":{"divergence":[7,8],"winner":"a","loser":"b","losers_clients":0,"to_loser_blocks":2,"to_winner_blocks":3,"copy_blocks":4}}"#;
    let queries = std::thread::spawn(move || {
        [plan, r#"{"error":"the daemon did not understand"}"#].map(|answer| {
            let (socket, mut query) = (daemon.accept().unwrap().0, String::new());
            BufReader::new(&socket).read_line(&mut query).unwrap();
            writeln!(&socket, "{answer}").unwrap();
            query
        })
    });
    assert_mentions(&resolve(&pair.a, "a", &[]).refused(), "did not understand");
    let [_, decision] = queries.join().unwrap();
    assert!(decision.contains("[7,8]") && !decision.contains("resolve_exactly"), "{decision}");
}
