//! A daemon of 0.2.0 that is killed while busy leaves a file in `/dev/shm` for its next start. The last
//! one's would stay until the machine restarts, and so would that of a directory which is wiped.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use crate::Node;

impl Node {
    /// Kills the daemon, and removes what this node has left outside its directory.
    pub fn retire(&self) {
        self.kill();
        let noted = fs::read_to_string(self.list_of_stamps()).unwrap_or_default();
        noted.lines().for_each(|path| drop(fs::remove_file(path)));
    }

    pub(crate) fn note_stamp(&self) {
        if let Some(stamp) = self.pid().and_then(open_stamp) {
            let list = File::options().create(true).append(true).open(self.list_of_stamps());
            let _or_it_stays = list.and_then(|mut list| writeln!(list, "{}", stamp.display()));
        }
    }

    fn list_of_stamps(&self) -> PathBuf {
        self.settings.log.with_extension("stamps")
    }
}

/// The node's directory names it too, but that disk may hang.
fn open_stamp(pid: u32) -> Option<PathBuf> {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten().map(|it| it.path());
    let memo = threads.find(|it| fs::read(it.join("comm")).is_ok_and(|name| name == b"memo\n"))?;
    let open = fs::read_dir(memo.join("fd")).ok()?.flatten();
    open.filter_map(|it| fs::read_link(it.path()).ok())
        .find(|path| path.to_string_lossy().contains("/twinvol-stamp-"))
}
