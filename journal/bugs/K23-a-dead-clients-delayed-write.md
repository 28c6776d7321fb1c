# K23: A dead TCP client's delayed write lands on a newer one

Status: open
Found by: a review of the known limits.

## How it showed

Behind a proxy, where only the network has delayed the write, or where the successor writes within 10 ms ([N97](N97-a-dead-tcp-client-passes-for-alive.md)).

## Cause

An NBD request has no date.

## What is left

Two runs look alike. In one, a client sends a write and dies, its successor writes, and a proxy then delivers the first write. In the other, the first client lives, and sends its write after the second. The node gets the same packets, and in the second run the write must land.

Without a proxy there is no such proof: the node could ask each client whether it is there before any write to a block that another connection has written. That would cover the network's delay and the 10 ms. It costs a delayed acknowledgement, up to 40 ms, for each such write, and holds up the writes behind it. It was not built.
