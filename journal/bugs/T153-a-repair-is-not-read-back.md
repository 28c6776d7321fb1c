# T153: `verify` passes a block whose repair cannot be read

Status: fixed
Found by: a lead from the tests of earlier fixes, which a scripted simulation then showed.

## How it showed

A disk took the write of a repair, and still gave errors for that sector. `verify` called the block repaired and the
nodes equal. The check that a node can read all before its peer gives a version up went by the same answer.

## Cause

A write was taken to heal its sector. The tests' bad sectors all healed so.

## Fix

Both checks read each repair back once it is durable, and count the block as damaged if that fails.

To record such a block as lost was weighed. But that means that neither disk has it, and the peer still does.
A client's read and the scrub read nothing back: they promise nothing of this disk, and report the damage each time.

## Test

`verify_does_not_pass_a_block_whose_repair_cannot_be_read`.

## Cost

One more read for each block that those checks repair. `verify` can fail during read errors that would pass.
