# T174: A woken seller sells on while a unit of the other awaits its restart

Status: fixed
Found by: an independent test of the service, on two guests.

## How it showed

Both had the address on one network for 25 s, and both sold.

## Cause

A seller with a crashed unit did not tell its seniority, so that the standby's alarm would stay. The judge asked only what the woken one had heard.

## Fix

It tells it, with the mark of [T132](T132-a-woken-seller-sells-on.md) that only some units run.

## Test

`a_woken_seller_makes_way_for_one_whose_second_unit`.

## Cost

The woken seller also makes way for one whose only unit is down for the moment.
