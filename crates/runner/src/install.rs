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
use crate::settings::{Settings, Source, remove_file};
use crate::systemd::systemctl;
use crate::worker::go_on;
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
        settings.plan.mount = check_mount_point(&settings, in_use.as_ref().map(|it| &it.plan))?;
        check_address(&settings, earlier.as_ref().map(|it| &it.plan), known)?;
        check_machine(&settings.name)?;
        settings.named = Some(members::identify(&settings.plan.units)?);
        let family = settings.family()?;
        let shared = family.shared();
        settings.plan.units = family.members.into_iter().collect();
        settings.minor = family.minor.into_iter().collect();
        members::check_kinds(&settings.plan.units)?;
        check_overlap(&settings, &settings.others())?;
        check_none_runs(&settings.plan.units, in_use.as_ref())?;
        let must_format;
        (settings.file_system, must_format) = find_file_system(&settings, format, known)?;
        // A depot that sells from it already must still be able to change a setting, or a server.
        if !known.is_served
            && earlier.as_ref().is_none_or(|it| it.file_system != settings.file_system)
        {
            mount::check_kind(&settings.file_system)?;
        }
        Ok(Setup { settings, earlier, must_format, shared })
    }

    pub fn change(&self) -> Change {
        let mut change = Change::between(self.earlier.as_ref(), &self.settings);
        let Settings { file_system, .. } = &self.settings;
        if self.must_format {
            change.lines.push(format!("The volume gets a new {file_system} file system."));
        }
        if !self.shared.is_empty() {
            change.lines.push(format!(
                "These are watched, but stay free, since the machine may need them too: {}. \
                 Add --start for any that uses the volume.",
                self.shared.join(" ")
            ));
        }
        change
            .lines
            .extend(mount::check_kind(file_system).err().map(|it| format!("WARNING: {it}.")));
        change
    }

    pub fn apply(self) -> Result<Settings> {
        let Setup { settings, earlier, must_format, .. } = self;
        let (name, point) = (&settings.name, &settings.plan.mount);
        let earlier_point = earlier.map(|it| it.plan.mount);
        bare::protect(point, true)?;
        if must_format {
            format(&settings).inspect_err(|_| {
                go_on(bare::protect(point, earlier_point.as_ref() == Some(point)));
            })?;
        }
        if let Some(earlier) = earlier_point.filter(|it| it != point) {
            go_on(bare::protect(&earlier, false));
        }
        let runner = [units::runner(name)];
        units::guard(name, &settings.plan.units)?;
        units::reload()?;
        settings.write(&Settings::path(name))?;
        systemctl(&["enable", "--no-reload"], &runner)?;
        if settings.directory == Path::new("/var/lib/twinvol").join(name) {
            systemctl(&["enable", "--no-reload"], &[format!("twinvol@{name}.service")])?;
        }
        // The links that `enable` has made must outlast a power cut too.
        rustix::fs::syncfs(fs::File::open("/etc/systemd/system")?)?;
        systemctl(&["reload-or-restart"], &runner)?;
        Ok(settings)
    }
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
    plan.iter().for_each(|it| go_on(bare::protect(&it.mount, false)));
    Ok(plan.map(|it| it.units).unwrap_or_default())
}

/// Protects what an earlier release has set up. Fails if `set` would not take that any more.
pub(crate) fn review(settings: &Settings) -> Result<()> {
    let Plan { mount: point, units, .. } = &settings.plan;
    let protected = bare::protect(point, true).and_then(|()| bare::check_empty(point));
    let guarded = members::check_kinds(units)
        .and_then(|()| if units::guard(&settings.name, units)? { units::reload() } else { Ok(()) });
    protected.and(guarded)?;
    settings.address().map_or(Ok(()), Address::check_label)?;
    check_overlap(settings, &settings.others())?;
    if let Some(unit) = settings.family()?.members.iter().find(|it| !units.contains(it)) {
        bail!(
            "the service starts {unit}, but neither guards nor stops it; run `twinvol service set` \
             again on both nodes"
        );
    }
    mount::check_kind(&settings.file_system)
}

/// Each of two services may run on another node, so they can have nothing in common.
fn check_overlap(settings: &Settings, others: &[Settings]) -> Result<()> {
    let ours = &settings.plan;
    for other @ Settings { name, plan: theirs, .. } in others {
        let lies_in =
            |inner: &Plan, outer: &Plan| Path::new(&inner.mount).starts_with(&outer.mount);
        let unit = ours.units.iter().find(|it| theirs.units.contains(it));
        let mount = (lies_in(ours, theirs) || lies_in(theirs, ours)).then_some(&theirs.mount);
        let ip = |it: &Settings| it.address().map(Address::ip);
        let address = theirs.address.as_ref().filter(|_| ip(settings) == ip(other));
        if let Some(common) = unit.or(mount).or(address) {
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
        let started = in_use.family()?.members;
        running.retain(|it| !in_use.plan.units.contains(it) && !started.contains(it));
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
        "another machine has the address {address}; choose one that is free"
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
        assert_eq!(check(|it| it.mount = "/srv/depot2".into()), "");
        assert!(check(|it| it.units.push("camera.service".into())).starts_with("camera.service"));
        assert!(check(|it| it.mount = "/srv/depot/cams".into()).starts_with("/srv/depot belongs"));
        assert!(check(|it| it.address = Some("192.0.2.10/25".into())).starts_with("192.0.2.10"));
    }
}
