# N12: `export` gives an old image with no warning in a plain cut, or after its node was down

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

The guide takes backups on the standby. In a cut, that image lacked every sale since the cut, and `export` said only "Wrote ...".

## Cause

It warned only if the node knew that it was behind, and not if it could not know.

## Fix

An export of the volume warns unless its node is current. It gives the node's reason, and the time at which it last was current. A stopped node always warns.
It still succeeds: a node that cannot reach its peer serves what it has, and says that it may be behind. The node that sells in a cut cannot tell that it is the one, and its backup matters most.

## Tests

`an_export_warns_unless_its_node_knows_that_it_is_current`, which fails with the binary of fd06d48. The original case passes.

## Cost

None.
