# N126: A write that a hung memo holds up behind a guest's trial lands on a newer one

Status: fixed
Found by: a developer, with the simulator, while checking a doubt about the fix of [N119](N119-a-guests-second-try-lands-on-a-newer-write.md), which caused it.

## How it showed

A guest's first write was on its way when the disk of its memo hung for 0.9 to 3 s. A second write to that block waited behind it, and the leader's client wrote the block meanwhile.
When the memo was back, the second write replaced the newer one, though G38 says that it fails. Its client was still waiting for it. The write of a client that has died, seen or unseen, did not land.

## Cause

Since N119 no write passes a trial, and a trial waits for the memo. Only the memo's probe before the first write counted as standing still.

## Fix

If the queue has stood behind such a trial for half the link timeout, its writes are late, and the nodes meet again before any of them is sent (`Node::meets_again_after_trial`). That is what the probe does.

## Tests

`a_write_that_the_memo_holds_up_for_long_fails_though_its_client_still_waits` fails without the fix. `a_dead_clients_write_yields_to_one_made_while_it_stood_behind_a_guests_trial` holds the case of a dead TCP client. Both run in the simulator; neither was tried with real processes.

## Cost

One more meeting after such a hang, and EIO for the writes that it held up if the leader's clients have written their blocks. No format changes.
