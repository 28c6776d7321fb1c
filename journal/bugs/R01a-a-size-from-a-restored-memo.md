# R1a: the size of a loss is too small if the writer's memo is itself a backup

Status: open
Found by: an independent tester of the fix for R1.

## How it showed

Server b was down, and a sold alone. a's system was backed up after 3 of those sales. a was lost after 3,003, and rebuilt from that backup with a new data disk. Both nodes gave the loss as "up to 3 blocks".

## Cause

A size comes from the writer's memo. Nothing shows that this memo is a backup: a run in which a stopped at that moment, and lost only its data disk, leaves the same bytes.

## Fix

None yet.

## Tests

`losses::a_loss_is_not_understated_if_the_writers_memo_is_a_backup`, in the simulator, is expected to fail.

## Cost

None.

## What is left

"Unknown" would be true in both runs. To give it whenever the survivor has been down needs that fact in the hello, so that both nodes say the same. That was not tried. A survivor that was only cut off has the same gap, and closing that too would leave almost no loss with a size.

For the README: if a server's own directory is restored from a backup that was taken while it sold alone, a reported loss counts only the sales up to that backup. After such a restore, take the size as unknown, and go by the time since which writes are missing.
