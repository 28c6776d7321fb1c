# T102: `settle` takes a stale list, or another copy's

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

Settling an older copy disarmed T6's guard for a later side. Once a copy had been mounted, any file passed.

## Cause

A reading of a side knew only its node, and a mount counted whether or not it came before the list.

## Why the checks missed it

They settled in order, and only with `/dev/null`.

## Fix

A reading names the copies that were there already, and concerns none of those. A mount answers the guard only for a file that
was written after it.

## Test

`a_copy_is_not_settled_with_what_was_read_in_another_version` failed before.

## Cost

None. A stale list that is copied anew after the mount still passes.
