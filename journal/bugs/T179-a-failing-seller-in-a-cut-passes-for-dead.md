# T179: A seller that keeps failing in a cut is taken for dead

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

Its disk filled during a cut. The standby took over, and went on at the meeting. The live database lacked 175 of 341 sales, which stayed in the diverged volume.

## Cause

A seller that has failed drops the address, and so is silent.

## Fix

A node that served last, has had the mount during the cut and will start again reserves the address, by a mark in an ARP question. The standby does not count that time as silence. This is the rule of a linked pair: a failing service moves only to a level node.

The marks end if that node's daemon, runner or disk is out, or an operator stops it. The standby then takes over as from any dead seller.

| Option | |
|---|---|
| Take over, as before | The depot sells, but from a database without confirmed sales, and nothing can merge the two |
| Wait ten minutes, and take over | A full disk lasts longer, so the same |
| Keep the address between tries | The standby would refuse `start --force` |
| **Wait while the seller is heard** | Chosen. It costs time and no sale, and the link's return moves the service unasked |

## Test

`a_seller_that_keeps_failing_in_a_cut`, `a_failing_seller_holds_the_standby_back`; installed, `failing_in_a_cut`. The judge missed it since it took a silent address for a dead seller, as the product did.

## Cost

Nobody sells until the seller is mended, the link returns, or an operator forces a start. Both nodes raise `NOT_SERVING`. That holds even if the failed runs sold nothing, which the node cannot know.

It needs an address, a new runner on both nodes, and a network that keeps the frames' padding. Otherwise the standby hears nothing, as before.
