# N34: a node that starts beside a peer that stays away serves alone

Status: open
Found by: the simulator (415190 `--swarm`).

## How it showed

B's disk hung twice within a minute, and A gave up on it twice and wrote alone. B was restarted with a sound disk and a sound link. After 2 s it answered a read from its old volume, without having met A.

## Cause

This is a cost of the fix for H3. A node that has given up twice in a row takes no link for 10 to 30 s (`Patience::is_resting`). Its peer cannot tell that from a cut, so after a start it serves what it has.
It says `separated`, and a write there makes a divergence, so nothing is lost. But B23 wants a node to catch up before it answers, and its peer is in reach.

## Fix

None was built. A resting node would have to take links, and end its rest for a peer whose hello shows that it has started since. That changes the protocol, and must not let a slow peer hold up sales at each try.

## Tests

`stories/open/a-start-beside-a-resting-peer.txt` fails with 54 of its 64 seeds.

## Cost

None.

## What is left

All of it. `every_open_story_still_shows_a_grave_failure` expects that story to fail.

For the README: While a node reports `PEER_SLOW`, it stays away from its peer for up to 30 s at a time. If the peer is restarted then, it serves its own, older data as in a cut, so wait for `connected` before you start its clients.
