//! A connection that never blocks, and its two buffers.

use std::io::{self, Read, Write};

use mio::{Interest, Registry, Token};

use crate::memory::Memory;

const INPUT_BYTES: usize = 4 << 20;
const READ_BYTES: usize = 256 << 10;

pub(crate) struct Socket {
    tcp: mio::net::TcpStream,
    pub is_readable: bool,
    input: Memory,
    from: usize,
    to: usize,
    pub output: Vec<u8>,
    sent: usize,
}

impl Socket {
    pub(crate) fn new(
        tcp: std::net::TcpStream,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Socket> {
        tcp.set_nodelay(true)?;
        tcp.set_nonblocking(true)?;
        let mut tcp = mio::net::TcpStream::from_std(tcp);
        registry.register(&mut tcp, token, Interest::READABLE)?;
        let input = Memory::new(INPUT_BYTES);
        Ok(Socket { tcp, is_readable: true, input, from: 0, to: 0, output: Vec::new(), sent: 0 })
    }

    pub(crate) fn read(&mut self) {
        if self.from == self.to || self.from > INPUT_BYTES / 2 {
            self.input.copy_within(self.from..self.to, 0);
            (self.from, self.to) = (0, self.to - self.from);
        }
        let end = INPUT_BYTES.min(self.to + READ_BYTES);
        if self.is_readable && end > self.to {
            self.to += self.tcp.read(&mut self.input[self.to..end]).unwrap_or(0);
            self.is_readable = self.to == end;
        }
    }

    pub(crate) fn peek(&self, bytes: usize) -> Option<&[u8]> {
        self.input[self.from..self.to].get(..bytes)
    }

    pub(crate) fn take(&mut self, bytes: usize) -> Option<&mut [u8]> {
        let taken = self.input[self.from..self.to].get_mut(..bytes)?;
        self.from += bytes;
        Some(taken)
    }

    pub(crate) fn send(&mut self) {
        if self.sent < self.output.len() {
            self.sent += self.tcp.write(&self.output[self.sent..]).unwrap_or(0);
            if self.sent == self.output.len() {
                self.output.clear();
                self.sent = 0;
            }
        }
    }

    pub(crate) fn close(&self) {
        let _or_the_client_has = self.tcp.shutdown(std::net::Shutdown::Both);
    }
}
