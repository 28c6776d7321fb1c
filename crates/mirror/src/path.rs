//! The write path. A turn takes these steps in this order, each for all the writes that have come so far.
//!
//! | Step | On a leader, or alone | On a follower |
//! |---|---|---|
//! | [`Path::admit`] | Queues a client's write | The same |
//! | [`Path::follow`] | | Logs a write that the feed has brought |
//! | [`Path::confirm`] | | Tells the leader what its disk and its memo have |
//! | [`Path::start`] | Numbers the queued writes, and logs them | Forwards them |
//! | [`Path::complete`] | Has the memo name what is on the disks, and replies to what it has named | The same |
//! | [`Path::send`] | Sends the writes, and says what its disk and its memo have | |
//!
//! The log then makes one commit of the turn, and one save of the memo. The path sees nothing else of the
//! node: whether a write may go anywhere, and where, reaches it as a [`Route`].

use std::time::Duration;

use crate::api::LinkLoss;
use crate::change::{Change, Span};
use crate::durability::OnPeer;
use crate::feed::{Inbound, Outbound};
use crate::hold::Hold;
use crate::origin::{Caller, Origin};
use crate::out::Out;
use crate::parts::Parts;
use crate::reader::Reader;
use crate::resync::Pacing;
use crate::versions::Versions;
use crate::wire::Label;
use crate::writes::{NoRoom, Route, Writes};

/// A node's ends of a session's feeds. It has both only in a divergence.
#[derive(Default)]
pub(crate) struct Feeds<'a> {
    pub(crate) outbound: Option<&'a mut Outbound>,
    pub(crate) inbound: Option<&'a mut Inbound>,
    /// This node's clients write through the peer.
    pub(crate) follows: bool,
}

/// A write as the feed brings it. See [`Ordered::Write`](crate::wire::Ordered::Write).
pub(crate) struct Fed<'a> {
    pub(crate) token: Option<u64>,
    pub(crate) label: Option<Label>,
    pub(crate) change: &'a Change,
    pub(crate) keeps: bool,
    pub(crate) is_early: bool,
}

pub(crate) struct Path<'a> {
    writes: &'a mut Writes,
    versions: &'a mut Versions,
    out: &'a mut Out,
    /// For the blocks that a write covers in part.
    reader: &'a mut Reader,
    hold: &'a mut Hold,
    pacing: &'a mut Pacing,
    feeds: Feeds<'a>,
}

impl<'a> Path<'a> {
    pub(crate) fn new(parts: &'a mut Parts, feeds: Feeds<'a>) -> Path<'a> {
        let Parts { writes, versions, out, reader, hold, pacing, .. } = parts;
        Path { writes, versions, out, reader, hold, pacing, feeds }
    }

    pub(crate) fn admit(self, caller: Caller, span: Span) {
        self.writes.push(self.versions, self.out, Origin::Client(caller), span);
    }

    /// The store has room for it.
    pub(crate) fn follow(
        self,
        Fed { token, label, change, keeps, is_early }: Fed,
    ) -> Result<(), LinkLoss> {
        let Path { writes, versions, out, hold, feeds, .. } = self;
        let feed = feeds.inbound.ok_or(LinkLoss::BadMessage)?;
        let own = token.filter(|_| keeps).map(|it| writes.own_part(versions, it, change));
        let in_volume = feed.apply(versions, change, own, token.is_some(), label)?;
        if is_early {
            feed.took_early(versions, change.blocks());
        }
        if feeds.follows {
            hold.written_by(versions, token.and_then(|token| writes.forwarded_client(token)));
            if token.is_none() {
                writes.leader_wrote(out.now, change.blocks());
            }
        }
        writes.followed(versions, out.now, token, in_volume);
        Ok(())
    }

    pub(crate) fn confirm(self) {
        if let Some(feed) = self.feeds.inbound {
            feed.confirm(self.versions, self.out);
        }
    }

    pub(crate) fn start(self, route: Route) -> Result<(), NoRoom> {
        let Path { writes, versions, out, reader, hold, feeds, .. } = self;
        writes.run(versions, out, reader, hold, route, feeds.outbound)
    }

    /// See [`Writes::complete`] for `tells_peer` and `answerable`. `took` hears each mirrored write's latency.
    pub(crate) fn complete(
        self,
        tells_peer: bool,
        answerable: u64,
        mut took: impl FnMut(&mut Pacing, Duration),
    ) {
        let Path { writes, versions, out, pacing, feeds, .. } = self;
        let on_peer = on_peer(feeds.outbound.as_deref(), feeds.inbound.as_deref());
        writes.complete(versions, out, on_peer, tells_peer, answerable, |it| took(pacing, it));
    }

    /// With them goes whatever a chore has put in order among them.
    pub(crate) fn send(self) {
        if let Some(feed) = self.feeds.outbound {
            feed.flush(self.versions, self.out, || self.writes.has_lone_replies());
        }
    }
}

/// How far the peer has come with the feed that this node's volume takes.
pub(crate) fn on_peer(outbound: Option<&Outbound>, inbound: Option<&Inbound>) -> OnPeer {
    match (outbound, inbound) {
        (Some(feed), _) => feed.on_peer(),
        (None, feed) => feed.map(Inbound::on_peer).unwrap_or_default(),
    }
}
