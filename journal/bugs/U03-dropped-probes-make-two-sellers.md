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
