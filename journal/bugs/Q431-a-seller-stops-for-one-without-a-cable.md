# Q431: A seller stops for one that no till can reach

Status: open. Only the alarm's advice is mended
Found by: an independent tester. 829a8b69 does the same.

## How it shows

The link is cut, and a sells alone. Then its cable to the tills goes too, so b takes over, and sells less. The link is mended first.
b stops for a, and nothing sells. Both nodes raise `SERVICE_UNREACHABLE`, which advised a `service move` that is refused. No sale is lost.

## Cause

The bids of two sellers say nothing of their cables, and a diverged pair cannot move the service.

## What was weighed

Each of these breaks a rule that the simulator's judge holds.

| Option | |
|---|---|
| Rank a seller without a cable like one that keeps failing | Hours of sales leave the live volume for a few. The probe is up to 2 s old, so that also happens when both cables come back at once |
| Let neither bid until the cable is back | Two linked nodes serve for as long. The one that would have stopped then has the address for a moment, and a till may sell there |
| Let only the one without a cable hold its bid back | The other's bid is fixed at the meeting, and is stale by the time that it counts |

A form of the second was built and undone ([the patch](../../experiments/idle-guests-and-missing-cables.patch)): both served until the cable was back, or the one without it had been outsold. An independent tester then showed four new bugs under a real systemd.
`service stop` failed on both nodes. One crash of a unit, or a monitor's reads, made the node with all the sales stop. And tills with a second network sold on both linked nodes. An outage with an alarm is the lesser harm.

The alarm now says to resolve the divergence. The service then moves by itself, after `--takeover`.

## Test

`a_depot_sells_on_if_the_better_of_two_sellers_has_no_cable` is expected to fail. The installed scenario `stranded_seller` shows it on guests. `a_seller_without_a_cable_hands_over_once_the_divergence_is_resolved` follows the advice.
