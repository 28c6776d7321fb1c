# N60: An fstrim on one node, as the link returns, stops the other for 15 to 23 s

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A diverged pair was cut again. One node's client trimmed the empty 4 TiB volume, and the link returned meanwhile. The other node's event loop stood still, and its sales with it. This is a part of [H5](H05-long-turns.md), and was new since fd06d48.

## Cause

To find which marked blocks of a replica are only this node's older data, `add_missing_to_replica` looked each one up, though a billion of them held nothing.

## Fix

It gets the same answer from the sets in which the store keeps each version's differences (`Contents::differences_among`). Only a half-filled volume still walks, and only over blocks that hold data.

## Tests

`short_turns::the_marks_of_a_long_trim_reach_a_replica_without_a_lookup_for_each_block` fails without the fix. The original case passes.

## Cost

None.
