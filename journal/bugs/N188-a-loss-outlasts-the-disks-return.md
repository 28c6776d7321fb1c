# N188: A loss is still shown after its disk has come back

Status: open
Found by: an independent tester of the fix of N183. 4758c70 has it too.

## How it shows

Node b sells alone, and its disk fails under load during the resync. With a blank disk, both nodes rightly report a loss. The old disk then comes back, and every acknowledged write is readable again, but `WRITES_LOST` stays and still advises bringing that disk back.
With real processes it stayed in 8 of 36 runs on 4758c70, and in 12 of 38 after N183, which may have made it likelier. **Check the sales in the volume and the copies, and then `accept`.**

## Cause

It has not been traced. The loss probably also names a write that was in flight when the disk failed, and that never reached it.

## Test

`a_loss_ends_when_a_disk_that_failed_under_load_comes_back` is expected to fail. It has the same steps in the simulator.

## Attempts

No fix has been tried. One must not end the loss for a disk that is merely an older backup.
