//! An address as an operator writes it.

use std::fmt;
use std::net::{Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct HostPort(pub(super) String);

impl HostPort {
    /// The address, if it needs no name lookup.
    pub fn literal(&self) -> Option<SocketAddr> {
        self.0.parse().ok()
    }

    pub(super) fn is_same_as(&self, other: &HostPort) -> bool {
        self == other || self.literal().is_some_and(|it| other.literal() == Some(it))
    }

    pub(super) fn has_host_of(&self, other: &HostPort) -> bool {
        let [own, others] = [self, other].map(|it| it.0.rsplit_once(':').map(|(host, _)| host));
        own == others
    }

    /// May block. Never empty.
    pub fn resolve(&self) -> Result<Vec<SocketAddr>> {
        let failed = || format!("cannot look up {self}; check the name, or use an IP address");
        let found = match on_interface(&self.0) {
            Some(host_and_port) => host_and_port.to_socket_addrs(),
            None => self.0.to_socket_addrs(),
        };
        let addresses: Vec<_> = found.with_context(failed)?.collect();
        ensure!(!addresses.is_empty(), failed());
        Ok(addresses)
    }
}

/// The host and port of an address like `[fe80::2%eth0]:7788`.
fn on_interface(text: &str) -> Option<(&str, u16)> {
    let (host, port) = text.strip_prefix('[')?.split_once("]:")?;
    let (address, interface) = host.split_once('%')?;
    let is_link_local = address.parse::<Ipv6Addr>().ok()?.is_unicast_link_local();
    (is_link_local && is_name(interface)).then_some((host, port.parse().ok()?))
}

fn is_name(text: &str) -> bool {
    !text.is_empty() && !text.contains([':', '/', ' '])
}

impl FromStr for HostPort {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_address = text.parse::<SocketAddr>().is_ok() || on_interface(text).is_some();
        let valid = text.rsplit_once(':').is_some_and(|(host, port)| {
            port.parse::<u16>().is_ok() && (is_name(host) || is_address)
        });
        valid.then(|| HostPort(text.to_owned())).ok_or_else(|| {
            format!("{text:?} is not HOST:PORT; write it like 10.0.0.1:7700 or [fd00::1]:7700")
        })
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
