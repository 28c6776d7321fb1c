//! Asks the kernel, by `sock_diag`, whether what a node has sent on its link is being acknowledged.
//! The machine's own counters will not do: a tunnel under the link may use TCP too.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::ops::Range;

use socket2::{Domain, Socket, Type};

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_DUMP: u16 = 0x301;
const INET_DIAG_INFO: u16 = 2;
const ESTABLISHED: u32 = 1 << 1;
const REQUEST_BYTES: u8 = 72;
/// Offsets in a reply,
const PORTS: [usize; 2] = [20, 22];
const ATTRIBUTES: usize = 88;
/// and in the attribute that has `tcp_info`.
const UNACKED: usize = 4 + 24;
const BYTES_ACKED: usize = 4 + 120;

pub(crate) struct Acknowledgements {
    kernel: Socket,
    replies: Vec<u8>,
    /// For each port: how much had been acknowledged, and the first and last look that found that
    /// and more awaited.
    standings: BTreeMap<u16, Option<(u64, Range<f64>)>>,
}

fn at<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

impl Acknowledgements {
    /// For the connections that have one of the `ports` at either end.
    pub(crate) fn new(ports: &[u16]) -> io::Result<Acknowledgements> {
        let kernel =
            Socket::new(Domain::from(AF_NETLINK), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
        let standings = ports.iter().map(|&port| (port, None)).collect();
        Ok(Acknowledgements { kernel, replies: vec![0; 32 << 10], standings })
    }

    /// Returns the times that have just ended, throughout which a port awaited an acknowledgement in vain.
    pub(crate) fn look(&mut self, now: f64) -> Vec<(u16, Range<f64>)> {
        let acknowledged = self.acknowledged().unwrap_or_default();
        let ended = self.standings.iter_mut().filter_map(|(port, standing)| {
            match (acknowledged.get(port), standing) {
                (Some(bytes), Some((before, span))) if bytes == before => {
                    span.end = now;
                    None
                }
                (bytes, standing) => {
                    let before = std::mem::replace(standing, bytes.map(|&it| (it, now..now)));
                    before.map(|it| (*port, it.1))
                }
            }
        });
        ended.collect()
    }

    /// The bytes, by the port of each connection that awaits more.
    fn acknowledged(&mut self) -> Option<BTreeMap<u16, u64>> {
        let mut request = [
            &u32::from(REQUEST_BYTES).to_ne_bytes()[..],
            &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
            &REQUEST_DUMP.to_ne_bytes(),
            &[0; 8],
            // IPv4 and TCP.
            &[2, 6, 1 << (INET_DIAG_INFO - 1), 0],
            &ESTABLISHED.to_ne_bytes(),
        ]
        .concat();
        request.resize(REQUEST_BYTES.into(), 0);
        self.kernel.send(&request).ok()?;
        let mut most = BTreeMap::new();
        loop {
            let length = self.kernel.read(&mut self.replies).ok()?;
            let mut rest = &self.replies[..length];
            while let Some(length) = at(rest, 0).map(u32::from_ne_bytes) {
                if at(rest, 4) != Some(SOCK_DIAG_BY_FAMILY.to_ne_bytes()) {
                    return Some(most);
                }
                let (reply, others) = rest.split_at_checked(length as usize)?;
                if let Some((port, bytes)) = self.acknowledged_in(reply) {
                    most.insert(port, bytes.max(most.get(&port).copied().unwrap_or(0)));
                }
                rest = others;
            }
        }
    }

    fn acknowledged_in(&self, reply: &[u8]) -> Option<(u16, u64)> {
        let mut ports =
            PORTS.iter().filter_map(|&offset| at(reply, offset).map(u16::from_be_bytes));
        let port = ports.find(|port| self.standings.contains_key(port))?;
        let mut attribute = reply.get(ATTRIBUTES..)?;
        while at(attribute, 2)? != INET_DIAG_INFO.to_ne_bytes() {
            let length = usize::from(u16::from_ne_bytes(at(attribute, 0)?));
            attribute = attribute.get(length.max(1).next_multiple_of(4)..)?;
        }
        at(attribute, BYTES_ACKED)
            .map(|bytes| (port, u64::from_ne_bytes(bytes)))
            .filter(|_| at(attribute, UNACKED) != Some([0; 4]))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use socket2::{SockFilter, SockRef};

    use super::*;

    #[test]
    fn a_flow_that_is_held_up_is_seen_and_another_is_not() {
        let [mut held, sound] = [(); 2].map(|()| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap();
            let near = TcpStream::connect(address).unwrap();
            (address.port(), near, listener.accept().unwrap().0)
        });
        let drop_all = SockFilter::new(6, 0, 0, 0);
        SockRef::from(&held.2).attach_filter(&[drop_all]).unwrap();
        let mut probe = Acknowledgements::new(&[held.0, sound.0]).unwrap();
        assert_eq!(probe.look(0.0), []);
        held.1.write_all(b"sale").unwrap();
        assert_eq!([probe.look(1.0), probe.look(2.0)], [[], []]);
        drop(held.1);
        assert_eq!(probe.look(3.0), [(held.0, 1.0..2.0)]);
    }
}
