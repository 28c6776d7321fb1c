//! What a `service set` changes, in words for the operator.

use crate::settings::Settings;

#[derive(Debug, Default)]
pub struct Change {
    /// Each is a sentence.
    pub lines: Vec<String>,
    /// Sentences that hold whether or not anything changes.
    pub remarks: Vec<String>,
    /// It takes away a unit, the mount or the address, as a command does that lacks an option by mistake.
    pub takes_away: bool,
}

impl Change {
    pub(crate) fn between(earlier: Option<&Settings>, new: &Settings) -> Change {
        let (units, mut change) = (&new.plan.all_units(), Change::default());
        let earlier_units = &earlier.map(|it| it.plan.all_units()).unwrap_or_default();
        if let Some(added) = only_in(units, earlier_units) {
            change.lines.push(format!("From now on only the service starts these: {added}."));
        }
        let Some(earlier) = earlier else {
            let first = match new.plan.mount_point() {
                Some(point) => format!("The volume is to be mounted on {point}."),
                None => "The units are to open the volume themselves.".into(),
            };
            change.lines.insert(0, first);
            return change;
        };
        if let Some(dropped) = only_in(earlier_units, units) {
            change.takes_away = true;
            change.lines.push(format!(
                "These leave the service, and stop: {dropped}. They can then start without the \
                 volume, so disable them, or keep them with --start or --optional."
            ));
        }
        change.takes_away |= earlier.plan.address.is_some() && new.plan.address.is_none();
        for ((option, old), (_, new)) in options(earlier).into_iter().zip(options(new)) {
            change
                .lines
                .extend((old != new).then(|| format!("{option} goes from {old} to {new}.")));
        }
        change.takes_away |= new.plan.no_mount && !earlier.plan.no_mount;
        // The command itself may hold a password.
        for (option, old, new) in
            [("--fence", &earlier.fence, &new.fence), ("--check", &earlier.check, &new.check)]
        {
            if old.is_some() && new.is_some() && old != new {
                change.lines.push(format!("{option} gets another command."));
            }
        }
        if !new.runs_like(earlier) {
            change.lines.push("If the service runs on this node, it is restarted.".into());
        } else if change.lines.is_empty() && new != earlier {
            change.lines.push("The record of its units is brought up to date.".into());
        }
        change
    }
}

fn only_in(these: &[String], others: &[String]) -> Option<String> {
    let units = Vec::from_iter(these.iter().filter(|it| !others.contains(it)).map(String::as_str));
    (!units.is_empty()).then(|| units.join(" "))
}

fn options(Settings { plan, .. }: &Settings) -> [(&'static str, String); 7] {
    let time = |seconds: Option<u32>| seconds.map_or("never".into(), |it| format!("{it}s"));
    let command = |is_set| if is_set { "a command" } else { "none" }.into();
    [
        ("--mount", plan.mount_point().unwrap_or("none").into()),
        ("--optional", only_in(&plan.optional, &[]).unwrap_or("none".into())),
        ("--check", command(plan.has_check)),
        ("--address", plan.address.clone().unwrap_or("none".into())),
        ("--takeover", time(plan.takeover_seconds)),
        ("--alone-after", time(plan.alone_after_seconds)),
        ("--fence", command(plan.has_fence)),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn change(edit: fn(&mut Settings)) -> (String, bool) {
        let earlier = Settings::example("depot", &["postgresql.service"]);
        let mut new = earlier.clone();
        edit(&mut new);
        let change = Change::between(Some(&earlier), &new);
        (change.lines.join(" "), change.takes_away)
    }

    #[test]
    fn only_a_set_that_takes_a_unit_or_the_address_away_must_be_confirmed() {
        assert_eq!(change(|_| {}), (String::new(), false));
        let (said, asks) = change(|it| it.plan.units.clear());
        assert!(asks && said.contains("stop: postgresql.service"), "{said}");
        let (said, asks) = change(|it| it.plan.address = None);
        assert!(asks && said.contains("from 192.0.2.10/24 to none"), "{said}");
        let (said, asks) = change(|it| it.plan.units.push("till.service".into()));
        assert!(!asks && said.contains("till.service") && said.contains("restarted"), "{said}");
        let slower = change(|it| it.plan.takeover_seconds = None);
        assert_eq!(slower, ("--takeover goes from 30s to never.".into(), false));
    }

    #[test]
    fn an_optional_unit_or_a_check_comes_without_a_restart_and_no_change_goes_unsaid() {
        let (said, asks) = change(|it| it.plan.optional.push("camera.service".into()));
        assert!(!asks && said.contains("camera.service") && !said.contains("restarted"), "{said}");
        let checked = change(|it| (it.check, it.plan.has_check) = (Some("secret".into()), true));
        assert_eq!(checked, ("--check goes from none to a command.".into(), false));
        let (said, asks) = change(|it| (it.plan.mount, it.plan.no_mount) = (String::new(), true));
        assert!(asks && said.contains("restarted"), "{said}");
        assert_ne!(change(|it| it.named = Some(Vec::new())).0, "");
    }
}
