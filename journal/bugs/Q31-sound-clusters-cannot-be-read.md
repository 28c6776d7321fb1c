# Q31: `recover` cannot read some sound clusters

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

A cluster with log segments of 64 MiB would not recover. One byte 0x81 in a WIN1252 database gave no list at all.

## Cause

The default `min_wal_size` is too small for such segments. PostgreSQL stops at a byte that it cannot convert.

## Fix

`min_wal_size` fits the largest segment. A single-byte encoding is read as it is stored, and converted with a table that the database gives. A value with a byte that is no letter is listed in hexadecimal, and goes back exactly. Such a byte in an EUC database is still an error.

## Test

`a_cluster_with_large_segments_of_log_is_read`, `a_byte_that_is_no_letter_comes_back_as_it_was`

## Cost

None.
