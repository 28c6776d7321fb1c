# U110: A fork outlives the record of its parent

Status: fixed
Found by: one failure of `an_nbd_client_is_fenced_if_a_newcomer_is_quicker_after_a_crash` on a busy machine.

## How it showed

A client opened the volume, forked and ended. The daemon was killed just then. Another client wrote, and the fork opened the volume again with its stale cache.

## Cause

The node forgot a process once it had ended, unless it had seen a connection outlive it and had saved that. A crash before that save lost the fact. So did any end of the connection before the end of the process: a fenced process could fork and end, and its fork was let in.

## Fix

The end of a process no longer ends its record, unless it has disconnected cleanly. The record becomes a note of when it lived, in the same save. That note is fenced as the process would have been. It stops a fork that was born in that time and whose parent is old enough to have adopted it, and that fork's own forks. The notes end with the boot or `hold --unfence`. Beyond 16, the oldest are taken together, which errs on the safe side.

## What else was considered

Remembering each such process as one that was outlived would stop every fork until the boot, after any crash of a client. Searching `/proc` for forks at each end would make the answer depend on unrelated programs.

## What is left

Without a ticket, two runs look alike. In one, an orphan forks again after its parent's end was seen, and then ends. In the other, a new program puts itself in the background. Both leave a young fork whose parent is the adopter. Where `/proc` hides a process, its age is unknown, and the notes do not stop it. Use a ticket for both.

## Test

`a_fork_that_its_node_never_saw_is_fenced_once_another_client_has_written`, which failed each time before.

## Cost

A program that put itself in the background while a client lived is refused if that client then dies and loses the hold, unless it has been let in since. A restart of the program ends that.
