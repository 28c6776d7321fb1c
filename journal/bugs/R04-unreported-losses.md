# R4: losses go unreported, also after an `accept` without the link

Status: fixed
Found by: the review of fd06d48.

## How it showed

In the simulator, after a restore, acknowledged writes were on no disk and nobody reported that. A write that had been accepted as lost, came back and was lost again was not reported. The loss of a partial copy ended when any copy of its name turned up.

## Cause

A node watched only its peer's stamp, and gave up its own too early. A write-off outlived the return of its write, and a restored memo taught it to the peer again. A lost copy was named without its salt.

## Fix

Every write that has been shown stays under watch until it is in the volume, in a copy or in a loss. A lost copy is named by its salt too.
Each write-off counts how often its write was given up or came back, and the higher count wins between the nodes. So no old memo hides a second loss, and a second `accept` still reaches both.

## Tests

The original stories pass: `holds-6048857`, `restores-5317`, `ordinary-6577348`, `swarm-6074765`, `a-stamp-goes-before-the-copy-is-listed` and `holds-4085518`. The last two were seen to fail without the fix.
The first four no longer fail with only the watch and the taking back of write-offs removed. So they were varied, and `a-write-that-no-stamp-names-is-watched` and `an-accepted-write-comes-back-and-goes-again` fail then, with 64 and 62 seeds.
`writes_that_come_back_after_an_accept_are_logged_as_found_and_can_be_lost_again` tells the story without a restore.

## Cost

New fields in the memo and the hello. A node remembers the last 128 write-offs.
