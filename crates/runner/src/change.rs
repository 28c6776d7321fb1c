//! What a `service set` changes, in words for the operator.

use crate::settings::Settings;

#[derive(Debug, Default)]
pub struct Change {
    /// Each is a sentence.
    pub lines: Vec<String>,
    /// It takes away a unit or the address, as a command does that lacks an option by mistake.
    pub takes_away: bool,
}

impl Change {
    pub(crate) fn between(earlier: Option<&Settings>, new: &Settings) -> Change {
        let (units, mut change) = (&new.plan.units, Change::default());
        let earlier_units = earlier.map_or(&[][..], |it| &it.plan.units);
        if let Some(added) = only_in(units, earlier_units) {
            change.lines.push(format!("From now on only the service starts these: {added}."));
        }
        let Some(earlier) = earlier else {
            change.lines.insert(0, format!("The volume is to be mounted on {}.", new.plan.mount));
            return change;
        };
        if let Some(dropped) = only_in(earlier_units, units) {
            change.takes_away = true;
            change.lines.push(format!(
                "These leave the service, and stop: {dropped}. They can then start without the \
                 volume, so disable them, or keep them with --start."
            ));
        }
        change.takes_away |= earlier.plan.address.is_some() && new.plan.address.is_none();
        for ((option, old), (_, new)) in options(earlier).into_iter().zip(options(new)) {
            change
                .lines
                .extend((old != new).then(|| format!("{option} goes from {old} to {new}.")));
        }
        // The command itself may hold a password.
        if earlier.fence.as_ref().zip(new.fence.as_ref()).is_some_and(|(old, new)| old != new) {
            change.lines.push("--fence gets another command.".into());
        }
        if !new.runs_like(earlier) {
            change.lines.push("If the service runs on this node, it is restarted.".into());
        }
        change
    }
}

fn only_in(these: &[String], others: &[String]) -> Option<String> {
    let units = Vec::from_iter(these.iter().filter(|it| !others.contains(it)).map(String::as_str));
    (!units.is_empty()).then(|| units.join(" "))
}

fn options(Settings { plan, .. }: &Settings) -> [(&'static str, String); 5] {
    let time = |seconds: Option<u32>| seconds.map_or("never".into(), |it| format!("{it}s"));
    [
        ("--mount", plan.mount.clone()),
        ("--address", plan.address.clone().unwrap_or("none".into())),
        ("--takeover", time(plan.takeover_seconds)),
        ("--alone-after", time(plan.alone_after_seconds)),
        ("--fence", if plan.has_fence { "a command" } else { "none" }.into()),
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
}
