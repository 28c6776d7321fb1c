# U551: Both nodes send one backup over a thin link that has no `--limit`

Status: fixed
Found by: the fix of [U371](U371-both-nodes-send-one-backup-over-a-thin-link.md), which left it, before any release had it.

## How it showed

At 1 Mbit/s the store got 4.3 MiB for 3. And the node that had planned a backup always went on with it, even after the other had taken it over.

## Cause

Only whole objects showed that a node was sending, and nothing recorded a takeover.

## Fix

[Claims at the target](../head-office.md#who-sends).

## Test

`a_node_on_a_thin_link_is_not_taken_for_stalled_without_a_limit`, which failed before, and `a_sender_that_has_been_replaced`.
