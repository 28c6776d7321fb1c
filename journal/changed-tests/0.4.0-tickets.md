# Tests that changed with tickets, and with the refusal of 0.2.0

See [tickets](../tickets.md) and [nothing-beside-0.2.0](../nothing-beside-0.2.0.md). The first two tables are of 84a0ed07.

## Changed

| Test | Change | Why |
|---|---|---|
| `hold::a_qemu_on_another_host_is_known_by_its_address_and_fenced_by_it` | Now `..._by_its_ticket_...`. The steps with a probe from the same host and with `--unfence` have gone | An address names nobody, and a void ticket stays void |
| `second_writer::another_kind_of_program_does_not_pass_for_a_holder_that_is_away_from_the_same_address` | Now `no_program_passes_for_a_holder_at_the_same_address_...`, with two programs of one kind | Handshakes are no longer compared |
| `second_writer::an_import_is_refused_beside_a_mount_that_is_known_only_by_the_same_address` | Now `a_remote_host_that_has_restarted_comes_back_beside_its_old_connections` | The test above has its refusal |
| `second_writer::a_daemon_in_a_container_refuses_an_import_...` | Uses tickets, and expects a refusal without one | That daemon sees no process |
| `second_writer::assert_stays_fenced` | Takes "is fenced" for "client is fenced" | A forked worker has a refusal of its own |
| `second_writer::a_fenced_workers_parent_and_siblings_are_fenced_too` | The fourth case is refused too | It looks like an orphan (T240) |
| `second_writer::a_new_nbdkit_inherits_no_fence_from_another` | Was an expected failure. Now `a_new_nbdkit_with_a_ticket_...`, and is refused without one | T248 |
| `second_writer::remembered_clients_keep_no_new_one_out` | Was an expected failure. Now `..._keep_no_ticket_out`; a plain client is still kept out | K41 |
| `fences::a_fence_outlasts_any_number_of_other_clients` | The crowd's parent opens first | Its forks would otherwise be refused beside the fence, and never fill the list |
| `fences::a_second_nbd_client_with_the_holders_command_line_is_refused` | After the crash, the holder's child reconnects before the second client tries | **Weaker.** A holder whose process has handed its connection on has no grace period, so a newcomer that is first gets in, and the child is then fenced |
| `fences::an_nbd_client_that_persists_is_fenced_until_its_child_has_ended` | Now `..._is_fenced_with_its_child`; the next mount opens while the child lives | That fence lasts until the boot, and stops only forks |
| `fences::hosts_that_have_left_a_raw_volume_keep_no_new_one_out` | No longer looks for a forgotten address in the audit log | Addresses are not remembered |
| `security::a_second_host_with_the_holders_certificate_is_refused_...` | Each host has a ticket | A certificate names nobody |
| The story `an-opening-is-refused-as-the-holder-returns` | Lost its `known` line | T221 |
| The simulator's oracle and clients | Take the new refusals for failures | Its clients have names and no kin |
| `rolling::a_pair_that_is_half_upgraded_...` | Runs beside 0.3.0, and no longer expects `import` to be refused | That was for 0.2.0 |
| `rolling::a_half_upgraded_pair_imports_nothing_even_before_the_nodes_have_met` | Was an expected failure. Now `a_peer_of_0_2_0_gets_no_import_until_it_is_upgraded` | The meeting is refused, and not the import |

## Removed

| Test | Why | In its place |
|---|---|---|
| `second_writer::a_second_qemu_at_the_holders_address_is_refused`, an expected failure | K21 | `no_program_passes_for_a_holder_at_the_same_address` |
| `second_writer::a_fenced_client_that_is_known_by_its_user_stays_fenced_when_it_drops_root` | A user names nobody | `a_daemon_in_a_container_refuses_an_import` |
| `names::a_hidden_nbd_client_and_its_child_have_one_key_that_outlasts_them` | The same | `a_process_that_proc_hides_is_known_by_its_pid` |
| `settings::set_beside_a_daemon_that_reloads_only_keys_waits_for_the_next_start` | It needs a daemon of 0.1.0 | Nothing |

## With the closing of loopback

`hold::a_client_is_shown_with_its_own_user_on_either_kind_of_socket` sets `nbd_insecure` for its client on TCP, which runs as `nobody` (K55).

## Expected failures that now pass

| Test | Change |
|---|---|
| `memo::a_holder_that_came_in_a_cut_does_not_come_back_to_a_rebuilt_server` | Also after a restart (K22) |
| `guests::a_guests_writes_overtake_none_if_its_host_has_written_other_blocks_and_restarted` | None (K45) |
| `strangers::plain_nbd_on_loopback_is_closed_to_other_users` | Tries each kind of export, root, and `nbd_insecure` (K55) |

## After `CLIENT_FENCED` had gone

No client is fenced by its address any more, so no node of this release raises that warning. The simulator's
`a_failover_to_the_loser_of_an_old_resolve_can_write` still has such a client, and now looks for its fence in `status`.

That was checked by somebody who did not write it. It is as strict: the count of fences is exact, and the refused write is still tried.
