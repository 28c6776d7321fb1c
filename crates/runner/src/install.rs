//! `service set` and `service unset`. Every check comes before the first change.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use twinvol_service::Plan;
use twinvol_service::runner::Probe;

use crate::address::Address;
use crate::attachment::Attachment;
use crate::settings::{Settings, Source, remove_file};
use crate::worker::go_on;
use crate::{bare, mount, tool, units};

/// What the daemon has said.
pub struct Circumstances {
    /// Nothing has ever been written to the volume.
    pub is_blank: bool,
    /// The other node's service, if it may be running.
    pub peers_plan: Option<Plan>,
}

/// Completes `settings` with what it finds, and returns them. `format` makes that file system first.
pub fn set(
    mut settings: Settings,
    format: Option<&str>,
    circumstances: &Circumstances,
) -> Result<Settings> {
    let name = settings.name.clone();
    let earlier = Settings::read(&Settings::path(&name)).unwrap_or_default().map(|it| it.plan);
    let in_use = Settings::read(&Settings::path_in_use(&name))?.map(|it| it.plan);
    settings.plan.mount = check_mount_point(&settings, in_use.as_ref())?;
    check_address(&settings, earlier.as_ref(), circumstances)?;
    check_machine(&name)?;
    settings.plan.units = units::resolve(&settings.plan.units)?;
    let is_ours = |unit: &String| in_use.as_ref().is_some_and(|it| it.units.contains(unit));
    if let Some(unit) = units::running(&settings.plan.units)?.iter().find(|it| !is_ours(it)) {
        bail!("{unit} is running, and from now on only twinvol may start it; stop it first");
    }
    let point = &settings.plan.mount;
    bare::protect(point, true)?;
    settings.file_system =
        find_file_system(&settings, format, circumstances).inspect_err(|_| {
            go_on(bare::protect(point, earlier.as_ref().is_some_and(|it| it.mount == *point)));
        })?;

    if let Some(earlier) = earlier.filter(|it| it.mount != settings.plan.mount) {
        go_on(bare::protect(&earlier.mount, false));
    }
    let runner = [units::runner(&name)];
    units::guard(&name, &settings.plan.units)?;
    settings.write(&Settings::path(&name))?;
    units::systemctl(&["enable", "--no-reload"], &runner)?;
    if settings.directory == Path::new("/var/lib/twinvol").join(&name) {
        units::systemctl(&["enable", "--no-reload"], &[format!("twinvol@{name}.service")])?;
    }
    // The links that `enable` has made must outlast a power cut too.
    rustix::fs::syncfs(fs::File::open("/etc/systemd/system")?)?;
    units::systemctl(&["reload-or-restart"], &runner)?;
    Ok(settings)
}

/// Stops the service here, which hands it to the other node. Returns the units, which are free again.
pub fn unset(name: &str) -> Result<Vec<String>> {
    check_machine(name)?;
    let path = Settings::path(name);
    let plan = Settings::read(&path).unwrap_or_default().map(|it| it.plan);
    units::systemctl(&["disable", "--now", "--no-reload"], &[units::runner(name)])?;
    units::guard(name, &[])?;
    remove_file(&path)?;
    plan.iter().for_each(|it| go_on(bare::protect(&it.mount, false)));
    Ok(plan.map(|it| it.units).unwrap_or_default())
}

/// Protects what an earlier release has set up. Fails if `set` would not take that any more.
pub(crate) fn review(settings: &Settings) -> Result<()> {
    let Plan { mount: point, units, .. } = &settings.plan;
    bare::protect(point, true)?;
    bare::check_empty(point)?;
    units::check_kinds(units)?;
    settings.address().map_or(Ok(()), Address::check_label)
}

fn check_machine(name: &str) -> Result<()> {
    ensure!(
        Path::new("/run/systemd/system").exists(),
        "a service needs a machine that runs systemd"
    );
    units::systemctl(&["cat"], &[units::runner(name)])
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

fn find_file_system(
    settings: &Settings,
    format: Option<&str>,
    known: &Circumstances,
) -> Result<String> {
    const LABEL: &str = "twinvol service set";
    let read_only =
        Source { export: format!("{}.ro", settings.source.export), ..settings.source.clone() };
    let looking = Attachment::new(&read_only, LABEL)?;
    let [kind, usage] = ["TYPE", "USAGE"].map(|tag| {
        let arguments = ["--probe", "--output=value", "--match-tag", tag, &looking.device];
        tool::run("blkid", arguments).unwrap_or_default()
    });
    drop(looking);
    match format {
        _ if usage == "filesystem" && format.is_none_or(|it| it == kind) => Ok(kind),
        Some(format) if known.is_blank => {
            let volume = Attachment::new(&settings.source, LABEL)?;
            tool::run(&format!("mkfs.{format}"), ["-q", &volume.device])?;
            Ok(format.to_owned())
        }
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
