# L4: `empty` lets a stale holder overwrite sales

Status: fixed
Found by: the review of fd06d48.

## How it showed

A holder sat idle on a full node while the other node sold. After `empty` the pair became `connected`, the holder was still there, and it wrote its old cache over those sales.

## Cause

Whether a cache was stale was judged by the node's volume and its stamp. `empty` sets both anew, and so do `accept` and a restore. L5 to L8 are other ways round the same judgement.

## Fix

One rule, in `mirror/src/cache.rs`: a holder may write only while the volume has gained nothing, since it opened, that it did not write itself.

- The memo keeps the version on which a node's clients opened. Only their own writes add to it.
- Before each turn's openings and writes, the version that they are served is compared with that. If it has anything else, they are all fenced. So no command or switch needs a fence of its own, and `empty` has none.
- A meeting asks the same of the peer's volume.
- A generation names only the node whose clients wrote in it. Its writes count as the present clients' own only if those have written, and have been served the pair's one volume, since they opened (L5).
- A client that is away is fenced when another client of its own node writes, if its grace period is over or that other client did not hold together with it and came after it went. Clients that hold together on one node still count as one.

## Tests

In the simulator's `stale_caches.rs`: `empty_fences_the_holder_of_the_old_volume` and `a_holder_that_is_away_is_fenced_when_a_new_client_of_its_own_node_writes`. Both were seen to fail without the rule. `clients_that_hold_together_both_come_back_after_a_restart` guards against fencing too much, and so does `a_client_that_is_there_when_the_peers_setting_turns_exclusive_becomes_the_holder`, which failed on the first form of the rule. The original script, with real daemons, now keeps the sale.

The schedules of `--holds` now empty a disk under a mount, and mount old volumes. With the rule taken out, 89 of their first 2,000 seeds failed gravely.

## Cost

The hold's part of the memo is up to about 250 bytes longer (format 4), and is saved at a client's first write and with each generation. Each turn with a client compares two tips. Speed was not measured.
Of two clients of one node that are both away for longer than the grace period, the second to come back is fenced if the first has written.

## Attempts that failed

- Only a client that was wholly unknown counted as coming after another. An independent tester showed that one which was still remembered could write in a holder's place, and that holder then came back. `a_holder_that_is_away_is_fenced_when_a_client_from_before_it_writes` fails on that form.
- Once the holders had written on a linked pair, every generation of their node counted as theirs. The simulator brought back a disk with lone writes of earlier clients (the story `lone-writes-come-back-under-a-holder`). A lone generation now counts as theirs only if it was noted with its first write.

## Changed tests

- The oracle now also fails a holder that writes over acknowledged writes of earlier clients of its own node, over those of a client that took its place, or after it was away as the volume turned exclusive. It excuses a fence in those cases, when a replaced disk brings back writes from before the cache, and, until the pair is next connected, when a client opened a lone volume that lacked an earlier write of its own node (see L5).
- `a_merge_never_makes_a_node_wait_for_a_block_that_it_wrote_itself` needs five of its seeds to leave a write in doubt. The memo's extra commit moved the dice, and four of the 40 did. It now plays 160 seeds, those 40 among them, with the same checks.
- The planted bug `gone-never-fenced` now takes out the fence for another client of the same node. The line that it used to take out is covered by the rule as well, so its absence shows nothing.
