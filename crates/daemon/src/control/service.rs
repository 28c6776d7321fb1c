//! The service's part of the control socket.

use std::io::BufReader;

use anyhow::Result;
use socket2::Socket;
use twinvol_admin::control::{Query, Response, read_query, write_line};
use twinvol_mirror::Asker;
use twinvol_service::Ask;
use twinvol_service::runner::Report;

use super::tills::Tills;
use crate::handle::{Call, Handle};
use crate::service::ServiceCall;

pub(super) fn ask(handle: &Handle, ask: Ask, asker: Asker) -> Result<()> {
    log!("{asker} asks to {ask}");
    let order = |answer| Call::Service(ServiceCall::Ask(ask, asker.into(), answer));
    handle.call(|answer| handle.warranted(order(answer))).wait()??;
    handle.call(Call::AwaitLog).wait()
}

/// Answers one report after another. A runner that falls silent counts as gone.
pub(super) fn follow_runner(handle: &Handle, first: Box<Report>, socket: &Socket) -> Result<()> {
    let tell =
        |report| handle.call(|brief| Call::Service(ServiceCall::Runner(report, brief))).wait();
    let (mut input, mut report, mut tills) = (BufReader::new(socket), first, Tills::new());
    loop {
        let stage = report.stage;
        let sighting = tills.look(&mut report);
        let brief = tell(Some((report, sighting)))?;
        tills.note(stage, &brief);
        let sent = write_line(&mut &*socket, &Response::Brief(brief));
        let Ok(Ok(Query::Runner(next))) = sent.map(|()| read_query(&mut input)) else {
            return tell(None).map(drop);
        };
        report = next;
    }
}
