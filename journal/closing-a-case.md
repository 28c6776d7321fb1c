# Only both logs close a case

Root on one node appended a `settle` to its log, and the fleet's audit closed the case ([Q62](bugs/Q62-an-appended-entry-closes-a-case.md)).
Whatever that node checks, its root can defeat. So the rule that counts is at head office: each log that knows of a case must end it, in the order of its own entries.

## Finding an appended entry on the node

| Option | Verdict |
|---|---|
| A decision past the store's anchor is a fault | No. The log rightly runs ahead of a disk that was out, new or restored, and of a witness that was taken a moment earlier |
| A `stop` must be followed by a `start` | No. The forger appends a `start` too |
| The store's anchor is the end, after a clean stop | No. A stop beside a hung disk is clean, and saves no anchor |
| A clean stop notes the length beside the log, bound to the births of its `stopped` files | Chosen. It needs no disk, and is void after any start or restore. It stops a careless forger only |

## Saying that a copy may hold sales

A field in `doubt_copy` would be plainest. But entries wait in the store by position, so a new form could keep an earlier release from opening it.
A second entry of the existing kind `copy` needs no format, and an earlier release's audit also takes it for a case.

## Unreadable blocks

Holes are read again for ever, so something must say which are logged. A list of their names has no bound, and a set in memory would repeat them at each start.
The store keeps a count, which falls as holes go. The entry's number of blocks is therefore only a bound.
