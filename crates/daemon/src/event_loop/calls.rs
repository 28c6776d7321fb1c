//! What other threads ask of the event loop, and where each answer goes.

use std::collections::HashMap;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use anyhow::Result;
use twinvol_host::system::lifeline::Lifeline;
use twinvol_mirror::{
    Answer, ClientId, Command, CommandId, Event, Refusal, Reply, RequestError, RequestId,
};

use super::EventLoop;
use super::report::Asker;
use crate::control::warrant::Warrant;
use crate::handle::Call;
use crate::opener::NewDisk;
use crate::service::ServiceCall;

/// Operators' commands and requests count up from here, far above those of NBD clients.
pub(super) const FIRST_CALL: u64 = 1 << 63;
/// The client whose requests those are.
const OPERATOR: ClientId = ClientId::MAX;

/// An operator who has gone away needs no answer.
pub(super) struct Calls {
    incoming: Receiver<Call>,
    next: u64,
    /// One that came after its turn had gone stale.
    held: Option<Call>,
    commands: HashMap<CommandId, Sender<Result<Answer, Refusal>>>,
    requests: HashMap<RequestId, Sender<Result<Reply, RequestError>>>,
    /// Of the commands that remote operators have given, and whether each is a resolve.
    warrants: HashMap<CommandId, (Warrant, bool)>,
}

impl Calls {
    pub(super) fn new(incoming: Receiver<Call>) -> Calls {
        let (commands, requests, warrants) = Default::default();
        Calls { incoming, next: FIRST_CALL, held: None, commands, requests, warrants }
    }

    pub(super) fn has_one_held(&self) -> bool {
        self.held.is_some()
    }

    fn number(&mut self) -> u64 {
        self.next += 1;
        self.next - 1
    }

    pub(super) fn answer(&mut self, id: CommandId, result: Result<Answer, Refusal>) {
        self.warrants.remove(&id);
        _ = self.commands.remove(&id).expect("one answer each").send(result);
    }

    pub(super) fn reply(&mut self, id: RequestId, result: Result<Reply, RequestError>) {
        _ = self.requests.remove(&id).expect("one reply each").send(result);
    }
}

impl EventLoop {
    pub(super) fn take_calls(&mut self, now: Duration) {
        if let Some(call) = self.calls.held.take() {
            self.take_call(now, call);
        }
        while let Ok(call) = self.calls.incoming.try_recv() {
            if self.now() > self.node.turn_goes_stale_at(now) {
                self.calls.held = Some(call);
                return;
            }
            self.take_call(now, call);
        }
    }

    fn take_call(&mut self, now: Duration, call: Call) {
        match call {
            Call::Warranted(warrant, order) => self.take_order(now, warrant, *order),
            Call::Report(answer) => self.askers.push((self.now(), Asker::Once(answer))),
            Call::Subscribe(reader) => self.askers.push((self.now(), Asker::Reader(reader))),
            Call::Witness(answer) => drop(answer.send(self.node.witness())),
            Call::Lineage(theirs, answer) => {
                let (has_all, has_any) = self.node.has_writes(&theirs);
                let tip = self.node.tip().write_numbers().collect();
                let is_replaced = has_all && !self.node.has_data_of(&theirs);
                let id = self.node.lineage();
                drop(answer.send(twinvol_admin::control::Lineage {
                    tip,
                    has_all,
                    has_any,
                    is_replaced,
                    id,
                }));
            }
            Call::Service(ServiceCall::Ask(.., answer)) if !self.node.can_record_decision() => {
                drop(answer.send(Err(twinvol_mirror::Refusal::AuditBacklog.into())))
            }
            Call::Service(call) => self.service.take_call(now, call),
            Call::AwaitLog(answer) => self.observers.await_log(answer),
            Call::Command(command, asker, answer) => {
                let id = self.calls.number();
                self.calls.commands.insert(id, answer);
                let event = match asker {
                    Some(asker) => Event::Order { id, command, asker: asker.into() },
                    None => Event::Command { id, command },
                };
                self.node.handle(now, event);
            }
            Call::Request(request, answer) => {
                let id = self.calls.number();
                self.calls.requests.insert(id, answer);
                self.node
                    .handle(now, Event::Request { id, client: OPERATOR, sent_after: now, request });
            }
            Call::Retune(settings) => {
                let config = settings.node_config(Duration::ZERO);
                self.node.retune(now, &config);
                self.link.set_periods(config.periods());
                self.clients.set_open_to_all(settings.nbd_insecure);
                self.waiter.set_busy_poll(settings.busy_poll);
                self.stop.limit = config.periods().stop();
                if let Some(machine) = &mut self.machine {
                    machine.retune(&settings, config.scrub_bytes_per_second);
                }
                self.observers.set_site(settings.site.clone());
                self.settings = *settings;
            }
            Call::SetRoutes(routes) => {
                if let Some(down) = self.link.set_routes(now, routes) {
                    self.node.handle(now, down);
                }
            }
            Call::SetMachine(machine) => {
                self.machine = machine.map(|it| *it);
                *self.node.share() = Default::default();
            }
            Call::SetCertificates(certificates) => self.clients.set_certificates(certificates),
            Call::CanRecordSettings(acts, answer) => {
                let _the_caller_has_left = answer.send(self.node.can_record_settings(acts));
            }
            Call::AuditSetting(act) => self.node.audit_setting(*act),
            Call::SetCredentials(credentials, answer) => {
                log!("reloaded the keys");
                self.withdraw_unwarranted(now);
                self.link.set_credentials(credentials, answer);
            }
            Call::Listen(place, socket) => {
                if let Err(error) = self.link.listen(place, socket, self.poll.registry()) {
                    log!(
                        "WARNING: cannot listen for the other node, and can only dial it: {error}"
                    );
                }
            }
            Call::ListenForClients(socket, answer) => {
                drop(answer.send(self.clients.listen(socket, self.poll.registry())))
            }
            Call::MayAttach(answer) => {
                self.disk.ask_to_attach(&mut self.node, self.stop.is_running(), answer)
            }
            Call::Stranded(answer) => drop(answer.send(self.node.stranded())),
            Call::Attach(disk, answer) => drop(answer.send(self.attach(now, *disk))),
        }
    }

    fn take_order(&mut self, now: Duration, warrant: Warrant, order: Call) {
        match (warrant.check(), order) {
            (Err(_), Call::Command(.., answer)) => drop(answer.send(Err(Refusal::Withdrawn))),
            (Err(error), Call::Service(ServiceCall::Ask(.., answer))) => {
                drop(answer.send(Err(error)))
            }
            (Ok(()), Call::Command(command, asker, answer)) => {
                let is_resolve = matches!(command, Command::ResolveExactly(..));
                self.calls.warrants.insert(self.calls.next, (warrant, is_resolve));
                self.take_call(now, Call::Command(command, asker, answer));
            }
            (Ok(()), Call::Service(ServiceCall::Ask(ask, asker, answer)))
                if self.node.can_record_decision() =>
            {
                self.service.ask(now, ask, *asker, answer, Some(warrant))
            }
            (_, order) => self.take_call(now, order),
        }
    }

    /// A change of keys is answered only after this, so no order that waits outlasts its operator's right.
    fn withdraw_unwarranted(&mut self, now: Duration) {
        let void = self.calls.warrants.extract_if(|_, (warrant, _)| warrant.check().is_err());
        for (id, (_, is_resolve)) in Vec::from_iter(void) {
            if !self.node.withdraw_put_off(id) && is_resolve {
                log!("a resolve is withdrawn, since its operator may no longer decide");
                let (unheard, _) = std::sync::mpsc::channel();
                self.take_call(now, Call::Command(Command::Withdraw, None, unheard));
            }
        }
        self.service.withdraw_unwarranted(now);
    }

    fn attach(&mut self, now: Duration, disk: NewDisk) -> Result<()> {
        let old_deeds = self.node.witness().deeds;
        self.disk.attach(now, &mut self.node, self.stop.is_running(), disk)?;
        self.lifeline.iter().for_each(Lifeline::cover_new_threads);
        self.observers.follow_new_store(&self.node, old_deeds);
        Ok(())
    }
}
