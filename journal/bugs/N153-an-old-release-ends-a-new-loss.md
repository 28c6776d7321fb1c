# N153: An old release ended a loss that nobody had accepted

Status: fixed
Found by: the simulator, in seed 81041158 `--restores`. Release 4758c70 has it too.

## How it showed

An operator released a copy. A backup then brought the copy's sales back into a volume, and another backup, which still listed the copy, took them away again.
The peer reported that loss, and a millisecond later logged it as accepted, although nobody had run `accept`.

## Cause

A disk that lists a released copy drops it at the next meeting. It also gave up the copy's writes at that moment, as if the operator had just ordered it. That counted as a later turn than their return, and so ended the new loss on both nodes.

## The fix

A release that is heard of at a meeting gives up nothing if this node's memo has it already. Otherwise it leaves out every write that either node's stamp names, or that the peer misses (`hear_of_release` in `versions/copies.rs`).
The node that made the release gave up what it named then, so such a write has come back since.

## Tests

Each of the five stories that begin `an-old-release-ends` failed without the fix, and three of them also with an attempt below.

## Cost

A memo that is restored from before a copy was made may name an earlier write of that copy. Its loss is now shown until an `accept`, although the copy was released. Before, it was shown for a moment.

## Attempts that failed

The first left out only the writes that had been given up and had come back. That missed an earlier write of the same copy, which no write-off had ever named.
The second did not leave out this node's own stamp, whose loss the peer finds from the hello.
