# W3: A seller that is destroyed in a cut and rebuilt is not reported

Status: fixed

## How it showed

The holder sold through a cut, and its server was destroyed. The guide said to mount on the survivor. After the rebuild both nodes said OK, and nobody was asked about those sales.

## Cause

A new or restored machine was reported only by a node that had been down.

## Fix

Every one is reported, as a possible loss if the survivor saw it go. That stops neither sales nor backups. [possible-losses](../possible-losses.md) has the options.
So is one whose files are copies, even if they have all that the two shared.
A server that is rebuilt twice from one blank image is also reported twice. Its disk's id alone used to name it.

## Tests

`a_seller_that_is_destroyed_in_a_cut_is_reported_while_the_survivor_sells_and_backs_up` and `a_standby_that_left_idle_sold_in_a_cut_and_was_copied_back_is_a_possible_loss`, with real daemons, and the simulator's `possible_losses.rs`.

## Cost

One `accept` after each replacement or restore of a whole server, or move of its files, and one more meeting then.
