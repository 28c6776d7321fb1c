# N57: a write that the peer has only heard of comes to pass for lost

Status: fixed, the rest by [K14](K14-a-heard-of-write-is-called-lost.md)
Found by: the simulator (the ordinary 50001363, 51052937 and 51080500, with a history of 8), as part of N36.

## How it showed

Both nodes reported a loss, though no disk had been replaced and nothing was missing.

## Cause

A node watches the peer's stamp from a meeting on. If no feed followed, the peer did not know that, and its history forgot the way from its volume to that write once it was full. The watcher then found the write nowhere. That takes more than 2,000 generations without a meeting that the watcher has saved.

## Fix

The history also spares what the peer may be watching: what its last hello missed, and each stamp that this node may have told it since. Of more than 16 such stamps it keeps the oldest 8 and the newest 8.

## What is left: two runs

`A` sells in a new generation before each of 21 links. Its hello arrives only on the 11th, and `B`'s on none. `A` then begins a whole history of further generations, and the two meet.

1. Nothing else happens. `A`'s volume has the 11th sale.
2. Straight after the 11th link, `A`'s machine is restored to before that sale. It is lost, and only `B`'s memo knows of it.

`B` has the same bytes in both. `A` has the same history and memo, but for random IDs: neither names the 11th generation. Its volume may be the same too, since later sales can overwrite that block.
`A` cannot know which hello arrived, and each ID is drawn at random. So to judge them all it would need some bits for each link, without end. Any bound has this edge, and a larger one only moves it.

Both runs report a loss, which one `accept` ends. `a_heard_of_sale_that_went_with_a_restore_is_reported_after_the_history_has_turned_over` has the second, and `a_heard_of_sale_that_its_seller_has_only_forgotten_is_reported_too` the first.

Two other answers were weighed, and not built.

- A possible loss, whenever the history is too short to show that a write is lacked. That would also soften the report of every real loss that is found so late, and let backups replace the image that has the sale.
- A node with a full list could hold its hello back until the peer has said what it watches. That avoids the two runs. But both lists can be full, so it needs a message before the hellos, from a peer whose identity has not been checked yet.

### An independent check (model-labelled)

**That the two runs cannot be told apart is a true limit. That the first is reported as a certain loss is not: it is this design's choice, and a wrong report.**

Let each of n sales be one of two. If `A`'s last state could judge every hello that it might have sent, one could try both first sales against it, then both second ones, and so read back all n.
So that state has n bits, whatever the IDs are made of. A hash chain, a signature or an accumulator does not escape this, since none has a witness here. A counter for each start would settle only runs without restarts.

Holding the hello back does not tell the runs apart either. `B` then never hears of the sale, so the first run is right, and the second loses it in silence, as any rollback of an unheard sale does.
That leaves three answers: a false loss, a silent one, or a possible loss in both runs. Only the last is true of both.
The objection to it above is too wide. It need apply only to depths at which `A` has dropped a stamp from its list, and one range in the memo would say which those are. That is not built.

## Tests

`history::a_sale_that_the_peer_has_only_heard_of_does_not_come_to_pass_for_lost` fails without the fix, and so does the story `false-loss-of-a-write-that-was-only-heard-of`, with 7 of its 64 seeds.
The four seeds that N36 named had stopped failing by 1a0547d, so they could not be run again. No false loss was seen in 15,000 fresh schedules that all had a history of 8.

## Cost

The memo of format 3 has one more field. No commit is added, and nothing waits for it.

## Attempts that failed

To name those writes only when the peer's hello arrives missed the meetings in which only this node's did.
