//! A daemon as 0.1.0 would have answered the command line: it names no flaw of a backup.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::{fs, thread};

use serde_json::Value;
use twinvol_rig::{Node, Settings};

/// The same node in another directory, whose control socket answers in that way.
pub(crate) fn as_first_release(node: &Node) -> Node {
    let (dir, real) = (node.settings.dir.with_extension("old"), node.settings.dir.join("control"));
    fs::create_dir(&dir).unwrap();
    fs::copy(node.config_file(), dir.join("twinvol.toml")).unwrap();
    let listener = UnixListener::bind(dir.join("control")).unwrap();
    thread::spawn(move || {
        for (caller, daemon) in listener.incoming().map(|it| (it, UnixStream::connect(&real))) {
            thread::spawn(|| relay(&caller?, &daemon?));
        }
    });
    Node::new(Settings { dir, ..node.settings.clone() })
}

fn relay(mut caller: &UnixStream, mut daemon: &UnixStream) -> io::Result<u64> {
    let (mut query, mut first) = (String::new(), String::new());
    BufReader::new(caller).read_line(&mut query)?;
    daemon.write_all(query.as_bytes())?;
    let mut answers = BufReader::new(daemon);
    answers.read_line(&mut first)?;
    let mut first: Value = serde_json::from_str(&first)?;
    if let Some(status) = first.get_mut("status") {
        (status["version"], status["backup_flaw"]) = ("0.1.0".into(), Value::Null);
    }
    if first.get("flawed").is_none() {
        writeln!(caller, "{first}")?;
    }
    io::copy(&mut answers, &mut caller)
}
