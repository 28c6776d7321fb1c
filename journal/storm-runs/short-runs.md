# Short storms on one machine

One run each, of which only these figures were kept. Every promise held in each.

## A quiet machine

It had 32 AMD EPYC cores, 128 GiB and one virtual disk with ext4.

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

## Two others

The plain release build of 53230be0, with `--flaps 5 --storm-seconds 45 --calm-seconds 10 --idle-seconds 2`, and 49 writes/s for each pair. Both have 32 cores and ext4.
*Crowded* is the machine of [the full run](310-pairs/report.md). On *busy*, other work filled the cores but hardly used the disk, and the storm ran at nice -20.

| | Crowded, tmpfs | Crowded, disk | Crowded, disk | Busy, disk | Busy, disk | Busy, disk |
|---|---|---|---|---|---|---|
| Pairs | 155 | 16 | 31 | 16 | 24 | 31 |
| Before the storm: p50, p99, ms | 1.7, 16 | 2.7, 7.5 | 3.2, 33 | 1.6, 10 | 1.8, 8.4 | 1.4, 5.6 |
| Before the storm: the disk's writes/s; busy | | 16,150; 64% | 31,272; 88% | 17,979; 52% | 25,367; 56% | 32,299; 63% |
| One writer, p99 but for cuts: all (worst pair), ms | 16 (31) | 143 (194) | 306 (380) | 14 (16) | 19 (35) | 5.9 (6.6) |
| In resyncs, over that before | 2.7 (7.2) | 3.9 (5.0) | 4.6 (6.6) | 1.0 (1.0) | 2.8 (3.0) | 1.7 (1.8) |
| CPU for a write, over the whole load, µs | 1,539 | 2,549 | 2,560 | 1,272 | 1,314 | 1,213 |
| Splits of uncut pairs | 0 | 0 | 0 | 0 | 0 | 0 |

On the crowded disk, nearly every pair's slowest write came within the same two seconds, the disk's probe took up to 92 ms, and the host withheld about a fifth of the time.
That was some 60 s into the load, so a timer of the nodes was suspected. But on the busy machine, their own reads and writes showed no rise at that time.
