# T77: A start is ordered just as the address answers

Status: open
Found by: seed 1000003014176 `--service`.

## Fix

`experiments/no-start-once-the-address-answers.patch` passes that seed. It has not run on guests.

## Test

It is in that patch.
