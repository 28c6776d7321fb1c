# T189: After a guest's short pause, an old write lands on a newer one

Status: open
Found by: an independent test of the fixes for late writes. 0.2.0 does the same.

## How it shows

A node whose disk is out pauses for under 250 ms, and its host's client writes a block. A write that sat through the pause then replaces that. Its client still waits, so the history is linearizable, but G38 has no threshold.

## Cause

A pause counts only if the peer may have given up meanwhile. A host never waits for its guest.

## Fix

None has been tried.

## Test

`a_guests_write_that_sat_through_a_short_pause_lands_on_no_newer_one` is expected to fail.

## Cost

None.
