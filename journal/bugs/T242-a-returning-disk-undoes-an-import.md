# T242: A disk that comes back undoes an equal import

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

A node wrote in a cut, and got a spare disk. An image that equalled the volume was imported. The first disk came back, and its older write landed on the image, with health OK.

## Cause

[T200](T200-an-equal-import-is-undone.md) made an equal import count only without a link.

## Why the checks missed it

No disk was away during their equal imports.

## Fix

It also counts if the peer's disk is out, or the memo has a loss: open, possible or accepted. A first fix counted only open losses, which missed the same run with an `accept`. To count every import would change a healthy pair's second pass too.

## Test

`an_equal_import_is_not_undone_by_a_disk_that_comes_back`, and with `accept`, `an_equal_import_is_not_undone_by_a_disk_that_returns`. None has the peer's disk out.

## Cost

On a pair that has had a loss, an equal import keeps a copy that equals the volume.
