# Q484: Clients keep the size of another volume's disk

Status: fixed
Found by: an independent tester.

## How it showed

A larger disk of another depot was attached by mistake. A client that opened the volume then was told that disk's size, and its reads failed.
Once an empty disk had been attached, the same connection was served the real volume, with errors beyond its end.

## Cause

Clients were closed when the size rose, and not when it fell.

## Fix

`attach` closes each client that was told more than the volume now has. The others stay.

## Test

`a_client_that_was_told_a_foreign_spares_size_is_closed_when_the_right_disk_comes`.

## Cost

None.
