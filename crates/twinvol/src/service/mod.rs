//! `twinvol service`: the mount, the units and the address that run on one node of the pair.

mod args;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use twinvol_admin::control::client::Daemon;
use twinvol_admin::control::client::{self, Connection};
use twinvol_admin::control::{Query, Response};
use twinvol_admin::report::{Report, service};
use twinvol_host::directory::Directory;
use twinvol_host::directory::settings::{NbdAddress, check_name};
use twinvol_host::system::service::locate;
use twinvol_mirror::{Access, ClientInfo, State};
use twinvol_runner::{Circumstances, Settings, Setup, Source};
use twinvol_service::{Ask, Plan, Refusal};

pub(crate) use self::args::ServiceCommand;
use self::args::{Place, Set, Wait};
use crate::flaps::{self, PATIENCE, await_connected, await_report};
use crate::{confirm, upgrade};

const TAKEOVER_SECONDS: u32 = 30;
const FENCED_TAKEOVER_SECONDS: u32 = 5;

pub(crate) fn run(command: ServiceCommand) -> Result<()> {
    match command {
        ServiceCommand::Set(args) => set(*args),
        ServiceCommand::Status { node, json } => status(&node.directory(), json),
        ServiceCommand::Move { node, to } => ask(&node.directory(), Ask::Move(to)),
        ServiceCommand::Stop(node) => ask(&node.directory(), Ask::Stop),
        ServiceCommand::Start { node, force } => ask(&node.directory(), Ask::Start { force }),
        ServiceCommand::Accept(node) => ask(&node.directory(), Ask::Accept),
        ServiceCommand::Unset(node) => unset(&node.directory()),
        ServiceCommand::Run { name } => run_runner(Settings::load(&name)?),
        ServiceCommand::Attach { label, export, socket } => {
            twinvol_runner::keep_attached(&Source { socket, export }, &label)
        }
    }
}

impl Place {
    fn directory(&self) -> Directory {
        Directory::new(locate(&self.dir))
    }
}

pub(crate) fn ask(node: &impl Daemon, ask: Ask) -> Result<()> {
    flaps::ask(node, &Query::Service(ask))?;
    status(node, false)
}

fn status(node: &impl Daemon, json: bool) -> Result<()> {
    let report = node.report()?;
    let status = report.service.as_ref().ok_or(Refusal::Unset)?;
    let text = match json {
        true => serde_json::to_string_pretty(status)?,
        false => service::render(&report, status),
    };
    say!("{}", text.trim_end());
    Ok(())
}

fn set(args: Set) -> Result<()> {
    let (directory, name) = name_for_root(&args.node.directory())?;
    let node = directory.settings()?;
    let Wait(takeover_seconds) = match args.takeover {
        Some(wait) => wait,
        None if args.fence.is_some() => Wait(Some(FENCED_TAKEOVER_SECONDS)),
        None if args.address.is_some() || node.peer.has_several_hosts() => {
            Wait(Some(TAKEOVER_SECONDS))
        }
        None => bail!(
            "with no --address, no --fence and no second path in `peer`, the standby cannot tell a \
             long cut from a dead node, and a takeover in a cut makes both nodes sell; give one of \
             those, or choose with `--takeover 30s` or `--takeover never`"
        ),
    };
    let (NbdAddress::Unix(socket), None) = (node.nbd, node.nbd_tls) else {
        bail!(
            "a service needs the volume on a Unix socket; set `nbd = \"unix:PATH\"`, without TLS"
        );
    };
    let mut report = Connection::require(&directory)?.report()?;
    if args.format.is_some() && report.status.used_bytes == 0 {
        report = await_connected(&directory, PATIENCE)?
            .context("--format needs both nodes; wait until `twinvol status` says connected")?;
    }
    ensure!(
        report.status.access_setting != Access::Shared,
        "a shared volume cannot keep a stale mount from writing; set `access = \"exclusive\"`"
    );
    ensure!(
        report.status.state != State::Joining && !report.status.outdated,
        "this node has no volume to look at yet; wait until `twinvol status` says connected"
    );
    let is_blank = report.status.used_bytes == 0;
    // A blank volume has no holder yet. The runner's own processes are named after this program.
    let is_units = |client: &ClientInfo| {
        let Some(service) = &report.service else { return false };
        let plan =
            if client.node == node.node { &service.settings } else { &service.peer_settings };
        plan.as_ref().is_some_and(|it| it.no_mount) && service.serving_on.contains(&client.node)
    };
    let mut others = report
        .status
        .client_list
        .iter()
        .filter(|it| !it.name.starts_with("twinvol") && !is_units(it));
    if let Some(user) = others.find(|it| is_blank || (it.holds && it.node == node.node)) {
        bail!("{} uses the volume on {}; unmount and detach it first", user.name, user.node);
    }
    let plan = Plan {
        mount: args.mount.unwrap_or_default(),
        no_mount: args.no_mount,
        units: args.start,
        optional: args.optional,
        address: args.address.map(|it| it.to_string()),
        takeover_seconds,
        alone_after_seconds: args.alone_after.0,
        has_fence: args.fence.is_some(),
        has_check: args.check.is_some(),
    };
    plan.new_option().map_or(Ok(()), |option| check_releases(option, &name, &report))?;
    ensure!(
        !plan.no_mount || report.status.access_setting == Access::Exclusive,
        "only an exclusive volume keeps a stale guest from writing; run `twinvol set {name} access=exclusive` on both nodes"
    );
    let circumstances = Circumstances {
        is_blank,
        is_served: report.service.as_ref().is_some_and(|it| !it.serving_on.is_empty()),
        peers_plan: report.service.and_then(|it| it.peer_settings),
    };
    let settings = Settings {
        name,
        directory: directory.path().to_owned(),
        source: Source { socket: directory.path().join(socket), export: node.volume },
        file_system: String::new(),
        plan,
        fence: args.fence,
        check: args.check,
        named: None,
        named_optional: Vec::new(),
        minor: Vec::new(),
    };
    let mount = settings.plan.mount.clone();
    let is_new = args.mkdir && !Path::new(&mount).exists();
    if is_new {
        fs::create_dir(&mount).with_context(|| format!("cannot make {mount}"))?;
    }
    let set = Setup::check(settings, args.format.as_deref(), &circumstances)
        .and_then(|setup| show_and_apply(setup, args.dry_run, args.yes));
    if is_new && !matches!(set, Ok(Some(_))) {
        let _it_may_be_in_use = fs::remove_dir(&mount);
    }
    let Some((set, has_changed)) = set? else { return Ok(()) };
    ensure!(
        await_report(&directory, PATIENCE, |it| known_plan(it) == Some(&set.plan))?.is_some(),
        "the service is set, but its runner does not report; see `journalctl -u twinvol-service@{}`",
        set.name
    );
    eprintln!("{}", if has_changed { "The changes are made." } else { "Nothing has changed." });
    match circumstances.peers_plan {
        Some(peers) if peers == set.plan => eprintln!("The service is set on both nodes."),
        _ => eprintln!("The service is set on this node. Set the same on the other."),
    }
    Ok(())
}

/// An earlier daemon would pass over the option, on either node, and an earlier runner cannot read it.
fn check_releases(option: &str, name: &str, report: &Report) -> Result<()> {
    let restart =
        format!("move the service to the other node, and restart twinvol-service@{name} here");
    for (who, release, step) in [
        ("this node's daemon", Some(report.version.clone()), "restart it"),
        ("the other node", report.status.peer_version.clone(), "upgrade it"),
        ("this node's runner", twinvol_runner::running_release(name), &restart),
    ] {
        if let Some(release) = release.filter(|it| upgrade::is_before(it, (0, 4))) {
            bail!("{who} runs twinvol {release}, which does not know {option}; first {step}");
        }
    }
    Ok(())
}

/// Returns the settings and whether anything has changed, unless this is a dry run.
fn show_and_apply(setup: Setup, is_dry_run: bool, yes: bool) -> Result<Option<(Settings, bool)>> {
    let change = setup.change();
    let has_changed = !change.lines.is_empty();
    let nothing = (is_dry_run && !has_changed).then(|| "Nothing would change.".to_owned());
    let text =
        Vec::from_iter(nothing.into_iter().chain(change.lines).chain(change.remarks)).join("\n");
    if is_dry_run {
        say!("{text}");
        return Ok(None);
    }
    if !text.is_empty() {
        confirm(&text, yes || !change.takes_away)?;
    }
    Ok(Some((setup.apply()?, has_changed)))
}

fn known_plan(report: &Report) -> Option<&Plan> {
    report.service.as_ref()?.settings.as_ref()
}

fn unset(directory: &Directory) -> Result<()> {
    let (directory, name) = name_for_root(directory)?;
    let report = Connection::require(&directory)?.report()?;
    ensure!(known_plan(&report).is_some() || Settings::load(&name).is_ok(), Refusal::Unset);
    let units = twinvol_runner::unset(&name)?;
    client::ask(&directory, &Query::Service(Ask::Unset))?;
    eprintln!("This node has no service any more.");
    if !units.is_empty() {
        eprintln!("These can now start without the volume, so disable them: {}", units.join(" "));
    }
    Ok(())
}

pub(super) fn name_of(directory: &Directory) -> Result<String> {
    check_name(&directory.path().canonicalize()?.file_name().unwrap_or_default().to_string_lossy())
        .map_err(|advice| anyhow!("a service is named after the node's directory: {advice}"))
}

/// The directory without links, and the name that its service has on this machine.
fn name_for_root(directory: &Directory) -> Result<(Directory, String)> {
    ensure!(
        rustix::process::geteuid().is_root(),
        "only root may say what a machine mounts and starts; run this with sudo"
    );
    directory.settings()?;
    let path = directory.path().canonicalize()?;
    let name = name_of(directory)?;
    if let Some(other) = Settings::load(&name).ok().filter(|it| it.directory != path) {
        bail!("{} has a service named {name} already; rename one", other.directory.display());
    }
    Ok((Directory::new(path), name))
}

fn run_runner(settings: Settings) -> Result<()> {
    let (directory, mut kept) = (Directory::new(settings.directory.clone()), None);
    twinvol_runner::run(settings, |report| {
        let mut connection = match kept.take() {
            Some(connection) => connection,
            None => Connection::open(&directory)?.context("it is not running")?,
        };
        let Response::Brief(brief) = connection.ask(&Query::Runner(report.clone().into()))? else {
            return Err(client::unexpected());
        };
        kept = Some(connection);
        Ok(brief)
    })
}
