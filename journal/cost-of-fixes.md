# What the fixes cost

## Since 0.2.0

[A section below](#030-against-020) has the last series of 0.3.0, and its method. This one came an hour before it. In its run with a p99 of 17 ms, the CPUs waited 4.8 s for real ones.

| | 8f0492bf | 0.2.0 |
|---|---|---|
| One write in flight through the leader, p50, µs | 1,134 (1,191) | 548 (586) |
| 15,000 writes/s, p99, ms | 6.5 (17.3) | 3.6 (3.6) |
| Saturated, writes/s | 31,600 (27,100) | 43,700 (41,000) |

## Before 0.1.0

Nothing was tuned. Each figure is the median (and the worst) of three runs, alternating between the two commits, on a 32-core AMD EPYC virtual machine that ran nothing else.
Both nodes and both memos share its one disk. The runs were `cycle --idle-blocks 0 --split 6` and `peak --through a --cases one,separated-one,saturated`. Fixes after 59fde8f were not measured.

| | 59fde8f | fd06d48 |
|---|---|---|
| p99 at 15,000 writes/s, connected, ms | 4.9 (5.2) | 1.6 (1.6) |
| separated | 3.0 (3.1) | 1.2 (1.3) |
| One write in flight, connected, writes/s | 672 (656) | 2,241 (2,225) |
| separated | 1,049 (963) | 3,616 (3,355) |
| Saturated, connected, writes/s | 33,974 (32,159) | 84,658 (75,353) |
| Stall at a silent cut, ms | 749 (753) | 735 (758) |
| Stall when the peer is killed, ms | 619 (635) | 224 (224) |

Since 7596207, each reply also waits for a sync of the memo's stamp ([N149](bugs/N149-a-restore-after-a-power-loss-took-the-stamp.md)). These were the figures before that:

| | 7596207 | fd06d48 |
|---|---|---|
| p99 at 15,000 writes/s, connected, ms | 3.8 (3.8) | 1.7 (1.7) |
| separated | 2.4 (2.6) | 1.3 (1.3) |
| One write in flight, connected, writes/s | 829 (737) | 2,311 (1,880) |
| separated | 1,359 (1,184) | 3,284 (3,068) |
| Saturated, connected, writes/s | 45,785 (41,671) | 79,659 (70,819) |
| Stall at a silent cut, ms | 745 (757) | 737 (801) |
| Stall when the peer is killed, ms | 670 (710) | 224 (224) |

Since 7750877, each disk operation passes through another thread ([N65](bugs/N65-the-nbd-port-of-a-killed-daemon.md)), and each save of the memo looks at its file and stamps another (N123, N143 and N145). These were the figures before that:

| | 7750877 | fd06d48 |
|---|---|---|
| p99 at 15,000 writes/s, connected, ms | 2.8 (3.0) | 1.6 (1.7) |
| separated | 1.9 (2.0) | 1.2 (1.3) |
| One write in flight, connected, writes/s | 1,039 (1,000) | 2,356 (2,112) |
| separated | 1,673 (1,547) | 3,419 (3,140) |
| Saturated, connected, writes/s | 53,174 (51,511) | 81,177 (75,166) |
| Stall at a silent cut, ms | 758 (766) | 735 (769) |
| Stall when the peer is killed, ms | 706 (714) | 228 (228) |

An earlier measurement, made in the same way:

| | 9f8051c | fd06d48 |
|---|---|---|
| p99 at 15,000 writes/s, connected, ms | 2.7 (3.5) | 1.7 (1.7) |
| separated | 1.9 (2.1) | 1.4 (1.5) |
| One write in flight, connected, writes/s | 1,094 (1,037) | 2,296 (2,282) |
| separated | 1,436 (1,433) | 3,385 (2,945) |
| Saturated, connected, writes/s | 48,365 (47,605) | 72,022 (63,208) |
| Stall at a silent cut, ms | 799 (809) | 741 (768) |
| Stall when the peer is killed, ms | 671 (751) | 221 (222) |

Since 1a0b7bc, the standby also waits for its memo ([L21](bugs/L21-damage-to-the-last-commit.md)), each write has a digest ([R9](bugs/R09-reused-write-numbers.md)), and a writer waits out a lease ([N22](bugs/N22-connected-just-after-a-cut.md)). These were the figures before that:

| | 1a0b7bc | fd06d48 |
|---|---|---|
| p99 at 15,000 writes/s, connected, ms | 2.5 (2.9) | 1.7 (1.8) |
| separated | 1.8 (2.0) | 1.2 (1.4) |
| resyncing | 7.2 (7.3) | 8.0 (9.3) |
| diverged, with 15,000/s on each node | 6.4 (8.4) | 3.9 (4.8) |
| while the replicas are fetched | 10.7 (10.7) | 7.4 (8.4) |
| One write in flight, connected, writes/s | 1,226 (1,202) | 2,321 (2,019) |
| separated | 1,658 (1,622) | 3,029 (3,008) |
| Saturated, connected, writes/s | 60,001 (58,119) | 72,302 (66,839) |
| Stall at a silent cut, ms | 727 (729) | 740 (777) |
| Stall when the peer is killed, ms | 224 (226) | 222 (222) |
| Time to level, as a share of the split | 0.27 (0.27) | 0.21 (0.23) |

The likely cause of most of it is that each reply now waits for a second sync, that of the memo ([R2](bugs/R02-the-memos-second.md)). The fixes were not measured one by one.

## 0.3.0 against 0.2.0

Each is the median (and the worst) of three runs of `twinvol-bench --fresh write-path --cases one,even,saturated --turns 3`, alternately with 0.2.0.
They ran on a 32-core AMD EPYC virtual machine that ran nothing else. Both nodes and both memos share its one disk, and nothing was tuned.

| | e5c81b53 | 0.2.0 |
|---|---|---|
| One write in flight through the leader, p50, µs | 1,213 (1,410) | 548 (579) |
| through the follower | 1,328 (1,368) | 572 (594) |
| separated | 752 (772) | 364 (406) |
| Both nodes' flushes for the first of those | 6.1 (6.1) | 2.8 (3.1) |
| 15,000 writes/s, p50, ms | 3.5 (3.5) | 2.0 (2.0) |
| p99 | 6.2 (6.4) | 4.0 (4.4) |
| Saturated, writes/s | 29,700 (26,800) | 40,500 (39,000) |
| with b in memory | 46,400 (42,100) | 57,200 (55,300) |

The likely cause is that a mirrored write waits for three syncs on each node. The fixes were not measured one by one.

## 0.4.0 against 0.3.0

    twinvol-bench cycle --traffic database --idle-blocks 0
    twinvol-bench --fresh write-path --cases one,even,saturated --turns 3

Each figure is the median (and the worst) of three runs, alternately with 0.3.0, on a 32-core AMD EPYC virtual machine that ran nothing else. Nothing was tuned.
The cycle is lived-in, with a on the disk, b on tmpfs and the default split of 12 s. The disk had room for a log of only 8 GiB. In `write-path` both nodes and both memos share the disk.
Every run finished, and every block read back right.

| | 85c068c3 | 0.3.0 |
|---|---|---|
| The cycle's worst phase but for the two cuts and the kill: pages, p99, ms | 21 (92) | 68 (8,132) |
| commits | 33 (84) | 89 (3,334) |
| The worst of those three faults: pages | 727 (798) | 727 (8,180) |
| Connected: pages | 11.9 (13.9) | 3.9 (13.0) |
| In the resync | 12.6 (16.5) | 17.3 (27.0) |
| Time to level after the split, s | 2.1 (2.2) | 4.1 (6.3) |
| after a killed peer's restart | 14 (15) | 2 (2) |
| One write in flight through the leader, p50, µs | 1,003 (1,005) | 1,147 (1,166) |
| through the follower | 1,023 (1,050) | 1,118 (1,215) |
| separated | 582 (598) | 706 (736) |
| 15,000 even writes/s, p50, ms | 3.0 (3.1) | 3.5 (3.7) |
| p99 | 6.1 (6.5) | 7.1 (8.0) |
| Saturated, writes/s | 35,000 (32,400) | 29,800 (28,700) |
| with b in memory | 47,200 (46,700) | 45,800 (45,300) |

85c068c3's lived-in store was [still being converted](floor.md#two-faults-of-the-measurement). The runs alternated, 0.3.0 first, and the CPUs waited under 1 s in each. A phase's cell is the p99 of pages / commits, in ms.

| | 85c068c3, first | second | third | 0.3.0, first | second | third |
|---|---|---|---|---|---|---|
| Connected | 13.9 / 16.7 | 3.8 / 5.9 | 11.9 / 12.6 | 13.0 / 17.3 | 3.9 / 5.9 | 3.4 / 5.3 |
| Cut | 798 / 873 | 712 / 764 | 726 / 761 | 763 / 823 | 708 / 748 | 705 / 742 |
| Separated | 42.9 / 17.4 | 3.6 / 6.0 | 17.2 / 23.4 | 101 / 8.7 | 5.6 / 9.2 | 5.1 / 7.5 |
| Reconnect | 8.1 / 17.6 | 11.5 / 12.7 | 11.8 / 17.4 | 11.5 / 16.2 | 12.3 / 16.4 | 10.3 / 13.6 |
| Resync | 16.5 / 22.7 | 12.6 / 20.3 | 10.9 / 17.7 | 17.3 / 22.1 | 27.0 / 39.4 | 13.6 / 21.2 |
| Level | 8.1 / 12.1 | 6.9 / 9.8 | 3.7 / 6.0 | 10.2 / 13.5 | 10.8 / 17.6 | 68.2 / 78.0 |
| Second cut | 737 / 804 | 727 / 753 | 719 / 758 | 731 / 802 | 721 / 813 | 727 / 752 |
| Both write | 91.7 / 84.1 | 19.7 / 20.9 | 3.4 / 5.7 | 11.3 / 13.7 | 25.9 / 40.7 | 3.6 / 6.0 |
| Fetch replicas | 39.6 / 61.1 | 14.4 / 22.9 | 9.0 / 14.7 | 1,974 / 615 | 29.7 / 46.6 | 10.9 / 17.5 |
| Diverged | 14.7 / 20.0 | 9.7 / 16.1 | 21.3 / 33.2 | 6,315 / 3,334 | 57.8 / 89.4 | 8.8 / 13.8 |
| Resolve | 11.3 / 14.2 | 7.4 / 11.3 | 5.5 / 8.2 | 6,530 / 454 | 7.4 / 9.0 | 6.3 / 8.7 |
| Copy held | 11.4 / 14.2 | 6.0 / 7.8 | 10.8 / 13.7 | 8,103 / 1,678 | 13.6 / 17.1 | 4.5 / 7.2 |
| Peer killed | 637 / 670 | 636 / 659 | 655 / 674 | 8,180 / 1,272 | 628 / 651 | 685 / 713 |
| Peer back | 19.8 / 33.7 | 9.7 / 13.9 | 11.8 / 16.2 | 8,132 / 692 | 16.3 / 23.2 | 11.2 / 16.4 |
| Its length, s | 14 | 15 | 14 | 2 | 2 | 2 |
| Time to level, s | 1.1 | 2.1 | 2.2 | 4.1 | 3.3 | 6.3 |
| Blocks read back | 845,264 | 823,586 | 824,610 | 1,105,372 | 820,384 | 831,326 |
| One in flight, p50, µs | 1,005 | 928 | 1,003 | 1,051 | 1,166 | 1,147 |
| Even, p99, ms | 6.5 | 6.1 | 4.9 | 7.1 | 6.6 | 8.0 |
| Saturated, writes/s | 35,596 | 35,010 | 32,427 | 31,781 | 28,714 | 29,841 |

Two things are not explained. A killed peer now takes about 12 s longer to be level again, in every run: that turned out to be [U130](bugs/U130-a-start-waits-for-a-half-made-twin.md). And in its first run 0.3.0 fell behind during the fetch, and never caught up.
