//! The neighbours of a story: a few steps more or fewer, or on the other node.
//!
//! A random schedule finds a failure that needs two restores once in 200,000 seeds, which is too seldom
//! to judge a fix by. These show whether it has removed the whole corner, or only one trace.

use fastrand::Rng;

use super::Story;

const NOTICES: [&str; 6] = ["Judged", "Mirroring", "Switched", "Level", "LinkLost", "WritingAlone"];

impl Story {
    /// The same `number` always gives the same neighbour.
    pub fn vary(&self, number: u64) -> Story {
        let (mut rng, mut story) = (Rng::with_seed(number).fork(), self.clone());
        story.seed = number;
        if rng.u8(..3) == 0 {
            let goes_too =
                rng.choice(["[0, 0]", "[50, 50]", "[100, 100]"]).expect("there are three");
            story.settings.push(format!("memo_goes_too {goes_too}"));
        }
        if rng.u8(..8) == 0 {
            story.settings.push("config.auto_merge true".into());
        }
        for _ in 0..rng.u8(1..9) {
            let at = rng.usize(..=story.steps.len());
            match (rng.u8(..10), story.steps.get_mut(at)) {
                (0, Some(_)) => _ = story.steps.remove(at),
                (1, Some(step)) => {
                    let words = step.split(' ').map(|word| match word {
                        "A" => "B",
                        "B" => "A",
                        word => word,
                    });
                    *step = Vec::from_iter(words).join(" ");
                }
                (2, Some(step)) if step.starts_with("wait") => *step = pause(&mut rng),
                _ => _ = story.steps.splice(at..at, story_steps(self, &mut rng)),
            }
        }
        story
    }
}

fn pause(rng: &mut Rng) -> String {
    match rng.u8(..6) {
        0 | 1 => format!("events {}", rng.u8(1..20)),
        2 => format!("wait {}ms", rng.u8(1..30)),
        3 => format!("wait {}s", rng.u8(1..4)),
        _ => format!("await {} {}", side(rng), NOTICES[rng.usize(..NOTICES.len())]),
    }
}

fn side(rng: &mut Rng) -> &'static str {
    if rng.bool() { "A" } else { "B" }
}

/// One thing that may happen, as steps.
fn story_steps(story: &Story, rng: &mut Rng) -> Vec<String> {
    let (it, winner) = (side(rng), side(rng));
    let its_own =
        story.steps.iter().filter_map(|step| step.strip_prefix("back_up ")?.split_once(' '));
    let mut backups = Vec::from_iter(its_own.map(|(side, name)| (side, name.to_owned())));
    backups.extend([("A", "backup=900".into()), ("B", "backup=901".into())]);
    let (owner, backup) = rng.choice(backups).expect("two were added");
    let mut cells = story.steps.iter().filter_map(|step| step.split_once(" cells=")).map(|it| it.1);
    let cells = cells.nth(rng.usize(..3)).unwrap_or("0..3");
    let text = match rng.u8(..24) {
        0..3 => format!("start_write {it} cells={cells}"),
        3 => format!("start_zero {it} cells={cells}"),
        4..7 => format!("start_read {it} volume cells={cells}"),
        7..9 => format!("back_up {owner} {backup}"),
        9..12 => format!("restore {backup} by_copying={};start {owner}", rng.u8(..4) == 0),
        12 => "cut_link".into(),
        13 => "heal_link".into(),
        14 => format!("kill {it};start {it}"),
        15 => format!("lose_power {it};start {it}"),
        16 => format!("break_disk {it}"),
        17 => format!("empty_disk {it};start {it}"),
        18 => format!("command {it} Accept"),
        19 => format!("command {it} Resolve {winner} merge={} force=false Disconnect", rng.bool()),
        20 => format!("command {it} LimitResync bytes_per_second=0"),
        21 => format!("start_extents {it} copy=0 cells={cells}"),
        _ => pause(rng),
    };
    text.split(';').map(str::to_owned).chain(rng.bool().then(|| pause(rng))).collect()
}
