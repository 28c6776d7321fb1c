//! A connected socket on the event loop, with or without TLS.
//!
//! Readiness is edge-triggered, so it is remembered here. A caller may thus do a fair share of
//! work in one turn and come back for the rest.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use nix::libc;
use socket2::Socket;

use super::unless_blocked;

const MAX_SLICES: usize = 128;
const BOTH_WAYS: Interest = Interest::READABLE.add(Interest::WRITABLE);
const LENT: &str = "another thread has its cipher";

pub struct Stream {
    socket: Arc<Socket>,
    /// See [`Self::lend`].
    is_lent: bool,
    tls: Option<Box<rustls::Connection>>,
    readable: bool,
    writable: bool,
    /// Room for output causes an event.
    hears_of_room: bool,
    /// The end of the input has arrived, though perhaps behind data.
    input_ends: bool,
    hung_up: bool,
    sent_bytes: u64,
    received_bytes: u64,
}

impl Stream {
    /// The most that [`send`](Self::send) encrypts at a time.
    pub const MAX_ENCRYPTED_BYTES: usize = 512 << 10;

    /// The socket may still be connecting: nothing is tried before its first event.
    pub fn new(socket: Socket, registry: &Registry, token: Token) -> io::Result<Stream> {
        socket.set_nonblocking(true)?;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, BOTH_WAYS)?;
        Ok(Stream::on(socket.into()))
    }

    fn on(socket: Arc<Socket>) -> Stream {
        let (is_lent, tls, readable, writable, input_ends, hung_up, sent_bytes, received_bytes) =
            Default::default();
        Stream {
            socket,
            is_lent,
            tls,
            readable,
            writable,
            hears_of_room: true,
            input_ends,
            hung_up,
            sent_bytes,
            received_bytes,
        }
    }

    /// Takes the stream out, for another thread. What is left shows its socket, and may neither receive nor send.
    pub fn lend(&mut self) -> Stream {
        std::mem::replace(
            self,
            Stream { is_lent: true, writable: self.writable, ..Stream::on(self.socket.clone()) },
        )
    }

    /// From now on only its end causes an event.
    pub fn mute(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.reregister(&mut SourceFd(&self.socket.as_raw_fd()), token, Interest::PRIORITY)
    }

    /// The next events report all that it is ready for.
    pub fn unmute(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.reregister(&mut SourceFd(&self.socket.as_raw_fd()), token, BOTH_WAYS)
    }

    /// A Unix socket reports room whenever the other side has read something. So this is for after each
    /// [`Self::send`], and asks for that event only while the socket is full.
    pub fn await_room(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let is_wanted = !self.writable;
        if std::mem::replace(&mut self.hears_of_room, is_wanted) == is_wanted {
            return Ok(());
        }
        let interest = if is_wanted { BOTH_WAYS } else { Interest::READABLE };
        registry.reregister(&mut SourceFd(&self.socket.as_raw_fd()), token, interest)
    }

    pub fn start_tls(&mut self, tls: impl Into<rustls::Connection>) {
        let tls = self.tls.insert(Box::new(tls.into()));
        tls.set_buffer_limit(Some(Self::MAX_ENCRYPTED_BYTES));
    }

    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    pub fn tls(&self) -> Option<&rustls::Connection> {
        self.tls.as_deref()
    }

    pub fn note_readiness(&mut self, event: &Event) {
        self.hung_up |= event.is_write_closed() || event.is_error();
        self.input_ends |= event.is_read_closed() || self.hung_up;
        self.readable |= event.is_readable() || self.input_ends;
        self.writable |= event.is_writable() || self.hung_up;
    }

    /// A call has shown that the other side has closed, before any event did.
    pub fn note_hang_up(&mut self) {
        (self.hung_up, self.input_ends, self.readable) = (true, true, true);
    }

    /// Makes the next `receive` ask the kernel, whatever the last events said.
    pub fn assume_readable(&mut self) {
        self.readable = true;
    }

    /// For a caller that has asked the kernel in another way.
    pub fn assume_writable(&mut self, is_writable: bool) {
        self.writable = is_writable;
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    pub fn is_writable(&self) -> bool {
        self.writable
    }

    /// The other side will send nothing beyond what has already arrived.
    pub fn input_ends(&self) -> bool {
        self.input_ends
    }

    pub fn unread_bytes(&self) -> io::Result<usize> {
        Ok(usize::try_from(rustix::io::ioctl_fionread(&self.socket)?).unwrap_or(usize::MAX))
    }

    /// Both ways, since it was opened.
    pub fn moved_bytes(&self) -> u64 {
        self.sent_bytes + self.received_bytes
    }

    /// How much the socket has taken since it was opened.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// How much of that the other side's TCP has acknowledged. A reset acknowledges nothing.
    pub fn acknowledged_bytes(&self) -> io::Result<u64> {
        self.sent_bytes_less(libc::TIOCOUTQ)
    }

    /// How much of it has left this machine, at the most.
    pub fn transmitted_bytes(&self) -> io::Result<u64> {
        self.sent_bytes_less(libc::SIOCOUTQNSD as libc::Ioctl)
    }

    pub fn tcp_info(&self) -> io::Result<super::TcpInfo> {
        super::TcpInfo::of(&self.socket)
    }

    fn sent_bytes_less(&self, queue: libc::Ioctl) -> io::Result<u64> {
        let mut waiting: libc::c_int = 0;
        // SAFETY: the descriptor is open, and both requests write one `int`.
        #[allow(unsafe_code)]
        if unsafe { libc::ioctl(self.socket.as_raw_fd(), queue, &raw mut waiting) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(self.sent_bytes.saturating_sub(waiting.unsigned_abs().into()))
    }

    /// Nothing sent from now on can arrive.
    pub fn is_hung_up(&self) -> bool {
        self.hung_up
    }

    /// Encrypted bytes are waiting for the socket.
    pub fn has_backlog(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Reads once, and passes the plain text on. Returns how many bytes the socket gave.
    /// The end of the input is [`ErrorKind::UnexpectedEof`].
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        mut sink: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<usize> {
        assert!(!self.is_lent, "{LENT}");
        if !self.readable {
            return Ok(0);
        }
        let outcome = (&*self.socket).read(scratch);
        let count = self.note_read(outcome, scratch.len())?;
        let mut received = &scratch[..count];
        let Some(tls) = &mut self.tls else {
            return sink(received).map(|()| count);
        };
        while !received.is_empty() {
            if tls.read_tls(&mut received)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let mut waiting = match tls.process_new_packets() {
                Ok(state) => state.plaintext_bytes_to_read(),
                Err(error) => {
                    // The alert tells the other side's operator why.
                    let _ = tls.write_tls(&mut &*self.socket);
                    return Err(io::Error::other(error));
                }
            };
            let mut reader = tls.reader();
            while waiting > 0 {
                let chunk = reader.fill_buf()?;
                let length = chunk.len();
                sink(chunk)?;
                reader.consume(length);
                waiting -= length;
            }
        }
        Ok(count)
    }

    /// The same, to the end of `input`. Without TLS, the kernel puts it there if there is room.
    pub fn receive_into(&mut self, scratch: &mut [u8], input: &mut BytesMut) -> io::Result<usize> {
        let room = input.spare_capacity_mut().get_mut(..scratch.len());
        let Some(room) = room.filter(|_| self.readable && self.tls.is_none()) else {
            return self.receive(scratch, |bytes| {
                input.extend_from_slice(bytes);
                Ok(())
            });
        };
        let count = self.note_read(self.socket.recv(room), scratch.len())?;
        // SAFETY: the kernel has filled so much of the spare capacity.
        #[allow(unsafe_code)]
        unsafe {
            input.set_len(input.len() + count)
        };
        Ok(count)
    }

    fn note_read(&mut self, outcome: io::Result<usize>, asked: usize) -> io::Result<usize> {
        let count = match unless_blocked(outcome)? {
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            count => count.unwrap_or(0),
        };
        self.received_bytes += count as u64;
        // A short read has emptied the socket, which saves asking again.
        self.readable = count == asked || (self.input_ends && count > 0);
        Ok(count)
    }

    /// Sends the backlog. Returns whether the socket may have room for more.
    pub fn flush(&mut self) -> io::Result<bool> {
        assert!(!self.is_lent, "{LENT}");
        while let Some(tls) = &mut self.tls
            && tls.wants_write()
            && self.writable
        {
            let taken = unless_blocked(tls.write_tls(&mut &*self.socket))?;
            self.sent_bytes += taken.unwrap_or(0) as u64;
            self.writable = taken.is_some();
        }
        Ok(self.writable)
    }

    /// Takes from `output` what one write will carry. Returns how much that was.
    pub fn send(&mut self, output: &mut impl Buf) -> io::Result<usize> {
        if !self.flush()? || !output.has_remaining() {
            return Ok(0);
        }
        let mut slices = [IoSlice::new(&[]); MAX_SLICES];
        let filled = output.chunks_vectored(&mut slices);
        let slices = &slices[..filled];
        let taken = match &mut self.tls {
            Some(tls) => Some(tls.writer().write_vectored(slices)?),
            None => unless_blocked((&*self.socket).write_vectored(slices))?
                .inspect(|&count| self.sent_bytes += count as u64),
        };
        self.writable = taken.is_some();
        output.advance(taken.unwrap_or(0));
        self.flush()?;
        Ok(taken.unwrap_or(0))
    }

    pub fn close(mut self) {
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
        }
        let _ = self.flush();
    }

    /// Closes at once. What the kernel has not sent yet is never sent.
    pub fn reset(self) {
        let _ = self.socket.set_linger(Some(Duration::ZERO));
    }
}
