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
