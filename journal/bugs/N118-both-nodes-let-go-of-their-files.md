# N118: Both nodes let go of files that leave `data/` at the same moment

Status: fixed
Found by: a review of the fix of N93. No release has it.

## How it showed

Both nodes' `data/` were moved or deleted together. In five runs of six both said `DISK_FAILED`, and every request failed. If the files were deleted, the `attach` or restart that this calls for would have closed the last two copies.

## Cause

Since [N93](N93-a-disk-that-is-mounted-nowhere.md) a node of a level pair lets go of such files, because its peer has everything. Both could reason so before either had heard of the other.

## Fix

A node needs leave for that (`session/leaving.rs`). The leader gives it once in a session, to itself or to a follower that asks. The other node keeps its files, serves both nodes' clients, and says `DISK_DISPLACED` until the pair is level again.
Different delays on the two nodes would only have moved the race, to files that go that much apart. Never letting go of deleted files would have sent later lone sales to files that no start finds.

## Tests

`of_two_nodes_whose_files_are_deleted_together_one_keeps_them`, with real processes, fails without the fix. It goes on to attach each node in turn, and finds every sale.
`an_attach_waits_for_leave_to_let_go_of_deleted_files_whichever_node_leads` covers the follower's question. The simulator does not send the new messages.

## Cost

Protocol 15 has two more messages, and a follower lets go a round trip later. If its files are put back within that time, the leader cannot let go of its own before the next meeting, and says `DISK_DISPLACED` instead.
