# The last changes to tests in 0.4.0

Not yet checked independently.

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
