# T92: The night after a failed one passes beside compressed backups

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

Beside `mon.img.zst`, an increment lay over a `tue.qcow2` that had never been made. `tue.qcow2.log` passed for that file.

## Cause

Other backups were known only uncompressed, and the base by any ending.

## Why the checks missed it

The test of T52 had a plain `mon.img`.

## Fix

One list of endings of compression and encryption is taken off every name, for both questions.

## Test

`a_missing_night_is_seen_beside_compressed_backups_and_its_own_log` failed before.

## Cost

Any other ending needs `--backing`.

## What an independent test of the fix found

An ending that was not on the list hid the other backups too, and the export named a base that had never existed. Such a
file now counts as another backup, so that export fails.
