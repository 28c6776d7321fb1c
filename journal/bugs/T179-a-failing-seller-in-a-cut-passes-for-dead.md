# T179: A seller that keeps failing in a cut is taken for dead

Status: open
Found by: an independent test of the service's fixes, on two guests.

## How it showed

Its disk filled during a cut. The standby took over, and went on at the meeting. The live database lacked 175 of 341 sales, which stayed in the diverged volume.

## Cause

A seller that has failed drops the address, and so is silent.

## Fix

None has been tried. It could go on telling the standby that it lives. Nobody would then sell.

## Test

`a_seller_that_keeps_failing_in_a_cut` is expected to fail.

## Cost

None, since nothing was changed.
