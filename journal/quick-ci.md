# A quick CI

At 0.3.0, `make test` took 23 minutes on 32 cores, most of them idle. All other work waits for it. The aim was ten minutes with every test and seed, and no more failures by chance.

**The new total is an estimate.** All times here come from a machine that other builds kept at a load of 40 to 80, with the code at `opt-level = 1`. A quiet machine's times are shorter.

## Where the time went

| Stage | Measured | Before | Now | Estimate on 32 idle cores |
|---|---|---|---|---|
| Clippy, and two more checks | | One after another, before the build | Each beside the build, in a directory of its own | Hidden |
| Debian's packages | | Before the build | Beside it | Hidden |
| The build | About 25 CPU-minutes, much of it one chain of crates | | Unchanged | 3 to 4 minutes |
| Scripted simulations | Over 73 CPU-minutes. One of `every_step` took 679 CPU-seconds | One core each, in the order of their names | `every_step` has a thread for each fault, and the longest start first | With the random ones, 3 minutes |
| Incidents | 779 took 5,154 s together, and the longest 90 s | Six at a time: 14 minutes | 19 in memory, and 4 on the disk | 3.5 minutes |
| Drills and storms | 201, 198, 86, 48 and 45 s | Last, two at a time | Three at a time, beside the incidents | Hidden |
| Incidents with the shipped settings | | Six at a time | 19 at a time | 1 minute |
| `testing/open-bugs` | Its longest script waits 70 s | Last, after a C++ build | [Six incidents](changed-tests/0.4.0-ci.md) | Hidden |

That adds up to about eleven minutes. The build's chain is the largest part that is left.

A test takes a slot for each core that it can keep busy, and there are as many slots as cores. So two cores run two incidents, or one drill, as they did.

## What was not done

- **Simulations beside the incidents.** An incident mostly sleeps, so that would save two minutes. But its nodes' time is real: at a load of 60, one incident of 779 failed because its daemon stood still for the link timeout. That one now runs alone.
- **Simulations under `nice`,** to make that safe. On the shared machine they starved: not one random test ended in two minutes. A slow machine would have failed them by their time limit.
- **More pairs in the drills.** Each pair has dice of its own, and takes whichever scenario is next. So the seed would no longer say which faults a scenario gets. Three drills side by side end before the incidents do anyway.

## What the tmpfs showed

A tmpfs lists the newest file first. The rig took a node's first `.toml` file for its settings, and got `mounted.toml`. On ext4 that had depended on the file system's hash seed.

The test of the memory pool had failed one run in seven under load. It had [three causes in the pool, and one in the test](bugs/H13-memory-pressure.md#a-pool-that-was-too-tight).

## `make quick`

It builds at `opt-level = 1` with 256 units and no debug information, and leaves out the daemon's binary, the incidents and the drills. It runs about 940 tests: the libraries' own, and the scripted simulations but for the modules with long ones.
After one line had changed in `writes/order.rs`, the build took 19 s (45 CPU-seconds). The tests took 136 s on five threads, which should be under 30 s on 32 idle cores, and is minutes on two.
