//! `service set` and `service unset`. Every check comes before the first change.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use twinvol_service::Plan;
use twinvol_service::runner::Probe;

use crate::address::Address;
use crate::attachment::Attachment;
use crate::change::Change;
use crate::files::remove_file;
use crate::settings::{Settings, Source};
use crate::systemd::{Properties, systemctl};
use crate::tool::go_on;
use crate::{bare, members, mount, tool, units};

const LABEL: &str = "twinvol service set";

/// What the daemon has said.
pub struct Circumstances {
    /// Nothing has ever been written to the volume.
    pub is_blank: bool,
    /// Either node runs the service.
    pub is_served: bool,
    /// The other node's service, if it may be running.
    pub peers_plan: Option<Plan>,
}

/// A `service set` that has passed its checks, and has changed nothing yet.
pub struct Setup {
    settings: Settings,
    earlier: Option<Settings>,
    must_format: bool,
    shared: Vec<String>,
    /// How the machine differs from settings that are the same as before.
    repairs: Vec<String>,
}

impl Setup {
    /// Completes `settings` with what it finds. `format` is the file system to make first.
    pub fn check(
        mut settings: Settings,
        format: Option<&str>,
        known: &Circumstances,
    ) -> Result<Setup> {
        let earlier = Settings::read(&Settings::path(&settings.name)).unwrap_or_default();
        let in_use = Settings::read(&Settings::path_in_use(&settings.name))?;
        if !settings.plan.no_mount {
            settings.plan.mount = check_mount_point(&settings, in_use.as_ref().map(|it| &it.plan))?;
        }
        check_address(&settings, earlier.as_ref().map(|it| &it.plan), known)?;
        check_machine(&settings.name)?;
        let named = members::identify(&settings.plan.units)?;
        settings.named_optional = members::identify(&settings.plan.optional)?;
        if let Some(unit) = named.iter().find(|it| settings.named_optional.contains(it)) {
            bail!("{unit} is named by both --start and --optional; choose one");
        }
        settings.named = Some(named);
        let family = settings.family()?;
        family.check_ties()?;
        let shared = family.shared();
        settings.plan.units = family.members.into_iter().collect();
        settings.minor = family.minor.into_iter().collect();
        settings.plan.optional = family.optional.into_iter().collect();
        members::check_kinds(&settings.plan.all_units())?;
        check_overlap(&settings, &settings.others())?;
        check_none_runs(&settings.plan.all_units(), in_use.as_ref())?;
        let mut must_format = false;
        if !settings.plan.no_mount {
            (settings.file_system, must_format) = find_file_system(&settings, format, known)?;
        }
        // A depot that sells from it already must still be able to change a setting, or a server.
        if !known.is_served
            && earlier.as_ref().is_none_or(|it| it.file_system != settings.file_system)
        {
            check_kind(&settings)?;
        }
        let is_repeated = earlier.as_ref() == Some(&settings);
        let repairs = if is_repeated { repairs(&settings, in_use.as_ref())? } else { Vec::new() };
        Ok(Setup { settings, earlier, must_format, shared, repairs })
    }

    pub fn change(&self) -> Change {
        let mut change = Change::between(self.earlier.as_ref(), &self.settings);
        let Settings { file_system, .. } = &self.settings;
        if self.must_format {
            change.lines.push(format!("The volume gets a new {file_system} file system."));
        }
        change.lines.extend_from_slice(&self.repairs);
        if !self.shared.is_empty() {
            change.remarks.push(format!(
                "These are watched, but stay free, since the machine may need them too: {}. \
                 Add --start for any that uses the volume.",
                self.shared.join(" ")
            ));
        }
        change.remarks.extend(check_kind(&self.settings).err().map(|it| format!("WARNING: {it}.")));
        change
    }

    pub fn apply(self) -> Result<Settings> {
        let is_unchanged = self.change().lines.is_empty();
        let Setup { settings, earlier, must_format, .. } = self;
        let (name, point) = (&settings.name, settings.plan.mount_point());
        let runner = [units::runner(name)];
        if is_unchanged {
            // It only looks for hazards again.
            systemctl(&["reload"], &runner)?;
            return Ok(settings);
        }
        let earlier_point = earlier.as_ref().and_then(|it| it.plan.mount_point());
        if let Some(point) = point {
            bare::protect(point, true)?;
            if must_format {
                format(&settings)
                    .inspect_err(|_| go_on(bare::protect(point, earlier_point == Some(point))))?;
            }
        }
        if let Some(earlier) = earlier_point.filter(|_| earlier_point != point) {
            go_on(bare::protect(earlier, false));
        }
        units::guard(name, &settings.plan.all_units())?;
        units::reload()?;
        settings.write(&Settings::path(name))?;
        systemctl(&["enable", "--no-reload"], &started_at_boot(&settings))?;
        // The links that `enable` has made must outlast a power cut too.
        rustix::fs::syncfs(fs::File::open("/etc/systemd/system")?)?;
        systemctl(&["reload-or-restart"], &runner)?;
        Ok(settings)
    }
}

/// The runner comes first.
fn started_at_boot(Settings { name, directory, .. }: &Settings) -> Vec<String> {
    let is_packaged = *directory == Path::new("/var/lib/twinvol").join(name);
    let daemon = is_packaged.then(|| format!("twinvol@{name}.service"));
    [units::runner(name)].into_iter().chain(daemon).collect()
}

fn repairs(settings: &Settings, in_use: Option<&Settings>) -> Result<Vec<String>> {
    let Settings { name, plan, .. } = settings;
    let mut repairs = Vec::new();
    if let Some(point) = plan.mount_point().filter(|it| !bare::is_protected(it)) {
        repairs.push(format!("{point} is made immutable again."));
    }
    if !units::wrong_guards(name, &plan.all_units())?.is_empty() {
        repairs.push("The units' guards are put right.".into());
    }
    for unit in started_at_boot(settings) {
        if !systemctl(&["is-enabled"], std::slice::from_ref(&unit)).is_ok_and(|it| it == "enabled")
        {
            repairs.push(format!("{unit} is enabled again."));
        }
    }
    if units::running(&[units::runner(name)])?.is_empty() {
        repairs.push(format!("{} is started.", units::runner(name)));
    }
    if in_use.is_some_and(|it| !it.runs_like(settings)) {
        repairs.push("The service still runs by earlier settings, and is restarted.".into());
    }
    Ok(repairs)
}

/// That of the service's runner, if one runs. An upgrade leaves a seller's as it is.
pub fn running_release(name: &str) -> Option<String> {
    check_machine(name).ok()?;
    let shown = Properties::of(&[units::runner(name)], "MainPID").ok()?.pop()?;
    let said = tool::run(&format!("/proc/{}/exe", shown.get("MainPID")), ["--version"]).ok()?;
    said.split(' ').nth(1).map(str::to_owned)
}

fn check_kind(settings: &Settings) -> Result<()> {
    if settings.plan.no_mount { Ok(()) } else { mount::check_kind(&settings.file_system) }
}

/// Stops the service here, which hands it to the other node. Returns the units, which are free again.
pub fn unset(name: &str) -> Result<Vec<String>> {
    check_machine(name)?;
    let path = Settings::path(name);
    let plan = Settings::read(&path).unwrap_or_default().map(|it| it.plan);
    systemctl(&["disable", "--now", "--no-reload"], &[units::runner(name)])?;
    units::guard(name, &[])?;
    units::reload()?;
    remove_file(&path)?;
    go_on(remove_file(&Settings::path_of_peers_card(name)));
    plan.iter().filter_map(Plan::mount_point).for_each(|it| go_on(bare::protect(it, false)));
    Ok(plan.map(|it| it.all_units()).unwrap_or_default())
}

/// Protects what an earlier release has set up. Fails if `set` would not take that any more.
pub(crate) fn review(settings: &Settings) -> Result<()> {
    let (point, units) = (settings.plan.mount_point(), &settings.plan.all_units());
    let protected =
        point.map_or(Ok(()), |it| bare::protect(it, true).and_then(|()| bare::check_empty(it)));
    let guarded = members::check_kinds(units)
        .and_then(|()| if units::guard(&settings.name, units)? { units::reload() } else { Ok(()) });
    protected.and(guarded)?;
    settings.address().map_or(Ok(()), Address::check_label)?;
    check_overlap(settings, &settings.others())?;
    let family = settings.family()?;
    family.check_ties()?;
    if let Some(unit) = family.members.union(&family.optional).find(|it| !units.contains(it)) {
        bail!(
            "the service starts {unit}, but neither guards nor stops it; run `twinvol service set` \
             again on both nodes"
        );
    }
    check_kind(settings)
}

/// Each of two services may run on another node, so they can have nothing in common.
fn check_overlap(settings: &Settings, others: &[Settings]) -> Result<()> {
    let ours = &settings.plan;
    for other @ Settings { name, plan: theirs, .. } in others {
        let lies_in = |inner: &Plan, outer: &Plan| {
            outer.mount_point().is_some_and(|it| Path::new(&inner.mount).starts_with(it))
        };
        let unit = ours.all_units().into_iter().find(|it| theirs.all_units().contains(it));
        let mount = (lies_in(ours, theirs) || lies_in(theirs, ours)).then_some(&theirs.mount);
        let ip = |it: &Settings| it.address().map(Address::ip);
        let address = theirs.address.as_ref().filter(|_| ip(settings) == ip(other));
        if let Some(common) = unit.as_ref().or(mount).or(address) {
            bail!(
                "{common} belongs to the service {name}, and two services cannot share it; take it \
                 out of one with `twinvol service set`"
            );
        }
    }
    Ok(())
}

fn check_none_runs(units: &[String], in_use: Option<&Settings>) -> Result<()> {
    let mut running = units::running(units)?;
    if let Some(in_use) = in_use {
        let family = in_use.family()?;
        let started = &family.members | &family.optional;
        running.retain(|it| !in_use.plan.all_units().contains(it) && !started.contains(it));
    }
    if let Some(unit) = running.first() {
        bail!(
            "{unit} is running, and from now on only twinvol may start it; stop it first, or if both \
             nodes need it, keep it out of the service's units and targets"
        );
    }
    Ok(())
}

fn check_machine(name: &str) -> Result<()> {
    ensure!(
        Path::new("/run/systemd/system").exists(),
        "a service needs a machine that runs systemd"
    );
    systemctl(&["cat"], &[units::runner(name)])
        .map(drop)
        .context("the unit twinvol-service@ is missing; install twinvol's package")
}

/// Returns it without links.
fn check_mount_point(settings: &Settings, in_use: Option<&Plan>) -> Result<String> {
    let given = &settings.plan.mount;
    let path = fs::canonicalize(given).ok().filter(|it| it.is_dir());
    let path = path.with_context(|| format!("there is no directory {given}; add --mkdir"))?;
    let point = path.to_str().context("the mount point's name must be UTF-8")?;
    if in_use.is_some_and(|it| it.mount == point) {
        return Ok(point.to_owned());
    }
    ensure!(!mount::is_mounted(point), "something is mounted on {point}; unmount it first");
    ensure!(
        fs::read_dir(point)?.next().is_none(),
        "{point} is not empty, and the mount would hide what it holds; move that away first"
    );
    ensure!(
        tool::run("findmnt", ["--fstab", "--mountpoint", point]).is_err(),
        "/etc/fstab has a line for {point}, by which a standby could mount it; remove that line"
    );
    // Whoever can put a link in its place could have root mount the volume anywhere.
    for (directory, inner) in path.ancestors().skip(1).zip(path.ancestors()) {
        let (found, is_roots) = (directory.metadata()?, inner.metadata()?.uid() == 0);
        let is_safe = found.mode() & 0o022 == 0 || (found.mode() & 0o1000 != 0 && is_roots);
        ensure!(
            found.uid() == 0 && is_safe,
            "users other than root can change {}; choose a mount point like /srv/{}",
            directory.display(),
            settings.name
        );
    }
    Ok(point.to_owned())
}

fn check_address(settings: &Settings, earlier: Option<&Plan>, known: &Circumstances) -> Result<()> {
    let has_it = |plan: Option<&Plan>| plan.is_some_and(|it| it.address == settings.plan.address);
    let Some(address) = settings.address().filter(|_| !has_it(earlier)) else { return Ok(()) };
    address.interface()?;
    address.check_label()?;
    ensure!(!address.is_ours(), "{address} is this machine's own; the service needs one to itself");
    ensure!(
        has_it(known.peers_plan.as_ref()) || address.probe() != Probe::Answers,
        "another machine has the address {address}; choose one that is free, or if the other node serves there, \
         wait until `twinvol status` says connected"
    );
    Ok(())
}

fn format(settings: &Settings) -> Result<()> {
    let volume = Attachment::new(&settings.source, LABEL)?;
    tool::run(&format!("mkfs.{}", settings.file_system), ["-q", &volume.device]).map(drop)
}

/// Returns its kind, and whether it has yet to be made.
fn find_file_system(
    settings: &Settings,
    format: Option<&str>,
    known: &Circumstances,
) -> Result<(String, bool)> {
    let read_only =
        Source { export: format!("{}.ro", settings.source.export), ..settings.source.clone() };
    let looking = Attachment::new(&read_only, LABEL)?;
    let [kind, usage] = ["TYPE", "USAGE"].map(|tag| {
        let arguments = ["--probe", "--output=value", "--match-tag", tag, &looking.device];
        tool::run("blkid", arguments).unwrap_or_default()
    });
    drop(looking);
    match format {
        _ if usage == "filesystem" && format.is_none_or(|it| it == kind) => Ok((kind, false)),
        Some(format) if known.is_blank => Ok((format.to_owned(), true)),
        Some(_) => {
            bail!("--format takes only a volume that has never been written")
        }
        None if known.is_blank => {
            bail!("the volume has no file system; add `--format ext4` to make one")
        }
        None => bail!(
            "the volume has no file system that fills it; a service cannot use partitions, LVM or LUKS"
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_services_share_no_unit_mount_or_address() {
        let depot = [Settings::example("depot", &["till.service", "camera.service"])];
        let check = |change: fn(&mut Plan)| {
            let mut cams = Settings::example("cams", &["other.service"]);
            cams.plan.address = Some("192.0.2.11/24".into());
            change(&mut cams.plan);
            check_overlap(&cams, &depot).err().map(|it| it.to_string()).unwrap_or_default()
        };
        assert_eq!(check(|_| {}), "");
        assert_eq!(check(|it| (it.mount, it.no_mount) = (String::new(), true)), "");
        assert!(check(|it| it.optional.push("till.service".into())).starts_with("till.service"));
        assert_eq!(check(|it| it.mount = "/srv/depot2".into()), "");
        assert!(check(|it| it.units.push("camera.service".into())).starts_with("camera.service"));
        assert!(check(|it| it.mount = "/srv/depot/cams".into()).starts_with("/srv/depot belongs"));
        assert!(check(|it| it.address = Some("192.0.2.10/25".into())).starts_with("192.0.2.10"));
    }
}
