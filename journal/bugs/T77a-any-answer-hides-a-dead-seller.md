# T77a: Any answer at the address hides a dead seller

Status: fixed
Found by: a review of the excuses in the service's judge.

## How it showed

The seller died, and another machine had its address. The standby said that the seller served, for ever.

## Cause

An answer at the address counted as a sign of sales, in the product and in the judge alike.

## Fix

The standby goes by the seller's own ARP questions, which T74's fix has marked. They are marked only while it really serves. The judge now takes no answer as an excuse.

Two more excuses became exact. A start may be halted only for a stop or a move away, and only after 20 s. A seller that woke may stop for an unknown answer only within 3 s, and must stop once it hears an earlier seller. Schedules from seed 2,000,000,000,000 on combine faults, and must sell before a failed disk or a busy mount is mended.

They found two small mistakes. A start in the very turn of a stop counted its time short, in seed 1000011002746. A move to a node with a crash loop hid the alarm for a turn, in seed 2000000000578.

## Test

`a_stranger_at_the_address`, `a_standby_that_boots_in_a_cut`, `nor_do_combined_and_lasting_faults`; installed, `stranger`.

## Cost

A standby that starts in a cut is critical for 2 s longer. On a network that drops the frames' padding, it is so after 30 s of any cut. Beside 0.2.0's runner any answer still counts.
