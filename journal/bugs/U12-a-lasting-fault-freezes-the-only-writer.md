# U12: A fault that lasts freezes the only writer for much of its time

Status: fixed
Found by: a comparison with 0.2.0.

## How it showed

With default settings, a limping peer, a narrow link or 30% loss held the only writer for 5 to 11 s of 20. In the simulator it was up to 18.6 s.

## Cause

[T4](T04-a-blip-puts-sales-on-one-disk.md) raised the patience from 30 ms to 0.7 s, and two things had been sized by the old one.

- Each new try got the whole patience, and the rest between two tries stayed at 1.4 s.
- The patience was also what a fair peer may add to each write. So stalls of under 0.7 s never added up.

## Why the checks missed it

They bounded the longest wait, and with the short settings.

## Fix

Long waits are taken off the patience. [Leaving a slow peer](../leaving.md) has the options and the figures.

## Tests

The simulator's `long_waits.rs`. `make bench PART=stall` now gives the time in waits of over 0.1 s.

## Cost

Beside a peer that keeps stalling, nearly all writes are on one disk, and mirroring is back up to 10 s after the fault has ended.
