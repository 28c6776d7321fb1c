//! Two nodes that trust each other, and the link between them.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU16, Ordering};

use tempfile::TempDir;

use crate::nbd::Address;
use crate::process::wait_until_stopped;
use crate::{Link, Node, Settings};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Side {
    A,
    B,
}

impl Side {
    pub const BOTH: [Side; 2] = [Side::A, Side::B];

    pub fn other(self) -> Side {
        Side::BOTH[1 - self.index()]
    }

    pub fn index(self) -> usize {
        self as usize
    }

    /// The node's name, as `resolve --winner` takes it.
    pub fn name(self) -> &'static str {
        ["a", "b"][self.index()]
    }
}

#[derive(Clone, Debug)]
pub struct Builder {
    binary: PathBuf,
    size_bytes: u64,
    cuttable: bool,
    has_lan: bool,
    nbd_over_tcp: bool,
    http: bool,
    dirs: [Option<PathBuf>; 2],
    config: Vec<String>,
}

impl Builder {
    /// The default is 1 GiB.
    pub fn size_bytes(self, size_bytes: u64) -> Builder {
        Builder { size_bytes, ..self }
    }

    /// Puts each node in a network namespace, so that the pair has a [`Link`]. Needs root.
    /// Without this the nodes talk over loopback.
    pub fn cuttable(self) -> Builder {
        Builder { cuttable: true, ..self }
    }

    /// Cuttable, with a LAN as its second path.
    pub fn two_paths(self) -> Builder {
        Builder { has_lan: true, ..self.cuttable() }
    }

    /// Serves NBD on each node's loopback instead of a Unix socket.
    pub fn nbd_over_tcp(self) -> Builder {
        Builder { nbd_over_tcp: true, ..self }
    }

    pub fn http(self) -> Builder {
        Builder { http: true, ..self }
    }

    /// Puts a node's directory on a disk of the caller's, who also removes it.
    pub fn dir(mut self, side: Side, dir: impl Into<PathBuf>) -> Builder {
        self.dirs[side.index()] = Some(dir.into());
        self
    }

    /// Merges TOML into both nodes' configuration.
    pub fn config(mut self, toml: &str) -> Builder {
        self.config.push(toml.to_owned());
        self
    }

    /// A running, connected pair.
    #[track_caller]
    pub fn start(self) -> Pair {
        let pair = self.init();
        pair.start();
        pair.wait_for("connected");
        pair
    }

    /// Two initialised nodes that trust each other, not yet started.
    #[track_caller]
    pub fn init(self) -> Pair {
        let scratch = TempDir::with_prefix("twinvol-").expect("$TMPDIR is writable");
        let link = self.cuttable.then(Link::new);
        let listen = match link {
            Some(_) => Link::HOSTS.map(|host| format!("{host}:7788")),
            None => [unused_address(), unused_address()],
        };
        let [a, b] = Side::BOTH.map(|side| {
            let file = |suffix| scratch.path().join(format!("{}{suffix}", side.name()));
            Node::new(Settings {
                binary: self.binary.clone(),
                dir: self.dirs[side.index()].clone().unwrap_or_else(|| file("")),
                log: file(".log"),
                volume: "depot".to_owned(),
                name: side.name().to_owned(),
                size_bytes: self.size_bytes,
                listen: listen[side.index()].clone(),
                peer: listen[side.other().index()].clone(),
                nbd: match self.nbd_over_tcp {
                    true => Address::Tcp(unused_address()),
                    false => Address::Unix(file(".nbd")),
                },
                http: self.http.then(unused_address),
                config: self.config.clone(),
                namespace: link.as_ref().map(|link| link.namespace(side).clone()),
            })
        });
        let keys = [a.init(), b.init()];
        if let Some(link) = link.as_ref().filter(|_| self.has_lan) {
            link.add_lan();
            let [at_a, at_b] =
                [0, 1].map(|at| format!("['{}', '{}:7788']", listen[at], Link::LAN_HOSTS[at]));
            a.configure(&format!("listen = {at_a}\npeer = {at_b}"));
            b.configure(&format!("listen = {at_b}\npeer = {at_a}"));
        }
        a.trust(&keys[1]);
        b.trust(&keys[0]);
        Pair { a, b, keys, link, scratch }
    }
}

/// A loopback `HOST:PORT` that nothing else will use.
///
/// Each process owns the loopback address that spells its id (22 bits at most), and hands out its
/// ports from below the range that the kernel picks from. So no port is ever raced for.
pub fn unused_address() -> String {
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    let host = Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 0).to_bits() + std::process::id());
    format!("{host}:{}", 20_000 + TAKEN.fetch_add(1, Ordering::Relaxed) % 12_000)
}

/// Dropping it kills the daemons and removes their files. In a panic the logs are shown and kept.
#[derive(Debug)]
pub struct Pair {
    pub a: Node,
    pub b: Node,
    keys: [String; 2],
    link: Option<Link>,
    scratch: TempDir,
}

impl Pair {
    pub fn builder(binary: impl Into<PathBuf>) -> Builder {
        Builder {
            binary: binary.into(),
            size_bytes: 1 << 30,
            cuttable: false,
            has_lan: false,
            nbd_over_tcp: false,
            http: false,
            dirs: [None, None],
            config: Vec::new(),
        }
    }

    pub fn node(&self, side: Side) -> &Node {
        self.nodes()[side.index()]
    }

    pub fn nodes(&self) -> [&Node; 2] {
        [&self.a, &self.b]
    }

    #[track_caller]
    pub fn link(&self) -> &Link {
        self.link.as_ref().expect("only a cuttable pair has a link to play with")
    }

    /// The public key that `init` printed.
    pub fn key(&self, side: Side) -> &str {
        &self.keys[side.index()]
    }

    /// A directory for the caller's own files, removed with the pair.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    /// Starts both daemons together, and waits until both answer.
    #[track_caller]
    pub fn start(&self) {
        self.start_with(&[]);
    }

    /// The same, with these variables in a's environment.
    #[track_caller]
    pub fn start_with(&self, environment: &[(&str, PathBuf)]) {
        self.a.spawn_with(environment);
        self.b.start();
        self.a.wait_until("an answer", crate::PATIENCE, |_| true);
    }

    /// Freezes both daemons at one moment, so that neither finishes its work without the other.
    #[track_caller]
    pub fn pause(&self) {
        let signalled = self.nodes().map(Node::begin_pause);
        for pid in signalled {
            assert!(wait_until_stopped(pid.expect("both daemons run")), "a daemon did not stop");
        }
    }

    /// Waits until each node has reported `state`.
    #[track_caller]
    pub fn wait_for(&self, state: &str) {
        self.a.wait_for(state);
        self.b.wait_for(state);
    }

    /// Cuts the link, and waits until both nodes have noticed.
    #[track_caller]
    pub fn separate(&self) {
        self.link().cut();
        self.wait_for("separated");
    }

    /// Gives a node an empty disk and a new key, and has the two trust each other. Leaves it
    /// stopped.
    #[track_caller]
    pub fn replace_disk(&mut self, side: Side) {
        let node = self.node(side);
        node.kill();
        node.wipe();
        let key = node.init();
        node.trust(&self.keys[side.other().index()]);
        self.node(side.other()).trust(&key);
        self.keys[side.index()] = key;
    }

    /// Copies both logs to a directory that outlives the pair.
    fn keep_logs(&self) -> std::io::Result<PathBuf> {
        let place =
            std::env::var_os("TWINVOL_KEEP_LOGS_IN").map_or_else(std::env::temp_dir, PathBuf::from);
        let dir = TempDir::with_prefix_in("twinvol-logs-", place)?.keep();
        for node in self.nodes() {
            std::fs::write(dir.join(format!("{}.log", node.settings.name)), node.log())?;
        }
        Ok(dir)
    }

    fn show_logs(&self) {
        for node in self.nodes() {
            let Settings { name, .. } = &node.settings;
            eprintln!("---- {name}'s log ends (exit: {:?})", node.exit_status());
            eprintln!("{}", node.log_tail(40));
        }
        if let Ok(dir) = self.keep_logs() {
            eprintln!("---- the whole logs are in {}", dir.display());
        }
    }
}

impl Drop for Pair {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.show_logs();
        }
        self.nodes().into_iter().for_each(Node::retire);
    }
}
