//! Whom a request is for, and so where its reply goes.

use std::time::Duration;

use twinvol_history::Tip;

use crate::api::{Answer, ClientId, CommandId, Effect, Lane, Reply, RequestError, RequestId};
use crate::out::Out;
use crate::wire::ClientMessage;

#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) id: RequestId,
    pub(crate) client: ClientId,
    pub(crate) sent_after: Duration,
}

#[derive(Clone, Copy)]
pub(crate) enum Origin {
    Client(Caller),
    /// One of the peer's clients, by the token that the peer gave the request.
    Peer(u64),
    /// A look at one block.
    Operator(CommandId),
}

impl Origin {
    pub(crate) fn client(self) -> Option<ClientId> {
        if let Origin::Client(caller) = self { Some(caller.client) } else { None }
    }

    pub(crate) fn token(self) -> Option<u64> {
        if let Origin::Peer(token) = self { Some(token) } else { None }
    }

    pub(crate) fn reply_to_read(
        self,
        out: &mut Out,
        result: Result<Reply, RequestError>,
        is_changed: bool,
    ) {
        match self {
            Origin::Client(Caller { id, .. }) => out.effects.push(Effect::Reply { id, result }),
            Origin::Peer(token) => {
                let message = match result {
                    Ok(Reply::Data(parts)) => ClientMessage::Data { token, parts, is_changed },
                    Ok(Reply::Extents(extents)) => ClientMessage::Extents {
                        token,
                        extents: extents.into_iter().map(Into::into).collect(),
                        is_changed,
                    },
                    Ok(Reply::Done | Reply::Changes { .. }) => unreachable!("a read has a result"),
                    Err(error) => ClientMessage::Unread { token, error: error.into() },
                };
                out.send(Lane::Writes, message);
            }
            Origin::Operator(id) => {
                let data = if let Ok(Reply::Data(parts)) = result {
                    Some(parts.concat().into())
                } else {
                    None
                };
                out.answer(id, Ok(Answer::Peeked(data)));
            }
        }
    }

    /// The peer is told the write number of a write that was made alone for it.
    pub(crate) fn reply_to_write(self, out: &mut Out, result: Result<Tip, RequestError>) {
        match self {
            Origin::Client(Caller { id, .. }) => {
                out.counters.client_writes_total += u64::from(result.is_ok());
                out.effects.push(Effect::Reply { id, result: result.map(|_| Reply::Done) });
            }
            Origin::Peer(token) => out.send(
                Lane::Writes,
                ClientMessage::Written { token, result: result.map_err(Into::into) },
            ),
            Origin::Operator(_) => unreachable!("operators only read"),
        }
    }
}
