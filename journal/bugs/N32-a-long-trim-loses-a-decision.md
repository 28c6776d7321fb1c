# N32: a long trim is acknowledged without its first pieces after a `resolve`

Status: fixed
Found by: the simulator (7004111 `--switches`, and the ordinary 411417).

## How it showed

The loser of a `resolve` kept its clients, and one had a long trim under way. The trim was acknowledged on a connected pair, and its first blocks read as the winner's data.

## Cause

A long trim is done in pieces. A decision waits for the writes that have been applied, but not for the pieces that have yet to be. The first pieces went into the copy with the loser's volume, and the rest into the new one.

## Fix

When the loser switches, each of its unfinished trims begins again (`Writes::restart_trims`), so that all of it comes after the decision. A merge that no operator asked for has no overlap, keeps every piece, and restarts nothing.

That has since been replaced: the loser waits until its long trims are over, so that no piece takes effect twice ([N23](N23-a-write-takes-effect-twice.md)).

## Tests

Without the fix, the story `a-long-trim-loses-a-decision` fails with all 64 seeds, and `a-long-trim-loses-a-merge` with 23. With it, neither fails, nor did any of 12,000 neighbours of these and of the story of N31. The original seeds pass.

## Cost

Such a trim takes up to twice as long, and after a merge its first pieces may take effect twice, as a write in flight at a cut may. It was not measured.
