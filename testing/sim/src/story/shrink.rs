//! Takes out of a failing story all that its failure does not need.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::{SEEDS, Story};
use crate::failure::Failure;
use crate::runner;

/// What a wait is replaced by, if that will do: these depend least on the dice and on the core.
const ROUND_WAITS: [&str; 5] = ["wait 1s", "wait 100ms", "wait 3s", "wait 10ms", "wait 1ms"];

struct Shrinker<'a> {
    story: Story,
    wanted: &'a Failure,
    /// How many seeds a candidate is tried with. Leaving out a step changes every later latency.
    tries: u64,
    /// How many of those the story fails with.
    failing: usize,
    threads: usize,
    deadline: Instant,
}

fn is_wait(step: &str) -> bool {
    matches!(step.split(' ').next(), Some("wait" | "events" | "await"))
}

impl Story {
    /// A short story with the same kind of failure, which this one must have with its own seed.
    /// After `patience`, it is the shortest so far.
    pub fn shrink(self, wanted: &Failure, threads: usize, patience: Duration) -> Story {
        let deadline = Instant::now() + patience;
        let mut shrinker =
            Shrinker { story: self, wanted, threads, deadline, tries: 1, failing: 0 };
        // A long story is slow to play, so it first gets few tries, and is cut into few parts.
        let all = usize::MAX;
        for (tries, parts) in [(1, 32), (4, 32), (4, 128), (4, all), (16, all), (SEEDS, all)] {
            shrinker.tries = tries;
            let fails = shrinker.take_if(shrinker.story.clone(), 1);
            assert!(fails || Instant::now() > deadline, "the story does not fail as its run did");
            while shrinker.leave_out_steps(parts) | shrinker.leave_out_settings() {}
            if tries >= 16 {
                shrinker.steady();
            }
        }
        shrinker.story
    }
}

impl Shrinker<'_> {
    fn failing_seeds(&self, story: &Story) -> Vec<u64> {
        let (seeds, threads) = (story.seed..story.seed + self.tries, self.threads);
        let threads = seeds.clone().take(threads).count();
        let failures = runner::run(seeds, threads, |seed| story.play(seed, false)).failures;
        let is_wanted =
            |it: &Failure| (it.grade, &it.kind) == (self.wanted.grade, &self.wanted.kind);
        failures.into_iter().filter(|(_, it)| is_wanted(it)).map(|(seed, _)| seed).collect()
    }

    /// Keeps the candidate if at least so many of its seeds fail.
    fn take_if(&mut self, candidate: Story, least: usize) -> bool {
        if Instant::now() > self.deadline {
            return false;
        }
        let seeds = self.failing_seeds(&candidate);
        let Some(&seed) = seeds.first().filter(|_| seeds.len() >= least) else { return false };
        (self.story, self.failing) = (Story { seed, ..candidate }, seeds.len());
        true
    }

    /// Once there are tries enough to tell, a shorter story must not fail much more seldom: the
    /// shortest is often one that needs the most luck.
    fn take(&mut self, candidate: Story) -> bool {
        self.take_if(candidate, if self.tries < 16 { 1 } else { self.failing * 7 / 8 })
    }

    fn with(&self, steps: Range<usize>, instead: Option<&str>) -> Story {
        let mut story = self.story.clone();
        story.steps.splice(steps, instead.map(String::from));
        story
    }

    fn leave_out_steps(&mut self, most_parts: usize) -> bool {
        let before = self.story.steps.len();
        let halves = std::iter::successors(Some(before), |size| Some(size / 2));
        let sizes = halves.take_while(|&size| size > 3).chain([3, 2, 1]);
        for size in sizes.filter(|&size| size >= before / most_parts) {
            let mut end = self.story.steps.len();
            while end > 0 {
                let steps = end.saturating_sub(size)..end;
                // What is left out may have been needed only for the time that it took.
                let took_time =
                    steps.len() > 1 && self.story.steps[steps.clone()].iter().any(|it| is_wait(it));
                _ = self.take(self.with(steps.clone(), None))
                    || (took_time && self.take(self.with(steps.clone(), Some(ROUND_WAITS[0]))));
                end = steps.start;
            }
        }
        self.story.steps.len() < before
    }

    fn leave_out_settings(&mut self) -> bool {
        let before = self.story.settings.len();
        for index in (0..before).rev() {
            let mut candidate = self.story.clone();
            candidate.settings.remove(index);
            self.take(candidate);
        }
        self.story.settings.len() < before
    }

    /// Rounds the waits, and adds others, where the story then fails with more of its seeds.
    fn steady(&mut self) {
        for index in (0..self.story.steps.len()).rev() {
            let step = self.story.steps[index].clone();
            let mut is_odd =
                is_wait(&step) && !step.starts_with("await") && !ROUND_WAITS.contains(&&step[..]);
            let mut place = if is_wait(&step) { index..index + 1 } else { index..index };
            for wait in ROUND_WAITS {
                // A small gain may be luck.
                let least = self.failing + if is_odd { 0 } else { 2 + self.failing / 8 };
                if least as u64 <= self.tries
                    && self.take_if(self.with(place.clone(), Some(wait)), least)
                {
                    (is_odd, place) = (false, index..index + 1);
                }
            }
        }
    }
}
