//! The demo checks its own claims, so running it to the end is the test.

use std::fs::{self, File};

use twinvol_rig::nbd::Client;
use twinvol_rig::{PATIENCE, Process, tied_command, wait_until};

use crate::support::*;

#[test]
fn the_demo_tells_its_story_keeps_the_pair_running_and_cleans_up() {
    wait_for_turn();
    let (temporary, output) =
        (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let mut command = tied_command(BINARY);
    command.args(["demo", "--keep"]).env("TMPDIR", temporary.path());
    command.stdout(File::create(&output).unwrap());
    let mut demo = Process::spawn(command);
    let story = || fs::read_to_string(&output).unwrap();
    wait_until("the story ends", || story().contains("Ctrl-C") || demo.exit_status().is_some());

    let story = story();
    let uris = Vec::from_iter(story.split_whitespace().filter_map(|word| word.parse().ok()));
    assert!(demo.exit_status().is_none() && uris.len() >= 2, "{story}");
    assert_mentions(&story, "is recovered");
    for uri in &uris {
        assert_eq!(Client::connect(uri, PATIENCE).unwrap().size_bytes(), 4 * TIB);
    }

    demo.terminate();
    assert!(demo.wait(PATIENCE).is_some_and(|status| status.success()));
    assert_eq!(fs::read_dir(temporary.path()).unwrap().count(), 0);
}
