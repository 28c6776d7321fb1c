# N420: On a nearly full disk, ordering begins again for ever

Status: fixed
Found by: the store's model, seeds 1000001664 and 1000002654.

## How it shows

An idle store with a scattered volume and almost no free space never stops writing.

## Cause

A window's visits left the disk too full, so the window was given up. That freed enough for the next to begin at once.

## Fix

After giving one up it rests for 10 s, and twice as long each further time, up to a day.

## Test

`ordering_does_not_begin_again_for_ever_on_a_nearly_full_disk`.
