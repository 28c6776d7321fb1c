# Importing an image

## The problem

An image could be restored only by writing over the volume with `qemu-img`. That kept no copy and left no entry in the audit log. If it was interrupted, half an image passed for the volume. A second pass wrote everything again.

## Options

| | For | Against |
|---|---|---|
| Write through the volume, behind a mark that says "half imported" (not built) | Both disks work at once | Every opening, backup, snapshot and takeover on both nodes must heed the mark. A pipe turns out to be short only at its end, and must then be undone |
| **Fill a branch, and switch to it** | Nothing changes until one commit. No new state crosses the link | The other node begins only afterwards. An interrupted import begins afresh |
| Fill a branch on both nodes (built later; see below) | Both of those advantages | The two branches must be proved equal after each cut, which is a second kind of feed |

The switch counts as one write, made alone. So marks, verdicts and losses need no new rule, and an import in a cut can only diverge.

## Its rate, at first

`scripts/time-import target/release/twinvol 3`, three runs on an idle 32-core EPYC, in MiB/s. Both nodes share one disk. The host disturbed the first run.

| | Until the first node has read it | Until both have it |
|---|---|---|
| `dd`, direct | 1,105, 1,886, 2,110 | |
| Into a blank volume | 709, 1,740, 1,540 | 316, 577, 573 |
| Over another image, which is kept | 401, 1,130, 1,020 | 205, 456, 428 |
| Again, unchanged | 546, 2,150, 1,950 | 538, 2,103, 1,903 |

The aim was 0.8 of the disk. Into a blank volume, the first node reaches 0.64, 0.92 and 0.73, and sales can begin then. That leaves out its last 32 MiB and the switch.
The whole command reaches 0.3, and so misses the aim. The two nodes work one after the other, which alone caps it at 0.5, and the resync runs at about 900 MiB/s.
On a busy machine the first node also wrote 1.7 bytes for each imported one; fresh zones are zeroed first, but the shares were not isolated.

## Both disks at once, and each block once

- **The advance.** The peer is sent what fits in a window, and the resync brings the rest, so the import never waits for the link. No two branches are proved equal: a block that was sent never changes, and the peer uses them only if the feed starts from exactly the imported version.
- **Deposits.** Long stretches go past the log, on both nodes, as in a long resync.

`scripts/time-import target/release/twinvol 2`, alternately on an idle 32-core EPYC, in MiB/s until both have it. Both nodes share one disk, on which `dd` wrote 941 to 2,103. A resync limit of 100 GiB/s turns the advance off.

| | Into a blank volume | Its first node | Over another image |
|---|---|---|---|
| Neither | 608, 577, 487 | 1,840, 1,540, 1,540 | Not run |
| The advance alone | 254, 342, 381 | 723, 1,020, 1,130 | 193, 245, 204 |
| **Both** | 637, 487, 593 | 1,430, 1,230, 1,430 | 548, 552, 535 |

The advance alone was a loss there, against my guess. Both together gain nothing into a blank volume: 0.30 to 0.41 of `dd`, where one shared disk allows 0.5. Deposits alone, and a fast disk for each node, were not measured. **So the aim is still missed on fast disks.**

The gain is where the source and the link are the slow parts. 400 MiB from a pipe of 50 MiB/s, over a link of 600 Mbit/s, in memory and on a busy machine, took 14.3, 14.5 and 14.8 s without the advance, and 9.1, 8.7 and 8.6 s with it. That is 0.55 and 0.92 of the source's rate.

## What limits it

From a paced pipe, 1 GiB was on both nodes at these shares of the pipe's rate. The nodes were in memory, on a machine with twice as much work as cores.

| 100 MiB/s | 200 MiB/s | 400 MiB/s | 400, beside a build |
|---|---|---|---|
| 0.94, 0.95, 0.95 | 0.90, 0.90, 0.89 | 0.65, 0.68, 0.66 | 0.24, 0.33, 0.39 |

The first node writes 1.01 bytes for each imported one, and the second 1.0 to 1.4. Each event loop spends 0.6 to 0.9 s on a GiB, which caps an import at 1.1 to 1.7 GiB/s.

[Three guesses](../experiments/import-limits.patch) at the rest were tried with 3 GiB, the importing node in memory, and the other on a disk that `dd` wrote at 940 to 1,500 MiB/s:

| As it is | No advance | The import waits for the window | Syncs of 128 MiB | Those two, and a window of 128 MiB |
|---|---|---|---|---|
| 383 MiB/s | 425 | 677 | 623 | 658 |

Those are single runs on a disturbed host; a mistake in the script spoilt the repeats. With the nodes' places swapped, it was 435 as it is. None nears 0.8, and none was kept. Waiting would make a restore as slow as the link before sales can begin, and rarer syncs would make a client's commit wait for all that is cached.

## Choices

- **A short image.** A raw image does not say how long it is. Accepting every short one would pass a broken pipe for a restore. So it needs a file system or a table that fits in it, or `--size`. A device used to pass by itself, but a loop device on a broken download is as short as its file.
- **Which old volume is needless.** "Any that is an untouched import" would drop Monday's image for Tuesday's. So the source must be the same too: its path, and the file system's or table's id. A pipe or device without an id always leaves a copy.
- **Devices are read directly.** A mounted file system writes past the device's cache, so a second pass could read the first one's blocks.
- **The peer keeps its own old volume as the copy.** At first it dropped that at its switch, and fetched it again: 1 GiB more for each that differed.

The simulator's oracle knows nothing of imports. They are tested on bare nodes: with a crash or a power loss after each turn, and by random schedules of their own against an exact model, which also have `settle`. Those catch the four planted bugs of the advance and the deposits; one needed a test of its own.

2,000 of those schedules passed. So did 72 imports by real daemons, with a power loss of one node or both at a random moment: 17 left the old volume, and 55 the new.
