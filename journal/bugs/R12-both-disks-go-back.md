# R12: both disks go back after a restore

Status: fixed
Found by: the review of fd06d48.

## How it showed

Three stories of the simulator ended with an acknowledged write on no disk, or left behind, and no loss reported. Two of them followed an `accept`.

## Cause

- `both-disks-go-back-after-a-restore`: the node lost power just after a reply, before its memo named the sale. The sale then passed for a write in flight, which nobody watches.
- `accepted-on-a-machine-that-is-then-restored`: a restored memo brought back an `accept` from before the meeting that had shown the write to be there.
- `accepted-loss-on-a-disk-that-fails-as-it-returns`: the oracle's mistake. An operator had given the write up, and its disk failed before any meeting. One neighbour was the product's: `accept` of that disk gave up a write that the disk had.

## Fix

R2 cures the first. For the second, each write-off has the number of the memo that first had it, and a node remembers the peer's number at their last meeting. A write-off that is older than that, and was not told then, does not count against a watched write.
For the third, `accept` of an old disk withdraws the losses whose writes it has.

## Tests

The three stories pass, and `open/` is empty. The second, and `accept-gives-up-a-write-that-its-volume-has`, were seen to fail without their fixes. The first failed with 15 of 64 seeds before R2.

## Cost

The memo's number is in the hello.

## Changed tests

The oracle lets a node whose disk is out follow a peer that lacks writes which an operator has accepted as lost, on either node. That ends once a meeting of two working disks has shown those writes.
