# N182: A restored peer ends the loss of a machine, though nobody has accepted it

Status: fixed
Found by: the simulator, with seed 85040267 of `--swarm`.

## How it showed

Both machines were restored. Node a had been down, so it reported a loss of unknown size for b's machine, and b heard of that. Then a was restored again, to a backup that had the missing writes. At the next meeting b stopped showing the loss of its machine, and logged it as accepted. No operator had run `accept`.

## Cause

A node that sees no reason to report its peer's machine writes that machine's name off, so that it does not judge it again. The restored a had forgotten its own report. It arrived at the same name, found the missing writes explained by b's other open loss, and wrote the name off. Node b could not tell that from an `accept` on a.

## Fix

A node does not write off a machine's name that one of the peer's open losses bears. It hears of that loss in the session, like any other, and both show it until an operator accepts it.

That left a write-off which a backup's memo already held. So each report now has a random id of its own, beside the machine's name, and only an `accept` of that very report writes the id off. The first rule stays for the losses that older memos have open.

## Tests

The story `a-restored-peer-ends-the-loss-of-a-machine` failed without the fix, as did 364 of 4,000 variations of it. `what_a_backup_had_written_off_does_not_end_a_later_loss_of_the_same_machine` has the backup's write-off.

## Cost

None. No format or message changes.

## An attempt that was set aside

Recording the peer's open losses of its machine straight from the hello also passed the story and its variations. But it would record them before the meeting has shown that the two nodes share a volume.
