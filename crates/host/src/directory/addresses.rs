//! `listen` and `peer`: one address, or one for each path between the nodes.

use std::fmt;
use std::ops::Deref;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::host_port::HostPort;

pub const MAX_PATHS: usize = 4;

/// The best first. There is at least one, and no two are the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct Addresses(Vec<HostPort>);

#[derive(Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "write an address in quotes, or a list like [\"10.0.0.2:7788\", \"10.1.0.2:7788\"]"
)]
enum Written {
    One(String),
    Several(Vec<String>),
}

impl Addresses {
    pub fn new(all: Vec<HostPort>) -> Result<Addresses> {
        ensure!(
            (1..=MAX_PATHS).contains(&all.len()),
            "give between 1 and {MAX_PATHS} addresses, not {}",
            all.len()
        );
        let addresses = Addresses(all);
        if let Some((twice, _)) = addresses.pairs().find(|(one, other)| one.is_same_as(other)) {
            bail!("{twice} is given twice; each path needs an address of its own");
        }
        Ok(addresses)
    }

    /// Two ports of one host are reached by the same cable.
    pub fn has_several_hosts(&self) -> bool {
        self.pairs().any(|(one, other)| !one.has_host_of(other))
    }

    /// These are `listen`.
    pub(super) fn check_beside(&self, peer: &Addresses) -> Result<()> {
        if let Some(both) = self.iter().find(|own| peer.iter().any(|it| it.is_same_as(own))) {
            bail!("listen and peer are both {both}; peer is where the other node listens");
        }
        let covers = |(all, one): &(&HostPort, &HostPort)| {
            all.literal().zip(one.literal()).is_some_and(|(all, one)| {
                all.ip().is_unspecified()
                    && all.port() == one.port()
                    && all.is_ipv4() == one.is_ipv4()
            })
        };
        if let Some((all, one)) = self.pairs().flat_map(|(a, b)| [(a, b), (b, a)]).find(covers) {
            bail!("{all} listens on every address already; leave {one} out of listen");
        }
        Ok(())
    }

    fn pairs(&self) -> impl Iterator<Item = (&HostPort, &HostPort)> {
        self.iter().enumerate().flat_map(|(at, one)| self[..at].iter().map(move |it| (it, one)))
    }
}

impl Deref for Addresses {
    type Target = [HostPort];

    fn deref(&self) -> &[HostPort] {
        &self.0
    }
}

impl fmt::Display for Addresses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.iter().map(HostPort::to_string)).join(" and "))
    }
}

impl TryFrom<Written> for Addresses {
    type Error = anyhow::Error;

    fn try_from(written: Written) -> Result<Addresses> {
        let texts = match written {
            Written::One(text) => vec![text],
            Written::Several(texts) => texts,
        };
        let parse = |text: &String| {
            ensure!(
                !text.contains(','),
                "{text:?} is not one address; list several like [\"A\", \"B\"]"
            );
            text.parse().map_err(anyhow::Error::msg)
        };
        Addresses::new(texts.iter().map(parse).collect::<Result<_>>()?)
    }
}

impl From<Addresses> for Written {
    fn from(addresses: Addresses) -> Written {
        match &addresses[..] {
            [one] => Written::One(one.to_string()),
            several => Written::Several(several.iter().map(HostPort::to_string).collect()),
        }
    }
}
