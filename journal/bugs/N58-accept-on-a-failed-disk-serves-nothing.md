# N58: after `accept` on a failed disk, the node still serves nothing

Status: fixed
Found by: a reading of the simulator's traces, while N36 was analysed.

## How it showed

A write was in flight at a cut, the node sold alone, and its disk failed. With the link back, `accept` gave up those sales and answered that it was done. The node went on refusing every request, and another `accept` changed nothing.

## Cause

A loss is named by its last writes, and only those are written off. The meeting asked for each stamp of the volume's tip to be written off, and that can still have the earlier ones too.

## Fix

It asks only for those that no later one stands for (`misses`).

## Tests

`memo::accept_lets_a_guest_serve_although_it_had_a_write_in_flight_at_the_cut`, in the simulator, fails without the fix.

## Cost

None.
