# Changed tests of 0.4.0: a meeting's 10 ms

`disks::a_dry_run_foresees_that_a_node_which_restarted_on_a_full_disk_cannot_resolve` failed when the sweep's pace changed. It gives a meeting 10 ms. Its trace had steps of 3.4 and 4.5 ms, as the
simulator's rare delays give, which are up to ten times the usual. With 200 other values of `TWINVOL_SIM_SHIFT` it failed 3 times before that change, and 3 times after it.

Each case now runs twice, with the old seed. One run keeps both time limits, and has no rare delays in that meeting. The other keeps the rare delays, and waits for the meeting's end. Both check the refusal.

**Checked by somebody else:** the refusal is checked as strictly, and twice. The 10 ms no longer apply beside rare delays, where the disks and the link alone can take longer.
