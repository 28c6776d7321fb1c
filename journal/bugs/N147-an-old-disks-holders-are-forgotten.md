# N147: The holders that only an old disk knows are forgotten

Status: open
Found by: a review of what [N142](N142-an-old-disks-note-is-dropped.md) had left.

## How it shows

A client holds an exclusive volume, and its server is rebuilt. Another client writes. The old disk then goes back in, and the first client may still open the volume with its stale cache.

## Cause

Where a note is joined to a memo, `Hold::keep_fences_of` takes over only the fenced clients.

## Why it is open

Each holder that the memo does not know could be fenced. But the note is old, so that would also fence clients that have since left cleanly, and over TCP a new mount at their address. It could also fill the list of clients, which keeps new ones out. This was considered, and not tried.
Nor would it close the gap, since the rebuilt server lets that client in until the old disk is back.

## Tests

`a_holder_that_only_the_old_disk_knows_does_not_come_back_with_its_stale_cache`, with real processes, is expected to fail.
