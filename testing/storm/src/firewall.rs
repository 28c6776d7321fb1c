//! Cuts on the clock, with nftables, of the link's ports and nothing else.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use twinvol_rig::Namespace;

use crate::clock::Clock;
use crate::hall::inside;
use crate::plan::{Role, Timeline};

const TABLE: &str = "inet twinvol_storm";

/// The percentages of packets that are dropped, each way.
#[derive(Clone, Copy)]
struct Loss {
    sound_links: u8,
    lossy_links: u8,
}

const WHOLE: Loss = Loss { sound_links: 0, lossy_links: 0 };
const BETWEEN_CUTS: Loss = Loss { sound_links: 0, lossy_links: 1 };
/// They take turns.
const CUTS: [Loss; 2] =
    [Loss { sound_links: 100, lossy_links: 100 }, Loss { sound_links: 100, lossy_links: 70 }];

pub(crate) struct Firewall {
    namespace: Option<Namespace>,
    sound_ports: Vec<String>,
    lossy_ports: Vec<String>,
}

impl Firewall {
    /// Takes each pair's port. Tries a cut, so that a machine that cannot make one says so at once.
    pub(crate) fn new(
        namespace: Option<Namespace>,
        pairs: impl IntoIterator<Item = (u16, Role)>,
    ) -> Result<Self> {
        let mut firewall = Firewall { namespace, sound_ports: vec![], lossy_ports: vec![] };
        for (port, role) in pairs.into_iter().filter(|(_, role)| role.is_cut) {
            let Firewall { sound_ports, lossy_ports, .. } = &mut firewall;
            if role.is_lossy { lossy_ports } else { sound_ports }.push(port.to_string());
        }
        firewall.set(CUTS[1])?;
        firewall.set(WHOLE)?;
        Ok(firewall)
    }

    /// Returns the most seconds by which a cut or heal was late.
    pub(crate) fn follow(&self, clock: Clock, timeline: &Timeline) -> Result<f64> {
        let mut steps = vec![(timeline.idle_cut.start, CUTS[0]), (timeline.idle_cut.end, WHOLE)];
        for (flap, cut) in timeline.flaps.iter().zip(CUTS.into_iter().cycle()) {
            let healed = if Some(flap) == timeline.flaps.last() { WHOLE } else { BETWEEN_CUTS };
            steps.extend([(flap.start, cut), (flap.end, healed)]);
        }
        steps.into_iter().try_fold(0.0, |late: f64, (time, loss)| {
            clock.sleep_until(time);
            self.set(loss).map(|()| late.max(clock.now() - time))
        })
    }

    /// Packets are dropped on arrival: a drop on the way out would be reported to the sender.
    fn set(&self, loss: Loss) -> Result<()> {
        let mut script = format!(
            "add table {TABLE}; flush table {TABLE}; \
             add chain {TABLE} arriving {{ type filter hook input priority 0; }}"
        );
        let links = [(&self.sound_ports, loss.sound_links), (&self.lossy_ports, loss.lossy_links)];
        for (ports, percent) in links.into_iter().filter(|(ports, _)| !ports.is_empty()) {
            let chance = match percent {
                0 => continue,
                100 => String::new(),
                _ => format!("numgen random mod 100 < {percent}"),
            };
            for end in ["dport", "sport"] {
                let ports = ports.join(",");
                script +=
                    &format!("; add rule {TABLE} arriving tcp {end} {{ {ports} }} {chance} drop");
            }
        }
        self.nft(&script)
    }

    fn nft(&self, script: &str) -> Result<()> {
        let output = inside(self.namespace.as_ref(), || Command::new("nft").arg(script).output());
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
