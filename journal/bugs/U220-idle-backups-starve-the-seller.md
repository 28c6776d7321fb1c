# U220: During a cut, the idle node's backups keep the seller from sending any

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md), before any release had it.

## How it showed

The link between the rooms was cut, and both nodes could reach head office. a had sent the last backup, and b sold. All nine backups of the cut came from a, and had no new sale.
b gave their age as 0 s. A fire would have taken every sale of the cut.

## Cause

b had every write of each of a's backups, so each counted as its latest. The node that sent the last one goes first, so b's turn never came.

## Fix

For a node with a side of its own, only its own backups count, and those whose snapshot it has. Once it has sent one, the idle node sees that it is outrun, and stops.

## Test

`a_cut_off_nodes_idle_backups_do_not_stand_in_for_those_of_the_node_that_sells`, which failed before.
