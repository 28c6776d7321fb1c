//! After the storm: resolving, and reading every block of the working set back on this node.

use std::fs::File;
use std::process::Stdio;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value as Json;
use twinvol_load::{Exchange, Mismatch, Tag};
use twinvol_rig::nbd::{self, Client, Uri};
use twinvol_rig::{PATIENCE, Process};

use super::Room;
use super::expected::{Expected, block_at};
use crate::outcome::{Breach, Outcome};

/// For a pair to become level, with no load, before it counts as stuck.
const SETTLE_LIMIT: Duration = Duration::from_secs(180);
const DEPTH: usize = 32;

/// What each place holds.
type Image = Vec<Tag>;

impl Room {
    /// Both rooms take the same path through this, since they swap what they decide by.
    pub(super) fn check_ending(&self, ours: &Expected, outcome: &mut Outcome) -> Result<()> {
        let theirs = self.side_channel.swap(ours)?;
        let state = self.wait_for(&["connected", "diverged"], SETTLE_LIMIT);
        let their_state = self.side_channel.swap(&state)?;
        let volume = self.read_back(&self.node.uri(), outcome)?;
        let their_volume = self.side_channel.swap(&volume)?;
        check(outcome, "the volume", &volume, |place, found| ours.check(block_at(place), found));

        let must_be_held = self.role.is_cut && self.role.both_write();
        match (state.as_str(), their_state.as_str()) {
            ("connected", "connected") => {
                if must_be_held {
                    outcome.breaches.add(Breach::NotHeld, "both wrote alone, yet it is connected");
                }
                check(outcome, "the volume", &volume, |place, found| {
                    theirs.check(block_at(place), found)
                });
                compare(outcome, "the two nodes", &volume, &their_volume);
                Ok(())
            }
            ("diverged", "diverged") => {
                outcome.figures.was_diverged = true;
                match self.side == self.role.winner {
                    true => self.resolve([&volume, &their_volume], outcome),
                    false => self.resolve([&their_volume, &volume], outcome),
                }
            }
            _ => {
                let what = format!("it is {state}, and its peer is {their_state}");
                outcome.breaches.add(Breach::NeverLevel, what);
                Ok(())
            }
        }
    }

    /// The volume must become the winner's image, and a copy must keep the loser's. Both replicas
    /// must have become whole by themselves, so that this moves no data.
    fn resolve(&self, [winners, losers]: [&Image; 2], outcome: &mut Outcome) -> Result<()> {
        let is_whole = |it: &Json| it["missing_blocks"] == 0 && it["unmirrored_blocks"] == 0;
        let before = self.wait_until(SETTLE_LIMIT, is_whole);
        if !is_whole(&before) {
            outcome.breaches.add(Breach::NeverWhole, format!("its status is {before}"));
        }
        self.side_channel.swap(&())?;
        let refusal = (self.side == self.role.winner).then(|| self.decide().err()).flatten();
        let refusal = refusal.map(|error| format!("{error:#}"));
        if let Some(refusal) = self.side_channel.swap(&refusal)?.or(refusal) {
            outcome.breaches.add(Breach::NeverLevel, format!("resolve failed: {refusal}"));
            return Ok(());
        }
        let state = self.wait_for(&["connected"], SETTLE_LIMIT);
        if state != "connected" {
            outcome.breaches.add(Breach::NeverLevel, format!("after resolve it is {state}"));
        }
        let volume = self.read_back(&self.node.uri(), outcome)?;
        compare(outcome, "the resolved volume", &volume, winners);
        let status = self.node.try_status().unwrap_or_default();
        for counter in ["resync_bytes_sent_total", "copy_bytes_sent_total"] {
            if status[counter] != before[counter] {
                let what =
                    format!("{counter} went from {} to {}", before[counter], status[counter]);
                outcome.breaches.add(Breach::ResolveMovedData, what);
            }
        }
        let mut copies = status["copies"].as_array().into_iter().flatten();
        let newest = copies.rfind(|copy| copy["in_flight"] != true);
        match newest.and_then(|copy| copy["uri"].as_str()) {
            Some(uri) => {
                let copy = self.read_back(&uri.parse()?, outcome)?;
                compare(outcome, "the divergence copy", &copy, losers);
            }
            None => outcome.breaches.add(Breach::LostWrite, "resolve left no divergence copy"),
        }
        // This node must stay up until the other has been read.
        self.side_channel.swap(&())
    }

    fn decide(&self) -> Result<()> {
        let errors = self.node.settings.dir.join("resolve.log");
        let mut command = self.node.twinvol("resolve");
        command.args(["--winner", self.side.name(), "--disconnect-clients", "--yes"]);
        command.stdout(Stdio::null()).stderr(File::create(&errors)?);
        let status = Process::spawn(command).wait(SETTLE_LIMIT).context("it did not end")?;
        ensure!(status.success(), "{}", std::fs::read_to_string(errors)?.trim());
        Ok(())
    }

    /// Returns the last state seen.
    pub(super) fn wait_for(&self, states: &[&str], limit: Duration) -> String {
        let status = self.wait_until(limit, |it| states.iter().any(|state| it["state"] == *state));
        status["state"].as_str().unwrap_or("not answering").to_owned()
    }

    /// Returns the last status seen.
    fn wait_until(&self, limit: Duration, condition: impl Fn(&Json) -> bool) -> Json {
        let (start, mut pause) = (Instant::now(), Duration::from_millis(50));
        loop {
            let status = self.node.try_status().unwrap_or(Json::Null);
            if condition(&status) || start.elapsed() > limit {
                return status;
            }
            thread::sleep(pause);
            pause = (pause * 2).min(Duration::from_secs(2));
        }
    }

    /// A block that cannot be read is garbage.
    fn read_back(&self, uri: &Uri, outcome: &mut Outcome) -> Result<Image> {
        let read = || -> nbd::Result<Image> {
            let mut client = Client::connect(uri, PATIENCE)?;
            let mut image = vec![Tag::GARBAGE; self.role.blocks];
            let blocks = (0..image.len()).map(|place| (block_at(place), place));
            twinvol_load::read_back(
                DEPTH,
                &mut client,
                self.content,
                blocks,
                |read: Exchange<usize>| {
                    read.found().for_each(|(_, found)| image[read.note] = found);
                    nbd::Result::Ok(())
                },
            )?;
            Ok(image)
        };
        let image = read().context("cannot read back").inspect_err(|error| {
            outcome.breaches.add(Breach::FailedRequest, format!("{error:#}"));
        })?;
        outcome.figures.blocks_read_back += image.len() as u64;
        Ok(image)
    }
}

fn check(
    outcome: &mut Outcome,
    what: &str,
    image: &Image,
    judge: impl Fn(usize, Tag) -> Result<(), Mismatch>,
) {
    for wrong in image.iter().enumerate().filter_map(|(place, &found)| judge(place, found).err()) {
        outcome.breaches.add(Breach::LostWrite, format!("in {what}, {wrong}"));
    }
}

fn compare(outcome: &mut Outcome, what: &str, image: &Image, wanted: &Image) {
    check(outcome, what, image, |place, found| {
        Mismatch::compare(block_at(place), found, wanted[place])
    });
}
