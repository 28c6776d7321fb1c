# T24: A node that never sold counts as the last seller

Status: fixed
Found by: an independent test of the installed service, on two guests.

## How it showed

After a refused `start --force` in a cut, or an isolated takeover, a blackout started the standby without 353 of 394 sales. The refused command also undid `--takeover never`.

## Cause

The tenure was taken with the order and never given back. The runner mounted before it read the probe. Between diverged nodes the tenure alone decided, and the one that starts second always has the higher. The simulator's judge made the same assumption.

## Fix

A forced start is refused while the address answers, and the runner reads its probe before it mounts. A start that never mounted gives back its tenure. It is still recorded first, or a node could sell, lose power and forget that. An idle node that hears the address counts as a standby.

Each node counts how long it has sold apart, and of two idle diverged nodes the longer one starts. Who stopped last would not do: the clocks differ, and one blackout stops both. Beside 0.2.0, which sends no count, the tenure decides as before.

## Test

`a_start_that_the_address_refuses`, `a_former_seller_that_has_heard_the_address`, `after_a_blackout_the_diverged_node`, and the judge of the schedules.

## Cost

A seller without its peer saves the service's record every 2 s. The record and the note have new optional fields, which 0.2.0 ignores. A node that took over in isolation, and boots alone, still starts after `--alone-after` (K24).
