# Q485: `hold --unfence` makes a node forget a client that is connected

Status: fixed
Found by: fresh schedules, as seed 9441390 `--holds`. It has not been tried on real daemons.

## How it showed

The volume was not yet exclusive. A client that had been marked as left behind was connected, and an operator lifted the mark. The client lost its connection, another formatted the volume, and the first came back and wrote from its old cache.

## Cause

To lift a fence, the node drops its record of the client, and makes a new one at the next opening. But a mark on a volume that is not exclusive bars nobody, so that opening had already happened.

## Fix

Each such client that is connected gets its new record at once. The first try left it a holder of a volume that was not exclusive, and the story then showed two holders.

## Test

The story `a-connected-client-is-unfenced` failed with 55 of its 64 seeds. It passes now, and so do 3,000 of its neighbours.

## Cost

None.
