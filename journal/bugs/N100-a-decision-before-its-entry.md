# N100: A decision is answered before the audit log has it

Status: fixed
Found by: the independent check of the promises.

## How it showed

`release` exited 0. Within milliseconds the node lost power, and came back with a new data disk. Its audit log never got the entry.

## Cause

The command was answered at the store's commit. Until the log is synced, the entry is only in the store.

## Fix

The answer to a decision now waits until the log has it synced (`once_logged` in `daemon/handle.rs`). If the log cannot be written, or has hung for 10 s, the answer is given as before, and health says `AUDIT_LOG_BEHIND`.
A decision that is not answered yet, or was asked on the other node, is still only in the store for that moment. The store and the log are on two disks, so one of them has it first.

## Tests

`hangs::a_decision_is_answered_only_once_the_audit_log_has_it` fails without the fix.

## Cost

A decision takes one more sync, or up to 10 s more if the log's disk has just hung. No write waits.
