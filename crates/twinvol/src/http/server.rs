//! Just enough HTTP for a few read-only paths, which need no web framework.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::time::Duration;

use socket2::Socket;

use crate::system::net::{self, Impatient};

const MAX_CONNECTIONS: usize = 16;
const MAX_REQUEST_BYTES: u64 = 16 << 10;
const TIME_LIMIT: Duration = Duration::from_secs(3);

/// A second line of defence: a script or style that got into a page would not run.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'";

pub(crate) struct Reply {
    status: &'static str,
    content_type: &'static str,
    body: String,
}

impl Reply {
    pub(crate) fn found(content_type: &'static str, body: impl Into<String>) -> Reply {
        Reply { status: "200 OK", content_type, body: body.into() }
    }

    pub(crate) fn not_found(hint: &str) -> Reply {
        Reply::failure("404 Not Found", hint)
    }

    fn failure(status: &'static str, reason: &str) -> Reply {
        Reply { status, content_type: "text/plain; charset=utf-8", body: format!("{reason}\n") }
    }
}

/// `route` is given each path, without its query.
pub(crate) fn start(
    listener: Socket,
    route: impl Fn(&str) -> anyhow::Result<Reply> + Send + Sync + 'static,
) -> io::Result<()> {
    net::serve_on_threads("http", listener, MAX_CONNECTIONS, move |socket| {
        let _the_caller_may_try_again = respond(&socket, &route);
    })
}

fn respond(socket: &Socket, route: impl Fn(&str) -> anyhow::Result<Reply>) -> io::Result<()> {
    let head = BufReader::new(Impatient::new(socket, TIME_LIMIT).take(MAX_REQUEST_BYTES)).lines();
    let head: Vec<String> = head
        .take_while(|line| !line.as_ref().is_ok_and(String::is_empty))
        .collect::<io::Result<_>>()?;
    let mut words = head.first().map_or("", String::as_str).split([' ', '?']);
    let (method, path) = (words.next().unwrap_or(""), words.next().unwrap_or(""));

    let Reply { status, content_type, body } = match method {
        "GET" | "HEAD" => route(path).unwrap_or_else(|error| {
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
