# U50: Six files that are restored beside later twins lose blocks, or do not start

Status: fixed
Found by: an independent test of format 8, before its release.

## How it showed

A script copied the six files of 0.3.0 from both stopped nodes, and later put them back. The twin files stayed as they were.
After 3 or 100 later writes, those blocks gave EIO on both nodes, although the backup had them, and neither node said `OLD_DISK`. After 5,000, the start was refused for a damaged log.

Twins of an earlier time, or of another store, were taken for sound ones. Until the scrub had been round, a bad stretch in the map could still stop the start.
A twin that a copy had cut short was written into holes, which a full disk refuses.

## Cause

A start asked only whether the twin files were there. It then replayed the later echoes as commits whose data a bad stretch had taken.

## Fix

The third superblock says which store and time the twins belong to. A crash leaves it one rewrite from the other two at most. Otherwise the store is one of format 7, and converts again.
A start also reserves what either file of a pair lacks of the other's length.

## Tests

In the store's `strangers.rs`, the first four. All failed before.

## Cost

None. If the backup is at most one rewrite old, which is one burst of writes on a node that ran on, it looks just like a bad stretch. The blocks of that burst then give EIO, or are mended from the peer.
A `map-twin` or a checkpoint's twin that is stale by itself counts as damage, and is mended as such.
