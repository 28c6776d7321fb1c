//! Tells how long the machine has stood still, which `Instant` does not show.

use std::fs::read_to_string;
use std::time::{Duration, UNIX_EPOCH};

/// Of the hardware clock.
const TICK: Duration = Duration::from_secs(1);
/// A hardware clock that has just been set is this near to the system's.
const AGREEMENT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(crate) struct Clocks {
    /// A hypervisor that pauses a guest stops all but this one.
    hardware: Option<Duration>,
    system: Duration,
    /// It includes the machine's own sleep.
    uptime: Option<Duration>,
}

impl Clocks {
    pub(crate) fn read() -> Clocks {
        let seconds = |path| {
            let text = read_to_string(path).ok()?;
            text.split(['.', '\n']).next()?.parse().ok().map(Duration::from_secs)
        };
        Clocks {
            hardware: seconds("/sys/class/rtc/rtc0/since_epoch"),
            system: UNIX_EPOCH.elapsed().unwrap_or_default(),
            uptime: seconds("/proc/uptime"),
        }
    }

    /// At least. A pause takes the hardware clock away from the system's, and setting it does the opposite.
    pub(crate) fn since(self, earlier: Clocks) -> Duration {
        let hardware = self.hardware.filter(|it| it.abs_diff(self.system) > AGREEMENT);
        let readings = [hardware.zip(earlier.hardware), self.uptime.zip(earlier.uptime)];
        let passed =
            readings.into_iter().flatten().map(|(now, then)| now.saturating_sub(then + TICK));
        passed.max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_set_is_no_outage() {
        let at = |seconds: [u64; 3]| {
            let [hardware, system, uptime] = seconds.map(Duration::from_secs);
            Clocks { hardware: Some(hardware), system, uptime: Some(uptime) }
        };
        for (event, before, after, outage) in [
            ("both are set", [900, 900, 5], [945, 945, 5], 0),
            ("one is set from the other", [900, 945, 5], [945, 946, 5], 0),
            ("the guest is paused", [900, 900, 5], [945, 900, 5], 44),
            ("the machine sleeps", [900, 900, 5], [945, 945, 50], 44),
        ] {
            assert_eq!(at(after).since(at(before)).as_secs(), outage, "{event}");
        }
    }
}
