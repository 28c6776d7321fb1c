# Q342: A chain goes on over a raw base with zeros for an unreadable block

Status: fixed
Found by: an independent tester.

## How it showed

A block was bad in a cut, so the full backup was taken with `--zero-unreadable`. Each later `--since` exited 0 with no warning, also once the peer had mended the block. The chain restored zeros for a sale that both nodes had.

## Cause

A raw image cannot say that it has gaps, as a qcow2 image does ([T203](T203-a-chain-over-zeros.md)). It gets no mark, and so is compared with the snapshot. That comparison passed over the block that it could not read, and called the two equal.
Since [Q262](Q262-a-pipe-replaces-a-chains-base.md) that verdict was also remembered.

## Fix

A comparison that could not read a block proves nothing, so `--since` refuses. With `--zero-unreadable` or `--salvage` it warns and goes on, but remembers nothing. So the first night that can read the block finds the zeros.
Only to forget the verdict would still have given exit 0 for each night of the cut.

## Cost

A sound base that was piped is refused too, if a block goes bad before its one comparison. The other node can then make the increment.
A base that is compressed or elsewhere is still not checked.

## Test

`no_chain_goes_on_over_a_raw_base_with_zeros_for_an_unreadable_block`.
