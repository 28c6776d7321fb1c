# S7: the scrub begins again at each start

Status: fixed

A pass over 4 TB takes 44 days, so with a reboot each month a third was never read, and nothing showed that.

Its place is now in the file `scrub`, saved every ten minutes and at a stop. A note in the store would have cost an idle node commits.
The file outlasts a new disk, whose first pass then begins in the middle.

Test: `the_scrub_goes_on_where_it_was_after_a_restart`.
