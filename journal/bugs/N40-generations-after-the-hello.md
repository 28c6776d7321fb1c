# N40: A node that was level says `behind`, and closes a client at the next cut

Status: fixed
Found by: the simulator (50003656 `--restores`), once its excuse for a reader of a write in flight ended at each meeting.

## How it showed

A follower caught up, and the pair was `connected`. At the next cut the follower said that it was behind, which it was not, and closed a connection that had read through the peer during the resync.

## Cause

The start of a feed carried only the generations that the leader's tip names. If two had begun since the hello, one after the other, the follower never learnt the first. It could then not prove that its volume had anything from before that one.

## Fix

The start of a feed carries every generation of the writes that the follower lacks.

## Tests

The story `two-generations-begin-after-the-hello` failed with 45 of its 64 seeds without the fix, and passes with it, as do 3,000 variations.

## Cost

That message can be as long as the history in a hello. Its layout has not changed.

## Changed tests

These rules were narrowed, and none was widened.

- A connection that has read a write in flight may be closed only until the pair is next level, in the oracle and in the drill.
- A copy of writes in flight may have unreadable blocks only if it is listed with lost blocks, beside a reported loss.
- A current node may lack an acknowledged write after a restore only while a copy is listed, or a loss is reported.
- An `accept` on a disk that was never filled lets a block show again only zeros, or what the peer's volume may have.
- No write may be gone that was acknowledged before the time that a reported loss gives, also if its size is unknown. For that check the two wall clocks now agree in runs with an odd seed.
