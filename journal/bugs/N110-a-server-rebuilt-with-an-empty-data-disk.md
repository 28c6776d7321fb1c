# N110: A server that is rebuilt with an empty data disk loses its sales in silence

Status: fixed
Found by: an independent tester of the fixes of N90 and N91.

## How it showed

Node a died. Node b's directory was backed up, and b sold 100 alone and was destroyed. It was rebuilt from that backup, with a new data disk. When a returned and filled it, health was OK, and those sales were gone.

## Cause

[N91](N91-a-server-copied-back-beside-a-node-that-was-down.md) looks for copied data files, and there were none. The memo passed for the original, which would have named those sales.

## Fix

The hello gives the birth time of the memo's file. A node knows the number of its peer's memo at their last meeting, which is a time by the same clock. A younger file is a copy, or new, and a node that was down then reports a loss of unknown size.

## Tests

`a_server_that_is_rebuilt_with_an_empty_data_disk_is_a_loss_beside_a_node_that_was_down`, with real processes, fails without the fix. It also demands that a new data disk beside the original memo is no loss. The original case passes, and its staged form does since [N112](N112-a-newer-backup-ends-a-servers-loss.md). The simulator gives its memos no birth time.

## Cost

The hello of protocol 15 has one more field. A memo that is moved with `cp`, or lost, also reports a loss if the peer has been down since the two last met.

## What it cannot do

A memo that is overwritten in place keeps its birth time, and is found out by [N123](N123-a-backup-that-is-written-over-the-files.md). That also says what is left on a file system without birth times.
It does not help if the rebuilt server's clock was behind the last meeting when the memo was copied.
