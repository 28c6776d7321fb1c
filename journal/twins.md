# Format 8: all metadata twice

## The problem

Neighbouring sectors fail together. In format 7 each frame and each cell had one block of parity, right beside it, and the two superblocks were
neighbours too. So 8 KiB of damage stopped the start or failed the disk, and in a cut that cost every lone sale
([K20](bugs/K20-two-bad-blocks-close-together.md)). The aim: one bad stretch of up to 1 MiB costs at most the data blocks in it.

## The last commit

This is the hard part. A commit is one contiguous write, so one stretch can take all of it. A start must then still know which blocks it wrote,
or it would serve their older data. So before the reply, its records must be in a second place.

| Option | Bytes for a commit | Operations | What it leaves open |
|---|---|---|---|
| Journal the log in each lull | About 20 a write | None in a burst | The last 64 MiB of log, whenever the damage is found after a crash under load |
| Repeat the records in a commit 1 MiB later | The same | None | The last MiB, which is what matters |
| Two lanes far apart, each head repeating the one before | The same | None, but no write is sequential | The last commit |
| Lanes, and the memo carries the last records | Up to 8 KiB on the memo's disk | None | Large commits, a late memo, and `trailing_memo` |
| Pad each commit, and repeat its head 1 MiB on | 1 MiB | None | Nothing, at 100 times the bytes |
| A second write that nothing waits for | 4 KiB | One more | A power loss within that write. And a start could not tell from a missing copy that there is no commit |
| **A second write beside the first, which the reply waits for** | 4 KiB, and any further frame | One more, not in series | Nothing |

Only the last was built. That copy is the *echo*, in a ring of 3 MiB that is written with zeros once. It has a second use: if all of the ring can be
read and has no echo for the log's end, no durable commit lies there, whatever cannot be read of the log. Format 7 had to ask the memo, or refuse.

The journal is written when a quarter of the ring is in use, and a commit waits rather than overwrite an echo that the journal lacks.
If the journal finds no room, which takes a file system that refuses reserved space, commits go on and the oldest echoes are lost.
A start journals what it keeps, since a commit that was never answered may have no echo.

At first the ring took one write at a time, like every file but the log. A sale then waited behind the third superblock, and a simulated bound of 8 ms caught it.

### What it costs

Median (worst) of three alternating runs of `twinvol-bench --fresh write-path --cases one,even,saturated --turns 1`, on an idle 32-core virtual machine. Both nodes and
memos share its one disk, on which a bare durable write took 104 to 183 µs. Each figure is a burst of about a second, so the sweep, which now writes the map twice, is not in them. The ring had 4 MiB.

| | Format 7 | Format 8 |
|---|---|---|
| One write in flight, p50, µs | 997 (1,208) | 1,087 (1,099) |
| through the follower | 1,037 (1,102) | 1,093 (1,159) |
| separated | 499 (534) | 540 (557) |
| 15,000/s, p50 | 2,902 (2,975) | 3,109 (3,560) |
| p99 | 4,892 (4,954) | 5,017 (6,054) |
| 4 x 32, thousands a second | 38.0 (36.9) | 34.1 (33.1) |
| with b in memory | 47.7 (47.2) | 46.8 (46.5) |
| Flushes of both nodes for a lone write | 4.1 | 4.6 |

So it costs 5 to 10%. The kernel merges most of the two flushes. Not tried: one thread or one ring that submits both writes, which would save a wake-up, and a disk whose flush is slow.

## The rest

| Option | Why not, or why |
|---|---|
| A second cell for each segment, in the same file | The allocator must keep the two 1 MiB apart, also on a full disk. It does nothing for the checkpoints |
| Parity across distant cells | Each visit would read and rewrite other cells |
| The twin at a fixed offset of the same file | The files grow, so they would be terabytes long, and most tools would copy that badly |
| **A twin file, with the same blocks at the same offsets** | One place fans each operation out. No record, page or frame changes |

A disk that refuses to write over its bad sectors still fails.

A twin is read only when its main file has failed, and by the daily scrub. Which sectors a file gets is the file system's choice. The files are reserved
in steps of a MiB or more, so a block and its twin lie at least that far apart as a rule ([U51](bugs/U51-a-block-lies-beside-its-twin.md)), and one that does not is moved ([U52](bugs/U52-one-stretch-over-two-files.md)).

The twins double the map, which is 0.1% to 0.3% of the data, and what the sweep writes of it. To keep a new node within 32 MiB, the shortest journal
that is worth a dump went from 2 MiB to 512 KiB.

## Converting

Format 8 is format 7 and four more files. So the conversion only adds, runs beside the sales, and has one moment that counts: the superblocks that name
its last dump say 8. A crash before that starts it again. It reserves first, and only if twice that space is free, since a disk that is full even for a
moment drops backups. Then it has the sweep rewrite one cell at a time. Copying the file would have raced with the sweep, which reuses cells.

A store is made in format 7, because it may be about to join a node of 0.3.0, which its operator may want to go back to. It converts at its first meeting with a
peer that reads 8, in a moment. So a new pair is protected from then on, and every simulated schedule converts. A node that has never met such a peer is not protected.

A store of format 8 without one of its twin files is a store of format 7, and converts again. That covers a script that copies the six files it knows.
The third superblock counts only if both others are damaged, and a start in format 7 empties the twins, so a restore of format 7 over newer twins is harmless.
One of format 8 was not, until twins of another time counted as missing ([U50](bugs/U50-a-restore-beside-later-twins-loses-blocks.md)).

## Parity over the data

With `trailing_memo` nothing names the last commit, so one flipped bit in its data passed for a torn write (T106). The echo has made the head's parity
block redundant, so it now covers the data too in that mode. That takes no byte and no flag: a start tries it when one block fails its checksum, and the checksum
says whether it has worked. It costs one pass of XOR over the data, which was not timed. A stretch of wrong bytes over the last commit still passes for a
torn write there. Only a second sync in series could tell the two apart.

## What the format leaves room for

- **A log that is written ahead and kept.** A head has its position, which never wraps, the hash of the commit before, and its boot. So a stale one in a reused
  zone is harmless already, and no zone needs zeros. In format 8 each start also voids all heads of earlier boots beyond the log's end.
- **A base version from before a cut, and deposits for a resync,** need new kinds of change at most. Those are added at the end of their enums, and an echo is opaque.
- A later format can take the same path: prepare what the old one ignores, and then change the number. Flags for features were left out, since that number does their job.

## What the tests found

- The simulator: an error on one file was held back until the twin's operation had ended, so a node failed after its disk was sound again. Such an error now counts at once.
- Real daemons: the ring of a store that was copied with holes was not reserved again.
- Wrong guess: that the start could journal in the same rewrite of the superblocks. If it had read the third copy, one revision behind, it would have written
  over a frame that the others name. That was seen before any test.
