# N147: The holders that only an old disk knows are forgotten

Status: fixed
Found by: a review of what [N142](N142-an-old-disks-note-is-dropped.md) had left.

## How it shows

A client holds an exclusive volume, and its server is rebuilt. Another client writes. The old disk then goes back in, and the first client may still open the volume with its stale cache.

## Cause

Where a note is joined to a memo, `Hold::keep_fences_of` took over only the fenced clients.

## Fix

Where a note is joined to a memo, each client that only the note remembers is fenced. Nothing has followed its cache meanwhile, so nothing shows that it is still good.
A client that the memo knows too keeps what the memo says, unless the note has fenced it. So does one that is connected.

## Tests

`a_holder_that_only_the_old_disk_knows_does_not_come_back_with_its_stale_cache`, with real processes, fails without the fix.

## Cost

The note is old, so this also fences a client that has since left cleanly, or whose volume nobody has written, and over TCP a new mount at its address. `status` shows them, and `hold --unfence` lets them in.
They count towards the 200 clients that a node remembers. A disk that is joined for another reason does the same, such as a backup that has run elsewhere.

## What it cannot do

Until the old disk is back, the rebuilt server lets that client in, and from then on knows it as a holder of its own.
Take a server that is cut off, takes a holder, and loses both disks, and one that loses them before any client came. The disks that are left are the same, and so is the opening that follows. In the second run it is a new mount, which must be let in.
For a server that was linked there is no such argument, and that is the open bug [N159](N159-a-rebuilt-server-lets-its-old-holder-in.md). Unmount or restart a server's clients when you rebuild it.
