# T248: A new nbdkit inherits another's fence

Status: fixed
Found by: an independent test of the fixes to fences and backups.

## How it showed

An nbdkit in the background held the volume and was fenced. A second one from the same shell was refused with "This client is fenced", and the log named the new process. Ending the old one cured it. With `setsid` or `-f` it was let in, as it is by 0.2.0.

## Cause

The fix of [T240](T240-a-fenced-workers-kin-get-in.md) caused it. That takes daemons to have sessions of their own, but nbdkit goes to the background without `setsid`. So the two have one adopter and one session.

## Why the checks missed it

The daemon in T240's test called `setsid`.

## In 0.4.0

The second nbdkit looks exactly like a fenced program's orphan (T240), so both are refused, with a message that says why, and it opens with a ticket. See [tickets](../tickets.md). Test: `a_new_nbdkit_with_a_ticket_inherits_no_fence`.
