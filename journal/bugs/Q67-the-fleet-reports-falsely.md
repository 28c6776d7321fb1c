# Q67: The fleet gives another pair's metrics, and reports releases falsely

Status: fixed
Found by: an independent tester.

## How it showed

Two pairs with the same addresses got the first one's metrics. In a cut, a release was `done` with the copy still on one node. A replica that was named was `unchanged`.

## Cause

The metrics' path had only the address. A release asked one node. Replicas were filtered out before the plan.

## Fix

The path has the pair too. A release that needs no link is given to both nodes, and is `unknown` if only one has done it. A replica is `failed`.

## Tests

`a_pair_with_anothers_addresses_does_not_get_its_metrics`, `a_release_is_done_only_if_both_nodes_have_done_it` and `a_replica_that_is_named_for_release_is_not_called_unchanged`.

## Cost

The paths in `/targets` change once, which Prometheus follows by itself.
