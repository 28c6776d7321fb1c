//! Watches or fails a running node's system calls on one file.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Child;

use twinvol_rig::{Node, tied_command, wait_until};

pub(crate) struct Tracer {
    strace: Child,
    log: PathBuf,
}

impl Tracer {
    /// `expression` is one of strace's, such as `inject=fdatasync:error=EIO`.
    pub(crate) fn attach(node: &Node, file: &Path, expression: &str) -> Tracer {
        let log = node.settings.dir.with_extension("strace");
        let mut strace = tied_command("strace");
        strace
            .args(["-f", "-p", &node.pid().unwrap().to_string(), "-e", expression, "-P"])
            .arg(file);
        let strace = strace.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
        let tracer = Tracer { strace, log };
        wait_until("strace is attached", || tracer.count("attached") > 0);
        tracer
    }

    /// How often its output has said that.
    pub(crate) fn count(&self, word: &str) -> usize {
        fs::read_to_string(&self.log).unwrap().matches(word).count()
    }
}

impl Drop for Tracer {
    fn drop(&mut self) {
        let _it_ends_with_its_node = self.strace.kill().and_then(|()| self.strace.wait());
    }
}
