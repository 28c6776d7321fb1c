# T22: Sales stop after a burst

Status: open
Found by: an independent test of the store under load.

## How it showed

No write was answered for 2 to 24 s.

## Cause

The log's limit falls with the load, below what the log holds, and the least ration uses up the rest before the lap ends.

## Fix

`experiments/log-keeps-its-length.patch` lets the length fall only as zones come free, and rationed writes grow the log beyond it. In its model, a stop of over 90 ticks became one of at most 5. Two things keep it out. A log that cannot grow still stops for 99 ticks. And `breaking_any_rule_of_the_paged_store_fails_the_model` no longer finds a seed that notices `VisitOnlyWhatIsSettled`, which needs a case of its own. The patch's first test passes without the fix too. It has not run on a real disk.

## Test

T22 in `testing/open-bugs/scripts.txt`, expected to fail.
