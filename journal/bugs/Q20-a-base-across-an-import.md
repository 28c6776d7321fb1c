# Q20: After a restore in a cut, the SQL deletes mirrored sales

Status: fixed
Found by: a review, and an independent tester.

## How it showed

In a cut, last night's backup was imported on one node, and both sold. `recover` exited 0, and its SQL deleted every sale from between the backup and the cut.
With the import on the winner, it entered a voided sale again.

## Cause

An import's generation looked like one more write on top of the volume. So the history proved a base across it, and all that the image lacked passed for that side's deletes.

## Fix

One constructor, `new_stand_in`, marks the generation of each volume whose data is not just that of its parents' writes: an import, a merge, a promoted snapshot or partial copy, and writes that are numbered anew.
The mark is the one that 829a8b69 already reads, so that build names no base across a new import either.

A promoted whole copy is not marked. It has exactly the writes that it names, so its base is exact, and a mark would take `recover` from whoever takes a `resolve` back.

An earlier build's import is known by its copy, or as either node's last import. No base is named or heard of across one, and one that is stored is dropped.
If such an import's copy has been released, its time is unknown, so an older copy loses its base even if the import came after the `resolve`.

**Cost:** none for a write. Such sides have no base, so `recover` refuses them.

## Test

`sides_have_no_base_across_an_import_on_either`, and in `make test-rolling`, `no_base_is_named_across_an_import_of_the_last_release`.
