# The link timeout: the stall at a cut against false splits

**Problem.** At a silent cut, writes wait for the whole timeout. A shorter one risks splitting a pair whose link
is only slow. 700 ms had been chosen by reasoning: two TCP retransmissions in a row take 600.

**How it was measured.** Commit cbb4ba4, on an idle 32-core AMD EPYC virtual machine, with
[experiments/link-timeout](../experiments/link-timeout). Six real pairs ran at once: five on tmpfs, so that they
would not queue for one disk, and one alone on the disk. "Busy" adds four spinning processes for each core. The
resync is of 3 GB, beside 15,000 writes/s. Loss is each way, with GSO off so that a packet is at most 1,500 bytes.

## The stall

The longest write at a cut, in ms; median (worst) of three.

| Timeout, ms | 150 | 300 | 500 | **700** | 1,000 | 150, on disk |
|---|---|---|---|---|---|---|
| 15,000/s | 172 (176) | 330 (331) | 534 (535) | 737 (738) | 1,036 (1,042) | 174 (175) |
| 60,000/s | 200 (247) | 351 (362) | 546 (570) | 743 (752) | 1,041 (1,111) | 223 (228) |
| Resync | 171 (330) | 331 (441) | 534 (667) | 726 (830) | 1,031 (1,094) | 172 (177) |
| Busy, 15,000/s | 241 (376) | 414 (473) | 620 (740) | 777 (815) | 1,117 (1,129) | 438 (454) |
| Busy, 60,000/s offered | 551 (561) | 560 (610) | 734 (948) | 1,014 (1,078) | 1,259 (1,303) | 564 (754) |
| Busy, resync | 197 (209) | 365 (365) | 566 (597) | 758 (775) | 1,076 (1,083) | 208 (276) |

## False splits

Totals of three runs of 9 s, unless the row says otherwise.

| Timeout, ms | 150 | 300 | 500 | **700** | 1,000 | 150, on disk |
|---|---|---|---|---|---|---|
| Clean link, each of the three loads | 0 | 0 | 0 | 0 | 0 | 0 |
| 0.1% lost, 15,000/s | 1 | 0 | 0 | 0 | 0 | 0 |
| 0.1% lost, 60,000/s offered | 1 | 0 | 0 | 0 | 0 | 0 |
| 0.1% lost, resync | 0 | 0 | 0 | 0 | 0 | 0 |
| 1% lost, 15,000/s | 36 | 0 | 0 | 0 | 0 | 30 |
| 1% lost, 60,000/s offered | 49 | 1 | 0 | 0 | 0 | 32 |
| 1% lost, resync | 39 | 0 | 0 | 0 | 0 | 36 |
| Busy, 15,000/s | 0 | 1 | 0 | 0 | 0 | 2 |
| Busy, the other two loads | 0 | 0 | 0 | 0 | 0 | 0 |
| 1% lost, 15,000/s, two pairs for 90 s | | 2 | 4 | 0 | | |
| Busy, 15,000/s, two pairs for 80 s | | 0 | 0 | 0 | | |

**700 ms stays.** The stall is the timeout and about 40 ms, so 1,000 misses the target of a second. 700 is the
shortest that never split. The short runs made 500 look as safe, and the longer one showed that it is no better than
300. That fits TCP, which retransmits after 200 ms and again at 600, though no packets were traced. On a clean link
and a quiet machine 150 held, for the 81 s that each of two pairs was watched.

**What this does not show.**
- Minutes without a split bound the rate only loosely: none in 180 s allows one a minute, at 95% confidence.
  Three losses in a row should split 700 and 1,000 alike.
- "Offered" was not reached. With small packets a veth carries about 20,000 writes/s even with no loss (one run),
  and busy pairs took 12,000 to 25,000. Those rows are a saturated pair, and their stall includes its backlog.
  The pair on disk took 49,000 to 55,000 on the clean link.
- Staying connected has its own price. At 1% loss a pair that held took 11,000 to 15,000 of its 15,000 writes/s, and
  in the long run writes fell up to 8.6 s behind. The timeout bounds silence, not slowness.
