# L17: under a missing mount a node fills the root disk, and the runbook then deletes sales

Status: fixed
Found by: the review of fd06d48.

## How it showed

A node that was started, or given `attach`, without its data disk mounted was filled into the bare directory, with health OK. The runbook said to stop it and delete what was there.
If the node had sold in a cut since, that deleted the only copy.

## Cause

An empty directory is how a new disk looks, and the node did not know that its data had a disk of its own.

## Fix

The node notes the mount point that its data lies under in `DIR/data-mount`, whenever it makes or opens a store (`directory/mount.rs`). That also works if `data` is a link.
`init`, `serve` and `attach` refuse if nothing is mounted there, or if `DIR/data` is in `/etc/fstab` and is not mounted. They do so before they write anything or change an owner.
A bind of a bare directory does not count as a disk. A new disk at the same place is taken as before.

A node can still come to run in the bare directory, if it never had the mount and fstab does not name it, or if an operator deletes the note. The runbook's steps for that now wait until the pair is
`connected`, move the files aside, and delete them only once it is `connected` again.

## Tests

The five tests in `missing_mount.rs`, which all fail with the binary of fd06d48. The last one checks the order of the runbook's steps, and follows them after sales in a cut; with that binary it fails only because there is no note to delete.
The review's `missing_mount.py` is wrong: it expects the node to start without its mount, which is now refused, and it then takes the runbook's old steps.
A copy that demands the refusal, deletes `data-mount` and takes the present steps finds all ten sales on both nodes, on 4758c70.

## Cost

A node whose mount is missing does not start, where it used to serve from the root disk. Moving the data off its own disk for good needs the note to be deleted.
The node's directory has one more small file.

## Changed tests

The database drill's `empty_directories` now also demands that a start without the mount is refused. It then deletes the note, and goes on with all its former checks.
