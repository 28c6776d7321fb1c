# N120: TCP writers of the same blocks hold everybody up, and can split a sound pair

Status: open
Found by: an independent tester of the mends of N97.

## How it showed

TCP clients on both nodes of a shared volume kept writing the same blocks. After one stall of 20 ms, a bystander fell from 165 writes a second to 7, and a node left its peer as too slow.
With such a stall every 0.27 s, the pair diverged within a minute in 6 runs of 6. Unix sockets are not affected, and nor is 72656f3. No loss was seen.

## Cause

[N97](N97-a-dead-tcp-client-passes-for-alive.md) caused it, and stays, since the old bug lost an acknowledged write. By reading: a write that is over 10 ms old waits for its client's acknowledgement, which that delays by 40 ms.
All writes wait behind it, and so become that old in turn. The waits are also charged to the peer.

## Tests

`nor_do_they_starve_a_bystander_after_short_stalls` is expected to fail.

## What is left

No fix has been tried. One could ask all waiting clients at once, without the 100 ms of [N115](N115-dead-connections-one-after-another.md), and keep these waits out of `node/patience.rs`.
