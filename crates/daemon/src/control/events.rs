//! `twinvol events`: the present state, an end marker, and then each change.
//!
//! It runs on the reader's own thread, and finds changes by comparing one report with the last.

use std::io::ErrorKind;
use std::mem::MaybeUninit;

use anyhow::{Result, bail, ensure};
use rustix::net::RecvFlags;
use serde_json::{Value, json};
use socket2::Socket;
use twinvol_admin::audit::Event;
use twinvol_admin::control::{Response, write_line};
use twinvol_admin::report::{Progress, Report};
use twinvol_host::units::{self, block_bytes};
use twinvol_mirror::Access;

use super::places::Places;
use crate::{Handle, News};

/// Well under the control socket's limit, so that readers can never lock an operator out.
const MAX_READERS: usize = 16;
static READERS: Places = Places::new(MAX_READERS);

pub(super) fn send(handle: &Handle, only_now: bool, socket: &Socket) -> Result<()> {
    if only_now {
        return send_changes(socket, units::unix_millis(), None, &handle.report()?);
    }
    let place = READERS.take();
    ensure!(place.is_some(), "{MAX_READERS} others are reading events already; stop one of them");
    follow(handle, socket)
}

fn follow(handle: &Handle, mut socket: &Socket) -> Result<()> {
    // A reader may stop for as long as it likes. It holds only this thread and its queue.
    socket.set_write_timeout(None)?;
    let mut last = None;
    for news in handle.subscribe() {
        match news {
            News::Deed(deed) => write_line(&mut socket, &Response::Event(Event::new(&deed)))?,
            News::Report(..) if has_hung_up(socket) => return Ok(()),
            News::Report(time, report) => {
                let report = handle.complete(Report::clone(&report));
                send_changes(socket, time, last.as_ref(), &report)?;
                last = Some(report);
            }
        }
    }
    handle.report()?;
    bail!("events were not read in time, and some are lost; run `twinvol events` again")
}

fn has_hung_up(socket: &Socket) -> bool {
    let flags = RecvFlags::DONTWAIT.bits().cast_signed();
    let received = socket.recv_with_flags(&mut [MaybeUninit::uninit()], flags);
    !received.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

fn send_changes(mut socket: &Socket, time: u64, last: Option<&Report>, now: &Report) -> Result<()> {
    for (name, facts) in changes(last, now) {
        let Value::Object(facts) = facts else { unreachable!("each is written as an object") };
        let event = Event { time: units::moment(time), name: name.to_owned(), facts };
        write_line(&mut socket, &Response::Event(event))?;
    }
    Ok(())
}

fn hold(Report { status, .. }: &Report) -> Value {
    json!({
        "access": status.access,
        "access_reason": status.access_reason,
        "holders": status.holders,
        "client_list": status.client_list,
        "fenced": status.fenced,
    })
}

fn changes(last: Option<&Report>, now: &Report) -> Vec<(&'static str, Value)> {
    let (status, mut events) = (&now.status, Vec::new());
    let headline = |Report { status, health, .. }: &Report| {
        (status.state, *health, status.freshness, status.serving_through_peer, status.access)
    };
    if last.map(headline) != Some(headline(now)) {
        let facts = json!({
            "volume": status.volume,
            "node": status.node,
            "state": status.state,
            "previous": last.map(|last| last.status.state),
            "health": now.health,
            "freshness": status.freshness,
            "freshness_reason": status.freshness_reason,
            "access": status.access,
            "losses": status.losses,
            "possible_losses": status.possible_losses,
            "serving_through_peer": status.serving_through_peer,
            "changed_blocks": status.changed_blocks,
            "missing_blocks": status.missing_blocks,
            "unmirrored_blocks": status.unmirrored_blocks,
            "peer_unmirrored_blocks": status.peer_unmirrored_blocks,
            "lost_blocks": status.lost_blocks,
        });
        events.push(("state", facts));
    }

    if status.access == Access::Exclusive && last.map(hold) != Some(hold(now)) {
        events.push(("hold", hold(now)));
    }

    let known = last.map_or(&[][..], |last| &last.findings);
    for gone in known.iter().filter(|old| now.findings.iter().all(|new| new.id != old.id)) {
        events.push(("problem_cleared", json!({ "id": gone.id })));
    }
    for new in now.findings.iter().filter(|new| known.iter().all(|old| new.id != old.id)) {
        events.push(("problem", json!(new)));
    }

    let remaining = |report: &Report| report.status.resync_remaining_blocks;
    if Progress::applies_to(status) && last.map(remaining) != Some(remaining(now)) {
        let facts = json!({
            "total_bytes": block_bytes(status.resync_total_blocks),
            "remaining_bytes": block_bytes(status.resync_remaining_blocks),
            "bytes_per_second": now.resync_bytes_per_second,
        });
        events.push(("resync", facts));
    }

    // Later copies come as deeds, which look the same.
    if last.is_none() {
        events.extend(now.held_copies().map(|copy| {
            (
                "copy",
                json!({ "copy": copy.id, "writer": copy.node, "copy_blocks": copy.changed_blocks }),
            )
        }));
        events.push(("end_of_state", json!({})));
    }
    events
}
