# T10: `export` replaces a newer backup with an older one

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

Exit 0 after an old snapshot, a file that came meanwhile, a daemon of 0.1.0, or a stale yes to `accept --backups`.

## Cause

Silence counted as soundness, and the target was judged only at the start. No test changed either during an export.

## Fix

The target is judged when it is replaced, an old daemon by its report, and a yes by what it was shown.

## Test

The scripts for the old daemon and the stale yes can no longer set their cases up, so those two fixes are not shown.
It is run by `testing/open-bugs/fixed.txt`; `make test` has no test of its own for it yet.
