# A released replica takes its own writes with it

An independent tester found this change to the oracle right and narrow.

Seed 197 of `schedules_keep_every_promise_when_the_lead_keeps_changing` reported a loss. B sold alone, A fetched that into a replica, and B's disk was replaced before A had switched.
An operator then released the replica by its name during the meeting that made it a copy. So its sales went as he had ordered.

The oracle already allowed for that (`announced_release`), but took what went from `somewhere`, which leaves a replica's writes out. It went on demanding them of B, whose clients had seen them.

It now reads the replica from the disk as the command is given, as it does for a copy. Only what a whole replica really held is excused, and only if neither a volume nor another copy has it.
