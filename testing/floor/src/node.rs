//! One node's turn, and as much of NBD as a load needs.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

use bytes::{Buf, BufMut};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use crate::link::Link;
use crate::log::Log;
use crate::socket::Socket;

const VOLUME_BYTES: u64 = 4 << 40;
const LINK: Token = Token(usize::MAX - 1);
const LISTENER: Token = Token(usize::MAX - 2);

const REQUEST_BYTES: usize = 28;
const READ: u16 = 0;
const WRITE: u16 = 1;
const DISCONNECT: u16 = 2;

struct Waiting {
    count: u64,
    client: usize,
    cookie: u64,
}

pub(crate) struct Node {
    poll: Poll,
    events: Events,
    log: Log,
    link: Option<Link>,
    /// Only the leader has one.
    listener: Option<TcpListener>,
    clients: Vec<Socket>,
    waiting: VecDeque<Waiting>,
    /// The count of blocks that the follower has called durable.
    confirmed: u64,
}

impl Node {
    pub(crate) fn new(
        log: Log,
        listener: Option<TcpListener>,
        link: Option<TcpStream>,
    ) -> io::Result<Node> {
        let poll = Poll::new()?;
        if let Some(listener) = &listener {
            listener.set_nonblocking(true)?;
            let fd = &mut SourceFd(&listener.as_raw_fd());
            poll.registry().register(fd, LISTENER, Interest::READABLE)?;
        }
        let socket = link.map(|it| Socket::new(it, poll.registry(), LINK)).transpose()?;
        let link = socket.map(|it| Link::new(it, listener.is_some()));
        let confirmed = if link.is_some() { 0 } else { u64::MAX };
        let (events, clients, waiting) = (Events::with_capacity(64), Vec::new(), VecDeque::new());
        Ok(Node { poll, events, log, link, listener, clients, waiting, confirmed })
    }

    pub(crate) fn turn(&mut self) -> io::Result<()> {
        self.take_events()?;
        self.log.take_completions()?;
        self.hear_peer();
        (0..self.clients.len()).try_for_each(|client| self.hear_client(client))?;
        self.link.iter_mut().for_each(Link::send);
        self.log.start_writes()?;
        let durable = self.log.durable().min(self.confirmed);
        while let Some(write) = self.waiting.pop_front_if(|it| it.count <= durable) {
            reply(&mut self.clients[write.client], write.cookie);
        }
        self.clients.iter_mut().for_each(Socket::send);
        Ok(())
    }

    fn take_events(&mut self) -> io::Result<()> {
        let _or_a_signal = self.poll.poll(&mut self.events, Some(Duration::ZERO));
        if self.events.is_empty() {
            std::thread::yield_now();
        }
        for event in &self.events {
            match event.token() {
                LINK => self.link.iter_mut().for_each(|it| it.socket.is_readable = true),
                LISTENER => {
                    while let Some(Ok((mut tcp, _))) =
                        self.listener.as_ref().map(TcpListener::accept)
                    {
                        greet(&mut tcp)?;
                        let token = Token(self.clients.len());
                        self.clients.push(Socket::new(tcp, self.poll.registry(), token)?);
                    }
                }
                Token(client) => self.clients[client].is_readable = true,
            }
        }
        Ok(())
    }

    fn hear_peer(&mut self) {
        let Some(link) = &mut self.link else { return };
        if self.listener.is_some() {
            link.socket.read();
            while link.take_frame(|count, _| self.confirmed = count).is_some() {}
            return;
        }
        if self.log.has_room() {
            link.socket.read();
        }
        while self.log.has_room() && link.take_frame(|at, data| self.log.add(at, data)).is_some() {}
        if self.confirmed < self.log.durable() {
            self.confirmed = self.log.durable();
            link.add(self.confirmed, &[]);
        }
    }

    fn hear_client(&mut self, client: usize) -> io::Result<()> {
        let socket = &mut self.clients[client];
        if self.log.has_room() {
            socket.read();
        }
        while self.log.has_room()
            && let Some(mut head) = socket.peek(REQUEST_BYTES)
        {
            let (_magic, _flags, command) = (head.get_u32(), head.get_u16(), head.get_u16());
            let (cookie, offset, bytes) = (head.get_u64(), head.get_u64(), head.get_u32() as usize);
            let payload = if command == WRITE { bytes } else { 0 };
            let Some(request) = socket.take(REQUEST_BYTES + payload) else { break };
            match command {
                WRITE => {
                    let data = &request[REQUEST_BYTES..];
                    self.link.iter_mut().for_each(|it| it.add_write(offset, data));
                    self.log.add(offset, data);
                    self.waiting.push_back(Waiting { count: self.log.added, client, cookie });
                }
                READ => {
                    reply(socket, cookie);
                    self.log.read(offset, bytes, &mut socket.output)?;
                }
                DISCONNECT => socket.close(),
                _ => reply(socket, cookie),
            }
        }
        Ok(())
    }
}

fn reply(socket: &mut Socket, cookie: u64) {
    const SIMPLE_REPLY: u32 = 0x6744_6698;
    socket.output.put_u32(SIMPLE_REPLY);
    socket.output.put_u32(0);
    socket.output.put_u64(cookie);
}

/// Refuses every option but `GO`.
fn greet(tcp: &mut TcpStream) -> io::Result<()> {
    const OPTION_REPLY: u64 = 0x3_e889_0455_65a9;
    const GO: u32 = 7;
    const ACK: u32 = 1;
    const INFO: u32 = 3;
    const UNSUPPORTED: u32 = 1 << 31 | 1;
    /// Flush, FUA and several connections.
    const FLAGS: u16 = 0x010d;
    tcp.set_nodelay(true)?;
    tcp.write_all(b"NBDMAGICIHAVEOPT\0\x03")?;
    tcp.read_exact(&mut [0; 4])?;
    loop {
        let mut head = [0; 16];
        tcp.read_exact(&mut head)?;
        let mut head = &head[8..];
        let option = head.get_u32();
        tcp.read_exact(&mut vec![0; head.get_u32() as usize])?;
        let mut answer = |kind: u32, body: &[u8]| {
            let mut bytes = OPTION_REPLY.to_be_bytes().to_vec();
            let length = u32::try_from(body.len()).expect("it is short");
            [option, kind, length].into_iter().for_each(|it| bytes.put_u32(it));
            tcp.write_all(&[&bytes, body].concat())
        };
        if option != GO {
            answer(UNSUPPORTED, &[])?;
            continue;
        }
        answer(INFO, &[&[0, 0][..], &VOLUME_BYTES.to_be_bytes(), &FLAGS.to_be_bytes()].concat())?;
        return answer(ACK, &[]);
    }
}
