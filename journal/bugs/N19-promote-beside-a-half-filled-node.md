# N19: after a `promote`, a node follows a peer that lacks an acknowledged write

Status: not a bug
Found by: the simulator, while L4 was fixed.

## How it showed

Three seeds failed gravely: 104496 and 112390 of the ordinary schedules, and 103899 of `--swarm`. In each, a node with a new disk wrote through its peer while it was being filled. The peer then promoted a copy that lacked that write, so neither could lead, and the operator ran `accept` on the half-filled node.

## Cause

The oracle went on expecting the write in that node's volume, which the operator had given up. The write is in the copy that the promotion left. It is the case of the story `half-filled-beside-a-promotion`, under [R11](R11-a-restored-node-that-serves-nothing.md).

## Tests

The three shrunk stories failed with 37, 11 and 20 of their 64 seeds just before the oracle was corrected for that story, and with none just after. None of 3,000 neighbours of each fails. The oracle still demands the write in some version on the disk.

## Cost

None. The `accept` logs a loss of unknown size, although in these runs a copy has the write.
