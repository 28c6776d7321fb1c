# N156: `status` says that the other node lacks blocks of a copy which it has

Status: fixed
Found by: an independent tester of the fix of [N125](N125-a-copy-that-gave-way-stays-on-one-disk.md).

## How it showed

While b fetched again what its copy had given up, `COPY_UNREADABLE` said that the other node's copy lacked those blocks too, and advised `export --zero-unreadable`. The other node had all of them. In a cut, that export had 7,680 blocks of zeros.

## Cause

The advice to try the other node was given only for a shrunk version, and N125 puts a branch that is not shrunk in its place. A block of a copy that had rotted got the same false advice, even in a cut, where the other node had never been asked.

## Fix

While a copy still has blocks to fetch, or has damaged ones, the advice is to try the other node.

## Tests

`while_they_come_back_the_advice_is_to_try_the_other_node` fails without the fix. `a_block_of_a_copy_that_rots_in_a_cut_gets_the_advice_to_try_the_other_node` covers the damage.

## Cost

None.
