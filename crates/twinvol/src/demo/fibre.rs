//! A link that can be cut without a firewall: a TCP relay that goes silent.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::thread;

use socket2::{SockFilter, Socket};

/// The socket filter `ret #0`.
const DROP_ALL: [SockFilter; 1] = [SockFilter::new(6, 0, 0, 0)];

/// While cut it passes on nothing, not even the end of a connection, and acknowledges nothing, just like
/// a dug-up cable. Its threads end with the process.
#[derive(Clone, Default)]
pub(super) struct Fibre {
    state: Arc<Mutex<State>>,
    changed: Arc<Condvar>,
}

#[derive(Default)]
struct State {
    is_cut: bool,
    sockets: Vec<Weak<Socket>>,
}

/// Where the kernel refuses a filter, a cut passes for a peer that hangs, and takes longer to notice.
fn set_deaf(socket: &Socket, is_deaf: bool) {
    let _ = if is_deaf { socket.attach_filter(&DROP_ALL) } else { socket.detach_filter() };
}

impl Fibre {
    pub(super) fn set_cut(&self, is_cut: bool) {
        let mut state = self.state();
        state.is_cut = is_cut;
        state.sockets.iter().filter_map(Weak::upgrade).for_each(|it| set_deaf(&it, is_cut));
        self.changed.notify_all();
    }

    /// Returns an address that leads to `far_end` through this fibre.
    pub(super) fn lead_to(&self, far_end: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let (address, fibre) = (listener.local_addr()?, self.clone());
        let listener = self.adopt(listener.into());
        thread::spawn(move || {
            for (near, _) in std::iter::repeat_with(|| listener.accept()).flatten() {
                let (near, fibre) = (fibre.adopt(near), fibre.clone());
                // A connection that fails is simply closed, and the daemon dials again.
                thread::spawn(move || fibre.relay(&near, far_end));
            }
        });
        Ok(address)
    }

    fn adopt(&self, socket: Socket) -> Arc<Socket> {
        let (socket, mut state) = (Arc::new(socket), self.state());
        set_deaf(&socket, state.is_cut);
        state.sockets.retain(|it| it.strong_count() > 0);
        state.sockets.push(Arc::downgrade(&socket));
        socket
    }

    fn relay(&self, near: &Socket, far_end: SocketAddr) -> io::Result<()> {
        self.wait_until_whole();
        let far = &*self.adopt(TcpStream::connect(far_end)?.into());
        near.set_tcp_nodelay(true)?;
        far.set_tcp_nodelay(true)?;
        thread::scope(|scope| {
            scope.spawn(|| self.carry(near, far));
            self.carry(far, near);
        });
        Ok(())
    }

    fn carry(&self, mut from: &Socket, mut to: &Socket) {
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
        drop(self.changed.wait_while(self.state(), |state| state.is_cut));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while holding this lock")
    }
}
