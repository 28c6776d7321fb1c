# N91: A server that is copied back beside a node that was down loses its sales in silence

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

Node a died. Node b sold alone, was backed up at night, sold 100 more, and was restored whole with `cp -a`. When a returned, health was OK on both, and those sales were gone. The runbook promised a reported loss.
The same happened if the backup lacked only a write from a's last moments.

## Cause

[N10](N10-a-restored-server-beside-a-node-that-was-down.md) looks for writes that the two once had and the restored machine lacks. This backup had them all.

## Fix

The hello names copied files (`moved_to`) until a peer has vouched for them or an operator has accepted them. A node that was down treats them like a new machine, and reports a loss of unknown size. Each copying has its own name, so an earlier `accept` does not cover it.

## Tests

`a_server_copied_back_from_when_its_peer_was_down_already_is_a_loss` fails without the fix, and both original cases pass. `files_that_are_moved_beside_a_running_peer_are_no_loss_even_if_that_restarts_later` guards against a false alarm.

## Cost

The hello of protocol 15 has one more field. A node cannot tell whether its memo was copied back too, since a file that is overwritten keeps its identity.
So `data/` that is only moved, or restored alone, also reports a loss if the peer has been down since the two last met. A peer counts as down after a pause too, and until it has been current again; an independent tester showed both. Sales go on, and an `accept` ends it.
