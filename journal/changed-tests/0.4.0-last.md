# The last changes to tests in 0.4.0

Checked by a reviewer who wrote none of them. Three stand. The fourth had lost a demand, which is back. [The verdicts](#the-verdicts) are below.

| Test | Change | Why |
|---|---|---|
| `a_peer_whose_disk_is_full_does_not_stop_sales` | It writes the same blocks, but those that the peer has written come last | It met [Q486](../bugs/Q486-a-hiccup-fails-a-guests-first-write.md) whenever the machine hiccuped at that moment. That bug has a test of its own, which fails every time |
| `a_server_that_was_paused_with_its_clocks_gives_no_old_data`, and its control | The node is read just before its pause | With the short patience it had no lease and read afresh, so the expected failure passed in that twin |
| `a_sale_that_both_sides_archived_is_not_doubled`, `a_sale_that_the_winner_voided_does_not_come_back_in_the_archive` | They are expected to fail, with the same demands | Their fix was undone ([Q462](../bugs/Q462-a-sale-passes-for-an-archived-copy.md)) |
| `a_restore_takes_the_backup_after_a_damaged_record_only_if_it_has_its_writes` | Its two cases are two tests, and the one without an import is expected to fail | Its fix was undone ([Q392](../bugs/Q392-a-restore-refuses-after-a-full-backup.md)) |

## One that failed, and was not changed

`tcp_clients_that_all_write_one_block_starve_no_bystander_after_short_stalls` failed once, at a load of 135, beside two builds that had a higher priority than the tests.
A bystander over TCP made 43 sales in a round of two seconds, where 60 are demanded. But its twin on Unix sockets made as few in other rounds: 22, 33 and 38, beside 445, 175 and 178 over TCP.
So the machine starved single pairs. Over all rounds the TCP bystander made more sales than its twin.

## The verdicts

- **The full disk: it stands.** The test was not wrong, since it met a real bug, but a test that fails only by chance cannot stay. It has the same writes and checks. With a pause of 30 or 100 ms forced on the overwrites, they now succeed. With 400 ms they still fail, so a stall that long within those 1,000 writes fails the test, as it did before.
- **The paused server: it stands.** The test was wrong, since that twin lacked the lease that the bug needs. The demand is the same. Both tests end as expected with each of the three patiences.
- **The archived sales: they stand.** The inputs and demands are the same, and each database now has a test of its own.
- **The restore: it was weaker.** The case without an import no longer demanded that the restore succeeds, or that its image equals the volume. A refusal for another reason would have passed for a fix. It demands both again.
- **The bystander: the machine is the likely cause, but that is not proved.** The account leaves out round 15, with 16 sales over TCP beside 163, which would have failed too. Still, the Unix pair would fail the same check against the TCP pair in round 18, the slow rounds did not last, and the TCP pair logged nothing.
  Q323 only keeps a longer record of writes while a TCP client is idle, and here none is. Q482 gives the same answers, and summarises only such a record. Q324 concerns writes that do not fit a read buffer, and these have 4 KiB. The builds were not compared under one load. The test can fail again on a machine that is as crowded.

## The reviewer's own changes

A second reader found these as strict as before: the demands that the restore has got back, and the following.

`a_nightly_job_does_not_succeed_on_a_shared_volumes_former_seller` is expected to fail, but passed once while its processes were being paused for 400 ms at random. The likely cause is that a node which has stood still near a cut refuses the job.
It now makes the same demand of five pairs in turn. It then ended as expected in 22 of 22 runs with pauses of 400 or 800 ms.
