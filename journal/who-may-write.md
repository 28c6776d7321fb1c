# Who may write, and who is behind

**Problem.** At 3511fa8 every block could be right and sales still vanish, because a file system's cache is a second copy of the
volume. An automatic resync changed 347 blocks under an idle mount, and the next insert destroyed 100 committed sales. Two mounts on a
connected pair corrupted each other. A node that had been down looked like an up-to-date survivor. In most of these, health said OK.

## What it does

**Access.** `shared`, `exclusive`, or `auto`, which is shared until a write to block 0 or 16 shows a file system, a partition table, LVM or LUKS, and then
exclusive for good. With `auto_merge`, `auto` is shared. If the two nodes' settings differ, the stricter holds on both.

**The hold.** On an exclusive volume a client's first write makes its node the holder, in that write's own commit. While there is a leader, it refuses the other
node's writes. Separated or diverged, each node may hold its own version. A client is known by a *key*: its process where the daemon can tell, and otherwise its address. The hold ends when the last
connection of the last holder disconnects cleanly, when that holder's process ends, 30 s after it has gone in any other way (also counted from a restart), or by an operator.

**Fencing.** A client that is evicted is disconnected, and its key may never write on that node again, until an operator lifts that. A process whose grace period ran out may come back, unless
somebody else has written meanwhile. An address that merely ran out is not fenced, since the next mount after a reboot has the same one.

**At a meeting** (`verdict::followers_hold`), a follower's holder keeps its hold unless the leader's own clients have written. If they have, the holder is *pinned*: it goes on reading the old volume, the replica is
fetched, and the switch waits until it leaves. If it writes, the pair diverges. If the old volume cannot serve it, it is evicted. A node that is behind does not get the hold: its
client's write waits for the switch, or is refused if the peer holds. A holder whose disk fails keeps the hold, and writes through its peer.

**Decisions.** `resolve` does not switch a volume under its holder without `--disconnect-clients`, which evicts it; in a merge that goes for the winner too. A merge of an exclusive volume needs `--force`.

**What a node knows.** It is *current* only while linked. Otherwise it is *behind* or *possibly behind*, and says whether it has run ever since it was last current, or was down. It records that its
peer has writes which it has yet to get. If the peer comes back without them, that is a *loss*, until `accept`. So is an empty peer that a node finds after it has been down, since it cannot know what went with the old disk. A node whose files are copies serves nothing until it has met a peer that can vouch for them, and two
new stores on nodes that have had a volume do not form a blank pair; `accept` overrules both.

## Options

They were weighed by reasoning, not measured.

| Question | Taken | Not taken, and why |
|---|---|---|
| Who grants the hold | The leader, which sees every write anyway. Passing the hold costs no round trip | A token that is handed over durably: two more syncs for a move, and a state in which neither node has it |
| How to fence a client that reconnects by itself | By its key | Fencing the whole node: a later failover to it would need an operator, against "separated, both take writes". A new export name: clients use the default export |
| Whether a survivor is `current` | No. It says that it had every write when it lost its peer | A refused connection looks like proof that the peer is down, but a firewall or a proxy refuses in the same way |
| A connection that read before the other side wrote | May still take the hold | Refusing it would stop a standby whose device is attached all the time. The guide says to attach at the mount |
| The two settings differ | The stricter holds | Refusing to mirror would put a setting above a second disk |

## Knowing a client

A process's key is the boot's ID, its pid and its start time. A Unix socket gives the pid. For TCP from the same machine, `sock_diag` gives the socket's inode
and user, and a thread looks for that inode in `/proc`, newest process first; the handshake's last reply waits for it. The search has no time limit, since a process that was
sometimes found and sometimes not would escape its fence. A daemon that is not root cannot see other users' files, so it knows those clients by address and user.
The service unit lost `ProtectProc=invisible`, which hid the command and the start time.

**A wrong guess** was that stock clients send `NBD_CMD_DISC`. `nbdfuse` 1.14 never does, so the first planned move of a real ext4 waited out the whole grace period.

| Option | |
|---|---|
| Tell operators to run `hold --release` after each move | Every move would be a forced one in the audit log |
| Count any orderly close as clean | QEMU closes in the same way before it reconnects |
| **End the hold when the process ends** (taken) | Its key can never return. `kill -9` ends the hold at once too, which is safe, since its cache can no longer reach the volume |

The kernel's client outlives `nbd-client`, so a process counts only if it was there while the connection wrote. That is checked at the first write, and then at most once a second.
The price is that a client behind a proxy that forks for each connection has no grace period. It could not be fenced either, and the guide says to use no proxy.

**Measured.** A script wrote 32 blocks, disconnected, connected to the other node and wrote until that succeeded, 300 times in turn. It was a development build, on one machine with a load average of about 50 on 32 cores.

| From the disconnect to the next acknowledged write | Median | p99 | Worst |
|---|---|---|---|
| Unix socket | 1.3 ms | 8.5 ms | 15 ms |
| Loopback TCP, with the search for the process | 1.7 ms | 15 ms | 55 ms |

A write that arrives within that time may be refused, and many of the script's were. Twenty moves of a mounted ext4 over `nbdfuse`, with no pause between them, had no refusal.

## A wrong guess, and a gap that is left

Letting a connection that had only read take the hold was thought harmless. But a read-only mount on the standby has a cache too. Remounted for writing after the other node had
written, it corrupted the file system in 2 of 17 rounds of the database drill. Neither rule below was built, and it has not been shown that none could work.

| Rule | Why not |
|---|---|
| Refuse a connection that has read a block which the peer has since written | It also refuses a standby that only scanned partitions or verified data |
| Refuse one that has read more than a partition scan does | A read-only mount may read less than that; this was not measured |
