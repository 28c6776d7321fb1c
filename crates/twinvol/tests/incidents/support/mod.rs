//! What the incidents share: a pair, a record of what it should hold, load, and special disks.

mod browser;
mod disks;
mod fleet;
mod load;
mod office;
mod record;
mod terminal;
mod turns;

use std::path::{Path, PathBuf};

use serde_json::Value;
use twinvol_rig::nbd::{Client, Uri};
use twinvol_rig::{Builder, Node, Output, PATIENCE, Pair, run, tied_command};

pub(crate) use browser::Browser;
pub(crate) use disks::{FaultyDisk, FuseFile, Mount, copy_part, partition};
pub(crate) use fleet::{Fleet, diverge_by_turns};
pub(crate) use load::Load;
pub(crate) use office::{Office, audit, sales_in, selling};
pub(crate) use record::Record;
pub(crate) use terminal::{on_a_terminal, on_a_terminal_after};
pub(crate) use turns::wait_for_turn;

pub(crate) const BINARY: &str = env!("CARGO_BIN_EXE_twinvol");
/// Plays the service's user.
pub(crate) const NOBODY: u32 = 65_534;
pub(crate) const BLOCK: u64 = 4096;
pub(crate) const MIB: u64 = 1 << 20;
pub(crate) const TIB: u64 = 1 << 40;

pub(crate) fn depot() -> Builder {
    wait_for_turn();
    // Or else one incident's load would slow the resync of another.
    Pair::builder(BINARY).config("machine_budget = 'off'")
}

/// Runs a program that must succeed, and returns what it printed.
#[track_caller]
pub(crate) fn tool(program: &str, arguments: &[&str]) -> String {
    run(tied_command(program).args(arguments)).ok()
}

/// Runs a Python script against `uri` in libnbd's shell, where `h` is the connection.
#[track_caller]
pub(crate) fn nbdsh(uri: &Uri, contexts: &[&str], script: &str) -> String {
    let connect = format!("for c in {contexts:?}: h.add_meta_context(c)\nh.connect_uri('{uri}')");
    // Debian's module is for Debian's Python, which need not be first on the path.
    tool("/usr/bin/python3", &["-m", "nbd", "-c", &connect, "-c", script])
}

pub(crate) fn text(path: &Path) -> &str {
    path.to_str().expect("temporary paths are UTF-8")
}

#[track_caller]
pub(crate) fn assert_mentions(text: &str, wanted: &str) {
    assert!(text.to_lowercase().contains(wanted), "expected {wanted:?} in:\n{text}");
}

/// Where the volume is kept, as opposed to the configuration and keys.
pub(crate) fn data_dir(node: &Node) -> PathBuf {
    node.settings.dir.join("data")
}

pub(crate) fn copy_dir(from: &Path, to: &Path) {
    let contents = format!("{}/.", text(from));
    tool("cp", &["--archive", "--sparse=always", &contents, text(to)]);
}

/// Waits until a node reports a problem that mentions `wanted`.
#[track_caller]
pub(crate) fn wait_for_problem(node: &Node, wanted: &str) -> Value {
    node.wait_until(&format!("a problem with {wanted:?}"), PATIENCE, |status| {
        status["problems"].to_string().to_lowercase().contains(wanted)
    })
}

/// Opens a copy, as listed by this node.
#[track_caller]
pub(crate) fn open_copy(node: &Node, copy: &Value) -> Client {
    node.connect(&copy_uri(copy), PATIENCE).expect("a listed copy can be opened")
}

#[track_caller]
pub(crate) fn copy_uri(copy: &Value) -> Uri {
    copy["uri"].as_str().expect("a copy has a URI").parse().expect("it is an NBD URI")
}

#[track_caller]
pub(crate) fn copy_id(copy: &Value) -> &str {
    copy["id"].as_str().expect("a copy has an id")
}

/// Runs `resolve` without a question.
pub(crate) fn resolve(on: &Node, winner: &str, options: &[&str]) -> Output {
    on.run("resolve", &[&["--winner", winner, "--yes"], options].concat())
}

/// Steps that most incidents have.
pub(crate) trait Incident {
    /// Cuts the link, and waits until both nodes have noticed.
    fn separate(&self);

    /// Heals the link, and waits until both nodes are in `state`.
    fn rejoin(&self, state: &str);

    /// Waits until the pair is level, and checks both nodes against the record and each other.
    fn assert_level(&self, record: &Record);

    /// Lets the resync run at this rate, or not at all.
    fn limit_resync(&self, option: &[&str]);

    /// Lets a paused resync move about a third of its blocks, and pauses it again.
    fn advance_resync(&self, target: &Node);

    /// The bytes that both nodes have sent for resyncs since they started.
    fn resync_bytes(&self) -> u64;
}

impl Incident for Pair {
    #[track_caller]
    fn separate(&self) {
        self.link().cut();
        self.wait_for("separated");
    }

    #[track_caller]
    fn rejoin(&self, state: &str) {
        self.link().heal();
        self.wait_for(state);
    }

    #[track_caller]
    fn assert_level(&self, record: &Record) {
        self.wait_for("connected");
        for node in self.nodes() {
            assert_eq!((node.count("changed_blocks"), node.count("missing_blocks")), (0, 0));
            record.assert_on(node);
        }
        self.a.run("verify", &[]).ok();
    }

    #[track_caller]
    fn limit_resync(&self, option: &[&str]) {
        for node in self.nodes().into_iter().filter(|node| node.is_running()) {
            node.run("resync", option).ok();
        }
    }

    #[track_caller]
    fn advance_resync(&self, target: &Node) {
        let missing = target.wait_for("resyncing")["missing_blocks"].as_u64().unwrap();
        // Five seconds for all of it leaves a slow machine time to pause before the end.
        self.limit_resync(&["--limit", &(missing * BLOCK / 5).to_string()]);
        target.wait_until("a third has moved", PATIENCE, |status| {
            status["missing_blocks"].as_u64().unwrap() <= missing * 2 / 3
        });
        self.limit_resync(PAUSE);
        assert!(target.count("missing_blocks") > 0, "the resync ignored its limit");
    }

    fn resync_bytes(&self) -> u64 {
        self.nodes().iter().map(|node| node.count("resync_bytes_sent_total")).sum()
    }
}

pub(crate) const PAUSE: &[&str] = &["--pause"];
pub(crate) const RESUME: &[&str] = &["--resume"];
