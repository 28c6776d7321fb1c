# N148: `status` hangs behind a deep queue, and calls a working daemon paused

Status: fixed
Found by: an independent tester of the link.

## How it showed

On a link of 6 MB/s with long buffers and 64 MiB of writes queued, `status` took up to 10 s, and sometimes said that the daemon does not answer.

## Cause

The daemon puts off its reports for a moment after its lease has run out. That moment counted from the end of the latest lease. Renewals that had just run out when they arrived moved it on, for as long as the queue lasted.

## Fix

It counts from the end of the latest lease that was still good when it came (`node/lease.rs`). The lease itself is as before.

## Tests

`a_node_does_not_put_off_its_reports_for_as_long_as_a_deep_queue_lasts` fails without the fix. In six runs with real processes no `status` took over 2 s, while 4758c70 had many that did.

## Cost

In that time the node now says `separated`, as it already did behind longer buffers, since it has no lease.
