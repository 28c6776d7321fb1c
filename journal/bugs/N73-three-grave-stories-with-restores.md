# N73: Three grave stories with restores

Status: open
Found by: the simulator, in 100,000 fresh `--restores` seeds from 58,000,000, at 9f8051c.

## How it showed

| Seed | Story in `crates/sim/stories/open` | What the oracle says |
|---|---|---|
| 58068058 | `a-loss-is-forgotten-after-four-restores` | A node forgets a loss that nobody has accepted |
| 58015953 | `a-loss-gives-too-late-a-time` | A write is gone that is older than the time which its loss gives |
| 58014649 | `an-unreadable-block-after-a-restore` | A power loss leaves a block unreadable |

## Cause

None has been analysed. Any of them may be a mistake of the oracle, and none has been shown with real processes.

## Tests

`every_open_story_still_shows_a_grave_failure` expects each to fail.

## What is left

All of it. No fix has been tried.
