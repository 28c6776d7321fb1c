# H13: Under memory pressure the mount stands still for up to 37 s

Status: open in part
Found by: the review of fd06d48.

## How it showed

With the kernel's NBD client on the node's own machine and 40 MiB of memory left, the device stood still for 12.6 and 37 s.

## Cause

The daemon waited for the page cache, to reclaim memory or to read its own code again, while the page cache waited for the daemon.
`PR_SET_IO_FLUSHER` keeps the kernel's reclaim from starting I/O for the daemon, but not the daemon out of reclaim. Its stacks showed it there for new memory of its own, and for a socket's buffers.

## Fix

The daemon sets `PR_SET_IO_FLUSHER`, and locks its code as it is used. The unit allows both, and forbids swapping. The daemon gives the capability up at once, since that would also override quotas.

While a service has a writing client on its own machine, it also has a *lifeline* (`system/lifeline.rs`):

- The allocator holds a pool that is faulted in beforehand, and gives nothing back.
- The event loop, the disk's threads and the memo's have the lowest real-time priority. The kernel lets such threads allocate below the mark at which all others must reclaim.
  So that it starves nobody, the loop then never spins, and sleeps for 0.5 ms after 10 ms without a sleep.
  Nor may it spin on an ordinary thread. The standard library's locks and `Once` sleep on a futex. Its unbounded channels yield, so `sched_yield` is replaced by a short sleep meanwhile; the allocator's waits all call `sleep(0)`, which is replaced too.
  Bounded channels can spin without yielding, so the daemon uses `system/queue.rs` instead. The allocator's source was read for this; the standard library's was not at hand, and is described from memory.

## Tests

`service::the_daemon_locks_its_code_and_stays_out_of_writeback_if_it_may` fails on fd06d48. It checks the flag on every thread only where root has `CAP_SYS_RESOURCE`, which the machine that it was written on withholds.
`a_busy_node_asks_the_kernel_for_no_new_memory_and_is_small_again_once_its_client_has_gone` and `the_threads_of_a_write_may_use_the_kernels_reserve_while_there_is_a_client_on_this_machine` fail without the lifeline.

At first the loop could spin for a second on an ordinary thread that it had preempted in a channel, so that on one or two cores `status` separated a busy pair. An independent tester found that.
`a_real_time_thread_that_yields_lets_an_ordinary_one_on_its_core_run` fails without either replaced function, and the tester's case passes with it.

The stall itself needs the kernel's NBD client, so it was run by hand: two Debian 12 guests (Linux 6.1) under systemd and software emulation, 1.5 GiB, a data disk throttled to 3 MB/s, buffered writes, and a program that takes all but 40 MiB.
A monitor that is locked in memory timed how long the device had requests and completed none. The throttle alone gives stalls of 3 to 7 s. The host's load was 30 to 300.

| The daemon | Longest stall of each run, s | Seen in reclaim |
|---|---|---|
| 1a0547d | 53.1. An independent tester saw 48 and 16 at 86e9e04 | Yes |
| A pool alone | 68.3, 20.8 | Yes, in `tcp_sendmsg` |
| The priority alone | 6.7, 5.0, 14.9. The last came as the run ended, with the daemon waiting for events | No |
| Both, with a pool of 96 MiB | 3.7, 5.8, 3.5, 8.8, 5.3 | No |
| Both, with the whole pool | 3.4, 2.6, 3.6, 6.0, without one page fault | No |
| The package, with the pool on a thread and `sched_yield` replaced | 8.7, 3.4 | No |
| A test build of 4758c70, with `sleep` and the bounded channels replaced too | 16.4 | Not looked at |
| The same with [N65](N65-the-nbd-port-of-a-killed-daemon.md)'s fix | 9.0, 5.7, 6.6 | Not looked at |

The original case cannot judge this. Its monitor is an ordinary program, which the pressure stops too, and it counts its own pause. It passed the run with 53 s, and reported up to 44 s in runs whose device never stood still for 9.
The kernel's reserve is a share of `vm.min_free_kbytes`, so it is finite. Real hardware and newer kernels were not tried.
The last two rows ran at a host load of 40 to 60. The 16.4 s are over the original case's limit of 10, and were not explained; in that run the guest's kernel throttled its real-time threads, and a second run could not log in.
In both rows the pair separated for a few seconds under the pressure, and was level again by itself.

## Cost

The service starts with `CAP_SYS_RESOURCE`, may call `capset`, and may take real-time priority 1. Its exposure in `systemd-analyze security` is now 2.0, which is the package's limit.
Up to 13 MiB of code stay in memory. With a client on its own machine a service holds about 226 MiB, even when idle, and gives none back until that client has gone.
Its event loop then does without `busy_poll`, and loses up to 5% of a saturated core. Neither was measured.
A daemon that systemd did not start has no lifeline, and one that is refused the priority has only the pool.

## A pool that was too tight

In 0.3.0 the pool's test failed about one run in ten on a busy machine. A comparison of the daemon's page table before and after the write showed two causes, in 3 runs of 60 each.

- **The pool was only the five or six chunks of 32 MiB in which a trial allocation had fitted.** Each thread begins its search at another chunk, so real allocations lie less tightly. Twice the event loop opened one more chunk, and once the largest request found no two free neighbours, which cost 8,195 faults.
  Faulting in seven chunks left 2 runs of 120 with one new page outside them, presumably in the allocator's own tables. Allocating in all seven as well ended that, and left 1 run of 240 in which a small block opened an eighth.
  So the pool has seven chunks and the first 2 MiB of the next, which is 226 MiB. Then none of 325 runs took a new page. That is a margin, and no proof: the allocator promises nothing about where a block goes.
  In 0.4.0, 2 runs of about 280 failed again. A trace of the faults showed that the chunk with the least share lay amid the others, and that small blocks filled it to 8 MiB. So the pool now has all eight whole, which is 256 MiB.
- **The kernel was moving a page** to compact memory, and a disk thread touched it. That counts as a fault, and takes no memory. [The test was changed](../changed-tests/0.4.0-ci.md).

## Attempts that failed

Giving the pool back on the event loop made a turn of 0.5 s, so a thread now does that, and fills it too. Locking all of the code at the start made an idle node too large. A pool alone only moved the wait into the sockets.

## Changed tests

`footprint::a_busy_node_asks_the_kernel_for_no_new_memory` was the expected failure. Its successor in `service.rs` makes the same two writes, and allows no fault either. It runs the daemon as systemd does, and first waits for the pool, which comes within a second of the client.
