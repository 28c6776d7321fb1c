//! The depot's side. Both nodes run this, and neither keeps anything but what is at the target and
//! in the pair's snapshots. So the next step is the same on both, after any kill.

mod changes;
pub(crate) mod claim;
mod node;
pub(crate) mod send;
mod settings;
pub(crate) mod source;
mod standing;

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use twinvol_admin::control::{Query, client};
use twinvol_admin::report::Report;
use twinvol_admin::report::backup::BackupReport;
use twinvol_history::WriteNumber;
use twinvol_host::directory::Directory;
use twinvol_host::directory::backup::BackupFile;
use twinvol_host::units::{blocks, size, unix_time};
use twinvol_mirror::State;

use self::claim::{Claim, TakenOver};
pub(crate) use self::node::RESTORED;
pub use self::node::note_restore;
pub use self::settings::Settings;
use self::standing::{Standing, has_own_side, has_source, is_dead, since_last_backup, snapshot_of};
use crate::catalogue::Catalogue;
use crate::format::{Kind, Plan, Record, VERSION};
use crate::store::{Damaged, Store};

/// How long the other node may send nothing before this one goes on with its backup, beyond the time of its [`Claim`].
const STALL_IF_ASKED: Duration = Duration::from_secs(15);
const STALL_ON_SCHEDULE: Duration = Duration::from_secs(15 * 60);
/// A new try would first have to read again what has been sent.
const PATIENCE_ON_SCHEDULE: Duration = Duration::from_secs(30 * 60);
/// Between two looks at the other node's progress, which take from its link.
const PAUSES: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(3);
/// Of backups that one turn begins. Only a prune or the other node spoils one.
const MOST_BEGINNINGS: usize = 5;

/// A copy's note. It is also read, in records of any build.
const PARTIAL: &str = "it never arrived whole, and mixes older and newer blocks";

#[derive(Clone, Copy, Default)]
pub struct Wish {
    /// A backup with every write so far. Otherwise one only if it is due.
    pub is_now: bool,
    /// On no base.
    pub is_full: bool,
    /// Even if the target's backups seem to be another volume's.
    pub adopts: bool,
}

pub struct Depot {
    directory: Directory,
    catalogue: Catalogue,
    /// By the folders that the other node is filling.
    watched: HashMap<String, Watch>,
    /// The backup whose age counts for this node.
    latest: Option<Plan>,
}

/// The last claim's number and the count of objects, which have been the same since then.
struct Watch {
    claim: u64,
    objects: usize,
    since: Instant,
}

struct Turn<'a> {
    store: &'a mut Store,
    settings: &'a Settings,
    wish: Wish,
    /// The highest number and the volume's writes when it began.
    asked_after: u64,
    asked_tip: Option<Vec<WriteNumber>>,
    /// The backups whose snapshots it has taken.
    begun: Vec<String>,
    /// It has finished a backup.
    is_granted: bool,
    beginnings: usize,
}

impl Turn<'_> {
    /// A full backup is asked for after damage, which the base of any earlier plan may have.
    fn wants(&self, plan: &Plan) -> bool {
        let is_on_new_base = plan.kind == Kind::Copy && plan.number() > self.asked_after;
        !self.wish.is_full || plan.base.is_none() || is_on_new_base
    }
}

enum Step {
    Again,
    /// The other node is at it.
    Wait,
    Done,
}

impl Depot {
    pub fn new(directory: Directory) -> Depot {
        Depot { directory, catalogue: Catalogue::default(), watched: HashMap::new(), latest: None }
    }

    /// Returns the name of the backup, once that and the unsettled copies are whole at the target.
    pub fn run(&mut self, wish: Wish) -> Result<String> {
        self.turn(&Settings::load(&self.directory)?, wish)?;
        self.latest
            .as_ref()
            .map(|it| it.name.clone())
            .context("the backup has gone; run this again")
    }

    /// Until the node has no settings for backups.
    pub fn follow_schedule(&mut self) -> Result<()> {
        let (mut last_error, mut last_target) = (None, None);
        while self.directory.has_backup_file(BackupFile::Settings) {
            let settings = Settings::load(&self.directory)?;
            let is_known = last_target.replace(settings.to.clone()).as_ref() == Some(&settings.to);
            if !is_known {
                *self = Depot::new(self.directory.clone());
            }
            let mut pause = poll(&settings);
            let is_idle = self.catalogue.begun.is_empty() && last_error.is_none();
            if !is_idle || is_due(self.latest.as_ref(), settings.every) {
                let error = self.turn(&settings, Wish::default()).err();
                // Each such try leaves a part of a backup at the target.
                if error.as_ref().is_some_and(|it| it.is::<send::Unreadable>()) {
                    pause = settings.every;
                }
                let error = error.map(|it| format!("{it:#}"));
                if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                    eprintln!("WARNING: no backup was sent: {error}");
                }
                last_error = error;
            }
            std::thread::sleep(pause);
        }
        tell(&self.directory, None)
    }

    fn turn(&mut self, settings: &Settings, wish: Wish) -> Result<()> {
        let _one_at_a_time = self.directory.lock_backups(|| {
            wish.is_now.then(|| eprintln!("Waiting for the backup that this node is sending."));
        })?;
        let outcome = settings.open(&self.directory).and_then(|mut store| {
            self.catalogue = self.catalogue.reload(&store)?;
            let (store, asked_after) = (&mut store, self.catalogue.last_number);
            let mut turn = Turn {
                store,
                settings,
                wish,
                asked_after,
                asked_tip: None,
                begun: Vec::new(),
                is_granted: false,
                beginnings: 0,
            };
            let mut pause = *PAUSES.start();
            loop {
                match self.step(&mut turn)? {
                    Step::Again => {}
                    Step::Wait if wish.is_now => {
                        std::thread::sleep(pause);
                        pause = (pause + pause / 4).min(*PAUSES.end());
                    }
                    Step::Wait => return Ok(()),
                    Step::Done => {
                        self.watched.clear();
                        return Ok(());
                    }
                }
            }
        });
        self.publish(settings, outcome.as_ref().err());
        outcome
    }

    fn step(&mut self, turn: &mut Turn) -> Result<Step> {
        // In this order, so that a level pair lists the snapshot of each plan.
        self.catalogue = self.catalogue.reload(turn.store)?;
        let report = node::report(&self.directory)?;
        let (catalogue, directory) = (self.catalogue.clone(), self.directory.clone());
        let lineage = |tip: &[_]| node::lineage(&directory, tip);
        // Before the standing, so that whatever has these writes has those of all that it follows.
        let tip = lineage(&[])?.tip;
        let asked_tip = turn.asked_tip.get_or_insert_with(|| tip.clone()).clone();
        let standing = Standing::of(&catalogue, &report, lineage)?;
        self.latest = standing.latest(&catalogue, &report).map(|it| it.plan.clone());

        let mut open = Vec::new();
        let plans = catalogue.unfinished().filter(|it| !catalogue.has_later_copy(it));
        for plan in plans.filter(|it| has_source(&report, it)) {
            let is_ours = plan.node == report.status.node
                || report.status.state == State::Connected
                || lineage(&plan.tip)?.has_all;
            match turn.wants(plan) && send::is_viable(&catalogue, plan) {
                true => open.extend(is_ours.then_some(plan)),
                false => {
                    if let Some(snapshot) = snapshot_of(&report, plan) {
                        return node::release(&directory, snapshot).map(|()| Step::Again);
                    }
                }
            }
        }
        if let Some(plan) = open.iter().find(|it| it.kind == Kind::Volume) {
            return self.go_on(turn, &report, plan);
        }

        let is_wanted = match (&self.latest, turn.wish.is_now) {
            (_, true) => {
                let has_every_write = |plan: &Plan| {
                    let is_new = plan.number() > turn.asked_after || turn.is_granted;
                    let had = |tip| plan.earlier_tip.as_ref() == Some(tip);
                    turn.begun.contains(&plan.name) || (is_new && (had(&asked_tip) || had(&tip)))
                };
                let enough = standing.that_has(&catalogue, has_every_write);
                self.latest = enough.map(|it| it.plan.clone()).or(self.latest.take());
                enough.is_none() || (turn.wish.is_full && !turn.is_granted)
            }
            _ if turn.is_granted => false,
            // The node that sent the last one goes first, since the target has its audit log.
            (Some(plan), false) if plan.node != report.status.node => {
                is_due(Some(plan), turn.settings.every + 3 * poll(turn.settings))
            }
            (plan, false) => is_due(plan.as_ref(), turn.settings.every),
        };
        if is_wanted {
            standing.check_fit(&report, turn.wish.adopts)?;
            return self.begin(turn, &report, &standing, tip);
        }
        if report.status.outdated || standing.follows.is_empty() {
            return Ok(Step::Done);
        }
        self.release_needless(&report)?;
        match open.first() {
            Some(plan) => self.go_on(turn, &report, plan),
            None => self.begin_copy(turn, &report, &standing),
        }
    }

    fn begin(
        &mut self,
        turn: &mut Turn,
        report: &Report,
        standing: &Standing,
        earlier_tip: Vec<WriteNumber>,
    ) -> Result<Step> {
        let (status, mut number) = (&report.status, self.catalogue.last_number + 1);
        // Unless this node has a side of its own to save, the other node's backup will do.
        let is_one_volume = !has_own_side(report);
        let is_theirs = |it: &&Plan| {
            it.kind == Kind::Volume
                && it.node != status.node
                && !is_dead(&self.catalogue, report, it)
        };
        for plan in Vec::from_iter(self.catalogue.unfinished().filter(is_theirs).cloned()) {
            if is_one_volume && !turn.wish.is_full {
                let claim = Claim::latest(turn.store, &plan)?;
                if !self.has_stalled(turn, report, &plan.folder(), Some(&claim))? {
                    return Ok(Step::Wait);
                }
            }
        }
        while let Some(taken) = report.snapshots.iter().find(|it| node::number(it) == Some(number))
        {
            if taken.node == status.node {
                // A kill came before its plan.
                return node::release(&self.directory, taken).map(|()| Step::Again);
            }
            if is_one_volume && !self.has_stalled(turn, report, &taken.id, None)? {
                return Ok(Step::Wait);
            }
            number += 1;
        }
        turn.beginnings += 1;
        ensure!(
            turn.beginnings <= MOST_BEGINNINGS,
            "the pair or its target keeps changing; try again"
        );
        let snapshot = match node::take(&self.directory, node::snapshot_name(number)) {
            Ok(snapshot) => snapshot,
            Err(error) => {
                let now = node::report(&self.directory)?.snapshots;
                let was_second = now.iter().any(|it| node::number(it) == Some(number));
                return if was_second {
                    Ok(Step::Again)
                } else {
                    Err(error.context("cannot take a snapshot"))
                };
            }
        };
        // The snapshot has no write beyond this. And unless the volume was replaced meanwhile, it has all
        // that the standing found. The other node may also have used this number, and be done already.
        let after = node::lineage(&self.directory, &earlier_tip)?;
        if !after.has_all
            || after.is_replaced
            || self.catalogue.reload(turn.store)?.last_number > self.catalogue.last_number
        {
            return node::release(&self.directory, &snapshot).map(|()| Step::Again);
        }
        let names = |all: &[&Record]| Vec::from_iter(all.iter().map(|it| it.plan.name.clone()));
        let adopted = if turn.wish.adopts { names(&standing.rivals) } else { Vec::new() };
        let base = standing.base(&self.catalogue, report, snapshot.size_bytes);
        let is_over = |it: &&Plan| {
            is_dead(&self.catalogue, report, it)
                || (it.kind == Kind::Copy && has_source(report, it) && !turn.wants(it))
        };
        let dead = self.catalogue.unfinished().filter(is_over);
        let plan = Plan {
            format: VERSION,
            name: format!("{number:06}-{}", snapshot.id),
            kind: Kind::Volume,
            source: snapshot.id,
            volume: status.volume.clone(),
            node: status.node.clone(),
            created_unix_seconds: snapshot.created_unix_seconds,
            size_bytes: snapshot.size_bytes,
            base: base.filter(|_| !turn.wish.is_full).map(|it| it.plan.name.clone()),
            tip: after.tip,
            earlier_tip: Some(earlier_tip),
            lineage: after.id,
            follows: names(&standing.follows),
            sets_aside: [names(&standing.sets_aside), adopted].concat(),
            gives_up: dead.map(|it| it.name.clone()).collect(),
            notes: snapshot
                .flaw
                .map(|it| format!("node {} said: {it}", status.node))
                .into_iter()
                .collect(),
        };
        plan.notes.iter().for_each(|note| eprintln!("WARNING: {note}."));
        if let Some(rival) = standing.rivals.last().filter(|_| !turn.wish.adopts) {
            eprintln!(
                "WARNING: backup {} may have writes that this one lacks, so both are kept.",
                rival.plan.name
            );
        }
        turn.begun.push(plan.name.clone());
        send::begin(turn.store, &plan).map(|()| Step::Again)
    }

    fn begin_copy(
        &mut self,
        turn: &mut Turn,
        report: &Report,
        standing: &Standing,
    ) -> Result<Step> {
        let sent = self.catalogue.of_kind(Kind::Copy);
        let mut unsent = report.copies.iter().filter(|copy| {
            let is_of_it = |it: &&Record| {
                (&it.plan.source, it.plan.created_unix_seconds)
                    == (&copy.id, copy.created_unix_seconds)
            };
            let is_as_whole = |it: &Record| {
                it.unreadable_blocks <= copy.unreadable_blocks
                    && (copy.partial || !it.plan.notes.iter().any(|it| it == PARTIAL))
            };
            copy.is_unsettled() && !sent.iter().copied().filter(is_of_it).any(is_as_whole)
        });
        let Some(copy) = unsent.clone().find(|it| it.complete) else {
            if let Some(copy) = unsent.next() {
                eprintln!(
                    "WARNING: copy {} is not whole on this node yet, and goes with a later backup.",
                    copy.id
                );
            }
            return Ok(Step::Done);
        };
        let base =
            standing.base(&self.catalogue, report, copy.size_bytes).filter(|_| copy.is_volume());
        let mut names =
            (self.catalogue.last_number..).map(|it| format!("{it:06}-copy-{}", copy.id));
        let name =
            names.find(|it| !self.catalogue.is_removed(it)).expect("there is no end of them");
        // It is the other side's to send, or was spoilt. The next backup gives it another name.
        if self.catalogue.has_heard_of(&name) {
            return Ok(Step::Done);
        }
        let flaws = copy.partial.then(|| PARTIAL.into());
        let plan = Plan {
            format: VERSION,
            name,
            kind: Kind::Copy,
            source: copy.id.clone(),
            volume: report.status.volume.clone(),
            node: report.status.node.clone(),
            created_unix_seconds: copy.created_unix_seconds,
            size_bytes: copy.size_bytes,
            base: base.map(|it| it.plan.name.clone()),
            tip: Vec::new(),
            earlier_tip: None,
            lineage: None,
            follows: Vec::new(),
            sets_aside: Vec::new(),
            gives_up: Vec::new(),
            notes: [copy.describe()].into_iter().chain(flaws).collect(),
        };
        send::begin(turn.store, &plan).map(|()| Step::Again)
    }

    fn go_on(&mut self, turn: &mut Turn, report: &Report, plan: &Plan) -> Result<Step> {
        let Some(claim) = self.claim(turn, report, plan)? else { return Ok(Step::Wait) };
        let base = plan.base.as_ref().and_then(|it| self.catalogue.get(it));
        // Only a snapshot can be counted from, and the base is read that way too.
        let has_base =
            plan.kind == Kind::Volume && base.is_some_and(|it| has_source(report, &it.plan));
        let files = if plan.kind == Kind::Volume { self.files()? } else { Vec::new() };
        let (before, patience) = (turn.store.sent_bytes(), turn.store.patience);
        if !turn.wish.is_now {
            turn.store.patience = PATIENCE_ON_SCHEDULE;
        }
        let sent = claim.keep_during(turn.store, plan, |activity| {
            let source = (&self.directory, has_base);
            send::finish(turn.store, &self.catalogue, plan, source, &files, activity)
        });
        turn.store.patience = patience;
        if let Ok(Record { unreadable_blocks: lost @ 1.., .. }) = sent {
            eprintln!(
                "WARNING: {} of copy {} cannot be read here; it is sent again once more can.",
                blocks(lost),
                plan.source
            );
        }
        if let Err(error) = sent {
            if error.is::<TakenOver>() {
                eprintln!("The other node has taken backup {} over.", plan.name);
                return Ok(Step::Again);
            }
            if error.is::<send::Removed>()
                && self.catalogue.reload(turn.store)?.is_pruned(&plan.name)
            {
                return Ok(Step::Again);
            }
            // A later snapshot may have that block again.
            if let Some(snapshot) =
                snapshot_of(report, plan).filter(|_| error.is::<send::Unreadable>())
            {
                node::release(&self.directory, snapshot)?;
            }
            if error.is::<Damaged>() {
                bail!("{error}; if that lasts, run `twinvol backup run --full`");
            }
            // The other node has finished it too, and released a snapshot that was being read.
            let is_whole = error.downcast_ref::<crate::store::Unusable>().is_none()
                && self.catalogue.reload(turn.store).is_ok_and(|it| it.get(&plan.name).is_some());
            let has_lost_base = |now: Report| base.is_some_and(|it| !has_source(&now, &it.plan));
            if !is_whole && has_base && node::report(&self.directory).is_ok_and(has_lost_base) {
                return Ok(Step::Again);
            }
            if !is_whole {
                return Err(error.context(format!(
                    "backup {} is not whole, and goes on at the next try",
                    plan.name
                )));
            }
        }
        eprintln!(
            "Backup {} is whole; {} were sent.",
            plan.name,
            size(turn.store.sent_bytes() - before)
        );
        turn.is_granted |= plan.kind == Kind::Volume;
        Ok(Step::Again)
    }

    /// `None` while the other node sends it.
    fn claim(&mut self, turn: &Turn, report: &Report, plan: &Plan) -> Result<Option<Claim>> {
        let (claim, node) = (Claim::latest(turn.store, plan)?, &report.status.node);
        if claim.node == *node {
            Ok(Some(claim))
        } else if self.has_stalled(turn, report, &plan.folder(), Some(&claim))? {
            claim.pass_to(turn.store, plan, node)
        } else {
            Ok(None)
        }
    }

    /// Neither an object nor a claim has come for this folder for too long.
    fn has_stalled(
        &mut self,
        turn: &Turn,
        report: &Report,
        folder: &str,
        claim: Option<&Claim>,
    ) -> Result<bool> {
        let limit = match (turn.wish.is_now, report.status.linked) {
            (true, false) => return Ok(true),
            (true, true) => STALL_IF_ASKED,
            (false, _) => turn.settings.every.clamp(STALL_IF_ASKED, STALL_ON_SCHEDULE),
        };
        let (number, time) = claim.map(|it| (it.number, it.time())).unwrap_or_default();
        let known = self.watched.get(folder).filter(|it| it.claim == number);
        if known.is_some_and(|it| it.since.elapsed() < limit + time) {
            return Ok(false);
        }
        let objects = turn.store.list(folder)?.len();
        if known.is_some_and(|it| it.objects == objects) {
            return Ok(true);
        }
        let watch = Watch { claim: number, objects, since: Instant::now() };
        self.watched.insert(folder.into(), watch);
        Ok(false)
    }

    /// Each head's snapshot stays, to count the next changes from.
    fn release_needless(&self, report: &Report) -> Result<()> {
        let heads = self.catalogue.heads().into_iter().map(|it| &it.plan);
        let needed = Vec::from_iter(heads.chain(self.catalogue.unfinished()).chain(&self.latest));
        let recent = since_last_backup(report, &self.catalogue);
        for snapshot in &report.snapshots {
            let is_recent = recent.iter().any(|it| it.id == snapshot.id);
            let is_needless = match node::number(snapshot) {
                // Its plan may be on its way.
                Some(_) if is_recent && snapshot.node != report.status.node => false,
                Some(_) => needed.iter().all(|it| it.source != snapshot.id),
                None => node::restored_from(snapshot).is_some() && !is_recent,
            };
            if is_needless {
                node::release(&self.directory, snapshot)?;
            }
        }
        Ok(())
    }

    /// None of them holds a secret.
    fn files(&self) -> Result<Vec<(String, Vec<u8>)>> {
        let mut files = Vec::new();
        for (name, path) in self.directory.files_to_back_up() {
            match std::fs::read(&path) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                read => files.push((
                    name.into(),
                    read.with_context(|| format!("cannot read {}", path.display()))?,
                )),
            }
        }
        Ok(files)
    }

    fn publish(&self, settings: &Settings, error: Option<&anyhow::Error>) {
        // They may have been changed or removed meanwhile.
        let now = Settings::load(&self.directory).ok().filter(|it| it.to == settings.to);
        let Some(mut state) = now.map(|it| it.state(&self.directory)) else { return };
        if let Some(plan) = &self.latest {
            (state.newest, state.newest_unix_seconds) =
                (Some(plan.name.clone()), Some(plan.created_unix_seconds));
        }
        state.error = error.map(|it| format!("{it:#}"));
        if let Err(error) = tell(&self.directory, Some(state)) {
            eprintln!("WARNING: {error:#}");
        }
    }
}

impl Settings {
    /// What the node knows of the backups at this target.
    pub fn state(&self, directory: &Directory) -> BackupReport {
        let target = self.to.to_string();
        let saved: Option<BackupReport> = directory.backup_file(BackupFile::State).ok().flatten();
        let new =
            BackupReport { target, set_unix_seconds: unix_time().as_secs(), ..Default::default() };
        let state = saved.filter(|it| it.target == new.target).unwrap_or(new);
        BackupReport { every_seconds: self.every.as_secs(), ..state }
    }
}

/// Tells the daemon, for its health. One that is not running reads the file when it starts.
pub fn tell(directory: &Directory, state: Option<BackupReport>) -> Result<()> {
    let saved = directory.set_backup_file(BackupFile::State, state.as_ref());
    let _it_may_be_stopped = client::ask(directory, &Query::Backups(state));
    saved
}

/// A date in the future holds up no backup.
fn is_due(latest: Option<&Plan>, every: Duration) -> bool {
    latest.is_none_or(|it| {
        unix_time().abs_diff(Duration::from_secs(it.created_unix_seconds)) >= every
    })
}

fn poll(settings: &Settings) -> Duration {
    (settings.every / 10).min(Duration::from_secs(60))
}
