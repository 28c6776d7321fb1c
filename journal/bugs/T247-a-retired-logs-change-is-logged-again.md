# T247: A change in a log that 0.2.0 has retired is logged again

Status: open, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: an independent test of the operator's tools.

## How it showed

A node went back to 0.2.0, where a setting was changed and the log was retired. After the next upgrade, the change was logged again, with no asker.

## Cause

The file `audited` decides if the log lacks the key, and 0.2.0 does not update it.

## Why the checks missed it

The tests of [T205](T205-the-log-after-going-back.md) retired no log.

## Why it stays

Two runs leave the same settings, the same `audited` and a log without the key. In one, the retired log has the change. In the other, the file was edited while the node was stopped, which must be logged. No fix was tried.

## Test

`a_change_in_a_log_that_an_earlier_release_has_retired_is_not_logged_again` is expected to fail.

## Cost

None.
