# Tests that changed with Q216, Q218 and K16

[Checked by somebody who did not write it](0.4.0-fourth-check.md).

- `a_ticket_outlasts_a_move_of_the_data_alone` is now `copied_data_beside_an_image_of_the_memos_disk_lets_no_client_back`. It takes the same steps, and demands that the ticket is void.
  Those steps leave the same bytes as the restore of [Q218](../bugs/Q218-a-restore-that-no-time-shows-lets-a-guest-back.md).
- `a_block_that_was_repaired_in_the_log_stays_sound` and `a_backup_that_is_put_back_while_the_clock_is_five_seconds_behind_is_found_too` must now pass.
- The planted bug `repair-overwrites-a-twin` makes the same mistake in the new text of `repairs.rs`.

After the check: `a_stopped_copy_with_other_data_in_place_of_its_log_is_refused` closes the file that it has ruined, as `dd` would. It had kept it open, so on ext4 the start waited for that, and gave another reason.
