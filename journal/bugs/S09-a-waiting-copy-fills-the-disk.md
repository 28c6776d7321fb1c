# S9: A copy that waits for the auditor fills both disks

Status: fixed
Found by: an operator's trial, with disks half as large again as the volume.

## How it showed

A copy of one sale grew with each overwrite, until mirroring stopped. The runbook had said that it could wait, and nothing showed its cost.

## Cause

`copies` gave only the blocks that the loser wrote. `SPACE_LOW` came at the last tenth of the disk.

## Fix

`copies`, health, the metrics and the fleet show what each copy pins, and `copies` gives the warning too. `COPY_OUTGROWS_DISK` warns as soon as the rest of the volume would not fit, with the way out, and with the time left once there is a rate.

That was all at first. If the warning was ignored, the node whose name sorts first kept the copy and stopped mirroring, even beside a peer with room to spare. If it was the seller, the next cut stopped its sales.

| Option | Why, or why not |
|---|---|
| Give up the copy's surroundings on both nodes | The loser's database could no longer be read ([L15](L15-two-full-disks-and-a-copy.md)) |
| Let each node keep half (not built) | It needs 1.5 volumes on each disk all the same, and either disk's death then ruins the copy |
| Let the loser keep it (not built) | The service may move, an import's loser is the seller, and an older store may have given its part up already |
| **Hand over custody** | Chosen; see `mirror/src/versions/custody.rs` |

The keeper asks once a second while the copy may outgrow its disk. The other takes over if it has the room, or if only the keeper sells. A pair with ample disks sends nothing.

On the trial's disks, with `a` selling, `a` now gives its part up, and sells through the cut. **Mirroring still stops there,** since neither disk can hold a volume and a whole copy, and the copy is never given up.

## Cost

The copy is then whole only on the standby, so the auditor works there. If the service moves in a cut, it moves to the keeper, which fails sales when its disk fills; before, that went by the names.

## Tests

`a_copy_that_can_fill_the_disk_is_warned_of_before_it_has_grown`, with real processes. In the simulator, `a_waiting_copy_stops_no_sale_in_a_cut_whichever_node_sells`, `a_waiting_copy_stops_no_mirroring_if_either_disk_has_room_for_it` and `one_node_keeps_the_whole_copy_wherever_a_fault_interrupts_a_handover`.
