//! A write's critical path. Much of its way runs in parallel, so this walks back from the reply, and
//! at each step follows whatever came last. Every moment of its latency then belongs to one stage.

use twinvol_daemon::trace::Step;

use super::file::{NodeTrace, Time, Write};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stage {
    /// The load sends it late, or its reply is on the way back.
    Client,
    /// It has been sent, and the node has not taken it.
    Socket,
    /// It waits to be logged: for room, for a read of its edges, or behind more writes than a turn takes.
    Queue,
    /// Either loop is at work, in the turn that ends a stage or a long one before it. The stage may have ended during that, so this is the most.
    Computing,
    Link,
    EarlierCommit,
    Commit,
    EarlierSave,
    Save,
    PeersQueue,
    PeersEarlierCommit,
    PeersCommit,
    PeersEarlierSave,
    PeersSave,
    /// For anything else of it: its patience at a cut, a forwarded write, or all of it if it has no trace.
    Peer,
}

pub(super) const NAMES: [&str; 15] = [
    "client",
    "socket",
    "queue",
    "computing",
    "link",
    "earlier commit",
    "commit",
    "earlier save",
    "save",
    "peer's queue",
    "peer's earlier commit",
    "peer's commit",
    "peer's earlier save",
    "peer's save",
    "peer",
];

pub(super) type Times = [Time; NAMES.len()];

const OWN: usize = 0;
const PEER: usize = 1;

/// What a node may have been waiting for. Of two at one time, the later here follows from the earlier.
#[derive(Clone, Copy, PartialEq, PartialOrd, Eq, Ord)]
enum Cause {
    Logged,
    Durable,
    OtherDurable,
    OtherConfirmed,
    Saved,
}

struct Walk<'a> {
    nodes: [&'a NodeTrace; 2],
    write: Write,
    /// When each node logged it, and in which commit.
    logged: [Option<(Time, u32)>; 2],
    /// All that follows has been explained.
    at: Time,
    times: Times,
}

/// `client` has the times at which it was due, was sent, and had its reply.
pub(super) fn explain(nodes: [&NodeTrace; 2], write: Write, client: [Time; 3]) -> Times {
    let [due, sent, ended] = client;
    let received = nodes[PEER].reached(Step::Received, write.place, write.placed, write.replied);
    let received = received.filter(|_| write.place > 0 && !write.was_forwarded);
    let on_peer = received.and_then(|at| Some((at, nodes[PEER].last(Step::Logged, at)?.1)));
    let logged = [Some((write.placed, write.commit)), on_peer];
    let mut walk = Walk { nodes, write, logged, at: ended, times: Times::default() };
    walk.wait(Stage::Client, write.replied);
    walk.follow(OWN, Cause::Saved, Stage::Peer);
    let has_been_to_peer = write.was_forwarded || write.tries > 1;
    walk.back(OWN, if has_been_to_peer { Stage::Peer } else { Stage::Queue }, write.read);
    walk.back(OWN, Stage::Socket, sent);
    walk.wait(Stage::Client, due);
    walk.times
}

impl Walk<'_> {
    fn wait(&mut self, stage: Stage, since: Time) {
        let since = since.min(self.at);
        self.times[stage as usize] += self.at - since;
        self.at = since;
    }

    /// The same for a stage whose end that node's loop has to notice.
    fn back(&mut self, node: usize, stage: Stage, since: Time) {
        // It looks at its disk at the end of a turn too.
        let looks_often = matches!(stage, Stage::Commit | Stage::PeersCommit);
        self.wait(Stage::Computing, self.nodes[node].busy_since(self.at, looks_often).max(since));
        self.wait(stage, since);
    }

    fn reached(&self, node: usize, step: Step, level: u32) -> Option<Time> {
        let since = self.write.placed;
        self.nodes[node].reached(step, level, since, self.at).filter(|_| level > 0)
    }

    /// When the writer's save ended, if it made one between these times. It tells of an early write only then.
    fn named(&self, durable: Time, heard: Time) -> Option<Time> {
        let (saved, save) = self.nodes[OWN].last(Step::Saved, heard)?;
        let (_, earlier) = self.nodes[OWN].last(Step::SaveAsked, durable - 1)?;
        (save > earlier).then_some(saved)
    }

    /// The last thing that the node has learnt of the write, of the causes up to `most`.
    fn cause(&self, node: usize, most: Cause) -> (Time, Cause) {
        let (logged, commit) = self.logged[node].expect("the walk came here by way of it");
        let [other_durable, other_confirmed] = match node == PEER || self.write.was_forwarded {
            true => [Step::LeaderDurable, Step::LeaderConfirmed],
            false => [Step::PeerDurable, Step::PeerConfirmed],
        };
        let durable = self.reached(node, Step::Durable, commit);
        let saved = self.nodes[node].last(Step::Saved, self.at).map(|it| it.0);
        let causes = [
            (Some(logged), Cause::Logged),
            (durable, Cause::Durable),
            (self.reached(node, other_durable, self.write.place), Cause::OtherDurable),
            (
                self.reached(node, other_confirmed, self.write.place).filter(|_| node == OWN),
                Cause::OtherConfirmed,
            ),
            (durable.and(saved), Cause::Saved),
        ];
        let known = causes.into_iter().filter_map(|(at, cause)| Some((at?, cause)));
        known.filter(|it| it.1 <= most).max().expect("it has been logged")
    }

    /// Goes back to where the writer logged it. The node has acted at this moment, and `gap` is why it did not at once.
    fn follow(&mut self, node: usize, most: Cause, gap: Stage) {
        let (at, cause) = self.cause(node, most);
        self.back(node, gap, at);
        let (trace, place) = (self.nodes[node], self.write.place);
        let by_node = |own, peers| if node == OWN { own } else { peers };
        match cause {
            Cause::Saved => {
                let (_, save) = trace.last(Step::Saved, at).expect("it is the cause");
                let ready = self.cause(node, Cause::OtherDurable).0;
                let asked = trace.reached(Step::SaveAsked, save, ready, at);
                let free = trace.last(Step::Saved, at - 1).map(|it| it.0);
                self.back(
                    node,
                    by_node(Stage::Save, Stage::PeersSave),
                    asked.max(free).unwrap_or(ready).max(ready),
                );
                let earlier = by_node(Stage::EarlierSave, Stage::PeersEarlierSave);
                self.follow(node, Cause::OtherDurable, earlier);
            }
            Cause::Durable => {
                let (logged, commit) = self.logged[node].expect("it is durable");
                let closed = self.reached(node, Step::Closed, commit).unwrap_or(logged);
                self.back(node, by_node(Stage::Commit, Stage::PeersCommit), closed);
                let earlier = by_node(Stage::EarlierCommit, Stage::PeersEarlierCommit);
                self.follow(node, Cause::Logged, earlier);
            }
            Cause::Logged if node == OWN => {}
            Cause::Logged => {
                let sent = self.reached(OWN, Step::Sent, place).unwrap_or(self.write.placed);
                let arrived = self.reached(PEER, Step::Arrived, place).unwrap_or(at);
                self.back(PEER, Stage::PeersQueue, arrived.max(sent));
                self.back(PEER, Stage::Link, sent);
                self.follow(OWN, Cause::Saved, Stage::EarlierCommit);
            }
            _ if self.logged[PEER].is_none() => self.follow(OWN, Cause::Durable, Stage::Peer),
            Cause::OtherDurable => {
                let told = self.logged[1 - node]
                    .and_then(|it| self.reached(1 - node, Step::Durable, it.1));
                let named = told.filter(|_| node == PEER).and_then(|it| self.named(it, at));
                self.back(node, Stage::Link, named.or(told).unwrap_or(at));
                self.follow(1 - node, named.map_or(Cause::Durable, |_| Cause::Saved), Stage::Peer);
            }
            Cause::OtherConfirmed => {
                let told = self.reached(PEER, Step::Confirmed, place);
                self.back(OWN, Stage::Link, told.unwrap_or(at));
                self.follow(PEER, Cause::Saved, Stage::Peer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trace(records: &[(Time, Step, u32)]) -> NodeTrace {
        let mut trace = NodeTrace::default();
        trace.add_run(records.iter().map(|&(at, step, value)| (step as u8, (at, value))));
        trace
    }

    #[test]
    fn only_the_slower_node_is_charged_and_the_stages_add_up_to_the_latency() {
        use Step::*;
        let own = trace(&[
            (10, Request, 5),
            (10, Block, 77),
            (12, Placed, 5),
            (12, Commit, 3),
            (12, Place, 9),
            (12, Sent, 9),
            (12, Closed, 3),
            (13, Turn, 4),
            (50, Durable, 3),
            (210, PeerDurable, 9),
            (210, SaveAsked, 1),
            (250, Saved, 1),
            (410, PeerConfirmed, 9),
            (410, Reply, 5),
        ]);
        let peer = trace(&[
            (20, Logged, 8),
            (20, Received, 9),
            (60, LeaderDurable, 9),
            (100, Closed, 8),
            (200, Durable, 8),
            (200, SaveAsked, 2),
            (230, Saved, 1),
            (400, Saved, 2),
            (400, Confirmed, 9),
        ]);
        let times = explain([&own, &peer], own.write(77, 2..415).unwrap(), [0, 2, 415]);
        let stages = Vec::from_iter(NAMES.into_iter().zip(times).filter(|it| it.1 > 0));
        let expected = [
            ("client", 7),
            ("socket", 7),
            ("computing", 3),
            ("link", 18),
            ("peer's earlier commit", 80),
            ("peer's commit", 100),
            ("peer's earlier save", 30),
            ("peer's save", 170),
        ];
        assert_eq!(stages, expected);
    }
}
