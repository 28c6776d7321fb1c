//! Which units belong to a service, and which it only shares with the rest of the machine.
//!
//! A *member* is guarded, and starts and stops with the service. These are members:
//!
//! - Each unit that the operator has named, and each that is `PartOf=` a member.
//! - What a member target pulls in, since a target is only a list.
//! - What a member service pulls in, if that is bound to a member, or nothing else starts it.
//!
//! A member is *optional* if the operator has named it so, or if it is a member only through such a one.
//!
//! systemd's own targets, twinvol's units and those that the boot or the network waits for never are, and
//! what they pull in is the machine's.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};

use crate::systemd::Properties;

const NEEDS: &str = "Requires,BindsTo";
const PULLS: &str = "Requires,BindsTo,Wants,Upholds";
const PULLED_BY: &str = "RequiredBy,BoundBy,WantedBy,UpheldBy,TriggeredBy";
const OTHERS: &str = "ConsistsOf,LoadState,Documentation,DefaultDependencies,BusName,Before";
/// By these and [`NEEDS`], a unit waits for another, or stops with it.
const TIES: &str = "Requisite,PartOf,StopPropagatedFrom,After,Conflicts";
/// The same from the other end. systemd shows a tie at both only while it has both units loaded.
const TIED: &str = "Before,PropagatesStopTo,Conflicts";
/// A member waits for the runner and the mount, so it cannot be something that these wait for.
const EARLY: [&str; 6] = [
    "local-fs.target",
    "sysinit.target",
    "basic.target",
    "network-pre.target",
    "network.target",
    "network-online.target",
];

type Units = BTreeSet<String>;

#[derive(Debug, Default)]
pub(crate) struct Family {
    /// Without the optional ones, here and below.
    pub(crate) members: Units,
    /// The members that another only `Wants=`. The service starts without them.
    pub(crate) minor: Units,
    /// Each service that starts along with the named units, be it a member or not.
    pub(crate) pulled_in: Units,
    /// What those cannot do without.
    pub(crate) needed: Units,
    pub(crate) optional: Units,
    /// A unit, and an optional one that can hold it up or stop it.
    tie: Option<(String, String)>,
}

/// The units that can be reached from the named ones, short of the machine's own.
struct Graph(BTreeMap<String, Properties>);

impl Family {
    pub(crate) fn of(named: &[String], optional: &[String]) -> Result<Family> {
        let names = [PULLS, PULLED_BY, TIES, TIED, OTHERS].join(",");
        let graph = Graph::load(&[named, optional].concat(), |it| Properties::of(it, &names))?;
        Ok(graph.family(named, optional))
    }

    pub(crate) fn check_ties(&self) -> Result<()> {
        let Some((unit, optional)) = &self.tie else { return Ok(()) };
        bail!(
            "{optional} cannot be optional, since {unit} waits for it or stops with it; take it out \
             of that unit's dependencies and order, or name it with --start"
        )
    }

    /// The services that it starts, and that anything else may start or stop too.
    pub(crate) fn shared(&self) -> Vec<String> {
        self.pulled_in.difference(&self.members).cloned().collect()
    }
}

impl Graph {
    fn load(
        named: &[String],
        show: impl Fn(&[String]) -> Result<Vec<Properties>>,
    ) -> Result<Graph> {
        let (mut found, mut asked) = (BTreeMap::new(), Units::from_iter(named.to_vec()));
        let mut next = named.to_vec();
        while !next.is_empty() {
            for unit in show(&std::mem::take(&mut next))? {
                if unit.get("LoadState") != "loaded" || is_the_machines(&unit) {
                    continue;
                }
                if is_service_or_target(unit.id()) {
                    let linked = [unit.units(PULLS), unit.units("ConsistsOf")].concat();
                    next.extend(linked.into_iter().filter(|it| asked.insert(it.clone())));
                }
                found.insert(unit.id().to_owned(), unit);
            }
        }
        Ok(Graph(found))
    }

    fn family(&self, named: &[String], optional: &[String]) -> Family {
        let [named, optional] = [named, optional].map(|it| Units::from_iter(it.to_vec()));
        let all = self.closure(&(&named | &optional), |unit, members| {
            let mut linked = unit.units(PULLS);
            linked.retain(|it| self.0.get(it).is_some_and(|it| belongs(it, unit, members)));
            [linked, unit.units("ConsistsOf")].concat()
        });
        let reach = |among: &Units, links: fn(&Properties) -> &str| {
            self.closure(&named, |unit, _| {
                let linked = [unit.units(links(unit)), unit.units("ConsistsOf")].concat();
                linked.into_iter().filter(|it| among.contains(it)).collect()
            })
        };
        let members = reach(&(&all - &optional), |_| PULLS);
        let vital = reach(&members, |unit| if is_target(unit.id()) { PULLS } else { NEEDS });
        let optional = &all - &members;
        let mut pulled_in = self.closure(&vital, |unit, _| {
            unit.units(PULLS).into_iter().filter(|it| !optional.contains(it)).collect()
        });
        let others = &pulled_in | &members;
        let tie = self.link(&others, &[NEEDS, TIES].join(","), &optional).or_else(|| {
            self.link(&optional, TIED, &others).map(|(optional, other)| (other, optional))
        });
        pulled_in.retain(|it| it.ends_with(".service"));
        Family {
            minor: &members - &vital,
            members,
            pulled_in,
            needed: self.closure(&vital, |unit, _| unit.units(NEEDS)),
            optional,
            tie,
        }
    }

    /// One of the first units, and one of the second that its properties of these names list.
    fn link(&self, first: &Units, names: &str, second: &Units) -> Option<(String, String)> {
        first.iter().find_map(|unit| {
            let linked = self.0.get(unit)?.units(names).into_iter().find(|it| second.contains(it));
            Some((unit.clone(), linked?))
        })
    }

    /// `step` gives the units to which one leads, and is told all that have been found so far.
    fn closure(&self, first: &Units, step: impl Fn(&Properties, &Units) -> Vec<String>) -> Units {
        let mut all = first.clone();
        loop {
            let linked = all.iter().filter_map(|it| self.0.get(it)).flat_map(|it| step(it, &all));
            let new =
                Vec::from_iter(linked.filter(|it| self.0.contains_key(it) && !all.contains(it)));
            if new.is_empty() {
                return all;
            }
            all.extend(new);
        }
    }
}

/// Whether `unit` is a member because the member `puller` pulls it in.
fn belongs(unit: &Properties, puller: &Properties, members: &Units) -> bool {
    if is_target(puller.id()) {
        // These are then refused, since they would start programs that nothing guards.
        let is_trigger = [".socket", ".timer", ".path"].iter().any(|it| unit.id().ends_with(it));
        return is_trigger || is_service_or_target(unit.id());
    }
    // The machine starts early units and those on D-Bus on demand, which no property shows.
    let is_private = unit.get("DefaultDependencies") == "yes"
        && unit.get("BusName").is_empty()
        && unit.units(PULLED_BY).iter().all(|it| members.contains(it));
    let is_bound = unit.units("BindsTo").iter().any(|it| members.contains(it));
    is_service_or_target(unit.id()) && (is_private || is_bound)
}

fn is_the_machines(unit: &Properties) -> bool {
    unit.id().starts_with("twinvol@")
        || unit.id().starts_with("twinvol-service@")
        || unit.id().starts_with("twinvol-data@")
        || unit.get("Documentation").contains("man:systemd.special(7)")
        || unit.units("Before").iter().any(|it| EARLY.contains(&it.as_str()))
}

fn is_target(unit: &str) -> bool {
    unit.ends_with(".target")
}

fn is_service_or_target(unit: &str) -> bool {
    unit.ends_with(".service") || is_target(unit)
}

/// The full names of what an operator has named.
pub(crate) fn identify(names: &[String]) -> Result<Vec<String>> {
    let mut units = Units::new();
    for name in names {
        let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || r":-_.@\".contains(c));
        let found = Properties::of(std::slice::from_ref(name), OTHERS).unwrap_or_default();
        let unit = found.first().filter(|it| is_plain && it.get("LoadState") == "loaded");
        let unit = unit.with_context(|| {
            format!(
                "systemd has no unit {name:?} that it could start; see `systemctl list-unit-files`"
            )
        })?;
        let id = unit.id();
        ensure!(
            !is_the_machines(unit),
            "{id} must run on both nodes; name the units that use the volume"
        );
        units.insert(id.to_owned());
    }
    Ok(units.into_iter().collect())
}

/// A socket, timer or path starts programs that do not stop with it. These and mounts also come early in
/// a boot, so that a guard's `After=` would make a cycle.
pub(crate) fn check_kinds(units: &[String]) -> Result<()> {
    for unit in units {
        ensure!(
            is_service_or_target(unit),
            "{unit} is neither a service nor a target, so twinvol cannot start and stop it safely; \
             run `twinvol service set` without it, and without any unit that it is `PartOf=` or any \
             target that pulls it in"
        );
    }
    Ok(())
}

/// With those that systemd stops along with them.
pub(crate) fn with_dependents(units: &[String]) -> Result<Vec<String>> {
    const DEPENDENTS: &str = "ConsistsOf,BoundBy,RequiredBy";
    let (mut all, mut next) = (Units::from_iter(units.to_vec()), units.to_vec());
    while !next.is_empty() {
        let shown = Properties::of(&next, DEPENDENTS)?;
        next = shown.iter().flat_map(|it| it.units(DEPENDENTS)).collect();
        next.retain(|it| all.insert(it.clone()));
    }
    Ok(all.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each unit is its name, and its properties between semicolons.
    fn family(named: &str, units: &[&str]) -> Family {
        family_beside(named, &[], units)
    }

    fn family_beside(named: &str, optional: &[String], units: &[&str]) -> Family {
        let text = |unit: &&str| {
            format!(
                "LoadState=loaded\nDefaultDependencies=yes\nId={}\n\n",
                unit.replace("; ", "\n")
            )
        };
        let all = Properties::parse(&String::from_iter(units.iter().map(text)));
        let show = |asked: &[String]| {
            Ok(all.iter().filter(|unit| asked.iter().any(|it| it == unit.id())).cloned().collect())
        };
        let named = [named.to_owned()];
        Graph::load(&[&named, optional].concat(), show).unwrap().family(&named, optional)
    }

    fn names(units: impl IntoIterator<Item = String>) -> String {
        Vec::from_iter(units).join(" ")
    }

    #[test]
    fn only_services_and_targets_are_taken() {
        check_kinds(&["till.service".into(), "till.target".into()]).unwrap();
        for kind in ["socket", "timer", "path", "mount", "automount"] {
            assert!(check_kinds(&[format!("till.{kind}")]).is_err(), "{kind}");
        }
    }

    #[test]
    fn a_targets_members_belong_to_the_service_and_the_machines_units_do_not() {
        let family = family(
            "depot.target",
            &[
                "depot.target; Wants=till.service network-online.target twinvol@depot.service \
                 absent.service logs.mount",
                "till.service; WantedBy=depot.target multi-user.target",
                "network-online.target; Documentation=man:systemd.special(7); Wants=wait.service",
                "wait.service; WantedBy=network-online.target",
                "twinvol@depot.service",
                "absent.service; LoadState=not-found",
                "logs.mount",
            ],
        );
        assert_eq!(names(family.shared()) + &names(family.minor), "");
        assert_eq!(names(family.members), "depot.target till.service");
    }

    #[test]
    fn an_optional_unit_takes_only_what_is_its_own_and_may_hold_nothing_up() {
        let beside_camera = |till: &str| {
            let units = [
                &format!("till.service; Requires=db.service; {till}"),
                "db.service; RequiredBy=till.service camera.service",
                "camera.service; Requires=db.service frames.service; After=db.service",
                "frames.service; RequiredBy=camera.service",
            ];
            family_beside("till.service", &["camera.service".into()], &units)
        };
        for till in ["Before=", "Wants=camera.service", "ConsistsOf=camera.service"] {
            let family = beside_camera(till);
            family.check_ties().unwrap();
            assert_eq!(names(family.optional), "camera.service frames.service", "{till}");
            assert_eq!(names(family.members), "db.service till.service", "{till}");
            assert_eq!(names(family.pulled_in), "db.service till.service", "{till}");
        }
        for till in ["BindsTo=camera.service", "PartOf=camera.service", "After=frames.service"] {
            let refusal = beside_camera(till).check_ties().unwrap_err().to_string();
            assert!(refusal.contains("since till.service waits for it"), "{till}");
        }
        let units = ["till.service", "camera.service; Before=till.service"];
        assert!(family_beside("till.service", &["camera.service".into()], &units).tie.is_some());
    }

    /// U71.
    #[test]
    fn what_the_boot_or_the_network_waits_for_is_no_member_even_of_a_target() {
        let family = family(
            "depot.target",
            &[
                "depot.target; Wants=nfs.service nftables.service networking.service wait.service",
                "nfs.service; DefaultDependencies=no; Before=depot.target multi-user.target",
                "nftables.service; DefaultDependencies=no; Before=network-pre.target shutdown.target",
                "networking.service; DefaultDependencies=no; Before=network.target",
                "wait.service; Before=network-online.target",
            ],
        );
        assert_eq!(names(family.members), "depot.target nfs.service");
    }

    #[test]
    fn a_target_that_pulls_in_a_socket_is_refused() {
        let family = family("depot.target", &["depot.target; Wants=till.socket", "till.socket"]);
        assert!(check_kinds(&Vec::from_iter(family.members)).is_err());
    }

    #[test]
    fn what_a_service_pulls_in_belongs_to_it_unless_something_else_may_start_that() {
        let family = family(
            "nfs.service",
            &[
                "nfs.service; Requires=mountd.service db.service docker.service; \
                 Wants=statd.service camera.service rpcbind.socket",
                "mountd.service; DefaultDependencies=no; BindsTo=nfs.service",
                "statd.service; DefaultDependencies=no; WantedBy=nfs.service",
                "db.service; RequiredBy=nfs.service camera.service",
                "camera.service; WantedBy=nfs.service; Requires=db.service",
                "docker.service; WantedBy=multi-user.target; Wants=containerd.service",
                "containerd.service; WantedBy=docker.service",
                "rpcbind.socket; WantedBy=nfs.service",
            ],
        );
        assert_eq!(names(family.shared()), "containerd.service docker.service statd.service");
        assert_eq!(names(family.members), "camera.service db.service mountd.service nfs.service");
        assert_eq!(names(family.minor), "camera.service");
        assert_eq!(names(family.needed), "db.service docker.service mountd.service nfs.service");
    }
}
