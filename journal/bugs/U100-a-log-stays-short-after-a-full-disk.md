# U100: After a full disk, the log never grows again

Status: fixed
Found by: a test of the sweep's depth, whose setup had filled the disk once.

## How it showed

The log kept its least length until the next start, however much room the disk had. So every burst was rationed: 203 writes got into the log, where thousands should.

## Cause

A refusal makes a pool cautious, until a larger growth succeeds. A cautious log counts as unable to grow, so its limit was its length, and it never asked for more.

## Fix

The caution ends once the file system reports room for another step.

## Tests

`a_log_that_was_refused_room_grows_again_once_the_disk_has_some` failed before.
