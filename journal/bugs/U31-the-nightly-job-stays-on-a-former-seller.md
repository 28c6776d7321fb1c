# U31: The nightly job stays on a former seller that hears its successor

Status: fixed
Found by: an independent test of the fix of U6.

## How it showed

A node had sold alone in a cut, and then stood by while the other sold. Its `export` exited 0 each night with the same old image, so a job that stops at the first success never backed up the seller.
Through a pipe, that image could replace the seller's. 0.3.0 refused, and the job went on.

## Cause

[U6](U06-lone-sales-give-no-backup.md) gives a backup of any sales that are on one disk, since a former seller and a stopped one look alike. They do not if the service hears the other node at its address.

## Fix

While its service stands by, a node that is not in use gives its lone sales only with `--salvage`.

Writing the image and then failing was rejected. A failed export leaves no file, and the other node would refuse to replace it.

## Test

`a_former_seller_that_hears_its_successor_gives_its_lone_sales_only_as_a_salvage` failed before.

## Cost

The job then backs up the seller, and not the former seller's sales, which no longer grow. With no service, with one that has no address, or where the clients' network is cut too, nothing is heard.
Each node then gives its own version, and the manual says to back up both.
