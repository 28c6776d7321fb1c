# Q413: `fleet release` destroys a copy that was settled `INCOMPLETE` while it asked

Status: fixed
Found by: an independent tester.

## How it showed

The plan was on the screen, and the copy was settled again with gaps. The answer "yes" destroyed it.

## Cause

The order names only the copy, and nothing was looked at again after the question.

## Fix

After the question it asks those pairs again, and fails each release that it would no longer plan (`fleet/mod.rs`). The time between that look and the order remains, as with `--yes`.

## Cost

One more survey of the pairs that are to lose a copy.

## Test

`a_copy_whose_evidence_proves_incomplete_at_the_prompt_is_not_released`
