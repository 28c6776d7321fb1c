# The fleet's table has a column for backups

- **What:** `fleet::the_endangered_come_first_and_each_bad_node_fails_alone` compares two rows of `fleet status` word for word.
- **Why:** the table has gained the column `BACKUP`, before `NODES`.
- **What replaces it:** the same comparison, with `unset` in that column. Nothing else in the test has changed.

## Checked by somebody who did not write it

As strict. Both rows are still compared word for word.

`hold::status_the_page_and_the_fleet_*` compares the end of such a row, and had been overlooked. It now expects `unset` there too.
That was checked too, and is as strict.
