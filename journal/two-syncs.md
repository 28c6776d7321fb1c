# Two syncs for a reply

## The problem

Each reply waited for three syncs in a row: the data, the memo and the memo's stamp. The stamp only tells a memo that was put back from a save that
failed. Yet it missed a restore while the clock was up to 12 s behind ([K16](bugs/K16-restores-that-no-time-shows.md)), and one in the second of a stop
([T233](bugs/T233-a-restore-in-the-second-of-the-stop.md)). [Two earlier attempts](leased-stamp.md) to spare its sync were taken out.

## What cannot be had

The last sync has no witness. So two syncs cannot keep all that three did, since each of these pairs leaves the same files:

| Harmless | A restore |
|---|---|
| A save is torn, and the data disk dies | The save is answered, the power fails, and the memo is put back beside a new disk |
| Writes to the memo and the log land late, and the power tears both | Both are written over after a power loss |

The data disk cannot stand in as that witness: a commit has no time, and a carried save does not follow its commit.

## The rules

1. **Each save writes the stamp before its reply, and a thread syncs it** every 50 ms. A save syncs it only after a lull of 250 ms, or if it is that far behind.
2. **The stamp names its own inode,** and gets a new one at a start's first save, at a stop, and a second after each save.
3. **The stamp says whether it trails,** and is made exact again in each lull. Beside one that trails, a memo and a store that were both written over a second
   after the last save are a restore. Two things excuse them: a later note in the store, and an *echo* that has the stamp's line. That file is never synced, so it then shows that the cache was not lost.
4. **A clean stop's proof names the memo's sequence.**
5. **Each save goes to two places, 1 MiB apart, in its one sync.** Otherwise a trailing stamp would let a damaged last save pass for a torn one ([K61](bugs/K61-a-flipped-bit-in-the-memo.md)).
   A save is then 8 KiB. Without room for the twins, the stamp does not trail.

[Q3](bugs/Q3-a-stamp-that-may-be-behind.md) has since replaced rule 3: a stamp that may be behind vouches for nothing. [K16](bugs/K16-restores-that-no-time-shows.md#the-gaps) has the gaps that are left. There is also one new false alarm: both files stall for over a second in a burst,
and the power fails just as that ends. It was not seen in 136 tries with the prototype.

## The options

| | Outcome |
|---|---|
| Three syncs | It keeps the first gap closed. With 100 ms added to the stamp's sync, a reply took 107 ms, and with the prototype 4 to 12 |
| Rule 1 alone | `rsync -rc --inplace` and `dd` after a power loss in the window served old data, 9 times of 9 |
| The prototype: a third file announces each save after a lull, synced beside the commit | It spares that first save's sync, but leaves the gap open for a backup from a lull, which is the usual kind. Once the first save syncs the stamp, the stamp can carry that notice itself |
| The same, with nothing for a write under way | A freeze, a kill and a reboot raised 6 false alarms in 60. The prototype wrote a line before and after each write. The echo is one write, and also makes every kill as exact as before |
| The boot's ID in place of the echo | Not built. It misses a file system that is shut down and mounted again, and a freeze before a reboot |
| The sequence on the proof's first line | Release 0.3.0 could not read that proof, so a `chown` on the way back counted as a restore |
| Twins side by side | One bad stretch takes both |
| A proof for crashes too, in memory and in `data/stopped` after ten idle seconds | It closed most of [K30](bugs/K30-a-chown-after-a-crash.md), which errs on the safe side. But it missed a data file that was put back after a kill, and a restore just after a rest. Left out |
| No stamp: the memo names its own inode | A crash, and a backup of its last busy second that is written over all files, passes for the crash alone |

With the prototype, 2,000 writes took 273 syncs of the stamp in place of 2,012, and one write in flight took 0.7 of the time, in debug builds on a busy machine.

## Traps

- The file is extended by its first write, and not at the start. A start that is refused must leave the proof of a clean stop true.
- The new inode has no name until it is whole, or a live backup would see a file vanish.
- The simulator sees neither the stamp nor the twins, since it has no file times. `Due::saved` is tested by itself.

## What was run

- 324 restores with real tools and 72 harmless touches, after a stop, a kill and a power loss, on ext4 with both sizes of inode and on XFS. No restore was missed.
  Twelve touches raised K30's alarm: a `chown -R`, or a `tar` that puts access times back, after a crash.
- Files of the real 0.3.0 open after a stop, a kill and a power loss, and it opens this release's after each. Two things were missed across releases, both by 0.3.0's rules:
  its own stop in the second of a backup (T233), and a restore in place after this release had lost power in a burst, since 0.3.0 takes a trailing stamp for exact.
- 180 power losses and freezes under load, on ext4 and XFS, raised no false alarm.
