# U362: Before `resolve`, one node could lack the base that the other had

Status: fixed
Found by: reading, and then shown by seed 316 with `--restores`, before any release had it.

## How it showed

After a restore, `recover` was refused on one node of a diverged pair, and worked on the other.

## Cause

Each node names the base by its own spelling of the common writes, and a history that has forgotten a generation spells them otherwise.
In that seed the base was also [too old](U360-a-base-that-is-too-old.md).

## Fix

Both nodes now say that they have none there. Where a base is exact and has two spellings, both take the longer. That alone made
seed 316's nodes agree, but no schedule has needed it since U360's fix.

## Test

`a_backup_that_the_history_has_forgotten_has_no_base_on_either_node`. Before each schedule's last `resolve`, the simulator demands that both nodes name one base.
