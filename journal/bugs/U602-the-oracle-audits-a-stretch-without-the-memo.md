# U602: The oracle audits a bad stretch without the memo

Status: open
Found by: seed 52000000100631 of `--with stretches`.

## How it shows

A stretch fills a node's last commit with other bytes, and its power fails. If the other node gets a new or restored disk before this one starts, the oracle says that an acknowledged write has given way to older data.

## Cause

That audit opens the disk alone, and only the memo tells such a commit from a torn one. The node's own start has the memo, keeps the commit, and reports its block as lost.
So this is a false alarm of the check, which has not been changed.

## Test

The story `a-stretch-is-audited-without-the-memo` has the alarm. `a-stretch-over-the-last-lone-write` starts the node instead, and passes.
