//! The operator's end of the admin API. A node may be broken or broken into, so what it answers is
//! bounded and made harmless to print.

use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::net::SocketAddr;
use std::time::Instant;

use serde_json::Value;
use twinvol_host::directory::keys::{PublicKey, SecretKey};
use twinvol_host::directory::settings::HostPort;
use twinvol_host::system::net::{Impatient, connect_by};
use twinvol_mirror::Refusal;

use super::PROTOCOL;
use crate::control::{Query, Response, write_line};
use crate::tls::Credentials;
use crate::tls::Mismatch;

/// A status has about 80 KB, and 2 MB with the most copies of writes in flight that a node can hold.
const MAX_RESPONSE_BYTES: u64 = 8 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub address: HostPort,
    pub key: PublicKey,
}

/// Each message ends with the next step.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the name cannot be looked up; correct the inventory, or check the name server")]
    NoSuchName,
    #[error(
        "the connection is refused; start twinvol there, and check `admin` in its twinvol.toml"
    )]
    NotListening,
    #[error("no connection in time; check that machine and the network, or raise --timeout")]
    NoConnection,
    #[error("cannot connect: {0}; check that machine and the network")]
    Unreachable(io::Error),
    #[error("it takes the connection but does not answer; see whether it is frozen or starting")]
    Frozen,
    #[error(
        "it has the key {0}, not the inventory's; if `twinvol key DIR` prints that there, correct \
         the inventory or the .keys file beside it, and otherwise something else has taken that address"
    )]
    AnotherKey(PublicKey),
    #[error("it does not know your key; run `twinvol operator add DIR NAME {0}` there")]
    NotAnOperator(PublicKey),
    #[error("this is not twinvol's admin API; give the port of `admin` in its twinvol.toml")]
    NotTheAdminApi,
    #[error("{0}")]
    Refused(String),
    #[error(
        "the connection ended before an answer; see that node's log, and `twinvol fleet status`"
    )]
    Lost,
    #[error("it did not answer in time; see `twinvol fleet status`, or raise --timeout")]
    Slow,
    #[error("its answer makes no sense; use the twinvol version that it runs")]
    Nonsense,
}

impl Failure {
    /// More time might have brought an answer.
    pub(crate) fn is_silence(&self) -> bool {
        matches!(
            self,
            Failure::NoSuchName | Failure::NoConnection | Failure::Frozen | Failure::Slow
        )
    }

    /// The node may have received the query and carried it out.
    pub(crate) fn leaves_doubt(&self) -> bool {
        match self {
            Failure::Refused(reason) => *reason == Refusal::Interrupted.to_string(),
            other => matches!(other, Failure::Lost | Failure::Slow | Failure::Nonsense),
        }
    }
}

/// Returns by `deadline`, and sends nothing after it. The node may have rotated `nodes_key` since.
pub fn ask(
    addresses: &[SocketAddr],
    nodes_key: PublicKey,
    key: &SecretKey,
    query: &Query,
    deadline: Instant,
) -> Result<Response, Failure> {
    let ask = |nodes_key, query| ask_holder_of(addresses, nodes_key, key, query, deadline);
    let found = match ask(nodes_key, query) {
        Err(Failure::AnotherKey(found)) => found,
        outcome => return outcome,
    };
    match ask(found, &Query::Succession) {
        Ok(Response::Succession(it)) if it.leads(nodes_key, found) => ask(found, query),
        Err(failure) if failure.is_silence() => Err(failure),
        _ => Err(Failure::AnotherKey(found)),
    }
}

fn ask_holder_of(
    addresses: &[SocketAddr],
    nodes_key: PublicKey,
    key: &SecretKey,
    query: &Query,
    deadline: Instant,
) -> Result<Response, Failure> {
    let socket = connect_by(addresses, deadline).map_err(|error| match error.kind() {
        ErrorKind::ConnectionRefused => Failure::NotListening,
        ErrorKind::TimedOut => Failure::NoConnection,
        _ => Failure::Unreachable(error),
    })?;
    let credentials =
        Credentials::speaking(PROTOCOL, key, &[nodes_key]).expect("any secret key can sign");
    let Ok(rustls::Connection::Client(mut tls)) = credentials.dial() else {
        unreachable!("dialling makes a client")
    };
    let mut socket = Impatient { socket: &socket, deadline };
    let mut stream = rustls::Stream::new(&mut tls, &mut socket);

    let mut line = Vec::new();
    let exchanged = write_line(&mut stream, query).and_then(|()| {
        BufReader::new((&mut stream).take(MAX_RESPONSE_BYTES)).read_until(b'\n', &mut line)
    });
    if let Err(error) = exchanged {
        let timed_out = error.kind() == ErrorKind::TimedOut;
        return Err(match credentials.explain(&error) {
            Some(Mismatch::UntrustedKey(found)) => Failure::AnotherKey(found),
            Some(Mismatch::OwnKey | Mismatch::Distrusted(_)) => {
                Failure::NotAnOperator(key.public())
            }
            Some(Mismatch::Version) => Failure::NotTheAdminApi,
            None => match (tls.is_handshaking(), timed_out) {
                (true, true) => Failure::Frozen,
                (true, false) => Failure::NotTheAdminApi,
                (false, true) => Failure::Slow,
                (false, false) => Failure::Lost,
            },
        });
    }
    match parse(&line).map_err(|_| Failure::Nonsense)? {
        Response::Error(reason) => Err(Failure::Refused(reason)),
        response => Ok(response),
    }
}

fn parse(line: &[u8]) -> serde_json::Result<Response> {
    let mut value = serde_json::from_slice(line)?;
    defuse(&mut value);
    serde_json::from_value(value)
}

/// A control character could rewrite the plan on the terminal that an operator is about to confirm.
fn defuse(value: &mut Value) {
    match value {
        Value::String(text) => *text = text.replace(char::is_control, "?"),
        Value::Array(items) => items.iter_mut().for_each(defuse),
        Value::Object(fields) => fields.values_mut().for_each(defuse),
        Value::Null | Value::Bool(_) | Value::Number(_) => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::CopyReport;

    #[test]
    fn a_status_has_room_for_the_most_copies_of_writes_in_flight() {
        let copy = CopyReport {
            settled: None,
            id: "0".repeat(16),
            node: "n".repeat(64),
            changed_blocks: 1 << 30,
            size_bytes: 1 << 44,
            uri: "u".repeat(256),
            base: Default::default(),
            created_unix_seconds: 1 << 32,
            complete: true,
            unreadable_blocks: 0,
            partial: false,
            replica: false,
            part_of: None,
            in_flight: true,
            under_holes: false,
            may_hold_sales: true,
            on_one_disk: false,
        };
        // Each is listed twice, the second time more briefly.
        let bytes = 2 * serde_json::to_vec(&vec![copy; 4096]).unwrap().len();
        assert!((bytes as u64) < MAX_RESPONSE_BYTES, "{bytes}");
    }

    #[test]
    fn a_node_cannot_move_the_operators_cursor() {
        let response = parse(br#"{"error": "a\u001b[2J\r\n\u009bb"}"#).unwrap();
        assert!(matches!(response, Response::Error(text) if text == "a?[2J???b"));
    }
}
