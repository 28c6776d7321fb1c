# The drill: tests that changed with fetch-then-switch

For an independent check. The promises are numbered as in `crates/drill/PROMISES.md`.

## Mechanisms that are gone

| Was | Is |
|---|---|
| `power-revert`, and 33: `revert` gives the last whole image | `promote` and `accept`, and 33: the volume is the old one or the copy, and every ticket is found |
| 11 excused a read on a cut target after 10 s, any error on a bad disk, and any lost connection after any earlier kill | None of these is excused. Three excuses are new, since 37 and 38 demand them |
| A node with missing blocks was not read back, and its pair was resolved at once | Every node is read whole |
| 35 counted the peer's doubt copies; 34 and 35 excused all of a node's sales after a backup in a resync; a refused meeting was answered with `revert` | Only the volume and divergence copies count. Only sales made alone are excused. The pair must settle unaided |
| 32 knew a resolve by a new shared generation, and allowed `undone` | It is known by the pair's becoming level. **Weaker in one case:** if clients wrote and the pair is diverged afterwards, the loser's log is believed, and the winner's must only agree |
| After a resolve at rest, either node could serve its old image until it said `connected` | Both must show the result when the command returns |
| 8: once a *node* had served one of the peer's writes, it never served older data | That holds for each *connection*, and for the node if it served the write alone. The design lets a cut target go back to its own volume for new connections. Blocks that the target wrote in part do not count as having been served from the peer |
| 28: at most 32 generations | At most 4,096, which the drill cannot reach |
| A merge was never refused, but for `--force` | It may be refused after a disk went back in time, and the drill then chooses a winner |
| `full-disk` wrote on the full node once it had room | It writes there while the disk is full too, and allows no error |

Three of the checker's own tests changed with these: the one for errors, the one for a merge, and the auditor's for `undone`.

## New checks that failed, and were themselves wrong

| Check | Failure | Change |
|---|---|---|
| 39, seed 4, 3 rounds | It took `linked` and `behind` for serving through the peer, before the meeting had given a verdict | The state must be `resyncing`, or the node must say that it serves through its peer |
| 39, seed 5, 1 round | Two statuses from two links had the same `separations_total`, since the first link never began to mirror. The read between them was made with no link | Unless the first says `resyncing`, no link may have been restored between them |
| 11, seed 8, 2 rounds | It did not excuse closing a connection that had read a write in doubt, which the core had just begun to do so as to keep 38 | That is excused, if the record shows such a read |
| `emptied`, seeds 1 and 2 | It asked for `empty` on a disk with room. The design offers it only without | The disk is filled first |
| `emptied`, seed 3 | It asked for `empty` on a disk too full to record anything | Such a node is given room instead |
| `emptied`, seed 1 | The disk had found room again just before `empty`, which was rightly refused | It asks whenever the node says that it is full, and the node must be emptied or level within 60 s |
| `emptied`, seed 1 | `empty` was rightly refused while a copy was held: one that had come back with an old disk, and that the drill did not know | Every listed copy is released first |
| 7, seed 1, 1 round | It took a read for one on a connected node, since the history was the same before and after. The node had been `separated` in between; a meeting no longer begins a generation by itself | The count of separations must be the same too, which the history used to imply |
| 42, seed 1, 1 round | It counted the fetch of an older copy, which an old disk lacked, against the `resolve` that preceded it | It is not judged unless all older copies are `complete` on both nodes |
| `full-disk`, seed 1 | The drill stopped: a power loss had taken away the file that filled the disk | That file is synced, so the disk stays full |
| `promote`, seed 5 | It waited for a sale after the last ticket had been sold | Sales slow down, and never stop |
| `promote` | None; changed with the fix to `--force` | After `--force` of a partial copy, a block that the copy lacks may keep the old volume's ticket |

The records that failed 7, 11 and 39 pass the corrected checker. `what_a_connected_node_served_survives`, `a_node_that_is_behind_reads_nothing_old` and
`so_is_one_that_has_seen_a_write_in_doubt` have both sides of each change.
