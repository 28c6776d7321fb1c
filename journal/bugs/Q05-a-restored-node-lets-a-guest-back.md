# Q5: A restored node lets a running guest back over older data

Status: fixed
Found by: an independent tester.

## How it showed

A node was restored from a backup that had been taken in a cut. A guest that had sold since then reconnected, read old data in place of its last sale, and wrote on.

## Cause

The node barred only the clients that it did not know. Those in the restored memo passed, and the record of their cache had gone back with it.

## Fix

A node whose memo is a copy, or whose peer shows it to be a backup, fences every client that it remembers, and voids their tickets. Only a client on its own machine that this very process let in stays.

The first form went by the store's files. An independent tester showed that it missed a restored memo beside an empty disk, and fenced a guest when only the data had moved. [Q218](Q218-a-restore-that-no-time-shows-lets-a-guest-back.md) shows why it must.

**Cost:** nothing tells a move of the memo from a restore, nor a `chown` after a crash. So a guest that waits through either must be started again.

## Test

`a_restored_server_lets_no_client_back_whose_writes_it_lacks`, `a_restored_memo_beside_an_empty_disk_lets_no_client_back`.
