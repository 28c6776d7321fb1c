# N23: A write that a cut interrupts can take effect twice

Status: open
Found by: the list of promises of fd06d48, as its limit X20.

## How it showed

A follower's write reaches the leader, and the link is reset before its reply. A client of the leader reads it, and overwrites it. The follower then forwards it again, and it replaces the newer write, while its own client is still waiting.

## Cause

A write in flight is applied again after a cut, whether or not the peer has it already.

## What is left

The leader could remember which forwarded writes it has applied, and answer them without applying them again. It has not been tried.
`a_write_that_a_cut_interrupts_takes_effect_once` is expected to fail.

For the README: On a shared volume where clients of both nodes write the same block, a write that a short cut interrupts can be applied a second time, over the other node's newer one. Keep each node to blocks of its own, or make the volume exclusive.
