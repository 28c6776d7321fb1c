# Q6: A stale ticket holds once the volume is set exclusive

Status: fixed
Found by: an independent tester.

## How it showed

A guest used a volume with no known layout, and was saved. Another program wrote, and `access=exclusive` was set. The guest then wrote with its old cache.

## Cause

While the volume was not exclusive, nothing recorded that another program had written.

## Fix

With `auto`, the first such write marks each other client as fenced. That bars nobody until a setting makes the volume exclusive. The mark is made once for each client, so two programs that write in turn do not save the memo for it.
With `shared`, no client is remembered: a used ticket is void afterwards, and a count of writes shows which connections are stale. The program that wrote last stays, if it is connected.

An independent tester found three faults in the first form: a ticket that had come back to a `shared` volume passed for new, a layout from the peer's side of a cut lifted the marks, and the fill of a new disk counted as another's write. Each is mended, and has a test in `tickets.rs`.

A process that was away from a `shared` volume passed for a new one until [Q340](Q340-a-shared-volume-forgets-its-clients.md).

A member of an md RAID, bcachefs and bcache now make a volume exclusive too (row 27 of the list). A first block that cannot be read still counts as no layout.
That matters only for a layout that neither the memo, the store's note nor the peer has, as when an earlier build did not know it. To take such a block for a layout would make a volume with two writers exclusive for good.
That was built. It cured the expected failure, and failed 16 of the simulator's tests of bad sectors, each because a volume with no layout had turned exclusive.

Two runs show why. An earlier build has written block 0, the block has gone bad, and the peer cannot give it. In one run it held a RAID's header, and in the other a till's own data.
The stores differ only in a checksum, and the second volume must stay shared. A record that this release has once read the block would confine the wrong guess to the first start after an upgrade.
That was not built, since there it would shut out each till that has no ticket.

**Cost:** a write to a volume that is not exclusive looks through the remembered clients.

## Test

`a_ticket_that_went_stale_before_the_volume_was_set_exclusive_is_void`, `a_connected_client_keeps_a_volume_that_is_set_exclusive_only_if_it_wrote_last`, `a_raid_member_or_bcachefs_makes_the_volume_exclusive`.

`an_unreadable_first_block_hides_no_layout` is expected to fail.
