# Asking 1,000 nodes in under 2 s

**Problem.** `fleet status` must answer in 2 s for 500 pairs, some of them silent, and keep no state.

**Chosen.** A thread for each node, and one deadline of 1.5 s for all. A name lookup cannot be interrupted, so
an event loop would have needed threads as well; none was built. The inventory is one line for each node rather
than TOML, where one typing mistake would spoil the whole file.

**Measured** by `experiments/fleet/measure.py`: 1,000 real nodes on tmpfs and loopback, release build, median
(worst) of seven runs. The 32-core machine was busy with other work throughout. The silent are 40 nodes behind a
firewall, 20 killed, 20 stopped, and 20 names whose name server never answers.

| Cores for the command | All answer | 100 are silent |
|---|---|---|
| 32 | 0.32 (0.36) s | 1.65 (1.67) s |
| 2 | 0.54 (0.62) s | 1.65 (1.66) s |
| 1 | 1.00 (1.33) s | 1.68 (1.69) s |

In all 42 runs, exactly the silent nodes were reported as silent. `fleet resolve` took 0.22 s for 90 pairs, and
`fleet release --all` 0.33 s for 90 copies. A real network adds three round trips; that was not measured.

**What went wrong on the way.**

1. A test failed once on the reason given for a silent node. I did not keep its message, so the cause is inferred:
   a socket's own timeout is coarse: 4 s
   took up to 4.23 s when tried alone, which is later than the thread's last word is waited for. Waits now use `poll`.
2. In one run of the first version, on two cores that other work had taken, 336 healthy nodes were reported as
   silent. A late answer is better than a wrong one, so a round that was cut short is now followed by another,
   for the silent only.
3. The first rule for "cut short" was a tenth of the answers in the last third of the time. It was wrong both
   ways: on two cores it took 3.24 s for nothing, and on one core it twice missed a stall in which few or no
   answers came at all (843 and 1,000 nodes called silent). The rule now also asks whether each thread got to run.
4. The command took 1.4 to 2.1 s of CPU, which I put down to TLS. `perf` showed a third of it to be the kernel
   clearing huge pages for the threads' heaps. Without them it is 0.9 to 1.3 s.

**Between a dry run and the real one.** A digest of the whole plan would have let one pair that changed block
all the others. So `--plan` takes the dry run's own JSON, and each step stands alone.
