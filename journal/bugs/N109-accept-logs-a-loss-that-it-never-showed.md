# N109: `accept` logs a loss whose size and time it never showed

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

On a failed disk with 500 lone sales, the prompt spoke only of "any writes". On a restored disk it named no loss at all. The audit log then said that the operator had accepted a loss of a certain size, since a certain time.

## Cause

Those losses are recorded by the `accept` itself, after the operator's answer.

## Fix

The prompt works them out with the same functions, and the request carries them like all else that was shown.

## Tests

`accept_shows_the_size_and_the_time_of_each_loss_that_it_logs`, for a failed disk, an old one and a peer that is out of reach. It needs the new field, so it does not build without the fix. The original case now shows both losses.

An independent tester then saw a former guest show its peer's loss a second time, under its own name. The test has that case too, and failed on it.

## Cost

The request has one more field. A command of an older version is refused where that field is not empty.
