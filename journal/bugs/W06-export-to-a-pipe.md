# W6: `export DIR -` makes a file named `-`, and exits 0

Status: fixed

## How it showed

`export DIR - | tool` gave the tool one sentence of 32 bytes.

## Cause

`-` was a name like any other.

## Fix

`-`, `/dev/stdout`, FIFOs and character devices get a stream. Two things had been right only for files. The daemon sent the neighbours of an unreadable block after later ones.
And it gave up on a reader after ten minutes, which a pipe can spend on one hole.

## Tests

`an_image_is_streamed_whole_to_any_kind_of_pipe_running_or_stopped`, and the four after it.

## Cost

None.
