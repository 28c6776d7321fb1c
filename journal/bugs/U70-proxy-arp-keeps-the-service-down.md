# U70: A router with local proxy ARP keeps the service from starting

Status: fixed
Found by: a test of U3's fix, before any release had it.

## How it showed

Beside Linux with `proxy_arp_pvlan`, a probe for a free address was answered. No start could have taken the address, where 0.3.0 sells.

## Cause

Since U3 each question is also sent from the node's own address. Such a router answers that kind for every address, and leaves those from 0.0.0.0 alone.

## Fix

A reply to the node's own address counts only from the card that was last heard to send a runner's message. The runner listens for those all the time. All that 0.3.0 counted by its own questions still counts.
Such a reply from any other card counts if the address then answers a ping, which a router only passes on. TCP was not taken, since a router's refusal looks like the host's.

Asking for a second address, to see whether the same card answers, was considered. The seller may have that one too, and Linux delays a proxy's answers by up to 0.8 s.

## Test

`a_router_that_answers_for_every_address`, and `a_seller_is_heard_where_frames` and `a_seller_that_was_never_heard` for U3.

## Cost

This matters only where frames from 0.0.0.0 and pings are dropped. There a runner that has just started is deaf until the seller's next question, which takes 2 s while that node's daemon runs. A third machine at the address goes unnoticed there, as in 0.3.0.
