//! Creating a node, and managing the keys by which the two know each other.

use std::os::unix::fs::FileTypeExt;
use std::path::absolute;

use anyhow::{Context, Result, bail, ensure};
use twinvol_admin::control::Query;
use twinvol_admin::control::client::Connection;
use twinvol_admin::report::growth::small_disk;
use twinvol_admin::report::summary::ONE_DISK;
use twinvol_daemon::clients;
use twinvol_daemon::link::key_check;
use twinvol_host::directory::Directory;
use twinvol_host::directory::addresses::Addresses;
use twinvol_host::directory::keys::{PublicKey, SecretKey};
use twinvol_host::directory::operators::check_operators;
use twinvol_host::directory::settings::{HostPort, NbdAddress, NbdTls, Settings};
use twinvol_host::system::service;

use super::args::Init;

pub(super) fn init(args: Init) -> Result<()> {
    let nbd_tls = match (args.nbd_tls_certificate, args.nbd_tls_key, args.nbd_tls_client_ca) {
        (Some(certificate), Some(key), Some(client_ca)) => Some(NbdTls {
            certificate: absolute(certificate)?,
            key: absolute(key)?,
            client_ca: absolute(client_ca)?,
        }),
        _ => None,
    };
    let settings = Settings {
        volume: args.volume,
        node: args.node,
        size: args.size,
        listen: Addresses::new(args.listen).context("--listen")?,
        peer: Addresses::new(args.peer).context("--peer")?,
        nbd: from_here(args.nbd)?,
        nbd_insecure: args.nbd_insecure,
        nbd_tls,
        http: args.http,
        admin: args.admin,
        trusted_keys: Vec::new(),
        operators: Vec::new(),
        site: None,
        access: args.access,
        hold_grace: None,
        auto_merge: args.auto_merge.then_some(true),
        link_timeout: None,
        patience: None,
        peer_patience: None,
        disk_timeout: None,
        last_disk_timeout: None,
        peer_search: None,
        reserve: None,
        scrub_per_second: None,
        carry_per_day: None,
        trailing_memo: None,
        busy_poll: None,
        machine_budget: None,
        machine_resync_per_second: None,
        disk_engine: None,
    };
    let directory = args.directory.directory();
    let is_new = !directory.has_settings();
    let key = if is_new { create(&directory, &settings)? } else { find(&directory, &settings)? };
    say!("{key}");
    say_if_changed(is_new);
    Ok(())
}

/// The key of the node that is there, if it has all that `init` was given.
fn find(directory: &Directory, wanted: &Settings) -> Result<PublicKey> {
    service::owner::take(directory.path())?;
    let (found, mut wanted) = (directory.settings()?.values()?, wanted.values()?);
    wanted.retain(|key, value| key != "trusted_keys" && found.get(key) != Some(value));
    ensure!(
        wanted.is_empty(),
        "{} already holds a node, which is left as it is, and has another {}; use `twinvol set`, or \
         choose another directory",
        directory.path().display(),
        Vec::from_iter(wanted.into_keys()).join(", ")
    );
    Ok(directory.key()?.public())
}

/// For tools that apply a configuration again and again.
pub(super) fn say_if_changed(is_changed: bool) {
    eprintln!("{}", if is_changed { "Changed." } else { "Nothing was changed." });
}

/// In the settings, a relative path would count from the node's directory.
pub(super) fn from_here(nbd: NbdAddress) -> Result<NbdAddress> {
    Ok(match nbd {
        NbdAddress::Unix(path) => NbdAddress::Unix(absolute(path)?),
        tcp @ NbdAddress::Tcp(_) => tcp,
    })
}

pub(super) fn create(directory: &Directory, settings: &Settings) -> Result<PublicKey> {
    // `serve` checks these again, but a mistake is cheaper to correct now.
    if let NbdAddress::Tcp(address) = &settings.nbd {
        settings.check_nbd_exposure(address.resolve()?[0])?;
    }
    check_is_directory(directory)?;
    directory.check_mount()?;
    service::owner::take_for_new(directory.path(), &directory.data())?;
    settings.nbd_tls.as_ref().map(clients::tls::load).transpose()?;
    let (key, has_kept_store) = directory.init(settings)?;
    if has_kept_store {
        eprintln!(
            "The data in {} is kept, and the key is new. Go on as the guide says under \"A new server \
             with the old data disk\".",
            directory.data().display()
        );
    }
    warn_of_taken_ports(directory, settings);
    if directory.memo_shares_disk() {
        eprintln!("{ONE_DISK}");
    }
    if let Some(warning) = directory.try_memos_pace() {
        eprintln!("Warning: {warning}.");
    }
    let disk =
        rustix::fs::statvfs(directory.data()).map(|it| it.f_blocks.saturating_mul(it.f_frsize));
    let small = |disk| small_disk(settings.size.0, disk, settings.reserve.unwrap_or_default());
    if let Some(warning) = disk.ok().filter(|&bytes| bytes > 0).and_then(small) {
        eprintln!("Warning, for {}: {warning}.", directory.data().display());
    }
    Ok(key)
}

fn check_is_directory(directory: &Directory) -> Result<()> {
    for path in [directory.path().to_owned(), directory.data()] {
        let Ok(found) = path.metadata() else { continue };
        ensure!(
            !found.file_type().is_block_device(),
            "{0} is a disk, and a node keeps its data in files; make a file system on {0}, mount that at \
             DIR/data, and name the directory DIR",
            path.display()
        );
        ensure!(
            found.is_dir(),
            "{} is no directory; name one for the node's files",
            path.display()
        );
    }
    Ok(())
}

/// It is only a warning, since the nodes of one directory may run in different networks.
fn warn_of_taken_ports(directory: &Directory, settings: &Settings) {
    let ports = |it: &Settings| {
        let nbd = if let NbdAddress::Tcp(address) = &it.nbd { Some(address) } else { None };
        Vec::from_iter(it.listen.iter().chain(&it.http).chain(&it.admin).chain(nbd).cloned())
    };
    let collide = |one: &HostPort, other: &HostPort| {
        one == other
            || one.literal().zip(other.literal()).is_some_and(|(one, other)| {
                one.port() == other.port()
                    && (one.ip().is_unspecified() || other.ip().is_unspecified())
            })
    };
    for place in directory.path().join("..").read_dir().into_iter().flatten().flatten() {
        let Ok(other) = Directory::new(place.path()).settings() else { continue };
        let taken = if other.volume == settings.volume { Vec::new() } else { ports(&other) };
        for port in ports(settings).iter().filter(|own| taken.iter().any(|it| collide(own, it))) {
            eprintln!(
                "Warning: the volume {} has the port of {port} too, and only one of the two can listen \
                 there. Give this one another with `twinvol set`.",
                other.volume
            );
        }
    }
}

pub(super) fn key(directory: &Directory) -> Result<()> {
    directory.settings()?;
    say!("{}", directory.key()?.public());
    Ok(())
}

pub(super) fn trust(directory: &Directory, key: PublicKey) -> Result<()> {
    let mut trusted = directory.settings()?.trusted_keys;
    let own = [Some(directory.key()?), directory.next_key()?];
    ensure!(
        own.iter().flatten().all(|own| own.public() != key),
        "that is this node's own key; give it the key that the other node printed"
    );
    let is_new = !trusted.contains(&key);
    let was_inviting = directory.invitation().is_some();
    if is_new {
        trusted.push(key);
        check_operators(&directory.settings()?.operators, &trusted)?;
        directory.set_trusted_keys(&trusted)?;
    }
    directory.withdraw_invitation()?;
    reload(directory).map(|()| say_if_changed(is_new || was_inviting))
}

pub(super) fn untrust(directory: &Directory, key: PublicKey) -> Result<()> {
    let mut trusted = directory.settings()?.trusted_keys;
    ensure!(trusted.contains(&key), "that key is not trusted; see trusted_keys in twinvol.toml");
    trusted.retain(|&other| other != key);
    directory.set_trusted_keys(&trusted)?;
    if trusted.is_empty() {
        eprintln!("No key is trusted now: this node cannot mirror until `twinvol trust` adds one.");
    }
    reload(directory)
}

pub(super) fn begin_rotation(directory: &Directory) -> Result<()> {
    directory.settings()?;
    // A second run prints the same key, which the other node may trust already.
    let next = directory.next_key()?.map_or_else(SecretKey::generate, Ok)?;
    directory.set_next_key(&next)?;
    say!("{}", next.public());
    eprintln!(
        "This key is not in use yet. Run `twinvol trust DIR KEY` with it on the other node, then \
         `twinvol rotate-key {} --finish` here.",
        directory.path().display()
    );
    Ok(())
}

pub(super) fn finish_rotation(directory: &Directory, force: bool) -> Result<()> {
    let settings = directory.settings()?;
    let next = directory.next_key()?;
    let next = next.context("there is no new key yet; run this without --finish first")?;
    if !force && let Err(reason) = key_check::ask_peer(&settings, &next) {
        bail!(
            "the new key is not in use yet, because {reason:#}.\nRun this again once that is put right. --force skips \
             this check, but no cut will heal until the other node trusts the new key"
        );
    }
    let old = directory.key();
    old.iter().try_for_each(|old| directory.name_successor(old, next.public()))?;
    directory.switch_to_next_key()?;
    reload(directory)?;
    say!("{}", next.public());
    if force {
        eprintln!("Check that the other node trusts this key: until it does, no cut will heal.");
    }
    if let Ok(old) = old {
        eprintln!("Run `twinvol untrust DIR {}` on the other node.", old.public());
    }
    Ok(())
}

pub(super) fn reload(directory: &Directory) -> Result<()> {
    if let Some(mut daemon) = Connection::open(directory)? {
        let reloaded = daemon.ask(&Query::ReloadKeys);
        reloaded.context("the change is saved, but the running daemon has not taken it up")?;
    }
    Ok(())
}
