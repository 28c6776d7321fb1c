# U113: A `chmod` just before both nodes stop raises a false alarm of lost writes

Status: open
Found by: a run of `make test`.

## How it shows

`touched_files_are_no_backup_if_both_nodes_are_stopped_at_once` failed there, and in 2 of 60 further runs, 15 at a time. a stops, b's files get a `chmod`, and b stops 120 ms after a.
At the next start both nodes report an unknown amount of b's writes as lost. Every block is right. In one of the three failures it was a that passed for restored, which the guess below does not explain.

## Cause

Not traced. A guess: b writes to its store as the link goes, perhaps for the base, with no later save of its memo. A touched memo beside a store that was written later
passes for a restore (`MemoFile::overwritten_beside`). Whether an earlier commit fails as often was not tried.
