//! The steps of a story: how each is written down as a schedule takes it, and how it is taken again.

use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::time::Duration;

use twinvol_mirror::{Command, CopyId, Export, Notice};

use super::words::Word;
use crate::coverage::variant;
use crate::{Backup, Coverage, Setup, Side, World};

/// No schedule waits longer for something to happen. In a story that is being shrunk, it often never does.
const LONGEST_AWAIT: Duration = Duration::from_secs(5);

/// A [`World`] that can be changed only by steps, so that a schedule does nothing that its story lacks.
pub(crate) struct Recorder {
    world: World,
    /// `None` if nobody wants them, since writing them down takes time.
    steps: Option<Vec<String>>,
    stretch: Stretch,
    notices: Vec<(Side, Notice)>,
    backups: BTreeMap<usize, Backup>,
}

/// The time that has passed since the last step.
#[derive(Default)]
struct Stretch {
    began: Option<Duration>,
    notices: Vec<(Side, String)>,
    /// Since the last of those, unless it was the clock that ended the stretch.
    events: Option<u32>,
}

impl Deref for Recorder {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

/// Makes each of these methods of [`World`] a step, which is written as it is called.
macro_rules! steps {
    ($($name:ident($($arg:ident: $type:ty),*) $(-> $result:ty)?;)*) => {
        impl Recorder {
            $(pub(crate) fn $name(&mut self, $($arg: $type),*) $(-> $result)? {
                self.note(|_world| {
                    let words = [stringify!($name).to_owned(), $($arg.say(stringify!($arg), _world)),*];
                    words.join(" ")
                });
                self.world.coverage.count("step", stringify!($name));
                self.world.$name($($arg),*)
            })*

            /// `None` if there is no such step.
            fn play_plain(&mut self, words: &[&str]) -> Option<()> {
                match *words {
                    $([name, $($arg),*] if name == stringify!($name) => {
                        $(let $arg = <$type>::hear($arg, stringify!($arg), &self.world)?;)*
                        _ = self.$name($($arg),*);
                    })*
                    _ => return None,
                }
                Some(())
            }
        }
    };
}

steps! {
    use_client(side: Side, client: usize);
    start_write(side: Side, cells: Range<usize>) -> u64;
    start_zero(side: Side, cells: Range<usize>) -> u64;
    start_discard(side: Side, cells: Range<usize>) -> u64;
    start_allocate(side: Side, cells: Range<usize>) -> u64;
    start_format(side: Side) -> u64;
    start_read(side: Side, export: Export, cells: Range<usize>) -> u64;
    start_extents(side: Side, export: Export, cells: Range<usize>) -> u64;
    connect(side: Side) -> Option<u64>;
    close_connection(side: Side);
    leave(side: Side);
    end_process(side: Side);
    set_clients(side: Side, idle: u32);
    promote_and_compare(side: Side, copy: CopyId, force: bool, power_cycle: bool);

    cut_link();
    heal_link();
    reset_link();
    block_towards(side: Side, blocked: bool);
    start(side: Side);
    kill(side: Side);
    lose_power(side: Side);
    lose_power_while_starting(side: Side);
    pause(side: Side, paused: bool);
    use_up_budget(side: Side, resync: bool, scrub: bool);
    hang_disk(side: Side, hung: bool);
    hang_memo(side: Side, hung: bool);
    fail_memo(side: Side, fails: bool);
    hang_memos_syncs(side: Side, hung: bool);
    fail_disk(side: Side, after: Option<u32>);
    fail_reads(side: Side, fails: bool);
    fail_some_reads(side: Side, percent: u8, lies: bool);
    fail_reads_in_log(side: Side, first: usize, pages: usize);
    break_disk(side: Side);
    limit_disk(side: Side, room_blocks: Option<usize>);
    refuse_on_disk(side: Side, percent: u8);
    damage_block(side: Side, block: u32, every_version: bool) -> bool;
    make_unreadable(side: Side, block: u32, every_version: bool) -> bool;
    damage_records(side: Side) -> bool;
    ruin_stretch(side: Side, file: usize, percent: usize, pages: usize, filling: Option<u8>) -> bool;
    attach(side: Side, empty: bool) -> bool;
    empty_disk(side: Side);
    misname_disk(side: Side, mistake: u8);
    mend_machines();
    check_answers_alone();
    check_rest_with_bad_disks();
}

impl Recorder {
    pub(crate) fn new(setup: Setup, records: bool) -> Recorder {
        Recorder {
            world: World::new(setup),
            steps: records.then(Vec::new),
            stretch: Stretch::default(),
            notices: Vec::new(),
            backups: BTreeMap::new(),
        }
    }

    /// Takes one step of a story. `None` if it cannot be understood.
    pub(super) fn play(&mut self, step: &str) -> Option<()> {
        self.trace(format_args!("--- {step}"));
        let limit = self.now() + LONGEST_AWAIT;
        match Vec::from_iter(step.split_whitespace())[..] {
            ["wait", time] => self.run_for(Word::hear(time, "", self)?),
            ["events", count] => _ = (0..count.parse().ok()?).all(|_: u32| self.step(limit)),
            ["await", side, notice] => {
                let side = Side::hear(side, "", self)?;
                let is_it = |(its, it): &(Side, Notice)| *its == side && variant(it) == notice;
                self.take_notices();
                while self.step(limit) && !self.take_notices().iter().any(is_it) {}
            }
            ["command", side, ref words @ ..] => {
                let side = Side::hear(side, "", self)?;
                self.start_command(side, Command::hear(&words.join(" "), "", self)?);
            }
            ["back_up", side, name] => {
                self.back_up_as(Side::hear(side, "", self)?, Word::hear(name, "backup", self)?);
            }
            ["restore", name, by_copying] => self.restore(
                Word::hear(name, "backup", self)?,
                Word::hear(by_copying, "by_copying", self)?,
            ),
            ref words => self.play_plain(words)?,
        }
        Some(())
    }

    pub(crate) fn start_command(&mut self, side: Side, command: Command) {
        // The oracle follows one promotion at a time.
        if !(matches!(command, Command::Promote { .. }) && self.oracle.is_promoting(side)) {
            self.note(|world| format!("command {side} {}", command.say("", world)));
            self.world.start_command(side, command);
        }
    }

    /// Returns the backup's number.
    pub(crate) fn back_up(&mut self, side: Side) -> usize {
        self.back_up_as(side, self.backups.len())
    }

    fn back_up_as(&mut self, side: Side, backup: usize) -> usize {
        self.note(|_| format!("back_up {side} backup={backup}"));
        self.backups.insert(backup, self.world.back_up(side));
        backup
    }

    pub(crate) fn restore(&mut self, backup: usize, by_copying: bool) {
        self.note(|_| format!("restore backup={backup} by_copying={by_copying}"));
        match self.backups.get(&backup) {
            Some(backup) if by_copying => self.world.restore_by_copying(backup),
            Some(backup) => self.world.restore(backup),
            // Shrinking has left it out.
            None => {}
        }
    }

    /// The end of every schedule and of every story.
    pub(crate) fn finish(&mut self) -> Coverage {
        self.end_stretch();
        self.world.settle();
        self.world.check_no_leaks();
        std::mem::take(&mut self.world.coverage)
    }

    pub(crate) fn take_notices(&mut self) -> Vec<(Side, Notice)> {
        self.notices.append(&mut self.world.take_notices());
        std::mem::take(&mut self.notices)
    }

    pub(crate) fn step(&mut self, limit: Duration) -> bool {
        if self.steps.is_none() {
            return self.world.step(limit);
        }
        self.notices.append(&mut self.world.take_notices());
        self.stretch.began.get_or_insert(self.world.now());
        // If the event panics, the story must wait until its time.
        let events = self.stretch.events.take().unwrap_or(0);
        if !self.world.step(limit) {
            // A limit in the past leaves events that are due, which a wait would not.
            self.stretch.events = (limit < self.now()).then_some(events);
            if self.stretch.events.is_none() {
                self.end_stretch();
            }
            return false;
        }
        let notices = self.world.take_notices();
        self.stretch.events = Some(if notices.is_empty() { events + 1 } else { 0 });
        let mut new = Vec::from_iter(notices.iter().map(|(side, it)| (*side, variant(it))));
        new.sort();
        new.dedup();
        self.stretch.notices.extend(new);
        self.notices.extend(notices);
        true
    }

    pub(crate) fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    pub(crate) fn run_until(&mut self, time: Duration, done: impl Fn(&World) -> bool) {
        let limit = self.now() + time;
        while !done(self) && self.step(limit) {}
    }

    fn note(&mut self, step: impl FnOnce(&World) -> String) {
        self.end_stretch();
        if let Some(steps) = &mut self.steps {
            steps.push(step(&self.world));
        }
    }

    /// Events are counted from the last notice, which marks the same point of a recovery even after
    /// a change to the core.
    fn end_stretch(&mut self) {
        let Stretch { began, notices, events } = std::mem::take(&mut self.stretch);
        let (Some(steps), Some(began)) = (&mut self.steps, began) else { return };
        let Some(events) = events else {
            return steps.push(format!("wait {}", (self.world.now() - began).say("", &self.world)));
        };
        let awaited = notices.iter().filter(|&it| Some(it) == notices.last());
        steps.extend(awaited.map(|(side, notice)| format!("await {side} {notice}")));
        steps.extend((events > 0).then(|| format!("events {events}")));
    }

    pub(crate) fn into_steps(mut self) -> Vec<String> {
        self.end_stretch();
        self.steps.expect("it was made to record")
    }
}
