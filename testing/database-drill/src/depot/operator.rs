//! What the operator does, by the runbook, and the audit that ends each round.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde_json::Value;
use twinvol_rig::{PATIENCE, Side};

use super::{CRITICAL, CopiedBack, Depot, list};
use crate::inspection::inspect;
use crate::ledger::Sales;
use crate::score::Promise;
use crate::shell::{command, require, succeed};

fn has_possible_loss(status: &Value) -> bool {
    !list(&status["possible_losses"]).is_empty()
}

impl CopiedBack {
    fn is_reported_in(&self, status: &Value) -> bool {
        let covers = |loss: &Value| loss["node"] == self.side.name() && loss["blocks"].is_null();
        has_possible_loss(status)
            || (self.peer_was_down && list(&status["losses"]).iter().any(covers))
    }
}

impl Depot {
    /// Runs a command that `promise` says must succeed, and leave one of the `events` in the log.
    pub(crate) fn decide(
        &mut self,
        side: Side,
        words: &[&str],
        events: &[&str],
        promise: Promise,
    ) -> Result<()> {
        let before = self.times_logged(side, events)?;
        if words.contains(&"accept") {
            let status = self.status(side);
            if let Some(it) = &mut self.copied_back {
                it.was_shown |= it.is_reported_in(&status) || it.side == side;
            }
        }
        require(self.run(side, words)?).context(promise)?;
        self.score.reach(&format!("commands: {}", words.join(" ")), 1);
        let logged = self.times_logged(side, events)? > before;
        self.check(Promise::Logged, logged, || format!("{words:?} left none of {events:?}"));
        Ok(())
    }

    fn times_logged(&mut self, side: Side, events: &[&str]) -> Result<usize> {
        let log = self.json(side, "audit").context(Promise::Logged)?;
        let entries = list(&log["entries"]).iter().chain(list(&log["waiting"]));
        let asked = entries.filter(|entry| !entry["asker"].is_null());
        Ok(asked.filter(|entry| events.iter().any(|&event| entry["event"] == event)).count())
    }

    pub(crate) fn take_hold(&mut self, side: Side) -> Result<()> {
        self.decide(side, &["hold", "--take", "--yes"], &["evict"], Promise::Fenced)
    }

    pub(crate) fn health(&mut self, side: Side) -> Result<Option<i32>> {
        Ok(self.run(side, &["health"])?.code)
    }

    /// Ends every fault, and does what the runbook says until the pair is level. Offices go on
    /// selling, unless they are in the way.
    pub(crate) fn settle(&mut self) -> Result<()> {
        self.heal();
        let first = self.any_side();
        [first, first.other()].into_iter().try_for_each(|side| self.revive(side))?;
        let (winner, began) = (self.any_side(), Instant::now());
        loop {
            let statuses = Side::BOTH.map(|side| self.status(side));
            let both = |state| statuses.iter().all(|status| status["state"] == state);
            if both("connected") {
                self.check(Promise::Settles, true, String::new);
                return self.await_level();
            } else if began.elapsed() > PATIENCE {
                bail!("the pair is not level: {:?}", statuses.each_ref().map(super::summary));
            } else if both("diverged") {
                self.resolve(winner)?;
            } else if let Some(index) = statuses.iter().position(|s| s["switch_waits"] == true) {
                self.clear_way(Side::BOTH[index])?;
            }
            sleep(Duration::from_millis(20));
        }
    }

    /// The switch to the peer's newer version waits for the mount on `side`.
    fn clear_way(&mut self, side: Side) -> Result<()> {
        // A client that has gone is waited out.
        if self.office(side).is_none() {
            return Ok(());
        }
        self.reach("switches that waited for a mount");
        let evicted = match self.rng.u8(..5) {
            0 => self.run(side, &["hold", "--release", "--yes"])?.succeeded(),
            1 => self.run(side.other(), &["hold", "--take", "--yes"])?.succeeded(),
            _ => false,
        };
        if evicted {
            self.check_fenced(side);
        } else if self.one_in(2) {
            self.try_to_sell(side);
        }
        self.close_or_crash(side);
        Ok(())
    }

    fn resolve(&mut self, winner: Side) -> Result<()> {
        let loser = winner.other();
        if self.one_in(2) {
            self.close_or_crash(loser);
        }
        let words = ["resolve", "--winner", winner.name(), "--disconnect-clients", "--yes"];
        let asked = self.any_side();
        // If the link fails meanwhile, it is repeated with the same winner.
        if self.run(asked, &words)?.succeeded() {
            self.reach("divergences resolved");
            self.check_fenced(loser);
        }
        self.crash(loser);
        self.ledger.lock().resolved(winner);
        Ok(())
    }

    fn accept_copied_files(&mut self, copied_back: CopiedBack) -> Result<()> {
        let CopiedBack { side: copied, was_shown, .. } = copied_back;
        if was_shown && !Side::BOTH.into_iter().any(|side| has_possible_loss(&self.status(side))) {
            return Ok(());
        }
        for side in Side::BOTH {
            self.await_status(side, "a possible loss", has_possible_loss)
                .context(Promise::ReportsLoss)?;
            let (status, health) = (self.status(side), self.health(side)?);
            let is_right = list(&status["losses"]).is_empty()
                && list(&status["possible_losses"]).iter().all(|it| it["node"] == copied.name())
                && health == CRITICAL;
            self.check(Promise::ReportsLoss, is_right, || {
                format!("{}'s copied files give health {health:?} and {status}", copied.name())
            });
        }
        require(self.run(Side::A, &["accept", "--yes"])?).context(Promise::ReportsLoss)?;
        Side::BOTH.into_iter().try_for_each(|side| {
            self.await_status(side, "that it is accepted", |it| !has_possible_loss(it)).map(drop)
        })
    }

    /// Looks for every sale in the volume and the copies, and then releases those.
    pub(super) fn close_round(&mut self) -> Result<()> {
        let settled = self.settle();
        Side::BOTH.into_iter().for_each(|side| self.close_or_crash(side));
        let committed = std::mem::take(&mut self.ledger.lock().committed);
        self.score.reach("sales committed", committed);
        let copied_back = self.copied_back.take();
        settled.and_then(|()| self.settle())?;
        copied_back.map_or(Ok(()), |it| self.accept_copied_files(it))?;
        let side = self.any_side();
        require(self.run(side, &["verify"])?)?;
        for (side, kind) in
            Side::BOTH.into_iter().flat_map(|it| [(it, "losses"), (it, "possible_losses")])
        {
            let losses = self.status(side)[kind].clone();
            self.check(Promise::ReportsLoss, list(&losses).is_empty(), || {
                format!("{} reports a loss that no destroyed disk explains: {losses}", side.name())
            });
        }

        // To take the image is to open the volume, so every dead client's hold must have ended.
        for side in Side::BOTH {
            self.await_status(side, "that the volume is free", |s| list(&s["holders"]).is_empty())?;
        }
        let volume = self.inspect(&self.node(side).uri().to_string(), "volume", true);
        let wanted = self.ledger.lock().both_volumes();
        self.check_sales(Promise::VolumeKeepsSales, &wanted, &volume, "in the volume");

        let (side, mut found) = (self.any_side(), volume.clone());
        let copies = self.copies(side)?;
        for copy in &copies {
            let name = format!("copy-{}", text(&copy["id"]));
            found.extend(self.inspect(text(&copy["uri"]), &name, copy["partial"] != true));
        }
        let (owed, at_risk) = {
            let ledger = self.ledger.lock();
            (&ledger.owed - &ledger.at_risk, ledger.at_risk.clone())
        };
        self.check_sales(Promise::NoSaleLost, &owed, &found, "in the volume or any copy");
        let set_aside = owed.iter().filter(|t| found.contains(t) && !volume.contains(t));
        self.score.reach("sales found only in a copy", set_aside.count());
        self.score.reach("sales that went with a destroyed disk", (&at_risk - &found).len());

        if self.score.passed() {
            for copy in &copies {
                require(self.run(side, &["release", text(&copy["id"]), "--yes"])?)?;
            }
        }
        self.ledger.lock().carry_over(volume);
        Ok(())
    }

    /// A checksum of the node's whole volume, taken without opening it.
    pub(crate) fn fingerprint(&mut self, side: Side) -> Result<String> {
        let image = self.fresh_path("fingerprint");
        require(self.run(side, &["export", &image.to_string_lossy()])?)?;
        succeed(command!("sh", "-c", r#"cksum <"$0" && rm "$0""#, image))
    }

    /// A stale cache that writes may happen to spare the sales, so it may not change a byte.
    pub(crate) fn check_untouched(&mut self, side: Side, before: &str) -> Result<()> {
        let untouched = self.fingerprint(side)? == before;
        self.check(Promise::Fenced, untouched, || "a stale mount has changed the volume".into());
        Ok(())
    }

    /// Copies of writes in flight raise no alarm, so nobody would look there, or release them.
    pub(crate) fn copies(&mut self, side: Side) -> Result<Vec<Value>> {
        let copies = self.json(side, "copies")?;
        Ok(list(&copies).iter().filter(|copy| copy["in_flight"] != true).cloned().collect())
    }

    /// An image that is not `whole` need not be sound, but then its sales do not count.
    fn inspect(&mut self, uri: &str, name: &str, whole: bool) -> Sales {
        let findings = inspect(uri, &self.fresh_path(name));
        let sound = findings.faults.is_empty();
        if !whole {
            self.reach("partial copies");
            return if sound { findings.sales } else { Sales::new() };
        }
        self.reach(if name == "volume" { "volumes inspected" } else { "copies inspected" });
        self.check(Promise::Sound, sound, || {
            let faults = findings.faults.iter().map(|fault| format!("\n  {fault:#}"));
            format!("{name}:{}", faults.collect::<String>())
        });
        findings.sales
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
