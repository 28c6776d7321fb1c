# N55: a restored memo accepts a later loss

Status: fixed
Found by: the simulator, among the neighbours of its stories.

## How it showed

An operator accepted the loss of some sales, and the machine was then backed up. The sales came back with another backup, and were lost again, which both nodes reported. The first backup was put back with its memo, and the loss vanished with no new `accept`.

## Cause

A write-off that is older than the last meeting, and was not told then, comes from a backup. It was overruled only for writes under watch, and a write leaves the watch when its loss is recorded.

## Fix

It is overruled for the writes of an open loss too (`hear_of_losses_at_meeting`).

## Tests

The story `a-restored-memo-accepts-a-later-loss` fails with 6 of its 64 seeds without the fix, and with none with it.

## Cost

An operator who restores such a backup has to accept that loss again.
