# T77: A start is ordered just as the address answers

Status: fixed
Found by: seed 1000003014176 `--service`.

## Cause

`service start` looked at the address when it was asked, and not when it gave the order.

## Fix

The request fails if the address answers by then.

## Test

`a_start_fails_if_the_address_answers_just_after`.

## Cost

Such a start fails, and must be asked for again once the address is free.
