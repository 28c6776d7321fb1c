# K17, K18 and K20: What bad sectors can still cost

Status: open
Found by: a review of the known limits.

No code was tried for these.

## K17: A resync goes on without a block that was unreadable for 20 s

The block is on the source's disk alone, and the switch gives up only the version that it had replaced. Since [T1](T01-the-sweep-zeroes-what-it-cannot-read.md) the source keeps its sector, so the block arrives whenever it can be read. Waiting longer would not bring it back, and would keep every later sale on one disk ([L1](L01-holes-from-passing-read-errors.md)).

## K18: A block that rots after a full disk has given up its replica is lost

From then on the block has one disk. A fresher reading would shorten the time before that, and not the time after. The only cure is to keep the replica, which stops sales on the full disk ([N113](N113-a-flapping-link-keeps-a-full-disks-replica.md)).

## K20: Two bad blocks in one frame or cell stop the start, or fail the disk

Each has one block of parity, which lies next to it. What two blocks held is gone, checksums included, so the peer cannot be asked for it block by block. Nothing is overwritten and no answer is wrong, and [errors that pass](T43-a-read-error-stops-the-start-or-the-disk.md) are now read again. Lasting damage needs a second parity or a distant duplicate, and so a new format.
