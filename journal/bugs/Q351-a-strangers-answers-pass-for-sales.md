# Q351: An unrelated container's answers pass for sales

Status: fixed, by undoing a part of [Q70](Q70-the-seller-with-the-sales-stops.md)'s fix
Found by: an independent tester of that fix.

## How it shows

A standby took over in a cut, and wrote some housekeeping for no till. It also hosted an unrelated container, which a monitor polled each second.
The real seller stopped for it, and its sales left the live database. That happened in 4 of 4 runs with a till over UDP, and in 3 of 5 with one on the server itself.

## Cause

The runner overheard answers from every address but the machine's own, and could not tell whose they were. One within 5 s of any lone write counted as a sale.

## Fix

The runner no longer overhears anything. [The design](../two-sellers.md#tills-that-the-daemon-cannot-see) has the options and the patch.

## Test

Only the tester's script, which takes a real systemd. The repository has no test of it, since nothing is left that reads those packets.

## Cost

That part of Q70 is open again: where the daemon sees no sale on either node, writes decide. So a standby's housekeeping can outweigh sales over UDP, or those of a guest or container.
