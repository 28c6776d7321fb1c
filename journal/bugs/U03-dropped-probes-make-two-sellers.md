# U3: Where a switch drops ARP probes, a cut makes two sellers

Status: fixed
Found by: a test of 0.3.0 against the systems around it, on two guests.

## How it showed

Frames from 0.0.0.0 were dropped, and health was OK. After a cut of the fibre the standby took over, and both sold at one address.

## Cause

The runner asked only from 0.0.0.0, and the standby never asked until it had to rely on the answer.

## Fix

Each question is also sent from the node's own address. A linked standby asks every 2 s, and both nodes warn if it hears nothing.

## Test

`a_seller_is_heard_where_frames`, in which the seller announces nothing, and `a_standby_that_cannot_hear`; installed, `dropped_probes`, whose switch drops the announcements too.

## Cost

Two broadcasts from the standby every 2 s, and twice as many questions as before. A router with local proxy ARP answers the second kind for any address, which was [U70](U70-proxy-arp-keeps-the-service-down.md).

## A standby's runner that restarts

Since U70, such an answer counts only from the card whose questions the runner has heard. A runner that restarted had forgotten that card, and a seller whose daemon was down did not mark its questions. So the standby took over needlessly.

The card is now kept in `/etc/twinvol/NAME.peer`, and a seller marks its questions with or without its daemon. Either alone leaves a case: a seller of 0.3.0 marks nothing then, and a standby's first runner has no file.
Test: `a_runner_that_restarts_still_hears`, which also shows the silence without the file. It was not run on guests.
