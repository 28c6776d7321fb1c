# T16: A killed import takes effect, and promote acts on a stale yes

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

A sale made after an import was killed left the volume. `promote` showed no client, and closed one.

## Cause

Neither was withdrawn or checked again while it waited.

## Fix

Both are withdrawn when their caller goes. `promote` carries the clients that it showed, and a client that comes while an import finishes ends it. `promote` now needs a daemon of its own release.

## Tests

`an_import_whose_caller_has_gone_by_its_end_changes_nothing`, `promote_disconnects_no_later_client_than_it_counted`.

## Cost

`promote` has to be run again if a client has come since its prompt.
