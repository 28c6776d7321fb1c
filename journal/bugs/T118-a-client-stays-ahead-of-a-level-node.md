# T118: A client is closed as ahead of a node that is level

Status: open
Found by: `make test`, as seed 3695 at 88960d23.

## How it shows

A node with a restored disk serves through its peer, and catches up. 55 ms after it is connected, it closes a client that had read through the peer. Nothing is lost.

## Cause

`Reads::catch_up` never finds the writes that its clients may have seen in the volume. The shrunk story still needs a history of 8 generations, where a daemon has 4,096. So probably one of those writes has been forgotten. That was not confirmed.

## Fix

None has been tried.

## Test

None. That story failed with 2 of its 64 seeds at that commit, and with none since.
