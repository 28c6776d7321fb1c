# K1: A rollback hides the last mirrored sale

Status: fixed
Found by: a review of 0.2.0's own records, and then on real daemons.

## How it showed

One node lost power within 20 ms of a mirrored sale, and the other's whole machine went back to just before it. That one sold on, and the pair merged with no alarm. The sale was only in a copy of writes in flight, which the runbook releases in bulk.

## Cause

A reply waited only for a memo which said that this disk had [had](../carried-commits.md) the write. That is also true of a write which never reached the peer. The watermark, which tells the two apart, followed 20 ms later.

The checks had been made to fit: the test waited 35 ms, the oracle took a possible loss for a certain one, and the guarantees called it a limit of any two nodes (K58).

## Fix

No save covers a write in a feed. Each node confirms it only once its watermark durably has it, as in 0.1.0. Lone writes are still carried. The unsure writes in a memo of 0.2.0 are still read and settled.

| Not chosen | Why |
|---|---|
| Put the watermark into the machine's cache | The fault is a power loss |
| Take every unsure write for acknowledged | Most crashes under load would end in a divergence or a false loss |
| Go on carrying, and wait for the watermark too | One more save for each commit, which spares no wait |

A node of 0.2.0 keeps its own gap until it is upgraded.

The new timing made four other tests fail, each for an older flaw:

- A trial of the link's width could silence it for three probes' time, 750 ms. Probes are now a fifth smaller.
- The last answer of a slow round earned a whole round's fair delay, so a limping peer cost the only writer 344 ms. It now earns at most the time since the answer before.
- The only writer left a slow peer while its own disk was failing reads (N234). It now stays for `peer_patience` after such an error.
- The simulated driver never tried a save that came while another was failing. The real one does.

## Test

`a_rollback_that_hides_the_peers_last_sale_does_not_pass_for_a_crash`, without its wait, fails without the fix. So does `a_whole_machine_that_goes_back_by_one_mirrored_sale`, with real daemons. The oracle's excuse is gone. Its excuse 6 stays, since 0.1.0 needs that too: the seller itself goes back, and its peer never heard that it had the write.

## Cost

A mirrored write waits for the memo after both data disks: 1,574 µs against 1,160 when that was last measured. A data disk that goes back by one mirrored sale is outdated until it meets its peer, where the memo used to mend it.

A database's traffic of 15,000 writes/s is still carried. On tmpfs and a crowded machine, 8 s of it took at most 8.05 s in three runs, and 8.06 s before.
