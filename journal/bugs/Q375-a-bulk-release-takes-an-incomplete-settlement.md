# Q375: A bulk release takes a copy whose evidence may lack sales

Status: fixed
Found by: an independent tester, by reading.

## How it showed

`settle` warned that the evidence had gaps, and to see to that before the release. A later `fleet release --all` took the copy all the same.

## Cause

The plan asked only whether the copy was settled.

## Fix

It skips a copy whose latest settlement is `INCOMPLETE`, unless that is named. The audit still closes the case, since an operator has decided it, and shows that word in its steps.

## Cost

Such a copy keeps its room until it is named, or settled again.

## Test

`a_copy_whose_evidence_is_incomplete_is_released_only_by_name`
