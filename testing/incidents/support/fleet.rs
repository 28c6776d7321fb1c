//! An operator's machine, with a key and an inventory of pairs on loopback.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use twinvol_rig::{Builder, Output, Pair, run, tied_command, unused_address};

use super::{BINARY, text};

pub(crate) struct Fleet {
    /// Stands for `~/.config`.
    config: TempDir,
    /// The public key of `kim`, whom every enlisted node lets decide.
    pub(crate) key: String,
}

impl Fleet {
    pub(crate) fn new() -> Fleet {
        let config = TempDir::with_prefix("twinvol-fleet-").unwrap();
        let mut fleet = Fleet { config, key: String::new() };
        fleet.key = fleet.run(&["keygen"]).ok().trim().to_owned();
        fleet
    }

    /// Starts a pair with the admin API, and adds it to the inventory.
    pub(crate) fn enlist(&self, name: &str, builder: Builder) -> Pair {
        let pair = builder.config("peer_search = '0s'").init();
        self.enlist_stopped(name, &pair);
        pair
    }

    /// The same for a pair that exists already, and is stopped.
    pub(crate) fn enlist_stopped(&self, name: &str, pair: &Pair) {
        for node in pair.nodes() {
            let dir = text(&node.settings.dir);
            // The nodes of a pair that can be cut reach each other only by their link.
            let link = node.settings.namespace.as_ref().and(node.settings.listen.split_once(':'));
            let admin =
                link.map_or(unused_address().to_string(), |(host, _)| format!("{host}:7789"));
            node.configure(&format!("admin = '{admin}'"));
            run(tied_command(BINARY).args(["operator", "add", dir, "kim", &self.key])).ok();
            self.append(&self.run(&["line", dir, "--pair", name]).ok());
        }
        pair.start();
        pair.wait_for("connected");
    }

    pub(crate) fn file(&self, name: &str) -> PathBuf {
        self.config.path().join("twinvol").join(name)
    }

    pub(crate) fn append(&self, lines: &str) {
        let file = File::options().create(true).append(true).open(self.file("inventory"));
        writeln!(file.unwrap(), "{}", lines.trim_end()).unwrap();
    }

    /// The admin address of a pair's first node.
    pub(crate) fn address(&self, pair: &str) -> String {
        let inventory = fs::read_to_string(self.file("inventory")).unwrap();
        let line = inventory.lines().find(|line| line.starts_with(pair)).unwrap();
        line.split(' ').nth(1).unwrap().to_owned()
    }

    /// Makes another key. Returns its file and its public half.
    pub(crate) fn keygen(&self, name: &str) -> (String, String) {
        let file = text(&self.file(name)).to_owned();
        let public = self.run(&["keygen", "--key", &file]).ok().trim().to_owned();
        (file, public)
    }

    /// Any program, run as the operator.
    pub(crate) fn command(&self, program: &str) -> Command {
        let mut command = tied_command(program);
        command.env("XDG_CONFIG_HOME", self.config.path());
        command
    }

    pub(crate) fn run(&self, arguments: &[&str]) -> Output {
        run(self.command(BINARY).arg("fleet").args(arguments))
    }

    /// On that node's network.
    pub(crate) fn run_beside(&self, node: &twinvol_rig::Node, arguments: &[&str]) -> Output {
        let mut command = node.command(BINARY);
        run(command.env("XDG_CONFIG_HOME", self.config.path()).arg("fleet").args(arguments))
    }

    /// The exit status and the result, with time enough for a busy machine.
    #[track_caller]
    pub(crate) fn json(&self, arguments: &[&str]) -> (i32, Value) {
        let output = self.run(&[arguments, &["--json", "--timeout", "30s"]].concat());
        let value = serde_json::from_str(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        (output.code.unwrap(), value)
    }
}
