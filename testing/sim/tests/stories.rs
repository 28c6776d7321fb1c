//! Replays the shrunk failures in `stories/`, and checks that recording and shrinking can be trusted.

use std::path::{Path, PathBuf};
use std::time::Duration;

use twinvol_sim::failure::{Grade, judge};
use twinvol_sim::schedule::{Kind, TRIM_SEEDS};
use twinvol_sim::story::Story;

fn stories_in(folder: &str) -> Vec<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(folder);
    // Git keeps no empty folder, so `open` is there only while a story is.
    let entries = folder.read_dir().into_iter().flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.extension().is_some_and(|it| it == "txt"));
    paths.sort();
    paths
}

/// A change to the core may hide such a failure, or fix it. Somebody has to say which.
#[test]
fn every_open_story_still_shows_a_grave_failure() {
    for path in stories_in("stories/open") {
        let text = std::fs::read_to_string(&path).unwrap();
        let kind = text.lines().next().and_then(|line| line.strip_prefix("# grave: "));
        let kind = kind.expect("its first line names the failure");
        let failures = text.parse::<Story>().unwrap().run(2).failures;
        let is_grave = failures.iter().any(|(_, it)| it.grade == Grade::Grave && it.kind == kind);
        assert!(is_grave, "{} no longer fails; if it is fixed, move it up", path.display());
    }
}

#[test]
fn no_story_fails_unless_it_is_listed_with_that_lesser_failure() {
    let paths = stories_in("stories");
    assert!(!paths.is_empty());
    let mut complaints = String::new();
    for path in paths {
        let story: Story = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        let (mut report, path) = (story.run(2), path.display());
        for kind in &story.known {
            let before = report.failures.len();
            report.failures.retain(|(_, it)| it.grade == Grade::Grave || it.kind != *kind);
            // A rare one can miss all of its first seeds after any change of timing.
            let shows_it =
                |seed| judge(|| story.play(seed, false)).1.iter().any(|it| it.kind == *kind);
            match before - report.failures.len() {
                0 if (story.seed..).take(512).any(shows_it) => {}
                0 => complaints += &format!("{path} no longer shows the known `{kind}`\n"),
                seeds => println!("{path} still fails, with {seeds} seeds: {kind}"),
            }
        }
        complaints +=
            &report.describe_failures(|seed| format!("replay {path} --seed {seed} --trace"));
    }
    assert!(complaints.is_empty(), "{complaints}");
}

#[test]
fn the_text_of_a_recorded_schedule_plays_the_same_run() {
    let seeds = || (0..30).chain(TRIM_SEEDS..TRIM_SEEDS + 3);
    for (kind, seed) in Kind::ALL.into_iter().flat_map(|kind| seeds().map(move |it| (kind, it))) {
        let story: Story = kind.record(seed).0.to_string().parse().unwrap();
        let told = judge(|| story.play(seed, false).to_string());
        assert_eq!(told, judge(|| kind.run(seed, false).to_string()), "{kind:?} {seed}");
    }
}

/// The failure is a step that nobody knows, since the core's own come and go.
#[test]
fn shrinking_leaves_only_what_a_failure_needs() {
    let (mut story, _) = Kind::Swarm.record(1);
    story.steps.insert(story.steps.len() / 2, "catch fire".into());
    let (_, failures) = judge(|| story.play(story.seed, false));
    assert_eq!(story.shrink(&failures[0], 2, Duration::from_secs(3600)).steps, ["catch fire"]);
}
