# Q261: A tool that reads `NAME@now` again, and keeps its first answers, mixes two moments

Status: open; no fix is possible while `NAME@now` exists
Found by: a review of the limits in the guarantees.

## How it showed

A reader gets block 0, and loses its connection. It asks a new one for the whole volume, but keeps the block that it has. Every request succeeds.
It takes a reader that is written to do so. No stock tool is known to, since [U111](U111-a-backup-finishes-with-an-old-map-of-holes.md).

## Cause

The second connection sends just what a new backup sends, and NBD has nothing that ties it to the first.

## Two runs

In both, a connection reads block 0 and breaks, a sale follows, and a second connection reads all of the volume.

1. The first backup was aborted, and the second is a new one. It must succeed, and have the sale.
2. One tool made both connections, and keeps its block 0. It must fail, or lack the sale.

The node gets the same bytes at the same times, and may get them from the same process, such as a relay or a backup server. Any answer is wrong for one of them.
To refuse a number of openings only moves the second connection back in both runs.

## What was tried

Nothing new was built. Each option was weighed against the test below and the earlier measurements.

| Option | Outcome |
|---|---|
| Refuse the opening after a broken one | 0.3.0 did that. [11 of 40 runs were still torn](../backups.md#read-from-its-start), and sound backups failed. It cannot see a reconnection to the other node |
| Keep the moment for the next opening | A new backup after an aborted one then lacks acknowledged sales, with exit 0. That is likelier than this bug. The moment does not outlast a restart either |
| A name for each opening | A tool reconnects by the name that it was given, so `NAME@now` would have to go, and each nightly `nbdcopy` with it. A snapshot's `uri` is such a name already |

## Test

`a_tool_that_reads_all_again_and_keeps_its_first_answers_gets_one_moment` is expected to fail.
