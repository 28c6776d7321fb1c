# U400: A database sells before systemd calls it started, and loses to a seller that wakes

Status: open
Found by: the installed scenario `beside_the_last_runner`, which failed so in its only run since [U73](U73-a-recovery-outweighs-a-quiet-seller.md)'s fix.

## How it shows

The seller is frozen in a cut, and the standby takes over. Debian's PostgreSQL answers tills some seconds before its unit is active. The old seller woke just then,
and within a second the standby's start was called off, although it had confirmed more than five sales. Its version should be kept in the diverged pair; the run ended before the two met.

## Cause

By the two guests' logs, this is the second limit of U73: the standby's writes counted as a recovery, and the sleeper had one in flight. The audit entry with the two counts was not saved.
The standby's runner was 0.3.0's, but this release's would judge alike, since the only unit with the volume open was still starting. So `frozen_in_a_cut` and `suspended_in_a_cut` can meet it too.

## What could mend it

A check that passes shows that the units can sell. The runner could try `--check` during a start, and count the writes from its first pass. Without a check the two cases look alike.

## Test

Installed, `beside_the_last_runner`, whenever the seller wakes within those seconds. It is unchanged.
