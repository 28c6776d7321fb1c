# T186: The only writer leaves a modest link because of its own ballast

Status: fixed
Found by: [other seeds](../lucky-seeds.md) for a simulated incident.

## How it showed

With the short patience, slow disks and a link of 200 kB/s, 7 of 24 seeds split within 30 s.

## Cause

Behind the ballast of a trial, a writer demanded 400 kB/s, although that trial asked for much less.

## Why the checks missed it

Their seed was lucky.

## Fix

It demands the trial's own rate. Two of those seeds still split, with no ballast on the link. A block takes 20 ms there, and the patience is 30.

## What else was tried

Nothing.

## Test

`the_only_writer_stays_beside_a_jittery_link_or_disk` failed without this.

## Cost

A link that turns narrow during a trial is left later.
