# `settle` logs incomplete evidence as if it were whole

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

Head office saw a closed case and a hash, although the folder had gaps, or the copy had unreadable blocks.

## Cause

The gaps were only a warning on the terminal, and the blocks were not looked at.

## Fix

`settle` warns of both, and puts `INCOMPLETE` and their counts in front of the evidence's name. A field of its own would not reach the log of a node that runs an older release.

## Test

`settle_says_and_logs_that_its_evidence_has_gaps_or_its_copy_unreadable_blocks`

## Cost

In that case `evidence.name` is more than a file's name.
