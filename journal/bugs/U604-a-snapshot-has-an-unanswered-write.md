# U604: The oracle misses the volume between a snapshot's request and its answer

Status: fixed
Found by: seed 52000000521432 of `--restores --with trims,impatience,snapshots,leads`.

## How it showed

A snapshot had a write that, by the oracle, a read had seen replaced.

## Cause

The product was right. The snapshot was asked for at 3.302 s, an older one was promoted at 3.315, and it was taken at 3.782. At 3.790 a discard was acknowledged, and then the snapshot.
So it was the volume of a moment within its request. The oracle allowed only the volumes of the request and of the answer, and neither had that write.

## Fix

It also allows what the node served when it first listed the snapshot.

## Test

The story `a-snapshot-across-a-promotion`.
