# T33: Another machine with the address goes unnoticed

Status: fixed
Found by: an independent test of setups from outside the guide, on two guests.

## How it showed

Health was OK. The next move stopped the seller, and then neither node would start.

## Cause

The address was asked for only before it was taken. So a seller without its network went unnoticed too (K39).

## Fix

The seller probes every 2 s, and tells its peer. An answer, or a card without a link, raises `SERVICE_UNREACHABLE` on both. An answer refuses a move. Answers from the machine's own cards do not count.

## Test

`another_machine_with_the_address`; installed, `unreachable`.

## Cost

Three ARP broadcasts every 2 s. An order can wait 180 ms for a probe.
