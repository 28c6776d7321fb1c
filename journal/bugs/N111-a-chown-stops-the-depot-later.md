# N111: A `chown` under two running nodes stops the depot at the next power cut

Status: fixed
Found by: an independent tester of the fixes of N90 and N91.

## How it showed

Both nodes' directories got a `chown -R` that changed nothing, or a snapshot by hard links, while they ran. Health stayed OK. After the next power cut both said `OLD_DISK`, reported losses, and sold nothing until an `accept`.

## Cause

That changes the time of `data/seal`, which was read only at a start. The fix of [N90](N90-two-restored-servers-vouch-for-each-other.md) made this stop sales, since two such nodes had vouched for each other before.

## Fix

A running node looks at its seal once a second, and records the new time in its store, if it trusted its files before. A backup that is copied over them takes that record away again.

An independent tester of this fix found that it missed a touch of `blocks` alone under an idle node, as by `chmod` or a slow `tar --atime-preserve`. A start takes a backdated `blocks` for a restore too, and renews the seal for it.
A running node now does the same at its next look, and so records the new time. A bare commit would have been simpler, but it would wipe out the only trace of a real `rsync --inplace` under a running node.

A clean stop that came at once still missed the change. It now begins with a last look, and saves the memo too if that finds one.

## Tests

`files_that_are_touched_under_a_running_node_are_no_backup`, with real processes, fails without the fix. Both original cases pass.
So it is with `an_idle_nodes_blocks_file_that_is_touched_alone_is_no_backup`, which also checks that the nodes come to rest again, and with `touched_files_are_no_backup_if_both_nodes_are_stopped_at_once`.

## Cost

A backup that is copied over a *running* node's files gets that record written into it, as it would any sale, and may then be refused as damaged.
Four more calls of `stat` a second, and a commit for each touch. A stop waits up to a second longer if the file system hangs. A node that dies within a second or two of such a change still takes its files for copies.
