# N51: On the follower, a write whose client dies before its reply fences nobody

Status: fixed
Found by: an independent tester of the clients.

## How it showed

A holder went without a clean disconnect. A second client of the same node sent a write, and was killed before the reply. The write landed. The first was let in again, with a cache that lacked it.

## Cause

The follower fenced only when the write came back in the feed, and only if its connection was still there. On either node, a crash could also take back the fence of a write that the peer already had.

## Fix

Those that have made way are fenced before the write leaves the node, and the write waits until the memo has that (`Hold::may_send`). A write that is made alone still shares one commit with its fence.

## Tests

`a_holder_that_is_away_is_fenced_if_the_new_client_or_its_node_dies_before_the_reply` in the simulator ends the client, or its node, at each of 40 steps, on either side. It was seen to fail without the fix. The original case now refuses the first client.

## Cost

The first write after a holder has been replaced waits for one more commit and save of the memo. That holder is fenced even if the write is then dropped. No format or message changes.
