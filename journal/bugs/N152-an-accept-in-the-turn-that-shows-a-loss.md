# N152: The oracle missed an `accept` in the turn in which a loss was first shown

Status: not a bug
Found by: the simulator, in seed 81020711 `--restores`, as a lost write.

## How it showed

Node b sold alone, and its data disk was put back to a blank one. Both nodes found the loss. Node a then took two events in one turn: the end of the save of its memo, and an `Accept`.
It gave up the loss, and the oracle said that an acknowledged write had gone without a report.

## Cause

A node shows a loss from the moment at which its memo has it, and refuses an `accept` until then. The oracle read the status only between turns, and so never saw this loss. A status that was asked for just before the command had it.
Had a turn ended between the two events, the node would have done the same, and the oracle allowed that run.

No operator can give up a loss unseen in this way. The daemon sends only `AcceptExactly`, with the losses that the operator was shown, and the node refuses if they differ. The plain `Accept` is the simulator's, and stands for a preview and its confirmation at one moment.

## The changed test

The world reads the node's status as an `Accept` reaches it. If that has a loss, the oracle treats the command as it does any `accept` of a loss that it has seen (`shows_loss_to_accept`). If the status has none, nothing is excused that was not before.
The story `accept-in-the-turn-that-shows-the-loss` failed with 22 of its 64 seeds under the old oracle. It passes now, as do 5,000 of its neighbours.
