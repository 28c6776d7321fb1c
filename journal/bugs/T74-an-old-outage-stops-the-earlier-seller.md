# T74: An old outage stops the earlier seller

Status: open
Found by: an independent test of the service's fixes.

## How it showed

A seller's daemon was down for 12 s in a cut. A minute later the standby took over, and the first seller stopped. The tills then lacked 827 of 1,089 sales, which stayed in its diverged volume. K8's fix brought this.

## Cause

`make_way_after_outage` holds until the next meeting. The judge's `check_halt` excuses the same case, and so is less strict than it was.

## Fix

None has been tried. Ending it at the first silent probe would bring K8 back for a seller that wakes while the tills' network is cut.

## Test

`an_outage_that_ended_before_a_takeover`, expected to fail.
