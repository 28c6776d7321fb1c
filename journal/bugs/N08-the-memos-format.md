# N8: an upgrade drops the old memo without a word

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A pair with an unaccepted loss was upgraded from fd06d48, with empty data directories. It came up `connected` and healthy, and read zeros.

## Cause

The memo had no format number. One that did not decode was taken for none, and overwritten.

## Fix

The memo begins with its format, now 2. A start refuses any other before it changes anything, and says to put the old version back or follow the guide, whose steps move the memo aside once every alarm has been dealt with. A memo of this format that does not decode is damaged: see L22.

## Tests

`a_memo_of_an_older_format_is_refused_and_left_as_it_is`, with a real process.

On fd06d48, whose format that is, the node starts. In the original case both nodes now refuse to start, and the memo is kept.

## Cost

The memo's format changes. An older one is not read.
