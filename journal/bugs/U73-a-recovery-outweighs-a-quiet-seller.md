# U73: A takeover's recovery can outweigh a quiet seller's sales

Status: open
Found by: the design of [the rule for two sellers](../two-sellers.md), and shown in the simulator.

## How it shows

Both networks are cut, and the standby takes over. The tills' network returns while that start is under way. The first seller has made a few sales, and stops for a rival that has made none. 0.3.0 would have kept it. Its sales leave the live volume, and are kept in its version of the diverged pair.

By the code, the recovery also counts for good if that start fails, or if the daemon restarts during it. And sales that are made during a start which then succeeds do not count.

## Cause

A node cannot tell a recovery's writes from the sales of a unit that is up while another still starts.

## Options

Not counting the first 30 s of a start would cover PostgreSQL's usual recovery. It is a guess from a clock, and a woken seller would then beat one that has sold in those seconds, which `frozen_in_two_cuts` forbids. It was not built.

## Test

`a_quiet_seller_outlasts_a_takeover`, which is expected to fail.
