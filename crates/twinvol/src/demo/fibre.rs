//! A link that can be cut without a firewall: a TCP relay that goes silent.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;

/// While cut it passes on nothing, not even the end of a connection, just like a dug-up cable.
/// Its threads end with the process.
#[derive(Clone, Default)]
pub(super) struct Fibre {
    cut: Arc<Mutex<bool>>,
    changed: Arc<Condvar>,
}

impl Fibre {
    pub(super) fn set_cut(&self, cut: bool) {
        *self.cut.lock().expect("nothing panics while holding this lock") = cut;
        self.changed.notify_all();
    }

    /// Returns an address that leads to `far_end` through this fibre.
    pub(super) fn lead_to(&self, far_end: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?;
        let fibre = self.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let fibre = fibre.clone();
                // A connection that fails is simply closed, and the daemon dials again.
                thread::spawn(move || fibre.relay(&near, far_end));
            }
        });
        Ok(address)
    }

    fn relay(&self, near: &TcpStream, far_end: SocketAddr) -> io::Result<()> {
        self.wait_until_whole();
        let far = &TcpStream::connect(far_end)?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        thread::scope(|scope| {
            scope.spawn(|| self.carry(near, far));
            self.carry(far, near);
        });
        Ok(())
    }

    fn carry(&self, mut from: &TcpStream, mut to: &TcpStream) {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            self.wait_until_whole();
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                let _ = to.shutdown(Shutdown::Both);
                return;
            }
        }
    }

    fn wait_until_whole(&self) {
        let cut = self.cut.lock().expect("nothing panics while holding this lock");
        drop(self.changed.wait_while(cut, |cut| *cut));
    }
}
