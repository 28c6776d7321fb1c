# T221: An opening is refused just as the holder returns

Status: fixed
Found by: the simulator, in seed 19000420000660 `--holds`. 8f0492bf does the same.

## How it shows

A node has restarted, and its holder is away. In a cut three openings wait: one of another process of the holder's program, the holder's own, and a second of that other process. At the meeting the first is refused as in use, and the other two get in. Nothing is lost.

## Cause

`serve_openings` judges them one by one. The first is judged while the holder still counts as away, and the third once it is back. The oracle sees only the end of that turn, when the refused client is a holder.
So the refusal was right in its moment, and the oracle may be too strict. No change to either was tried.

## Why the checks missed it

All three must be decided in one turn.

## In 0.4.0

A returning holder's opening is judged first, since the others' answers depend on it. Test: `an-opening-is-refused-as-the-holder-returns`, which has lost its `known` line.
