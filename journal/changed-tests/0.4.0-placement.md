# Tests that changed when twins came to be kept apart

| Test | Why | What replaces it |
|---|---|---|
| `a_store_starts_although_one_stretch_takes_commits_and_their_echoes` | It was expected to fail. It ruined both copies, which the disk now keeps apart ([U52](../bugs/U52-one-stretch-over-two-files.md)) | `a_record_and_its_twin_lie_over_a_stretch_apart`, on four real file systems. The tests of a stretch in each file are unchanged |
| `a_copy_is_whole_although_writes_came_between_the_log_and_its_twin` | It was expected to fail, and asked for older data where a damaged disk looks the same ([U53](../bugs/U53-a-copy-of-a-running-store-has-holes.md)) | `a_copy_that_races_with_writes_is_what_a_bad_stretch_leaves`, which shows that, and reads every block both ways |

## Checked by somebody who did not write it

Both removed tests were expected to fail, so no passing check has gone. Neither successor asks what they did: the first shows that twins lie apart, and the second that the copy cannot be told from damage.
What they asked for is now among the guarantees' limits. The store's own answer to a stretch over both instances has no test.
