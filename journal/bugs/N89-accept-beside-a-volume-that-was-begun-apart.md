# N89: `accept` gives up the writes of a peer whose volume was begun apart

Status: not a bug
Found by: the simulator, in neighbour 69007305 of the stories at 72656f3.

## How it showed

b had heard of a sale of a's. It was restored to a volume that had been begun apart from a's, so the two refused each other, as sharing no history. `accept` on b reported and gave up a's writes. a then got an empty disk, and the oracle missed the sale.

## Why it is no bug

The loss was shown, accepted and logged, under a's name. Those writes were out of b's reach for good: no meeting can bring them, and the only way to a pair is to empty one of the two.

## Changed tests

The oracle let no `accept` give up what a working peer on the link has. It now makes one exception: the oracle has itself seen the two volumes begun apart, the accepting node refuses its peer for that reason, and it announces a loss.
The exception covers only writes from before the two were last linked as a pair, since the node can have heard of no others.
The story is `accept-beside-a-volume-that-was-begun-apart`.
