# T132: A woken seller sells on beside one that tells nothing

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

It first heard the address 5 s after waking. The other node sold while a second unit was starting, or ran 0.2.0. Both sold on.

## Cause

With T74's fix, only a new runner whose start had ended told its time of service.

## Fix

A runner tells it from when it has the address, and marks that it is still starting, so that the standby's alarm stays.

Beside 0.2.0 two runs look alike. The seller is cut off from both networks, pauses, wakes, hears silence for over ten minutes, and then an answer. In one run the standby took over during the pause. In the other it was down, and started long after. 0.2.0 sends the same frames in both. Stopping was tried, and is T74, which takes the earlier sales from the tills. Selling on is what 0.2.0 does, and raises an alarm. That is a choice between two harms, and does not show that no fix exists. The same holds between new runners on a network that drops the frames' padding.

## Test

`a_woken_seller_makes_way_for_one_that_is_still_starting`; installed, `frozen_in_two_cuts`. `a_woken_seller_makes_way_for_an_old_runner` is expected to fail.

## Cost

One more byte in the padding of a seller's ARP questions, which it now asks during its start too. The woken seller may make way for one whose start then fails.

## In 0.4.0

Nothing runs beside 0.2.0, and [the count](../two-sellers.md) is in the question itself, so the padding may be dropped. The tests are `a_message_is_heard_where_the_padding` and, installed, `beside_the_last_runner`. Beside a daemon of 0.3.0, two sellers settle only when linked.
