# Writes that nobody waits for, and replacing a disk under a running node

## Late writes

**Problem.** A client has writes in flight on a node that is paused. It gives up and closes, and a client of the other node rewrites
those blocks. At 3511fa8 the first node woke, read the abandoned writes from its socket, and applied them over the new ones.

The core fails such a write if the daemon tells it two things: that a client has gone, and how early each request may have been sent.

**The date of a request** must never be later than the truth, though the process may be stopped between any two instructions.

| Option | |
|---|---|
| The time of the read | After a pause, every old write looks new |
| Kernel timestamps (`SO_TIMESTAMP`) | Unix stream sockets have none, and TCP's do not cover the sender's own buffer |
| The client's previous read | An idle client's first write after a pause looks old, and fails for no reason |
| **The last time that its socket was known to be empty** | Chosen. A short read shows that, and so does any `epoll_wait` that does not report the socket |

- Each such time is read from the clock before the system call. The loop looks once without sleeping before it sleeps, so that what wakes it
  is dated after the last turn. That costs one system call in a turn that was about to sleep anyway.
- An empty TCP socket proves nothing just after a closed window: more waits in the client's kernel, with its FIN behind it. So after an old backlog of
  32 KiB or more, the date stays until 8 MiB more have been read, no large read has come for 50 ms, or all that was read has been answered.
  The last was missing at first, and a client that wrote again straight after its replies was refused. A client's link that loses packets just then can beat these limits.
- A client that keeps its socket full would never get a later date. So the backlog is measured with `FIONREAD`, and the date moves on once it has been read.

**Who has gone.** A turn reads its clients, looks at the sockets again if its last look is over a millisecond old, and only then submits.

| The client | Its unanswered writes |
|---|---|
| Closes or is reset, with or without `NBD_CMD_DISC` | Dropped |
| Ends its input without that command | Dropped |
| Sends that command, and shuts down only its sending half, as libnbd does | Completed |

To tell the last two apart, the rest of the input is read, past the quota if need be, and its headers are walked before anything is submitted.
Over TCP a close looks like the last case until a reply is refused. The first guess was that the dates would cover this. They protect only blocks that the peer wrote:
of 500 writes sent to a paused node before `NBD_CMD_DISC` and a close, the 250 that overlapped failed, and the other 250 landed. So such a client now counts as gone
once `link_timeout` has passed with no reply to try. One that really waits then sees its connection close, and none of those writes was acknowledged.

## When the link holds

**Problem.** The follower forwards a write, and is paused, or the link is cut for less than its timeout. The client gives up, and a client of the leader
rewrites the block. Then the first write arrives, is ordered second, and wins. Nothing separated, so no date can tell. The drill found this, after two smaller fixes in the same corner.

The rule that removes the corner is that **a forwarded write keeps its place from its arrival, and takes it only if its client was still there after the follower had seen every
overlapping write that is ahead of it.** The write says how much of the feed the follower had seen. If the leader's own clients have written those blocks since, the leader asks (`requests/late.rs`).

| Option | |
|---|---|
| The follower looks at its client just before it sends | A pause can still come between the look and the send, and a short cut needs no pause |
| The leader sends the write back, and the follower tries again | It starves when both nodes write one block all the time |
| The leader orders it *before* the newer write, by leaving out those bytes | It needs the newer write's data to be kept, and then the leader's own abandoned writes win instead |
| **The leader parks it and asks, and overlapping writes wait behind it** | Chosen. It costs a round trip, and only when both nodes write one block at one time |

A guest sees no feed, so it is asked about every write while the leader's own clients are writing too.

## A guest's clients

On a shared volume, the peer of a guest lets its own writes wait briefly for the guest's answer to a call (`liveness/roll_call.rs`). That answer follows every write
that was in the guest's clients' sockets (`writes/calls.rs`).

## Attach

- A failed disk's files are closed once its last operation has ended, on another thread, so that it can be unmounted. A disk that only hangs is kept, since it may come back.
- The new store is opened on the control connection's thread. The files' locks keep it from the old files while writes to those are still under way.
- io_uring's kernel workers belong to the thread, not to the ring, and a hung disk may hold them all. So a disk that replaces a hung one is driven by threads until the next start.
- For the audit log, an attach is a restart: the writer syncs what the old store gave it, checks the old anchor a last time, and goes back to the new store's anchor.
  So deeds that repaired files still hold are not logged twice.
- `promote`, `accept`, `empty` and `attach` are not offered by the admin API, as `revert` was not. Each follows a look at one machine's disks.
