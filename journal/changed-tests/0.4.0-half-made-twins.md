# A full disk after a start that gives back twins

**What.** `a_full_disk_keeps_a_sale_that_only_a_copy_has` now waits, after B's start from a backup, until its twins have been given back. Only then does it fill the disk.

**Why.** That backup is of a store that was converting. Its twins used to be given back within the start, and now just after it ([U130](../bugs/U130-a-start-waits-for-a-half-made-twin.md)).
The room that came free kept the disk from filling, so the test's own set-up failed.

**What replaces it.** The same test, with every assertion and its seed unchanged.

**A second change.** At first it waited whatever the backup held. With the short or the shipped patience, B has finished converting by the time of the backup, so its twins are whole and rightly stay,
and the wait never ended. It now waits only if B starts in format 7. The assertions and the seed are again unchanged.

## Checked by somebody who did not write it

As strict, with both changes. The wait comes before the disk is filled, and no assertion differs. So this test no longer has a disk that fills while twins are being given back.
