# T63: A repair takes another version's data if the two have one checksum

Status: fixed
Found by: an independent test of snapshots, which searched for such a pair. By chance, it is one repair in four billion.

## How it showed

After `verify` had repaired a flipped bit, a snapshot read the volume's data.

## Cause

The peer lent any version with the block's number and checksum, and the repair wrote it to every place with that checksum.

## Fix

A repair writes only places that fail their checksum. The peer lends each version that differs. Given several, the store leaves out those that it can read itself, and repairs only if one remains.

## Test

`a_repair_tells_two_versions_with_one_checksum_apart`.

## Cost

The read that finds such damage fails, and the next succeeds. If the peer has only the other version, or runs 0.2.0, nothing can tell: that is G47's one block in four billion.
