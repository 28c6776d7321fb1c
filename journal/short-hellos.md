# A hello with digests of its history

**Problem.** Each hello had the whole history: some 300 kB with 4,096 generations. A trial's meeting then took 21 ms instead of 2, and writes waited 54 ms. A short patience makes meetings frequent, and fills the history sooner.

| Option | |
|---|---|
| Remember what the peer was told | A restart forgets it, and a restored or new disk makes it false. Not built |
| Send the generations beyond the peer's tip | Misses the parents that a generation takes over when older ones are forgotten. Not built |
| A digest for each 64 depths, and then the spans that differ | Built, and two incidents failed. A node that got only its peer's hello could no longer take it in, so it never heard of a sale, whose loss then went unreported |
| The same, with the spans at both ends in the hello | Chosen. Generations come and go at the ends, so after a flap the hello alone is enough, as before |

A hello now has 65 digests and, of a line of generations, fewer than 256. The receiver puts together exactly the list that it used to be sent, so nothing after that has changed.
If more than 64 generations are new, the rest follows half a round trip later, and the hello counts only then.

Each meeting still copies, hashes and looks through the whole history, and the digests of recent writes are still sent whole.

**No gain in time has been shown.** `twinvol-bench stall full-history` ran once each way, at 5,000 writes/s with development builds, on a machine that was about twice as busy the second time.
From the link to the verdict took 64 ms before and 87 after, and writes waited 39 and 53 ms. After a mere reset, 65 meetings with a nearly full history took 29 ms as the median, and 19 at best.
So something that follows a cut under load costs more than the history does. That has not been traced.
