# U52: A bad stretch that runs from one file into another can take both copies of a record

Status: open
Found by: an independent test of format 8, before its release.

## How it shows

The file system chooses the sectors. On ext4, `log-twin` began directly after a zone of the log. A stretch across that border takes a commit and its echo, if both
lie there and the journal does not have the commit yet. The start is then refused, or the disk counts as an old one. This was shown on the store's test disk, and did not come up
in 129 stretches on real file systems.

From reading: a disk that is nearly full grows the map and the checkpoints by the least that they need, so those blocks can lie beside their twins. So can any on a file system whose free space is in small pieces.

## What would fix it

An unused MiB at each end of the ring closes the first case on the test disk (`experiments/margins-around-the-ring.patch`). But a new node then takes 33.5 MiB, where 32 are promised,
and a ring short enough for that would double the journal's writes.

It needs no change of format, though. The conversion could reserve the ring between the two checkpoints' twins, so that its neighbours hold only second copies. That was not tried.
The rest takes asking the file system where each step lies, and giving back one that is too close.

## Tests

`a_store_starts_although_one_stretch_takes_commits_and_their_echoes` is expected to fail.
