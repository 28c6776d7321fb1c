# T176: A move is audited as a change of settings

Status: fixed
Found by: an independent test of the service, on two guests.

## How it showed

The seller's daemon restarted while its units stopped for a move. Its log had no move, and said that the settings were changed.

## Cause

The entry waited only in memory for the stop to end. The judge does not read the audit log.

## Fix

It waits in the service's record.

## Test

`a_move_is_audited_although`.

## Cost

Two more saves for each stop. Nothing waits for them, so a kill during the first still loses the entry, and one during the second can repeat it.
