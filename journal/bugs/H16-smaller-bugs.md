# H16: smaller bugs

Status: fixed
Found by: the review of fd06d48.

## How it showed

1. `export --copy ID --zero-unreadable` failed on a running node that had only part of the copy, and worked once it was stopped.
2. `resync --resume` in a cut said that the resync was not limited, and the pause came back with the link. The help also said that a restart lifts it, which one node's does not.
3. `empty` went ahead although the other node's volume could never fit, so the node gave up its only whole volume for nothing. It also kept a copy of writes in flight, though its help said "no copies".
4. A data disk alone could not be exported: `export` wanted `twinvol.toml`.
5. A diverged node whose disk was out was told to bring back a peer that was linked.
6. Fifteen stories of the simulator showed lesser failures, each marked `known`.
7. After `attach` beside a disk that still hung, the daemon could not be restarted: "another twinvol is already running".
8. On a file system without `fallocate`, no store could be made.
9. `fleet` would have called a status with about 3,000 copies of writes in flight nonsense.

## Cause

1. A request for the map failed if it touched a missing block.
2. A meeting took the lower of the two limits.
3. Nothing compared the sizes.
4. The settings were read only to check the directory.
5. The advice of `REPLICA_HELD` assumed a lost link.
7. A process cannot end while a disk holds one of its threads, so it kept its locks and its sockets.
8. The error counted as a failure of the disk.
9. It accepted 1 MiB.

## Fix

1. The map is answered, and missing blocks count as data, whose reads then fail one by one.
2. The later order holds (`Pacing::hear`). One that was given since the nodes last met beats one that both know, whatever the clocks say. The help is corrected.
3. Each pulse says how much its node holds, and `empty` is refused if that would not fit on the emptied disk. Keeping a copy of writes in flight is right, and the help now says "divergence copies".
4. `export` needs only `DIR/data`.
5. The advice depends on whether the peer is linked, and on whose disk is out.
7. A start takes over the lock and the Unix sockets of a process that has ended. The new disk's files are open only in the threads that write to them, which have a table of descriptors of their own (`system/apart.rs`). So after a kill, too, their locks end exactly when those writes have.
   The independent promise check then found that any live lock on the same inode number of another disk, such as a second node's, kept the start out. The device is now compared too (`a_lock_on_the_same_inode_number_of_another_disk_does_not_count`).
8. Nothing is reserved there, and `blocks` is only extended.
9. It accepts 8 MiB.

## Tests

1. `what_has_arrived_of_a_copy_is_salvaged_alike_running_and_stopped`
2. `of_two_orders_about_the_pace_the_later_holds_even_if_it_is_given_in_a_cut`
3. `a_volume_is_not_emptied_for_one_that_would_not_fit`
4. `a_data_disk_is_exported_without_the_rest_of_its_directory`
5. `a_diverged_node_whose_disk_is_out_is_not_told_to_bring_back_a_peer_that_is_there`
7. `a_node_restarts_while_the_disk_that_was_replaced_still_hangs` and `a_killed_node_restarts_while_the_replaced_disk_still_hangs`. `a_new_disk_stays_locked_until_the_killed_daemons_writes_to_it_have_ended` guards what the locks are for, and is meant to pass without the fix too
8. `an_idle_node_whose_file_system_hangs_says_so_and_takes_a_new_disk`, whose file system has none
9. `a_status_has_room_for_the_most_copies_of_writes_in_flight`

Each fails without its fix, though the last was not seen to. The review has scripts for 1, 2 and 7, and the first two pass.
`restart-after-a-hung-disk.py` is wrong: it runs `attach` on a bare mount point, which is refused since [L17](L17-a-missing-mount.md). With a `mount` before that, it fails on fd06d48 and passes on 4758c70.

## Cost

Protocol 13 has a time and a flag with each limit, and one more number in a pulse. `empty` counts all that the peer holds, so an export that is running there can make it refuse until that has ended.
A daemon has one more idle thread, which starts those of such a disk. It needs `unshare(CLONE_FILES)`, which the service allows; where a container forbids that, only a clean stop frees the files.

A meeting after an interrupted decision takes one more round and one commit.

## The simulator's stories

No story of this list has a `known` line any more. Four went with other fixes. Four showed mistakes of the core, and failed until each was fixed:

| Story | Cause | Fix |
|---|---|---|
| `overtaken-without-cause` | A held-up write was refused as late because of its own first try | A write that has taken effect is never late ([N23](N23-a-write-takes-effect-twice.md)) |
| `outdated-after-promotions` | The winner of an interrupted decision promoted the loser's version and then its own, and so had seen the loser with writes that it now lacked | After a promotion, that is no sign of an old disk if the peer has them in a whole copy of its own volume |
| `needless-copy` | At a meeting the replica became the peer's copy. The peer released that, and a crash brought the replica back | The nodes meet again, which waits for that commit |
| `sends-too-many-blocks` | After an interrupted merge, the replica was extended during the meeting. By the hello the peer's marks proved nothing, so every block with data was listed, and after another cut was sent | The nodes meet again, and the marks hold |

The others were mistakes of the simulator.

| Stories | Why the core is right |
|---|---|
| `disk-failed-without-cause`, `no-space-without-cause` | The peer has promoted a copy, so its volume lacks writes that this node's clients were told of, and cannot stand in. That is the documented limit of a diverged node whose disk fails |
| `another-false-divergence`, `divergence-after-both-disks-go-back`, `divergence-after-two-decisions-and-a-restore` | Each volume has an acknowledged write that the other lacks, so promise 4 forbids overwriting either. The oracle took two disks that had each been level for two that had been level together |
| `a-restored-replica-fills-a-lost-copy`, `an-unanswered-write-comes-back-with-a-backup` | The same, but one write was never answered. A run in which its reply went out just before the power failed leaves the same bytes, and must diverge |
| `holds-after-it-has-left` | The simulator attached a disk before the node had been told that the process had ended |
| `damage-reported-as-a-disk-fails` | The sector was unreadable. The oracle had forgotten that, because the block was overwritten while an abandoned write was still reading it |

Of 9,000 neighbours of these stories, one became `an-unanswered-write-comes-back-with-a-backup`, and one shows what is left of [N54](N54-a-guests-unanswered-write.md).

## Changed tests

Each of these lets pass only an error, a notice or a divergence, and none a lost write or a wrong read.

- A promotion leaves both nodes `on_its_own`, as a cut does, until the pair is level.
- After a replaced disk, a piece that both disks have settled still counts as one side's news if only that side is known to have it acknowledged, or if both disks have gone back to before it was settled (`settled_twice`).
- A report of damage is accepted for one link timeout after the block was overwritten.
- Before `attach`, a node gets a second turn if the first has left it news.
