# Q262: A chain goes on over a base that a pipe has replaced

Status: open in part; fixed for each `--since` that has the base at hand
Found by: a review of the limits in the guarantees.

## How it showed

`mon.img` came through a pipe, and had two increments. A later image was piped over it. The next `--since` exited 0, over a chain that no longer restores to its snapshot.

## Cause

`export` marks a file that it writes, with an extended attribute that any write outdates. A piped base has no mark. It was compared with the snapshot while it was the newest file, and trusted from then on.

## Fix

A base with no mark is never trusted. `--since` compares the whole chain with the snapshot, as it does after QEMU has written to one.
If they are equal, it notes that in an extended attribute of the newest file, with the inode, length and time of each. Later ones go by that until any of those files changes.
Marking the base itself would be wrong, since the comparison does not see its blocks that an increment hides.

## Cost

One `--since` reads the whole snapshot and the chain if the base is at hand and was piped, copied or unpacked. Each does where no extended attribute can be set, or a cluster is compressed.
O72's time in proportion to the changes does not hold then. A marked base costs nothing more. No format changes.

## What is left

A base that is compressed or elsewhere, or is replaced after the last `--since`, still restores wrongly: `qemu-img` restores the chain, and checks nothing.
The manual's nightly comparison finds that, but only while the snapshot is kept.

Two runs show that no export can prevent that:

1. Monday's volume is X, and is piped to `mon.img.zst`. Block 0 changes, and gives `tue.qcow2`. Later a pipe puts Y under Monday's name.
2. Monday's volume is Y. Block 0 changes in the same way, and nothing is replaced.

The base is Y in both, and the increments map the same blocks to the same data. QEMU reads nothing else, and must restore the second chain. In the first run the shell has emptied the base before twinvol starts, so a refusal comes too late.
Only a base that carries its identity could differ, and a piped base is the raw volume, which `cmp` and `import` rely on.

| Option | Outcome, by reading |
|---|---|
| Record the base's hash in each increment | No program at the restore would read it. Where `--since` can hash the base, it can compare it |
| A format whose parent QEMU checks, as it does VMDK's | The base must be of that format too, so no pipe would give a raw image |
| Refuse `--since` unless the base is at hand | It stops the manual's recipe, and the name can still be used again the next day |
| Refuse a snapshot's export to a pipe | The same, and `zstd` or `cp` replace a file as well |

## Tests

`no_chain_goes_on_over_a_base_that_a_pipe_has_replaced` and `a_piped_or_unpacked_base_is_compared_only_once` failed before. `a_chain_whose_compressed_base_was_replaced_restores_rightly_or_not_at_all` is expected to fail.
