# N99: `export --overwrite` replaces an image without a word under `MEMO_LOST`

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A node that said `MEMO_LOST` and `connected` replaced last night's image, with no warning. Such a node cannot tell whether its disk has gone back, so that image may have been the only one with some sales.

## Cause

`export` looked only for losses that are known.

## Fix

A running node that says `MEMO_LOST` warns, and replaces no file without `--salvage`, as one that reports a loss does.
So does a stopped one, if its memo is missing or damaged, or a start has found that and no operator has accepted it. A disk that has been taken to another machine still gives a new image.

A review found a second gap. The status shows a loss only once the memo has it, and by then the warning of writes out of reach had ended. An export in that moment saw neither.
The node now refuses to freeze its volume until that loss is shown.

## Tests

`export::a_node_that_has_lost_its_memo_replaces_no_image_until_that_is_accepted` fails without the fix.
So do `export::a_stopped_node_that_has_lost_its_memo_replaces_no_image`, and the simulator's `no_image_is_given_while_a_loss_has_been_found_and_is_not_yet_shown`.

## Cost

A nightly export over the last one fails until an operator has run `accept`. A data disk without its directory replaces no file without `--salvage`.
An export in the moment at which a loss is found fails, and says to try again.
