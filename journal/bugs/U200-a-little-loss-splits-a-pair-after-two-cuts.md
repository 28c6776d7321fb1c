# U200: With TCP's long timer, 1% loss splits a pair after two cuts

Status: fixed after cuts; the two splits with no cut before are open
Found by: real daemons in two network namespaces, on a busy machine.

## How it showed

The promises say that 1% loss splits nothing. One node wrote up to 3,000 times a second, the route had `rto_min 200ms`, as any has before Linux 6.15, and nftables dropped 1% each way.
Before the loss began, the link was cut for 1.5 s, with 1 s of mirroring after each cut. Each figure is the splits of one run of 30 to 60 s.

| Cuts before | One write under way | Four |
|---|---|---|
| None | 0 | 0, 0 and 2 |
| Two | 5 | 0 |
| Three | 7 | 3 |
| Three, with the short timer | 0 | 0 |

The splits after cuts all came in the first 10 s. Each ended within moments, and the clients' record was right in every run. The log could blame the peer: "answers, but too slowly".

## Cause

Two cuts leave the link [30 ms of patience](../leaving.md), and one lost packet can take 200. That is by reading. The two splits with no cut before are not traced.

By the same rule, one hiccup of 0.5 s would split a pair just after one cut, which was not tried. So that promise holds only once the whole patience is back.

## Fix

A link that was away for longer than the whole patience gets 0.3 s of it back, once it mirrors well. **Cost:** such a cut now holds a write for at least 0.3 s, however soon it follows the last.

Shorter cuts still use the patience up, or a link that keeps stalling would take over a tenth of the writer's time.
Only the simulator shows the fix. On loopback with `rto_min 200ms` and three cuts, neither the old build nor the new split in 30 s, with one write under way or four.

## Test

`every_write_stays_mirrored_if_a_lost_packet_waits_for_the_long_timer_after_two_cuts`.
