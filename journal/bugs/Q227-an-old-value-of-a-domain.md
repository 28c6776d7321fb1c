# Q227: one old value of a domain keeps all sales out

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The loser corrected a value that failed its domain's `NOT VALID` check. The whole database was `untried`.

## Cause

The check of the foreign keys cast each old row to its table's type, which checks domains.

## Fix

A key's columns are read as their base types, and the others as text.

## Test

`an_old_value_that_fails_its_domain_keeps_no_sale_out`

## Cost

A temporary table for each touched end of a foreign key.
