# R1: a loss of 5,121 blocks is reported and audited as "up to 1 block"

Status: fixed
Found by: the review of fd06d48.

## How it showed

A pair sold all day, and one node then sold a ticket alone. Both data disks were lost, and one was restored from the night before.
`status`, the prompt of `accept` and both audit logs gave the loss as "up to 1 block". With no lone write, they blamed "writes made while this node was down", and the two logs named different writers.

## Cause

The size was the memo's count of blocks that the *other* disk lacked. That bounds nothing once the other disk has gone back too.
A first attempt gave the size as unknown if the other disk looked outdated, moved or empty. A machine that is restored with its memo looks like none of those, and 31 blocks were still "up to 1".
The survivor's count of its peer's blocks was no bound either, since the peer may have gone on selling unheard.

## Fix

The memo and the hello carry an *extent* (`versions/extent.rs`): a tip, an earlier one, and in at most how many blocks they differ. That is a fact which no restore can make false.
A loss has a size only if the writer's own extent has all of its writes, and some whole version still has the earlier tip. Otherwise the size is unknown. So it is always unknown after an `accept` without the peer.

Each data disk notes when its volume last had every acknowledged write. A loss gives the later of the two disks' times as `since_unix_seconds`, in `status`, the prompt and the audit log.
Both nodes work out the writer, the size and the time from the same two hellos. The metric `unaccepted_loss_bytes` counts a loss of unknown size as the whole volume, where it counted it as nothing.

One case was left. A machine is restored to the middle of its lone sales, and its data disk is then lost too, before its peer has heard of any of them. The size then covers only what that memo knew.
A run in which the machine lost power at the moment of the backup leaves the same bytes on every disk, and in that run the size is right. That is [R1a](R01a-a-size-from-a-restored-memo.md), after which the size is also unknown if its writer has restarted.

## Tests

- `losses::a_day_of_mirrored_sales_is_not_reported_as_the_one_block_that_was_written_alone`, with real processes.
- In the simulator: `a_loss_is_not_understated_if_the_other_disk_went_back_too`, `a_loss_is_not_understated_if_its_writer_went_on_unheard` and `a_loss_keeps_its_size_while_the_other_disk_is_current`.
- The oracle checks every reported size (see R13).

With the two conditions on a size taken out, the first three tests fail, and so does the oracle. Both original cases now give the size as unknown.

## Cost

The hello, the memo, the ledger and three audit events have new fields. A connected node saves its ledger once a second while it is written to, in a commit that it makes anyway; that was not measured.
A size now counts from the last common volume, and not from what a replica had fetched, so it can be larger than before. More losses are of unknown size.

## Changed tests

- `room::a_node_that_gave_up_its_replica_knows_what_is_lost_if_the_peers_disk_dies` wanted a size of at least 100 after the peer's whole machine had gone. No such number is a bound, so it now wants that peer's loss, of unknown size.
- `memo::accepting_a_loss_on_the_survivor_clears_it_on_a_writer_that_remembers_less` lets the size be unknown, since that writer's memo has not counted its last write. A number must still be at least 3.
- `failover::writes_that_went_with_a_diverged_peers_disk_...` and `failover::a_source_that_burns_down_in_mid_resync_...` replace a whole server, and wanted the survivor's count as the size. They now want it unknown. The first also wants the time.
  The second still checks the count, in `WRITES_OUT_OF_REACH` and as the partial copy's unreadable blocks.
