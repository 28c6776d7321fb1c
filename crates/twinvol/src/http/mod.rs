//! The read-only status page and `/metrics`. Two fixed paths need no web framework.

mod metrics;

use std::io::{self, BufRead, BufReader, Read, Write};
use std::time::Duration;

use socket2::Socket;

use crate::daemon::Handle;
use crate::net::Impatient;
use crate::{net, summary};

const MAX_CONNECTIONS: usize = 16;
const MAX_REQUEST_BYTES: u64 = 16 << 10;
const TIME_LIMIT: Duration = Duration::from_secs(3);

const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) fn start(listener: Socket, handle: Handle) -> io::Result<()> {
    net::serve_on_threads("http", listener, MAX_CONNECTIONS, move |socket| {
        let _the_caller_may_try_again = respond(&socket, &handle);
    })
}

fn respond(socket: &Socket, handle: &Handle) -> io::Result<()> {
    let input = Impatient::new(socket, TIME_LIMIT);
    let head = BufReader::new(input.take(MAX_REQUEST_BYTES)).lines();
    let head: Vec<String> = head
        .take_while(|line| !line.as_ref().is_ok_and(String::is_empty))
        .collect::<io::Result<_>>()?;
    let mut words = head.first().map_or("", String::as_str).split([' ', '?']);
    let (method, path) = (words.next().unwrap_or(""), words.next().unwrap_or(""));

    let (status, content_type, body) = match (method, path) {
        ("GET" | "HEAD", "/" | "/metrics") => match handle.report() {
            Ok(report) if path == "/" => ("200 OK", TEXT, summary::render(&report)),
            Ok(report) => ("200 OK", OPEN_METRICS, metrics::render(&report)),
            Err(error) => ("503 Service Unavailable", TEXT, format!("{error}\n")),
        },
        ("GET" | "HEAD", _) => ("404 Not Found", TEXT, "try / or /metrics\n".to_owned()),
        _ => ("405 Method Not Allowed", TEXT, "this page is read-only\n".to_owned()),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
         Allow: GET, HEAD\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n\
         Connection: close\r\n\r\n{}",
        body.len(),
        if method == "HEAD" { "" } else { &body }
    );
    Impatient::new(socket, TIME_LIMIT).write_all(response.as_bytes())
}
