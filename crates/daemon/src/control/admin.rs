//! The node's end of the admin API. Each operator's query has a thread, off the event loop.

use std::io::{self, BufReader, Write};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use socket2::Socket;
use twinvol_admin::control::admin::lobby::{Guest, Lobby};
use twinvol_admin::control::admin::{MAX_RANGES, Roster};
use twinvol_admin::control::{Query, Response, read_query, write_line};
use twinvol_host::directory::Directory;
use twinvol_host::directory::changes::check_for_afar;
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::directory::operators::Operator;
use twinvol_host::system::net::Impatient;
use twinvol_mirror::{Adoption, Asker, Refusal};
use twinvol_service::Ask;

use super::settings::Scope;
use super::warrant::{Warrant, check_may_decide};
use crate::Handle;

/// For each key, so that a stolen read-only one cannot lock the others out.
const MAX_CONNECTIONS: usize = 8;
const QUERY_LIMIT: Duration = Duration::from_secs(5);
const SEND_LIMIT: Duration = Duration::from_secs(30);

pub(crate) fn start(listener: Socket, roster: Roster, handle: Handle) -> io::Result<()> {
    let lobby = Lobby::new(listener, roster.clone())?;
    // Each serving thread holds the other reference to its entry.
    let mut served: Vec<Arc<PublicKey>> = Vec::new();
    let admit = move |guest, key| {
        served.retain(|entry| Arc::strong_count(entry) > 1);
        if served.iter().filter(|entry| ***entry == key).count() < MAX_CONNECTIONS {
            let (key, roster, handle) = (Arc::new(key), roster.clone(), handle.clone());
            served.push(key.clone());
            let _closed_if_refused = thread::Builder::new().name("admin".into()).spawn(move || {
                let _nobody_left_to_tell = serve(guest, *key, &roster, &handle);
            });
        }
    };
    thread::Builder::new().name("admin".into()).spawn(move || lobby.run(admit)).map(drop)
}

fn serve(guest: Guest, key: PublicKey, roster: &Roster, handle: &Handle) -> io::Result<()> {
    let Guest { socket, tls: rustls::Connection::Server(mut tls), from, .. } = guest else {
        unreachable!("the lobby only answers")
    };
    let mut socket = Impatient::new(&socket, QUERY_LIMIT);
    let mut stream = rustls::Stream::new(&mut tls, &mut socket);
    let query = read_query(BufReader::new(&mut stream));
    let respond = || {
        let query = query.context("the node did not understand; use the version that it runs")?;
        // Looked up now, and not at the handshake, so that a revocation spares no open connection.
        let warrant = Warrant { roster: roster.clone(), key };
        let operator = warrant.operator()?;
        authorise(&operator, &query)?;
        let asker = Asker::new(&operator.name, &format!("key {key} from {from}"), None);
        if let Query::Set(all) = query {
            let scope = Scope::Assigned(all.clone());
            // A revocation may have had the lock of the settings first.
            let assign = move |it: &Directory| warrant.check().and_then(|()| it.assign(&all));
            super::settings::edit(handle, roster, &asker, &scope, move |it| assign(it).map(Some))?;
            return Ok(Response::Done);
        }
        let handle = Handle { warrant: Some(warrant.clone()), ..handle.clone() };
        match super::server::answer(query, &asker, &handle) {
            Err(error) if error.downcast_ref() == Some(&Refusal::Withdrawn) => {
                warrant.check().context("nothing was done").and(Err(error))
            }
            outcome => outcome,
        }
    };
    let response = respond().unwrap_or_else(|error| Response::Error(format!("{error:#}")));
    stream.sock.deadline = Instant::now() + SEND_LIMIT;
    write_line(&mut stream, &response)?;
    stream.conn.send_close_notify();
    stream.flush()
}

/// What is not listed is refused, so that a new query stays local until someone decides otherwise.
/// In particular, no operator can read the volume's contents or change keys from afar.
fn authorise(operator: &Operator, query: &Query) -> Result<()> {
    match query {
        Query::PreviewAccept
        | Query::Fingerprint(_)
        | Query::Metrics
        | Query::Status
        | Query::Preview(_)
        | Query::Succession
        | Query::Log(_) => {}
        Query::Diff { max_ranges } => {
            ensure!(*max_ranges <= MAX_RANGES, "ask for at most {MAX_RANGES} ranges");
        }
        Query::Accept(it) if it.adoption == Some(Adoption::Blank) => {
            bail!("a blank volume can be accepted only on the node itself")
        }
        Query::ResolveExactly(..)
        | Query::Release(_)
        | Query::Set(_)
        | Query::Accept(_)
        | Query::Settle(..)
        | Query::WeighEvidence(..)
        | Query::Service(Ask::Move(_)) => check_may_decide(operator)?,
        _ => bail!("the admin API does not offer this; run the command on the node itself"),
    }
    if let Query::Set(assignments) = query {
        check_for_afar(assignments)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use twinvol_host::directory::keys::SecretKey;
    use twinvol_mirror::{
        Acceptance, CopyId, DivergenceId, LosersClients, Resolution, ShownClients,
    };

    use super::*;

    #[test]
    fn each_role_may_ask_just_so_much() {
        let key = SecretKey::generate().unwrap().public();
        let (winner, clients) = ("a".to_owned(), LosersClients::Keep);
        let resolution = Resolution { winner, merge: true, force: true, clients };
        let acceptance = Acceptance {
            possible_losses: Vec::new(),
            losses: Vec::new(),
            out_of_reach: None,
            new_losses: Vec::new(),
            adoption: None,
            lost_memo: false,
            subject: 0,
        };
        for (query, watcher_and_decider) in [
            (Query::Status, [true, true]),
            (Query::Diff { max_ranges: 0 }, [true, true]),
            (Query::Preview(resolution.clone()), [true, true]),
            (Query::ResolveExactly(resolution.clone(), DivergenceId(1, 2)), [false, true]),
            (Query::Release(CopyId(1)), [false, true]),
            (Query::Diff { max_ranges: usize::MAX }, [false, false]),
            (Query::Export { copy: None, since: None }, [false, false]),
            (Query::Sudo { user: "root".into(), query: Query::Empty.into() }, [false, false]),
            (
                Query::Promote {
                    copy: CopyId(1),
                    force: false,
                    shown: twinvol_mirror::ShownClients::OutOfReach,
                },
                [false, false],
            ),
            (Query::Succession, [true, true]),
            (Query::Witness, [false, false]),
            (Query::Set(vec!["reserve=5%".parse().unwrap()]), [false, true]),
            (Query::Set(vec!["nbd_insecure=true".parse().unwrap()]), [false, false]),
            (Query::TakeBackups { outage: None }, [false, false]),
            (Query::Withdraw, [false, false]),
            (Query::PreviewAccept, [true, true]),
            (Query::Accept(acceptance.clone()), [false, true]),
            (
                Query::Accept(Acceptance { adoption: Some(Adoption::Blank), ..acceptance }),
                [false, false],
            ),
            (Query::Service(Ask::Move("b".into())), [false, true]),
            (Query::Service(Ask::Stop), [false, false]),
            (Query::Service(Ask::Start { force: true }), [false, false]),
            (Query::TakeHold(ShownClients::OutOfReach), [false, false]),
            (Query::ReleaseHold(ShownClients::OutOfReach), [false, false]),
            (Query::Unfence(ShownClients::OutOfReach), [false, false]),
            (Query::Empty, [false, false]),
            (Query::Grow { size_bytes: 1 << 40 }, [false, false]),
            (Query::Attach, [false, false]),
            (Query::ReloadKeys, [false, false]),
        ] {
            let allowed = [true, false].map(|read_only| {
                authorise(&Operator { name: "kim".into(), key, read_only }, &query).is_ok()
            });
            assert_eq!(allowed, watcher_and_decider, "{query:?}");
        }
    }
}
