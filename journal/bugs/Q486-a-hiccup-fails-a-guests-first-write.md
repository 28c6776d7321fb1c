# Q486: A hiccup fails a guest's first writes

Status: open
Found by: `a_peer_whose_disk_is_full_does_not_stop_sales`, once, on a machine with four times as much work as cores.

## How it shows

On a shared volume, a node has no disk and serves through the only writer. Its client begins to write over blocks that the other wrote a moment ago, and the node stands still for 22 ms or more. Those writes get EIO. Nothing is lost.

## Cause

Beside the only writer, so short a pause makes a waiting write late ([Q360](Q360-a-short-pause-without-a-lease.md)). The host refuses a late write in each block that it has written alone in this session, however long ago.
Once the guest's clients have written, the host is no longer the only writer, and only a pause of 0.35 s counts.

## Fix

None was built. The host could forget each block whose roll call the guest has answered. That changes the rule that keeps a late write off a newer one, so it needs a tester.

## Tests

`a_hiccup_fails_no_first_write_of_a_guest` is expected to fail. `a_hiccup_fails_no_write_of_a_guest_that_is_selling` is its control.
