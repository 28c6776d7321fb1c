# N189: A loss is reported and ends unasked, after a release and two restores

Status: open
Found by: the simulator, in neighbour 88084274 of a story, at 163add2. It fails at 6e431fa too.

## How it shows

Node a loses a `resolve`, and its copy is released. Its data disk is restored to before the `resolve`, and then its whole machine to before the release. Node b reports a loss of a's, and drops it within milliseconds, although nobody has accepted it.
In this story the missing writes had been released, so nothing is lost. Whether a real sale's loss can end in the same way is not known. **After a restore, look for a loss in the audit log, and not only in `status`.**

## Cause

It has not been traced. It resembles [N153](N153-an-old-release-ends-a-new-loss.md), and its rate fell from 64 of 64 seeds at 6e431fa to 20 at 163add2.

## Test

The story `open/a-loss-ends-unasked-after-a-release-and-two-restores` is expected to fail.

## Attempts

No fix has been tried.
