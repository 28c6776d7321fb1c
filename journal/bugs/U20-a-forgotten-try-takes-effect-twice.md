# U20: A write whose first try the history has forgotten takes effect twice

Status: fixed
Found by: seed 101307 with `--restores`, on 0.3.0 with a prototype of the memo. The prototype had only changed the timing.

## How it showed

A follower's write took effect, and was read. Three links then ended before its reply, and a newer write to its block was acknowledged.
The next try replaced that, against G64.

## Cause

A try has taken effect if the volume's history has its write number. The history spares only the generations that a version or a memo
names, and no waiting write was among those. "Cannot be shown" then passed for "has not happened".

That run had room for 8 generations. A real node has 4,096, so a write would have to stay unanswered through some two thousand of them,
while the other node goes on selling.

## Fix

At each meeting, a try that the volume has gains a witness: the volume's latest write that came after it. That counts as one more try, so
the proof never has to reach further back than one link. The message is unchanged, so a leader of 0.3.0 understands it.
If a try can be shown neither to be in the volume nor to be missing, the write fails with EIO.

Naming the tries in the history was considered. The leader forgets a forwarded write with its link, so it would have needed a record of its own.

## Tests

`a_write_whose_first_try_is_older_than_the_history_takes_effect_once` failed before the fix. It needs restarts, since a lone generation
outlasts a link that has no feed. It passes without the witness, as the follower now keeps a try that it cannot judge, and that leader can.
So the witness and the EIO have only unit tests, in `writes/tries.rs`.
