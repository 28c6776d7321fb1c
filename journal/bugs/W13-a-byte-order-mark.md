# W13: A byte order mark loses the inventory's first node

Status: fixed
Found by: a trial of files as Windows saves them.

## How it showed

The mark became part of the first pair's name. A `twinvol.toml` in Latin-1 or UTF-16 brought the advice to run `init`.

## Fix

Every file that people edit is decoded in one place, by `encoding_rs`. Marks are skipped, also where files have been joined. Other encodings get the line and the cause.
Latin-1 in the comments of an inventory or a PEM file does no harm, and is let through. In `twinvol.toml` it is refused, since commands write that file back.

## Tests

Those in `encodings.rs`.
