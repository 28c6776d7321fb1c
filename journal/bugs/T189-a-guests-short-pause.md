# T189: After a guest's short pause, an old write lands on a newer one

Status: fixed
Found by: an independent test of the fixes for late writes. 0.2.0 does the same.

## How it shows

A node whose disk is out pauses for under 250 ms, and its host's client writes a block. A write that sat through the pause then replaces that. Its client still waits, so the history is linearizable, but G38 has no threshold.

## Cause

A pause counts only if the peer may have given up meanwhile. A host never waits for its guest.

## Why the checks missed it

The history is linearizable, and the scripted pauses of a guest outlasted the link timeout.

## Fix

A host pings its guest for its own clients' writes. It answers them once the guest has replied, or once the pause is so long that the guest will count its waiting writes as late. So both writes stay in flight while a short pause lasts.
It does that only on a shared volume, while the guest has clients.

The guest gives that length in a new, optional field of its pulse. For 0.2.0, half of the host's `link_timeout` stands for it.
Beside an impatient host, a guest went by its last lease, which could be a long one from before. It now goes by its own `patience` if that is shorter.

## What was left in 0.3.0

An independent test of this fix showed, with real daemons, that it only narrows the bug. Both histories are still linearizable, and no further fix was tried.

- A guest that wakes answers the ping before it has read and forwarded its clients' waiting writes. The host's write is then acknowledged and read back, and the older one replaces it. After a pause of 100 ms that happened in 26 of 30 runs, against 30 of 30 before the fix and 0 of 30 in a level pair. The answer would have to follow those writes.
- Beside a guest of 0.2.0 the host answers after 350 ms, but that guest lets the old write land after pauses of 350 to 600 ms: 31 of 31 writes, and 0 of 15 after 800 ms or more. This part has no test.

## What else was tried

At first the host worked the length out from its own settings. With that old lease, the write still landed after a pause of 25 ms, and unequal settings would have done the same.

A lower threshold on the guest was only considered. It cannot tell a write that was sent before the host's from one sent after it, so it would fail both, at each hiccup of a busy machine.

## Tests

`a_guests_write_that_sat_through_a_short_pause_lands_on_no_newer_one` and `no_length_of_a_guests_pause_lets_its_write_land_on_an_acknowledged_one` fail without the wait.
`a_write_that_waits_on_a_briefly_paused_guest_lands_on_no_newer_one` does it with real daemons.
`a_write_that_a_guest_reads_after_its_hosts_ping_lands_on_no_newer_one` was expected to fail.

## Cost

Such a host's write takes at least a round trip. At a cut or a pause it waits up to half of `link_timeout`, or as the only writer up to three quarters of a short `patience`.

## The fix in 0.4.0

The host sends `Call` in the lane of the writes. The guest sends `Present` in that lane, once it has forwarded all that was in its
sockets when the call came. The host replies to its own client once those writes have their places, or at the same limit as before.
With real daemons, the newer write was replaced in 0 of 30 runs, against 14 of 30.

Two stricter rules were built and dropped.

| Rule | What happened |
|---|---|
| Refuse any write that may be older than an acknowledged one to its blocks | Three tests of `unseen.rs` failed, which demand that a waiting client's older write be taken |
| The answer also follows the writes that the guest has read, and holds up behind a trial | The host's sale waited 350 ms for the guest's memo, and a write that had been taken now got EIO |

So G38 now says that two writes which are in flight together may land in either order. That still happens if a pause and a backlog
together outlast the limit, or if the older write waits for the guest's memo. A guest of 0.3.0 knows no `Call`, and [gets a ping](U42-no-wait-for-a-guest-of-0.3.0.md).

A client that stopped within a request made the guest keep every later call. It now keeps 256 dates at most. Such a client holds the
host's writes up once, for the limit, and they are then not held for that guest until it answers again.

Tests: `a_write_that_is_acknowledged_and_read_back_is_replaced_by_no_older_one_of_the_guests`, and with real daemons
`what_a_host_has_acknowledged_and_shown_is_replaced_by_no_write_from_its_guests_pause`.
