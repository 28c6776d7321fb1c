# N63: a loss is shown before it is saved

Status: fixed
Found by: an independent check of the promises, with real processes.

## How it showed

`status` showed a loss, the node lost power at once, and after its start in a cut it showed none. The next meeting found the loss again. That breaks G32.

## Cause

`status` read the losses from memory, before their commit and the memo were synced.

## Fix

A loss is shown once the memo has it. A meeting that finds one gives its standing only then, so the node serves nothing by that verdict before its alarm is up. Meanwhile `accept` is refused with "try again in a moment", since it would give up a loss that nobody has seen.
If the memo's disk hangs, the loss is shown after half a second, by which time the store has it.

## Tests

`losses::a_loss_that_has_been_shown_outlasts_a_power_loss`, in the simulator, fails without the fix. The original script then held in 3 of 3 runs, where it had failed in 4 of 6.

The first form of the fix let a node say `connected` while a loss was still hidden, which the simulator found (42400835 `--swarm`). It now says `resyncing` for that moment. The story `connected-before-a-loss-is-shown` fails with 35 of its 64 seeds without that.

## Cost

A meeting that finds a loss takes one more commit and one more save of the memo. It was not measured.

## Changed tests

The oracle held a node to a loss only once it had come to rest. It now does so from the moment that the loss is shown, which is stricter.
It dates a loss from the link on which the node announced it, since it may now be shown only on the next. That is the date that it used before.
