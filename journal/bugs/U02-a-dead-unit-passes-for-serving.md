# U2: Nothing sells, and both nodes say OK

Status: fixed
Found by: a test of 0.3.0 against the systems around it, on two guests.

## How it showed

A target's till was killed, a unit that NFS requires was killed, or a unit stayed `deactivating` after its main process had died. None raised an alarm. The till also started on the standby.

## Cause

Only `PartOf=` made a unit belong to the service. Two states counted as bad, and all others as serving.

## Fix

[Units](../service-units.md) has the rules: what belongs to the service, and a list of the good states.

## Test

The tests of `members.rs` and `watch.rs`; installed, `target_members`, `pulled_in_units`, `stuck_stopping`.

## Cost

A restart of a unit by hand raises `NOT_SERVING` while it lasts. A target's members in a service of 0.3.0 are watched, but guarded and stopped only after the next `service set`, for which health asks.
