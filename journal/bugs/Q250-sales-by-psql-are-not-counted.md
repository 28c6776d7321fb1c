# Q250: Sales by `psql -c` are not counted

Status: fixed
Found by: an independent tester of [Q70](Q70-the-seller-with-the-sales-stops.md)'s fix.

## How it shows

A seller made three sales under TLS, each on a connection of its own. In 4 of 8 runs it stopped for a standby without any.

## Cause

The client is gone before the server's last record, and a connection counted only once all of its data was acknowledged.

## Fix

Any data counts that is newer than the last look, and acknowledged.

## Test

`an_answer_counts_although_the_servers_goodbye`. On real daemons, a server that has the last word had none of three such sales missed. That was not repeated with PostgreSQL.

## Cost

Such a sale is still missed in the first 0.2 s after the two part, when nothing shows which of its data is new.
