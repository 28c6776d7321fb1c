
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

## A full node that restarted made its own volume unreadable
- **Found by:** `a_full_disk_gives_enospc_keeps_the_copys_own_blocks_and_recovers`, on a real 512 MiB ext4.
- **Cause:** "too full to mirror" is not kept across a restart. The node adopted the 64 blocks in flight as missing, found no room for them, gave up its last whole image (which freed nothing) and left the pair again. Those blocks were then EIO until there was room.
- **Fix:** a node asks for room for one resync batch before it adopts a plan that gives it missing blocks, and otherwise stays separated and whole.

## A repaired block was damaged again after a power loss
- **Found by:** the simulator, the incident test of repair on read.
- **Cause:** the repair was written in place but never synced; on an idle volume nothing else syncs the file.
- **Fix:** a finished repair starts a commit.

## A store with valid hashes and an impossible map opened, and later panicked
- **Found by:** the `disk` fuzz target, with re-hashed frames: "slot 34 was freed twice", a 266 MB allocation, and an overflow of the ring's position.
- **Cause:** recovery checked hashes, and trusted what they covered. Two blocks could share a slot, the bitmap of free slots was sized by the largest slot named, and counts could start at their maximum.
- **Fix:** a start refuses a slot that is shared or lies in the ring, before it writes anything. The bitmap is sized by the file. Marks outside the volume and counts above 2^62 are damage.

## A count from the peer overflowed in `twinvol status`
- **Found by:** the `peer` and `disk` fuzz targets.
- **Cause:** blocks were multiplied into bytes, and bytes into a percentage, unchecked. A release build would have shown a wrong figure, not panicked.
- **Fix:** the first saturates, and the second is done in 128 bits.

## A broken table header in twinvol.toml was a panic
- **Found by:** the `settings` fuzz target: `==\n[.`.
- **Cause:** a bug in toml_edit 0.23.
- **Fix:** toml_edit 0.25. The input is kept as a test.
