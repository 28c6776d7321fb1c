# R13: the oracle has nine bugs, excuses that hide about 40 failures in 5,000 restores, and blind spots

Status: fixed
Found by: the review of fd06d48.

## How it showed

Ten of the 23 open grave stories were the oracle's own mistakes. With three of its excuses switched off, 41 of 5,000 schedules with restores failed. It checked neither the size of a loss nor a partial copy's contents.

## Cause

Excuses had been widened until the schedules passed, and failures that need two restores are too rare in random schedules to judge a fix by.

## Fix

`twinvol-sim vary` plays the neighbours of stories. The oracle's mistakes are corrected, and it has three new checks:

- No more blocks are missing than the reported losses allow for. Before, any loss excused every write.
- A partial copy or a replica never gives the common version's data where its side wrote.
- Both nodes report a loss, or neither.

`oracle/excuses.rs` gives the two runs for each excuse that could hide a lost write or a wrong answer. Three excuses only let a node refuse (14 to 16). They have no such argument, and say so.
These are gone: a copy of writes in flight on one node, a reader that sees a write in doubt go, `unprovable`, a copy with holes on one disk only, and a short history with no restore.
The release of a copy that nobody asked for excuses only what that copy held, if both disks had it and none has been replaced since. Otherwise it still excuses every earlier write outside the volume.

## Tests

Each mistake has its story. With the conditions on a loss's size taken out of the product, the size check fails 19 of 3,000 neighbours. Without R10, the check of partial copies fails 63 of 64 seeds of its story.

`vary` was run four times on the stories that have no known failure, as fixes came in. It had 6 grave failures in 40,000, 19 in 80,000, 21 in 100,000 and then 3 in 60,000.
About 25 were shrunk and read, one or more of each kind. Those of the product are in L23, L24, L25 and R10, but for one: a restored replica made a lost copy whole, and the peer did not fetch the rest until the next meeting.
The nodes now meet again at once (`a-restored-replica-fills-a-lost-copy`, which still shows the known false divergence after two restores). The others were the oracle's. Not every failure of the first three runs was read or replayed, so a longer run may well find more.

## Cost

None to the product, but for that second meeting.

## Changed tests

The nine corrections: swapped names are a sound pair; a `joining` node has no volume; a disk on which no node has committed has no note; an empty disk forgets what an earlier peer read; a merging volume keeps only what it is known to have;
a replica need not show what is in a copy of writes in flight; a false divergence may end with no copy; zeros in both versions need no mark; and a node learns nothing from a link whose peer has since accepted a loss.

These also let more pass. Each has a story, in which the pair did all that it could:

- A restored disk's note counts only once a node has read it and saved its memo (`a-note-that-*`, `a-backup-from-before-the-first-note`).
- An `accept` of a reported loss covers, for a memo that is restored later, every acknowledged write that neither disk has, or that only a disk which has just been put back has (`a-restored-memo-*`). That is wider than the product, which matches names.
- A node that has been current after a restore or a loss need not serve what is in neither volume. The audit still looks for it on the disks (`a-merge-with-*`, `a-merge-goes-on-*`).
- A disk that was never filled gives up its writes through the peer at an `accept` (`a-disk-that-was-never-filled-*`).

An independent check found several rules wider than their arguments, and they have not been narrowed: `accepted_at` counts an `accept` when it is sent, `has_read_doubt` is never cleared, and any loss excuses the holes of a copy of writes in flight. The oracle does not check a loss's time.

The known `no-space-without-cause` stopped showing after a change of timing, and was replaced by a neighbour that shows it.
