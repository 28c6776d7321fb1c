# Short storms on one quiet machine

32 AMD EPYC cores, 128 GiB and one virtual disk with ext4. One run each, of which only these figures were kept. Every promise held in each.

The plain release build of 8fc41983, with `--flaps 6 --storm-seconds 24 --calm-seconds 10 --idle-seconds 2`, and no office:

| | 310 pairs, tmpfs | 620 pairs, tmpfs | 310 pairs, disk |
|---|---|---|---|
| Writes/s | 15,200 | 15,200 | 1,500 |
| Before the storm: p50, p99, ms | 9.0, 561 | 18, 598 | 341, 1,070 |
| Before the storm: CPU for a write, µs; the machine's | 1,379; 81% | 1,572; 84% | 14,125; 72% |
| Context switches a second | 345,000 | 340,000 | 280,000 |
| p99 in resyncs, ms | 333 | 2,190 | 2,500 |
| Slowest write, s | 1.69 | 5.39 | 5.46 |
| The last was level, s | 8.7 | 11.5 | 11.8 |
| Splits of uncut pairs | 0 | 35 | 0 |

The tuned build of f7652cf8, with `--flaps 5 --storm-seconds 30 --calm-seconds 10 --idle-seconds 2`:

| | 310, tmpfs | 465, tmpfs | 310, disk | 310, disk | 47, disk |
|---|---|---|---|---|---|
| Writes/s | 15,200 | 22,800 | 600 | 1,200 | 2,305 |
| Before the storm: p50, p99, ms | 1.5, 8.6 | 37, 2,060 | 2.6, 26 | 364, 1,120 | 19, 64 |
| Before the storm: programs, kernel, withheld, % of all cores | 23, 46, 0 | 20, 41, 14 | 4, 10, 0 | 7, 37, 6 | 5, 23, 2 |
| Before the storm: the disk's writes/s; busy | | | 37,876; 88% | 36,192; 99% | 41,818; 98% |
| CPU for a write, over the whole load, µs | 1,093 | 810 | 13,256 | 10,201 | 2,831 |
| One writer, p99 but for cuts: all (worst pair), ms | 66 (263) | 1,390 (3,530) | 1,520 (2,670) | 2,060 (2,950) | 111 (126) |
| p99 in resyncs, ms | 82 | 1,930 | 1,850 | 2,500 | 150 |
| Slowest write, s | 0.80 | 4.07 | 2.69 | 2.99 | 0.79 |
| Half were level after a heal, s | 2.2 | 1.7 | 2.3 | 2.9 | 1.3 |
| Splits of uncut pairs | 0 | 15 | 4 | 0 | 0 |
| `fleet status`: median (worst), s | 0.59 (1.44) | 1.67 (14.2) | 0.36 (0.55) | 0.56 (0.86) | 0.06 (0.43) |
| The machine's memory, GiB | 35 | 51 | 8.6 | 8.9 | 2.2 |

In the first of these, a new idle node took 0.16% of a core (0.26% at most) and 21 MiB (24). After the storm it took 0.16% (2.4%), and 2 of 620 had over 32 MiB, at most 37.
