# Q350: A seller stops for a node that cannot sell

Status: fixed, by undoing a part of [Q70](Q70-the-seller-with-the-sales-stops.md)'s fix
Found by: an independent tester of that fix.

## How it shows

A node sold in a cut and went down. The other took over, and had no sale yet. The first came back without its cable to the tills, or with a unit that failed.
The seller stopped for it, nobody sold, and `service move` was refused. That happened in 4 of 4 runs.

## Cause

A seller without a sale made way for a linked node that had some. Nothing showed that this node could sell, and nothing gave the service back, since a diverged pair refuses moves.
The simulator's judge had been widened to allow such a stop.

## Fix

The rule is undone, and the judge is as strict as before. [The design](../two-sellers.md#a-node-that-was-down) has the options and the patch.

## Test

`a_seller_is_not_stopped_for_a_node_that_was_down`.

## Cost

That part of Q70 is open again: a node that was down stands by, and its sales wait in its version for `recover`. That is less bad than a depot that sells nothing until somebody comes.
