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
