# K60: `status` does not say why an early build of 0.2.0 does not mirror

Status: fixed
Found by: a check of the changed tests.

## How it showed

Both nodes stayed separated, with no reason in the status.

## Cause

A field of the hello moved within protocol 17, before the release. A hello that cannot be read only ended the
link.

## Why the checks missed it

Its test asked for no more than that.

## Fix

Such a hello is reported as a refusal to mirror, until one is read.

## What else was considered

Mirroring with that build would need the whole history in the hello, which the short hello removed. It was
never released.

## Test

`a_hello_without_its_tip_or_with_an_impossible_one_costs_the_link` now demands the reason. The early build
itself was not run again.

## Cost

None. That build still does not mirror with this one.
