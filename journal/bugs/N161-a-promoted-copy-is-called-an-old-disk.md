# N161: A promoted copy is called an old disk

Status: fixed
Found by: an independent tester of the operators' commands.

## How it showed

An operator promoted the loser's copy on a connected pair. `promote` did not say that the pair would diverge. `status` and `diff` then said that one disk was an old one, and `resolve` said that the promoting node's disk was one, "such as a restored backup". No disk had been touched.

## Cause

A promoted volume lacks writes that both nodes once had, as a restored one does. The two cases share their rules, whose words named only the disk. `resolve` took every side that had gone back for an old disk.

## Fix

The words of the two rules, and of the refusal to merge, name both causes. `resolve` tells the two apart from the hellos: only a promotion leaves a volume without a version that its own disk has seen on the peer. It then says that the winner is a promoted copy, and still warns of what leaves the volume. A promoted side whose disk is outdated or copied is called an old disk as before. `promote` says when the pair will diverge.

The same report showed that the counts of written blocks are too high. That is [N163](N163-maps-and-counts-after-a-promote.md).

## Test

`a_promoted_copy_is_not_called_an_old_disk_and_promote_warns_of_the_divergence`. It was not run without the fix; the tester's script was.

## Cost

A plan on the admin API has a new field, `winner_is_promoted`. An older `twinvol fleet` ignores it, and so gives no warning for such a winner. The rules keep their names, so `old_disk` and `old_disk_wrote` in JSON and in the audit log still stand for a promotion too.
