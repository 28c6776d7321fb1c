# N101: An accepted backup is replaced by an older one, and no loss is reported

Status: fixed
Found by: the simulator, in the neighbours of a story that was written to break the fix of [N87](N87-a-part-of-an-accepted-loss-is-lost-again.md).

## How it showed

Both data disks were lost. b got a backup, and an operator accepted it. It then got an older backup, which lacked the last sale of the first. b served that with no alarm.

## Cause

`accept` set the stamp to the volume's settled writes. A backup shows its last mirrored writes as in flight, though they were acknowledged, so no memo named them any more.

## Fix

The stamp is the whole volume that was accepted (`accept` in `versions/switching.rs`).

## Tests

The story `an-accepted-backup-is-replaced-by-an-older` fails with all 64 seeds without the fix.

## Cost

The writes in flight on an accepted disk count as written. If the peer then comes back without them and has written too, the pair needs a `resolve`.

## Attempts that failed

At first the stamp kept only what the old one was shown to have. A backup does not know the generations after it, so that often showed nothing.
