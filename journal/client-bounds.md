# Bounding NBD clients

**Problem.** A client can ask for 32 MiB with 28 bytes and never read it, or announce a 32 MiB write and never send
it. A bound for each client does not bound many; one for all lets a few starve the rest.

**Choice.** Both (64 MiB each, 256 MiB in all), and two rules. A client that holds under 256 KiB goes on when the
shared budget is used up. And a client that holds more, and moves under 1 MiB a second, is closed after 2 s, but only
while another is waiting for room. A plain timeout was rejected without a trial, because it would disconnect a paused
virtual machine that harms nobody. Sockets are read into one shared buffer and copied out, which needs no `unsafe`
and no zeroing, and leaves an idle client without a buffer.

**Measured** once, with an echoing stand-in for the node: 12 clients that asked for 3.2 GiB each and read nothing,
12 with unfinished writes, and 1,200 silent connections on each of the NBD and link ports. Beside them fio did 104,000
4 KiB writes/s at depth 16 (p99 272 us), and 1.4 GB/s in 1 MiB writes. The link stayed up. The node's memory peaked
at 274 MB, and was back to 12 MB 3 s after they left.

## Since Q90 and Q97: three small pools

**Problem.** One pool let slow backups hold up the seller. Its 256 MiB, and 512 for a crowd, were several times a small node's memory. Input buffers, TLS's backlog and the sent part of a reply were not counted at all.

**Choice.** The sizes above no longer hold.

| Pool | Shared | Reserve | For clients that hold up to |
|---|---|---|---|
| Writers: the holder, and whoever has written | 33 MiB | 8 MiB | 2 MiB |
| Readers | 12 MiB, or 33 for one long read that cannot be cut | 4 MiB | 260 KiB |
| Handshakes | 2 MiB | 1 MiB | 16 KiB |

A client that would hold only 12 KiB passes all of that, until its pool is 4 MiB over its most. A reader's long reads are made in pieces of 256 KiB, as its socket drains.
Only 64 connections at a time read 64 KiB in a turn, and the others 8. A client is closed only if another holds nothing and waits, and it has itself taken nothing for 2 s.
Over TCP its window must also be shut, so a slow link never counts against it. Only a writer that sits on over 2 MiB must still move 1 MiB a second.

**Rejected without a trial.**

- Pieces for clients with simple replies, or with DF. An error after the first piece could only close the connection, where they now get EIO.
- Pools by export. `nbdcopy` of a shared volume opens it for writing, and is a backup all the same.
- A lower bound on what is read from ending clients (512 MiB). Writes before a clean disconnect must be carried out, and those bytes only move from the kernel's memory.

**Measured,** as the peak resident MiB of the node with the clients. The volume had 256 MiB on ext4, the machine's load was about 90, and TLS was off. The second column has two runs, each in a memory cgroup.

| Load | First attempt | Under caps of 128 and 256 MiB |
|---|---|---|
| 8 connections write 32 MiB at a time | 60 | 59, 71 |
| 8 read as much | 68 | 63, 62 |
| 1,000 read 250 KiB and take no reply | 259 | 49, 51 |
| 1,000 read 250 KiB | 115 | 51, 51 |
| 1,000 write 4 KiB at a depth of 32 | 155 | 103, 113 |
| 1,000 write 60 KiB | 121 | 117, 144 |
| Large writes, large reads, 500 deaf readers and 500 writers | 199 | Killed, 182 |
| The same on both nodes | 274 | Not reached, 195 |

Before, the first load alone got the daemon killed under 256 MiB. The first attempt counted only the unsent part of a reply, which keeps all of it, and gave readers 33 MiB.

**What stands in the way of 128 MiB.** Two whole requests of 32 MiB, the reserves, up to 32 MiB of spare disk buffers, and about 30 MiB that the allocator has yet to give back.
It would take long writes that are passed on in pieces as they arrive. That needs a date and a sign of life for each piece.

## Since Q321 and Q322: a pool for the slow

**Problem.** The small pools were a wrong guess for clients on narrow links. A pool drains at the pace of those who fill it, so one such client made the others wait, for 60 s if its link was cut.

**Choice.** Once a second, a client that moves under 32 MiB a second takes what it holds to a fourth pool, of 256 MiB, if:

- over TCP, its replies wait for the link, or the same payload has been arriving since the last look; or
- it has held over 2 MiB of either at two looks, and still moves something.

It stays until 10 s after that has ended, until it is fast, or until [a write finds no room there](bugs/Q324-slow-clients-hold-up-a-long-write.md) although only its reads were slow. There its reads are made in pieces, and only 1 MiB ahead.
A client that takes nothing although its link is free stays where it is, and is closed if another starves. So a deaf crowd gains no memory.

**Rejected without a trial.**

- Closing a client whose link is silent. A backup must outlast a short cut.
- Letting a client that holds nothing pass the pool's size. Eight writes of 32 MiB would take 256 MiB again.

**Cost.** Memory: 1 MiB for each slow reader's connection, or its one request if that cannot be cut, and each slow writer's payload. Others can still wait about 2 s for a client that has just become slow.
