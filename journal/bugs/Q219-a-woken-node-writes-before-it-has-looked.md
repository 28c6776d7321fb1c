# Q219: A diverged node wakes, and writes before it has looked for its peer

Status: fixed
Found by: the simulator, with `replay 757 --switches`.

## How it showed

Both nodes had written alone, and one had been given its disk again. It paused for 0.9 s, woke beside its peer, and acknowledged a write alone 17 ms later. No write was lost.

## Cause

A node skips the search if it has written since it parted from its peer. It remembered the parting by a write that its full disk had failed to record.
The disk came back without that write's generation, so the history could not show that the parting had all of the volume's writes.

## Fix

A node that is given a disk counts from that disk's tip, as a start does (`node/disk.rs`).

**Cost:** until its next write, such a node looks for its peer after a pause.

## Test

`a_node_that_was_given_its_disk_again_and_has_written_nothing_since_looks_for_its_peer`.
