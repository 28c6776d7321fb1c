# Q414: The audit log counts too few lost blocks

Status: open
Found by: an independent tester.

## How it showed

40 blocks were bad on both disks of a connected pair. A tool read each, and wrote over them within 0.25 s. The logs counted one, and the case did open.

## Cause

After the first hole, news waits for the next pass. A write to both volumes does not log the holes under it, as a lone one does since Q395.

## Fix

None was built. By reading, to log those holes too would open a case for each block that the peer still has.

## Cost

None.

## Test

None. It shows only within that quarter of a second, so a test would not fail every time.
