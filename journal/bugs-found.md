
## A lone write was acknowledged after its node had adopted the next generation
- **Found by:** the simulator, seeds 5 and 78.
- **Cause:** the meeting held new writes but did not wait for those on their way to the disk. Nothing was lost, since their marks were in the plan, but a client could be told "saved" after its volume had been replaced, and no outside observer could tell which generation the write belonged to.
- **Fix:** a round now drains the writes under way before it sends its last marks. It costs at most one sync on each node.

## A copy whose only disk was gone took its node down, again at every start
- **Found by:** the simulator, seed 2658 (4 TiB, an emptied disk).
- **Cause:** the loss was logged as a set of every block in the volume, which on a large volume with a small ring is a commit larger than the ring.
- **Fix:** the ledger marks the copy as lost with one flag.

## A frozen image vanished in the middle of an export
- **Found by:** the simulator, seed 610.
- **Cause:** on a node that serves its last whole image, a freeze lent out that image, and a fork or the end of the resync dropped it.
- **Fix:** an image is dropped only once neither the ledger nor a freeze holds it.

## A write was acknowledged after a revert had taken it out of the volume
- **Found by:** the simulator, seeds 9935 and 15233.
- **Cause:** revert failed the writes that were queued, but not those on their way to the disk. They ended up in the copy, and their client was told "saved".
- **Fix:** they fail with Replaced.
