//! What the operator does once the faults are over: wait, resolve, verify, read copies, release.

use std::collections::HashSet;
use std::ops::Range;
use std::thread;

use anyhow::{Context, Result};
use serde::Deserialize;
use twinvol_rig::nbd::Client;
use twinvol_rig::{Output, PATIENCE, Side};

use super::{Alarms, Stage, Stuck};
use crate::check::aftermath;
use crate::promise::Promise;
use crate::record::{
    CopyReading, Ending, Image, NODES, Node, ReplicaReading, Round, Sample, State, Time, What, peer,
};

/// The copies that must exist, and those that must not.
#[derive(Default)]
pub(crate) struct KnownCopies {
    kept: Vec<KeptCopy>,
    released: Vec<String>,
    /// A scenario wants a copy to release.
    keep_one: bool,
    /// Each node's copies of writes in flight.
    pub(super) in_flight: [Vec<String>; 2],
}

struct KeptCopy {
    id: String,
    loser: Node,
    expected: Image,
}

impl KnownCopies {
    /// A backup may be from before a release.
    pub(crate) fn forget_releases(&mut self) {
        self.released.clear();
    }

    pub(crate) fn oldest(&mut self) -> Option<String> {
        self.keep_one = self.kept.is_empty();
        self.kept.first().map(|copy| copy.id.clone())
    }

    pub(crate) fn oldest_was_released(&mut self) {
        self.released.push(self.kept.remove(0).id);
    }

    fn knows(&self, id: &str) -> bool {
        self.kept.iter().any(|copy| copy.id == id)
    }
}

/// An entry of `twinvol copies --json`.
#[derive(Deserialize)]
struct Listed {
    id: serde_json::Value,
    node: String,
    uri: String,
    complete: bool,
    #[serde(default)]
    base_complete: bool,
    changed_blocks: u64,
    #[serde(default)]
    in_flight: bool,
}

/// `twinvol diff --json`.
#[derive(Deserialize)]
struct Diff {
    sides: Vec<DiffSide>,
}

#[derive(Deserialize)]
struct DiffSide {
    node: String,
    ranges: Vec<ByteRange>,
}

#[derive(Deserialize)]
struct ByteRange {
    offset: u64,
    length: u64,
}

impl Listed {
    fn id(&self) -> String {
        self.id.as_str().map_or_else(|| self.id.to_string(), str::to_owned)
    }

    fn loser(&self) -> Node {
        usize::from(self.node == Side::B.name())
    }
}

impl Stage<'_> {
    /// Waits until both nodes say `connected`, or both `diverged`.
    pub(crate) fn settle(&self) -> Result<[Sample; 2]> {
        self.insist(Promise::Settles, "both nodes to be connected or both diverged", || {
            let (a, b) = (self.sample(0)?, self.sample(1)?);
            let settled =
                a.state == b.state && matches!(a.state, State::Connected | State::Diverged);
            settled.then_some([a, b])
        })
    }

    /// Waits until `node` says that its peer has all of its volume. What it still counts as being on
    /// one disk may only be copies that the peer lacks, which need not cross before the pair is level.
    pub(crate) fn await_mirrored(&self, node: Node) -> Result<Sample> {
        let what = format!("node {node} to say that its volume is on both disks");
        self.insist(Promise::Settles, &what, || {
            let sample = self.sample(node).filter(|sample| sample.linked)?;
            let blocks = sample.unmirrored_blocks.unwrap_or(0);
            let only_copies = || {
                let other = self.sample(peer(node))?;
                let in_copies = self.blocks_of_lone_copies(node).ok()?;
                Some(
                    other.state == State::Diverged && blocks.max(other.missing_blocks) <= in_copies,
                )
            };
            (blocks == 0 || only_copies()?).then_some(sample)
        })
    }

    fn blocks_of_lone_copies(&self, node: Node) -> Result<u64> {
        let theirs = self.list(peer(node))?;
        let lone = |copy: &&Listed| !theirs.iter().any(|c| c.id == copy.id && c.complete);
        Ok(self.list(node)?.iter().filter(lone).map(|copy| copy.changed_blocks).sum())
    }

    /// Settles with the clients still running. A divergence is resolved here if `under_load`, or if
    /// it is not the round's first; otherwise it is left for [`Self::resolve_at_rest`].
    pub(crate) fn settle_under_load(&self, under_load: bool) -> Result<State> {
        loop {
            let samples = self.settle()?;
            let resolved =
                self.recorder.round().events.iter().any(|e| matches!(e.what, What::Resolve { .. }));
            if samples[0].state == State::Connected || (!under_load && !resolved) {
                return Ok(samples[0].state);
            }
            let (winner, merge) = (self.below(2), self.one_in(2));
            let disconnects = self.one_in(2);
            let clients = if disconnects { "--disconnect-clients" } else { "--keep-clients" };
            let went_back = self.recorder.round().went_back();
            let event = What::Resolve { loser: Some(peer(winner)), disconnects };
            let merged =
                self.recorder.event(event, || self.resolve(winner, merge, clients, went_back))?;
            self.reach(if merged { "merges under load" } else { "resolutions under load" });
            self.linger(0..100);
        }
    }

    /// Runs `resolve` on a diverged pair, and `fault` at about the same moment. The command may
    /// fail, and the decision may or may not have been taken.
    pub(crate) fn resolve_during(&self, fault: impl FnOnce() -> Result<()>) -> Result<()> {
        self.settle()?;
        let winner = self.below(2);
        let arguments = ["--winner", Side::BOTH[winner].name(), "--yes", "--keep-clients"];
        let (decision, mut command) = self.ask(self.below(2), "resolve", &arguments);
        let written_by_winner = |node| self.lone_generations(node, winner);
        let unknown_to_loser = &written_by_winner(winner) - &written_by_winner(peer(winner));
        command.args(self.one_in(2).then_some("--merge"));
        self.reach("resolutions with a fault in the middle");
        let samples = self.recorder.event(
            What::Resolve { loser: Some(peer(winner)), disconnects: false },
            || {
                thread::scope(|scope| {
                    scope.spawn(|| twinvol_rig::run(&mut command));
                    fault()
                })?;
                self.end_faults()?;
                self.settle()
            },
        )?;
        // Only a decision makes a diverged pair level. With clients writing it can diverge again, but
        // then the loser's volume has what the winner had written.
        let took_effect = samples[0].state == State::Connected
            || !written_by_winner(peer(winner)).is_disjoint(&unknown_to_loser);
        NODES.into_iter().for_each(|node| self.expect_logged(node, &decision, took_effect));
        Ok(())
    }

    /// The generations in `node`'s volume in which `writer` wrote alone.
    fn lone_generations(&self, node: Node, writer: Node) -> HashSet<String> {
        let status = self.depot.node(node).status();
        let history = status["history"].as_array().into_iter().flatten();
        let lone = history.filter(|entry| entry["node"] == Side::BOTH[writer].name());
        lone.map(|entry| entry["id"].to_string()).collect()
    }

    /// This lasts until the faults are ended.
    pub(crate) fn pace_resync(&self, node: Node, flag: &str) -> Result<()> {
        self.paced.set(flag != "--resume");
        require(Promise::Settles, &self.depot.node(node).run("resync", &[flag]))
    }

    pub(crate) fn copy_ids(&self, node: Node) -> Result<Vec<String>> {
        Ok(self.list(node)?.iter().map(Listed::id).collect())
    }

    pub(crate) fn in_flight_copy_ids(&self, node: Node) -> Result<Vec<String>> {
        Ok(self.list_all(node)?.iter().filter(|copy| copy.in_flight).map(Listed::id).collect())
    }

    pub(crate) fn lists_copy(&self, node: Node, id: &str) -> Result<bool> {
        Ok(self.copy_ids(node)?.iter().any(|listed| listed == id))
    }

    /// The newest copy of the peer's writes that `node` did not list `before`.
    fn find_replica(&self, node: Node, before: &[String]) -> Result<Option<Listed>> {
        let mut copies = self.list(node)?.into_iter();
        Ok(copies.rfind(|copy| copy.loser() != node && !before.contains(&copy.id())))
    }

    pub(crate) fn replica_id(&self, node: Node, before: &[String]) -> Result<Option<String>> {
        Ok(self.find_replica(node, before)?.as_ref().map(Listed::id))
    }

    /// Records what `node`, which is alone, has of its peer's volume. If it lists no replica, it has
    /// claimed that its own volume lacks none of those writes.
    pub(crate) fn read_replica(
        &self,
        node: Node,
        before: &[String],
        linked: Range<Time>,
        whole: bool,
    ) -> Result<()> {
        let found = match self.find_replica(node, before)? {
            Some(replica) => {
                self.reach("replicas read while their source was down");
                self.read_copy(&replica)?
            }
            None => self.image(node)?,
        };
        self.recorder.round().replicas.push(ReplicaReading {
            of: peer(node),
            linked,
            whole,
            found,
        });
        Ok(())
    }

    /// Resolves a divergence that only sales have made. Returns the loser's copy.
    pub(crate) fn choose(&self, winner: Node) -> Result<String> {
        let event = What::Resolve { loser: Some(peer(winner)), disconnects: false };
        self.recorder.event(event, || self.resolve(winner, false, "--keep-clients", false))?;
        self.settle()?;
        let none = || Stuck(Promise::CopyKeepsLoser, "the loser lists no copy".into()).into();
        self.copy_ids(peer(winner))?.pop().ok_or_else(none)
    }

    /// Says whether it was a merge. That may be refused if one of the disks `went_back`, since
    /// nothing then shows which side wrote which block.
    fn resolve(&self, winner: Node, merge: bool, clients: &str, went_back: bool) -> Result<bool> {
        let mut arguments = vec!["--winner", Side::BOTH[winner].name(), "--yes", clients];
        arguments.extend(merge.then_some("--merge"));
        let output = self.decide(self.below(2), "resolve", &arguments);
        if merge && went_back && output.stderr.contains("one disk is an old one") {
            self.reach("merges that were refused for an old disk");
            return self.resolve(winner, false, clients, went_back);
        }
        require(Promise::Resolves, &output)?;
        let following = [State::Resyncing, State::Connected];
        NODES.into_iter().try_for_each(|node| self.await_state(node, &following).map(drop))?;
        Ok(merge)
    }

    /// Reads everything that an auditor would, with the load stopped.
    pub(crate) fn close(&self, before: &Alarms) -> Result<Ending> {
        let state = self.settle_under_load(false)?;
        let images = [self.image(0)?, self.image(1)?];
        self.check_alarms(before, state)?;
        self.check_in_flight_copies(state != State::Diverged)?;
        if state == State::Diverged {
            return Ok(Ending::Diverged { images });
        }
        let verify = self.depot.node(self.below(2)).run("verify", &[]);
        self.recorder
            .inspect(Promise::LevelIsIdentical, verify.succeeded(), || format!("{verify:?}"));
        let new_copies = self.check_copies()?;
        Ok(Ending::Level { images, new_copies })
    }

    fn image(&self, node: Node) -> Result<Image> {
        self.recorder.read_image(&mut self.session(node)?).map_err(|request| {
            Stuck(Promise::NoUnexplainedErrors, format!("a settled node failed {request:?}")).into()
        })
    }

    /// Resolves the divergence in which `last` ended, and opens this round with what must result.
    pub(crate) fn resolve_at_rest(&self, last: &Round) -> Result<()> {
        let (winner, merge) = (self.below(2), self.one_in(2));
        let loser = peer(winner);
        self.check_guard(winner)?;
        let diff = self.depot.node(self.below(2)).run("diff", &["--json", "--ranges", "1000000"]);
        require(Promise::DiffShowsWrites, &diff)?;
        let before = self.copy_ids(loser)?;
        NODES.into_iter().try_for_each(|node| self.await_mirrored(node).map(drop))?;
        // An older copy that a replaced disk lacks is fetched once the pair is level.
        let listed = [self.list(0)?, self.list(1)?];
        let copies_whole = listed.iter().flatten().all(|copy| copy.complete);
        // Nor does `resolve` wait for a base that only one node has whole.
        let whole_bases = NODES.map(|node| {
            let of_copies = listed[node].iter().filter(|it| it.base_complete).map(Listed::id);
            let of_sides = self.depot.node(node).status()["base_complete"] == true;
            (of_copies.collect::<HashSet<_>>(), of_sides)
        });
        let bases_level = whole_bases[0] == whole_bases[1];
        let (sent_before, in_flight_before) = (self.bytes_sent(), self.in_flight_copy_ids(0)?);
        let merge = self.resolve(winner, merge, "--keep-clients", last.went_back())?;
        // At once, since the command has returned. The round's record begins after these reads.
        let volumes = [self.unrecorded_image(0)?, self.unrecorded_image(1)?];
        NODES
            .into_iter()
            .try_for_each(|node| self.await_state(node, &[State::Connected]).map(drop))?;
        let sent = self.bytes_sent();
        let [of_volume, of_copies] = [0, 1].map(|it| sent[it] - sent_before[it]);
        // Writes in flight that give way are set aside only now, and must reach the other disk too.
        let is_new = |copy: &&Listed| copy.in_flight && !in_flight_before.contains(&copy.id());
        let set_aside: u64 =
            self.list_all(0)?.iter().filter(is_new).map(|it| it.changed_blocks).sum();
        let moved_nothing =
            of_volume == 0 && (!copies_whole || !bases_level || of_copies <= set_aside * 4096);
        self.recorder.inspect(Promise::ResolveMovesNothing, moved_nothing, || {
            format!(
                "{of_volume} bytes of the volume were sent, and {of_copies} of copies, with {set_aside} \
                 blocks in flight; merge: {merge}"
            )
        });
        if !copies_whole {
            self.reach("resolutions while an older copy was on one disk");
        }
        if !bases_level {
            self.reach("resolutions while a base was on one disk");
        }
        let made = self
            .list(loser)?
            .into_iter()
            .rfind(|c| c.loser() == loser && !before.contains(&c.id()));
        self.reach(match (merge, &made) {
            (false, _) => "resolutions at rest",
            (true, Some(_)) => "merges at rest, with overlap",
            (true, None) => "merges at rest, without overlap",
        });

        let aftermath = aftermath(last, winner, merge, made.is_some()).context("not diverged")?;
        self.check_diff(&serde_json::from_str(&diff.stdout)?, &aftermath.written);
        let owed = aftermath.copy_owed;
        self.recorder.inspect(Promise::CopyKeepsLoser, made.is_some() || !owed, || {
            format!("node {loser} lost blocks that it wrote, and lists no new copy")
        });
        for (node, volume) in volumes.iter().enumerate() {
            let wrong = aftermath.wrong_in(volume);
            self.recorder.inspect(Promise::Resolves, wrong.is_none(), || {
                format!("node {node}, sector {wrong:?}, after {winner} won; merge: {merge}")
            });
        }
        let [image, other] = volumes;
        self.recorder.inspect(Promise::LevelIsIdentical, image == other, || "after resolve".into());
        let mut round = self.recorder.round();
        round.opening.image = image;
        round.samples.clear();
        drop(round);
        if let Some(copy) = made {
            let expected = aftermath.losers_image;
            self.depot.memory().copies.kept.push(KeptCopy { id: copy.id(), loser, expected });
        }
        Ok(())
    }

    fn unrecorded_image(&self, node: Node) -> Result<Image> {
        let image = self.depot.area.read_copy(&mut self.client(node)?);
        image.map_err(|e| Stuck(Promise::Resolves, format!("node {node}: {e}")).into())
    }

    /// Of the volume, and of copies.
    fn bytes_sent(&self) -> [u64; 2] {
        ["resync_bytes_sent_total", "copy_bytes_sent_total"]
            .map(|count| NODES.iter().map(|&node| self.depot.node(node).count(count)).sum())
    }

    fn check_diff(&self, diff: &Diff, written: &[Vec<u32>; 2]) {
        for (side, written) in Side::BOTH.into_iter().zip(written) {
            let shown = diff.sides.iter().find(|shown| shown.node == side.name());
            let ranges = shown.map_or(&[][..], |shown| &shown.ranges);
            let hidden =
                written.iter().map(|&sector| self.depot.area.offset(sector)).find(|&offset| {
                    let next = ranges.partition_point(|range| range.offset <= offset);
                    ranges[..next].last().is_none_or(|range| range.offset + range.length <= offset)
                });
            self.recorder.inspect(Promise::DiffShowsWrites, hidden.is_none(), || {
                format!("diff omits that {} wrote at byte {hidden:?}", side.name())
            });
        }
    }

    fn check_guard(&self, winner: Node) -> Result<()> {
        let mut client = self.client(peer(winner))?;
        client.flush()?;
        let arguments = ["--winner", Side::BOTH[winner].name(), "--yes"];
        let output = self.decide(self.below(2), "resolve", &arguments);
        if output.code != Some(1) {
            return Err(Stuck(Promise::GuardsClients, format!("{output:?}")).into());
        }
        self.recorder.inspect(Promise::GuardsClients, true, String::new);
        Ok(())
    }

    /// Reads every copy, and releases all but the newest. Returns those not seen before.
    fn check_copies(&self) -> Result<Vec<Image>> {
        let lists =
            self.insist(Promise::CopiesUntilReleased, "both lists of copies to agree", || {
                let lists = [self.list(0).ok()?, self.list(1).ok()?];
                lists[0].iter().map(Listed::id).eq(lists[1].iter().map(Listed::id)).then_some(lists)
            })?;
        let copies = &mut self.depot.memory().copies;
        let find = |node: Node, id: &str| lists[node].iter().find(|copy| copy.id() == id);
        for id in &copies.released {
            let gone = find(0, id).is_none();
            self.recorder.inspect(Promise::CopiesUntilReleased, gone, || format!("{id} is back"));
        }
        let mut new_copies = Vec::new();
        for loser in NODES {
            for listed in lists[loser].iter().filter(|copy| copy.loser() == loser) {
                if !copies.knows(&listed.id()) {
                    let expected = self.read_copy(listed)?;
                    new_copies.push(expected.clone());
                    copies.kept.push(KeptCopy { id: listed.id(), loser, expected });
                }
            }
        }
        for KeptCopy { id, loser, expected } in &copies.kept {
            let lost = || Stuck(Promise::CopiesUntilReleased, format!("copy {id} is gone"));
            for node in NODES {
                let found = self.read_copy(find(node, id).ok_or_else(lost)?)?;
                let (id, holds_writes_of, expected) = (id.clone(), *loser, expected.clone());
                let reading = CopyReading { id, read_on: node, holds_writes_of, expected, found };
                self.recorder.round().copies.push(reading);
            }
        }

        self.release_all_but(usize::from(!self.one_in(3) || copies.keep_one), copies)?;
        Ok(new_copies)
    }

    /// Also those that came back with an old disk, and that no level round has seen since.
    pub(crate) fn release_all(&self) -> Result<()> {
        self.release_all_but(0, &mut self.depot.memory().copies)?;
        NODES.into_iter().try_for_each(|node| self.release_in_flight_copies(node))?;
        self.copy_ids(0)?.iter().try_for_each(|id| {
            require(Promise::CopiesUntilReleased, &self.decide(0, "release", &[id, "--yes"]))
        })
    }

    fn release_all_but(&self, newest: usize, copies: &mut KnownCopies) -> Result<()> {
        copies.released.drain(..copies.released.len().saturating_sub(4));
        for KeptCopy { id, .. } in copies.kept.drain(..copies.kept.len().saturating_sub(newest)) {
            let output = self.decide(self.below(2), "release", &[&id, "--yes"]);
            require(Promise::CopiesUntilReleased, &output)?;
            self.reach("copies released");
            copies.released.push(id);
        }
        Ok(())
    }

    /// Without the copies of writes in flight, which are each node's own.
    fn list(&self, node: Node) -> Result<Vec<Listed>> {
        Ok(self.list_all(node)?.into_iter().filter(|copy| !copy.in_flight).collect())
    }

    fn list_all(&self, node: Node) -> Result<Vec<Listed>> {
        let output = self.depot.node(node).run("copies", &["--json"]);
        require(Promise::CopiesUntilReleased, &output)?;
        Ok(serde_json::from_str(&output.stdout)?)
    }

    fn read_copy(&self, copy: &Listed) -> Result<Image> {
        let client = copy.uri.parse().and_then(|uri| Client::connect(&uri, PATIENCE));
        let image = client.and_then(|mut client| self.depot.area.read_copy(&mut client));
        image.map_err(|e| Stuck(Promise::CopyKeepsLoser, format!("{}: {e}", copy.uri)).into())
    }
}

pub(super) fn require(promise: Promise, output: &Output) -> Result<()> {
    if output.succeeded() { Ok(()) } else { Err(Stuck(promise, format!("{output:?}")).into()) }
}
