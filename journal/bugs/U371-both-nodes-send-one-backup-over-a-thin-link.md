# U371: Both nodes send one backup over a thin link

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md#a-second-check-with-a-real-store), before any release had it.

## How it showed

With the manual's `--limit 2MiB`, the store got 154 MiB for 96 when both nodes were asked, and 144 MiB with `--every 20s`. The link carried twice the limit.

## Cause

A node takes over once no object has arrived for 15 s, or for `--every`. Six packs share the limit and end together, which took 24 s.

## Fix

It also waits for as long as those packs take at the limit. That left a link that is thin without a limit, and [U551](U551-both-nodes-send-without-a-limit.md) has replaced this rule.

## Test

`a_node_that_keeps_to_its_limit_is_not_taken_for_stalled`, which failed before.
