# What the fixes after 829a8b69 cost a write

Several of them touch the write path: the check for a stale turn, the audit log's head in each pulse, and the memo's stamp. So 829a8b69 and c50c2652 ran
alternately, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.

    twinvol-bench --fresh write-path --cases one,even,sustained --turns 1 --sustained-seconds 8

| Median (range) | 829a8b69 | c50c2652 |
|---|---|---|
| One write on the leader, p50, µs | 979 (953 to 983) | 968 (936 to 1,030) |
| The same on the follower | 1,078 (983 to 1,083) | 1,143 (1,016 to 1,359) |
| The even load, p99, ms | 5.0 (4.1 to 6.3) | 5.3 (3.7 to 5.8) |
| Saturated, writes a second | 43,100 (39,500 to 47,300) | 43,500 (43,100 to 46,600) |
| Processor time of a whole run, s | 185 (175 to 189) | 191 (182 to 193) |

All ranges overlap. The follower's median and the processor time lie a little above the old range, which three runs cannot tell from noise. No cut, resync or divergence was timed.

## The main job, on the final code

Plain release builds ran alternately, three times each, on the same kind of machine. That was done twice: with 9401a063 on a host that withheld up to 75 s of processor time, and with 513dde2e on one that withheld 6 s.

    twinvol-bench --repeats 3 --rest 10 cycle --traffic database --idle-blocks 0
    twinvol-bench --repeats 3 --fresh write-path --cases one,even,sustained --turns 1 --sustained-seconds 10

| Median (worst) | 829a8b69 | **513dde2e** | 829a8b69, busy host | 9401a063, busy host |
|---|---|---|---|---|
| p99, ms: connected | 2.9 (3.1) | 3.2 (16) | 3.6 (5.8) | 2.5 (15) |
| separated | 3.5 (3.9) | 15 (18) | 18 (160) | 4.2 (19) |
| as the link returns | 6.0 (7.5) | 15 (27) | 6.2 (12) | 5.8 (11) |
| in the resync | 5.8 (5.8) | 10 (20) | 5.7 (11) | 6.0 (12) |
| level | 3.1 (3.4) | 3.1 (3.4) | 3.5 (5.2) | 3.9 (5.8) |
| both write | 3.7 (3.7) | 4.4 (8.3) | 8.6 (22) | 8.6 (293) |
| **fetching the replicas** | **7.5 (16)** | **33 (38)** | **9.2 (15)** | **21 (79)** |
| diverged | 12 (32) | 5.3 (275) | 5.7 (12) | 11 (59) |
| `resolve` | 5.2 (5.2) | 5.9 (266) | 5.8 (9.4) | 6.2 (18) |
| with a copy held | 4.8 (7.2) | 3.7 (285) | 3.6 (7.6) | 5.3 (353) |
| as the peer is killed | 554 (564) | 640 (643) | 516 (565) | 621 (643) |
| as it rejoins | 5.8 (9.6) | 5.4 (227) | 6.6 (17) | 9.6 (166) |
| in the second of a cut | 709 (715) | 718 (741) | 718 (1,048) | 708 (730) |
| Time to level, s | 2.1 (2.4) | 2.2 (3.3) | 3.2 (4.3) | 2.4 (3.3) |
| One write on the leader, p50, µs | 876 (1,007) | 958 (1,050) | 1,513 (1,704) | 882 (916) |
| on the follower | 953 (1,032) | 1,014 (1,177) | 2,535 (5,263) | 964 (1,023) |
| The even load, p99, ms | 5.3 (5.7) | 3.5 (32) | 5.3 (16) | 3.6 (4.0) |
| Saturated, writes a second | 44,800 (42,700) | 48,600 (46,600) | 30,800 (19,100) | 44,100 (34,800) |
| with b in memory | 52,300 (52,200) | 55,800 (43,800) | 57,900 (44,500) | 24,000 (14,800) |

**The main job has got worse.** Both times, the fetch's p99 was two to four times the old one, and the later phases had 0.2 to 0.35 s in their worst run, which the old build never had there. A killed peer holds writes about 0.1 s longer.
The likely cause of the first is [the quicker resync](resync-at-speed.md), whose pacer may double the latency. None of the three has been traced. The write path itself is within the noise.
