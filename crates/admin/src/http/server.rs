//! Just enough HTTP for a few read-only paths, which need no web framework.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{IpAddr, Shutdown};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use socket2::Socket;
use twinvol_host::system::net::{Impatient, first_to_leave};

/// Anyone can connect, so one more displaces a caller from the busiest address.
const MAX_CONNECTIONS: usize = 64;
/// A caller who has been displaced keeps its thread for as long as that waits for the node.
const MAX_THREADS: usize = 2 * MAX_CONNECTIONS;
const RETRY: Duration = Duration::from_millis(10);
const MAX_REQUEST_BYTES: u64 = 16 << 10;
const TIME_LIMIT: Duration = Duration::from_secs(3);

/// A second line of defence: a script or style that got into a page would not run.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'";

pub struct Reply {
    status: &'static str,
    content_type: &'static str,
    body: String,
}

impl Reply {
    pub fn found(content_type: &'static str, body: impl Into<String>) -> Reply {
        Reply { status: "200 OK", content_type, body: body.into() }
    }

    pub fn not_found(hint: &str) -> Reply {
        Reply::failure("404 Not Found", hint)
    }

    fn failure(status: &'static str, reason: &str) -> Reply {
        Reply { status, content_type: "text/plain; charset=utf-8", body: format!("{reason}\n") }
    }
}

pub struct Request<'a> {
    /// Without its query.
    pub path: &'a str,
    /// How the caller has addressed this server.
    pub(crate) host: Option<&'a str>,
    /// The media types of its `Accept` headers, with their parameters.
    accepted: Vec<&'a str>,
}

impl Request<'_> {
    /// From 0 to 1, by the most exact range that has this type. A caller who names none takes any.
    pub fn liking(&self, media_type: &str) -> f32 {
        let family = format!("{}/*", media_type.split('/').next().unwrap_or_default());
        let weight = |range: &str| {
            let entries = self.accepted.iter().map(|it| it.split(';').map(str::trim));
            let weights = entries.filter_map(|mut parts| {
                parts.next().filter(|it| it.eq_ignore_ascii_case(range))?;
                let given = parts
                    .find_map(|it| it.strip_prefix(['q', 'Q'])?.strip_prefix('=')?.parse().ok());
                Some(given.unwrap_or(1.0))
            });
            weights.reduce(f32::max)
        };
        let unnamed = if self.accepted.is_empty() { 1.0 } else { 0.0 };
        [media_type, &family, "*/*"].into_iter().find_map(weight).unwrap_or(unnamed)
    }
}

/// It ends once the listener has been shut down.
pub fn start(
    listener: Socket,
    route: impl Fn(&Request<'_>) -> anyhow::Result<Reply> + Send + Sync + 'static,
) -> io::Result<()> {
    let (route, thread) = (Arc::new(route), || thread::Builder::new().name("http".into()));
    let accept = move || {
        // Oldest first. Each is open for as long as its thread runs.
        let mut callers: Vec<(IpAddr, Weak<Socket>)> = Vec::new();
        loop {
            let has_thread = Arc::strong_count(&route) <= MAX_THREADS;
            let (socket, from) = match has_thread.then(|| listener.accept()) {
                Some(Ok(caller)) => caller,
                Some(Err(error)) if error.kind() == io::ErrorKind::InvalidInput => return,
                Some(Err(_)) | None => {
                    thread::sleep(RETRY);
                    continue;
                }
            };
            let (socket, route) = (Arc::new(socket), route.clone());
            let from = from.as_socket().expect("it is a TCP socket").ip().to_canonical();
            callers.retain(|(_, socket)| socket.strong_count() > 0);
            callers.push((from, Arc::downgrade(&socket)));
            if callers.len() > MAX_CONNECTIONS {
                let addresses = Vec::from_iter(callers.iter().map(|&(from, _)| from));
                if let Some(displaced) = callers.remove(first_to_leave(&addresses)).1.upgrade() {
                    let _it_may_have_gone = displaced.shutdown(Shutdown::Both);
                }
            }
            let _closed_if_refused = thread().spawn(move || {
                let _the_caller_may_try_again = respond(&socket, &*route);
            });
        }
    };
    thread().spawn(accept).map(drop)
}

fn respond(
    socket: &Socket,
    route: impl Fn(&Request<'_>) -> anyhow::Result<Reply>,
) -> io::Result<()> {
    let head = BufReader::new(Impatient::new(socket, TIME_LIMIT).take(MAX_REQUEST_BYTES)).lines();
    let head: Vec<String> = head
        .take_while(|line| !line.as_ref().is_ok_and(String::is_empty))
        .collect::<io::Result<_>>()?;
    let mut words = head.first().map_or("", String::as_str).split([' ', '?']);
    let (method, path) = (words.next().unwrap_or(""), words.next().unwrap_or(""));
    let headers = head.iter().filter_map(|it| it.split_once(':'));
    let host = headers.clone().find(|it| it.0.eq_ignore_ascii_case("host")).map(|it| it.1.trim());
    let accept = headers.filter(|(name, _)| name.eq_ignore_ascii_case("accept"));
    let request =
        Request { path, host, accepted: accept.flat_map(|(_, it)| it.split(',')).collect() };

    let Reply { status, content_type, body } = match method {
        "GET" | "HEAD" => route(&request).unwrap_or_else(|error| {
            Reply::failure("503 Service Unavailable", &format!("{error:#}"))
        }),
        _ => Reply::failure("405 Method Not Allowed", "this page is read-only"),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
         Allow: GET, HEAD\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n\
         Content-Security-Policy: {POLICY}\r\nConnection: close\r\n\r\n{}",
        body.len(),
        if method == "HEAD" { "" } else { &body }
    );
    Impatient::new(socket, TIME_LIMIT).write_all(response.as_bytes())
}
