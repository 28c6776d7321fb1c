# U421: The fleet asks the node of 0.3.0, and says to log in

Status: fixed
Found by: an independent check of 0.4.0's new commands, before any release had it.

## How it showed

In a half-upgraded pair, `fleet service move` and `fleet accept` said "run the command on the node itself", although the other node could do it. Apart from that, `fleet diff 'y*'` suggested `fleet resolve y*`, which a shell would expand.

## Cause

They asked the inventory's first node, and repeated the pattern as it was typed.

## Fix

A node of 0.3.0 is asked last, and the hint has the pair's name.

## Test

`the_fleet_asks_the_node_that_knows_its_commands` and `a_site_names_the_status_and_each_later_entry`, which both failed before.
