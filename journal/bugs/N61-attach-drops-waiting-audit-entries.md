# N61: `attach` drops the audit entries that were waiting

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

While a node's audit log could not be written, an operator made three decisions. The data disk then failed, and a new one was attached. The mended log had none of them, and `audit` found nothing wrong.

## Cause

The entries waited in the old store's outbox. The log had one last try at them, and the new store began with its own.

## Fix

The new store takes over the entries that had happened, and the count of missed ones, and saves them. The log skips any that it has, and `twinvol events` does not show them again.
`attach` answers only once the new disk has made a commit, or has failed too. At first it answered sooner, and an independent tester lost two entries to a power loss just after it.

## Tests

`audit::decisions_that_wait_for_the_log_outlast_the_data_disk` fails without the fix, and `a_release_in_the_memo_outlasts_a_power_loss_as_soon_as_attach_has_answered` without that wait. The original case passes.

## Cost

One more commit at an `attach`, which waits for it. Entries are still lost if the daemon ends while neither the log nor the data disk can be written, since nothing else holds them.
