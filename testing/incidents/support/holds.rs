//! What a node says about who may write, and about its health.

use std::collections::BTreeSet;

use serde_json::Value;
use twinvol_rig::nbd::{self, Request, errno};
use twinvol_rig::{Node, PATIENCE};

use super::BLOCK;

/// This process may not change the volume through `node` in any way. Returns the reason.
#[track_caller]
pub(crate) fn assert_held(node: &Node) -> String {
    let reason = match node.connect(&node.uri(), PATIENCE).map(drop) {
        Err(nbd::Error::Refused { message, .. }) => message,
        other => panic!("{} did not refuse the opening: {other:?}", node.settings.name),
    };
    let (mut client, offset) = (node.reader(), 100 * BLOCK);
    let changes = [
        Request::Write { offset, data: &[0xee; 4096], fua: false },
        Request::Write { offset, data: b"part of a block", fua: true },
        Request::Trim { offset, length: 4096 },
        Request::WriteZeroes { offset, length: 4096 },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let errno = client.call(change).err().and_then(|error| error.errno());
        assert_eq!(errno, Some(errno::EPERM), "change {index} on {}", node.settings.name);
    }
    client.read(offset, 4096).expect("a refused writer may still read");
    reason
}

/// The names of the nodes that hold the volume, `node`'s own first.
#[track_caller]
pub(crate) fn wait_for_holders(node: &Node, holders: &[&str]) {
    let what = format!("the holders are {holders:?}");
    node.wait_until(&what, PATIENCE, |status| status["holders"] == Value::from(holders));
}

/// Each with its node, its name, and whether it holds the volume.
#[track_caller]
pub(crate) fn wait_for_clients(node: &Node, clients: &[(&str, &str, bool)]) {
    node.wait_until(&format!("the clients are {clients:?}"), PATIENCE, |status| {
        let listed = status["client_list"].as_array().unwrap().iter().map(|client| {
            let field = |name: &str| client[name].as_str().unwrap();
            (field("node"), field("name"), client["holds"] == true)
        });
        BTreeSet::from_iter(listed) == BTreeSet::from_iter(clients.iter().copied())
    });
}

/// Waits for this finding, which must make `health` exit as critical.
#[track_caller]
pub(crate) fn assert_critical(node: &Node, finding: &str) {
    node.wait_until(finding, PATIENCE, |status| {
        status["findings"].as_array().unwrap().iter().any(|found| found["id"] == finding)
    });
    let health = node.run("health", &[]);
    assert_eq!(health.code, Some(2), "{health:?}");
}
