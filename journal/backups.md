# Backups: whose, and of which moment

## The problem

Three ways to a wrong backup exited 0: [W4](bugs/W04-a-standbys-export-replaces-a-newer-image.md), [W5](bugs/W05-torn-backups.md) and [W6](bugs/W06-export-to-a-pipe.md). The options below were weighed by counterexample.

## Whose backups go on in a cut

Neither node can know what the other has written. But the two can agree beforehand on one whose backups go on, and then none replaces a newer one.

| Option | Verdict |
|---|---|
| Neither | The seller's sales are on one disk just then, so its backup matters most |
| Each that holds the volume now | A standby that takes over wrongly replaces the seller's image |
| Each that has written alone | The same, and an idle holder is refused |
| Keep the history in an attribute of the image, and compare | Exact for one file, but a pipe has no attributes, and many file servers drop them |
| The last to hold or write while mirroring, whenever it has the volume open | Built first. An independent check broke it three ways: a holder that was paused through a takeover, one that left and opened again, and a shared volume whose last writes had come by a resync |
| The one that has held it, and has run, since before the cut. For a shared volume, the last writer, once it writes again | Built second. It needs no message. But the follower may lack the last writes, so with two writers each took its own for the last, in 2 of 12 cuts |
| The leader | It need not be the seller |
| **The same, but only once the peer has answered an ask for the *baton*** | Chosen. It needs no clock and nothing on disk. It costs one round trip when the writer changes, which no write waits for, and at most 20 a second for each of two writers |

A holder that lets go in a cut is refused, since that is what a planned move looks like. So is one that was down, since that is what a failover looks like.
A stopped node is refused for both reasons. Sparing one that held the volume at a clean stop would spare exactly the node that has just handed over.

A linked node without the baton asks its peer once for each backup. It used to rely on its lease, but a node that leads a resync has none, and gave backups until it noticed the cut.

## A survivor needs an operator's word

Two runs are the same to the standby `b`:

1. The link falls silent, because `a` has burnt. `b` takes over, and is the only node for a month.
2. The link falls silent, because it is cut. `a` sells and is backed up. `b` takes over.

`b` must give backups in the first, and must not in the second. So somebody has to tell it which, and `accept --backups` does only that.
A plain `accept`, and a takeover that was accepted or forced, used to count as that word, though their prompts never asked for it. A fence counted too. But it shows only that `a` gives no *more* backups: its last may have the only copy of what it sold in the cut.

## `NAME@now` and several connections

`nbdcopy` opens four connections if the export allows that, and NBD has nothing that ties them together.

| Option | Verdict |
|---|---|
| One instant for all who are connected | A forgotten connection makes every later backup old |
| One for each process or address | The same behind one address, or in one backup server |
| **One for each connection, without `CAN_MULTI_CONN`** | Chosen |

One connection costs nothing here. For 1 GiB holding 512 MiB, in memory, with a development build on an overloaded machine, the medians (and the worst) of three were 0.58 s (0.79) for `nbdcopy` from `NAME@now`, and 0.62 (0.84) from `NAME.ro`. `export` took 0.93 (1.45) to a file, and 1.16 (1.19) to a pipe.

An instant that is given up fails its reads, and keeps its connection. Closing that would invite a reconnect, to another moment. A client that reconnects by itself after a restart cannot be told from a new one.

An export used to end by itself, and a connection need not. So an instant now gives way to a fetch too, but only if that would make it fit. Otherwise a diverged node with no room for a replica could never finish a backup.

## The exact rules, as of 829a8b69

`--backing` names the older backup, relative to the new one's directory. The default is the newest
of `mon.qcow2`, `mon.img` and `mon.raw` there. If none is, not even compressed, it is the first, but
`export` fails if other backups are there. If the file is not at hand, its name
must show its format: `.img` or `.raw` for a raw backup, and `.qcow2` for any other.
`qemu-img rebase -u` changes it afterwards.

`qemu-img commit tue.qcow2` folds Tuesday into the full image instead, and `qemu-img rebase` folds an
increment into a later one. The chain goes on after either, from the snapshot that it now restores to. While it has a
file that QEMU has written to, or that was copied with its extended attributes, `--since` reads the whole snapshot to
check it. It cannot check compressed clusters, and misses a change to an older raw base that has no such attribute, as
after a pipe. Above 7 TiB, these need QEMU 5.2 or later.

`depot@now` is read from its start, on one connection: a request may begin only where an earlier read or
block status on that connection has been. `nbdcopy`, `qemu-img` and `nbdinfo` do that. Any other request fails
with EPERM, and so does each after it, so a tool that reconnects and reads on fails. A connection that begins
at the start is a new backup. The last block is always shown as data, and as dirty, so a tool that starts again
with its old map of holes fails too.

To read in any order, to resume, to mount, or to use `nbdfuse` or an nbdkit filter such as `partition`, take a snapshot and open
the `uri` that `twinvol snapshots --json` gives. That is `depot@NAME`. If this node, or the one that took it, has had that name
among its last 512, it is `depot@copy-ID`, and `depot@NAME` is then read from its start too.

The export of a stopped node ends if its daemon starts. One with `--salvage` or `--zero-unreadable` goes on if the
store is too damaged to start, and the node can start with an empty data directory meanwhile.

## Read from its start

0.3.0 guessed when a backup had reconnected, from processes, addresses, clocks and a file of notes. Each fix left or caused another bug: K35, T201, T202, T243, T244, T246 and T249.

| Option | Outcome |
|---|---|
| Go on guessing | With ten chains of stock tools through a relay that forks, 11 of 40 runs with a broken connection were torn, and exited 0 |
| Remove `NAME@now` | Exact, but it stops every nightly `nbdcopy` |
| A request may begin only where its connection has been | None of 40 torn. Without a break, 27 of 30 are whole, and nbdkit's `partition` filter is refused |

The last was taken, and a second run of those tools gave the same counts. It keeps one number for each connection, and removed 275 lines for 99. A request at offset 0 is answered before any later one, or a tool could have only that one left to repeat.
A snapshot's name can also come to mean another moment, so the store keeps the last 512 names, and one that is used again falls under the same rule. Its `uri` then goes by its id.

A review found two gaps. One stays: a tool that reconnects before its first read is answered may keep the old connection's map. If all its data then lies in one run from the start, and it asks for no further map,
it misses what was written into the hole after that. To the node it is a new reader of the volume's start. The other was that only the node which took a snapshot was asked about its name, though a new disk or 0.3.0 knows of none. The serving node now looks at its own names too.
