# U341: A service's requests hold back all others at the disk

Status: fixed
Found by: a trace of a service's slowest writes.

## How it showed

With both nodes on one disk, a lone write through a service had a p99 of 5 to 12 ms, and 2 ms through any other node.

## Cause

A thread without an I/O class gets one from its scheduling policy. So real-time priority also gave the real-time class, and `mq-deadline` starts nothing else while such a request is under way.

## Fix

The daemon gives itself the class that it would have as an ordinary process, unless it was started with one.

## Test

`service::the_threads_of_a_write_may_use_the_kernels_reserve_while_there_is_a_client_on_this_machine`.
