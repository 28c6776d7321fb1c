//! Which ports the settings call for, and moving those when the settings change.

use std::io;

use anyhow::Result;
use socket2::{Domain, Socket, Type};
use twinvol_admin::control::admin::Roster;
use twinvol_host::directory::settings::{HostPort, NbdAddress, Settings};
use twinvol_host::system::net;

use crate::clients::tls::{self, Certificates};
use crate::handle::{Call, Handle};
use crate::{http, ports};

const HTTP: &str = "http";
const ADMIN: &str = "admin";

/// A node can sell without these. Each comes with its addresses.
fn optional_ports(settings: &Settings) -> [(&'static str, &[HostPort]); 3] {
    let Settings { listen, http, admin, .. } = settings;
    [(ports::LINK, listen), (HTTP, http.as_slice()), (ADMIN, admin.as_slice())]
}

/// At a start, when the clients have their socket already. A port that is taken is tried again and again.
pub(crate) fn open_all(
    settings: &Settings,
    nbd_listens: bool,
    handle: &Handle,
    roster: &Roster,
) -> io::Result<()> {
    optional_ports(settings).into_iter().try_for_each(|it| open(it, settings, handle, roster))?;
    keep_nbd_socket(settings, nbd_listens, handle)
}

fn open(
    (setting, addresses): (&'static str, &[HostPort]),
    Settings { peer, .. }: &Settings,
    handle: &Handle,
    roster: &Roster,
) -> io::Result<()> {
    addresses.iter().enumerate().try_for_each(|(place, address)| {
        let (ports, node, roster) = (&handle.ports, handle.clone(), roster.clone());
        match setting {
            HTTP => ports.open(address, setting, |socket| http::start(socket, node)),
            ADMIN => ports.open(address, setting, |it| (node.start_admin)(it, roster, node)),
            _ => ports.open_link(address, peer.get(place).unwrap_or(&peer[0]), move |socket| {
                node.tell(Call::Listen(place, socket))
            }),
        }
    })
}

fn keep_nbd_socket(settings: &Settings, listens: bool, handle: &Handle) -> io::Result<()> {
    let (node, own) = (handle.clone(), settings.clone());
    match &settings.nbd {
        NbdAddress::Unix(path) => {
            let serve = move |socket| listen_for_clients(socket, &node);
            handle.ports.keep_socket(path.clone(), ports::NBD, listens, serve)
        }
        NbdAddress::Tcp(_) if listens => Ok(()),
        NbdAddress::Tcp(address) => handle.ports.open(address, ports::NBD, move |socket| {
            let socket = unless_exposed(socket, &own).map_err(io::Error::other)?;
            let _the_loop_may_not_run_yet = node.call(|it| Call::ListenForClients(socket, it));
            Ok(())
        }),
    }
}

/// Stands in while the clients have no socket.
pub(crate) fn unbound() -> io::Result<Socket> {
    Socket::new(Domain::UNIX, Type::STREAM, None)
}

fn listen_for_clients(socket: Socket, handle: &Handle) -> Result<()> {
    Ok(handle.call(|answer| Call::ListenForClients(socket, answer)).wait()??)
}

fn nbd_over_tcp(address: &HostPort, settings: &Settings) -> Result<Socket> {
    unless_exposed(ports::listen(address, ports::NBD)?, settings)
}

pub(crate) fn unless_exposed(socket: Socket, settings: &Settings) -> Result<Socket> {
    settings.check_nbd_exposure(socket.local_addr()?.as_socket().expect("it is a TCP socket"))?;
    Ok(socket)
}

/// All or none. A new address may overlap an old one, so those are closed before any is tried.
pub(crate) fn follow(
    old: &Settings,
    new: &Settings,
    handle: &Handle,
    roster: &Roster,
) -> Result<()> {
    let both = optional_ports(old).into_iter().zip(optional_ports(new));
    let (leaving, coming): (Vec<_>, Vec<_>) = both.filter(|(old, new)| old != new).unzip();
    leaving.iter().for_each(|(setting, _)| handle.ports.close(setting));
    let trials =
        coming.iter().flat_map(|&(name, all)| all.iter().map(move |it| ports::listen(it, name)));
    let outcome =
        trials.collect::<Result<Vec<_>>>().and_then(|_held| move_clients(old, new, handle));
    let (ports, settings) = if outcome.is_ok() { (coming, new) } else { (leaving, old) };
    ports.into_iter().try_for_each(|it| open(it, settings, handle, roster))?;
    outcome
}

/// Those that have connected stay.
fn move_clients(old: &Settings, new: &Settings, handle: &Handle) -> Result<()> {
    if (&old.nbd, &old.nbd_tls) == (&new.nbd, &new.nbd_tls) {
        return Ok(());
    }
    let files = new.nbd_tls.clone();
    let load = move || files.as_ref().map(tls::load).transpose();
    let certificates = handle.apart.spawn("certificates", load).wait()??;
    let socket = match (&old.nbd, &new.nbd) {
        (_, NbdAddress::Unix(_)) if old.nbd == new.nbd => {
            use_certificates(certificates, handle);
            return Ok(());
        }
        (_, NbdAddress::Unix(path)) => {
            let socket = unbound()?;
            net::listen_unix(&socket, path).map_err(|error| ports::explain(error, path))?;
            socket
        }
        (NbdAddress::Unix(_), NbdAddress::Tcp(address)) => nbd_over_tcp(address, new)?,
        (NbdAddress::Tcp(former), NbdAddress::Tcp(address)) => {
            handle.ports.close(ports::NBD);
            listen_for_clients(unbound()?, handle)?;
            nbd_over_tcp(address, new).or_else(|error| {
                match nbd_over_tcp(former, old) {
                    Ok(socket) => listen_for_clients(socket, handle)?,
                    Err(_) => keep_nbd_socket(old, false, handle)?,
                }
                Err(error)
            })?
        }
    };
    handle.ports.close(ports::NBD);
    // No client may come by the one's socket and get the other's TLS.
    listen_for_clients(unbound()?, handle)?;
    use_certificates(certificates, handle);
    listen_for_clients(socket, handle)?;
    Ok(keep_nbd_socket(new, true, handle)?)
}

fn use_certificates(certificates: Option<Certificates>, handle: &Handle) {
    certificates.iter().for_each(|it| it.follow_files(&handle.apart));
    handle.nbd_tls.lock().expect("nothing panics with it").clone_from(&certificates);
    handle.tell(Call::SetCertificates(certificates));
}
