//! The TCP sockets of this network namespace, whoever has them, from the kernel's `sock_diag`. That takes no
//! privilege. Reading them all takes a millisecond or more.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::net::netlink::{self, SocketAddrNetlink};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

const IPV4: u8 = 2;
const IPV6: u8 = 10;
const TCP: u8 = 6;
const ESTABLISHED: u8 = 1;
const TIME_WAIT: u8 = 6;
const LISTEN: u8 = 10;

const BY_FAMILY: u16 = 20;
const DUMP_REQUEST: u16 = 0x301;
const ERROR: u16 = 2;
const DONE: u16 = 3;
const TCP_INFO: u16 = 2;
const CONTROL_GROUP: u16 = 21;
/// `SKNLGRP_INET_TCP_DESTROY` and `SKNLGRP_INET6_TCP_DESTROY`.
const ENDS: u32 = 0b101;
const HEADER_BYTES: usize = 16;
/// The size of `inet_diag_msg`.
const SOCKET_BYTES: usize = 72;
const BATCH_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listener {
    /// No other socket has it, until the next boot.
    pub id: u64,
    pub address: SocketAddr,
    /// The inode of the control group in which it was opened.
    pub group: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection {
    pub id: u64,
    pub own: SocketAddr,
    pub other: SocketAddr,
    /// Neither end has closed it, and some process has accepted it.
    pub is_held: bool,
    /// Each is counted once, however often it was sent.
    pub sent_bytes: u64,
    pub acknowledged_bytes: u64,
    /// Those with data.
    pub sent_segments: u32,
    /// When the last of them left.
    pub sent_at: Instant,
    /// When data last came.
    pub received_at: Instant,
}

#[derive(Debug, Default)]
pub struct TcpTable {
    pub listeners: Vec<Listener>,
    pub connections: Vec<Connection>,
}

/// Gets the last state of each connection that ends, so that a short one is not missed.
pub struct Ends(OwnedFd);

impl Listener {
    pub fn has_accepted(&self, Connection { own, .. }: &Connection) -> bool {
        let ip = self.address.ip();
        self.address.port() == own.port() && (ip.is_unspecified() || ip == own.ip())
    }
}

impl TcpTable {
    pub fn read() -> io::Result<TcpTable> {
        let (socket, mut table, mut batch) = (open()?, TcpTable::default(), vec![0; BATCH_BYTES]);
        for family in [IPV4, IPV6] {
            let mut request = [0; HEADER_BYTES + 56];
            request[..4].copy_from_slice(&72u32.to_ne_bytes());
            request[4..6].copy_from_slice(&BY_FAMILY.to_ne_bytes());
            request[6..8].copy_from_slice(&DUMP_REQUEST.to_ne_bytes());
            request[16..19].copy_from_slice(&[family, TCP, 1 << (TCP_INFO - 1)]);
            request[20..24].copy_from_slice(&(!(1u32 << TIME_WAIT)).to_ne_bytes());
            rustix::net::send(&socket, &request, SendFlags::empty())?;
            loop {
                let (length, _) = rustix::net::recv(&socket, &mut batch[..], RecvFlags::empty())?;
                if table.add_batch(&batch[..length])? {
                    break;
                }
            }
        }
        Ok(table)
    }

    /// Returns whether it is the last.
    fn add_batch(&mut self, mut batch: &[u8]) -> io::Result<bool> {
        while let Some(length) = bytes(batch, 0).map(|it| u32::from_ne_bytes(it) as usize) {
            let body = batch.get(HEADER_BYTES..length).ok_or(io::ErrorKind::InvalidData)?;
            if let Some(DONE | ERROR) = bytes(batch, 4).map(u16::from_ne_bytes) {
                return match bytes(body, 0).map_or(0, i32::from_ne_bytes) {
                    0 => Ok(true),
                    error => Err(io::Error::from_raw_os_error(-error)),
                };
            }
            self.add(body);
            batch = batch.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
        Ok(false)
    }

    fn add(&mut self, socket: &[u8]) -> Option<()> {
        let [family, state] = bytes(socket, 0)?;
        let address = |port, ip| {
            let ip = match family {
                IPV4 => IpAddr::from(bytes::<4>(socket, ip)?),
                _ => IpAddr::from(bytes::<16>(socket, ip)?).to_canonical(),
            };
            Some(SocketAddr::new(ip, u16::from_be_bytes(bytes(socket, port)?)))
        };
        let (own, other) = (address(4, 8)?, address(6, 24)?);
        let id = u64::from_ne_bytes(bytes(socket, 44)?);
        if state == LISTEN {
            let group = attribute(socket, CONTROL_GROUP).and_then(|it| bytes(it, 0));
            self.listeners.push(Listener {
                id,
                address: own,
                group: group.map(u64::from_ne_bytes),
            });
            return Some(());
        }
        // The offsets are those in `struct tcp_info`.
        let info = attribute(socket, TCP_INFO)?;
        let short = |at| bytes(info, at).map(u32::from_ne_bytes);
        let long = |at| bytes(info, at).map(u64::from_ne_bytes);
        let time = |at| Instant::now().checked_sub(Duration::from_millis(short(at)?.into()));
        let has_inode = bytes(socket, 68)? != [0; 4];
        self.connections.push(Connection {
            id,
            own,
            other,
            is_held: state == ESTABLISHED && has_inode,
            sent_bytes: long(200)?.saturating_sub(long(208)?),
            acknowledged_bytes: long(120)?,
            sent_segments: short(156)?.saturating_sub(short(100)?),
            sent_at: time(44)?,
            received_at: time(52)?,
        });
        Some(())
    }
}

impl Ends {
    pub fn watch() -> io::Result<Ends> {
        let socket = open()?;
        rustix::net::bind(&socket, &SocketAddrNetlink::new(0, ENDS))?;
        Ok(Ends(socket))
    }

    /// Those since the last call. Of very many, the kernel drops the later ones.
    pub fn take(&self) -> Vec<Connection> {
        /// More than the socket holds, so that a flood cannot keep the caller here.
        const MOST: usize = 4096;
        let (mut table, mut batch) = (TcpTable::default(), vec![0; BATCH_BYTES]);
        for _ in 0..MOST {
            match rustix::net::recv(&self.0, &mut batch[..], RecvFlags::DONTWAIT) {
                Ok((length, _)) => drop(table.add_batch(&batch[..length])),
                Err(Errno::NOBUFS | Errno::INTR) => {}
                Err(_) => break,
            }
        }
        table.connections
    }
}

fn open() -> io::Result<OwnedFd> {
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    Ok(rustix::net::socket_with(family, SocketType::RAW, SocketFlags::CLOEXEC, protocol)?)
}

fn bytes<const N: usize>(from: &[u8], at: usize) -> Option<[u8; N]> {
    from.get(at..)?.first_chunk().copied()
}

fn attribute(socket: &[u8], kind: u16) -> Option<&[u8]> {
    let mut rest = socket.get(SOCKET_BYTES..)?;
    loop {
        let length = usize::from(u16::from_ne_bytes(bytes(rest, 0)?));
        let value = rest.get(4..length)?;
        if u16::from_ne_bytes(bytes(rest, 2)?) == kind {
            return Some(value);
        }
        rest = rest.get(length.next_multiple_of(4)..)?;
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn an_ipv4_client_of_an_ipv6_listener_has_its_ipv4_address() {
        let listener = TcpListener::bind("[::ffff:127.0.0.1]:0").unwrap();
        let own = SocketAddr::from(([127, 0, 0, 1], listener.local_addr().unwrap().port()));
        let mut held = TcpStream::connect(own).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        server.write_all(b"sold").unwrap();
        held.read_exact(&mut [0; 4]).unwrap();
        // That acknowledges the answer.
        held.write_all(b"+").unwrap();
        server.read_exact(&mut [0]).unwrap();
        let closed = TcpStream::connect(own).unwrap();
        let (mut half_open, _) = listener.accept().unwrap();
        drop(closed);
        assert_eq!(half_open.read(&mut [0]).unwrap(), 0);
        let _not_accepted = TcpStream::connect(own).unwrap();

        let TcpTable { listeners, mut connections } = TcpTable::read().unwrap();
        connections.retain(|it| it.own == own && it.is_held);
        let [it] = connections[..] else { panic!("{connections:?}") };
        assert_eq!(
            (it.other, it.sent_bytes, it.acknowledged_bytes),
            (held.local_addr().unwrap(), 4, 4)
        );
        assert!(listeners.iter().any(|listener| listener.has_accepted(&it)));
    }
}
