//! Takes out of a failing story all that its failure does not need.

use std::ops::Range;

use super::{SEEDS, Story};
use crate::failure::{self, Failure};

/// What a wait is replaced by, if that will do: these depend least on the dice and on the core.
const ROUND_WAITS: [&str; 5] = ["wait 1s", "wait 100ms", "wait 3s", "wait 10ms", "wait 1ms"];

struct Shrinker<'a> {
    story: Story,
    wanted: &'a Failure,
    /// How many seeds a candidate is tried with. Leaving out a step changes every later latency.
    tries: u64,
}

fn is_wait(step: &str) -> bool {
    matches!(step.split(' ').next(), Some("wait" | "events" | "await"))
}

impl Story {
    /// A short story with the same kind of failure, which this one must have with its own seed.
    pub fn shrink(self, wanted: &Failure) -> Story {
        let mut shrinker = Shrinker { story: self, wanted, tries: 1 };
        assert!(shrinker.take(shrinker.story.clone()), "the story does not fail as its run did");
        // Long stories are slow to play, so they get few tries.
        for tries in [1, 4, 16, SEEDS] {
            shrinker.tries = tries;
            while shrinker.leave_out_steps() | shrinker.leave_out_settings() {}
            if tries > 1 {
                shrinker.steady();
            }
        }
        shrinker.story
    }
}

impl Shrinker<'_> {
    fn fails(&self, story: &Story, seed: u64) -> bool {
        let (_, failures) = failure::judge(|| story.play(seed, false));
        failures.iter().any(|it| (it.grade, &it.kind) == (self.wanted.grade, &self.wanted.kind))
    }

    fn failing_seeds(&self, story: &Story) -> impl Iterator<Item = u64> {
        (story.seed..story.seed + self.tries).filter(move |&seed| self.fails(story, seed))
    }

    /// Keeps the candidate if it fails. Once there are tries enough to tell, it must not do so much
    /// more seldom than the story: the shortest story is often one that needs the most luck.
    fn take(&mut self, candidate: Story) -> bool {
        let Some(seed) = self.failing_seeds(&candidate).next() else { return false };
        let count = |story| self.failing_seeds(story).count();
        let is_taken = self.tries < 16 || count(&candidate) * 4 >= count(&self.story) * 3;
        if is_taken {
            self.story = Story { seed, ..candidate };
        }
        is_taken
    }

    fn with(&self, steps: Range<usize>, instead: Option<&str>) -> Story {
        let mut story = self.story.clone();
        story.steps.splice(steps, instead.map(String::from));
        story
    }

    fn leave_out_steps(&mut self) -> bool {
        let before = self.story.steps.len();
        let halves = std::iter::successors(Some(before), |size| Some(size / 2));
        for size in halves.take_while(|&size| size > 3).chain([3, 2, 1]) {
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
        let mut best = self.failing_seeds(&self.story).count();
        for index in (0..self.story.steps.len()).rev() {
            let step = self.story.steps[index].clone();
            let mut is_odd = step.starts_with("events")
                || step.starts_with("wait") && !ROUND_WAITS.contains(&&step[..]);
            let mut place = if is_wait(&step) { index..index + 1 } else { index..index };
            for wait in ROUND_WAITS {
                if best as u64 == self.tries && !is_odd {
                    break;
                }
                let candidate = self.with(place.clone(), Some(wait));
                let seeds = Vec::from_iter(self.failing_seeds(&candidate));
                // A gain that small may be luck.
                if seeds.len() >= if is_odd { best } else { best + 2 + best / 4 }.max(1) {
                    self.story = Story { seed: seeds[0], ..candidate };
                    (best, is_odd, place) = (seeds.len(), false, index..index + 1);
                }
            }
        }
    }
}
