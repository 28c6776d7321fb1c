# Q488: The oracle misses a write after a `promote` that a power loss cut short

Status: open; probably the oracle's gap
Found by: fresh schedules, as seed 9960338 `--restores --with trims,early-writes`.

## How it shows

A node with a new disk has sold through its peer. In a cut, that peer promotes a copy, and loses power before it answers. The new disk then follows the promoted volume, and the oracle says that this lacks the sale.

## Cause

The promotion took effect, and kept the old volume as a copy, which both nodes list. That is what a `promote` should do. The oracle seems to allow for it only after an answered one. Nobody has checked that independently, and the oracle is unchanged.

## Test

The story `a-promote-is-cut-short-beside-a-new-disk`, with two `known` lines. The second is the failure of seed 9680237.
