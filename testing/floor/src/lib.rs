//! The *floor*: the least that a durable mirror can do. It shares no code with twinvol.
//!
//! Each node is one thread that never sleeps. It takes NBD writes of up to 1 MiB, hashes them, encrypts
//! them for its peer, and appends them to a pre-written file with `RWF_DSYNC`. It replies once both nodes
//! have done that. There is no map on disk, sweep or recovery, and reads are right until the log wraps.

mod link;
mod log;
mod memory;
mod node;
mod socket;

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use self::log::Log;
use self::node::Node;

const BLOCK_BYTES: usize = 4096;

/// A node's files, both of which have been written in full.
#[derive(Clone)]
pub struct Files {
    pub log: PathBuf,
    /// If there is one, each commit is followed by a durable write of 4 KiB there.
    pub memo: Option<PathBuf>,
}

/// Runs until it is dropped.
pub struct Floor {
    /// Of the leader's NBD server.
    pub address: SocketAddr,
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Floor {
    /// Without a follower, the leader is alone.
    pub fn start(leader: &Files, follower: Option<&Files>) -> io::Result<Floor> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let (address, mut nodes, mut link) = (listener.local_addr()?, Vec::new(), None);
        if let Some(files) = follower {
            link = Some(TcpStream::connect(address)?);
            nodes.push(Node::new(Log::open(files)?, None, Some(listener.accept()?.0))?);
        }
        nodes.push(Node::new(Log::open(leader)?, Some(listener), link)?);
        Ok(Floor::run(address, nodes))
    }

    /// One node of a pair on two machines. The follower comes first, and its `listener` is for the leader.
    pub fn start_one(
        files: &Files,
        listener: TcpListener,
        follower: Option<SocketAddr>,
    ) -> io::Result<Floor> {
        let (address, log) = (listener.local_addr()?, Log::open(files)?);
        let node = match follower {
            Some(follower) => Node::new(log, Some(listener), Some(TcpStream::connect(follower)?))?,
            None => Node::new(log, None, Some(listener.accept()?.0))?,
        };
        Ok(Floor::run(address, vec![node]))
    }

    fn run(address: SocketAddr, nodes: Vec<Node>) -> Floor {
        let stop = Arc::new(AtomicBool::new(false));
        let spawn = |mut node: Node| {
            let stop = stop.clone();
            thread::spawn(move || {
                while !stop.load(Ordering::Relaxed) {
                    node.turn().expect("the floor's files and sockets work");
                }
            })
        };
        let threads = nodes.into_iter().map(spawn).collect();
        Floor { address, stop, threads }
    }
}

impl Drop for Floor {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
