//! The TCP sockets of this network namespace, whoever has them. Reading them takes milliseconds.

use std::net::{IpAddr, SocketAddr};

const ESTABLISHED: &str = "01";
const LISTEN: &str = "0A";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listener {
    pub address: SocketAddr,
    inode: u64,
}

/// An open connection that some process holds. One that waits to be accepted is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection {
    pub own: SocketAddr,
    pub other: SocketAddr,
}

#[derive(Debug, Default)]
pub struct TcpTable {
    pub listeners: Vec<Listener>,
    pub connections: Vec<Connection>,
}

impl Listener {
    pub fn has_accepted(&self, Connection { own, .. }: &Connection) -> bool {
        let ip = self.address.ip();
        self.address.port() == own.port() && (ip.is_unspecified() || ip == own.ip())
    }
}

impl TcpTable {
    pub fn read() -> TcpTable {
        let mut table = TcpTable::default();
        for file in ["/proc/self/net/tcp", "/proc/self/net/tcp6"] {
            for line in std::fs::read_to_string(file).unwrap_or_default().lines() {
                table.add(line);
            }
        }
        table
    }

    fn add(&mut self, line: &str) -> Option<()> {
        let fields = Vec::from_iter(line.split_whitespace());
        let [_, own, other, state, _, _, _, _, _, inode, ..] = fields[..] else { return None };
        let (own, other, inode) = (address(own)?, address(other)?, inode.parse().ok()?);
        match state {
            LISTEN => self.listeners.push(Listener { address: own, inode }),
            ESTABLISHED if inode != 0 => self.connections.push(Connection { own, other }),
            _ => {}
        }
        Some(())
    }
}

/// The kernel prints each 32 bits of the IP address as a number of this machine's.
fn address(text: &str) -> Option<SocketAddr> {
    let (ip, port) = text.split_once(':')?;
    let word = |at: usize| Some(u32::from_str_radix(ip.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    let bytes = (0..ip.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let v4 = <[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from);
    let ip = v4.or_else(|_| <[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from)).ok()?;
    Some(SocketAddr::new(ip.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(all(test, target_endian = "little"))]
mod tests {
    use super::*;

    #[test]
    fn an_ipv4_client_of_an_ipv6_listener_has_its_ipv4_address() {
        let mut table = TcpTable::default();
        let (any, mapped) = ("0".repeat(32), "0000000000000000FFFF0000");
        for ends in [
            format!("{any}:1538 {any}:0000 0A"),
            format!("{mapped}0A0200C0:1538 {mapped}FE0200C0:9C40 01"),
            format!("{mapped}0A0200C0:1538 {mapped}FE0200C0:9C41 08"),
        ] {
            table.add(&format!("0: {ends} 00000000:00000000 00:00000000 00000000 101 0 77 1"));
        }
        let [own, other] = ["192.0.2.10:5432", "192.0.2.254:40000"].map(|it| it.parse().unwrap());
        assert_eq!(table.connections, [Connection { own, other }]);
        assert!(table.listeners[0].has_accepted(&table.connections[0]));
    }
}
