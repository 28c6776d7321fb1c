# N119: a guest's second try lands on a newer write in its old volume

Status: fixed
Found by: the simulator, with seed 64104808 `--restores`. It came with the fix of [N54](N54-a-guests-unanswered-write.md), and is in no release.

## How it showed

A restored node served through its peer. A client read one of its first writes, which was still unanswered, and overwrote it. The newer write was acknowledged.
Until its switch, that node's own outdated volume then had the older write in that block.

## Cause

The older write was a trial, which only the leader applies. The feed began while it waited for the memo, and the newer write went into both volumes.
Then the trial was sent again. The leader kept the newer data, but a follower's old volume takes its own client's data if it has no earlier try (`Writes::own_part`).
That is right only if second tries arrive in the order of the first ones, ahead of newer writes. It holds after a cut ([N23](N23-a-write-takes-effect-twice.md)), and did not hold for trials.

## Fix

No write passes a trial. A node sends no write to a trial's blocks until that trial has been sent again, or has ended (`Writes::would_pass_trial`).
A trial that is queued again also keeps its place ahead of whatever is queued again after it, such as the next piece of a long trim.

## Tests

The story `a-guests-second-try-lands-on-a-newer-write` fails without the fix. The trial's place in the queue has no test of its own.

## Cost

A write that overlaps a trial waits for that trial's round trip and a save of the memo, and so do those queued behind it. That was not measured. No format changes.
