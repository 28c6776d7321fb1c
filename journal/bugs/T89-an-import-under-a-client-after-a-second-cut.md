# T89: An import changes the volume under a client that came in a cut of its resync

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

The client read the old volume in the cut, and the image after it, on one connection.

## Cause

An import that had reached the replica was taken to have been served. But a cut goes back to the volume.

## Why the checks missed it

They cut only before the import.

## Fix

A node that can serve alone goes by its volume only.

## Test

`a_client_that_came_while_the_fetching_of_an_import_was_cut_is_closed` failed before.

## Cost

Each meeting closes that node's clients until it has the whole import.
