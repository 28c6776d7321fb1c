//! The settings that the other node of a pair would have, going by this one's.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;

use anyhow::{Context, Result};
use twinvol_host::directory::addresses::Addresses;
use twinvol_host::directory::settings::{HostPort, NbdAddress, Settings};

/// `own` are those of the node in `directory`, which is reached at `addresses` if there are any.
pub(super) fn settings(
    own: &Settings,
    directory: &Path,
    addresses: Vec<HostPort>,
) -> Result<Settings> {
    let everywhere = own.listen.iter().filter_map(HostPort::literal).find(is_everywhere);
    let peer = match everywhere {
        _ if !addresses.is_empty() => Addresses::new(addresses).context("--address")?,
        Some(any) => distinct(own.peer.iter().map(|it| facing(it, any.port())))
            .context("cannot tell where the other node reaches this one; say so with --address")?,
        None => own.listen.clone(),
    };
    let listen = match everywhere {
        Some(any) => distinct(own.peer.iter().map(|it| Ok(SocketAddr::new(any.ip(), port(it)?))))?,
        None => own.peer.clone(),
    };
    let is_loopback = |it: &SocketAddr| it.ip().is_loopback();
    let is_apart = !own.peer[0].resolve().is_ok_and(|all| all.iter().all(is_loopback));
    let fits_there = |address: &HostPort| {
        is_apart && address.literal().is_some_and(|it| is_everywhere(&it) || is_loopback(&it))
    };
    let nbd = match &own.nbd {
        NbdAddress::Unix(path) if path.starts_with(directory) => {
            NbdAddress::Unix(path.strip_prefix(directory)?.into())
        }
        NbdAddress::Unix(_) if is_apart => own.nbd.clone(),
        NbdAddress::Tcp(address) if fits_there(address) => own.nbd.clone(),
        _ => NbdAddress::Unix("nbd".into()),
    };
    let (http, admin) = (own.http.clone().filter(fits_there), own.admin.clone().filter(fits_there));
    Ok(Settings { listen, peer, nbd, http, admin, ..own.clone() })
}

/// Which of this node's addresses the other does not get.
pub(super) fn left_out(own: &Settings, others: &Settings) -> BTreeMap<String, String> {
    let ports = |it: &Settings| {
        let nbd = if let NbdAddress::Tcp(address) = &it.nbd { Some(address.clone()) } else { None };
        [("admin", it.admin.clone()), ("http", it.http.clone()), ("nbd", nbd)]
    };
    let missing = ports(own).into_iter().zip(ports(others)).filter(|(_, other)| other.1.is_none());
    missing.filter_map(|((name, own), _)| Some((name.into(), own?.to_string()))).collect()
}

/// `b` for `a`, and `york-2` for `york-1`.
pub(super) fn name(own: &str) -> String {
    let stem = own.trim_end_matches(['a', 'b', '1', '2']);
    let is_label = !stem.ends_with(|it: char| it.is_ascii_alphabetic());
    match &own[stem.len()..] {
        "a" if is_label => format!("{stem}b"),
        "b" if is_label => format!("{stem}a"),
        "1" => format!("{stem}2"),
        "2" => format!("{stem}1"),
        _ => "b".into(),
    }
}

fn is_everywhere(address: &SocketAddr) -> bool {
    address.ip().is_unspecified()
}

fn port(address: &HostPort) -> Result<u16> {
    Ok(address.to_string().rsplit(':').next().unwrap_or_default().parse()?)
}

/// This machine's address on its way to `peer`. No packet is sent.
fn facing(peer: &HostPort, port: u16) -> Result<SocketAddr> {
    let peer = peer.resolve()?[0];
    let socket = UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(peer)?;
    Ok(SocketAddr::new(socket.local_addr()?.ip(), port))
}

fn distinct(all: impl Iterator<Item = Result<SocketAddr>>) -> Result<Addresses> {
    let mut addresses = Vec::new();
    for address in all {
        let address: HostPort = address?.to_string().parse().map_err(anyhow::Error::msg)?;
        if !addresses.contains(&address) {
            addresses.push(address);
        }
    }
    Addresses::new(addresses)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_other_nodes_name_follows_the_pattern_and_always_differs() {
        let others = ["a", "b", "york-a", "node2", "alpha", "north"].map(super::name);
        assert_eq!(others, ["b", "a", "york-b", "node1", "b", "b"]);
    }
}
