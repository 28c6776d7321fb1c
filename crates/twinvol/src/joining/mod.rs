//! `twinvol invite` and `twinvol join`: making the second node of a pair from a token.

mod counterpart;
mod token;

use std::path::{Path, absolute};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use twinvol_admin::control::client::Connection;
use twinvol_admin::tls::Mismatch;
use twinvol_daemon::link::key_check;
use twinvol_host::directory::Directory;
use twinvol_host::directory::addresses::Addresses;
use twinvol_host::directory::invitation::Invitation;
use twinvol_host::directory::keys::SecretKey;
use twinvol_host::directory::settings::{HostPort, NbdAddress, Settings, check_name};
use twinvol_host::system::service;
use twinvol_host::units;

use self::token::Token;
use super::args::Node;
use super::setup;

const LONGEST_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);
const PATIENCE: Duration = Duration::from_secs(30);
/// Among the settings that a token leaves out, since it carries no key of the store.
const BACKUPS: &str = "backups";
const ASK_AGAIN: &str = "run `twinvol invite DIR` on the other node for a new one";

#[derive(Args)]
pub(super) struct Invite {
    #[command(flatten)]
    place: Place,
    /// Where the other node reaches this one; may be repeated [default: found from `listen`]
    #[arg(long, value_name = "HOST:PORT")]
    address: Vec<HostPort>,
    /// How long the token works
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = life)]
    valid_for: Duration,
}

#[derive(Args)]
pub(super) struct Join {
    #[command(flatten)]
    place: Place,
    /// As `invite` printed it on the other node, or - to read it from standard input
    token: String,
    /// This node's name [default: that of the node which it replaces, or else like b for a]
    #[arg(long = "node", value_name = "NAME", value_parser = check_name)]
    name: Option<String>,
    /// Where this node listens for the other; may be repeated [default: where that dials it]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Vec<HostPort>,
    /// Where clients connect [default: as on the other node if that fits here, or else unix:DIR/nbd]
    #[arg(long, value_name = "HOST:PORT|unix:PATH")]
    nbd: Option<NbdAddress>,
    /// Where to serve /metrics and the status page [default: as on the other node, if that fits here]
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<HostPort>,
    /// Where to serve the admin API [default: as on the other node, if that fits here]
    #[arg(long, value_name = "HOST:PORT")]
    admin: Option<HostPort>,
}

#[derive(Args)]
struct Place {
    #[command(flatten)]
    node: Node,
    /// Do not enable and start the unit of a node in /var/lib/twinvol
    #[arg(long)]
    no_start: bool,
}

fn life(text: &str) -> Result<Duration, &'static str> {
    let sensible = Duration::from_secs(1)..=LONGEST_LIFE;
    let time = humantime::parse_duration(text).ok().filter(|it| sensible.contains(it));
    time.ok_or("write a time from 1s to 7d")
}

pub(super) fn invite(Invite { place, address, valid_for }: Invite) -> Result<()> {
    if let Some(unit) = place.unit() {
        place.node.directory().settings()?;
        start(&unit)?;
    }
    place.node.edit(|directory| {
        let own = directory.settings()?;
        let status = Connection::open(directory)?.map(Connection::report).transpose()?;
        let status = status.map(|report| report.status);
        ensure!(
            status.as_ref().is_none_or(|it| !it.linked),
            "this node is linked with its peer, and a pair has two; to replace that one, stop it first"
        );
        let known_peer = status.as_ref().and_then(|it| it.peer.clone());
        let settings = Settings {
            node: known_peer.unwrap_or_else(|| counterpart::name(&own.node)),
            trusted_keys: vec![directory.key()?.public()],
            ..counterpart::settings(&own, &absolute(directory.path())?, address)?
        };
        let key = SecretKey::generate()?;
        let expires_unix_seconds = (units::unix_time() + valid_for).as_secs();
        directory.set_invitation(&Invitation { key: key.public(), expires_unix_seconds })?;
        setup::reload(directory)?;
        let (secret, mut left_out) = (key.to_text(), counterpart::left_out(&own, &settings));
        let options = String::from_iter(left_out.keys().map(|it| format!(" --{it} HOST:PORT")));
        if let Ok(backups) = twinvol_backup::depot::Settings::load(directory) {
            left_out.insert(BACKUPS.into(), backups.to.to_string());
        }
        say!("{}", Token { secret, expires_unix_seconds, host: own.node, settings, left_out });
        eprintln!(
            "Run `twinvol join DIR TOKEN{options}` on the other server. The token works once, for {}, for whoever has it.",
            humantime::format_duration(valid_for)
        );
        if !own.trusted_keys.is_empty() {
            eprintln!("The node that joins takes the place of the one that is trusted now.");
        }
        if status.is_none() {
            eprintln!("First start this node: `{}`.", service::start_command(directory.path()));
        }
        Ok(())
    })
}

pub(super) fn join(args: Join) -> Result<()> {
    if let Some(unit) = args.place.unit() {
        // Making the node gives up root for good, and starting its unit needs that.
        let mut again = Command::new("/proc/self/exe");
        again.args(["join", "--no-start"]).args(std::env::args_os().skip(2));
        ensure!(again.status()?.success(), "{unit} was not started");
        return start(&unit);
    }
    let token: Token = match args.token.as_str() {
        "-" => std::io::read_to_string(std::io::stdin())?.parse()?,
        text => text.parse()?,
    };
    let key = SecretKey::from_text(&token.secret)?;
    let settings = args.settings(token.settings)?;
    ensure!(
        settings.node != token.host,
        "the other node is {}; give --node another name",
        token.host
    );
    // The other node's clock decides.
    let is_old = units::unix_time().as_secs() >= token.expires_unix_seconds;
    key_check::ask_peer(&settings, &key).map_err(|error| match error.downcast_ref() {
        _ if is_old => anyhow!("this token has expired; {ASK_AGAIN}"),
        Some(Mismatch::Distrusted(_)) => {
            anyhow!("this token has been used, or a later one has taken its place; {ASK_AGAIN}")
        }
        Some(_) => anyhow!(
            "the node at {} is not the one that made this token; another volume's node may have that port, \
             so see `twinvol status` on {}, give it a `listen` of its own, and invite again",
            settings.peer,
            token.host
        ),
        None => error.context("nothing was made; check that the other node runs, and the firewall"),
    })?;

    let directory = args.place.node.directory();
    let public = setup::create(&directory, &settings)?;
    introduce(&directory, &settings, &key).with_context(|| {
        format!(
            "this node is made, but the other has not taken its key; run `twinvol trust DIR {public}` \
             there, and start this one"
        )
    })?;
    say!("{public}");
    eprintln!(
        "This is node {} of {}, and {} trusts it.",
        settings.node, settings.volume, token.host
    );
    if !settings.operators.is_empty() {
        let names = Vec::from_iter(settings.operators.iter().map(|it| it.name.as_str()));
        eprintln!("It has the same operators: {}.", names.join(", "));
    }
    let ports = [
        ("admin", args.admin.is_some(), "the fleet cannot ask it"),
        ("http", args.http.is_some(), "it serves no metrics and no page"),
        ("nbd", args.nbd.is_some(), "its clients have only a Unix socket"),
    ];
    for (name, is_given, outcome) in ports {
        if let Some(address) = token.left_out.get(name).filter(|_| !is_given) {
            eprintln!(
                "WARNING: {} has `{name}` at {address}, which does not fit this node, so {outcome}. \
                 Run `twinvol set {} {name}=HOST:PORT` with an address of its own.",
                token.host,
                crate::shell_word(&directory)
            );
        }
    }
    if let Some(target) = token.left_out.get(BACKUPS) {
        eprintln!(
            "WARNING: {} sends backups to {target}, and this node sends none until you run `twinvol backup set` here.",
            token.host
        );
    }
    Ok(())
}

fn introduce(directory: &Directory, settings: &Settings, tokens: &SecretKey) -> Result<()> {
    let (own, began) = (directory.key()?, Instant::now());
    key_check::introduce(settings, tokens, &own)?;
    loop {
        std::thread::sleep(Duration::from_millis(100));
        match key_check::ask_peer(settings, &own) {
            Err(_) if began.elapsed() < PATIENCE => {}
            outcome => return outcome,
        }
    }
}

impl Join {
    fn settings(&self, offered: Settings) -> Result<Settings> {
        Ok(Settings {
            node: self.name.clone().unwrap_or(offered.node),
            listen: match self.listen.is_empty() {
                true => offered.listen,
                false => Addresses::new(self.listen.clone()).context("--listen")?,
            },
            nbd: self.nbd.clone().map_or(Ok(offered.nbd), setup::from_here)?,
            http: self.http.clone().or(offered.http),
            admin: self.admin.clone().or(offered.admin),
            ..offered
        })
    }
}

impl Place {
    /// The one that this command should start.
    fn unit(&self) -> Option<String> {
        let may = rustix::process::geteuid().is_root() && Path::new("/run/systemd/system").exists();
        service::unit(self.node.directory().path()).filter(|_| may && !self.no_start)
    }
}

fn start(unit: &str) -> Result<()> {
    let status = Command::new("systemctl").args(["enable", "--quiet", "--now", unit]).status()?;
    ensure!(status.success(), "cannot start {unit}; see `journalctl -u {unit}`");
    Ok(())
}
