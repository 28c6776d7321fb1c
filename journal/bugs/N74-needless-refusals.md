# N74: Rare orders of faults cost a needless error, fence or alarm

Status: open
Found by: the simulator, in fresh seeds. About one in 50,000 ordinary schedules shows one, and more of those with `--swarm`.

## How it showed

The stories `fenced-without-need`, `loses-the-hold-without-need`, `unavailable-without-need` and `an-old-disk-that-is-none` show four kinds. None loses a write or gives a wrong answer.
At 9f8051c these seeds fail too, and have no story: 42918466, 57036568, 58071328 and 58080505 (a false loss); 42503043, 58014638, 58026166 and 58029190 with `--restores`; 42803724 and 42808819 with `--swarm`.

## Cause

They have not been traced.

## Tests

Each story has a `known` line, so `no_story_fails_unless_it_is_listed_with_that_lesser_failure` demands its failure.

## What is left

All of it. No fix has been tried.
