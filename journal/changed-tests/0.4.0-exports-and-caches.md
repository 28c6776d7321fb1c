# Changed tests of 0.4.0: a former seller's export, and a snapshot of the memo

An independent tester found each outdated, and its replacement sound. `in_a_cut_a_shared_volume` still demands the exit status of Q260's open case.

| Test | Change |
|---|---|
| `sales_that_are_on_one_disk_give_a_backup_after_their_client_has_left` | It demanded exit 0, which [Q260](../bugs/Q260-a-nightly-job-stops-at-a-former-seller.md) forbids: the node's history is the same in both tests. It now demands exit 1 with its reason, and still every sale in the file, the pipe and the increment. It no longer releases the older snapshot. It also checks that `--salvage` and `accept --backups` give exit 0 |
| `in_a_cut_a_shared_volume_is_backed_up`, `the_writes_that_a_resync_brings_count` | In each, both nodes have written, and one whose client has left exports. That is Q260, so they demand exit 1 there. The images are checked as before |
| `a_former_seller_that_hears_its_successor` | Before the node hears its successor, its export now exits 1. The test also checks that image |
| The helper `roll_back_memo` | It stands for a snapshot of the machine, and wrote a line without a mark over the stamp. That is [now found out](../bugs/Q341-an-earlier-releases-memo-is-put-back.md) by an attribute, which a snapshot would take back. So it makes a new file. No assertion has changed |
| The expected failures of Q260 and Q340 | They pass. That of Q260 also checks both nodes' images |
