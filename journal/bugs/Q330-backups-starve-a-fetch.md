# Q330: Backups starve a fetch near the reserve

Status: fixed
Found by: an independent tester, from reading. The test below then showed it in the simulator. It was not tried on real daemons.

## How it showed

A diverged node had less than twice its reserve free, and room for all that it had to fetch. One backup after another began and ended on it. The fetch did not end while they went on.

## Cause

Near the reserve, a fetch waited while the sweep had any dropped version to free. That wait is meant for a base that was given up for the fetch. But each backup drops a version too, and
the sweep must then go round the whole map again. That takes long on a large volume.

## Fix

The node notes how many versions had been dropped when it last gave one up for room. The fetch waits only until the sweep has freed those.

**Cost:** after a restart or a release, a fetch may run up to the reserve before the room is back. The peer's writes then wait with it, within their patience.

## Test

`a_resync_near_the_reserve_goes_on_while_backups_come_and_go`.
