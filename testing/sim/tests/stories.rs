//! Replays the shrunk failures in `stories/`, and checks that recording and shrinking can be trusted.

use std::path::{Path, PathBuf};
use std::time::Duration;

use twinvol_sim::Extra;
use twinvol_sim::failure::judge;
use twinvol_sim::schedule::Kind;
use twinvol_sim::story::Story;

fn stories() -> Vec<PathBuf> {
    let entries = Path::new(env!("CARGO_MANIFEST_DIR")).join("stories").read_dir().unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.extension().is_some_and(|it| it == "txt"));
    paths.sort();
    assert!(!paths.is_empty());
    paths
}

fn read(path: &Path) -> Story {
    std::fs::read_to_string(path).unwrap().parse().unwrap()
}

#[test]
fn the_known_issues_or_the_limits_name_every_story_that_still_fails() {
    let top = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let pages = ["docs/known-issues.md", "testing/limits.md"];
    let issues = pages.map(|it| std::fs::read_to_string(top.join(it)).unwrap()).concat();
    let mut paths = stories();
    paths.retain(|path| {
        let name = format!("`{}`", path.file_stem().unwrap().display());
        !read(path).known.is_empty() && !issues.contains(&name)
    });
    assert!(paths.is_empty(), "{pages:?} lack {paths:#?}");
}

#[test]
fn no_story_fails_unless_it_is_listed_with_that_failure() {
    let mut complaints = String::new();
    for path in stories() {
        let story = read(&path);
        let (mut report, path) = (story.run(4), path.display());
        for kind in &story.known {
            let before = report.failures.len();
            report.failures.retain(|(_, it)| it.kind != *kind);
            // A rare one can miss all of its first seeds after any change of timing.
            let shows_it = |seed| {
                let (end, failures) = judge(|| story.play(seed, false));
                let are_known = failures.iter().all(|it| story.known.contains(&it.kind));
                assert!(end.is_some() && are_known, "{path}, seed {seed}: {failures:?}");
                failures.iter().any(|it| it.kind == *kind)
            };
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
    let sets: [(&[Extra], _); 2] =
        [(&[], 0..30), (&[Extra::Trims], 2_000_000_000_000..2_000_000_000_003)];
    let runs = |kind: Kind| {
        sets.iter()
            .flat_map(move |(extras, seeds)| seeds.clone().map(move |it| (kind.with(extras), it)))
    };
    for (kind, seed) in Kind::ALL.into_iter().flat_map(runs) {
        let story: Story = kind.record(seed).0.to_string().parse().unwrap();
        let told = judge(|| story.play(seed, false).to_string());
        assert_eq!(told, judge(|| kind.run(seed, false).to_string()), "{kind:?} {seed}");
    }
}

/// The failure is a step that nobody knows, since the core's own come and go.
#[test]
fn shrinking_leaves_only_what_a_failure_needs() {
    let (mut story, _) = Kind::Swarm.with(&[]).record(1);
    story.steps.insert(story.steps.len() / 2, "catch fire".into());
    let (_, failures) = judge(|| story.play(story.seed, false));
    assert_eq!(story.shrink(&failures[0], 2, Duration::from_secs(3600)).steps, ["catch fire"]);
}
