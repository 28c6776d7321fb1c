# N78: The oracle forgot a read error while its repair was under way

Status: not a bug
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

A node reported a damaged block that it had repaired, and the oracle knew of no fault (seed 69001651).

## Cause

The read errors were injected. Their read was long, its client had gone, and the peer's answer came just after the oracle had declared all errors passed.

## The changed test

The notice is let pass for one link timeout after that, for those blocks only. No request may fail for it.

## Tests

The story `a-repair-that-outlasts-its-read-error` failed with the old oracle, and passes now.
