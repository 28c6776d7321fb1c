# A released replica takes its own writes with it

An independent tester found this change to the oracle right and narrow.

Seed 197 of `schedules_keep_every_promise_when_the_lead_keeps_changing` reported a loss. B sold alone, A fetched that into a replica, and B's disk was replaced before A had switched.
An operator then released the replica by its name during the meeting that made it a copy. So its sales went as he had ordered.

The oracle already allowed for that (`announced_release`), but took what went from `somewhere`, which leaves a replica's writes out. It went on demanding them of B, whose clients had seen them.

It now reads the replica from the disk as the command is given, as it does for a copy. Only what a whole replica really held is excused, and only if neither a volume nor another copy has it.

## A replica that is read through the peer

A review accepted this. It goes by the failed disk, and not by whether the read was really passed on.

Seed 952 of `schedules_that_leave_the_disks_full_or_broken_keep_every_promise` reported that A invented a copy. A's disk had failed, and its client asked for the replica that B lists.
A passed the read on, and B gave what that replica held. The oracle knew only of replicas that are read on their own node.

It now also takes one that the peer lists, while the node's own disk is out. Such a read is judged like any read of a replica with a link up, so its contents are not compared.
