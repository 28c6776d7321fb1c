# Q323: A TCP client's last write is dropped after an idle second

Status: open
Found by: an independent tester of [Q320](Q320-writes-that-wait-are-dropped.md)'s fix.

## How it showed

Beside the peak, a TCP client idled for a second, sent one write and a clean disconnect, and closed. The write never took effect, in 10 of 10 tries, although nobody else wrote its block.
829a8b69 and 0.3.0 do the same. With no load, no idling or a Unix socket it took effect.

## Cause

By reading: such a client is in doubt from its last sign of life, but the node remembers other writes only from when this one was sent. It then takes any block for overwritten, and cannot ask a client that has closed.

## Fix

None has been tried, and there is no test.
