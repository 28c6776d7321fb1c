# U42: A host does not wait for a paused guest of 0.3.0

Status: fixed
Found by: the author of [T189's fix](T189-a-guests-short-pause.md), which caused it. No release had it.

## How it showed

That fix replaced the host's ping by a `Call`, which 0.3.0 does not know. So beside such a guest a host answered at once, in 10 of 10 pauses of 100 ms.
An older write in the guest's socket could then land on the answered one. A host of 0.3.0 had waited. A node whose disk is out may well be the last to be upgraded.

## Fix

A guest that knows no `Call` gets the ping again. What T189 describes stays possible beside it, as in 0.3.0.
`roll_call_by_pings` can go once a release no longer mirrors with 0.3.0.

## Test

`a_host_waits_for_a_paused_guest_of_the_last_release`, in `make test-rolling`, failed before.
