//! One node is upgraded to a version with another link protocol.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::TempDir;
use twinvol_rig::{Node, Settings};

use crate::support::*;

/// This very build, but for the name of its protocol.
fn write_other_version(to: &Path) {
    tool("strip", &["-o", text(to), BINARY]);
    let mut binary = fs::read(to).unwrap();
    // The compiler may have split the name after its first eight bytes, so the version is out of
    // reach. Whatever else begins like it is a path or a message.
    for at in 0..binary.len() {
        if binary[at..].starts_with(b"twinvol/") {
            binary[at] = b'T';
        }
    }
    // A file that this process had open for writing could be busy in another test's child.
    let draft = to.with_extension("draft");
    fs::write(&draft, binary).unwrap();
    tool("cp", &[text(&draft), text(to)]);
    fs::set_permissions(to, fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn nodes_with_different_protocols_stay_apart_say_why_and_level_once_both_are_upgraded() {
    let pair = depot().start();
    let scratch = TempDir::with_prefix("twinvol-upgrade-").unwrap();
    let binary = scratch.path().join("twinvol");
    write_other_version(&binary);
    let [new_a, new_b] = pair
        .nodes()
        .map(|old| Node::new(Settings { binary: binary.clone(), ..old.settings.clone() }));
    let mut client = pair.a.client();
    client.write(0, b"before").unwrap();

    pair.b.stop();
    new_b.start();
    for node in [&pair.a, &new_b] {
        let status = wait_for_problem(node, "upgrade and restart the older node");
        assert_eq!(status["state"], "separated");
    }
    client.write(BLOCK, b"between").unwrap();
    assert_eq!(new_b.client().read(BLOCK, 7).unwrap(), [0; 7]);

    drop(client);
    pair.a.stop();
    new_a.start();
    for node in [&new_a, &new_b] {
        node.wait_for("connected");
        assert_eq!(node.client().read(0, 6).unwrap(), b"before");
        assert_eq!(node.client().read(BLOCK, 7).unwrap(), b"between");
    }
}
