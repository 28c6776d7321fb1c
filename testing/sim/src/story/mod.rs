//! A run as plain text, which can be shrunk, edited and kept as a test. `stories/README.md` has the format.
//!
//! A seed means another run after any change to the core, because the core's messages and disk
//! operations draw on the same dice as the faults. A story names each request and fault itself, and
//! leaves only latencies and torn writes to the dice. It is played with many of those.

mod recorder;
mod settings;
mod shrink;
mod vary;
mod words;

use std::fmt;
use std::str::FromStr;

pub(crate) use self::recorder::Recorder;
use crate::runner::{self, Report};
use crate::{Coverage, Setup};

/// How many seeds a story is played with, from its own on.
pub const SEEDS: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Story {
    /// The kinds of lesser failure that it is known to show, until they are fixed.
    pub known: Vec<String>,
    pub seed: u64,
    blocks: String,
    settings: Vec<String>,
    pub steps: Vec<String>,
}

impl Story {
    pub(crate) fn new(setup: &Setup, steps: Vec<String>) -> Story {
        let (blocks, settings) =
            (settings::describe_layout(&setup.layout), settings::describe(setup));
        let story = Story { known: Vec::new(), seed: setup.seed, blocks, settings, steps };
        let [told, real] = [&story.setup(setup.seed), setup].map(|it| format!("{it:?}"));
        assert_eq!(told, real, "a schedule varies something that `settings!` does not list");
        story
    }

    fn setup(&self, seed: u64) -> Setup {
        let layout = settings::layout(&self.blocks);
        let mut setup = Setup::new(seed, layout.expect("blocks are a number, `wide` or `4TiB`"));
        for it in &self.settings {
            settings::apply(&mut setup, it).unwrap_or_else(|| panic!("no such setting: {it}"));
        }
        setup
    }

    /// Plays it once, lets the pair settle, and fails as a schedule does.
    pub fn play(&self, seed: u64, trace: bool) -> Coverage {
        let mut setup = self.setup(seed);
        setup.trace |= trace;
        let mut world = Recorder::new(setup, false);
        for step in &self.steps {
            world.play(step).unwrap_or_else(|| panic!("no such step: {step}"));
        }
        world.finish()
    }

    /// Plays it with each of its [`SEEDS`].
    pub fn run(&self, threads: usize) -> Report {
        runner::run(self.seed..self.seed + SEEDS, threads, |seed| self.play(seed, false))
    }
}

impl FromStr for Story {
    type Err = String;

    fn from_str(text: &str) -> Result<Story, String> {
        let (known, settings, steps) = Default::default();
        let mut story = Story { known, seed: 0, blocks: "8".into(), settings, steps };
        for line in text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'))
        {
            match line.split_once(' ') {
                Some(("known", kind)) => story.known.push(kind.into()),
                Some(("seed", seed)) => {
                    story.seed = seed.parse().map_err(|e| format!("{line}: {e}"))?
                }
                Some(("blocks", blocks)) => story.blocks = blocks.into(),
                Some(("set", setting)) => story.settings.push(setting.into()),
                _ => story.steps.push(line.into()),
            }
        }
        Ok(story)
    }
}

impl fmt::Display for Story {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.known.iter().try_for_each(|kind| writeln!(f, "known {kind}"))?;
        writeln!(f, "seed {}\nblocks {}", self.seed, self.blocks)?;
        self.settings.iter().try_for_each(|setting| writeln!(f, "set {setting}"))?;
        writeln!(f)?;
        self.steps.iter().try_for_each(|step| writeln!(f, "{step}"))
    }
}
