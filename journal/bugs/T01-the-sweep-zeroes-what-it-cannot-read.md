# T1: The sweep writes zeros over blocks that it cannot read

Status: open
Found by: an independent test of the store.

## How it showed

A disk failed 5 reads in 100 for some seconds, and acknowledged blocks were then unreadable.

## Cause

After three failed reads of a piece, `sweep/output.rs` writes zeros and frees the source.

## Fix

`experiments/sweep-checks-what-it-moves.patch` checks and rereads each block, and drops the visit if one stays bad. Its six tests pass, but five of ten random simulations fail with "has leaked blocks" (seeds 173 and 347; not traced), and the store's model does not expect `Set::Lost` from the sweep. It also gives log data up after 1.5 s, which is too soon. Giving up only when writes wait leaked more often, and once never settled (6000000000241 `--lasting`).

## Test

T1 in `testing/open-bugs/scripts.txt`, expected to fail.
