# T74: An old outage stops the earlier seller

Status: fixed
Found by: an independent test of the service's fixes.

## How it showed

A seller's daemon was down for 12 s in a cut. A minute later the standby took over, and the first seller stopped. The tills then lacked 827 of 1,089 sales, which stayed in its diverged volume. K8's fix brought this.

## Cause

`make_way_after_outage` held until the next meeting. The judge's `check_halt` had been given the same rule as an excuse.

## Fix

A seller that wakes, hears silence, and later hears the address cannot tell by itself whether the takeover came before or after it woke. Ending the rule at the first silent probe, or after any fixed time, would bring K8 back. So the other seller now says it. Its ARP question, every 2 s, has its time of service in the frame's padding. A seller that has had an outage stops only if that time is longer than its own, as it would at a meeting.

Within 3 s of waking, any answer still stops it. That spares the wait for the next question, and works beside 0.2.0, which tells nothing. A seller without an outage never stops for a frame, since anybody on that network can send one.

## Test

`an_outage_that_ended_before_a_takeover`, `a_seller_that_woke_after_a_takeover`, `a_seller_that_wakes_makes_way`; installed, `old_outage`, `frozen_in_two_cuts`.

## Cost

Beside 0.2.0's runner, or on a network that drops the padding, a seller that first hears the address more than 3 s after waking only raises `SERVICE_UNREACHABLE` until the two meet.
