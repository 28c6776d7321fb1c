# The layout of the crates

## The problem

The write path, the store, the stall at a cut and the depot's service would all have edited the same files. At 74529b7, `Versions` had 381 methods in 16 files, 11 of them in one import circle. One connected write ran 693 functions in 117 files. There were 17 circles in all.
Of 212 recorded bugs in the product, an earlier fix had caused 34 and left 36 unfinished (model-labelled).

## The choice

Crates where the compiler should keep the order, and folders elsewhere. `twinvol` became `host`, `admin`, `daemon` and the command line. Only `diff` pointed against that order, by taking the daemon's handle; it now takes a trait.
The incidents stay a test of the package `twinvol`, although their files are in `testing/`, since cargo builds a binary only for its own package's tests.

| Word | It meant | Now |
|---|---|---|
| stamp | A write's place in its generation; the memo's last write; the file beside the memo; a test's mark in its data | *write number*, *watermark*, *stamp*, *tag* |
| ticket | A commit of the store; an NBD request's header; a place in the machine's budget; a drill's sale | *ticket*, `ReplyTo`, *place*, *sale* |
| snapshot | The whole contents in a checkpoint | *dump* |

The file kept "stamp" because its name is on users' disks. The other way round would have renamed less.

## The check

`scripts/traces` hashes the simulator's traces for 20 seeds of each of six kinds. All 120 were the same before and after the move, but for the renamed setting in their first line.

## What it cost

`twinvol-bench write-path --turns 3 --cases database,one,even`, alternately, on a quiet 32-core AMD EPYC virtual machine with both nodes on its one disk. 218fb709 has the move, the seams, list W and the smaller sets. Median (worst) of three:

| | 74529b7 | 218fb709 |
|---|---|---|
| One in flight, connected, p50 over the bare disk's | 11.4 (11.4) | 10.6 (13.6) |
| through the follower | 11.3 (12.8) | 12.2 (13.1) |
| separated | 7.6 (8.6) | 7.5 (7.6) |
| A database's traffic, p99 of pages, connected, ms | 11 (79) | 25 (32) |
| in a resync | 19 (34) | 21 (26) |
| Cores at an even 15,000/s | 3.0 (3.0) | 3.1 (3.1) |
| An idle node, MiB | 18.9 (21.1) | 21.8 (22.1) |

Only the last two differ by more than the runs do. This traffic does not bring on the backlog, with a p99 of 750 to 1,400 ms, that another database's traffic gave at 74529b7.
