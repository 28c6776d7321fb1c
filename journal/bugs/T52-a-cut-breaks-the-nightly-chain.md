# T52: One night in a cut breaks the nightly chain

Status: fixed
Found by: an independent test of the fixes to backups and import.

## How it showed

The job took `tue` on the standby, was refused there, and took it again on the seller. After the meeting,
`--since tue` failed, since two snapshots had that name. From the next night on it exited 0 over the missing
file, and no backup restored.

## Cause

The fix of T14 made the job take one name twice. A backing file whose name was guessed, and which was missing,
was only noted.

## Why the checks missed it

T14's test ended before the nodes met.

## Fix

To `export` and `release`, a name that both sides used means the snapshot that was fit to be a backup, if only
one was. A guessed base that is missing beside other backups is an error. A compressed one now gives its name
to the guess.

## What else was considered

Refusing `snapshot` on such a node would take away a documented use. Refusing every missing base would break
jobs that move each file away.

## Test

`the_chain_restores_through_a_cut_a_stopped_standby_a_growth_and_a_new_disk`,
`the_night_after_one_that_failed_fails_too`.

## Cost

A job that moves only some files away needs `--backing`. The standby's unused snapshot stays until it is
released.
