//! What `mount` and `diff --files` need: a version as read-only NBD, and the blocks that each side wrote.
//! Both go over the control socket, so that they need no client's certificate.

use std::collections::VecDeque;
use std::io::{BufWriter, Read, Write};

use anyhow::Result;
use bytes::BytesMut;
use socket2::Socket;
use twinvol_admin::control::{Response, Subject, write_line};
use twinvol_admin::report::diff;
use twinvol_mirror::{Command, Export, Side};
use twinvol_nbd::{self as nbd, Connection, Event, TlsPolicy};

use crate::Handle;
use crate::clients::exports;

const REQUESTS_IN_FLIGHT: usize = 8;

pub(super) fn serve(handle: &Handle, subject: Subject, mut socket: &Socket) -> Result<()> {
    let report = handle.report()?;
    let freeze = |command| handle.freeze(command).map(|it| (Export::Frozen(it.number), Some(it)));
    let (export, _until_the_end) = match subject {
        Subject::OwnVolume => freeze(Command::Freeze)?,
        Subject::Copy(id) if report.replica().is_none_or(|it| it.id != id.to_string()) => {
            (Export::Copy(id), None)
        }
        Subject::Copy(_) | Subject::PeersVolume => freeze(Command::FreezeReplica)?,
    };
    socket.set_read_timeout(None)?;
    socket.set_write_timeout(None)?;
    write_line(&mut socket, &Response::Done)?;
    // Or the caller might read some of the greeting along with that line.
    socket.read_exact(&mut [0])?;
    // A new disk may have learnt the size while the instant was awaited.
    let report = handle.report()?;
    let size_bytes = report.size_of(if let Export::Copy(id) = export { Some(id) } else { None });
    let offer = nbd::Export {
        name: report.status.volume,
        description: String::new(),
        size_bytes,
        read_only: true,
        multi_conn: false,
        dirty_bitmaps: Default::default(),
    };
    speak_nbd(handle, export, &offer, socket)
}

fn speak_nbd(
    handle: &Handle,
    export: Export,
    offer: &nbd::Export,
    mut socket: &Socket,
) -> Result<()> {
    let (mut nbd, mut input) = (Connection::new(TlsPolicy::Off), BytesMut::new());
    let (mut in_flight, mut output) =
        (VecDeque::new(), BufWriter::with_capacity(128 << 10, socket));
    loop {
        let event = nbd.poll(&mut input, &|| vec![offer.clone()])?;
        let needs_input = matches!(event, Event::NeedInput(_));
        match event {
            Event::NeedInput(_) => {}
            Event::Opening(_) => nbd.open(),
            Event::Request(nbd::Request { reply_to, command }) => {
                match exports::request(export, &Default::default(), command) {
                    Some(request) => in_flight.push_back((reply_to, handle.request(request))),
                    None => nbd.reply_done(reply_to),
                }
            }
            Event::StartTls | Event::Closed => return Ok(()),
        }
        while (needs_input || in_flight.len() >= REQUESTS_IN_FLIGHT)
            && let Some((reply_to, reply)) = in_flight.pop_front()
        {
            exports::reply(&mut nbd, reply_to, reply.wait()?);
        }
        while let Some(bytes) = nbd.output().pop() {
            output.write_all(&bytes)?;
        }
        if needs_input {
            output.flush()?;
            let mut buffer = [0; 4096];
            match socket.read(&mut buffer)? {
                0 => return Ok(()),
                count => input.extend_from_slice(&buffer[..count]),
            }
        }
    }
}

pub(super) fn send_sides(handle: &Handle, mut socket: &Socket) -> Result<()> {
    for Side { node, changed, .. } in diff::sides(handle)?.1 {
        let set = postcard::to_stdvec(&changed)?;
        write_line(&mut socket, &Response::Side { node, bytes: set.len() })?;
        socket.write_all(&set)?;
    }
    Ok(())
}
