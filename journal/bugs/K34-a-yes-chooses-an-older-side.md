# K34: A `resolve` that waited for its yes chooses an older version

Status: fixed
Found by: a review of [L10](L10-not-what-was-shown.md), and then the simulator.

## How it showed

A side was already an old disk when `resolve` showed it. It went back again, and the copy of what it had had was released. The yes then made the older version the winner.

L10's own case, with one restore, no longer shows: the peer finds that out, and the name changes.

## Cause

A divergence's name said only whether a side is outdated, and which copies are listed. No test restored a side twice.

## Fix

An outdated side writes nothing, so its tip is now part of the name.

The first attempt kept released copies in the name. It failed, since a node that has not fetched a copy keeps no record of its writes.

## Test

`nor_is_it_once_a_whole_machine_has_gone_back` has 32 cases, and fails without the fix.

## Cost

A node of 0.2.0 has another name for such a divergence. Give each node the name that it showed.
