# K8: A frozen seller wakes in a cut, and sells beside the standby

Status: fixed
Found by: the review of the service's design.

## How it showed

Both nodes kept the address until the link returned. A fence that had begun also went on after the link's return.

## Cause

A seller never asked for an address that it had. `frozen_seller` wakes with its link.

## Fix

A seller probes every 2 s. It stops if the address answers, and it has had an outage as long as the takeover since it last met its peer. Stopping at any answer would let a misconfigured printer end all sales, so that only raises T33's alarm. A meeting ends the fence command.

## Test

`a_seller_that_wakes_in_a_cut`, `a_fence_is_called_off`; installed, `frozen_in_a_cut`.

## Cost

It may write in the moment before it hears the answer, so the pair can still diverge. A machine whose clock stood still too only raises the alarm.
