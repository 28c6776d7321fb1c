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
