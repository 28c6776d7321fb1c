//! Tells a start that may sell already from one that only recovers, by the states and open files of its units.

use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::mount;
use crate::settings::Settings;
use crate::systemd::Properties;

pub(crate) fn may_sell(settings: &Settings) -> Result<bool> {
    let device = mount::device_at(settings.plan.mount_point())?;
    let units = Properties::of(&settings.plan.units, "ActiveState,SubState")?;
    let processes = Vec::from_iter(fs::read_dir("/proc")?.flatten().map(|it| it.path()));
    let uses_volume = |unit: &Properties| {
        let unit = [unit.id().to_owned()];
        let is_its = |process: &&Path| mount::is_in_units(process, &unit) == Some(true);
        let mut its = processes.iter().map(AsRef::as_ref).filter(is_its);
        its.any(|it| device.is_none_or(|device| mount::uses(it, device)))
    };
    Ok(judge(&units, uses_volume))
}

/// It takes a unit that is up, and that need not keep a file open. But beside a starting unit that does, one
/// without any is no seller: it is a side unit, or waits for its database.
fn judge(units: &[Properties], uses_volume: impl Fn(&Properties) -> bool) -> bool {
    let up = || units.iter().filter(|it| it.get("SubState") == "running");
    let mut starting = units.iter().filter(|it| it.get("ActiveState") == "activating");
    up().next().is_some() && (up().any(&uses_volume) || !starting.any(&uses_volume))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_may_sell_once_a_unit_is_up_that_may_be_the_writer() {
        let unit = |(id, active, sub)| {
            Properties::parse(&format!("Id={id}\nActiveState={active}\nSubState={sub}")).remove(0)
        };
        let queued = ("database", "inactive", "dead");
        let recovering = ("database", "activating", "start");
        let ready = ("database", "active", "running");
        let (side, late) = (("side", "active", "running"), ("late", "activating", "start"));
        let (done, target) = (("job", "active", "exited"), ("all", "active", "active"));
        for (units, users, may_sell) in [
            (&[queued, late, done, target][..], &[][..], false),
            (&[recovering], &["database"], false),
            (&[recovering, side], &["database"], false),
            (&[recovering, side], &["database", "side"], true),
            (&[ready, late], &["database"], true),
            (&[ready, late], &["database", "late"], true),
            (&[side, late], &[], true),
        ] {
            let shown = Vec::from_iter(units.iter().copied().map(unit));
            assert_eq!(
                judge(&shown, |it| users.contains(&it.id())),
                may_sell,
                "{units:?} {users:?}"
            );
        }
    }
}
