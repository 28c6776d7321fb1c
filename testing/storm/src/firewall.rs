//! Cuts on the clock, with nftables, of the link's ports and nothing else.

use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result, ensure};
use twinvol_rig::Namespace;

use crate::clock::Clock;

const TABLE: &str = "inet twinvol_storm";

pub(crate) struct Firewall {
    namespace: Option<Namespace>,
    ports: RangeInclusive<u16>,
}

impl Firewall {
    /// Tries a cut, so that a machine that cannot make one says so at once.
    pub(crate) fn new(namespace: Option<Namespace>, ports: RangeInclusive<u16>) -> Result<Self> {
        let firewall = Firewall { namespace, ports };
        firewall.cut()?;
        firewall.heal()?;
        Ok(firewall)
    }

    /// Returns the most seconds by which a cut or heal was late.
    pub(crate) fn follow<'a>(
        &self,
        clock: Clock,
        cuts: impl Iterator<Item = &'a Range<f64>>,
    ) -> Result<f64> {
        let mut late: f64 = 0.0;
        for cut in cuts {
            clock.sleep_until(cut.start);
            self.cut()?;
            late = late.max(clock.now() - cut.start);
            clock.sleep_until(cut.end);
            self.heal()?;
            late = late.max(clock.now() - cut.end);
        }
        Ok(late)
    }

    /// Packets are dropped on arrival: a drop on the way out would be reported to the sender.
    fn cut(&self) -> Result<()> {
        let ports = format!("{}-{}", self.ports.start(), self.ports.end());
        self.nft(&format!(
            "add table {TABLE}; \
             add chain {TABLE} arriving {{ type filter hook input priority 0; }}; \
             add rule {TABLE} arriving tcp dport {ports} drop; \
             add rule {TABLE} arriving tcp sport {ports} drop"
        ))
    }

    fn heal(&self) -> Result<()> {
        self.nft(&format!("flush table {TABLE}"))
    }

    fn nft(&self, script: &str) -> Result<()> {
        let run = || std::process::Command::new("nft").arg(script).output();
        let output = self.namespace.as_ref().map_or_else(run, |room| room.enter(run));
        let output = output.context("cannot run nft; put it on the PATH")?;
        ensure!(output.status.success(), "nft: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}

impl Drop for Firewall {
    fn drop(&mut self) {
        if let Err(error) = self.nft(&format!("delete table {TABLE}")) {
            eprintln!("the firewall's table is left behind: {error:#}");
        }
    }
}
