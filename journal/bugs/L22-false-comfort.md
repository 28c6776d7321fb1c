# L22: nothing on one disk after a restart; WARN for 2 s at a start; no alarm for a damaged memo

Status: fixed
Found by: the review of fd06d48.

## How it showed

- While a peer's new disk was being filled, a restart took `unmirrored_blocks` from the whole volume to 0.
- For the first 2 s after a start or a pause, a node that was down had health WARN, at which the guide says to mount.
- A damaged memo was only a line in the daemon's log. With a rolled-back disk, sales were gone and health was OK.

## Cause

The count fell back on the marks, which say nothing of an empty or old peer. `WAS_DOWN` waited for the end of the search for the peer. A start could not tell a lost memo from a new node's.

## Fix

- The memo records that the peer lacks the version from which the marks count, from the meeting that shows that until the volumes are level. Without better knowledge the count is then every block with data. The memo keeps the count of the peer's holes too.
- `WAS_DOWN` shows from the first moment.
- The store's note records that the memo's file has been saved. A start without that file, or with a damaged one, logs `memo_lost` and says `MEMO_LOST`, which is critical. A meeting does not end that, since the peer knows nothing of lone writes; `accept` does.

Damage to the newest of the file's slots alone is not reported. It leaves the same bytes as a save that a power loss tore, and the node goes by the save before.

## Tests

- Simulator: `all_is_on_one_disk_if_the_peers_new_disk_fails_before_it_is_filled`, `all_is_still_on_one_disk_after_a_restart_however_much_was_written_since`, `nothing_is_after_a_restart_just_after_the_resync`, `a_node_that_starts_or_wakes_says_at_once_that_it_was_down`, `a_damaged_or_missing_memo_is_a_problem_and_an_audit_entry_until_it_is_accepted`.
- Real processes: `a_damaged_or_missing_memo_is_critical_and_logged_until_it_is_accepted`, `health_is_critical_from_the_first_moment_of_a_start_without_the_peer`.

Each was seen to fail without its fix, but for `nothing_is_after...`, which guards against too high a count. The two original cases with real processes now pass.

## Cost

Every start is critical until the peer has been met, as a rule for some milliseconds. A data disk that is moved to a new server needs one `accept`. The memo has four more fields, and the audit log two more events.

## Attempts that failed

To believe the memo's rounded count after a start, if it was over twice the marks. That halved the count once half of the volume was written anew, and said 1 for 32 when the peer's new disk failed.

## Changed tests

`an_export_warns_unless_its_node_knows_that_it_is_current` took `WAS_DOWN` for the end of the search. It now waits for a read too. Its assertions are unchanged.
