# T62: A disk that is too full to mirror gets no room from a trim

Status: open
Found by: an independent test of the clients.

## How it showed

Two equal disks filled, and the pair parted. It did not mirror again after a trim of 94% of the data.

## Cause

A full node is not fed. And a fetch never touches the volume, so the trims would free room only at the switch, after the newer sales had needed it.

## Fix

None has been tried.

## Test

`a_trim_on_the_peer_makes_room`, expected to fail.
