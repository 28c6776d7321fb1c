# N90: Two restored servers vouch for each other

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

Both nodes' directories were restored with `cp -a` from the night before. Each said `OLD_DISK` until they met. Then health was OK with no operator, and the day's sales were gone without a line in either log.

## Cause

`judge` let any current disk vouch for copied files, even one whose own files were copies.

## Fix

Copied files vouch for nothing. The pair refuses to mirror, and names the node on which to run `accept`. By [N91](N91-a-server-copied-back-beside-a-node-that-was-down.md) it also reports a loss for each server, and that one `accept` ends both.

## Tests

`two_restored_servers_do_not_vouch_for_each_other_and_one_accept_is_enough` in the simulator, and `two_servers_that_are_copied_back_wait_for_an_operator` with real processes. Both fail without the fix, and the original case passes.

## Cost

If both nodes' files are moved with `cp`, or get a new owner or mode while they are stopped, before the two meet again, the depot sells nothing until an operator runs `accept`.

## Attempts that failed

At first both nodes gave their loss one name. A node that had found a wider loss then wrote that name off, which ended the other's loss unasked. The story `both-disks-go-back-after-a-restore` showed it.
