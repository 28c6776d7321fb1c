# K54: Callers from many addresses displace an operator

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: a review.

## How it showed

With over 64 callers at the admin port, each from an address of its own, the oldest was sent away. That may be an operator on a slow link.

## Cause

Only the number of callers from an address counted.

## Fix

The node remembers the last 32 addresses from which an operator's key was proved. Callers from those keep their places, unless they have over half of them. **Cost:** none.

## What is left

A restart forgets the addresses, so a first call can still be displaced. So can a scrape, since HTTP proves nothing about its caller. A trusted peer can still keep a node busy.

## Test

`callers_from_many_addresses_do_not_displace_an_operator_who_has_called_before` failed before. `callers_from_many_addresses_do_not_displace_a_slow_one` is still an expected failure, for HTTP.
