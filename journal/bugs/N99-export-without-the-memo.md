# N99: `export --overwrite` replaces an image without a word under `MEMO_LOST`

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A node that said `MEMO_LOST` and `connected` replaced last night's image, with no warning. Such a node cannot tell whether its disk has gone back, so that image may have been the only one with some sales.

## Cause

`export` looked only for losses that are known.

## Fix

A running node that says `MEMO_LOST` warns, and replaces no file without `--salvage`, as one that reports a loss does.
The export of a stopped node is as it was: it always warns, and needs no memo, since it must work on a disk that has been taken to another machine.

## Tests

`export::a_node_that_has_lost_its_memo_replaces_no_image_until_that_is_accepted` fails without the fix.

## Cost

A nightly export over the last one fails until an operator has run `accept`.
