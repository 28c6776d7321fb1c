# The store's unit tests run in format 8

`Rig::new` gave a store of format 7, which a node leaves at its first meeting. It now gives format 8, and `format_7.rs` runs the same tests again in format 7,
with the same seeds and demands as before. Of those that failed in format 8, each had assumed format 7. None showed a bug.

| Tests | What they assumed | In format 8 |
|---|---|---|
| `a_commit_with_two_damaged_blocks`, `damage_to_the_commit_that_vouched`, `a_commit_that_outlived_a_torn_one` | A head is in one place | Its echo is spoilt too, with the same outcome |
| `a_salvage_lacks_only`, `a_salvage_of_a_swept_store`, `pages_beyond_mending`, `a_lost_page_that_spans` | So is a frame or a page | Its twin is ruined too, with the same outcome |
| `either_superblock_is_enough`, `a_checkpoint_that_has_lost_any_whole_frame` | The same | It must start from the last copy, and be refused without that |
| `no_head_beyond_a_dropped_end` | A start drops an unreadable commit | It must be kept with its echo, refused while the next echo vouches for it, and dropped as before without both |
| `a_damaged_block_of_any_file` | Three files are mended | It names all five |
| `files_from_different_times` | An old `log` or `map` costs blocks | It may cost none, if its twin is current. Whatever is lost must be named. Old twins, and old pairs, are new cases |
| `a_slow_dump_that_finds_no_room`, `writes_wait_for_the_dump` | The journal is in `checkpoint-a` | They ask where it is, and then refuse the twin instead |
| `a_write_with_a_cold_map` | One write | Exactly that and its echo, side by side |
| `a_full_disk_empties_its_log` | Its first cases are in format 7 | The bounds that each format had |

These passed in format 8, but showed less there:

- `a_salvage_has_every_write` and `a_running_store_replaces_a_ruined_checkpoint` were saved by the twin, which they now ruin too.
- `whichever_operation_finds_no_room` and `a_dump_whose_sync_finds_no_room` must now refuse each twin's operations too.
- `a_visit_to_what_is_not_settled_is_noticed` ended in format 7, before it came to 8.

Each rule of `rules.rs` is caught in format 8. The model catches `VisitOnlyWhatIsSettled` there only with its 773rd seed, so it searches for that in format 7 alone, and the story above covers 8.

One test does not run in format 7, where it fails: `a_log_that_cannot_grow_slows_sales`. In format 8 it passes by its seed. That is [U90](../bugs/U90-rationing-forgets-the-heads.md).
