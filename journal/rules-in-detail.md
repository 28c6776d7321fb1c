# The rules in detail, and why each limit is unavoidable

The guarantees had grown to 9,700 words, since each fix added its mechanism and its thresholds, and no auditor could use them. They were cut to
[a summary](../docs/guarantees.md) and [one list of promises](../testing/promises.md). This is their text as of 310ae4ea, kept for the thresholds, and for
[the two runs](#limits-that-no-two-nodes-can-avoid) that show each limit to be unavoidable. It is not kept up to date.

## Four rules

A node holds its *volume*, which is what its clients see. While the two volumes differ, it also holds a *replica* of the other
node's. A *copy* is a read-only version that was set aside.

1. What a node fetches from its peer goes into the replica, and never into the volume.
2. A volume changes only by its own clients' writes, or by a *switch*, in which another version becomes the volume in one step.
   A switch is never undone.
3. A volume never has holes, unless neither disk can read a block. A node can read all of it without its peer.
4. A version that is left becomes a copy, unless the node itself can prove that the new version has every write in it.
   It does not take its peer's word for that. Only an operator's `release` removes a copy.

## The five promises

**1. While connected, a write is acknowledged only once it is on both nodes' disks**, with or
without FUA. Both nodes apply all writes in one order, and a read on either returns the latest
acknowledged write to that block through either node, or a newer one that is durable on both.

- A write is atomic for each 4 KiB block. Trim reads back as zeros. A long trim is done in pieces, and answered after the last. So is a write of over 1 MiB, within 10 s of a short one. If that one is mirrored, so are all. A `resolve` waits for those that have begun on the loser.
- A trim writes only the blocks that hold data. Where it finds a hole, nothing counts as changed, and a write of the other side stands. A hole may count if the trim is sent again after a cut, goes through the peer, or meets a write in flight. Write-zeroes writes its whole range.
- Write-zeroes with `NO_HOLE` takes the space and the time of data, or fails with ENOSPC: at once, if this node's disk cannot hold it. That lasts until those blocks are trimmed, or plain zeros are written there.
  As for any data, to overwrite it needs the write's size free for a moment, and for longer while a copy or a backup keeps the old blocks.
- New writes are also on both disks while the pair is `resyncing` or `diverged`. Older ones may still be on one disk only, in the volume or in a copy, and `status` says how many.
- Both nodes stop saying `connected` before either acknowledges a write alone. For that, each holds a *lease* from the other, which lasts for the link timeout (0.7 s, and 5 s at most) and is renewed with each heartbeat.
  A node writes alone only once the lease that it granted has run out or been given back. That adds nothing to the wait at a silent cut, or when the peer stops cleanly. When the peer is killed or the link is reset, writes wait for up to that long.
  So [the only writer](#the-only-writer) grants no more than its patience, 30 ms. Its peer asks whenever a read or `status` needs a lease, which costs a round trip.
- A node whose lease has run out says `separated`, even if it still has the link. Its reads wait until the peer has answered or the link is lost. `status` waits too, for up to the link timeout, so that a hiccup does not show.
  This assumes that the two clocks run at the same rate, within a tenth. A node that starts waits out a lease too, so after lowering `link_timeout`, leave it stopped for 5 s.

**2. While separated, a write is acknowledged once it is on the local disk and marked**, and a read
returns that node's latest acknowledged write. This holds wherever the cut falls, even in the middle of a resync.

- A write that is in flight at a cut is applied again before its reply, but takes effect once: where the volume has its first try, the second leaves whatever has been written over that.
  To mirror it, the node must then read those newer blocks. If neither disk can, or more than 32 MiB have been written into one piece of a trim, it fails with EIO.
- A write that failed, or was never answered, may or may not have taken effect.
- A write that was acknowledged alone is on one disk until the other node has fetched it. If that disk is destroyed or restored
  from a backup first, the write goes with it, and both nodes report the loss. It comes back if that disk does, or a backup that has it.

**3. If only one side wrote, the other is brought level automatically**, with no acknowledged write
lost. Only the blocks that changed, and those in flight, are sent. After a crash or another cut, the resync goes on where it stopped.

**4. If both sides wrote, neither volume is overwritten** until an operator runs `resolve`. Both stay writable, and each node
fetches the other's version. The loser's whole volume is then kept as a copy on both nodes, with a map of the blocks that it wrote.
After a `promote` or a restore nothing shows who wrote a block, so maps and counts have the blocks in which the two versions differ.

- Once `status` shows nothing on one disk only, either disk can die without costing a write. The survivor lists the
  other's version as a copy, and `promote` makes that the volume. If a disk dies sooner, the copy is marked as partial, and has what had arrived.
  A block that never arrived cannot be read in it. One that was written twice may have the earlier of those writes.
- `resolve` waits until both versions are whole on both nodes, and then moves no data. If the link fails in the middle, the loser
  has either switched or not. If it has, the winner learns of that when they next meet.
- With `--merge`, both sides' blocks stay, and a copy is made if some overlap. Writes that were only in flight at the cut give way, into a copy of writes in flight. A merge is refused if one disk is a restored
  backup or one volume a promoted copy, because nothing then shows which side wrote which block.
- A volume may opt in to merging by itself when nothing overlaps. That is never the default. It is for servers that each keep to a
  partition of their own, since twinvol compares blocks and cannot tell whether they belong to one file system.
- A copy that is made while the pair is still diverged, as by `promote`, is fetched by the other node as soon as its replica is whole, if it fits beside the `reserve`. Until then `status` counts it as on one disk.
  If that node's replica of the old volume was not whole, it is kept too, as a partial copy.
- A `release` that fails half way is finished when the nodes next meet. No backup that lists one of the last 256 released copies brings it back.
  Nor does a backup from the divergence itself, if the copy was whole and the other node's data disk has seen the release.
- A `resolve` that is still waiting can be withdrawn.

**5. A node that restarts while separated says so, and mirrors nothing until the nodes have compared their histories.** Any node
that starts, or wakes from a pause, holds its clients' requests for up to 2 s while it looks for its
peer. If it finds the peer, it answers with the newest data. If not, it serves what it has, as `separated`.
That is so whether or not it had a link when the pause began. Only a node that has written alone since it last had a link goes straight on after a pause, since its peer cannot have a newer version of its volume.

A suspend of the machine is such a pause. A hypervisor that stops all of a guest's clocks leaves it no sign of one, and the guest then sees a cut that begins as it wakes.

## The only writer

A node's lone writes make no divergence while its peer writes nothing. So such a node waits only briefly, and then goes on alone as in any cut.

| Fault | A write waits | Setting |
|---|---|---|
| A cut, either way or both, or a killed peer | Under 50 ms | `patience`, 30 ms |
| Flaps, lost packets, or a link that has become too narrow | Under 100 ms. Before Linux 6.15, lost packets cost 200 ms now and then | |
| A peer that is frozen, or whose disk hangs or limps | About 300 ms | `peer_patience`, 250 ms |
| Its own disk hangs, while the pair is level and its memo works | About 1 s. It then writes through its peer | 2.5 times that |

A slow disk adds its own commits to each. The peer gets longer than the link, since a machine that is merely busy stands still for longer than any sound link does. TCP tells the two apart.
Each limit grows by four round trips, and for some seconds after this node's own disk or process has been late.

- **Who counts.** The only holder of an exclusive volume, from 0.7 s after it opened that. On a shared volume, the node whose clients wrote last, once the other's have not for 2 s. In a diverged pair, both.
  No node does while it is behind, is deciding, or has used half of its `reserve`. With `patience = "0s"`, none ever does. Any other node waits 0.7 s at a cut, so that a shorter one is no divergence.
- **A queue that moves is no fault.** It must move at seven eighths of the rate at which the clients have just been writing, but no faster than the pair has been seen to mirror, or than 64 MiB/s. Below 4 MiB/s it is a fault as soon as one write has waited too long.
- **The nodes meet again at once.** Meanwhile the peer holds its requests for up to 0.7 s, so that a hiccup gives it neither old reads nor a divergence.
- **After two tries that fail at once,** the node keeps the link, but tries to mirror only every 1.4 s. A try that lasts 0.3 s is followed by the next at once. The peer reads through the node meanwhile, and a write there starts a try.
  Health says `PEER_SLOW` from the third, unless they were cuts, until there has been none for 10 s. A peer that stalls whenever a try begins gets 3 s for the 17th, the 33rd, the 65th and so on, so that the pair can get level.
- **A sound link or disk that is late by more than these limits is left too,** as one whose delay leaps from 6 ms to 60, or a disk that takes 60 ms for each operation. Raise the settings for those.
- **The price.** A fault that sales would have sat out now puts them on one disk, until the resync that follows. On a link that loses several packets in a hundred, that is most of them. Each try also takes up to three of the 4,096 generations that a node remembers, and two entries of each audit log.

## A slow link or peer

This holds for every node, also while both write. No request waits long for a peer that is slow but never silent. The node gives up on the peer, which is the same as a cut, in two cases.

- One request has waited for the peer for 6.4 s, which is `disk_timeout` and two link timeouts. The only holder of an exclusive volume waits 3.5 s. One large request gets up to 3 s more.
- The waits of its writes add up to that much more than a fair peer would cause. A fair peer adds to a write 20 ms, or 40 ms on the node that follows, and ten times what a commit takes on this node.
  On a link that is measured to carry less than 400 kB/s, it adds only twice that commit. The node measures that only while its writes are held up, by offering one direction of the link several times their load for a second or two, twice in a row. So it does not matter which message a link delays, and distance, load and slow disks do not count as narrowness.
  For a second after the link has stalled, as it does for a lost packet, no write is allowed more than it took. So the quick writes do not pay for the stalls. A stall is a wait of 150 ms for the peer's word that bytes have arrived, which does not depend on its disk.

In both cases a second is left out of the count for each 4 MiB that the link carries meanwhile; it excuses no wait that comes afterwards. What comes in counts for nothing on a narrow link, and for a second at most if the peer takes over 3 s to say that it has what the node sent. So a long queue that moves at that speed is no fault, whoever's it is, and however long its last request waits. Two exceptions are [open bugs](../docs/known-issues.md).
Distance is judged like any other delay: a steady writer leaves a link whose round trip exceeds the fair delay.

Health does not wait for the node to give up. A second is bad if the writes wait for a third of it longer than a fair peer would make them. Health says `PEER_LAGS` after three bad seconds in seven, and until seven have passed without one. One long wait counts as one such second, and what comes in excuses nothing here.

The first time, the nodes meet again at once. If it happens again within a minute, or the link is that narrow, the node stays alone for 10, 20 and then 30 s at a time, and health says `PEER_SLOW`. Each new try can hold its clients up for as long as the first. The warning ends once the pair is connected and a try has lasted 13 s, so it can outlast the fault by 43 s and a resync.
A peer that starts meanwhile, or whose disk fails, comes back or is replaced, *calls* the node, and they meet at once. So does one that wakes from a pause, but only once in 20 s. If the peer is still slow and keeps calling, each further try holds clients up for only 1.4 s.
A node that is behind, or whose disk is out or outdated, puts up with slow answers, and gives up only in the first case. It then does what it would in a cut: it serves what it has, or fails the requests. An empty node has nothing to answer with, and waits.

## A node that is behind

While the link is up, the clients of a node that is behind or empty are served through its peer, so they never read old data. Until the nodes have met, reads wait. The exception is the holder of an exclusive volume, who keeps the version that it has cached.
Their writes go to both disks. An exclusive volume cannot be opened for writing there until the node is level.
If cuts have left 4,096 of their writes in doubt on a peer that has written nothing itself, further ones wait for the switch, as for a slow peer.

If the link is cut before the switch, that node has its old volume, together with whatever its own clients wrote meanwhile.
It serves that, and says that it is behind. A write there now makes the pair diverged, and the replica stays.

No connection sees an acknowledged write go away. One that has read newer data through the peer is closed if the node then serves alone. A node closes all
its connections when writes that its clients were told of are lost. A write that nobody was told of may be read and then vanish, as on any disk.
After a rollback it may have been a sale, though. So a connection that has read a write in flight is closed if that write must leave the volume, unless the peer made it again after a cut.
An operator may choose otherwise, with `resolve --keep-clients`.

## Who may write

A file system's cache is a second copy of the volume, so every block can be right and a sale still vanish. A volume is therefore *exclusive* from the moment
that it is seen to hold a single-host file system, a partition table, LVM or LUKS, or if `access` says so. A node sees that in each write, and in its store when it starts or gets a disk. Other volumes are *shared*, and both nodes take writes at once.

- A client takes the *hold* when it opens the volume for writing, since that is when its cache begins. While the nodes are linked and not diverged, only one of them has holders.
  The other refuses the opening within 10 s, with the reason and the next step. Separated or diverged, both nodes take holders.
- The read-only export, `NAME.ro`, always opens. It is for probes, and changes while it is read. Backups use `NAME@now`, which is the volume as of its opening. Listing the exports never takes the hold.
- A node that is behind does not get the hold until it is level, if the link is up. One whose disk is out, empty or outdated does, and serves through its peer.
- The hold outlasts a restart and a new data disk. It ends at a clean disconnect, 30 s after a connection is lost in any other way, or when an operator takes it.
  A client that is known only by its address or certificate, and that reconnects and leaves without writing, does not end it [at once](#limits-that-no-two-nodes-can-avoid).
- **A holder may write only while the volume has gained nothing, since it opened, that it did not write itself.** Otherwise it is *fenced*, and cannot open the volume again until an operator allows it.
  That is so whatever brought those writes: a resync, `empty`, or a disk that comes back. It is so too for writes that earlier clients of its own node made.
  A holder that was served through the peer is also fenced if its node comes to serve alone from a volume that lacks another client's write, which it may have read there.
- A holder that goes without a clean disconnect, or that twinvol closes, is remembered for that. So is every client that may write while `access` is `auto`, since the volume may turn exclusive while it is away.
- A node has room to remember about 200 such clients, connected ones included. It forgets none to make room. Beyond that, a new client cannot open an exclusive volume for writing,
  and those whose hold has lapsed are fenced, so that `hold --unfence` can clear them. Only if disks from several backups bring back more than twice that are the oldest dropped, with an entry in the audit log.
- While `access` is `auto` and the volume has yet to turn exclusive, the same list has those who may write, in case it does. There the client that has been away longest makes room for a new one, with an entry in the audit log,
  and is a new client if it returns. Only if the list is full of connected clients is one refused.
- A client that opens the volume while its node is alone is taken to know only that node's volume, even if it is only reconnecting. If a write of its own was in flight and reached only the other node, it is fenced unless it writes before the nodes meet.
- A client is known by its process where the node can tell, and otherwise by its certificate or its address. A hold or fence ends once that process is dead and has no connection,
  and that of any local client ends with the boot. A fence that would stop the next mount too is a health warning.
- An exclusive volume never switches under its holder. If the other side wrote meanwhile, a holder that has not written is closed. For one that has, the switch waits until it leaves,
  and if it writes first, the pair is diverged.
- A merge of an exclusive volume needs `--force`.

**One program holds at a time, also on one node.** Another is refused while a holder is connected, or within its 30 s. A program is a process with the workers that it has forked, or one `nbd-client` device.
It may open any number of connections, and reconnect. If several have the volume open when it turns exclusive, the first to write keeps it, and the others are fenced.
**On other hosts, give each program a certificate of its own.** Where no process can be seen, a node tells the kernel's client, QEMU and libnbd apart. While the holder is connected, it also
tells two addresses apart, and two control groups of its own machine. [Programs that differ in none of these count as one](#limits-that-no-two-nodes-can-avoid), and can destroy each other's file system.
A holder whose address has changed waits up to 5 s, until its old connections are found dead.
Give a container the host's PID namespace. A daemon that has its own knows the clients outside by their user, as if that were an address. From Linux 6.9 on, it still refuses any other process beside a holder that is connected to the Unix socket, even a forked worker.
A holder that is away is fenced when another client writes, if its grace period is over or that client came after it went.
That fence is saved before the write goes to the other node, so it also holds if the write is never answered.

## What a node knows

A node says that it is *current* only while it is linked to its peer. Otherwise it is *behind*, with the number of blocks if it knows that, or *possibly behind*.

What a node knows outlasts its data disk. It keeps a *memo* in its directory, with the last write that it acknowledged, its copies, its holders and its fences.

- A node whose volume lacks a write that its memo names is *outdated*. It serves nothing alone, unless an operator runs `accept`.
- There is a *loss* if both disks are in, and no whole version on either has such a write, or a copy that was listed. It is in the audit log, and health is critical.
  Both nodes show and log it, whichever found it, and so does a new server. That ends when a disk comes back with those writes, or an operator runs `accept` on either node.
- An `accept` gives up the losses that it showed, and no others. If a disk later brings such writes to a meeting, they are logged as found, and are reported again if they are lost again.
  A node remembers the last 8 accepted losses for its log, and the last 128 things that were given up.
- A loss has a size only if the writer's daemon has run ever since the pair was level, as when its disk is replaced with `attach`, and a disk still has that version. Otherwise its size is given as unknown,
  since a count that is read from a disk may be a backup's. The loss of a copy has that copy's size.
  It also has the time since which writes are missing, by the clock of one node or the other, unless no disk is left that could say.
  A backup cannot, if a node has been restarted or resynced since it was taken: it might be from another life of the pair, which never had some older writes.
  Nor is there a time for the writes of an outdated disk that was never level.
- A node that starts without its peer serves what it has, but its health is critical until it has met the peer or an operator runs `accept`.
- A peer's whole server may come back new or restored: it lacks writes that it had, its data files are copies, or its memo's file was made or written over since the last meeting. Nothing shows what the old one wrote after it was last heard. So both nodes report a *possible loss*, and are critical until an `accept`. Sales and backups go on.
  If this node was down when that server went, it is a loss of unknown size instead. The report is on its disk before the meeting goes on, and no loss that has a size stands for it.
  An `accept` of `OLD_DISK` on the copied node itself covers that copying, so the peer does not report it again.
- A memo that is damaged or missing at a start is in the audit log, and health is critical until an operator runs `accept`. One of another version is refused, and left as it is.
- A disk from another depot is outdated, even if its volume and its node have the same names.
- Two nodes that have had a volume, and whose data directories are both empty, do not form a blank pair without `accept --blank`. That is refused beside a linked peer that has data.
- `accept`, `resolve` and `hold` do what they showed, or nothing. The request carries what was shown, and the node refuses if that has changed.
- `export` of a stopped node fails, and leaves the old file, if the node's disk or its memo shows that the volume lacks acknowledged writes, unless it is given `--salvage`. Without that, no `export` replaces a file that has data with a blank image.
- A node that may lack the other's writes replaces no image and fills no pipe without `--salvage`, and refuses `NAME@now`. In a cut, the backups of the node that has held the volume since before it go on. [Backups](../docs/backups.md) has the cases.

A write is acknowledged only once the memo names it, durably, and a mirrored write only once both nodes' memos have been saved. A data disk that goes back by even one such write is found out or mended, and a power loss never looks like that. A write in flight that has only been read is not yet such a write.

- The memo *carries* a commit of up to 32 KiB: it gets a copy while the data disk does, and the reply waits for both. A start puts that back if the disk ends just before it, and says so in its log. `export` of a stopped node reads it too.
- Otherwise the memo is saved after the data. That is so for larger commits, in a resync or a divergence, once `carry_per_day` is spent, while the memo's disk is over five times as slow as the data's, and for a commit that changes what else the memo says.
- What it carries is encrypted, with a key that only the data disk has.
- With `trailing_memo`, which is off by default, a write to a working data disk does not wait for the memo. After a crash, the writes of the last 100 ms are then like those during `MEMO_LATE`.

If the memo's disk fails, or takes over half a second, writes to a working data disk go on, and health warns with `MEMO_LATE`. They still wait for the memo to reach the machine's cache, unless that hangs or fails too.
A rollback of the writes that were acknowledged during that warning may go unnoticed. Writes through the peer never go on without the memo: see [Disks](#disks).

A machine that is rolled back with its files' times, as by a snapshot, to a moment when it had, or was writing, all that the two ever shared, looks like one that was only switched off, and is not reported.
Files that are copied back from such a moment are reported. So are files that were only moved, since nothing tells the two apart.

## Writes that nobody waits for

A write never lands on top of a newer one because its node stood still.

- When a client goes without `NBD_CMD_DISC`, its unanswered writes are dropped, unless they already have their place before any newer write.
- The writes before that command are carried out, even if the client closes at once. One is dropped only if it might land on a newer write: another connection has since written its blocks,
  or 4,096 other writes, a switch, an `attach` or a new session in which its node follows have come between. Over TCP, the command must have arrived before a reply makes the client's kernel reset the connection.
- A write that sat through a pause, or a disk that stalled for half the link timeout, fails with EIO if the other node's clients have written any of its blocks alone since, unless it had taken effect before.
  That includes writes which were still unread in a socket. On an exclusive volume whose node is then behind, and after a `promote`, it may fail whatever its blocks.
  If the other node's clients have written anything alone, it may also fail in blocks that its own node wrote as a guest.
- Over TCP, a node cannot see what still waits in its client's kernel. So after a pause that left 32 KiB or more unread, any write that is
  sent before that backlog has been answered counts as part of it.
- Over TCP, a client can die unseen: its end may wait behind that backlog, or never come. So a write waits if another connection's write to its blocks arrived more than 10 ms after its client was last known to be there, and has gone first.
  That is when it sent the write, or when a byte was sent that its TCP has acknowledged, which a closed socket never does. If no reply is ready, one byte of the next is sent ahead, up to four times.
  It waits whatever its blocks if 4,096 other writes have come since, or a switch, an `attach`, or a new session in which its node follows.
  The write keeps its place meanwhile. A client that leaves it waiting for 30 s is closed, or for 1.5 s if the leader asks about it, or if a write, another's read, a decision or a stop waits behind it.
  If it has acknowledged all that it was sent, it stays, and that write fails with EIO instead. For a live client that is a [known issue](bugs/N139-a-tcp-client-can-be-asked-only-four-times.md).
  That reply starts the wait anew, so a dead client with several long trims under way can hold a write for 1.5 s for each.
  When writes are held up for one of its clients, or else for 100 ms, the node asks its other TCP writers too, and their 1.5 s count from then.
  A proxy in between can hide a dead client. Nor is a write held back that only the network has delayed, while its node was reading.

## Disks

**A disk that fails, hangs for 5 s, or is too full to record anything** makes its node `failed`. A failed sync is never retried.

- If the link is up and the other node has all of this one's writes, this node's clients are served through it, with no error and no reconnect.
  Their writes are then on one disk only, and both nodes say so. Writes also need the memo, as below. `attach` gives the running node a repaired or new disk.
- Otherwise its clients get errors. That is so while the pair is separated or diverged, and on the source of an unfinished resync.
  If the disk only hangs, each request first waits for `last_disk_timeout`, 120 s, and succeeds if the disk or the peer is back by then. Health is ERR meanwhile, and the disk rejoins by itself.
  With the link up, `accept` gives up the writes that only that disk has, and the node then serves through its peer.
- A disk that missed such writes is outdated, also after a restart. For that, each of them is acknowledged only once the memo names it.
  Until the memo names one, the peer has them only as writes in flight, and they are sent twice. So one that is never answered makes no divergence.
- So if the memo cannot be saved either, as when it is on the same disk, reads go on through the peer, but writes get EIO: at once if the memo's disk fails, and after `last_disk_timeout` if it hangs.
  The first such write is not sent to the peer until the memo has been seen to work. If that takes over half the link timeout, it is [late](#writes-that-nobody-waits-for).
  `init` and `status` say when the memo and the data share a disk.
- A disk whose files leave `data/`, as by `umount --lazy`, counts as failed within about a second if it hangs. Otherwise the node goes on with it, and health is ERR, until the pair is level, has been verified, and the peer lacks nothing that this disk has.
  If it hangs or fills before that, `attach` is refused while it has writes or copies that the peer is not known to have.

**An empty disk** answers nothing until its node has met the peer, and is then filled from it.

**An old disk,** such as a restored backup, is recognised at once by the memo, or else when its node meets the peer. It is brought level
by comparing hashes. Until then it serves nothing alone, and is nobody's source, unless an operator runs `accept`.

- Files that were copied into place cannot vouch for others. If both nodes' are, neither serves until an operator runs `accept` on one.
- If it holds writes that the peer lacks, nothing is overwritten, and an operator decides. Until then `status` on both nodes says that it serves nothing, and `resolve` says so if it is to be the winner.
- If the memo was restored with it, the node can still tell when `data/` was copied into place, also over the files that were there. A `chown` or `chmod` of those files looks the same, and so does a backup that puts their access times back, unless the node is running or has been stopped cleanly.
  A clean stop leaves a file called `stopped` on each disk, which the next start removes. No restore can give those their birth times back, so they prove that the node has not run since.
  `rsync --inplace` without the files' times shows in the memo, whose file is then over a second younger than its last save ([N123](bugs/N123-a-backup-that-is-written-over-the-files.md)),
  and older in its contents than `memo-stamp` says. A write that failed, landed late or was torn by a power loss is not taken for that ([N145](bugs/N145-a-memo-that-failed-passes-for-a-backup.md) and [N149](bugs/N149-a-restore-after-a-power-loss-took-the-stamp.md), which with [N179](bugs/N179-a-stall-within-the-stamp.md) have the limits). Nor is a backup that is written over the files once a snapshot has taken the stamp back to the same moment. A `chown` of a stopped node's memo together with its stamp counts as a restore of the memo ([N173](bugs/N173-a-touched-memo-stops-the-sales.md)). If both were rolled back with their files' times, as by a snapshot of the machine,
  it cannot tell until it meets its peer. It serves what it has, like any node that was down.
  Once the peer has shown that the machine has gone back, it is like any old disk, also in a divergence.
- While saves follow each other within 250 ms, the stamp relies on a file in memory. No restore goes unnoticed for that, and a memo's disk that stalls or fails before a power loss is not taken for one.
  Two things are, after a restart of the machine in such a burst: a memo that is touched before the next start, and a write of it that a frozen process or file system delayed by over 0.75 s, if the node could sync nothing afterwards.
  The node then says `OLD_DISK` until it meets its peer, or until `accept`, and both report a possible loss.
- A disk that has been started elsewhere, such as a backup that was tried out on a spare machine, does not outrank the node's own memo. The writes, losses and fences that either of them names all count.
  So they do if an old disk goes into a rebuilt server. A client that only such a disk remembers, or only the other node, is fenced ([N147](bugs/N147-an-old-disks-holders-are-forgotten.md)). A backup whose node has been started 64 times or more since counts as such a disk, so it brings back lifted fences ([N150](bugs/N150-a-backup-that-ran-elsewhere-long-ago.md)). The losses and fences of another volume's disk count only once the node takes that volume ([N142](bugs/N142-an-old-disks-note-is-dropped.md)).
- A machine that is restored together with its memory numbers its writes as it did before. So each write also has a digest, and the nodes compare those when they meet. If they differ, the pair is diverged, also after a restart, or a copy of the data.
  If the second life's writes have gone with a disk by then, that is a loss. So it is if the peer had only heard of the first life's.
- Both nodes keep the digests of the last 4,096 writes of a generation, for the latest 64 lone generations and about 8,192 writes in all. A backup from a cut in which its node went on to write more than that cannot be told from such a machine.
  It needs a `resolve`, and serves nothing until then.
- However far a node goes on, its disk keeps the digests of the lone writes that its memo or its peer may name: the highest of each generation, and at least the last 32,768 others for each of the two.
  A lone write that a memo names is missed if the disk that has its number has no such digest, even if that disk has only fetched it. So a memo that is restored alone, or has failed in a rare way, may report a loss that is none, and need an `accept` ([R9](bugs/R09-reused-write-numbers.md)).
- A node remembers 4,096 generations, and a cut with writes costs up to three. It always keeps those that its versions and its memo name, however old, and may remember up to 16,384 for that. A backup from before all of them cannot be proved to be one, so an operator decides.

**Writes that were in flight** at a crash or a cut may be on one disk only. If they must be dropped, their blocks go into a *copy of writes in flight*.
It is mirrored, counted and watched like any copy, is in the audit log, and stays until `release`. It raises no alarm until there are 384, and no number of them stops sales. A whole machine that goes back to the moment of a write leaves
the same bytes as a crash, so those writes may end in such a copy too, although they were acknowledged. So may those of a node's last 20 ms, if it is killed or loses power, and its peer's whole machine goes back to just before them. Look for one after a restore.

**A copy of `data/` that did not finish** is found at the start. Files that were copied into place are read in full before the node starts on them, which takes about as long as
the copy did. So are any in which a sample of 256 blocks, taken at every start, shows a gap. Up to 16 MiB that is missing is reported as lost, and fetched from the peer. With more, or with a file that is too short, the node refuses
to start, and changes nothing. A small gap that the sample misses, in a copy of the whole device, is like any flipped bit.

**Files of different moments** give no wrong answer. That is what a restore of only some of them leaves, or a copy that was made while the node ran. The node refuses to start, or counts as an old disk, or finds damage where they differ.

**A clone** of a node's directory is refused as that node's peer.

**Flipped bits in data** are never served. They are repaired from the peer if it has that very version, on a read, by `verify`, which reads the copies too, or by the background
scrub. The checksum has 32 bits, so one damaged block in four billion would pass, as `damage_that_keeps_a_blocks_checksum_is_not_served` shows.

**A block that neither disk can read** is a *hole*. It gives EIO, and is reported as lost. A read error may pass, so:

- Holes are read again, here and on the peer, until they are mended or written over. The pause doubles from a quarter of a second up to ten minutes.
- Both nodes count a hole as on one disk only, and neither has health OK. It stays on record until its repair is durable.
- A switch, by a resync or by `resolve`, waits 20 s of linked time for the holes of its replica, and then until a whole pass over them has mended none. Then it goes on, since nothing tells a long read error from damage. It keeps any block of the old volume that has the hole's checksum.
- While the peer has a hole in its volume, `empty` is refused, and a full disk keeps its replica. Before either goes ahead, the peer reads its volume wherever this node would drop data, and mends it from this node.

**Damage to the log or checkpoint** is mended at the next start, if it is within one 4 KiB block of each frame, and is reported as `DAMAGE_SEEN`. More stops the node from starting. Either superblock is enough. Each write that is acknowledged, on either node, leaves its commit in the memo of every node that has it, so damage to its data costs only those blocks, which are reported as lost.
Without the memo, during `MEMO_LATE`, and with `attach`, damage to the last commits of a node that crashed before it had been quiet for 0.1 s cannot be told from a torn write. The node starts without them, and is then like a restored backup.

**Damage to the map** is found when a page of it is read, and all of it is checked once a day. One 4 KiB block in each 256 KiB is mended without the peer, and reported as `DAMAGE_SEEN`. With more, the node refuses to start, or its disk counts as failed once it needs those pages. It is then refilled from the peer.

**A full disk** fails writes with ENOSPC, and loses nothing.

- A write enters the log only if there is room to move it out again. So once a trim has made room, overwrites go on without end, however full the file system stays.
- A fetch begins only if it fits, and trimmed blocks need no room. While the pair is diverged, it must also leave the `reserve` for the node's own writes. A node with no room says so, and the peer goes on alone.
  It rejoins by itself once there is room. If the peer has every write in its volume, an operator may `empty` that volume to make room.
- A backup that is under way is given up if the old blocks that it keeps would make a write fail, or a fetch wait. Its reads then fail.
- Next, a copy gives up those of its blocks that the loser did not write, if the history proves that the volume has those writes.
  Only the node whose name sorts last does so, and only if the other is known to have the whole copy. So one node always keeps it, and on that node a full disk fails writes instead.
  A node that has given up such blocks says so in `status`, and reads them as EIO. It never gives up the loser's own blocks.
  Both nodes count those blocks as on one disk, and the keeper says `PEER_BLOCKS_LOST`. Once the volumes are level, and twice those blocks and twice the `reserve` are free, they are fetched again.
- Then the replica is given up, if the peer is linked and its working disk provably has all of it. The peer's writes are then on one disk again, and both nodes say so. Without the link, the replica stays.
  The peer first reads those blocks. A write waits up to 2 s for that; after that, writes fail until it is done. For a replica of tens of GiB that can be minutes. After a lost link the reading goes on where it was, unless ten minutes have passed or the peer has found damage.
- A node that cannot rewrite even its superblock does not start, and says that the disk is full.

## Limits that no two nodes can avoid

Each of these can cost a write, give an old answer or keep a client out. In each, two runs leave the same bytes on every disk that the node can reach, and need different answers.

| The limit | In one run | In the other |
|---|---|---|
| A write that was acknowledged alone goes with its disk | A separated node acknowledges a write, as promise 2 demands, and its data disk is destroyed. The block should read as that write | It writes other data there. No disk that is left tells the two apart, so the loss can only be reported |
| A node that cannot reach its peer may serve an old volume | The peer is dead, and this node must go on selling | The peer is cut off, and has written. So the node serves, and says that it may be behind |
| A whole machine that is rolled back serves old data until it meets its peer, and its unheard writes go unreported | It sells alone after a snapshot, and is rolled back to that, memo and all | It loses power at the moment of the snapshot. It must then serve, and nothing is lost |
| So does one whose files are written over, if no file's time shows that | A backup is written over the files while the clock is within a second of the backup's last save, or before it; or its memo was saved without a time, by commit 4758c70 or earlier or after the clock had been set back | The node stops at that save, which reaches the files at that same time by its clock |
| So does one whose files are written over after a snapshot has taken the memo's disk back, though the memo's time is late | It sells alone after a backup. The memo's disk goes back to that moment, stamp and all, and the backup is written over the memo and the data without its times | It idles from that moment, takes a write, and loses power within the save. The files' new times are durable and their new contents are not, beside an untouched stamp. It must then serve, and nothing is lost ([N172](bugs/N172-a-power-loss-within-a-save-of-the-memo.md)) |
| A memo that is put back over 4,096 mirrored writes behind its disk is a possible loss, and needs an `accept`. Beside an empty or failed disk it may pass unreported | A memo is backed up, and both machines go back together, with their memory. They mirror over 4,096 more writes, and that memo is put back. The sales that it names are lost | The same without going back, so nothing is lost. To judge every such memo, a disk would have to keep something of every write |
| The size of a loss is unknown if its writer has restarted since the pair was level | A node sells 3 blocks alone, is backed up, and sells 3,000 more. It is rebuilt from the backup, with a new data disk | It loses its data disk at the moment of that backup |
| A sale may end in a copy of writes in flight, with no alarm, and a connection that read such a write is closed | A machine is restored, with its memo, to the moment before it acknowledged that write, or before it had one that its peer acknowledged within 20 ms of a crash | It crashes at that moment. If the peer then writes, promise 3 demands a resync with no operator |
| The sales of a node's last 20 ms may be only a possible loss, and one may be reported that is none | It crashes and loses its data disk, and its peer's whole machine goes back to just before those sales | The same, but the peer only restarts, and those writes had not reached it |
| A rollback of writes that were acknowledged during `MEMO_LATE` may go unnoticed | The memo's disk is out, the node sells, and its data disk is rolled back to before those sales | The memo's disk is out, and nobody sells. The node must serve. To refuse the sales would break promise 2 |
| A switch goes on after 20 s with a block that the peer cannot read | The read error will pass tomorrow, and waiting would save the block | The sector is dead, and waiting would keep the pair from ever being level |
| A remote holder that reconnects, only reads and disconnects cleanly keeps the hold for its grace period, and its host is fenced if the other node then writes | That connection is the holder's, and has unmounted. The hold should end, and a new mount should open | It is a probe from the same host, and the holder is still away with its cache. The hold must stay, and then the fence |
| Two programs of one kind that share a certificate, or an address and no certificate, can write together. Give each its own certificate | A guest's QEMU holds the volume, and `qemu-img` on the same host imports into it. That must be refused | That QEMU opens the volume a second time, or reconnects. The same bytes arrive from the same address, and it must open |
| So can two of one user outside the daemon's PID namespace, before Linux 6.9 or while the holder is away. Give the daemon the host's | An import connects to the socket | The holder does. The kernel gives the same user and group, and nothing that names the holder's process or its children |
| A rebuilt server lets in a holder that the old one took in a cut, with its stale cache, unless the old data disk is back first. Unmount or restart its clients when you rebuild it | A server that is cut off takes a holder, and loses both disks. That client reconnects to the new server | The old server had no client, and this is a new mount, which must open |
| A virtual machine whose clocks were all stopped answers as at a cut | The hypervisor paused it while its peer wrote | Its link is cut at this instant, and it must go on |
