# N113: on a flapping link a full disk never gives up its replica, so its sales stop

Status: fixed
Found by: an independent tester of the fix for [N96](N96-rot-that-nobody-has-read.md), which caused it.

## How it showed

A diverged node held a replica of 3 GiB, its disk filled, and the link was reset once a second. Every write failed with ENOSPC for as long as the flaps lasted. Nothing was lost.

## Cause

The peer reads the replica's blocks on its own disk before the replica goes. How far it had come was kept in the session, so each meeting began at the first block again.

## Fix

[K18](K18-a-replica-is-given-up.md)'s fix has since replaced this one.

The full node remembers which blocks the peer has answered for (`AlreadyRead`), and the next write that needs the room asks only about the rest. It is a set and not a position, because either version may be written between two sessions.
The first question of a session has 256 blocks, and each has twice as many up to 4,096, so that a short session gets an answer from a slow disk.

The reading starts afresh if the replica or either disk is another, if a meeting shows that the peer's files are copies or that its disk is out, if the peer reports a hole or a block that it cannot read, or after ten minutes without an answer. `empty` does not take up an interrupted reading by itself.

## Tests

`the_peers_reading_outlasts_a_lost_link` fails without the fix. Each of the three tests `the_reading_starts_afresh_*` loses a sale without the condition that it names.

## Cost

- A block that rots on the peer after it was read, and that nobody finds before the replica goes, is lost. That was so before, but the time in between may now include breaks of up to ten minutes each.
- The reading goes on only once a write needs the room again, which can take two meetings after a flap. A link that never lasts for those and one question still keeps the replica.
- A restart of the full node starts the reading afresh. So does a flap in the middle of a repair, which leaves a hole for a moment.
- **On a calm link a large replica still stops sales while it is read.** A write waits 2 s, and then writes fail with ENOSPC until the peer has read every block in which the replica differs from the volume. For 3 GiB on disks in RAM that took 1.8 s before this fix, and about 3 s with it on a busy machine, where five writes failed. By extrapolation, 18 million blocks (69 GiB) take 40 to 70 s at those speeds, and over six minutes at 200 MB/s. Before N96 the replica went at once.
- With a reset every second, the case above had one write fail, after 2.4 s, and then sold all of its 600 MiB.
- No format or message changes.
