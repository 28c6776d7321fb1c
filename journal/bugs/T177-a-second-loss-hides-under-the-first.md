# T177: A second loss hides under the first, which keeps its time

Status: fixed
Found by: the control of the planted bugs, seed 6000000000389.

## How it showed

One disk was restored, which lost a lone write. The other was restored before the resync, which lost earlier sales too. The report kept its time, so an auditor would have looked for too few.

## Cause

The open loss names a later write, which stands for the earlier ones. But no watermark named that write any more, and only then was a loss [widened](N56-a-loss-with-too-late-a-time.md).

## Fix

A loss is widened whenever it stands for writes that have newly gone.

Reporting those as a loss of their own was tried. It gave one loss twice in `accepting_a_loss_on_a_writer_that_remembers_less`.

## Test

The story `a-second-restore-widens-a-loss`, in which 14 of 64 seeds showed it. Its false divergence after two restores is K28.

## Cost

Such a loss may lose its size, or get an earlier time than it need have.
