# T189: After a guest's short pause, an old write lands on a newer one

Status: open in part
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

## What is left

An independent test of this fix showed, with real daemons, that it only narrows the bug. Both histories are still linearizable, and no further fix was tried.

- A guest that wakes answers the ping before it has read and forwarded its clients' waiting writes. The host's write is then acknowledged and read back, and the older one replaces it. After a pause of 100 ms that happened in 26 of 30 runs, against 30 of 30 before the fix and 0 of 30 in a level pair. The answer would have to follow those writes.
- Beside a guest of 0.2.0 the host answers after 350 ms, but that guest lets the old write land after pauses of 350 to 600 ms: 31 of 31 writes, and 0 of 15 after 800 ms or more. This part has no test.

## What else was tried

At first the host worked the length out from its own settings. With that old lease, the write still landed after a pause of 25 ms, and unequal settings would have done the same.

A lower threshold on the guest was only considered. It cannot tell a write that was sent before the host's from one sent after it, so it would fail both, at each hiccup of a busy machine.

## Tests

`a_guests_write_that_sat_through_a_short_pause_lands_on_no_newer_one` and `no_length_of_a_guests_pause_lets_its_write_land_on_an_acknowledged_one` fail without the wait.
`a_write_that_waits_on_a_briefly_paused_guest_lands_on_no_newer_one` does it with real daemons.
`a_write_that_a_guest_reads_after_its_hosts_ping_lands_on_no_newer_one` is expected to fail.

## Cost

Such a host's write takes at least a round trip. At a cut or a pause it waits up to half of `link_timeout`, or as the only writer up to three quarters of a short `patience`.
