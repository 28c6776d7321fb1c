//! What root has set on one machine, as far as the daemon and the peer may know it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A former standby that starts alone waits this many times as long as the node that served last.
const STANDBY_FACTOR: u32 = 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Plan {
    /// Empty if there is none.
    pub mount: String,
    /// The units open the volume themselves, as a virtual machine does.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub no_mount: bool,
    pub units: Vec<String>,
    /// They start and stop with the service, and nothing that befalls them stops or moves that.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub optional: Vec<String>,
    /// It moves with the service, and lets a standby tell a cut from a death in 180 ms. It is off
    /// because only the site knows a free address. Set it wherever both nodes are on the clients'
    /// network. See `journal/service.md`.
    pub address: Option<String>,
    /// The silence after which a standby starts. `None` is never.
    pub takeover_seconds: Option<u32>,
    /// How long the node that served last waits for its peer after a boot. `None` is for ever.
    pub alone_after_seconds: Option<u32>,
    /// A command switches the peer off first, so a takeover waits 5 s in place of 30. It is off because
    /// it needs the site's own power switch. Set it wherever there is one. See `journal/service.md`.
    /// The command itself may hold a password, and names another machine on each node.
    pub has_fence: bool,
    /// A command tells whether the units answer, so a hang is ended after about a minute. It is off
    /// because only the site knows what to ask. Set it for every database. See `journal/service-checks.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_check: bool,
}

impl Plan {
    pub fn mount_point(&self) -> Option<&str> {
        (!self.no_mount).then_some(&self.mount)
    }

    pub fn all_units(&self) -> Vec<String> {
        [&self.units[..], &self.optional].concat()
    }

    /// One of its options that release 0.3.0 does not know.
    pub fn new_option(&self) -> Option<&'static str> {
        let options = [
            ("--optional", !self.optional.is_empty()),
            ("--check", self.has_check),
            ("--no-mount", self.no_mount),
        ];
        options.into_iter().find_map(|(option, is_set)| is_set.then_some(option))
    }

    pub fn takeover(&self) -> Option<Duration> {
        self.takeover_seconds.map(|it| Duration::from_secs(it.into()))
    }

    /// Neither an address nor a fence keeps the standby from starting a second guest after a crash of the daemon.
    pub(crate) fn kills_guest_at_takeover(&self) -> bool {
        self.no_mount
            && self.takeover_seconds.is_some()
            && self.address.is_none()
            && !self.has_fence
    }

    pub fn alone_after(&self) -> Option<Duration> {
        self.alone_after_seconds.map(|it| Duration::from_secs(it.into()))
    }

    /// The wait of a former standby that has not met its peer since it started.
    pub(crate) fn standby_alone_after(&self) -> Option<Duration> {
        Some((self.alone_after()? * STANDBY_FACTOR).max(self.takeover()?))
    }

    /// The options of `service set` that were not the same.
    pub(crate) fn differences(&self, other: &Plan) -> Vec<&'static str> {
        let options = [
            ("--mount", self.mount_point() == other.mount_point()),
            ("--start", self.units == other.units),
            ("--optional", self.optional == other.optional),
            ("--check", self.has_check == other.has_check),
            ("--address", self.address == other.address),
            ("--takeover", self.takeover_seconds == other.takeover_seconds),
            ("--alone-after", self.alone_after_seconds == other.alone_after_seconds),
            ("--fence", self.has_fence == other.has_fence),
        ];
        options.into_iter().filter(|(_, is_same)| !is_same).map(|(option, _)| option).collect()
    }
}
