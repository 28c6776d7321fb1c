# T48: Over TCP, a long zeroing fails beside ordinary sales

Status: fixed
Found by: an independent test of the clients.

## How it showed

A write-zeroes of 1 GiB with `NO_HOLE` got EIO after 35 s, while another connection wrote far outside its range.

## Cause

The daemon made a request of each MiB, with the date of the first. After each 4,096 other writes the client had to be asked if it was there, which can be done only four times.

## Why the checks missed it

The simulator does not run the daemon, and no test zeroed beside other writes.

## Fix

The node gets one request, and cuts it as it does a long trim. `clients/allocation.rs` is gone.

## Test

`a_long_zeroing_over_tcp_outlasts_any_number_of_sales_elsewhere`.

## Cost

See [T60](T60-a-resolve-splits-a-zeroing.md).
