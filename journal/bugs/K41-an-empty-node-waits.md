# K41: An empty node waits for a slow peer without a limit

Status: fixed in part; the rest is [a limit that a better system could avoid](../../docs/guarantees.md#limits-that-a-better-system-could-avoid)
Found by: a review of the known limits.

## How it shows

Its clients' requests stay unanswered for as long as the peer gives no answer.

## Why it stays

Two runs look alike to the empty node until the peer answers: in one a block holds a sale, and in the other it does not. So no data that it could give is right in both. A limit could only turn the wait into EIO, which aborts a mounted file system, although the answer may be about to come. G42 and G65 promise the wait. No fix was tried.

## Test

`an_empty_disk_answers_nobody_until_it_has_met_its_peer` demands the wait before the meeting.

The other half of K41 is that about 200 remembered clients keep new ones out. The memo has no room for more, and to forget one would let it back with a stale cache. `remembered_clients_keep_no_new_one_out` is expected to fail.

## Cost

None.

## In 0.4.0

The second half is fixed: [tickets](../tickets.md) never fill the list, and always get in. Tests: `remembered_clients_keep_no_ticket_out`, which replaces the expected failure, and `any_number_of_spent_tickets`.
